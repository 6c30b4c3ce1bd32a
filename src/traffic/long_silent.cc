#include "traffic/long_silent.h"

namespace kestrel::traffic {

bool forget_long_silent(Estimate& estimate) {
  size_t forgotten = std::erase_if(estimate.spells, [](const Spell& car) { return -car.heard > kSilentCarKeptS; });
  forgotten += std::erase_if(estimate.delayed, [](const DelayedCar& car) { return car.heard_s > kSilentCarKeptS; });
  for (SavedGate& saved : estimate.gates) {
    for (Gate::Passer& passer : saved.gate.passers) {
      // When it passed tells of the road, and only the tag of who it was.
      if (-passer.entered > kSilentCarKeptS) passer.driver = 0;
    }
  }
  return forgotten > 0;
}

}  // namespace kestrel::traffic
