// Watches roads that look jammed and are not, and scores how often answers fall for it.
#pragma once

#include <span>
#include <unordered_set>
#include <vector>

#include "tools/check/score/measure.h"
#include "tools/sim/fleet.h"

namespace kestrel::check {

class ControlScore {
 public:
  // Takes the queues, the carriageways opposite the jams, and roads through red lights. Borrows the world.
  ControlScore(const sim::World& world, std::vector<sim::Stretch> jams, std::span<const sim::Stretch> queues);

  // Takes the roads of parked cars and of devices that fake a jam. Not once inquiries are being asked.
  void observe(std::span<const sim::Upload> uploads);

  // A drive along each, to be asked every few seconds.
  std::span<Inquiry> inquiries() { return inquiries_; }

  void add_to(pb::Score& score, Solver& solver) const;

 private:
  enum Kind { kParked, kQueue, kLights, kOpposite, kLiar, kKinds };

  bool wants(Kind kind) const;
  void add(Kind kind, const std::optional<sim::Stretch>& stretch);

  const sim::World& world_;
  std::vector<sim::Stretch> jams_;
  std::vector<Inquiry> inquiries_;
  std::vector<Kind> kinds_;
  std::unordered_set<uint64_t> drivers_seen_;
};

}  // namespace kestrel::check
