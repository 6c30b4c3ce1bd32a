// Follows a car along the roads, one fix at a time. It knows nothing of traffic or closures, and reads no clock.
//
//   const PieceGraph graph{map, region};
//   Follower follower{graph};
//   Trace trace;
//   for (const Fix& fix : fixes) {
//     if (!trace.is_news(fix)) continue;
//     if (const std::optional<Move> move = follower.follow(trace, fix)) use(graph.position_of(move->path.to));
//   }
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "match/beam_search.h"
#include "match/credit.h"
#include "match/motion.h"

namespace kestrel::match {

// After a longer gap the path is anyone's guess.
constexpr int64_t kLongestMoveMs = 75'000;
// A lower reported speed is none at all.
constexpr float kRestingSpeed = 0.25F;
// A higher one is more than the error of a car that stands.
constexpr float kMovingSpeed = 1.5F;

// The drive from one matched fix to the next.
struct Move {
  // Whether a reported speed may be nothing but error.
  bool is_standstill(float reported_m_s) const {
    return reported_m_s >= 0 && reported_m_s < Receiver::kStandingErrors * speed_error_m_s;
  }

  // The likeliest. It starts elsewhere than the last one ended if the new fix has proved that wrong.
  Path path;
  // The straight line between the fixes.
  Vec step;
  float elapsed_s = 0;
  // As reported at either end. Negative if unknown, or not believed.
  float from_m_s = -1;
  float to_m_s = -1;
  float speed_error_m_s = 0;
  // The GPS error, and how far it alone may seem to move a car in this time.
  float error_m = 0;
  float jitter_m = 0;
  // Centred on the later fix.
  Frame frame;
};

// What one device's fixes so far tell of its car and of itself.
class Trace {
 public:
  // Call it once for each fix, in order of time. False for an old reading that is sent again, which is to be left out.
  bool is_news(const Fix& fix);
  // Whether the car can be followed to a fix at that time. If not, it is found anew.
  bool reaches(int64_t unix_ms) const {
    return unix_ms > motion_.unix_ms() && unix_ms <= motion_.unix_ms() + kLongestMoveMs;
  }
  // Forgets where the car was, but not how far its device can be believed.
  void restart();
  void expect_error_scale(float scale) { receiver_.expect_scale(scale); }
  // A new trace of the same device can start from what an earlier one had learned.
  Trust trust() const { return {receiver_.scale(), credit_.speed_doubt_, credit_.heading_doubt_, repeats_.old_for_s_}; }
  void set_trust(const Trust& trust);
  // Takes the car to stand, whatever its speed was.
  void halt() { motion_.correct_speed(0); }
  // Call it after a trace's first move, if that gave no speed and one is known from elsewhere.
  void expect_speed(float m_s) { motion_.correct_speed(m_s); }
  // Forgets only from where it came to its latest fix.
  void forget_way() { credit_.forget_way(); }

  // Where the car may be, best first. Empty while it is on no known road.
  std::span<const Hypothesis> hypotheses() const { return {hypotheses_.data(), hypotheses_.size()}; }
  const Motion& motion() const { return motion_; }
  const Receiver& receiver() const { return receiver_; }

  void serialize(auto& serializer) {
    serializer(hypotheses_, motion_, credit_, repeats_, was_wild_, rests_, receiver_);
  }

 private:
  friend class Follower;
  friend class TrailMemory;

  Hypotheses hypotheses_;
  // The next lies partly in its padding.
  [[no_unique_address]] Motion motion_;
  Credit credit_;
  Repeats repeats_;
  // Whether the latest fix fitted nothing that was known.
  bool was_wild_ = false;
  // How many fixes in a row have needed no search.
  uint8_t rests_ = 0;
  Receiver receiver_;
};

// Decides each fix at once by the best hypothesis, and keeps the others in case later fixes prove it wrong.
// Borrows the graph. Holds scratch space: use one per thread, for any number of traces.
class Follower {
 public:
  explicit Follower(const PieceGraph& graph) : graph_(graph), search_(graph) {}
  // Follows one car at a time anywhere on the map, over a graph that grows. A move's path is then not to be walked.
  // With a lineage it follows across any gap, and keeps the rarer accounts of a fix among its hypotheses.
  Follower(PieceGraph& graph, const Breadth& breadth, Lineage* lineage = nullptr)
      : graph_(graph), search_(graph, breadth, lineage), lineage_(lineage), is_anywhere_(true) {}

  // Nothing for a stray, or a fix that is near no road. A car that `has_long_stood` takes more to stir, which saves
  // most of the searches for those that are parked.
  std::optional<Move> follow(Trace& trace, const Fix& fix, bool has_long_stood = false);
  // Call it after a trace's first move, if it is known from elsewhere roughly which way the car faces.
  void face(Vec direction, Trace& trace, Move& move) const;
  // While it does not, a fix can be only on roads that the car's earlier places lead to.
  void set_looks_around(bool looks) { looks_around_ = looks; }
  // See BeamSearch. They must be those of the trace that is followed.
  void keep_copies_in(EnteredCopies* copies) { search_.keep_copies_in(copies); }
  // With a lineage, the next fix may follow any earlier one. This takes that one's heading.
  void resume(float heading, const Terms& terms) {
    last_heading_ = heading;
    terms_ = terms;
  }
  // Of the last fix that was searched for and had a place.
  float best_cost() const { return search_.best_cost(); }
  size_t pieces_queued() const { return search_.pieces_queued(); }
  void forget_work() { search_.forget_work(); }

 private:
  bool is_at_rest(const Trace& trace, const Fix& fix, const Sighting& sighting, bool has_long_stood) const;
  // Whether the fix has a place.
  bool search(Trace& trace, const Fix& fix, const Sighting& sighting);
  void trust_held_heading(const Fix& fix, Sighting& sighting);
  void try_other_accounts(const Trace& trace, const Sighting& sighting, const Forecast& usual);

  const PieceGraph& graph_;
  BeamSearch search_;
  const Lineage* lineage_ = nullptr;
  float last_heading_ = Fix::kUnknown;
  bool is_anywhere_ = false;
  bool looks_around_ = true;
  Terms terms_;
};

}  // namespace kestrel::match
