#include "ingest/owner/owners.h"

#include <algorithm>

#include "base/large_blocks.h"
#include "base/timers.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kTidyEvery = 1s;
// A follower outlasts its place in the view by so long, in case the region's new owner asks it for a copy.
constexpr Duration kFollowerLingers = 2s;
// A shorter backlog may be only the pause for a draft or a copy.
constexpr Duration kFollowersYieldAfter = 3s;
// Followers get what the owners leave, so a lag of a whole round shows that nothing is left.
constexpr Duration kFollowersStarvedAfter = timers::kSnapshotPeriod;
constexpr Duration kLongestRecovery = 20s;

}  // namespace

Owners::Owners(net::Loop& loop, net::Router& router, const map::Library& maps, store::StoreClient& store,
               Workers& workers, const cluster::ViewSource& views, std::string self_url, traffic::UsualSettings usual,
               std::optional<uint64_t> max_memory)
    : views_(views),
      self_url_(std::move(self_url)),
      max_memory_(max_memory),
      shop_{maps, loop, store, workers, views, snapshot::owner_at(self_url_), std::move(usual)},
      scope_(loop) {
  if (max_memory_) *reports_.mutable_owner_memory() = measure_memory();
  scope_.serve(router, snapshot::kSeal, [this](const SealCall& call) { on_request(call); });
  scope_.serve(router, snapshot::kReseal, [this](const SealCall& call) { on_reseal(call); });
  scope_.serve(router, kFollow, [this](const FollowCall& call) { on_follow(call); });
  scope_.serve(router, kGetPart, [this](const GetPartCall& call) { on_get_part(call); });
  scope_.every(timers::kLeaderTick, [this] { leave_lost_ingest_nodes(); });
  scope_.every(kTidyEvery, [this] { tidy_and_report(); });
}

void Owners::add_to(cluster::pb::Report& report) const {
  const std::lock_guard lock{reports_mutex_};
  report.MergeFrom(reports_);
}

void Owners::on_request(const SealCall& call) {
  const snapshot::pb::SealRequest& request = call.request();
  const Result<map::Map> map = shop_.maps.find(request.map());
  if (!map) return call.reply(error_of(map));
  const std::pair key{request.map(), RegionId{request.region()}};
  if (!map->regions().contains(key.second)) {
    return call.reply(error(Code::kInvalidArgument, "map {} has no region {}", key.first, key.second));
  }
  std::erase_if(owners_, [&](const auto& entry) {
    const std::string& map_id = entry.first.first;
    return map_id != request.map() && map_id != request.other_map();
  });

  if (const auto owner = owners_.find(key); owner != owners_.end() && owner->second.can_go_on(call)) {
    return owner->second.ask(call);
  }
  note_breakdowns();
  owners_.erase(key);
  auto following = followers_.extract(key);
  owners_.try_emplace(key, shop_, *map, call, following ? std::move(following.mapped().follower) : nullptr);
}

void Owners::on_follow(const FollowCall& call) {
  if (call.request().state_format() != shop_.state_format)
    return call.reply(error(Code::kFailedPrecondition, "it runs another build, or has other --usual-drivers"));
  const Key key{call.request().map(), RegionId{call.request().region()}};
  if (const auto owner = owners_.find(key); owner != owners_.end()) return owner->second.serve(call);
  if (const auto one = followers_.find(key); one != followers_.end()) return one->second.follower->serve(call);
  call.reply(error(Code::kNotFound, "this node does not work on that region"));
}

void Owners::on_get_part(const GetPartCall& call) {
  const Key key{call.request().map(), RegionId{call.request().region()}};
  if (const auto owner = owners_.find(key); owner != owners_.end()) return owner->second.log().get_part(call);
  if (const auto one = followers_.find(key); one != followers_.end()) return one->second.follower->log().get_part(call);
  call.reply(error(Code::kNotFound, "this node does not work on that region"));
}

// A follower that the view names as the owner stays until the first request for a seal promotes it.
void Owners::tend_followers() {
  const cluster::ViewPtr view = views_.view();
  bool is_taking_over = false;
  const auto is_self = [this](const cluster::pb::Node* node) { return node != nullptr && node->url() == self_url_; };
  std::vector<std::pair<Follower*, std::string>> to_follow;
  for (const std::string& map_id : view->placed_maps()) {
    const Result<map::Map> map = shop_.maps.find(map_id);
    if (!map) continue;
    for (const RegionId region : map->regions()) {
      const Key key{map_id, region};
      const cluster::pb::Node* owner = view->owner(region, key_of_map(map_id));
      const auto working = owners_.find(key);
      is_taking_over |= is_self(owner) && (working == owners_.end() || !working->second.has_sealed());
      const bool follows = is_self(view->follower(region, key_of_map(map_id))) && working == owners_.end();
      if (!follows && !(is_self(owner) && followers_.contains(key))) continue;
      Following& one = followers_[key];
      if (!one.follower) one.follower = std::make_unique<Follower>(shop_, *map, region);
      one.named = scope_.now();
      if (follows && owner != nullptr) to_follow.emplace_back(one.follower.get(), owner->url());
    }
  }
  // A region that never starts must not leave the others without followers.
  if (!is_taking_over) all_sealed_ = scope_.now();
  shop_.is_taking_over = is_taking_over && scope_.now() - all_sealed_ < timers::kRecoveredWithin;
  for (const auto& [follower, url] : to_follow) follower->follow(url);
  std::erase_if(followers_,
                [this](const auto& entry) { return scope_.now() - entry.second.named >= kFollowerLingers; });
}

void Owners::on_reseal(const SealCall& call) {
  const auto owner = owners_.find({call.request().map(), RegionId{call.request().region()}});
  if (owner == owners_.end()) return call.reply(error(Code::kAborted, "this node does not work on that region"));
  owner->second.reseal(call);
}

// A lost zone's regions come just as its ingest node stops answering, and a blob's time-out is seconds.
void Owners::leave_lost_ingest_nodes() {
  const cluster::ViewPtr view = views_.view();
  if (std::exchange(layout_followed_, view->layout_hash()) == view->layout_hash()) return;
  for (const std::string& url : std::exchange(ingest_urls_, view->urls_of(cluster::pb::INGEST))) {
    if (std::ranges::count(ingest_urls_, url) == 0 && url != self_url_) shop_.store.give_up_on(url);
  }
}

uint64_t Owners::fixes_read() const {
  uint64_t fixes = 0;
  for (const auto& [region, owner] : owners_) fixes += owner.fixes_read();
  return fixes;
}

std::shared_ptr<Tracker> Owners::tracker_of(const std::string& map, RegionId region) const {
  if (const auto owner = owners_.find({map, region}); owner != owners_.end()) return owner->second.tracker();
  const auto one = followers_.find({map, region});
  return one == followers_.end() ? nullptr : one->second.follower->tracker();
}

void Owners::note_breakdowns() {
  // By then the region has gone to another node.
  constexpr Duration kForgottenAfter = 1min;
  std::erase_if(breakdowns_, [&](const auto& entry) { return scope_.now() - entry.second.seen > kForgottenAfter; });
  for (const auto& [key, owner] : owners_) {
    if (owner.has_sealed()) breakdowns_.erase(key);
    if (const std::optional<Error>& why = owner.broken_by()) breakdowns_[key] = {why->message, scope_.now()};
  }
}

void Owners::judge_spare_time() {
  const auto is_behind = [](const auto& entry) { return entry.second.is_behind_for(kTidyEvery); };
  const auto is_late = [](const auto& entry) { return entry.second.is_late_by(kFollowersYieldAfter); };
  shop_.throughput.end_window(scope_.now(), std::ranges::any_of(owners_, is_behind));
  shop_.is_owner_behind = std::ranges::any_of(owners_, is_late);
  // It grows slowly, so that a node which is briefly late in every round still gets its followers.
  shop_.recovery += shop_.is_owner_behind ? kTidyEvery / 4 : -kTidyEvery;
  shop_.recovery = std::clamp(shop_.recovery, Duration{0}, kLongestRecovery);
  const auto lags = [](const auto& entry) { return entry.second.follower->is_late_by(kFollowersYieldAfter); };
  const auto is_starved = [](const auto& entry) {
    return entry.second.follower->has_caught_up() && entry.second.follower->is_late_by(kFollowersStarvedAfter);
  };
  shop_.is_follower_behind = std::ranges::any_of(followers_, lags);
  // A node that wakes from a pause finds its followers late too, until it has heard that they are no longer wanted.
  starved_for_ = std::ranges::any_of(followers_, is_starved) ? starved_for_ + kTidyEvery : 0s;
  if (starved_for_ > kFollowerLingers + kTidyEvery) shop_.recovery = kLongestRecovery;
}

// A new owner waits long for its copy. It cannot tell a busy node from one whose workers hang, or that cannot read.
void Owners::refuse_copies_if_stuck() {
  if (scope_.now() - shop_.last_matched <= timers::kOwnerPatience) return;
  for (auto& [key, owner] : owners_) owner.log().refuse_copies_after(kTidyEvery);
  for (auto& [key, one] : followers_) one.follower->log().refuse_copies_after(kTidyEvery);
}

void Owners::tidy_and_report() {
  refuse_copies_if_stuck();
  note_breakdowns();
  for (auto& [region, owner] : owners_) owner.wait_out_outage();
  std::erase_if(owners_,
                [this](const auto& entry) { return entry.second.is_finished() || is_dismissed(entry.second); });
  tend_followers();
  judge_spare_time();
  cluster::pb::Report reports;
  for (auto& [region, owner] : owners_) owner.add_to(reports);
  for (auto& [region, one] : followers_) one.follower->add_to(reports);
  reports.set_state_format(shop_.state_format);
  for (const auto& [key, breakdown] : breakdowns_)
    reports.add_feed_problems(fmt::format("region {} could not be sealed: {}", key.second, breakdown.reason));
  if (max_memory_) *reports.mutable_owner_memory() = measure_memory();
  const std::lock_guard lock{reports_mutex_};
  reports_ = std::move(reports);
}

// The leader counts on the room at once. But this view may be old, and a former owner is needed for a round or two.
bool Owners::is_dismissed(const Owner& owner) const {
  const cluster::ViewPtr view = views_.view();
  const MapKey map = key_of_map(owner.map().id());
  if (view->lacks_room(owner.region(), map)) return owner.unasked_for() > kTidyEvery;
  const cluster::pb::Node* named = view->owner(owner.region(), map);
  if (named == nullptr || named->url() == self_url_) return false;
  // A traffic node that wakes finds old requests in its sockets, and would replay every region that it had.
  const bool is_stray = !owner.has_been_complete() && std::ranges::count(ingest_urls_, self_url_) == 0;
  return is_stray ? owner.unasked_for() > kTidyEvery : owner.has_been_passed_over();
}

cluster::pb::OwnerMemory Owners::measure_memory() {
  Holdings held;
  const auto hold = [&](const map::Map& map, RegionId region, bool has_grown) {
    const uint64_t segments = map.region(region).segments.size();
    held.segments += segments;
    held.grown_segments += has_grown ? segments : 0;
    held.map_bytes += segments * (map.file_bytes().size() / map.segments().size());
  };
  for (const auto& [key, owner] : owners_) hold(owner.map(), key.second, owner.has_been_complete());
  for (const auto& [key, one] : followers_) hold(one.follower->map(), key.second, one.follower->tracker() != nullptr);
  MemoryUse use = memory_use();
  // Those blocks give way to regions.
  const uint64_t kept = std::min<uint64_t>(kept_large_bytes(), use.allocated);
  use.allocated -= kept;
  use.available += kept;
  use.limit = std::min(use.limit, max_memory_.value_or(use.limit));
  cluster::pb::OwnerMemory memory = gauge_.measure(held, use);
  if (gauge_.has_memory_to_release()) shop_.workers.start([] { release_free_memory(); }, Workers::Pace::kLive);
  return memory;
}

}  // namespace kestrel::ingest
