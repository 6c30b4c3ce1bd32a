#include "snapshot/publishing/map_switcher.h"

#include "base/timers.h"
#include "snapshot/map_history.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// How much longer than for the served map a round with a new order waits for the next. Both maps' reseals take about
// the same time.
constexpr Duration kOrderWaits = 500ms;

bool is_held_anywhere(const cluster::ClusterView& view, const std::string& map_id) {
  return std::ranges::any_of(view.nodes(), [key = key_of_map(map_id)](const cluster::pb::Node& node) {
    return std::ranges::count(node.maps(), key.value) > 0;
  });
}

}  // namespace

net::Task<Result<Snapshot>> MapSwitcher::try_switch(const Round& round, const pb::Manifest& served,
                                                    net::Future<std::monostate> served_sealing, bool has_stood_still) {
  note_lag(round);
  const std::string next_id{next_map(served)};
  const cluster::ViewPtr view = views_.view();
  const bool is_accepted = round.basis.has_manifest_of(next_id);
  if (next_id.empty() || !(is_accepted || view->places(key_of_map(next_id)))) {
    orders_ = nullptr;
    co_return error(Code::kUnavailable, "no next map is placed");
  }
  if (!is_accepted && is_recovering(round)) co_return error(Code::kUnavailable, "the served map comes first");
  // Even a forced switch must carry the week over if any node has the served map.
  if (!maps_.find(served.map()) && is_held_anywhere(*view, served.map()))
    co_return error(Code::kUnavailable, "this node has yet to fetch map {}", served.map());
  Result<pb::Manifest> next = co_await next_manifest(served, is_accepted);
  if (!next) co_return error_of(next);
  std::vector<pb::SealRequest> requests = round.seal_requests(*next, served.map(), bridge_);
  for (pb::SealRequest& request : requests) {
    if (const Result<> inherited = bridge_.inherit(served, request); !inherited) co_return error_of(inherited);
    // Its seal must cover what any old region has read, though its own sources may not have.
    pb::Seal& start = *request.mutable_previous();
    round.basis.skip_lost(*start.mutable_coverage());
    if (start.has_checkpoint()) round.basis.skip_lost(*start.mutable_checkpoint()->mutable_coverage());
  }

  if (!orders_) orders_ = std::make_unique<SealOrders>(loop_, views_, calendar_, round.period);
  // Until then, waiting for these seals would only delay the served map's.
  const bool is_due = is_accepted || (view->is_ready_for(key_of_map(next_id)) && orders_->all_have_started());
  const Need need = !is_due ? Need::kUpkeep : has_stood_still && !is_accepted ? Need::kCoverage : Need::kNewSeals;
  const bool has_order = is_due && !is_accepted && !says_the_same(served, round.basis.committed());
  const Duration patience = has_order ? timers::seal_patience(round.period) : timers::switch_patience(round.period);
  const auto sealing =
      orders_->order(std::move(requests), patience, is_accepted ? Haste::kPromised : Haste::kCanWait, need);
  if (has_order) {
    co_await served_sealing;
    orders_->end_round_within(kOrderWaits);
  }
  if (is_due) co_await sealing;
  if (!is_accepted && !(is_due && orders_->all_are_met())) {
    co_return error(Code::kUnavailable, "map {} is not ready", next_id);
  }
  co_return round.with_seals(std::move(*next), *orders_);
}

void MapSwitcher::note_lag(const Round& round) {
  const auto lags = [&](const Freshness& region) {
    return region.complete_as_of && *region.complete_as_of < loop_.now() - round.period - timers::kOwnerPatience;
  };
  const bool some_lag = round.heard && std::ranges::any_of(round.heard->freshness, lags);
  lagging_since_ = some_lag ? std::optional{lagging_since_.value_or(loop_.now())} : std::nullopt;
}

// After an outage, answers are degraded until the served map's owners have replayed, and the next map's would take
// half of their cores. But a switch may also be the way out of a map that cannot be sealed.
bool MapSwitcher::is_recovering(const Round& round) const {
  // Once the next map's seals are ordered, the switch may itself be the cause of a lag, and ends it soonest.
  if (!orders_ && lagging_since_ > loop_.now() - timers::kRecoveredWithin) return true;
  if (loop_.now() > started_ + timers::kRecoveredWithin) return false;
  if (!round.heard) return true;
  for (const RegionId region : round.heard->freshness.ids()) {
    const Freshness& known = round.heard->freshness[region];
    if (!known.complete_as_of || (!known.fixes_as_of && round.heard->seal(region).fixes_stamp_ms() != 0)) return true;
  }
  return false;
}

// The manifest has blank seals. Fitting all the overrides at once can take long, so it is done only if there is no way
// back.
net::Task<Result<pb::Manifest>> MapSwitcher::next_manifest(const pb::Manifest& served, bool is_accepted) {
  const Result<map::Map> map = maps_.find(next_map(served));
  if (!map) co_return error_of(map);
  if (!is_accepted && !are_all_fitted(served.overrides(), map->id())) {
    co_return error(Code::kUnavailable, "the overrides are being fitted to map {}", map->id());
  }
  pb::Manifest next = switched_to(served, map->id(), map->regions().size());
  const Result<> fitted = co_await fit_overrides_(next);
  if (!fitted) co_return error_of(fitted);
  co_return next;
}

bool MapSwitcher::is_nearly_done(const pb::Manifest& served) const {
  const std::string_view next_id = next_map(served);
  return orders_ && !next_id.empty() && orders_->are_for(next_id) && views_.view()->is_ready_for(key_of_map(next_id)) &&
         orders_->all_are_nearly_met();
}

bool MapSwitcher::may_put_off(const Basis& basis, const pb::Manifest& served) const {
  const std::string_view next_id = next_map(served);
  if (next_id.empty()) return true;
  // An earlier leader may have committed it, and nodes that have heard so should not have to go back.
  if (maps_.find(next_id) && maps_.find(served.map())) return !basis.has_manifest_of(next_id);
  // This node cannot carry the traffic over. Most others can, and take over if it publishes nothing.
  return !views_.view()->is_ready_for(key_of_map(next_id));
}

}  // namespace kestrel::snapshot
