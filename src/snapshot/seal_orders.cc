#include "snapshot/seal_orders.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "snapshot/methods.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kSealTimeout = 20s;
// Well within the time for which the store keeps blobs that no manifest names.
constexpr Duration kOfferLasts = 40s;

// Longer than the controller takes to replace a dead owner, so that this matters only when it cannot.
constexpr Duration kOwnerSilent = 2500ms;
// How long, beyond one period, a region may go without progress before an ingest node adopts it: under one owner, and
// however often the owner changes.
constexpr Duration kOwnerPatience = 7s;
constexpr Duration kRegionPatience = 15s;
// An owner that advances but is this far behind gets help too.
constexpr Duration kFarBehind = 30s;
// The regions that are adopted at once from owners that answer, before any adopter has caught up.
constexpr int kFirstAdopters = 3;
constexpr int kMostBackOff = 2;
// At the start the first view is usually only a moment away.
constexpr Duration kWaitForFirstView = 1500ms;
// With nothing new to cover, an owner shows progress by having been complete this recently.
constexpr Duration kIdleButComplete = 5s;

}  // namespace

SealOrders::SealOrders(net::Loop& loop, const cluster::ViewSource& views, const IngestGroup& peers, Duration period)
    : views_(views), peers_(peers), period_(period), scope_(loop) {
  scope_.every(500ms, [this] { ping_owners(); });
  scope_.every(200ms, [this] { start_new_owners(); });
}

net::Future<std::monostate> SealOrders::order(std::vector<pb::SealRequest> requests, Duration patience, Haste haste) {
  if (const MapKey map = key_of_map(requests.front().map()); std::exchange(map_, map) != map) reset();
  regions_.resize(requests.size(), Region{.advanced = scope_.now()});
  ++round_;
  round_done_ = {};
  if (const auto last = std::exchange(last_order_, scope_.now());
      last && scope_.now() - *last > period_ + kRegionPatience) {
    resumed_ = scope_.now();
  }
  const cluster::ViewPtr view = views_.view();
  for (const RegionId id : regions_.ids()) {
    regions_[id].request = std::move(requests[id.value]);
    regions_[id].awaited = 0;
    follow_view(id, *view);
    choose_adopter(id, haste);
    if (!needs_former_owner(regions_[id])) regions_[id].former = {};
    for (Worker* worker : regions_[id].workers()) ask(id, *worker);
  }
  scope_.after(patience, [this, done = round_done_, round = round_, haste] {
    if (round == round_ && haste == Haste::kPromised) log_late_regions();
    done.set({});
  });
  end_round_if_done();
  return round_done_;
}

std::optional<Offer> SealOrders::best(RegionId region, const store::Coverage& at_least) const {
  const std::optional<Offer>& offer = regions_[region].offer;
  const bool usable =
      offer && scope_.now() - offer->ordered < kOfferLasts && store::Coverage{offer->seal.coverage()}.covers(at_least);
  return usable ? offer : std::nullopt;
}

bool SealOrders::all_have_started() const {
  return !regions_.empty() && std::ranges::all_of(regions_, [](const Region& one) { return one.offer.has_value(); });
}

bool SealOrders::all_are_met() const {
  for (const RegionId id : regions_.ids()) {
    const pb::SealRequest& request = regions_[id].request;
    const std::optional<Offer> offer = best(id, store::Coverage{request.at_least()});
    if (!offer || !offer->complete_as_of || !std::ranges::equal(offer->seal.overrides(), request.overrides())) {
      return false;
    }
  }
  return !regions_.empty();
}

// Also while another node publishes, so that a takeover does not have to find out who is dead.
void SealOrders::ping_owners() {
  const std::vector<std::string> urls = views_.view()->urls_of(cluster::pb::TRAFFIC);
  std::erase_if(owners_heard_, [&](const auto& owner) { return std::ranges::count(urls, owner.first) == 0; });
  for (const std::string& url : urls) {
    owners_heard_.try_emplace(url, scope_.now());
    scope_.call(url, kPingOwner, pb::Empty{}, kOwnerSilent, [this, url](const Result<pb::Empty>& reply) {
      if (reply) owners_heard_[url] = scope_.now();
    });
  }
}

// A large region takes seconds to restore and replay, so that should not wait for the next round.
void SealOrders::start_new_owners() {
  const cluster::ViewPtr view = views_.view();
  for (const RegionId id : regions_.ids()) {
    if (!follow_view(id, *view)) continue;
    pb::SealRequest& request = regions_[id].request;
    request.set_unix_ms(peers_.unix_ms());
    if (const std::optional<Offer> later = best(id, store::Coverage{request.at_least()})) {
      *request.mutable_previous() = later->seal;
      *request.mutable_at_least() = later->seal.coverage();
    }
    ask(id, regions_[id].owner);
  }
}

SealOrders::Worker SealOrders::hire(std::string url) {
  return {.url = std::move(url), .number = ++workers_hired_, .advanced = scope_.now(), .caught_up = scope_.now()};
}

bool SealOrders::follow_view(RegionId id, const cluster::ClusterView& view) {
  const cluster::pb::Node* owner = view.owner(id, map_);
  const std::string url = owner != nullptr ? owner->url() : "";
  Region& region = regions_[id];
  if (region.owner.url == url) return false;
  if (region.owner.has_been_current) region.former = region.owner;
  region.owner = hire(url);
  return true;
}

void SealOrders::choose_adopter(RegionId id, Haste haste) {
  Region& region = regions_[id];
  const bool adopted = !region.adopter.url.empty();
  const bool is_lost = is_owner_lost(region);
  if (!is_lost && !is_owner_slow(region)) {
    if (adopted) spdlog::info("region {} goes back to {}", id, region.owner.url);
    region.adopter = {};
    region.failed_adoptions = 0;
    return;
  }
  const std::vector<std::string> lively = peers_.lively();
  const bool hires =
      adopted ? should_replace_adopter(region, lively) : is_lost || (haste == Haste::kPromised && can_start_adopter());
  if (!hires || lively.empty()) return;
  region.failed_adoptions = adopted && !region.adopter.has_been_current ? region.failed_adoptions + 1 : 0;
  region.adopter = hire(lively[(id.value + region.adoptions++) % lively.size()]);
  spdlog::info("region {} is adopted by {}", id, region.adopter.url);
}

bool SealOrders::is_owner_lost(const Region& region) const {
  const Instant now = scope_.now();
  if (region.owner.url.empty()) {
    return !region.adopter.url.empty() || region.offer || now - region.advanced > kWaitForFirstView;
  }
  const auto heard = owners_heard_.find(region.owner.url);
  return heard != owners_heard_.end() && now - heard->second > kOwnerSilent;
}

bool SealOrders::is_owner_slow(const Region& region) const {
  const Instant now = scope_.now();
  const Worker& owner = region.owner;
  if (owner.url.empty()) return false;
  if (!region.adopter.url.empty() && !owner.has_advanced) return true;
  if (region.adopter.url.empty() && resumed_ && now - *resumed_ <= period_ + kOwnerPatience) return false;
  return now - owner.advanced > period_ + kOwnerPatience || now - region.advanced > period_ + kRegionPatience ||
         now - owner.caught_up > period_ + kFarBehind;
}

// Each adopter that has caught up lets another start, so their number doubles for as long as they do.
bool SealOrders::can_start_adopter() const {
  int room = kFirstAdopters;
  for (const Region& region : regions_) {
    if (!region.adopter.url.empty()) room += region.adopter.has_been_current ? 1 : -1;
  }
  return room > 0;
}

// The next one starts from nothing, so one that is only slow gets more time with each that was.
bool SealOrders::should_replace_adopter(const Region& region, const std::vector<std::string>& lively) const {
  const Worker& adopter = region.adopter;
  const Duration patience = (period_ + kRegionPatience) * (1 + std::min(region.failed_adoptions, kMostBackOff));
  return std::ranges::count(lively, adopter.url) == 0 ||
         (adopter.failure && adopter.failure != Code::kDeadlineExceeded) || scope_.now() - adopter.advanced >= patience;
}

bool SealOrders::needs_former_owner(const Region& region) {
  return !region.owner.has_been_current && !region.former.failure && region.former.url != region.owner.url;
}

// An owner may have become the former one while its reply was on the way.
SealOrders::Worker* SealOrders::find_worker(RegionId id, uint64_t number) {
  if (!regions_.ids().contains(id)) return nullptr;
  for (Worker* worker : regions_[id].workers()) {
    if (worker->number == number) return worker;
  }
  return nullptr;
}

void SealOrders::ask(RegionId id, Worker& asked) {
  const pb::SealRequest& request = regions_[id].request;
  if (asked.url.empty() || asked.asking) return;
  asked.asking = true;
  ++regions_[id].awaited;

  auto on_reply = [this, id, number = asked.number, round = round_, sent = scope_.now(),
                   at_least = store::Coverage{request.at_least()}](const Result<pb::SealReply>& reply) {
    Worker* const found = find_worker(id, number);
    if (found == nullptr) return;
    Region& region = regions_[id];
    Worker& worker = *found;
    worker.asking = false;
    if (!reply && !worker.failure && reply.error().code != Code::kAborted)
      spdlog::warn("no seal of region {} from {}: {}", id, worker.url, reply.error().message);
    worker.failure = reply ? std::nullopt : std::optional{reply.error().code};
    const bool advanced =
        reply && take_offer(region, worker, {reply->seal(), from_ages(reply->ages(), sent).complete_as_of, sent, round},
                            at_least);
    if (round != round_) return;
    region.awaited = advanced ? 0 : std::max(0, region.awaited - 1);
    end_round_if_done();
  };
  scope_.call(asked.url, kSeal, request, kSealTimeout, std::move(on_reply));
}

// Returns whether the offer shows progress.
bool SealOrders::take_offer(Region& region, Worker& worker, Offer offer, const store::Coverage& at_least) {
  const store::Coverage coverage{offer.seal.coverage()};
  const bool is_current = offer.complete_as_of > offer.ordered - kIdleButComplete;
  const bool advanced = coverage != at_least || is_current;
  worker.has_been_current |= is_current;
  if (advanced) {
    worker.has_advanced = true;
    worker.advanced = region.advanced = scope_.now();
  }
  worker.caught_up = std::max(worker.caught_up, offer.complete_as_of.value_or(worker.caught_up));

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
  if (std::ranges::any_of(regions_, &Region::awaited)) return;
  // Not from inside a reply's handler, as the round may go on to reset().
  scope_.post([done = round_done_] { done.set({}); });
}

}  // namespace kestrel::snapshot
