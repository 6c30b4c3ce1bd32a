#include "cluster/control/owner_planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

namespace kestrel::cluster {
namespace {

using Ownership = OwnerPlanner::Ownership;

constexpr Duration kLoadSmoothing = 30s;
// After all owners have been slow at once, how long it is before any of them loses a region.
constexpr Duration kRecoveryTime = 15s;
// A new owner copies the region's state, so moves for the sake of balance are few and far apart.
constexpr Duration kMovePeriod = 2s;
// A successor that has not caught up by then gets the region anyway, and copies it as its owner.
constexpr Duration kLongestMove = 60s;
constexpr Duration kLeastTenure = 20s;
// A region that lacks room waits this long, and then takes the place of one that has caught up, or has long tried to.
constexpr Duration kWaitForTurn = 15s;
constexpr Duration kLongestTurn = 60s;
// The share of a node's room that may be starting a turn.
constexpr double kMostStarting = 0.1;
// A node that is starting this much for each of its threads takes no more from a live owner. That is seconds of work.
constexpr double kStartingSegmentsPerThread = 500'000;
// A busy node's regions take turns at its cores, so each may wait this long for its next.
constexpr Duration kLongestGap = 20s;
// A region that is older has used half of its promise, and goes to any node that is doing better.
constexpr Duration kMostLate = timers::kProbeInSnapshotWithin / 2;
// Others fill only this share of their room with the regions of a node that restarts. A full node evicts the map's
// pages, and then all of its regions are late.
constexpr double kMostFilledInRestart = 0.85;
// So many waiting fixes for each segment are minutes of the usual feed.
constexpr double kBurstPerSegment = 2;
constexpr Duration kBurstMovesWithin = 10s;
constexpr Duration kCaughtUpWithin = 3s;
// A node with such a region has no cores to spare for another, whatever its load seems to be.
constexpr Duration kFarBehind = 5s;
// A follower that is further behind has more to match than a start from a checkpoint has.
constexpr Duration kUsefulLag = 30s;
// Beyond this it takes a new copy from the owner, as any node can.
constexpr Duration kUsefulLagInDrain = 10s;
// A node that lost regions by stalling gets none back for the sake of balance until this has passed, or it restarts.
constexpr Duration kBenchedFor = 3min;
constexpr double kMoveMargin = 0.85;
// While a node's owners keep less of its threads busy, a region leaves it only for a node that has under that share of
// its work. Evening out small differences would cost more in copies than it gains.
constexpr double kBusyShare = 0.4;
constexpr double kFarLighter = 0.7;
// A host that takes some of a machine's time inflates its load for a while. So it is this share if the other node has
// about as much of the map, and neither is behind.
constexpr double kFarLighterAtSameSize = 0.5;
// The thread-seconds a second that sealing the whole map is taken to cost. It decides until load has been measured.
constexpr double kLoadOfSize = 0.5;

double weight(const Ownership& one) { return one.load + kLoadOfSize * one.size; }

// In segments. Matching a fix takes about as long as restoring a segment.
double work_to_start(const Ownership& one) { return one.segments + one.backlog; }

bool is_slow(const Ownership& one) { return one.owner->slow_on.contains({one.map, one.region}); }

bool is_stalled(const Ownership& one) { return is_slow(one) && one.owner->slow_on.at({one.map, one.region}); }

bool has_caught_up(const Ownership& one) {
  const pb::RegionReport* report = one.owner->report_on(one.map, one.region);
  return report != nullptr && report->has_age_ms() && std::cmp_less(report->age_ms(), to_ms(kCaughtUpWithin));
}

bool has_been_complete(const Ownership& one) {
  const pb::RegionReport* report = one.owner != nullptr ? one.owner->report_on(one.map, one.region) : nullptr;
  return report != nullptr && report->has_age_ms();
}

bool has_work_to_lose(const Ownership& one) {
  const pb::RegionReport* report = one.owner->report_on(one.map, one.region);
  return one.goes_on || (report != nullptr && report->matched() + report->unmatched() > 0);
}

bool is_followed_by(const Ownership& one, const Member& node) {
  const pb::FollowerReport* report = node.following(one.map, one.region);
  return report != nullptr && report->has_lag_ms() && std::cmp_less(report->lag_ms(), to_ms(kCaughtUpWithin));
}

// Zero while it is being restored. Until it has once caught up, it is at least as old as its owner's work on it.
Duration age_of(const Ownership& one) {
  const pb::RegionReport* report = one.owner->report_on(one.map, one.region);
  if (report != nullptr && report->has_age_ms()) return std::chrono::milliseconds{report->age_ms()};
  return one.fixes_read > 0 ? one.last_read - one.since : 0s;
}

double late_s(const Ownership& one) { return std::max(one.lately_behind_s, to_seconds(age_of(one))); }

// Whether it is, or has just been, much further behind than another region of its node. It then stays, and the others
// make way: the last owner goes on until the next has caught up, so a backlog that moves is matched twice.
bool has_own_backlog(const Ownership& one, const IdVector<RegionId, Ownership>& regions) {
  const auto is_far_ahead = [&](const Ownership& other) {
    return other.owner == one.owner && 2 * late_s(other) < late_s(one);
  };
  return late_s(one) > to_seconds(kFarBehind) && std::ranges::any_of(regions, is_far_ahead);
}

void log_move(const Ownership& one, const Member& to, std::string_view why) {
  spdlog::info("region {} moves from {} to {}, {}", one.region, one.owner->node.name(), to.node.name(), why);
}

// The decisions of one step.
class Round {
 public:
  Round(IdVector<RegionId, Ownership>& regions, OwnerPlanner::Bench& bench, Members nodes, const OwnerRoom& room,
        Instant now)
      : regions_(regions), bench_(bench), now_(now) {
    std::erase_if(bench_, [&](const auto& entry) { return now > entry.second; });
    for (const Member* member : nodes) {
      if (member->node.draining()) continue;
      takers_[member->index] = {.member = member,
                                .to_fill = room.to_fill(*member),
                                .to_keep = room.to_keep(*member),
                                .benched = bench_.contains(member->start)};
    }
    for (const Ownership& one : regions_) {
      if (Taker* taker = taker_of(one)) {
        taker->weight += weight(one);
        taker->segments += one.segments;
        taker->backlog += one.backlog;
        if (now - one.since < kLeastTenure && !has_caught_up(one)) taker->starting += one.segments;
        if (now - one.since < kLongestMove && !has_been_complete(one)) taker->incomplete += work_to_start(one);
        taker->came_empty = false;
        taker->stalling |= is_slow(one);
        taker->age = std::max(taker->age, age_of(one));
        taker->lately_behind_s = std::max(taker->lately_behind_s, late_s(one));
        taker->is_busy |= is_working_off(one);
      }
    }
  }

  // If every owner has stalled, and there are several, the cause is not theirs.
  bool is_outage() const {
    const auto owns = [](const auto& entry) { return entry.second.weight > 0; };
    const auto is_fine = [&](const auto& entry) { return owns(entry) && !entry.second.stalling; };
    return std::ranges::count_if(takers_, owns) > 1 && std::ranges::none_of(takers_, is_fine);
  }

  void relieve_the_overfull() {
    const auto is_too_much = [this](const Ownership& one) {
      const Taker* taker = taker_of(one);
      return taker != nullptr && taker->segments > std::max(taker->to_keep, one.segments);
    };
    for (Ownership* one : oldest_first(is_too_much)) {
      if (is_too_much(*one)) leave_waiting(*one);
    }
  }

  void place_the_needy(bool takes_from_stalled) {
    std::vector<Ownership*> needy = oldest_first(
        [&](const Ownership& one) { return taker_of(one) == nullptr || (is_stalled(one) && takes_from_stalled); });
    std::ranges::stable_sort(needy, std::greater{}, [](const Ownership* one) { return weight(*one); });
    for (Ownership* one : needy) {
      Taker* const heir = heir_of(*one);
      Taker* const taker = heir != nullptr ? heir : lightest_for(*one);
      const Taker* stalled = taker_of(*one);
      if (taker == nullptr || !gains_by_move(*one, *taker, heir != nullptr)) {
        if (one->owner == nullptr && !one->lacks_room && !takers_.empty()) leave_waiting(*one);
        continue;
      }
      if (stalled != nullptr) bench_[stalled->member->start] = now_ + kBenchedFor;
      if (stalled != nullptr) log_move(*one, *taker->member, "as its seals have stalled");
      const bool goes_on = heir != nullptr || one->owner != nullptr;
      give(*one, *taker);
      one->goes_on = goes_on;
    }
  }

  // A node that restarts finds its regions with others, and after a power cut the first to report has them all. It
  // takes its share at once, from those that are still being restored from a checkpoint, as they have little work to
  // lose. A node that has any region takes none, so nothing moves to and fro.
  void deal_to_latecomers() {
    std::vector<Taker*> latecomers;
    for (auto& [index, taker] : takers_) {
      if (taker.segments == 0 && !taker.benched) latecomers.push_back(&taker);
    }
    if (latecomers.empty()) return;
    std::vector<Ownership*> unbegun = oldest_first([this](const Ownership& one) {
      // A burst gains more from idle cores than it loses with a few seconds of busy ones.
      const bool is_new_burst = one.backlog > kBurstPerSegment * one.segments && now_ - one.since < kBurstMovesWithin;
      return taker_of(one) != nullptr && !has_been_complete(one) && (is_new_burst || !has_work_to_lose(one));
    });
    std::ranges::stable_sort(unbegun, std::greater{}, [](const Ownership* one) { return work_to_start(*one); });
    while (!unbegun.empty()) {
      // This is the largest of the fullest node.
      const auto next = std::ranges::max_element(unbegun, {}, [this](auto* one) { return taker_of(*one)->work(0); });
      Ownership& one = **next;
      unbegun.erase(next);
      Taker& to = **std::ranges::min_element(latecomers, {}, [&](const Taker* taker) {
        return std::pair{!taker->has_room_for(one), taker->work(work_to_start(one))};
      });
      if (to.has_room_for(one) && to.work(work_to_start(one)) < taker_of(one)->work(0)) give(one, to);
    }
  }

  // The store runs on these nodes, so they get nothing that is not known to fit.
  void turn_to_reserves(Members reserves, const OwnerRoom& room) {
    std::map<const Member*, double> held;
    const auto is_on_reserve = [&](const Ownership& one) { return std::ranges::count(reserves, one.owner) != 0; };
    for (Ownership* one : oldest_first(is_on_reserve)) {
      if (one->owner->node.draining() || held[one->owner] + one->segments > room.to_keep(*one->owner)) {
        leave_waiting(*one);
      } else {
        held[one->owner] += one->segments;
      }
    }
    const auto left_on = [&](const Member* node) {
      return node->node.draining() || std::isinf(room.to_fill(*node)) ? 0 : room.to_fill(*node) - held[node];
    };
    for (Ownership* one : oldest_first(&Ownership::lacks_room)) {
      if (now_ < one->awaits_owner_until) continue;
      const auto roomiest = std::ranges::max_element(reserves, {}, left_on);
      if (roomiest == reserves.end() || left_on(*roomiest) < one->segments) continue;
      held[*roomiest] += one->segments;
      one->owner = *roomiest;
      one->lacks_room = false;
      one->since = now_;
    }
  }

  void take_turns() {
    const auto is_due = [this](const Ownership& one) { return one.lacks_room && now_ - one.since >= kWaitForTurn; };
    for (Ownership* one : oldest_first(is_due)) {
      const auto found = std::ranges::find_if(takers_, [&](auto& entry) { return make_room(entry.second, *one); });
      if (found == takers_.end()) return;
      give(*one, found->second);
    }
  }

  // Plans the one move that takes most off the busiest node without making another as busy. A node replays one such
  // region at a time, so that its others stay punctual. But one that is far short of its share, as after a restart, has
  // the cores to spare. It takes the copy as the owner, and does so even while all the others are late.
  void rebalance(bool are_all_late) {
    if (takers_.empty()) return;
    const Taker& busiest =
        std::ranges::max_element(takers_, {}, [](const auto& entry) { return entry.second.busyness(0); })->second;
    // A region that its next owner follows already needs no copy.
    const auto merit = [this](const Ownership& one) {
      return weight(one) * (is_followed_by(one, *lightest_for(one)->member) ? 2 : 1);
    };
    Ownership* best = nullptr;
    for (Ownership& one : regions_) {
      if (one.owner != busiest.member || now_ - one.since < kLeastTenure) continue;
      if (has_own_backlog(one, regions_) || !has_been_complete(one)) continue;
      const Taker* taker = lightest_for(one);
      if (taker == nullptr || taker->stalling || !taker->can_start() || taker->benched) continue;
      if ((taker->starting > 0 || are_all_late) && !taker->is_far_emptier_than(busiest)) continue;
      if (taker->busyness(weight(one)) > kMoveMargin * busiest.busyness(0)) continue;
      const bool may_pass = busiest.lately_behind_s < to_seconds(kFarBehind) && !taker->is_far_emptier_than(busiest);
      const double far_lighter = may_pass ? kFarLighterAtSameSize : kFarLighter;
      if (busiest.busyness(0) < kBusyShare && taker->busyness(0) > far_lighter * busiest.busyness(0)) continue;
      if (best == nullptr || merit(one) > merit(*best)) best = &one;
    }
    if (best == nullptr) return;
    Taker& taker = *lightest_for(*best);
    best->successor = taker.member;
    if (!taker.is_far_emptier_than(busiest)) return;
    log_move(*best, *taker.member, "which is short of its share");
    give(*best, taker);
    best->goes_on = true;
  }

  // A move is given up if it no longer helps, or if its successor cannot take the region.
  void review_move(Ownership& one) {
    const Taker* from = taker_of(one);
    const auto to = takers_.find(one.successor->index);
    const bool stands = from != nullptr && to != takers_.end() && to->second.member == one.successor &&
                        !to->second.stalling && !to->second.is_behind() && to->second.has_room_for(one) &&
                        to->second.busyness(weight(one)) < from->busyness(0);
    if (!stands || has_own_backlog(one, regions_)) one.successor = nullptr;
  }

 private:
  struct Taker {
    double busyness(double more) const { return (weight + more) / member->threads(); }
    // A load that was measured during a start says little, so this goes by size.
    double work(double more) const { return (segments + backlog + more) / member->threads(); }
    bool is_behind() const { return age > kFarBehind; }
    bool can_start() const {
      return !is_behind() && std::max(starting, incomplete) < kStartingSegmentsPerThread * member->threads();
    }
    bool is_far_emptier_than(const Taker& other) const {
      return segments / member->threads() < kFarLighter * other.segments / other.member->threads();
    }
    // When all nodes are overloaded, regions stall for want of cores. One that is really stuck goes on ageing.
    bool can_relieve(const Ownership& stalled) const {
      const bool is_as_late = is_behind() && age_of(stalled) > kFarBehind && 2 * age > age_of(stalled);
      return !stalling && !is_as_late;
    }
    bool has_room_for(const Ownership& one, double freed = 0) const {
      return one.owner == member || segments == freed || segments - freed + one.segments <= to_fill;
    }

    const Member* member = nullptr;
    // These five are in segments.
    double to_fill = 0;
    double to_keep = 0;
    double segments = 0;
    double starting = 0;
    double incomplete = 0;
    double weight = 0;
    double backlog = 0;
    bool stalling = false;
    // This is the age of its oldest region.
    Duration age{};
    double lately_behind_s = 0;
    // Whether it is working off a backlog.
    bool is_busy = false;
    bool benched = false;
    // Whether it had no region when this step began.
    bool came_empty = true;
  };

  // Whether it is behind, and its owner is matching its probes.
  bool is_working_off(const Ownership& one) const {
    return one.fixes_read > 0 && now_ - one.last_read < kLongestGap && !has_caught_up(one);
  }

  // For a region whose owner is lost, draining or stalled.
  bool gains_by_move(const Ownership& one, const Taker& to, bool is_heir) {
    const bool has_time = is_heir ? !to.is_behind() : to.can_start();
    const bool has_slack = to.segments == 0 || to.segments + one.segments <= kMostFilledInRestart * to.to_fill;
    if (one.owner == nullptr) return now_ >= one.awaits_owner_until || to.came_empty || (has_time && has_slack);
    if (one.traffic_node() == nullptr) return true;
    const Taker* from = taker_of(one);
    if (from == nullptr && is_stalled(one) && !is_working_off(one)) return true;
    if (from == nullptr) return has_time && (has_slack || !one.owner->report.stopping());
    if (!to.can_relieve(one)) return false;
    if (is_working_off(one) && has_own_backlog(one, regions_)) return false;
    if (!from->is_busy || age_of(one) > kMostLate) return true;
    return has_time && (!is_working_off(one) || to.busyness(weight(one)) < from->busyness(0));
  }

  // Null if the region has no owner, or one that is draining.
  Taker* taker_of(const Ownership& one) {
    const auto found = one.owner != nullptr ? takers_.find(one.owner->index) : takers_.end();
    return found == takers_.end() ? nullptr : &found->second;
  }

  // The node that has the owner's state already, if it can take the region. Balance comes later, by a planned move.
  Taker* heir_of(const Ownership& one) {
    const Duration useful_lag = one.owner != nullptr && one.owner->node.draining() ? kUsefulLagInDrain : kUsefulLag;
    for (auto& [index, taker] : takers_) {
      const pb::FollowerReport* report = taker.member->following(one.map, one.region);
      const bool has_state = report != nullptr && report->has_lag_ms();
      if (!has_state || taker.member == one.owner || taker.stalling || !taker.has_room_for(one)) continue;
      const bool has_stood_still = std::cmp_greater(report->lag_ms(), to_ms(useful_lag));
      if (!has_stood_still && (taker_of(one) == nullptr || taker.can_relieve(one))) return &taker;
    }
    return nullptr;
  }

  Taker* lightest_for(const Ownership& one) {
    const auto found = std::ranges::min_element(takers_, {}, [&](const auto& entry) {
      const Taker& taker = entry.second;
      return std::tuple{!taker.has_room_for(one), taker.stalling, taker.benched, taker.is_behind(),
                        taker.busyness(weight(one))};
    });
    return found == takers_.end() || !found->second.has_room_for(one) ? nullptr : &found->second;
  }

  std::vector<Ownership*> oldest_first(const std::function<bool(const Ownership&)>& is_wanted) {
    std::vector<Ownership*> found;
    for (Ownership& one : regions_) {
      if (is_wanted(one)) found.push_back(&one);
    }
    std::ranges::stable_sort(found, {}, &Ownership::since);
    return found;
  }

  // Ends the turns of as many of the node's regions as it takes, or else of none.
  bool make_room(const Taker& taker, const Ownership& next) {
    if (taker.stalling || taker.starting > kMostStarting * taker.to_fill) return false;
    const std::vector<Ownership*> served = oldest_first([&](const Ownership& one) {
      return one.owner == taker.member && now_ - one.since >= (has_caught_up(one) ? kLeastTenure : kLongestTurn);
    });
    size_t count = 0;
    for (double freed = 0; !taker.has_room_for(next, freed); freed += served[count++]->segments) {
      if (count == served.size()) return false;
    }
    for (Ownership* one : std::span{served}.first(count)) leave_waiting(*one);
    return true;
  }

  void leave_waiting(Ownership& one) {
    if (Taker* former = taker_of(one)) {
      former->weight -= weight(one);
      former->segments -= one.segments;
      former->backlog -= one.backlog;
    }
    one.owner = one.successor = nullptr;
    one.lacks_room = true;
    one.goes_on = false;
    one.fixes_read = 0;
    one.since = now_;
  }

  void give(Ownership& one, Taker& taker) {
    leave_waiting(one);
    taker.weight += weight(one);
    taker.segments += one.segments;
    taker.backlog += one.backlog;
    taker.starting += one.segments;
    one.owner = taker.member;
    one.lacks_room = false;
  }

  IdVector<RegionId, Ownership>& regions_;
  OwnerPlanner::Bench& bench_;
  Instant now_;
  std::map<NodeIndex, Taker> takers_;
};

}  // namespace

OwnerPlanner::OwnerPlanner(MapKey map, std::span<const uint32_t> region_segments, Instant now)
    : last_planned_(now - 1h) {
  const double total = std::accumulate(region_segments.begin(), region_segments.end(), 1.0);
  for (const uint32_t segments : region_segments) {
    regions_.add({.map = map,
                  .region = RegionId{regions_.size()},
                  .segments = static_cast<double>(segments),
                  .size = segments / total});
  }
}

void OwnerPlanner::plan(Members nodes, Members reserves, const OwnerRoom& room, bool takes_turns, Instant now) {
  const double blend = 1 - std::exp(-to_seconds(now - std::exchange(last_planned_, now)) / to_seconds(kLoadSmoothing));
  for (Ownership& one : regions_) {
    if (one.traffic_node() != nullptr && !one.owner->alive && one.owner->report.stopping())
      one.awaits_owner_until = now + kRestartWithin;
    if (one.owner != nullptr && (!one.owner->alive || !one.owner->has(one.map))) one.owner = nullptr;
    if (one.lacks_room) continue;
    if (one.owner == nullptr) {  // A node that is working on it anyway, as under an earlier controller, goes on.
      // Of several, one may have been cut off, and so be far behind, or be handing the region over.
      const auto worker = std::ranges::min_element(nodes, {}, [&](const Member* member) {
        const pb::RegionReport* report = member->report_on(one.map, one.region);
        const bool is_far_behind = report != nullptr && std::cmp_greater(report->age_ms(), to_ms(kUsefulLag));
        return std::tuple{report == nullptr, is_far_behind, member->node.draining()};
      });
      if (worker == nodes.end() || (*worker)->report_on(one.map, one.region) == nullptr) continue;
      one.owner = *worker;
      one.since = now;
    }
    if (const pb::RegionReport* report = one.owner->report_on(one.map, one.region)) {
      // A start's own work would make a node that is taking on its share seem full.
      const bool is_starting = one.goes_on && now - one.since < kLeastTenure && !has_caught_up(one);
      if (!is_starting) one.load += blend * (report->load() - one.load);
      one.lately_behind_s *= 1 - blend;
      one.lately_behind_s = late_s(one);
      const uint64_t fixes = report->matched() + report->unmatched();
      // An owner knows of no backlog until it has read.
      if (report->backlog() > 0 || report->has_age_ms()) one.backlog = static_cast<double>(report->backlog());
      if (std::exchange(one.fixes_read, fixes) != fixes) one.last_read = now;
    }
  }

  Round round{regions_, bench_, nodes, room, now};
  // Owners get going again one after another, and the first must not be given the regions of the rest.
  if (round.is_outage()) recovered_at_ = now + kRecoveryTime;
  round.relieve_the_overfull();
  round.place_the_needy(now >= recovered_at_);
  const bool has_traffic_nodes = !nodes.empty() && nodes.front()->node.role() == pb::TRAFFIC;
  // The next map's owners carry weeks over before they match, and that work would be lost.
  if (has_traffic_nodes && takes_turns) round.deal_to_latecomers();
  round.turn_to_reserves(reserves, room);
  if (takes_turns) round.take_turns();
  if (const auto moving = std::ranges::find_if(regions_, &Ownership::successor); moving != regions_.end()) {
    round.review_move(*moving);
  } else if (has_traffic_nodes && now >= next_move_) {
    round.rebalance(now < recovered_at_);
    move_planned_ = now;
    next_move_ = now + kMovePeriod;
  }
}

void OwnerPlanner::finish_move(const std::function<const Member*(RegionId)>& follower_of, Instant now) {
  const auto one = std::ranges::find_if(regions_, &Ownership::successor);
  if (one == regions_.end() || !one->successor->alive) return;
  if (one->owner != nullptr && has_own_backlog(*one, regions_)) return;
  // A node that is behind in any region, or with any follower, gives no follower a copy, and needs the relief now.
  const auto holds_up = [&](const Ownership& other) { return other.owner == one->owner && age_of(other) > kFarBehind; };
  const auto lags = [](const pb::FollowerReport& own) { return std::cmp_greater(own.lag_ms(), to_ms(kFarBehind)); };
  const bool can_wait = follower_of(one->region) == one->successor && now - move_planned_ < kLongestMove &&
                        one->owner != nullptr && std::ranges::none_of(regions_, holds_up) &&
                        std::ranges::none_of(one->owner->report.followed(), lags);
  if (can_wait && !is_followed_by(*one, *one->successor)) return;
  if (one->owner != nullptr) log_move(*one, *one->successor, "which is less busy");
  one->owner = std::exchange(one->successor, nullptr);
  one->goes_on = true;
  one->since = now;
  next_move_ = now + kMovePeriod;
}

}  // namespace kestrel::cluster
