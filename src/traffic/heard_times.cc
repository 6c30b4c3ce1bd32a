#include "traffic/heard_times.h"

#include <algorithm>
#include <utility>

namespace kestrel::traffic {
namespace {

constexpr int64_t kSlotMs = 10'000;
// What is usual in a place is told by so many slots before a gap.
constexpr int kUsualSlots = 40;
// Those, and the longest gap that counts, in a feed that is as late as may be.
constexpr int64_t kKeptMs = kUsualSlots * kSlotMs + 1'200'000;
// A living feed has fixes in at least one of so many slots.
constexpr int kSlotsPerFix = 4;

int32_t slot_at(int64_t unix_ms) { return static_cast<int32_t>(unix_ms / kSlotMs); }

}  // namespace

void HeardTimes::add(std::span<const Fix> fixes) {
  for (const Fix& fix : fixes) {
    const std::pair<Square, int32_t> heard{Square::at(fix.place), slot_at(fix.unix_ms)};
    const auto& [square, slot] = heard;
    auto& recent = recent_[((square.row() & 31) * 32 + (square.column() & 31)) * 2 + (slot & 1)];
    if (std::exchange(recent, heard) == heard) continue;
    slots_[square].insert(slot);
    anywhere_.insert(slot);
  }
}

void HeardTimes::trim(int64_t now_unix_ms) {
  const int32_t oldest = slot_at(now_unix_ms - kKeptMs);
  anywhere_.erase(anywhere_.begin(), anywhere_.lower_bound(oldest));
  for (auto& [square, slots] : slots_) slots.erase(slots.begin(), slots.lower_bound(oldest));
  std::erase_if(slots_, [](const auto& entry) { return entry.second.empty(); });
}

bool HeardTimes::was_silent(Coordinate from, Coordinate to, int64_t since_unix_ms, int64_t until_unix_ms) const {
  const int32_t first = slot_at(since_unix_ms) + 1;
  const int32_t end = slot_at(until_unix_ms);
  const auto heard_near = [&](int32_t from_slot, int32_t end_slot) {
    int heard = 0;
    for (int32_t slot = from_slot; slot < end_slot; ++slot)
      heard += has(Square::at(from), slot) || has(Square::at(to), slot);
    return heard;
  };
  if (heard_near(first, end) * kSlotsPerFix >= end - first) return false;
  const bool is_seldom_silent = (kUsualSlots - heard_near(first - kUsualSlots, first)) * kSlotsPerFix <= kUsualSlots;
  if (is_seldom_silent) return true;
  // Where probes are few, a tunnel may hold them all. Only the rest of the region can tell.
  const auto heard_anywhere = [this](int32_t from_slot, int32_t end_slot) {
    return static_cast<int>(anywhere_.lower_bound(end_slot) - anywhere_.lower_bound(from_slot));
  };
  return heard_anywhere(first, end) * kSlotsPerFix < std::min(end - first, heard_anywhere(first - kUsualSlots, first));
}

bool HeardTimes::has(Square square, int32_t slot) const {
  const auto found = slots_.find(square);
  return found != slots_.end() && found->second.contains(slot);
}

}  // namespace kestrel::traffic
