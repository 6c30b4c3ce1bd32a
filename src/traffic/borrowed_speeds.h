// How taxis and motorbikes take on the cars' traffic. journal/profiles.md gives the reasons.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "traffic/region_traffic.h"

namespace kestrel::traffic {

constexpr bool borrows_from_cars(Profile profile) {
  return profile == Profile::kTaxi || profile == Profile::kMotorbike;
}

// The cars' regions, ascending, whose speeds a region borrows.
std::vector<RegionId> lenders_of(const map::Map& map, RegionId region);

// What cars meet on one of their segments. A closed speed says nothing.
struct CarSpeed {
  map::Speed speed;
  map::Wait wait;
};

// Knows which of the cars' segments lie on each of one region's. Immutable. Keeps a copy of the map.
class BorrowedSpeeds {
 public:
  // A car's segment on an original of the region.
  struct Twin {
    uint32_t index = 0;
    SegmentId car;
    float share = 1;
    bool has_same_head = true;
  };

  BorrowedSpeeds(map::Map map, RegionId region);

  // Ascending by index.
  std::span<const Twin> twins() const { return twins_; }

  // Mixes the cars' speeds and waits into an estimate from the region's own probes, and leaves its evidence.
  //
  // A taxi takes the cars' time, except where it has a lane of its own. A motorbike takes it until two motorbikes have
  // lately been through. Even so it meets only that share of a queue which motorbikes are seen to meet elsewhere.
  // Returns whether each segment now has the cars' time alone.
  std::vector<bool> apply(const std::function<CarSpeed(SegmentId)>& of_cars, Estimate& estimate) const;

 private:
  // Calls visit(index, speed) for each original of which the cars say something.
  void for_each_shared(const std::function<CarSpeed(SegmentId)>& of_cars, const auto& visit) const;
  double share_of_queues(const std::function<CarSpeed(SegmentId)>& of_cars, const Estimate& own) const;

  map::Map map_;
  Profile profile_;
  IdRange<SegmentId> segments_;
  std::vector<Twin> twins_;
};

}  // namespace kestrel::traffic
