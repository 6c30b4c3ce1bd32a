// What a queue's cars have measured bounds what the delay model guesses.
#pragma once

#include <span>

#include "traffic/estimate/queues.h"

namespace kestrel::traffic {

// A short part of a queue's corridor.
struct CellDelay {
  float from_m = 0;
  float length_m = 0;
  float free_m_s = 0;
  // The time that the held cars around have spent, over the distance that they have gained.
  float measured_s_per_m = 0;
  // Beyond free flow.
  float lost_s = 0;
};

// The bounds of one queue. Borrows the traces.
class Bounds {
 public:
  // `is_lasting_jam` is whether the estimates have had a jam there for a minute.
  Bounds(const Corridors& corridors, const Spells& spells, std::span<const Trace> traces, float weight_beside,
         bool is_lasting_jam);

  // Whether its cars have done nothing that they would not do at a kerb or a red light.
  bool only_waits() const { return only_waits_; }
  // Whether it is short, and others keep getting past its cars.
  bool has_free_lane() const { return has_free_lane_; }
  // Whether cars have lately queued through it, and it is no rank.
  bool is_proven() const { return is_proven_; }

  // Takes the queue's cells in driving order, each with a guess.
  void apply(std::span<CellDelay> cells) const;

 private:
  void limit_presumed_road(std::span<CellDelay> cells) const;
  void limit_by_age(std::span<CellDelay> cells) const;
  void follow_trails(std::span<CellDelay> cells) const;
  void limit_red_light(std::span<CellDelay> cells) const;

  std::span<const Trace> traces_;
  // The road with cars on it.
  float tail_m_ = 0;
  float head_m_ = 0;
  // From 0 to 1: how surely its cars gain ground, and how surely they fare no worse than those who got through.
  float moving_ = 0;
  float steady_ = 0;
  // How many times slower than its cars it may be, if it moves.
  float slack_ = 0;
  // The longest of its spells, and whether all may be waits for one red light.
  float longest_s_ = 0;
  bool may_be_red_light_ = false;
  bool only_waits_ = false;
  bool has_free_lane_ = false;
  bool has_outflow_ = false;
  bool is_proven_ = false;
};

}  // namespace kestrel::traffic
