#include "ingest/map_desk.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "ingest/overrides/named_roads.h"
#include "map/region_shares.h"
#include "snapshot/map_history.h"
#include "snapshot/methods.h"
#include "snapshot/override_log.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

// A newer extract of the same area loses next to nothing, so more than this points to the wrong file.
constexpr double kMostAreaLost = 0.1;
constexpr size_t kMostWaysNamed = 5;
constexpr Duration kReadPatience = 2s;
constexpr Duration kReadPause = 50ms;

// The part of the first map's segments that lie off the second.
double share_lost(const map::Map& served, const map::Map& next) {
  double kept = 0;
  for (const RegionId region : served.regions()) {
    for (const auto& [there, share] : map::shares_of(served, region, next)) {
      kept += share * served.region(region).segments.size();
    }
  }
  return 1 - kept / served.segments().size();
}

}  // namespace

MapDesk::MapDesk(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica,
                 store::StoreClient& store, Workers& workers, const snapshot::Calendar& calendar,
                 const snapshot::Bulletin& bulletin)
    : maps_(maps),
      replica_(replica),
      store_(store),
      workers_(workers),
      calendar_(calendar),
      bulletin_(bulletin),
      scope_(loop) {
  scope_.serve(router, snapshot::kOrderMap, [this](const Call& call) { scope_.spawn(answer(call)); });
}

net::Task<> MapDesk::answer(Call call) {
  const snapshot::SnapshotPtr known = bulletin_.newest();
  if (!known) co_return call.reply(error(Code::kUnavailable, "this node has no snapshot yet"));
  const Result<pb::MapOrder> order = plan(call.request(), known->manifest);
  if (!order) co_return call.reply(error_of(order));
  if (order->has_last_switch() && !call.request().force()) {
    const Result<> held = co_await check_closures_hold(known->manifest, call.request().switch_to());
    if (!held) co_return call.reply(error_of(held));
  }

  pb::Order change;
  *change.mutable_map_order() = *order;
  const auto appending = append_order(scope_.loop(), replica_, known->manifest, change);
  const Result<store::Receipt> stored = co_await appending;
  if (stored) spdlog::info("an order about maps is stored: {}", call.request().ShortDebugString());
  call.reply(stored.map([](const store::Receipt&) { return pb::Empty{}; }));
}

Result<pb::MapOrder> MapDesk::plan(const pb::OrderMapRequest& request, const pb::Manifest& known) {
  const pb::MapOrder& held = known.maps().order();
  const uint64_t highest = std::max({held.staged().version(), held.last_switch().version(), held.rollback_version()});
  const uint64_t version = versions_.next(highest, calendar_.unix_ms());
  pb::MapOrder order;
  if (request.roll_back()) {
    order.set_rollback_version(version);
  } else if (!map::is_map_id(request.has_stage() ? request.stage() : request.switch_to())) {
    return error(Code::kInvalidArgument, "a map's id is 16 hexadecimal digits");
  } else if (request.has_stage()) {
    order.mutable_staged()->set_map(request.stage());
    order.mutable_staged()->set_version(version);
  } else {
    if (const Result<> sound = check_switch(request, known); !sound) return error_of(sound);
    pb::MapOrder::Switch& change = *order.mutable_last_switch();
    change.set_to(request.switch_to());
    change.set_from(request.switch_to() == known.map() ? known.maps().previous() : known.map());
    change.set_forced(request.force());
    change.set_version(version);
  }
  return order;
}

Result<> MapDesk::check_switch(const pb::OrderMapRequest& request, const pb::Manifest& known) const {
  const std::string& id = request.switch_to();
  if (id == known.map() || id == known.maps().previous() || id == snapshot::next_map(known)) return {};
  if (id != known.maps().order().staged().map()) {
    return error(Code::kFailedPrecondition, "map {} is not staged; run `kestrel map stage` first", id);
  }
  if (request.force()) return {};
  const Result<map::Map> served = maps_.find(known.map());
  const Result<map::Map> next = maps_.find(id);
  if (!next) return error_of(next);
  if (!served) return error(Code::kUnavailable, "{}; if no node has, add --force", served.error().message);
  if (const double lost = share_lost(*served, *next); lost > kMostAreaLost) {
    return error(Code::kFailedPrecondition,
                 "{:.0f}% of the roads that are served now lie off map {}; if that is meant, add --force", lost * 100,
                 id);
  }
  return {};
}

// A closure that was acknowledged a moment ago is in no snapshot yet.
net::Task<Result<>> MapDesk::enter_acknowledged_orders(pb::Manifest& manifest) {
  const store::Cursor cursor{snapshot::orders_region(manifest), store::Coverage{manifest.overrides().coverage()}};
  for (const Instant asked = scope_.now(); scope_.now() < asked + kReadPatience;) {
    std::vector<store::Cursor> cursors{cursor};
    const Result<std::vector<store::RegionRead>> reads = co_await store_.read(std::move(cursors));
    if (reads && reads->front().horizon && reads->front().horizon->as_of >= asked) {
      const Result<> entered = co_await snapshot::read_override_changes(store_, manifest);
      if (entered) co_return entered;
    }
    co_await scope_.sleep(kReadPause);
  }
  co_return error(Code::kUnavailable, "this node cannot read the newest overrides from a majority of ingest nodes");
}

net::Task<Result<>> MapDesk::check_closures_hold(pb::Manifest manifest, std::string next_id) {
  if (next_id == manifest.map() || next_id == snapshot::next_map(manifest)) co_return Result<>{};
  const Result<> read = co_await enter_acknowledged_orders(manifest);
  if (!read) co_return read;
  const Result<map::Map> served = maps_.find(manifest.map());
  const Result<map::Map> next = maps_.find(next_id);

  std::vector<std::string> reopened;
  for (const pb::Override& entry : manifest.overrides().overrides()) {
    const std::string& action = entry.about().action();
    if (!snapshot::is_active(entry) || (action != snapshot::kCloseAction && action != snapshot::kSpeedFileAction))
      continue;
    if (!served || !next) co_return error_of(served ? next : served);
    Result<std::string> roads = co_await snapshot::get_override_roads(store_, entry);
    // The next snapshot names the roads of an override that has only segments.
    if (!roads) co_return error(Code::kUnavailable, "cannot check the closures yet: {}", roads.error().message);
    auto job = [served = *served, next = *next, roads = std::move(*roads)] {
      return closed_ways_lost(served, next, roads);
    };
    const auto finding = workers_.run(scope_.loop(), std::move(job));
    const Result<std::vector<int64_t>> ways = co_await finding;
    if (!ways) co_return error_of(ways);
    if (ways->empty()) continue;
    const auto named = std::span{*ways}.first(std::min(ways->size(), kMostWaysNamed));
    reopened.push_back(fmt::format("override '{}' (OSM way {}{})", entry.about().name(), fmt::join(named, ", "),
                                   named.size() < ways->size() ? " and more" : ""));
  }
  if (reopened.empty()) co_return Result<>{};
  co_return error(
      Code::kFailedPrecondition,
      "map {} lacks roads that are closed by {}, and any that were drawn anew would reopen; close them with "
      "--box under the same name, or add --force",
      next_id, fmt::join(reopened, " and "));
}

}  // namespace kestrel::ingest
