#include "tools/check/snapshot_checker.h"

#include "snapshot/format.h"

namespace kestrel::check {

std::shared_ptr<const Arrivals> SharedArrivals::of(const map::Map& map) {
  struct Held {
    explicit Held(map::Map copy) : map(std::move(copy)) {}
    map::Map map;
    Arrivals arrivals{map};
  };
  const std::lock_guard lock{mutex_};
  std::shared_ptr<const Arrivals> arrivals = by_map_[map.id()].lock();
  if (!arrivals) {
    const auto held = std::make_shared<const Held>(map);
    by_map_[map.id()] = arrivals = {held, &held->arrivals};
  }
  return arrivals;
}

Result<Coverage> SnapshotChecker::check(const snapshot::WholeSnapshot& snapshot, const sim::pb::RecordLine& call) {
  const map::Map& map = snapshot.map;
  const std::string& named =
      (call.has_matrix() ? call.matrix().answer().snapshot() : call.route().answer().snapshot()).map();
  if (!named.empty() && named != map.id()) {
    return error(Code::kDataLoss, "the answer names map {}, but its snapshot is of map {}", named, map.id());
  }
  if (map_id_ != map.id()) {
    map_id_ = map.id();
    dijkstra_.reset();
    arrivals_ = shared_.of(map);
    dijkstra_.emplace(*arrivals_);
  }
  return check_answer(map, snapshot, *dijkstra_, call, snapshot::snap_rule_of(snapshot.snapshot->manifest));
}

}  // namespace kestrel::check
