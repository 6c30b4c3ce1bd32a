#include "snapshot/publishing/seal_orders.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "base/timers.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"
#include "snapshot/week/week_format.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kSealTimeout = 20s;
// An owner's clock is never this far ahead of the leader's.
constexpr auto kFarthestSeal = 5s;
// Well within the time for which the store keeps blobs that no manifest names.
constexpr Duration kOfferLasts = 40s;
// How long a new worker that has yet to catch up is left alone before it is asked again.
constexpr Duration kAskAgainAfter = 1s;
// How long a change of overrides waits for a region's next seal, before it goes into the last one.
constexpr Duration kResealAfter = 500ms;
// A seal that is left to stand is renewed at this age, well before its worker would end.
constexpr Duration kStandsFor = 12s;
static_assert(kStandsFor < timers::kOwnersHold);

uint64_t other_overrides_in(const pb::SealRequest& request) {
  uint64_t hash = request.far_closures_size();
  for (const auto* blobs : {&request.far_closures(), &request.speed_files()}) {
    for (const uint64_t blob : *blobs) hash = mix64(hash ^ blob);
  }
  return hash;
}

}  // namespace

bool SealOrders::Region::lacks_overrides() const {
  return !std::ranges::equal(latest().overrides(), request.overrides()) ||
         (offer && offer->other_overrides != other_overrides_in(request));
}

SealOrders::SealOrders(net::Loop& loop, const cluster::ViewSource& views, const Calendar& calendar, Duration period)
    : views_(views), calendar_(calendar), crews_(period), scope_(loop) {
  scope_.every(timers::kLeaderTick, [this] {
    start_new_workers();
    ask_those_that_waited();
    if (haste_ == Haste::kPromised) ask_for_reseals();
  });
}

net::Future<std::monostate> SealOrders::order(std::vector<pb::SealRequest> requests, Duration patience, Haste haste,
                                              Need need) {
  if (const MapKey map = key_of_map(requests.front().map()); std::exchange(map_, map) != map) reset();
  regions_.resize(requests.size());
  crews_.begin_round(map_, requests.size(), haste, scope_.now());
  haste_ = haste;
  need_ = need;
  ++round_;
  round_done_ = {};
  const cluster::ViewPtr view = views_.view();
  for (const RegionId id : regions_.ids()) {
    Region& region = regions_[id];
    region.request = std::move(requests[id.value]);
    if (!region.began_at) region.began_at.emplace(checkpoint_of(region.request.previous()).coverage());
    for (auto& [from, news] : std::exchange(region.news, {})) region.request.add_news(std::move(news));
    region.awaited = 0;
    region.delivered = view->lacks_room(id, map_);
    if (region.reseal_from) region.reseal_from = scope_.now() + kResealAfter;
    crews_.review(id, *view, scope_.now());
    if (crews_.is_owner_slow(id)) check_reach(id);
    region.held_until.reset();
    if (can_stand(id)) {
      let_stand(id);
      continue;
    }
    // The wait leaves the region half of the round's patience, beyond the time that it needs.
    const Duration spare = patience / 2 - region.took;
    const bool waits = haste == Haste::kPromised && spare > 0s && awaits_cars(region) &&
                       std::ranges::any_of(crews_[id].workers(), &Worker::keeps_up);
    region.held_until = waits ? std::optional{scope_.now() + spare} : std::nullopt;
    for (Worker* worker : crews_[id].workers()) {
      // A new worker's first seal is probably about to come.
      if (worker->asking && !worker->has_advanced) ++region.awaited;
      if (!waits) ask(id, *worker);
    }
  }
  scope_.after(patience, [this, done = round_done_, round = round_, haste] {
    if (round == round_ && haste == Haste::kPromised) log_late_regions();
    done.set({});
  });
  end_round_if_done();
  return round_done_;
}

void SealOrders::end_round_within(Duration time) {
  scope_.after(time, [done = round_done_] { done.set({}); });
}

bool SealOrders::can_stand(RegionId id) const {
  const Region& region = regions_[id];
  if (need_ == Need::kNewSeals || !region.offer || region.is_catching_up() || lacks_week(id)) return false;
  if (need_ == Need::kUpkeep) return scope_.now() - region.offer->ordered < kStandsFor;
  // A maker that still owes a reseal may be stuck.
  return region.reseal_from && best(id, store::Coverage{region.request.at_least()});
}

void SealOrders::let_stand(RegionId id) {
  Region& region = regions_[id];
  region.delivered = true;
  crews_.excuse(id);
  if (need_ == Need::kUpkeep || (!region.lacks_overrides() && scope_.now() - region.offer->ordered < kStandsFor))
    return;
  region.awaited = 1;
  ask_for_reseal(id, region.offer->maker, [this, id, round = round_] {
    if (round == round_) regions_[id].awaited = 0;
    // A vendor's new speeds need a new seal, and so does a worker that has started again.
    if (round == round_ && regions_[id].offer->round != round) {
      for (Worker* worker : crews_[id].workers()) ask(id, *worker);
    }
    end_round_if_done();
  });
}

std::optional<Offer> SealOrders::best(RegionId region, const store::Coverage& at_least) const {
  const std::optional<Offer>& offer = regions_[region].offer;
  const bool usable =
      offer && scope_.now() - offer->ordered < kOfferLasts && store::Coverage{offer->seal.coverage()}.covers(at_least);
  return usable ? offer : std::nullopt;
}

std::vector<pb::Seal> SealOrders::seals_to_come() const {
  std::vector<pb::Seal> seals;
  for (const auto& [number, asked] : unanswered_) {
    const std::optional<Offer>& offer = regions_[asked.region].offer;
    if (!offer || asked.round >= offer->round) seals.push_back(asked.seal);
  }
  return seals;
}

bool SealOrders::all_have_started() const {
  return !regions_.empty() && std::ranges::all_of(regions_, [](const Region& one) { return one.offer.has_value(); });
}

bool SealOrders::all_are_met() const {
  for (const RegionId id : regions_.ids()) {
    const pb::SealRequest& request = regions_[id].request;
    const std::optional<Offer> offer = best(id, store::Coverage{request.at_least()});
    if (!offer || !offer->freshness.complete_as_of || lacks_week(id) || regions_[id].lacks_overrides()) return false;
  }
  return !regions_.empty();
}

bool SealOrders::all_are_nearly_met() const {
  if (!all_have_started()) return false;
  for (const RegionId id : regions_.ids()) {
    if (regions_[id].offer->freshness.complete_as_of < scope_.now() - kOfferLasts || lacks_week(id)) return false;
  }
  return true;
}

bool SealOrders::lacks_week(RegionId region) const {
  const std::optional<Offer>& offer = regions_[region].offer;
  return offer && offer->weeks_inherited != mark_of_weeks_to_inherit(regions_[region].request);
}

std::string SealOrders::week_awaited() const {
  for (const RegionId id : regions_.ids()) {
    const std::optional<Offer>& offer = regions_[id].offer;
    if (!offer || !lacks_week(id)) continue;
    return fmt::format("region {} of the next map lacks its week: {}", id,
                       offer->week_problem.empty() ? "its owner is late, or runs release 0.9.0" : offer->week_problem);
  }
  return "";
}

std::optional<store::Coverage> SealOrders::dispensable() const {
  std::optional<store::Coverage> common;
  for (const Region& region : regions_) {
    const store::Coverage own = region.offer ? store::Coverage{checkpoint_of(region.offer->seal).coverage()}
                                             : region.began_at.value_or(store::Coverage{});
    if (!common) common = own;
    common->intersect(own);
  }
  return common;
}

void SealOrders::note_used() {
  for (Region& region : regions_) region.missed = !region.delivered || region.is_catching_up();
  has_latecomer_ = false;
  lacked_overrides_ = std::ranges::any_of(regions_, &Region::lacks_overrides);
}

bool SealOrders::have_latecomers_arrived() const {
  if (lacked_overrides_ && std::ranges::none_of(regions_, &Region::lacks_overrides)) return true;
  const bool were_slow = crews_.lack_cores(scope_.now()) && std::ranges::any_of(regions_, &Region::missed);
  return (has_latecomer_ || were_slow) && std::ranges::all_of(regions_, &Region::delivered);
}

void SealOrders::reset() {
  regions_.clear();
  unanswered_.clear();
  forgotten_round_ = round_;
  crews_.reset();
  has_latecomer_ = lacked_overrides_ = false;
}

void SealOrders::date(pb::SealRequest& request) const {
  const pb::Timeline& timeline = request.timeline();
  const Result<Calendar::Now> now = calendar_.now();
  // Should this node have left the manifest's run, the start of the round is the latest that it knows of that run.
  const bool is_same_run = now && to_ms(now->resumed) == timeline.resumed_stamp_ms();
  request.set_stamp_ms(is_same_run ? to_ms(now->moment.stamp) : timeline.noted_stamp_ms());
  request.set_unix_ms(is_same_run || !request.has_timeline() ? calendar_.unix_ms()
                                                             : request.stamp_ms() + timeline.lead_ms());
}

// Such a seal's traffic has aged by the leap. Its owner starts again from the last sound one.
bool SealOrders::is_from_the_future(const pb::Seal& seal) const {
  const Result<Calendar::Now> now = calendar_.now();
  return now && now->moment.run != 0 && made_at(seal) > now->moment.stamp + kFarthestSeal;
}

void SealOrders::send(const auto& method, RegionId id, const std::string& url, auto on_reply) {
  pb::SealRequest& request = regions_[id].request;
  date(request);
  Unanswered& asked = unanswered_[++calls_] = {id, round_};
  *asked.seal.mutable_overrides() = request.overrides();
  auto take = [this, url, number = calls_, round = round_, sent = scope_.now(), others = other_overrides_in(request),
               on_reply = std::move(on_reply)](const Result<pb::SealReply>& reply) {
    unanswered_.erase(number);
    if (!reply) return on_reply(reply, std::nullopt);
    if (is_from_the_future(reply->seal()))
      return on_reply(error(Code::kUnavailable, "its seal is from the future, so its boot clock has leapt"),
                      std::nullopt);
    on_reply(reply, Offer{reply->seal(), from_ages(reply->ages(), sent), sent, round, reply->weeks_inherited(),
                          reply->week_problem(), others, url});
  };
  scope_.call(url, method, request, kSealTimeout, std::move(take));
}

// The cars' regions have the lowest numbers, so they have been asked before any region that is composed from them.
bool SealOrders::awaits_cars(const Region& region) const {
  return std::ranges::any_of(region.request.lenders(), [this](const pb::Lender& lender) {
    return regions_[RegionId{lender.region()}].awaited > 0;
  });
}

// So one snapshot has the same traffic for all profiles. If the cars are late, a region goes on with their last seals,
// and is dated by those.
void SealOrders::ask_those_that_waited() {
  for (const RegionId id : regions_.ids()) {
    Region& region = regions_[id];
    if (!region.held_until || (scope_.now() < *region.held_until && awaits_cars(region))) continue;
    region.held_until.reset();
    for (Worker* worker : crews_[id].workers()) ask(id, *worker);
    end_round_if_done();
  }
}

// A large region takes seconds to restore and replay, so neither its start nor its end waits for the next round.
void SealOrders::start_new_workers() {
  const cluster::ViewPtr view = views_.view();
  const bool has_changed = std::exchange(layout_followed_, view->layout_hash()) != view->layout_hash();
  for (const RegionId id : regions_.ids()) {
    if (has_changed) crews_.review(id, *view, scope_.now());
    const Region& region = regions_[id];
    const bool is_due =
        haste_ == Haste::kPromised && region.is_catching_up() && scope_.now() - region.offered > kAskAgainAfter;
    for (Worker* worker : crews_[id].workers()) {
      if (!worker->has_been_asked || (is_due && !worker->failure)) ask_between_rounds(id, *worker);
    }
  }
}

void SealOrders::ask_between_rounds(RegionId id, Worker& worker) {
  if (worker.url.empty() || worker.asking) return;
  pb::SealRequest& request = regions_[id].request;
  if (const std::optional<Offer> later = best(id, store::Coverage{request.at_least()})) {
    *request.mutable_previous() = later->seal;
    *request.mutable_at_least() = later->seal.coverage();
  }
  ask(id, worker);
}

// Returns false while the region must wait for them, or else the next map would start its taxis at free flow.
bool SealOrders::fill_in_lenders(pb::SealRequest& request) const {
  for (pb::Lender& lender : *request.mutable_lenders()) {
    const Region& region = regions_[RegionId{lender.region()}];
    if (is_blank(region.latest()) && region.request.has_inheritance()) return false;
    *lender.mutable_seal() = region.latest();
    lender.set_undated(request.has_timeline() ? to_ms(made_at(lender.seal())) < request.timeline().resumed_stamp_ms()
                                              : region.request.undated());
  }
  return true;
}

void SealOrders::ask(RegionId id, Worker& asked) {
  pb::SealRequest& request = regions_[id].request;
  if (asked.url.empty() || asked.asking || !fill_in_lenders(request)) return;
  asked.asking = asked.has_been_asked = true;
  ++regions_[id].awaited;

  auto on_reply = [this, id, number = asked.number, round = round_, sent = scope_.now(),
                   at_least = store::Coverage{request.at_least()}](const Result<pb::SealReply>& reply,
                                                                   std::optional<Offer> offer) {
    Worker* const found = crews_.find(id, number);
    if (found == nullptr) return;
    Region& region = regions_[id];
    Worker& worker = *found;
    worker.asking = false;
    const bool was_awaited = !worker.has_advanced;
    if (!reply && !worker.failure && reply.error().code != Code::kAborted)
      spdlog::warn("no seal of region {} from {}: {}", id, worker.url, reply.error().message);
    worker.failure = reply ? std::nullopt : std::optional{reply.error().code};
    if (reply) worker.is_out_of_reach = false;
    // A long start has not failed, and its seal must not wait for the next round to be asked for.
    if (was_awaited && worker.failure == Code::kDeadlineExceeded) worker.has_been_asked = false;
    if (reply) keep_news(id, *reply);
    const bool advanced = offer && take_offer(id, worker, std::move(*offer), at_least);
    if (advanced) region.took = scope_.now() - sent;
    // It was still at work on an earlier request when the overrides changed, or the served map paused.
    if (reply && round != round_) {
      const bool is_short = need_ == Need::kCoverage && !best(id, store::Coverage{region.request.at_least()});
      if (need_ == Need::kCoverage && can_stand(id)) {
        let_stand(id);
      } else if (is_short || (need_ != Need::kUpkeep && region.lacks_overrides())) {
        ask_between_rounds(id, worker);
      }
    }
    if (round != round_ && !was_awaited) return end_round_if_done();
    // A new owner's first seals are older than the one that the former owner is making.
    const bool is_enough = advanced && (worker.keeps_up || !crews_[id].former.asking);
    region.awaited = is_enough ? 0 : std::max(0, region.awaited - 1);
    ask_those_that_waited();
    end_round_if_done();
  };
  send(kSeal, id, asked.url, std::move(on_reply));
}

// A late seal does not tell a busy node from one that no call gets to. This request names no region, so a node that is
// in reach refuses it at once.
void SealOrders::check_reach(RegionId id) {
  const Worker& owner = crews_[id].owner;
  auto on_reply = [this, id, number = owner.number](const Result<pb::SealReply>& reply) {
    if (Worker* const worker = crews_.find(id, number))
      worker->is_out_of_reach = !reply && reply.error().code == Code::kDeadlineExceeded;
  };
  scope_.call(owner.url, kReseal, pb::SealRequest{}, kInReachWithin, std::move(on_reply));
}

void SealOrders::keep_news(RegionId from, const pb::SealReply& reply) {
  for (const auto& [to, news] : reply.news()) {
    if (to < regions_.size()) regions_[RegionId{to}].news[from] = news;
  }
}

// A reseal shows no progress, so neither the crews nor the round hear of it.
void SealOrders::ask_for_reseals() {
  for (const RegionId id : regions_.ids()) {
    Region& region = regions_[id];
    if (!region.reseal_from || scope_.now() < region.reseal_from || !region.lacks_overrides()) continue;
    const auto workers = crews_[id].workers();
    if (std::ranges::none_of(workers, &Worker::asking)) continue;
    // The maker may have just been dismissed, and then goes on for some seconds.
    const auto made = std::ranges::find(workers, region.latest().owner(), [](auto* one) { return owner_at(one->url); });
    if (region.offer || made != workers.end())
      ask_for_reseal(id, region.offer ? region.offer->maker : (*made)->url, [] {});
  }
}

void SealOrders::ask_for_reseal(RegionId id, const std::string& url, std::function<void()> then) {
  regions_[id].reseal_from.reset();
  auto on_reply = [this, id, round = round_, then = std::move(then)](const Result<pb::SealReply>&,
                                                                     std::optional<Offer> offer) {
    if (round <= forgotten_round_) return;
    regions_[id].reseal_from = scope_.now() + kResealAfter;
    if (offer) take_reseal(id, std::move(*offer));
    then();
  };
  send(kReseal, id, url, std::move(on_reply));
}

void SealOrders::take_reseal(RegionId id, Offer offer) {
  Region& region = regions_[id];
  const store::Coverage coverage{offer.seal.coverage()};
  const bool goes_back = made_at(offer.seal) < made_at(region.latest()) ||
                         !coverage.covers(store::Coverage{region.latest().coverage()}) ||
                         !coverage.covers(store::Coverage{region.request.at_least()});
  if (goes_back || (region.offer && offer.round <= region.offer->round)) return;
  // A reseal inherits no week by itself.
  if (region.offer &&
      (region.offer->weeks_inherited != 0 || region.offer->seal.week().generation() > offer.seal.week().generation())) {
    *offer.seal.mutable_week() = region.offer->seal.week();
    offer.weeks_inherited = region.offer->weeks_inherited;
  }
  region.offer = std::move(offer);
}

// Returns whether the offer shows progress.
bool SealOrders::take_offer(RegionId id, Worker& worker, Offer offer, const store::Coverage& at_least) {
  Region& region = regions_[id];
  const store::Coverage coverage{offer.seal.coverage()};
  const std::optional<Instant> complete_as_of = offer.freshness.complete_as_of;
  const bool was_starting = !worker.has_been_current;
  const bool advanced = crews_.note_seal(id, worker, coverage != at_least, complete_as_of, offer.ordered, scope_.now());
  region.offered = scope_.now();
  if (advanced && (complete_as_of || !region.request.undated())) {
    region.delivered = true;
    has_latecomer_ |= region.missed && was_starting;
  }

  // A seal from an earlier round may have older overrides, and within a round the further seal is the better.
  const bool replaces = !region.offer || offer.round > region.offer->round ||
                        (offer.round == region.offer->round && advanced &&
                         coverage.covers(store::Coverage{region.offer->seal.coverage()}));
  if (replaces) region.offer = std::move(offer);
  return advanced;
}

void SealOrders::log_late_regions() const {
  std::vector<uint32_t> late;
  for (const RegionId id : regions_.ids()) {
    if (regions_[id].awaited > 0) late.push_back(id.value);
  }
  if (!late.empty()) spdlog::info("these regions are late with their seals: {}", fmt::join(late, ", "));
}

void SealOrders::end_round_if_done() {
  const auto is_awaited = [](const Region& one) { return one.awaited > 0 || one.held_until; };
  // The next map is of use only whole, and a seal that an earlier round has ordered will do.
  if (haste_ == Haste::kCanWait && need_ == Need::kCoverage ? !all_are_met()
                                                            : std::ranges::any_of(regions_, is_awaited))
    return;
  // Not from inside a reply's handler, as the round may go on to reset().
  scope_.post([done = round_done_] { done.set({}); });
}

}  // namespace kestrel::snapshot
