// Many drivers, and the uploads that their phones make. No I/O and no clock, so it can run faster than real time.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/huge_pages.h"
#include "tools/sim/territory.h"
#include "tools/sim/uplink.h"

namespace kestrel::sim {

constexpr float kCrowdRadiusM = 2000;

struct FleetOptions {
  // The whole population. This fleet drives numbers `share`, `share + shares`, and so on.
  uint64_t drivers = 0;
  uint32_t share = 0;
  uint32_t shares = 1;
  int64_t fix_interval_ms = 4000;
  // If set, a crowd of further drivers who all start within kCrowdRadiusM of this place. Crowds differ by their number.
  std::optional<Coordinate> crowd_at;
  uint64_t crowd_number = 0;
  // If set, a crowd that drives along this. A new driver comes onto it for each that has left.
  std::optional<Stretch> crowd_along;
  bool keep_trails = false;
  Quirks quirks;
  // Where shifts start, but for those in queues and the few that every region has.
  Territory territory;
};

// Where a population of `drivers` queues: one line of 60 cars for every 6,000 drivers.
std::vector<Stretch> queue_sites(const World& world, uint64_t drivers);

// The same world and options give the same uploads. Use from one thread at a time. Borrows the world.
class Fleet {
 public:
  Fleet(const World& world, const FleetOptions& options, int64_t start_ms);

  // Appends what reaches the network up to `until_ms`: fixes as they are taken, less the lost and the delayed ones,
  // and then the repeated and the delayed ones whose time has come.
  void advance(int64_t until_ms, std::vector<Upload>& uploads);

  // Shifts the fleet's clock without moving anyone, as when making the fleet took a while.
  void skip(int64_t ms) { start_ms_ += ms; }

  // A member's number in the whole population.
  uint64_t number_of(size_t member) const { return member * options_.shares + options_.share; }

  // With `keep_trails`. An invalid id marks where one driver went off shift and another took over.
  const Trail& trail(uint32_t member) const { return trails_[member]; }

 private:
  struct Driver {
    uint64_t id = 0;
    Car car;
    Phone phone;
  };

  int64_t time_of(uint64_t fix) const;
  // A crowd on a stretch starts `share` of the way along it.
  void start_shift(size_t member, Random& random, double share = 0);
  void prefetch_ahead_of(size_t member) const;
  Upload take_fix(size_t member, int64_t unix_ms);
  map::Position place_in_queue(size_t member, int64_t unix_ms);

  const World& world_;
  FleetOptions options_;
  int64_t start_ms_;
  Random random_;
  std::vector<Stretch> queues_;
  HugeVector<Driver> drivers_;
  std::vector<Trail> trails_;
  uint64_t next_fix_ = 0;
  Uplink uplink_;
};

}  // namespace kestrel::sim
