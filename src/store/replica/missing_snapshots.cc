#include "store/replica/missing_snapshots.h"

#include <algorithm>

namespace kestrel::store {
namespace {

constexpr Duration kPollTimeout = 2s;

}  // namespace

SnapshotId MissingSnapshots::id() const {
  const pb::Missing& missing = roster_.missing();
  if (is_ahead()) return missing.ahead();
  if (missing.passed_over() > missing.settled()) return missing.passed_over();
  return !orders_.empty() && orders_.rbegin()->snapshot > missing.settled() ? orders_.rbegin()->snapshot : 0;
}

bool MissingSnapshots::is_ahead() const {
  return roster_.missing().ahead() > std::max(roster_.missing().settled(), catalog_.newest_id());
}

net::Task<Result<>> MissingSnapshots::look_for(Named named) {
  const SnapshotId id = named.snapshot;
  if (id > catalog_.newest_id()) {
    const Result<> learnt = co_await snapshots_.learn_newest();
    if (!learnt) co_return learnt;
  }
  if (id > catalog_.newest_id()) note(id, catalog_.newest_id(), false);
  if (const ManifestPtr later = catalog_.passing_over(id)) note(id, later->seen_below - 1, true);
  if (!named.order) co_return Result<>{};

  pb::ShareRequest nothing;
  const auto replies = co_await peers_.poll(wire::kShare, nothing, kPollTimeout, peers_.quorum());
  if (!replies) co_return error_of(replies);
  Coverage held;
  for (const pb::ShareReply& reply : *replies) held.extend(Coverage{reply.header().ends()});
  if (lacks_order(named, held)) orders_.insert(named);
  co_return Result<>{};
}

// A loss that the roster has was accepted, or a peer is bringing it back. A salvage also drops the writers.
bool MissingSnapshots::lacks_order(const Named& named, const Coverage& held) const {
  const Receipt order = named.order.value_or(Receipt{});
  const auto holds_it = [&](const Gap& gap) { return gap.holds(order); };
  if (named.snapshot <= roster_.missing().settled() || std::ranges::any_of(roster_.losses(), holds_it) ||
      std::ranges::count(roster_.membership().everyone(), order.writer, &Member::id) == 0) {
    return false;
  }
  return std::ranges::any_of(logs_.gaps(), holds_it) || !(held.covers(order) || logs_.covered().covers(order));
}

void MissingSnapshots::look_again() {
  std::erase_if(orders_, [this](const Named& named) { return !lacks_order(named, logs_.synced_ends()); });
  const SnapshotId id = roster_.missing().ahead();
  if (id <= roster_.missing().settled()) return;
  if (const ManifestPtr later = catalog_.passing_over(id)) note(id, later->seen_below - 1, true);
}

void MissingSnapshots::settle(SnapshotId through) {
  pb::Missing news;
  news.set_settled(through);
  roster_.note_missing(news);
}

void MissingSnapshots::give_up() {
  settle(std::max({roster_.missing().ahead(), roster_.missing().passed_over(), catalog_.newest_id()}));
}

void MissingSnapshots::note(SnapshotId id, SnapshotId last_kept, bool is_passed_over) {
  const SnapshotId settled = roster_.missing().settled();
  const bool is_from_before_init = !roster_.has_seen_restart();
  if (is_from_before_init || (settled != 0 && last_kept <= settled)) return settle(id);
  pb::Missing news;
  is_passed_over ? news.set_passed_over(id) : news.set_ahead(id);
  roster_.note_missing(news);
}

}  // namespace kestrel::store
