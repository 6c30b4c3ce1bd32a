// Where drivers are held up near one another. Only such places are surveyed for a jam.
#pragma once

#include <span>
#include <vector>

#include "traffic/estimate/corridors.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {

// A spell's mark, measured along its corridor. It has all that is needed to find queues, as the spells lie scattered.
struct Trace {
  // How long ago one of its spell's times was.
  int32_t age_s(int32_t time) const { return now - time; }
  // It ages from when its car left it. While the car is on it, or has fallen silent, it does not.
  float trail_age_s() const {
    return static_cast<float>(std::max((spell->got_away ? now : spell->heard) - mark->until, 0));
  }

  uint32_t corridor = 0;
  float from_m = 0;
  float to_m = 0;
  // From 0 to 1: how much it calls for a survey.
  float weight = 0;
  const Spell::Mark* mark = nullptr;
  const Spell* spell = nullptr;
  uint32_t driver = 0;
  // The present, by its spell's own clock if that lags.
  int32_t now = 0;
  // How far a queue may reach beyond it.
  float margin_m = 0;
  bool is_last = false;
  // Whether its car is on it, or has not long left.
  bool is_fresh = false;
};

// A stretch of one corridor that may be jammed, with a margin. No two overlap.
struct Queue {
  // Of one spell for each driver, in no order.
  std::span<const Trace> traces;
  // In driving order.
  std::span<const uint32_t> segments;
  float from_m = 0;
  float to_m = 0;
  // Its drivers' weights, and those of the heaviest queue that it meets round a corner.
  float weight = 0;
  float weight_beside = 0;
};

// Every queue rests on at least two drivers, so one device cannot make one. Borrows its arguments.
class Queues {
 public:
  Queues(const Corridors& corridors, const Spells& spells);

  // The result borrows `reviewed`, and lasts until the next call.
  std::vector<Queue> find(std::span<const Spell* const> reviewed);

 private:
  struct Candidate {
    Queue queue;
    // Where its cars are, without the margin.
    float tail_m = 0;
    float head_m = 0;
    Trace heaviest;
    float second_weight = 0;
  };

  void list_traces(std::span<const Spell* const> reviewed);
  Trace trace_of(const Spell& spell, const Spell::Mark& mark, float weight) const;
  std::vector<Candidate> list_candidates();
  Candidate candidate_of(std::span<Trace> traces, float from_m, float to_m) const;
  void cover(std::span<Candidate> candidates);
  void load_links(std::span<const Candidate> group) const;
  void join_round_corners(std::span<Candidate> candidates);

  const Corridors& corridors_;
  const Spells& spells_;
  HugeVector<Trace> traces_;
  // The candidates' segments, end to end.
  std::vector<uint32_t> covered_;
  // The number of the candidate on each segment, plus one. All 0 between calls.
  SparseArray<uint32_t> owners_;
};

}  // namespace kestrel::traffic
