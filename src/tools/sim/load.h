// Calls a service with the mission's mix, and times the answers.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "tools/sim/caller.h"
#include "tools/sim/matching_calls.h"

namespace kestrel::sim {

// Calls a second. The defaults are the mission's.
struct Rates {
  // 4 M travel times a second.
  static Rates continent() { return {26'000, 80'000, 60'000, 260'000, 26'000, 1'000'000}; }

  Rates times(double factor) const {
    return {matching * factor,      travel_times * factor,   routes * factor,
            batched_trips * factor, burst_matching * factor, matrix_pairs * factor};
  }
  double singles() const { return matching + travel_times + routes; }

  double matching = 5'200;
  double travel_times = 80'000;
  double routes = 60'000;
  // The rest are the *bulk* streams.
  double batched_trips = 0;
  // These two come all together, every 2 s. The matrices are from 25 x 25 to 500 x 200.
  double burst_matching = 0;
  double matrix_pairs = 0;
};

struct LoadOptions {
  Rates rates;
  AskedMetric metric;
  // Also sends one matrix of each dispatch size, all together, every 2 s.
  bool dispatch = false;
  // If set, matching calls are about its drivers, and the bursts are its rounds. Their rates are those of all its
  // shards. It must outlive the load.
  Platform* platform = nullptr;
  // Matching calls ask for distances too.
  bool with_distances = false;
  // If not 0, matching calls are drawn from so many, whose drivers have hints.
  size_t hinted_calls = 0;
  // Likewise, with trails.
  size_t calls_with_trails = 0;
  // How many calls go in one Batch: of the single streams, and of the bulk ones. With 1 they go alone.
  unsigned batch = 1;
  unsigned bulk_batch = 100;
  // So many of the service's threads are kept for the bulk streams, which would make single calls late. Likewise for
  // single matching calls, to which all other threads then give way.
  unsigned bulk_threads = 0;
  unsigned matching_threads = 0;
  // If not 0, the single streams' loop is closed: this many requests are always in flight, and the rates only set the
  // mix.
  unsigned in_flight = 0;
  uint64_t seed = 1;
  // Where to record calls, and how many a second, a third of which is each stream's share.
  RecordWriter* record = nullptr;
  double recorded_per_second = 20;
  // Where to log the phases of some calls.
  PhaseLog* phases = nullptr;
};

// The loop is open: calls arrive at random at their rate whatever the service does, and each is timed from when it was
// due. Borrows the demand and the record.
class Load {
 public:
  Load(const Demand& demand, std::unique_ptr<Service> service, const LoadOptions& options);
  ~Load();

  // Multiplies the rates that the load started with.
  void set_factor(double factor) { factor_ = factor; }
  // Stops calling, and waits for the calls in flight and their record.
  void finish();

  Meter& meter() { return meter_; }

 private:
  class Arrivals;
  class Ticks;

  std::vector<Caller*> add_callers(unsigned count, bool give_way);
  void start_single_calls(std::span<Caller* const> callers, const Rates& rates, bool nap);
  void start_bulk_calls(std::span<Caller* const> callers);
  Random next_random() const { return Random{options_.seed, arrivals_.size() + ticks_.size()}; }

  const Demand& demand_;
  LoadOptions options_;
  MatchingCalls matching_;
  Meter meter_;
  Results results_;
  std::atomic<double> factor_ = 1;
  std::atomic<bool> stopping_ = false;
  std::deque<Caller> callers_;
  std::vector<std::unique_ptr<Arrivals>> arrivals_;
  std::vector<std::unique_ptr<Ticks>> ticks_;
  // Last, so that its threads end before anything that they use.
  std::unique_ptr<Service> service_;
};

}  // namespace kestrel::sim
