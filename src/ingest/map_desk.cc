#include "ingest/map_desk.h"

#include <spdlog/spdlog.h>

#include "map/region_shares.h"
#include "snapshot/map_history.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

// A newer extract of the same area loses next to nothing, so more than this points to the wrong file.
constexpr double kMostAreaLost = 0.1;

const std::string& map_in(const pb::OrderMapRequest& request) {
  return request.has_stage() ? request.stage() : request.has_switch_to() ? request.switch_to() : request.roll_back_to();
}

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
                 const snapshot::Peers& peers, const snapshot::Bulletin& bulletin)
    : maps_(maps), replica_(replica), peers_(peers), bulletin_(bulletin), scope_(loop) {
  scope_.serve(router, snapshot::kOrderMap, [this](const Call& call) { scope_.spawn(answer(call)); });
}

net::Task<> MapDesk::answer(Call call) {
  const snapshot::SnapshotPtr known = bulletin_.newest();
  if (!known) co_return call.reply(error(Code::kUnavailable, "this node has no snapshot yet"));
  const Result<pb::MapOrder> order = plan(call.request(), known->manifest);
  if (!order) co_return call.reply(error_of(order));

  pb::OverrideChange change;
  *change.mutable_map_order() = *order;
  const auto appending = append_order(scope_.loop(), replica_, known->manifest, change);
  const Result<store::Receipt> stored = co_await appending;
  if (stored && order->has_staged()) spdlog::info("map {} is staged", order->staged().map());
  if (stored && order->has_wanted()) spdlog::info("map {} is to be served", order->wanted().map());
  call.reply(stored.map([](const store::Receipt&) { return pb::Empty{}; }));
}

Result<pb::MapOrder> MapDesk::plan(const pb::OrderMapRequest& request, const pb::Manifest& known) {
  const std::string& id = map_in(request);
  if (!map::is_map_id(id)) return error(Code::kInvalidArgument, "a map's id is 16 hexadecimal digits");
  if (!request.has_stage()) {
    if (const Result<> sound = check_switch(request, known); !sound) return error_of(sound);
  }
  pb::MapOrder order;
  const pb::MapOrder& held = known.maps().order();
  pb::MapChoice& choice = request.has_stage() ? *order.mutable_staged() : *order.mutable_wanted();
  choice.set_map(id);
  choice.set_is_rollback(request.has_roll_back_to());
  choice.set_version(versions_.next((request.has_stage() ? held.staged() : held.wanted()).version(), peers_.unix_ms()));
  return order;
}

Result<> MapDesk::check_switch(const pb::OrderMapRequest& request, const pb::Manifest& known) const {
  const std::string& id = map_in(request);
  if (id == known.map() || id == known.maps().previous() || id == snapshot::next_map(known)) return {};
  if (id != known.maps().order().staged().map()) {
    return error(Code::kFailedPrecondition, "map {} is not staged; run `kestrel map stage` first", id);
  }
  if (request.force()) return {};
  const Result<map::Map> served = maps_.find(known.map());
  const Result<map::Map> next = maps_.find(id);
  if (!served || !next) return error_of(served ? next : served);
  if (const double lost = share_lost(*served, *next); lost > kMostAreaLost) {
    return error(Code::kFailedPrecondition,
                 "{:.0f}% of the roads that are served now lie off map {}; if that is meant, add --force", lost * 100,
                 id);
  }
  return {};
}

}  // namespace kestrel::ingest
