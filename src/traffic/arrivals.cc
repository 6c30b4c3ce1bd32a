#include "traffic/arrivals.h"

#include <algorithm>
#include <map>
#include <span>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kSlotsPerMinute = SquareCensus::kSlotsPerMinute;
// Old fixes that come at a feed's pace for a shorter time are still taken for a backfill.
constexpr int64_t kPaceSlots = 2 * kSlotsPerMinute + 1;
// Fixes that are surely over five minutes late are history.
constexpr int64_t kHistorySlots = 5 * kSlotsPerMinute + 1;
// A count's name has seven bits for its lateness.
constexpr size_t kLatenesses = 128;
// Three drivers throughout a slot give so many counts.
constexpr uint32_t kLeastFeed = 3 * SquareCensus::kTicksPerSlot;

int64_t slot_of_arrival(int32_t tick, uint32_t name) {
  return tick / SquareCensus::kTicksPerSlot + SquareCensus::late_slots_in(name);
}

}  // namespace

bool LateCrowd::is_brief() const { return lasted < kBriefSlots && !keeps_pace; }

bool LateCrowd::came_lately(int64_t now_slot) const { return now_slot - last <= kSlotsPerMinute; }

bool LateCrowd::has_ended(int64_t now_slot) const { return now_slot - last > longest_pause + 2 * kSlotsPerMinute; }

bool LateCrowd::was_backfill(int64_t now_slot) const {
  return is_overdue && lasted < Arrivals::kMinutes * kSlotsPerMinute && has_ended(now_slot);
}

bool LateCrowd::has_part(int64_t slot) const { return slot <= last && last - slot < kBriefSlots && parts[last - slot]; }

int64_t LateCrowd::end_of_part(int64_t slot) const {
  for (slot = std::max(slot - 1, last - kBriefSlots); slot < last; ++slot) {
    if (has_part(slot) && !has_part(slot + 1)) return slot;
  }
  return last;
}

// Some of it may have come in slots that are not among the largest. But what is only a little late may be the place's
// own feed. That must not be left out for long, nor at all if it is the larger.
bool LateCrowd::brought(int32_t tick, uint32_t name) const {
  const int64_t late_slots = SquareCensus::late_slots_in(name);
  const int64_t came = slot_of_arrival(tick, name);
  if (late_slots >= kHistorySlots) return came >= first - 1 && came <= std::max(last + 1, first + kBriefSlots - 1);
  return late_slots >= (has_history ? 1 : 2 * kSlotsPerMinute) &&
         (has_part(came - 1) || has_part(came) || has_part(came + 1));
}

// Another sender's batch may come at the same time. So past its history, each part has no more drivers than it had in
// the minute before. Any more are another sender's, which is taken to go on for as long as the counts allow.
SquareCensus LateCrowd::others_in(std::span<const SquareCensus* const> squares) const {
  constexpr int32_t kTicksPerMinute = SquareCensus::kTicksPerSlot * kSlotsPerMinute;
  struct Tick {
    uint32_t own = 0;
    uint32_t in_doubt = 0;
    uint32_t name = 0;
  };
  // By the end of a part, and then by tick.
  std::map<std::pair<int64_t, int32_t>, Tick> ticks;
  for (const SquareCensus* square : squares) {
    for (const auto& [key, drivers] : square->under_way) {
      if (!brought(key.first, key.second)) continue;
      Tick& counts = ticks[{end_of_part(slot_of_arrival(key.first, key.second)), key.first}];
      if (SquareCensus::late_slots_in(key.second) >= kHistorySlots) {
        counts.own += drivers;
      } else {
        counts.in_doubt += drivers;
        counts.name = key.second;
      }
    }
  }
  SquareCensus others;
  uint32_t most_others = 0;
  std::map<int64_t, uint32_t> most_by_part;
  for (auto& [key, counts] : ticks) {
    const auto [part, tick] = key;
    if (counts.in_doubt == 0) continue;
    uint32_t most_own = 0;
    for (auto before = ticks.lower_bound({part, tick - kTicksPerMinute}); before->first < key; ++before)
      most_own = std::max(most_own, before->second.own);
    const uint32_t room = most_own - std::min(most_own, counts.own);
    uint32_t& most = most_by_part[part];
    most = std::max(most, counts.in_doubt - std::min(counts.in_doubt, room));
    most_others = std::max(most_others, most);
    const uint32_t drivers = std::min(most, counts.in_doubt);
    counts.own += counts.in_doubt - drivers;
    if (drivers != 0) others.under_way[{tick, counts.name}] += drivers;
  }
  // An upload's own drivers vary a little, and those ticks must not outvote the other sender's.
  for (auto count = others.under_way.begin(); count != others.under_way.end();)
    count = 2 * count->second < most_others ? others.under_way.erase(count) : std::next(count);
  return others;
}

Arrivals::Arrivals(const SquareCensus& square, int64_t now_slot)
    : squares_{&square}, first_slot_(now_slot + 1 - std::ssize(slots_)) {
  for (const auto& [key, drivers] : square.under_way) {
    const auto [tick, name] = key;
    const int64_t late_slots = SquareCensus::late_slots_in(name);
    const int64_t came = slot_of_arrival(tick, name);
    const int64_t at = std::clamp(came, first_slot_, now_slot) - first_slot_;
    first_used_ = std::min(first_used_, at);
    Slot& slot = slots_[at];
    slot.all += drivers;
    if (late_slots == 0) continue;
    slot.late += drivers;
    slot.history += late_slots >= kHistorySlots ? drivers : 0;
    slot.overdue += (name & SquareCensus::kOverdue) != 0 ? drivers : 0;
  }
}

KESTREL_HOT_PATH void Arrivals::add(const Arrivals& other) {
  squares_.insert(squares_.end(), other.squares_.begin(), other.squares_.end());
  first_slot_ = other.first_slot_;
  first_used_ = std::min(first_used_, other.first_used_);
  for (size_t at = other.first_used_; at < slots_.size(); ++at) {
    const Slot own = slots_[at], more = other.slots_[at];
    slots_[at] = {own.all + more.all, own.late + more.late, own.history + more.history, own.overdue + more.overdue};
  }
}

std::optional<LateCrowd> Arrivals::crowd_by(uint32_t Slot::* size, int64_t earlier_minutes) const {
  const std::span<const Slot> used = std::span{slots_}.subspan(first_used_);
  const uint32_t most = std::ranges::max(used, {}, size).*size;
  if (most == 0) return std::nullopt;
  const auto is_large = [=](const Slot& slot) { return slot.*size >= quarter_of(most); };
  const int64_t first = first_used_ + (std::ranges::find_if(used, is_large) - used.begin());

  LateCrowd crowd{.first = first_slot_ + first, .last = first_slot_ + first};
  int64_t lead_of_late = 0;
  int64_t late = 0;
  int64_t history = 0;
  int64_t overdue = 0;
  for (int64_t at = first_used_; at < std::ssize(slots_); ++at) {
    const Slot& slot = slots_[at];
    crowd.follows_feed |= at < first - 1 && slot.all >= kLeastFeed;
    if (at >= first) lead_of_late += 4 * int64_t{slot.late} - 3 * int64_t{slot.all};
    if (!is_large(slot)) continue;
    crowd.longest_pause = std::max(crowd.longest_pause, first_slot_ + at - crowd.last);
    (crowd.parts <<= first_slot_ + at - crowd.last).set(0);
    crowd.last = first_slot_ + at;
    late += slot.late;
    history += slot.history;
    overdue += slot.overdue;
  }
  crowd.lasted = crowd.last - crowd.first + earlier_minutes * kSlotsPerMinute;
  crowd.is_most = lead_of_late >= 0;
  crowd.has_history = is_much(history, late);
  crowd.is_overdue = is_much(overdue, late);
  return crowd;
}

bool Arrivals::reaches_back(const LateCrowd& crowd) const {
  std::array<uint32_t, kLatenesses> by_lateness{};
  for (const SquareCensus* square : squares_) {
    for (const auto& [key, drivers] : square->under_way) {
      const int64_t late_slots = SquareCensus::late_slots_in(key.second);
      const int64_t came = slot_of_arrival(key.first, key.second);
      if (late_slots != 0 && came >= crowd.first && came <= crowd.last) by_lateness[late_slots] += drivers;
    }
  }
  const uint32_t least = quarter_of(std::ranges::max(by_lateness));
  return std::ranges::count_if(by_lateness, [=](uint32_t counts) { return counts >= least; }) >= kHistorySlots;
}

std::optional<LateCrowd> Arrivals::upload(int64_t earlier_minutes) const {
  std::optional<LateCrowd> crowd = crowd_by(&Slot::history, earlier_minutes);
  // What has come within a minute may be one batch.
  if (!crowd || crowd->last - crowd->first < kSlotsPerMinute || (crowd->is_brief() && reaches_back(*crowd)))
    return crowd;
  crowd->parts = 1;
  // A late feed may have begun small.
  int64_t began = crowd->first - first_slot_;
  while (began > 0 && slots_[began - 1].history != 0) --began;
  crowd->keeps_pace =
      crowd->last - first_slot_ - began >= kPaceSlots && !crowd->has_ended(first_slot_ + std::ssize(slots_) - 1);
  return crowd;
}

}  // namespace kestrel::traffic
