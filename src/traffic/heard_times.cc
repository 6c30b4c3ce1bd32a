#include "traffic/heard_times.h"

#include <algorithm>
#include <utility>

#include "map/geometry.h"
#include "traffic/privacy.h"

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
// Cars that are this far apart within this time are not both about to enter a tunnel.
constexpr double kFarApartM = 500;
constexpr int64_t kAtOnceMs = 4'000;

int32_t slot_at(int64_t unix_ms) { return static_cast<int32_t>(unix_ms / kSlotMs); }

int count_between(const boost::container::flat_set<int32_t>& slots, int32_t first, int32_t end) {
  return static_cast<int>(std::max<ptrdiff_t>(slots.lower_bound(end) - slots.lower_bound(first), 0));
}

}  // namespace

void HeardTimes::add(const Fix& fix, bool is_under_way) {
  const int32_t slot = slot_at(fix.unix_ms);
  if (latest_.is_new(slot)) latest_.add(slot, anywhere_);
  if (!is_under_way) return;
  const Square square = Square::at(fix.place);
  Recent& recent = recent_[square];
  if (recent.slots.is_new(slot)) recent.slots.add(slot, squares_[square].slots);
  const Coordinate before = std::exchange(recent.place, fix.place);
  const int64_t apart_ms = std::abs(fix.unix_ms - std::exchange(recent.unix_ms, fix.unix_ms));
  if (recent.spread.is_new(slot) && apart_ms <= kAtOnceMs && distance_m(before, fix.place) >= kFarApartM)
    recent.spread.add(slot, squares_[square].spread);
}

std::vector<HeardTimes::Slots> HeardTimes::memory() const {
  std::vector<Slots> all{{Square{}, {anywhere_.begin(), anywhere_.end()}}};
  for (const auto& [square, heard] : squares_)
    all.push_back({square, {heard.slots.begin(), heard.slots.end()}, {heard.spread.begin(), heard.spread.end()}});
  std::ranges::sort(all, {}, &Slots::square);
  return all;
}

void HeardTimes::restore(std::span<const Slots> memory) {
  for (const auto& [square, slots, spread] : memory) {
    (square == Square{} ? anywhere_ : squares_[square].slots).insert(slots.begin(), slots.end());
    if (!spread.empty()) squares_[square].spread.insert(spread.begin(), spread.end());
  }
}

// A fix's time would tell whose it was.
void HeardTimes::serialize(Serializer& serializer, int64_t now_unix_ms) {
  serializer(squares_, anywhere_, latest_);
  serializer.redacted(recent_, [=](BySquare<Recent>& stored) {
    for (auto& [square, recent] : stored) {
      if (std::abs(now_unix_ms - recent.unix_ms) > int64_t{1000} * kWayKeptS)
        recent = {.slots = recent.slots, .spread = recent.spread};
    }
  });
}

void HeardTimes::trim(int64_t now_unix_ms) {
  const auto trim = [oldest = slot_at(now_unix_ms - kKeptMs)](SlotSet& slots) {
    slots.erase(slots.begin(), slots.lower_bound(oldest));
  };
  trim(anywhere_);
  for (auto& [square, heard] : squares_) {
    trim(heard.slots);
    trim(heard.spread);
  }
  squares_.erase_if([](const Heard& heard) { return heard.slots.empty(); });
  recent_.erase_if([=](const Recent& recent) { return recent.unix_ms < now_unix_ms - kKeptMs - kSlotMs; });
}

bool HeardTimes::was_silent(Coordinate from, Coordinate to, int64_t since_unix_ms, int64_t until_unix_ms,
                            bool may_be_tunnel) const {
  const int32_t first = slot_at(since_unix_ms) + 1;
  const int32_t end = slot_at(until_unix_ms);
  const auto [slots, spread] = near(from, to);
  if (count_between(slots, first, end) * kSlotsPerFix >= end - first) return false;
  const bool is_seldom_silent =
      (kUsualSlots - count_between(slots, first - kUsualSlots, first)) * kSlotsPerFix <= kUsualSlots;
  const bool was_cut_off =
      count_between(slots, first + 1, end - 1) == 0 && count_between(spread, first - 2, first + 1) != 0;
  if (is_seldom_silent || was_cut_off || !may_be_tunnel) return true;
  // Where probes are few, a tunnel may hold them all. Only the rest of the region can tell.
  return count_between(anywhere_, first, end) * kSlotsPerFix <
         std::min(end - first, count_between(anywhere_, first - kUsualSlots, first));
}

// Cars in one queue may stand on either side of a square's edge.
HeardTimes::Heard HeardTimes::near(Coordinate from, Coordinate to) const {
  boost::container::flat_set<Square> squares;
  for (const Coordinate end : {from, to}) {
    for (const Metres corner : {Metres{-kNearM, -kNearM}, {-kNearM, kNearM}, {kNearM, -kNearM}, {kNearM, kNearM}})
      squares.insert(Square::at(Plane{end}.to_coordinate(corner)));
  }
  Heard all;
  for (const Square square : squares) {
    const Heard* const found = squares_.find(square);
    if (found == nullptr) continue;
    const auto& [slots, spread] = *found;
    all.slots.insert(boost::container::ordered_unique_range, slots.begin(), slots.end());
    all.spread.insert(boost::container::ordered_unique_range, spread.begin(), spread.end());
  }
  return all;
}

}  // namespace kestrel::traffic
