// Simulated drivers who upload to a cluster in real time.
//
//   const Places places{map};
//   World world{places, seed};
//   Simulation simulation{world, {.urls = {url}}, {.drivers = 50'000}};
//   simulation.jam({.near = place});
//   simulation.burst({});
#pragma once

#include <functional>
#include <list>
#include <thread>

#include "tools/sim/jam_watch.h"
#include "tools/sim/uploader.h"

namespace kestrel::sim {

// The mission has 6 M drivers on 20 M segments.
constexpr double kMissionDriversPerSegment = 0.3;

struct PopulationOptions {
  uint64_t drivers = 0;
  // The drivers are split evenly between these intervals.
  std::vector<double> fix_intervals_s{4};
  // Processes with one seed and different shards drive different parts of one population.
  uint32_t shard = 0;
  uint32_t shards = 1;
  // 0 takes one for every 500,000 fixes a second.
  unsigned threads = 0;
  Quirks quirks;
  Territory territory;
  // Hears of the uploads of the population's own drivers as they are sent, on the thread that drives their fleet.
  std::function<void(const Fleet&, std::span<const Upload>)> listener;
  // The drivers have been on the road for so long when the simulation starts. Only the listener hears of that.
  int64_t lead_in_ms = 0;
};

// Splits a shard into fleets: for each thread, one for each interval.
std::vector<std::vector<FleetOptions>> split_into_fleets(const PopulationOptions& options);

struct JamOptions {
  // By default, a main road at the edge of the largest downtown.
  std::optional<Coordinate> near;
  std::optional<float> heading;
  double length_m = 600;
  Duration lasts = 300s;
  double speed_share = Jam{}.speed_share;
  double stand_s = Jam{}.stand_s;
  // Further cars that drive through it, so that it shows even on a quiet street. None by default, as jams are timed as
  // the ordinary drivers show them. Add some for a demo. See journal/live-map.md.
  uint64_t cars = 0;
};

// A crowd whose phones all upload their last minute at once.
struct BurstOptions {
  // By default, the largest downtown.
  std::optional<Coordinate> at;
  uint64_t probes = 5'000'000;
  Duration within = 2s;
};

// Safe to share between threads. Borrows the world.
class Simulation {
 public:
  // Places the drivers and sets them going. Does not wait for the cluster.
  Simulation(World& world, client::Options client, const PopulationOptions& population);
  ~Simulation();

  // Jams the road at a place, times its way into answers, and returns its number in the world. Other shards need the
  // same call. Waits for one or two calls to the cluster.
  Result<size_t> jam(const JamOptions& options);
  // Returns at once. Fails while the last burst is still being sent, and far from any road.
  Result<> burst(const BurstOptions& options);

  void stop_drivers();
  // Stops the drivers, and then waits for replies and sampled receipts until `give_up` says so.
  void finish(const std::function<bool()>& give_up);

  Meter& meter() { return meter_; }
  client::Client& client() { return client_; }
  std::vector<pb::JamTiming> jam_timings();

 private:
  void lead_in(Fleet& fleet, int64_t until_ms) const;
  void drive(const std::stop_token& stop, std::vector<Fleet> fleets);
  void send_crowd(const std::stop_token& stop, const FleetOptions& crowd, Duration within);
  void drive_through_jams();
  void watch(const std::stop_token& stop);

  World& world_;
  PopulationOptions population_;
  Meter meter_{1s};
  Uploader steady_{meter_, "probes", world_.map().profile()};
  Uploader bursts_{meter_, "burst", world_.map().profile()};
  client::Client client_;

  std::mutex jam_mutex_;
  std::list<JamWatch> jam_watches_;
  struct JamCars {
    size_t jam = 0;
    int64_t last_jammed_ms = 0;
    Fleet fleet;
  };
  std::list<JamCars> jam_cars_;
  std::mutex thread_mutex_;
  std::atomic<unsigned> crowd_threads_busy_ = 0;
  std::vector<std::jthread> crowd_threads_;
  std::vector<std::jthread> fleet_threads_;
  std::jthread watcher_;
};

}  // namespace kestrel::sim
