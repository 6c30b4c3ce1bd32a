#include "traffic/heard_times.h"

#include <algorithm>
#include <utility>

#include "map/geometry.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kSlotMs = 10'000;
// What is usual in a place is told by so many slots before a gap.
constexpr int kUsualSlots = 40;
// Those, and the longest gap that counts, in a feed that is as late as may be.
constexpr int64_t kKeptMs = kUsualSlots * kSlotMs + 1'200'000;
// A living feed has fixes in at least one of so many slots.
constexpr int kSlotsPerFix = 4;
constexpr double kNearM = 300;

int32_t slot_at(int64_t unix_ms) { return static_cast<int32_t>(unix_ms / kSlotMs); }

int count_between(const boost::container::flat_set<int32_t>& slots, int32_t first, int32_t end) {
  return static_cast<int>(std::max<ptrdiff_t>(slots.lower_bound(end) - slots.lower_bound(first), 0));
}

}  // namespace

void HeardTimes::add(const Fix& fix, bool is_under_way) {
  const std::pair<Square, int32_t> heard{Square::at(fix.place), slot_at(fix.unix_ms)};
  const auto& [square, slot] = heard;
  if (std::exchange(latest_, slot) != slot) anywhere_.insert(slot);
  if (!is_under_way) return;
  auto& recent = recent_[((square.row() & 31) * 32 + (square.column() & 31)) * 2 + (slot & 1)];
  if (std::exchange(recent, heard) != heard) slots_[square].insert(slot);
}

std::vector<HeardTimes::Slots> HeardTimes::memory() const {
  std::vector<Slots> all{{Square{}, {anywhere_.begin(), anywhere_.end()}}};
  for (const auto& [square, slots] : slots_) all.push_back({square, {slots.begin(), slots.end()}});
  return all;
}

void HeardTimes::restore(std::span<const Slots> memory) {
  for (const auto& [square, slots] : memory)
    (square == Square{} ? anywhere_ : slots_[square]).insert(slots.begin(), slots.end());
}

void HeardTimes::trim(int64_t now_unix_ms) {
  const int32_t oldest = slot_at(now_unix_ms - kKeptMs);
  anywhere_.erase(anywhere_.begin(), anywhere_.lower_bound(oldest));
  for (auto& [square, slots] : slots_) slots.erase(slots.begin(), slots.lower_bound(oldest));
  std::erase_if(slots_, [](const auto& entry) { return entry.second.empty(); });
}

bool HeardTimes::was_silent(Coordinate from, Coordinate to, int64_t since_unix_ms, int64_t until_unix_ms,
                            bool may_be_tunnel) const {
  const int32_t first = slot_at(since_unix_ms) + 1;
  const int32_t end = slot_at(until_unix_ms);
  const boost::container::flat_set<int32_t> near = slots_near(from, to);
  const auto heard_near = [&](int32_t from_slot, int32_t end_slot) { return count_between(near, from_slot, end_slot); };
  if (heard_near(first, end) * kSlotsPerFix >= end - first) return false;
  const bool is_seldom_silent = (kUsualSlots - heard_near(first - kUsualSlots, first)) * kSlotsPerFix <= kUsualSlots;
  if (is_seldom_silent || !may_be_tunnel) return true;
  // Where probes are few, a tunnel may hold them all. Only the rest of the region can tell.
  const auto heard_anywhere = [this](int32_t from_slot, int32_t end_slot) {
    return count_between(anywhere_, from_slot, end_slot);
  };
  return heard_anywhere(first, end) * kSlotsPerFix < std::min(end - first, heard_anywhere(first - kUsualSlots, first));
}

// Cars in one queue may stand on either side of a square's edge.
boost::container::flat_set<int32_t> HeardTimes::slots_near(Coordinate from, Coordinate to) const {
  std::vector<Square> squares;
  for (const Coordinate end : {from, to}) {
    for (const Metres corner : {Metres{-kNearM, -kNearM}, {-kNearM, kNearM}, {kNearM, -kNearM}, {kNearM, kNearM}}) {
      const Square square = Square::at(Plane{end}.to_coordinate(corner));
      if (std::ranges::count(squares, square) == 0) squares.push_back(square);
    }
  }
  boost::container::flat_set<int32_t> all;
  for (const Square square : squares) {
    if (const auto found = slots_.find(square); found != slots_.end())
      all.insert(boost::container::ordered_unique_range, found->second.begin(), found->second.end());
  }
  return all;
}

}  // namespace kestrel::traffic
