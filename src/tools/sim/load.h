// Calls a service with the mission's mix, and times the answers.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "net/loop_thread.h"
#include "tools/sim/demand.h"
#include "tools/sim/meter.h"
#include "tools/sim/record.h"
#include "tools/sim/service.h"

namespace kestrel::sim {

// Calls a second. The defaults are the mission's.
struct Rates {
  double total() const { return matching + travel_times + routes; }

  double matching = 5'200;
  double travel_times = 80'000;
  double routes = 60'000;
};

struct LoadOptions {
  Rates rates;
  // Also sends one matrix of each dispatch size, all together, every 2 s.
  bool dispatch = false;
  // Matching calls ask for distances too.
  bool with_distances = false;
  // If not 0, the loop is closed: this many calls are always in flight, and the rates only set the mix.
  unsigned in_flight = 0;
  uint64_t seed = 1;
  // Where to record calls, and how many a second, in equal parts from the three streams.
  RecordWriter* record = nullptr;
  double recorded_per_second = 20;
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
  class Caller;

  void record(pb::RecordLine line);

  const Demand& demand_;
  LoadOptions options_;
  Meter meter_;
  std::atomic<double> factor_ = 1;
  std::atomic<bool> stopping_ = false;
  std::vector<std::unique_ptr<Caller>> callers_;
  std::atomic<size_t> unrecorded_ = 0;
  // A write to a busy disk can block for longer than a call may take.
  net::LoopThread recorder_{"record"};
  // Last, so that its threads end before anything that they use.
  std::unique_ptr<Service> service_;
};

}  // namespace kestrel::sim
