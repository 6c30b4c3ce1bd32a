#pragma once

#include <span>

#include "traffic/estimate/jam_floor.h"
#include "traffic/estimate/spells.h"
#include "traffic/estimate/sums/jam_question.h"

namespace kestrel::traffic {

// What the other parts of the estimator know at the end of a round.
struct JamEvidence {
  const map::Map& map;
  const Corridors& corridors;
  const Spells& spells;
  const Places& places;
  std::span<const LosingCar> losing;
};

// Shows a jam sooner than Jams and JamFloor do, which wait until its cars have proved it. Where two drivers have lost
// time near one another, it adds up what is known of the road around, and a fitted model guesses the delay from those
// sums. It only ever raises a delay, and marks that as a jam.
//
// It keeps no state. So it needs no summary, a follower reaches the same result, and a repeated or overtaken fix
// changes it no more than it changes the evidence. `judge` stands in for the model, if it is set.
void raise_young_jams(const JamEvidence& evidence, const JudgeJams& judge, Estimate& estimate);

}  // namespace kestrel::traffic
