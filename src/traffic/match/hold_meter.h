#pragma once

#include "traffic/match/leg.h"
#include "traffic/track_summary.h"

namespace kestrel::traffic {

// Measures the time that one driver spends, and the distance that it gains, from when it slows until it gets away.
// Standing and moving up both belong to such a spell. Whether a spell is a jam, a red light or a rest is left to Jams,
// which sees all the drivers.
class HoldMeter {
 public:
  // A leg is slow at this pace, beyond doubt in its speed.
  static constexpr float kSlowPace = 3;
  // With more error, a car may be in the next street.
  static constexpr float kCertainErrorM = 16;

  void add(const PieceGraph& graph, const Leg& leg, uint32_t driver, Observations& out);

  bool is_in_spell() const { return spell_.is_on; }
  // Whether the car is surely moving at a crawl, as opposed to having stopped once.
  bool is_held_up() const { return spell_.is_crawling; }
  // Whether it has stood for longer than at a red light, and not moved up.
  bool is_settled() const { return spell_.is_settled; }
  // False for a car that has been slow ever since it was first heard.
  bool has_driven() const { return has_driven_; }
  // Call it after the first leg of a new track, if the car has driven before. In a gap it may have queued where it now
  // is.
  void resume(bool after_gap) {
    has_driven_ = true;
    if (after_gap) entered_ = {};
  }
  // What it has reported was dropped, so an earlier track's spell may still need its end.
  void owe_getaway() { has_got_away_ = false; }
  // Forgets where the car was before its latest fix, unless that was in a hold-up that it has reported.
  void forget_way() {
    if (!spell_.is_reported) spell_.shift = {};
  }
  void summarize(TrackSummary& out) const;
  // Goes on from another owner's meter.
  void take_up(const TrackSummary& summary);
  // Call it after the first leg of a track that goes on from another owner's, if the car is taken to have come onto its
  // segment so long ago.
  void take_up_pass(SegmentId segment, float entered_s, bool saw_entry);

 private:
  struct Spell {
    // Both up to the latest slow leg.
    float lasted_s = 0;
    float gained_m = 0;
    // The straight line from the first slow fix to the latest.
    match::Vec shift;
    // How much of the first two has been reported.
    float reported_s = 0;
    float reported_m = 0;
    // What had been gained when the car was last reported to have moved.
    float placed_m = 0;
    // Sums that fade: of the reported speeds above a standstill's, counted in their errors, and of their number.
    float creep = 0;
    float samples = 0;
    // Likewise of the time and the distance of legs that were slow throughout.
    float slow_s = 0;
    float slow_m = 0;
    // For how long its speedometer has shown it rolling, up to a most that it then keeps.
    uint8_t rolled_s = 0;
    // Whether it has gone past traffic lights since its latest slow leg.
    bool ran_light = false;
    bool is_reported = false;
    bool is_on : 1 = false;
    bool is_crawling : 1 = false;
    bool is_settled : 1 = false;
  };

  void list_passes(const PieceGraph& graph, const Leg& leg, uint32_t driver, Observations& out);
  void list_partial_pass(const PieceGraph& graph, const Leg& leg, uint32_t driver, Observations& out) const;
  void note_side(const Leg& leg);
  bool stays(const Leg& leg) const;
  void note_stay(const Leg& leg);
  bool stands_blindly(const Leg& leg);
  bool may_pull_away(const Leg& leg) const;
  bool counts_as_traffic(const Leg& leg) const;
  void add_slow(const Leg& leg);
  void add_fast(const Piece& piece, const Leg& leg, uint32_t driver, Observations& out);
  void get_away(const Leg& leg, uint32_t driver, Observations& out);
  Hold report(const Leg& leg);

  Spell spell_;
  // These two count from the latest slow leg.
  float run_s_ = 0;
  float run_m_ = 0;
  // The segment that the car was last seen to enter, or was first found driving on, and how long ago.
  SegmentId entered_;
  float entered_s_ = 0;
  // How far to the left of the road its fixes have been since then, on average.
  int16_t left_cm_ = 0;
  bool saw_entry_ : 1 = false;
  bool has_driven_ : 1 = false;
  bool has_got_away_ : 1 = false;
  // Whether its place has only been repeated since a fix that did not say it stood. No car halts on the spot.
  bool halted_on_the_spot_ : 1 = false;
  // How much more of its latest fast driving was off the road than on it.
  uint8_t off_road_m_ = 0;
};

}  // namespace kestrel::traffic
