#pragma once

#include <span>
#include <vector>

#include "match/arithmetic.h"
#include "match/piece_graph.h"

namespace kestrel::match {

// How a hypothesis explains its fix.
enum class Account : uint8_t {
  kDrivesOn,
  // In the road, where the fix before was taken.
  kTurnsRound,
  // The car drives on, and the fix is far off.
  kStray,
  // No path leads here from its parent, which was the best.
  kFound,
};

// Where each hypothesis of a search came from, so that a trace's last fix can decide the path to all the others.
class Lineage {
 public:
  // A way from one hypothesis of the fix before. Good until the next fix starts.
  using Way = uint32_t;

  static constexpr uint32_t kNoStep = UINT32_MAX;

  // A way that lost to another where the two met, and whose length up to there differs.
  struct Contest {
    float weight() const { return change_m * faded(cost); }

    // Both are relative to the winner.
    float cost = 0;
    float change_m = 0;
  };

  struct Step {
    // Counts the fixes that have had survivors.
    uint32_t generation = 0;
    Account account = Account::kFound;
    Spot spot;
    uint32_t parent = 0;
    uint32_t first_entered = 0;
    uint32_t entered_count = 0;
    // From the first fix.
    float driven_m = 0;
    // The weightiest on the way from the parent.
    Contest contest;
  };

  // The search calls these. `rank` is the parent's place among the survivors, which are kept best first.
  void start_fix() { links_.clear(); }
  Way set_out(size_t rank, Account account);
  Way enter(Way from, SegmentId segment) {
    links_.push_back({segment, from});
    return links_.size() - 1;
  }
  void start_generation();
  void keep(Way way, Spot spot, float driven_m);
  // Returns the distance driven by the parent of that rank.
  float driven_m(size_t rank) const { return best_step_ == kNoStep ? 0 : steps_[best_step_ + rank].driven_m; }
  void note(Way winner, const Contest& contest) {
    constexpr float kLeastChangeM = 50;
    constexpr float kMostCost = 4;
    if (contest.change_m < kLeastChangeM || contest.cost > kMostCost) return;
    if (Contest& noted = links_[winner].contest; contest.weight() > noted.weight()) noted = contest;
  }

  // The next fix follows on from an earlier one, whose best hypothesis had this step, or else from none.
  void resume(uint32_t best_step) {
    best_step_ = best_step;
    generations_ = best_step == kNoStep ? 0 : steps_[best_step].generation + 1;
  }

  uint32_t generations() const { return generations_; }
  uint32_t best_step() const { return best_step_; }
  const Step& operator[](uint32_t step) const { return steps_[step]; }
  // The steps that lead to one, one of each generation.
  std::vector<Step> steps_to(uint32_t last) const;
  // In driving order, without the one that the car turned round onto.
  std::span<const SegmentId> entered_in(const Step& step) const {
    return std::span{entered_}.subspan(step.first_entered, step.entered_count);
  }

 private:
  // A way's first link has no segment, and comes `from` a step.
  struct Link {
    SegmentId segment;
    uint32_t from = 0;
    Account account = Account::kDrivesOn;
    Contest contest;
  };

  std::vector<Link> links_;
  std::vector<Step> steps_;
  std::vector<SegmentId> entered_;
  uint32_t best_step_ = 0;
  uint32_t generations_ = 0;
};

}  // namespace kestrel::match
