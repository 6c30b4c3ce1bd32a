#pragma once

#include <array>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "match/hypothesis.h"
#include "match/lineage.h"

namespace kestrel::match {

// What a fix says about the car that sent it.
struct Sighting {
  // Centred on the fix.
  Frame frame;
  Vec heading;
  // 0 where there is no usable heading.
  float heading_weight = 0;
  // As reported, or else as of late.
  float speed_m_s = 0;
  // The car has come to a halt since the previous fix.
  bool has_halted = false;
  // The standard deviation of the whole GPS error, on each axis, and that of the previous fix.
  float error_m = 0;
  float previous_error_m = 0;
  // Since the previous fix.
  float elapsed_s = 0;
};

// How widely a search looks. The defaults are for following every driver all the time.
struct Breadth {
  // Hypotheses that cost this much more than the best are dropped.
  float beam = 6;
  size_t hypotheses = 12;
  // For one fix. A gap of minutes gets more.
  size_t pieces = 300;
  // Where a car is looked for. At most 32.
  size_t roads = 12;
  // After a longer gap, pieces are taken cheapest first. Where few are in reach, taking them in turn is quicker.
  float long_gap_s = 6;
  // The search goes no further where a car fits well, so many standard deviations before a piece's end.
  float settled_errors = 1.2F;
};

// What a search with a lineage may make of one fix.
struct Terms {
  // It may then fit a road that is some hundred metres away, at a cost.
  bool may_be_vague = true;
  // The step to it is known to follow its road, so that its length allows no more of a detour.
  bool is_straight = false;
  // A way that costs more is of no interest.
  float ceiling = std::numeric_limits<float>::infinity();
};

// One step of the hidden Markov model: from a driver's hypotheses and a new fix to the next hypotheses.
//
// It walks the roads onward from where the car may have been, so one short search finds the candidates and the paths
// to them, and most fixes never touch a spatial index. Borrows the graph. Holds scratch space: use one per thread.
class BeamSearch {
 public:
  explicit BeamSearch(const PieceGraph& graph) : graph_(graph) {}
  // Grows a graph of no region as it goes, and takes gaps of any length. Borrows the lineage, which may be null.
  BeamSearch(PieceGraph& graph, const Breadth& breadth, Lineage* lineage)
      : graph_(graph), growing_(&graph), lineage_(lineage), breadth_(breadth) {}

  // For a growing graph with no lineage. The search reads the parents' copies there, and leaves the survivors'.
  void keep_copies_in(EnteredCopies* copies) { copies_ = copies; }

  void start(const Sighting& sighting, const Terms& terms);

  // Adds the places that the parents, which are best first, can drive to. Every one costs `extra_cost` more.
  void follow_roads(std::span<const Hypothesis> parents, const Forecast& forecast, float extra_cost,
                    Account account = Account::kDrivesOn);
  // The same for parents that first turn round in their road.
  void turn_round(std::span<const Hypothesis> parents, const Forecast& forecast, float extra_cost);
  // Adds the roads near the fix, whether or not a path leads there.
  void look_around(float noise_variance, float extra_cost);

  bool has_found() const { return candidate_count_ > 0; }
  float best_cost() const { return best_cost_; }
  // These two need something found. The second is the part of the cost that is due to the fix's place alone.
  const Path& best_path() const { return best_path_; }
  float best_miss_cost() const { return best_miss_cost_; }

  // A measure of the work so far.
  size_t pieces_queued() const { return pieces_queued_; }
  void forget_work() {
    pieces_queued_ = taken_ = 0;
    frontier_ = std::vector<Reach>{};
  }

  // Replaces `survivors` with the hypotheses that are worth keeping, best first.
  void finish(Hypotheses& survivors);

 private:
  static constexpr size_t kMaxCandidates = 64;
  static constexpr size_t kVisitSlots = 512;

  // A parent, carried forward in time.
  struct Origin {
    Spot spot;
    Belief belief;
    Vec place;
    // The straight line to the fix, less the bias.
    float chord_m = 0;
    float fit_cost = 0;
    // With a lineage, how far it has come from the first fix.
    float driven_m = 0;
  };
  // A way to the start of a piece.
  struct Reach {
    // No place from here on can cost less.
    float bound = 0;
    float cost = 0;
    // From the origin. Negative for the origin's own piece.
    float driven_m = 0;
    PieceId piece;
    Turns turns;
    uint32_t origin = 0;
    // With no lineage, the number of the copy that this way has entered.
    Lineage::Way way = 0;
  };
  struct Visit {
    PieceId piece;
    uint32_t search = 0;
  };

  // For a search with a lineage: how the best way so far came to a piece or to a candidate.
  struct Arrival {
    Lineage::Way way = 0;
    float cost = 0;
    // From the first fix.
    float driven_m = 0;
  };

  // These are compiled twice, so that a region's search pays nothing for what only a growing graph's needs.
  template <bool kGrows>
  void drive_from(std::span<const Hypothesis> parents, const Forecast& forecast, float extra_cost, Account account);
  template <bool kGrows>
  void seed(float noise_variance, float extra_cost);
  template <bool kGrows>
  void expect(const Forecast& forecast);
  template <bool kGrows>
  void visit(const Reach& reach);
  // True if the car fits so well, and so far from the piece's end, that going on is pointless.
  template <bool kGrows>
  bool place_on(const Reach& reach, const Piece& piece, Vec start);
  template <bool kGrows>
  void offer(const Reach& reach, const Piece& piece, const Correction& correction, float cost, float free_m, Vec start);
  std::optional<Reach> next_reach();
  template <bool kGrows>
  void branch(const Reach& reach, const Piece& piece, Vec end);
  template <bool kGrows>
  void queue_next(const Reach& reach, const Piece& piece, float driven_m, float ahead);
  Lineage::Way set_out(size_t rank, Account account);
  Lineage::Way way_onto(Lineage::Way way, const Piece& last, SegmentId onto);
  Spot spot_at(map::Position position);
  template <bool kGrows>
  bool first_visit(PieceId piece);
  // Tells the lineage that two ways have come to one place.
  void meet(const Arrival& one, const Arrival& other);
  void arrive(const Reach& reach, bool is_first);
  float fit_cost(const Piece& piece) const;
  float halt_cost(const Piece& piece, float along_m, float variance) const;
  // The count of candidates if it has none.
  size_t slot_of(SegmentId segment) const;
  // Where to write a candidate, or null if its segment has a better one.
  Hypothesis* claim(SegmentId segment, float cost);

  const PieceGraph& graph_;
  PieceGraph* growing_ = nullptr;
  Lineage* lineage_ = nullptr;
  EnteredCopies* copies_ = nullptr;
  Breadth breadth_;
  Sighting sighting_;
  float hopeless_ = 0;
  float beam_ = 0;
  float cost_per_detour_m_ = 0;

  Forecast forecast_;
  // Below 1 where the doubt about the travel is too great for floats. Misses along the road shrink in its place.
  float squeeze_ = 1;
  // How much nearer than it seems the fix may be.
  float slack_m_ = 0;
  std::vector<Origin> origins_;
  std::vector<Hypothesis> turned_;
  // A heap after a long gap.
  std::vector<Reach> frontier_;
  bool is_heap_ = false;
  size_t taken_ = 0;
  size_t most_taken_ = breadth_.pieces;
  size_t pieces_queued_ = 0;
  // Forgets a piece when another takes its slot, which only costs time. A growing graph has a slot for each.
  std::vector<Visit> visits_ = std::vector<Visit>(kVisitSlots);
  uint32_t search_ = 0;
  // By piece, for those that this search has visited.
  std::vector<Arrival> arrivals_;

  // One for each segment.
  std::array<Hypothesis, kMaxCandidates> candidates_;
  std::array<SegmentId, kMaxCandidates> candidate_segments_;
  std::array<Arrival, kMaxCandidates> candidate_arrivals_;
  // By a segment's low bits: the latest candidate that had them, which may be of an earlier fix.
  std::array<uint16_t, 1024> latest_slots_{};
  size_t candidate_count_ = 0;
  Path best_path_;
  float best_cost_ = 0;
  float best_miss_cost_ = 0;
  // Nothing that costs more is kept.
  float limit_ = 0;
};

}  // namespace kestrel::match
