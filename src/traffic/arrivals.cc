#include "traffic/arrivals.h"

#include <algorithm>
#include <span>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kSlotsPerMinute = SquareCensus::kSlotsPerMinute;
constexpr int64_t kBriefSlots = 10 * kSlotsPerMinute;
// Fixes that are surely over five minutes late are history.
constexpr int64_t kHistorySlots = 5 * kSlotsPerMinute + 1;
// Three drivers throughout a slot give so many counts.
constexpr uint32_t kLeastFeed = 3 * SquareCensus::kTicksPerSlot;

}  // namespace

bool LateCrowd::is_brief() const { return lasted < kBriefSlots; }

bool LateCrowd::came_lately(int64_t now_slot) const { return now_slot - last <= kSlotsPerMinute; }

bool LateCrowd::was_backfill(int64_t now_slot) const {
  return is_overdue && lasted < Arrivals::kMinutes * kSlotsPerMinute &&
         now_slot - last > longest_pause + 2 * kSlotsPerMinute;
}

// Some of it may have come in slots that are not among the largest. But what is only a little late may be the place's
// own feed. That must not be left out for long, nor at all if it is the larger.
bool LateCrowd::brought(int32_t tick, uint32_t name) const {
  const int64_t late_slots = SquareCensus::late_slots_in(name);
  const int64_t came = tick / SquareCensus::kTicksPerSlot + late_slots;
  if (late_slots >= kHistorySlots) return came >= first - 1 && came <= std::max(last + 1, first + kBriefSlots - 1);
  return late_slots >= (has_history ? 1 : 2 * kSlotsPerMinute) && std::abs(came - last) <= 1;
}

Arrivals::Arrivals(const SquareCensus& square, int64_t now_slot) : first_slot_(now_slot + 1 - std::ssize(slots_)) {
  for (const auto& [key, drivers] : square.under_way) {
    const auto [tick, name] = key;
    const int64_t late_slots = SquareCensus::late_slots_in(name);
    const int64_t came = tick / SquareCensus::kTicksPerSlot + late_slots;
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
  int64_t first = first_used_ + (std::ranges::find_if(used, is_large) - used.begin());
  // A late feed may have begun small.
  while (first > 0 && 2 * slots_[first - 1].history > slots_[first - 1].all) --first;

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

}  // namespace kestrel::traffic
