// A whole cluster on one thread, in simulated time. One seed gives one run, so code that runs here must take its time
// from its Loop, its randomness from a seed, and no order from addresses or hash tables.
//
//   World world{seed};
//   Machine& machine = world.add_machine("http://a:1", [](Machine& m) { return std::make_shared<Program>(m,
//   m.router()); }); world.run_for(10s); machine.kill();
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/random.h"
#include "simulation/world/machine.h"
#include "simulation/world/network.h"
#include "support/shifted_seed.h"

namespace kestrel::simulation {

class World {
 public:
  explicit World(uint64_t seed) : random_(test::shifted_seed(seed)) {}
  ~World() { shut_down(); }

  // True time. Each machine's clocks differ from it.
  Instant now() const { return now_; }
  Random& random() { return random_; }
  Duration between(Duration least, Duration most) {
    return least + Duration{random_.below((most - least).count() + 1)};
  }
  Network& network() { return network_; }

  // Starts the machine too. It lasts as long as the world.
  Machine& add_machine(const std::string& url, Machine::Boot boot);
  // Null if there is none.
  Machine* machine_at(std::string_view url) const;

  void after(Duration delay, Callback<void()> event);
  void run_for(Duration duration);
  // Checks the condition every 10 ms, and is false if it has not come true in time.
  bool run_until(const std::function<bool()>& condition, Duration patience);

  // A hash of when everything happened, and of whatever was noted. Two runs from one seed give the same.
  uint64_t trace() const { return trace_; }
  void note(uint64_t value) { trace_ = mix64(trace_ ^ value); }

  // Ends every program. Call it before destroying things that they use.
  void shut_down();

 private:
  Random random_;
  Instant now_;
  uint64_t trace_ = 0;
  Network network_{*this};
  std::map<std::string, std::unique_ptr<Machine>, std::less<>> machines_;
  // Those due at the same time keep their order.
  std::multimap<Instant, Callback<void()>> events_;
};

// Silences the log while it lives, unless $KESTREL_SIMULATION_LOG is set; lines then bear the simulated time.
class SimulatedLog {
 public:
  explicit SimulatedLog(const World& world);
  ~SimulatedLog();

 private:
  Callback<void()> restore_;
};

// The seeds to run: `quick_count` of them, or $KESTREL_SEEDS, which is one seed or FIRST-LAST.
std::vector<uint64_t> seeds(uint64_t quick_count);

}  // namespace kestrel::simulation
