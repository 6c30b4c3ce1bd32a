#include "snapshot/publishing/crews.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/timers.h"

namespace kestrel::snapshot {
namespace {

// An owner that has yet to catch up keeps its region for this long: the next would have to start from nothing.
constexpr Duration kStartPatience = 60s;
// For so long, an owner that answers late may be only busy. The second holds while any node seals, as the controller
// can then find the region a traffic node.
constexpr Duration kBusyPatience = 45s;
constexpr Duration kLongestBusyPatience = 80s;
// The regions that are adopted at once from live owners, before any adopter has caught up.
constexpr int kFirstAdopters = 3;
constexpr int kMostBackOff = 2;
// A rest slows the verdicts on owners. So those that lack cores get one only while each node and each region has
// advanced this recently.
constexpr Duration kNodeStirsWithin = timers::kMaxSnapshotPeriod + timers::kSnapshotPeriod;
constexpr Duration kRegionStirsWithin = 3 * timers::kMaxSnapshotPeriod;
// With nothing new to cover, an owner shows progress by having been complete this recently.
constexpr Duration kIdleButComplete = 5s;

// One that has not answered in time may be only slow.
bool has_failed(const Worker& worker) { return worker.failure && worker.failure != Code::kDeadlineExceeded; }

bool is_beside_traffic_node(const cluster::pb::Node& node, const cluster::ClusterView& view) {
  return !node.machine().empty() && std::ranges::any_of(view.nodes(), [&](const cluster::pb::Node& other) {
    return other.role() == cluster::pb::TRAFFIC && other.machine() == node.machine();
  });
}

}  // namespace

void Crews::begin_round(MapKey map, size_t regions, Haste haste, Instant now) {
  const Duration overdue = now - std::exchange(round_began_, now) - period_;
  if (overdue > timers::kOwnerPatience / 2) forgive(overdue);
  std::erase_if(nodes_advanced_,
                [&](const auto& node) { return now - node.second > period_ + timers::kOwnerPatience; });
  std::erase_if(nodes_stirred_, [&](const auto& node) { return now - node.second > kNodeStirsWithin; });
  map_ = map;
  haste_ = haste;
  crews_.resize(regions, Crew{.advanced = now});
}

// No owner can advance while no seals are ordered, as in an outage of the store.
void Crews::forgive(Duration time) {
  const auto put_off = [&](Instant& instant) { instant = std::min(round_began_, instant + time); };
  for (Crew& crew : crews_) {
    put_off(crew.advanced);
    for (Worker* worker : crew.workers()) put_off(worker->advanced);
  }
  for (auto& [url, advanced] : nodes_advanced_) put_off(advanced);
}

void Crews::review(RegionId region, const cluster::ClusterView& view, Instant now) {
  Crew& crew = crews_[region];
  if (view.lacks_room(region, map_)) {
    crew = {.advanced = now};
    return;
  }
  const cluster::pb::Node* owner = view.owner(region, map_);
  // A node may restart before the leader has missed it, and must not be judged by its last life.
  const bool is_leaving = owner != nullptr && owner->draining();
  const bool is_back = std::exchange(crew.owner_was_leaving, is_leaving) && !is_leaving;
  if (const std::string url = owner != nullptr ? owner->url() : ""; crew.owner.url != url || is_back) {
    if (crew.owner.has_been_current || (crew.owner.has_advanced && crew.former.url.empty())) crew.former = crew.owner;
    crew.owner = hire(url, now);
    nodes_stirred_.try_emplace(url, now);
    crew.stirred = now;
  }
  review_adopter(region, view, now);

  const auto is_former = [&](const cluster::pb::Node& node) { return node.url() == crew.former.url; };
  const bool is_as_good = crew.former.has_been_current ? crew.owner.keeps_up : crew.owner.has_advanced;
  const bool has_handed_over = is_as_good || crew.former.url == crew.owner.url;
  if (!crew.former.url.empty() &&
      (has_handed_over || has_failed(crew.former) || !std::ranges::any_of(view.nodes(), is_former))) {
    crew.former = {};
  }
}

Worker Crews::hire(std::string url, Instant now) {
  return {.url = std::move(url), .number = ++hired_, .advanced = now};
}

void Crews::review_adopter(RegionId region, const cluster::ClusterView& view, Instant now) {
  Crew& crew = crews_[region];
  const bool adopted = !crew.adopter.url.empty();
  const bool has_owner = !crew.owner.url.empty();
  if (has_owner && !is_owner_stuck(crew)) {
    if (adopted) spdlog::info("region {} goes back to {}", region, crew.owner.url);
    crew.adopter = {};
    crew.failed_adoptions = 0;
    return;
  }
  const std::vector<std::string> urls = view.urls_of(cluster::pb::INGEST);
  const bool hires = adopted     ? std::ranges::count(urls, crew.adopter.url) == 0 || has_adopter_failed(crew)
                     : has_owner ? haste_ == Haste::kPromised && can_start_adopter()
                                 : !may_soon_have_owner(crew, view);
  if (!hires || urls.empty()) return;
  // One that is stopping would be gone before it had caught up. One beside a traffic node has only that node's cores.
  const bool needs_own_cores = has_owner && may_be_only_busy(crew);
  std::vector<std::string> staying;
  for (const cluster::pb::Node& node : view.nodes()) {
    if (node.role() != cluster::pb::INGEST || node.draining()) continue;
    if (!needs_own_cores || !is_beside_traffic_node(node, view)) staying.push_back(node.url());
  }
  if (staying.empty() && needs_own_cores) return;
  crew.failed_adoptions = adopted && !crew.adopter.has_been_current ? crew.failed_adoptions + 1 : 0;
  const std::vector<std::string>& choices = staying.empty() ? urls : staying;
  const cluster::pb::Node* stand_in = view.stand_in(region, map_);
  const auto last = std::ranges::find(choices, crew.adopter.url);
  const size_t turn = last == choices.end() ? region.value : last - choices.begin() + 1;
  crew.adopter =
      hire(stand_in != nullptr && last == choices.end() ? stand_in->url() : choices[turn % choices.size()], now);
  spdlog::info("region {} is adopted by {}", region, crew.adopter.url);
}

// After a power cut, traffic nodes may still be reading the map. Adopters would take their cores and be dismissed.
bool Crews::may_soon_have_owner(const Crew& crew, const cluster::ClusterView& view) const {
  const auto can_own = [](const auto& node) { return node.role() == cluster::pb::TRAFFIC && !node.draining(); };
  return round_began_ - crew.advanced <= timers::kOwnerPatience && std::ranges::any_of(view.nodes(), can_own);
}

// A node that seals other regions is only busy, and an adopter would make the cluster busier.
bool Crews::is_owner_stuck(const Crew& crew) const {
  if (!crew.adopter.url.empty() && !crew.owner.has_advanced) return true;
  if (crew.adopter.url.empty() && nodes_advanced_.contains(crew.owner.url)) return false;
  // An adopter must start too, so it would not overtake an owner that is starting.
  return (crew.owner.has_advanced && idle_for(crew.owner) > timers::kOwnerPatience) ||
         round_began_ - crew.advanced > period_ + timers::kRegionPatience;
}

bool Crews::may_be_only_busy(const Crew& crew) const {
  const auto is_owner = [&](const Crew& other) { return nodes_advanced_.contains(other.owner.url); };
  const Duration patience = std::ranges::any_of(crews_, is_owner) ? kLongestBusyPatience : kBusyPatience;
  return !has_failed(crew.owner) && !crew.owner.is_out_of_reach && round_began_ - crew.advanced <= patience;
}

// Each adopter that has caught up lets another start, so their number doubles for as long as they do.
bool Crews::can_start_adopter() const {
  int room = kFirstAdopters;
  for (const Crew& crew : crews_) {
    if (!crew.adopter.url.empty()) room += crew.adopter.has_been_current ? 1 : -1;
  }
  return room > 0;
}

// The next one starts from nothing, so one that is only slow gets more time with each that was.
bool Crews::has_adopter_failed(const Crew& crew) const {
  const Worker& adopter = crew.adopter;
  const Duration patience = (period_ + timers::kRegionPatience) * (1 + std::min(crew.failed_adoptions, kMostBackOff));
  return has_failed(adopter) || round_began_ - adopter.advanced >= patience;
}

// An owner may have become the former one while its reply was on the way.
Worker* Crews::find(RegionId region, uint64_t number) {
  if (!crews_.ids().contains(region)) return nullptr;
  for (Worker* worker : crews_[region].workers()) {
    if (worker->number == number) return worker;
  }
  return nullptr;
}

bool Crews::note_seal(RegionId region, Worker& worker, bool covers_more, std::optional<Instant> complete_as_of,
                      Instant ordered, Instant now) {
  const bool is_current = complete_as_of > ordered - kIdleButComplete;
  worker.keeps_up |= is_current && worker.has_been_current;
  worker.has_been_current |= is_current;
  if (!covers_more && !is_current) return false;
  if (std::exchange(worker.has_advanced, true) && now - ordered > period_) slow_seal_ = now;
  crews_[region].stirred = nodes_stirred_[worker.url] = now;
  worker.advanced = crews_[region].advanced = nodes_advanced_[worker.url] = now;
  return true;
}

bool Crews::is_owner_slow(RegionId region) const {
  const Worker& owner = crews_[region].owner;
  return !owner.url.empty() && idle_for(owner) > timers::kOwnerPatience / 2;
}

bool Crews::are_settled() const {
  return std::ranges::all_of(crews_, [](const Crew& crew) {
    const bool is_adopted = crew.owner.url.empty();
    return (is_adopted ? crew.adopter : crew.owner).keeps_up && (is_adopted || crew.adopter.url.empty()) &&
           crew.former.url.empty();
  });
}

bool Crews::lack_cores(Instant now) const {
  const auto gets_on = [&](const Crew& crew) {
    const auto node = nodes_stirred_.find(crew.owner.url);
    return !crew.owner.url.empty() && now - crew.stirred <= kRegionStirsWithin && node != nodes_stirred_.end() &&
           now - node->second <= kNodeStirsWithin;
  };
  return slow_seal_ > now - 2 * timers::kMaxSnapshotPeriod && std::ranges::all_of(crews_, gets_on);
}

std::vector<cluster::pb::SlowOwner> Crews::verdicts() const {
  std::vector<cluster::pb::SlowOwner> verdicts;
  for (const RegionId region : crews_.ids()) {
    const Worker& owner = crews_[region].owner;
    if (!is_owner_slow(region)) continue;
    cluster::pb::SlowOwner& verdict = verdicts.emplace_back();
    verdict.set_url(owner.url);
    verdict.set_map(map_.value);
    verdict.set_region(region.value);
    verdict.set_stalled(idle_for(owner) > (owner.has_been_current ? timers::kOwnerPatience : kStartPatience));
  }
  return verdicts;
}

}  // namespace kestrel::snapshot
