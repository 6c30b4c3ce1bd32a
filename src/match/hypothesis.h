#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "match/filter.h"
#include "match/piece_graph.h"

namespace kestrel::match {

// One account of where a driver is: a state of the hidden Markov model.
struct Hypothesis {
  Spot spot;
  Belief belief;
  // Negative log likelihood, relative to the driver's best hypothesis.
  float cost = 0;
};

// Six in seven drivers have no more than fit in place.
using Hypotheses = boost::container::small_vector<Hypothesis, 3>;

// For each of a driver's hypotheses, the copy for the restriction via ways that its path has entered, if any.
using EnteredCopies = boost::container::small_vector<SegmentId, 12>;

// The choice made at the end of each piece of a path, behind a leading 1 bit. A bend in a road takes no bits.
class Turns {
 public:
  Turns() = default;

  bool is_full() const { return bits_ >> 60 != 0; }
  Turns then(const Piece& from, uint32_t choice) const { return Turns{bits_ << from.choice_bits() | choice}; }

  // Gives the choices back in order.
  class Reader {
   public:
    explicit Reader(Turns turns) : bits_(turns.bits_), left_(static_cast<int>(std::bit_width(turns.bits_)) - 1) {}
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

// The way from one fix to the next.
struct Path {
  // False where the car was found anew, and only `to` holds.
  bool is_known() const { return from.piece.valid(); }

  Spot from;
  Spot to;
  Turns turns;
  // Negative where GPS error seems to move the car back.
  float length_m = 0;
};

constexpr float kStays = -1;

// Calls visit(piece, metres driven on it, seconds charged for the turn that leaves its segment or kStays) along a path
// that is known.
template <typename Visit>
void walk(const PieceGraph& graph, const Path& path, Visit visit) {
  Turns::Reader turns{path.turns};
  Spot at = path.from;
  while (at.piece != path.to.piece || !turns.done()) {
    const Piece piece = graph[at.piece];
    const uint32_t choice = turns.take(piece);
    visit(piece, piece.length_m - at.along_m,
          piece.ends_segment ? Piece::kTurnSeconds[piece.turn_code(choice)] : kStays);
    at = {piece.next(choice), 0};
  }
  visit(graph[at.piece], path.to.along_m - at.along_m, kStays);
}

}  // namespace kestrel::match
