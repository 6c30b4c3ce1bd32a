// What closures and timed rules do to the road graph in one snapshot.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/metric.h"
#include "map/spare_turns.h"

namespace kestrel::map {

// Names a turn. It belongs to the region of `to`, which holds the junction where it is made.
struct TurnKey {
  auto operator<=>(const TurnKey&) const = default;

  SegmentId to;
  SegmentId from;
};

inline bool is_avoided(const Segment& segment, Avoid avoid) {
  return (avoid.has(Avoid::kToll) && segment.has_toll) ||
         (avoid.has(Avoid::kMotorway) && segment.road_class == RoadClass::kMotorway) ||
         (avoid.has(Avoid::kFerry) && segment.road_class == RoadClass::kFerry);
}

// The barriers of one region. Every list ascends.
struct Barriers {
  // A segment that is closed, or *shut in*: open, but with no way left to a main network.
  struct Stuck {
    static constexpr uint32_t kUnitCm = 1000;
    static constexpr uint32_t kNoWayOut = UINT32_MAX / kUnitCm;
    // This is added to a way that ends on a shut-in road, and twice to one that ends on a road which leads nowhere.
    static constexpr uint32_t kInVainCm = 1'000'000'000;
    // These two mark a shut-in segment. Plans of 0.8.0 and before gave it a way out over closed roads instead.
    static constexpr uint32_t kShutIn = kInVainCm / kUnitCm - 1;
    static constexpr uint32_t kShutInTown = kShutIn - 1;
    static uint32_t units_of(uint64_t length_cm) { return std::min<uint64_t>(length_cm / kUnitCm, kNoWayOut); }
    bool operator==(const Stuck&) const = default;

    SegmentId segment;
    // From its head to the nearest open road, in units of kUnitCm. Plans of 0.5.0 and before stop at 255.
    uint32_t way_out = 0;
  };

  bool bans(TurnKey turn) const { return std::ranges::binary_search(banned, turn); }
  bool operator==(const Barriers&) const = default;

  // All the map's turns that may not be made. A closed segment is entered only on the way off another.
  std::vector<TurnKey> banned;
  std::vector<Stuck> stuck;
  // Original segments that no car can now get to, neither by them nor by their copies.
  std::vector<SegmentId> cut_off;
  // The spare turns that may be made besides the map's own.
  std::vector<TurnKey> added;
  // Turns for the last stretch of a trip, which the overlay lacks. See closures/arrival_copies.h.
  std::vector<TurnKey> approaches;
};

// The barriers of every region. A region that has none is null, and so are all in an empty object.
class MapBarriers {
 public:
  bool any() const { return any_; }
  const std::shared_ptr<const Barriers>& of(RegionId region) const {
    static const std::shared_ptr<const Barriers> kNone;
    return region.value < regions_.size() ? regions_[region] : kNone;
  }
  void set(RegionId region, std::shared_ptr<const Barriers> barriers) {
    regions_.resize(std::max<size_t>(regions_.size(), region.value + 1));
    if (barriers) mark_runs_of(*barriers);
    regions_[region] = std::move(barriers);
    any_ = std::ranges::any_of(regions_, [](const auto& one) { return one != nullptr; });
    adds_any_ = std::ranges::any_of(regions_, [](const auto& one) { return one && !one->added.empty(); });
    has_approaches_ = std::ranges::any_of(regions_, [](const auto& one) { return one && !one->approaches.empty(); });
  }

  // The kinds of road that these barriers close besides.
  Avoid avoided() const { return avoided_; }
  void set_avoided(Avoid avoid) { avoided_ = avoid; }

  // Whether a turn that it has may be made. In a region without barriers, no turn leads into a closed segment.
  bool allows(const Map& map, TurnKey turn, Weight onto) const {
    const Barriers* const here = at(map, turn.to);
    return here == nullptr ? !onto.closed() : !here->bans(turn);
  }
  // Visits each of the map's turns from a segment, whether it is allowed or not, and then each that is added.
  void for_each_turn(const Map& map, SegmentId from, const auto& visit) const {
    for (const Turn& turn : map.turns(from)) visit(turn);
    if (!adds_any_) return;
    for (const SegmentId to : map.leaving(map.segment(from).head)) {
      const Barriers* const here = at(map, to);
      if (here != nullptr && std::ranges::binary_search(here->added, TurnKey{to, from})) {
        visit(Turn{to, turn_cost_ms(map, from, to).value()});
      }
    }
  }
  // Whether it is the map's own, or added.
  bool has_turn(const Map& map, TurnKey key) const {
    bool found = false;
    for_each_turn(map, key.from, [&](const Turn& turn) { found = found || turn.to == key.to; });
    return found;
  }
  // Nothing unless the segment is stuck.
  std::optional<uint32_t> way_out_cm(const Map& map, SegmentId id) const {
    const Barriers* const here = may_touch({id, id.next()}) ? at(map, id) : nullptr;
    if (here == nullptr) return std::nullopt;
    const auto found = std::ranges::lower_bound(here->stuck, id, {}, &Barriers::Stuck::segment);
    if (found == here->stuck.end() || found->segment != id) return std::nullopt;
    return found->way_out * Barriers::Stuck::kUnitCm;
  }
  bool is_cut_off(const Map& map, SegmentId original) const {
    const Barriers* const here = at(map, original);
    return here != nullptr && std::ranges::binary_search(here->cut_off, original);
  }

  // Whether any of the segments is stuck, or has a turn onto it that is banned or added.
  bool touch(const Map& map, IdRange<SegmentId> ids) const {
    if (!may_touch(ids)) return false;
    const auto has_one = [&](const auto& list, auto segment_of) {
      const auto found = std::ranges::lower_bound(list, ids.first, {}, segment_of);
      return found != list.end() && (*found).*segment_of < ids.last;
    };
    for (SegmentId next = ids.first; next < ids.last;) {
      const RegionId region = map.region_of(next);
      const Barriers* const here = of(region).get();
      if (here != nullptr && (has_one(here->banned, &TurnKey::to) || has_one(here->added, &TurnKey::to) ||
                              has_one(here->stuck, &Barriers::Stuck::segment))) {
        return true;
      }
      next = map.region(region).segments.last;
    }
    return false;
  }

  bool has_approaches() const { return has_approaches_; }
  std::span<const TurnKey> approaches_onto(const Map& map, SegmentId id) const {
    const Barriers* const here = has_approaches_ ? at(map, id) : nullptr;
    if (here == nullptr) return {};
    const auto [first, last] = std::ranges::equal_range(here->approaches, id, {}, &TurnKey::to);
    return {first, last};
  }
  bool is_approach(const Map& map, TurnKey turn) const {
    return std::ranges::binary_search(approaches_onto(map, turn.to), turn);
  }

 private:
  static constexpr uint32_t kRunSegments = 64;

  void mark_runs_of(const Barriers& barriers) {
    const auto mark = [&](SegmentId id) {
      if (id.value / kRunSegments >= touched_runs_.size()) touched_runs_.resize(id.value / kRunSegments + 1);
      touched_runs_[id.value / kRunSegments] = true;
    };
    std::ranges::for_each(barriers.stuck, mark, &Barriers::Stuck::segment);
    for (const auto* turns : {&barriers.banned, &barriers.added}) std::ranges::for_each(*turns, mark, &TurnKey::to);
  }
  bool may_touch(IdRange<SegmentId> ids) const {
    for (size_t run = ids.first.value / kRunSegments; run < touched_runs_.size() && run * kRunSegments < ids.last.value;
         ++run) {
      if (touched_runs_[run]) return true;
    }
    return false;
  }
  const Barriers* at(const Map& map, SegmentId id) const { return any_ ? of(map.region_of(id)).get() : nullptr; }

  IdVector<RegionId, std::shared_ptr<const Barriers>> regions_;
  // Nearly all of a call's points are far from any barrier, and this spares them the searches of the lists.
  std::vector<bool> touched_runs_;
  Avoid avoided_;
  bool any_ = false;
  bool adds_any_ = false;
  bool has_approaches_ = false;
};

}  // namespace kestrel::map
