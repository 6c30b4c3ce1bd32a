// What a team's callers ask of it, as figures that stand still while the calls do.
#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"

namespace kestrel::cluster {

struct Demand {
  double total() const;

  // The threads that each region keeps busy in the whole team. They do not depend on who holds it.
  std::vector<double> loads;
  // The threads that go on passing calls on, for each thread of work that lands on a member without its region.
  // Callers that know the regions make it 0.
  double hop_cost = 0;
  // A short average is noisy, so a change must then gain this many times as much.
  double doubt = 1;
};

// Reports are noisy, and a plan that followed them would never rest. So they are averaged over a *spell*, which lasts
// until the load has clearly changed. The demand is revised as the spell's age doubles, and after a minute no more.
class DemandWatch {
 public:
  struct Sample {
    std::vector<double> loads;
    // The threads that pass calls on.
    double hops = 0;
    // The load that would be passed on if callers spread their calls evenly.
    double missing = 0;
  };

  // `threads` are those of one member. Returns whether the demand has been revised.
  bool observe(const Sample& sample, double threads, Instant now);
  // It has no loads before the first revision.
  const Demand& demand() const { return demand_; }

 private:
  bool has_changed(double threads) const;

  Sample recent_;
  Sample mean_;
  std::optional<Instant> spell_began_;
  Instant observed_;
  Duration revise_at_{};
  Demand demand_;
};

}  // namespace kestrel::cluster
