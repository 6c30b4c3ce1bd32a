// A ride or delivery platform: a fleet that drives and sends its probes, and the matching calls that are made about it.
#pragma once

#include <deque>
#include <vector>

#include "tools/sim/demand.h"
#include "tools/sim/placer.h"
#include "tools/sim/simulation.h"

namespace kestrel::sim {

struct PlatformOptions {
  uint64_t drivers = 0;
  // The drivers are split evenly between these. Pickups are placed for the first.
  std::vector<Profile> profiles;
  Placing placing = Placing::kPlain;
  uint64_t seed = 1;
  // Processes with one seed share the drivers and the pickups, each in a Territory of its own.
  uint32_t shard = 0;
  uint32_t shards = 1;
  Finishing finishing = Finishing::kVia;
};

// Safe to share between threads. Borrows the map and the demand.
class Platform {
 public:
  // Returns once every driver has a fix, and a trail if calls send those. The fleet drives and pushes from then on.
  // Placing by hints needs a `placing_service`, and gives each driver its first hint with its next fix.
  Platform(const map::Map& map, const Demand& demand, const client::Options& cluster, const PlatformOptions& options,
           std::unique_ptr<Service> placing_service);
  ~Platform() {
    finish([] { return true; });
  }

  bool is_shard() const { return shards_ > 1; }
  // One of this shard's.
  Coordinate pickup(Random& random) const;
  // Draws one of the whole platform's, so that the shard with the hot spot gets the most.
  std::optional<Coordinate> pickup_if_own(Random& random) const;
  // This shard's part of a round of matching with so many pickups, in a list for each city that has any.
  std::vector<std::vector<Coordinate>> round(size_t pickups, Random& random) const;
  // A pickup that has no driver within reach is replaced by another.
  v1::MatrixRequest matching_call(Coordinate pickup, Random& random);

  // Adds the timings of probes and of `Place`, and the use of fixes to the report of a window, or to the summary. For
  // one thread.
  void add_to(pb::Report& report);
  // With hints, only this share of the drivers is placed from now on. The others are sent as lone fixes.
  void set_placed_share(double share) { placed_share_ = share; }
  // As Simulation::jam, for the first profile.
  Result<size_t> jam(const JamOptions& options) { return vehicles_.front().simulation->jam(options); }
  // As Simulation::finish.
  void finish(const std::function<bool()>& give_up);

 private:
  // The drivers of one profile.
  struct Vehicles {
    Vehicles(const map::Map& map, uint64_t seed) : places(map), world(places, seed) {}

    Places places;
    World world;
    std::optional<Simulation> simulation;
  };

  void hear(uint64_t first_number, const Places& places, const Fleet& fleet, std::span<const Upload> uploads);

  const Demand& demand_;
  const uint32_t shards_;
  const Territory territory_;
  Roster roster_;
  Roster::Counts at_start_;
  Roster::Counts at_window_start_;
  std::unique_ptr<Placer> placer_;
  std::atomic<double> placed_share_ = 1;
  // The fixes from before the start come all at once, so they are not placed.
  std::atomic<bool> has_started_ = false;
  // Last, so that their threads end before the roster.
  std::deque<Vehicles> vehicles_;
};

}  // namespace kestrel::sim
