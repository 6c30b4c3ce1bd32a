// How taxis and motorbikes take on the cars' traffic. journal/profiles.md gives the reasons.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// The evidence byte of a road that two vehicles have just driven.
constexpr uint8_t kEvidenceOfTwo = 32;

constexpr bool borrows_from_cars(Profile profile) { return row_of(profile).uses(TrafficSource::kCars); }

// The cars' regions, ascending, whose speeds a region borrows.
std::vector<RegionId> lenders_of(const map::Map& map, RegionId region);
// Whether it is one of the cars', on a map with a profile that borrows.
bool is_lender(const map::Map& map, RegionId region);

// What cars meet on one of their segments. A closed speed says nothing.
struct CarSpeed {
  map::Speed speed;
  map::Wait wait;
  uint8_t evidence = 0;
};

// Whose feed lags well behind the other's, in one place.
enum class Lagging : uint8_t { kNeither, kCars, kOwn };

// How much of a segment's time is the cars'. The numbers are stored.
enum class Lent : uint8_t { kNone, kPart, kAll };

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

  // The twins are sorted by index.
  std::span<const Twin> twins() const { return twins_; }

  struct Sides {
    std::function<CarSpeed(SegmentId car)> of_cars;
    std::function<Lagging(SegmentId own)> lagging;
  };

  // Mixes the cars' speeds, waits and evidence into an estimate from the region's own probes.
  //
  // A taxi takes the cars' time, except where it has a lane of its own. A motorbike takes it until two motorbikes have
  // lately been through. Even so it meets only that share of a queue which motorbikes are seen to meet elsewhere.
  // A side that lags gives way only on the roads that the other has driven, and the region's own jams never do.
  std::vector<Lent> apply(const Sides& sides, Estimate& estimate) const;

 private:
  // Calls visit(index, speed) for each original of which the cars say something.
  void for_each_shared(const Sides& sides, const auto& visit) const;
  double share_of_queues(const Sides& sides, const Estimate& own) const;
  // From 0 to 1: what the region's own evidence on a segment counts for beside the cars'.
  double own_say(const Sides& sides, uint32_t index, uint8_t evidence, CarSpeed cars) const;

  map::Map map_;
  Profile profile_;
  IdRange<SegmentId> segments_;
  std::vector<Twin> twins_;
};

}  // namespace kestrel::traffic
