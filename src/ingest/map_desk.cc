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
                 ClosureGuard& closures, const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin)
    : maps_(maps), replica_(replica), closures_(closures), calendar_(calendar), bulletin_(bulletin), scope_(loop) {
  scope_.serve(router, snapshot::kOrderMap, [this](const Call& call) { scope_.spawn(answer(call)); });
}

net::Task<> MapDesk::answer(Call call) {
  const snapshot::SnapshotPtr known = bulletin_.newest();
  if (!known) co_return call.reply(error(Code::kUnavailable, "this node has no snapshot yet"));
  Result<pb::MapOrder> order = plan(call.request(), known->manifest);
  if (!order) co_return call.reply(error_of(order));
  if (!order->has_staged() && !call.request().force()) {
    const Result<> held = co_await propose(*order);
    if (!held) co_return call.reply(error_of(held));
  }
  const Result<store::Receipt> stored = co_await append(*order);
  if (stored) spdlog::info("an order about maps is stored: {}", call.request().ShortDebugString());
  call.reply(stored.map([](const store::Receipt&) { return pb::Empty{}; }));
}

net::Task<Result<>> MapDesk::propose(pb::MapOrder& order) {
  const Result<std::string> outcome = co_await closures_.outcome_of(order);
  if (!outcome) co_return error_of(outcome);
  if (outcome->empty()) co_return Result<>{};
  pb::MapOrder notice;
  pb::MapOrder::Proposal& proposal = *notice.add_proposals();
  proposal.set_map(*outcome);
  proposal.set_version(std::max(order.last_switch().version(), order.rollback_version()));
  const Result<store::Receipt> stored = co_await append(notice);
  if (!stored) co_return error_of(stored);
  const Result<> held = co_await closures_.check_proposal(*outcome);
  proposal.set_withdrawn(true);
  *order.mutable_proposals() = notice.proposals();
  if (held) co_return held;
  co_await append(notice);  // If this fails, closing the roads that the map lacks is refused until the next order.
  co_return held;
}

net::Future<Result<store::Receipt>> MapDesk::append(const pb::MapOrder& order) {
  pb::Order change;
  *change.mutable_map_order() = order;
  return append_order(scope_.loop(), replica_, bulletin_.newest()->manifest, change);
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

}  // namespace kestrel::ingest
