#include "ingest/map_desk.h"

#include <spdlog/spdlog.h>

#include "map/identity/region_shares.h"
#include "snapshot/map_history.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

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

// Where a roll-back of a switch leads. One that only repeats a roll-back, or cancels a switch, has nothing to undo.
std::string way_back(const std::string& to, const snapshot::pb::Manifest& orders) {
  const snapshot::pb::MapOrder::Switch& last = orders.maps().order().last_switch();
  if (to == last.from() && (snapshot::is_rolled_back(orders) || to == orders.map() || to == last.to())) return to;
  return to == orders.map() ? orders.maps().previous() : orders.map();
}

snapshot::pb::MapOrder plan(const snapshot::pb::OrderMapRequest& request, uint64_t version,
                            const snapshot::pb::Manifest& orders) {
  snapshot::pb::MapOrder order;
  if (request.has_stage()) {
    order.mutable_staged()->set_map(request.stage());
    order.mutable_staged()->set_version(version);
    return order;
  }
  snapshot::pb::MapOrder::Switch& change = *order.mutable_last_switch();
  if (request.roll_back()) {
    change = orders.maps().order().last_switch();
    change.set_undone(true);
  } else {
    change.set_to(request.switch_to());
    change.set_from(way_back(request.switch_to(), orders));
  }
  change.set_forced(request.force());
  change.set_version(version);
  return order;
}

}  // namespace

MapDesk::MapDesk(net::Loop& loop, net::Router& router, const map::Library& maps, OrderBook& book,
                 ClosureGuard& closures)
    : maps_(maps), book_(book), closures_(closures), scope_(loop) {
  scope_.serve(router, snapshot::kOrderMap, [this](const Call& call) { scope_.spawn(answer(call)); });
}

net::Task<> MapDesk::answer(Call call) {
  const Result<> stored = co_await give(call);
  if (stored) spdlog::info("an order about maps is stored: {}", call.request().ShortDebugString());
  call.reply(stored.map([] { return snapshot::pb::Empty{}; }));
}

net::Task<Result<>> MapDesk::give(const Call& call) {
  const snapshot::pb::OrderMapRequest& request = call.request();
  const Result<> sound =
      book_.newest_snapshot().and_then([&](const auto& known) { return check(request, known->manifest); });
  if (!sound) co_return sound;
  const Result<uint64_t> version = co_await book_.version_for(request.version(), call.exchange());
  if (!version) co_return error_of(version);
  // The caller has the map from a status, which may be an old one. An order that has already lost changes nothing.
  const snapshot::pb::MapOrder& given = book_.last_read()->maps().order();
  if (request.has_switch_to() && request.switch_to() != given.staged().map() &&
      *version > given.last_switch().version()) {
    co_return error(Code::kFailedPrecondition, "map {} is not the one that was staged last; see `kestrel status`",
                    request.switch_to());
  }
  snapshot::pb::MapOrder order = plan(request, *version, *book_.last_read());
  if (!order.has_staged() && !request.force()) {
    const Result<> held = co_await propose(order);
    if (!held) co_return held;
  }
  co_return co_await conclude(order);
}

net::Task<Result<>> MapDesk::give_again(snapshot::pb::MapOrder order) {
  order.clear_proposals();
  order.clear_refused_through();
  snapshot::pb::MapOrder staging;
  *staging.mutable_staged() = order.staged();
  Result<> done = co_await append(staging);
  if (done && !order.last_switch().forced()) done = co_await propose(order);
  if (done) done = co_await conclude(order);
  co_return done;
}

net::Task<Result<>> MapDesk::propose(snapshot::pb::MapOrder& order) {
  const std::string outcome = ClosureGuard::outcome_of(order, *book_.last_read());
  if (outcome.empty()) co_return Result<>{};
  snapshot::pb::MapOrder notice;
  snapshot::pb::MapOrder::Proposal& proposal = *notice.add_proposals();
  proposal.set_map(outcome);
  proposal.set_version(order.last_switch().version());
  if (const uint64_t refused = book_.last_read()->maps().order().refused_through(); refused >= proposal.version())
    proposal.set_ticket(refused + 1);
  const Result<> stored = co_await append(notice);
  if (!stored) co_return stored;
  const Result<> held = co_await closures_.check_proposal(outcome);
  proposal.set_withdrawn(true);
  *order.mutable_proposals() = notice.proposals();
  if (held) co_return held;
  co_await append(notice);  // If this fails, the proposal lapses.
  co_return held;
}

net::Task<Result<>> MapDesk::conclude(const snapshot::pb::MapOrder& order) {
  const Result<> stored = co_await append(order);
  if (!stored || order.proposals().empty()) co_return stored;
  const Result<OrderBook::Orders> after = co_await book_.read();
  if (after && snapshot::last_ticket(order) > (*after)->maps().order().refused_through()) co_return stored;
  co_return error(Code::kDeadlineExceeded, "{}, so the change may or may not be made; sending it again is safe",
                  after ? "checking the closures took too long" : after.error().message);
}

net::Task<Result<>> MapDesk::append(const snapshot::pb::MapOrder& order) {
  snapshot::pb::Order change;
  *change.mutable_map_order() = order;
  return book_.append(std::move(change));
}

Result<> MapDesk::check(const snapshot::pb::OrderMapRequest& request, const snapshot::pb::Manifest& known) const {
  if (request.roll_back()) return {};
  if (!map::is_map_id(request.has_stage() ? request.stage() : request.switch_to())) {
    return error(Code::kInvalidArgument, "a map's id is 16 hexadecimal digits");
  }
  return request.has_stage() ? Result<>{} : check_switch(request, known);
}

Result<> MapDesk::check_switch(const snapshot::pb::OrderMapRequest& request,
                               const snapshot::pb::Manifest& known) const {
  const std::string& id = request.switch_to();
  if (id == known.map() || id == snapshot::next_map(known)) return {};
  if (id != known.maps().order().staged().map()) {
    return error(Code::kFailedPrecondition, "map {} is not staged; run `kestrel map stage` first", id);
  }
  if (request.force()) return {};
  const Result<map::Map> served = maps_.find(known.map());
  const Result<map::Map> next = maps_.find(id);
  if (!next) return error_of(next);
  if (!served) return error(Code::kUnavailable, "{}; if no node has, add --force", served.error().message);
  for (const Profile profile : served->profiles()) {
    if (next->has(profile)) continue;
    return error(Code::kFailedPrecondition, "map {} lacks the profile {}; build it with --profiles, or add --force", id,
                 name_of(profile));
  }
  if (const double lost = share_lost(*served, *next); lost > kMostAreaLost) {
    return error(Code::kFailedPrecondition,
                 "{:.0f}% of the roads that are served now lie off map {}; if that is meant, add --force", lost * 100,
                 id);
  }
  return {};
}

}  // namespace kestrel::ingest
