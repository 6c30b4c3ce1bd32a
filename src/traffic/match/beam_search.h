#pragma once

#include <array>
#include <span>
#include <vector>

#include "traffic/match/hypothesis.h"

namespace kestrel::traffic {

// What a fix says about the car that sent it.
struct Sighting {
  // Centred on the fix.
  Frame frame;
  Vec heading;
  // 0 where there is no usable heading.
  float heading_weight = 0;
  // Negative if unknown.
  float speed_m_s = -1;
  // The standard deviation of the whole GPS error, on each axis.
  float error_m = 0;
  // Since the driver's previous fix.
  float elapsed_s = 0;
};

// One step of the hidden Markov model: from a driver's hypotheses and a new fix to the next hypotheses.
//
// It walks the roads onward from where the car may have been, so one short search finds the candidates and the paths
// to them, and most fixes never touch a spatial index. Borrows the graph. Holds scratch space: use one per thread.
class BeamSearch {
 public:
  static constexpr size_t kMaxHypotheses = 12;

  explicit BeamSearch(const PieceGraph& graph) : graph_(graph) {}

  // `parents` are best first, and are borrowed until `finish`.
  void start(const Sighting& sighting, std::span<const Hypothesis> parents);

  // Adds the places that the parents can drive to. Every one costs `extra_cost` more.
  void follow_roads(const Forecast& forecast, float extra_cost);
  // Adds the roads near the fix, whether or not a path leads there.
  void look_around(const Forecast& forecast, float extra_cost);

  // Infinite while nothing is found.
  float best_cost() const { return best_cost_; }
  // How far the car drove to the best place. Negative if no path leads there.
  float best_travel_m() const { return best_travel_m_; }

  // The hypotheses that are worth keeping, best first. Valid until the next `start`.
  std::span<const Hypothesis> finish();

 private:
  // A parent, carried forward in time.
  struct Origin {
    const Hypothesis* parent = nullptr;
    Belief belief;
    Vec place;
    float cost = 0;
    float travel_m = 0;
    float noise_variance = 0;
    // How far the fix may be from where it seems to be.
    float slack_m = 0;
    float step_variance = 0;
    float chord_m = 0;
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
  };
  struct Candidate {
    float cost = 0;
    SegmentId segment;
    Step step;
    uint32_t origin = 0;
    Vec miss;
    float clamped_m = 0;
  };
  struct Visit {
    PieceId piece;
    uint32_t search = 0;
  };

  void visit(const Reach& reach, bool may_wait_at_start);
  void place_on(const Reach& reach, Vec start, bool may_wait_at_start);
  void branch(const Reach& reach, Vec end);
  bool first_visit(PieceId piece);
  float fit_cost(const Piece& piece, float along_m) const;
  void offer(const Candidate& candidate);
  float limit() const;

  const PieceGraph& graph_;
  Sighting sighting_;
  std::span<const Hypothesis> parents_;
  float cost_per_detour_m_ = 0;
  float best_cost_ = 0;
  float best_travel_m_ = 0;

  std::vector<Origin> origins_;
  std::vector<Reach> frontier_;
  std::vector<Candidate> candidates_;
  std::array<Hypothesis, kMaxHypotheses> survivors_;
  // Forgets a piece when another takes its slot, which only costs time.
  std::array<Visit, 512> visits_{};
  uint32_t search_ = 0;
};

}  // namespace kestrel::traffic
