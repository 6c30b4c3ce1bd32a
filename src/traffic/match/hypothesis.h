#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "traffic/match/filter.h"
#include "traffic/match/piece_graph.h"

namespace kestrel::traffic {

// A path as the choice made at the end of each piece, behind a leading 1 bit. A bend in a road takes no bits.
class Turns {
 public:
  // No path is known: the car was found anew.
  static Turns broken() { return Turns{0}; }
  Turns() = default;

  bool is_broken() const { return bits_ == 0; }
  bool is_full() const { return bits_ >> 60 != 0; }
  Turns then(const Piece& from, uint32_t choice) const { return Turns{bits_ << from.choice_bits() | choice}; }

  // Gives the choices back in order.
  class Reader {
   public:
    explicit Reader(Turns turns) : bits_(turns.bits_), left_(std::bit_width(turns.bits_) - 1) {}
    bool done() const { return left_ == 0; }
    uint32_t take(const Piece& from) {
      left_ -= from.choice_bits();
      return bits_ >> left_ & ((1U << from.choice_bits()) - 1);
    }

   private:
    uint64_t bits_;
    int left_;
  };

 private:
  explicit Turns(uint64_t bits) : bits_(bits) {}
  uint64_t bits_ = 1;
};

// Where a car was at one fix, and how it came there from the fix before.
struct Step {
  Spot spot;
  Turns turns = Turns::broken();
};

// The most fixes of one driver that wait for a decision.
constexpr size_t kMaxUndecided = 3;

// One account of a driver's latest fixes: a state of the hidden Markov model, with the best path to it.
struct Hypothesis {
  Spot spot() const { return steps[0].spot; }

  // Newest first.
  std::array<Step, kMaxUndecided + 1> steps;
  Belief belief;
  // Negative log likelihood, relative to the driver's best hypothesis.
  float cost = 0;
};

}  // namespace kestrel::traffic
