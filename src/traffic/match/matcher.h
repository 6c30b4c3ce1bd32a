#pragma once

#include <array>
#include <vector>

#include "traffic/match/beam_search.h"
#include "traffic/match/trip_meter.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// All that is known of one driver.
struct alignas(64) Track {
  // What a decision needs to know of a fix.
  struct Moment {
    int64_t unix_ms = 0;
    float speed_m_s = -1;
    // The low bits of the number of the `advance` that brought it.
    uint16_t round = 0;
    Use use = Use::kEvidence;
  };

  // Best first. Empty while the driver is on no known road.
  std::vector<Hypothesis> hypotheses;
  DriverHash driver = 0;
  // Of the latest fix, matched or not.
  int64_t seen_unix_ms = 0;
  // Newest first, like a hypothesis's steps. The first `undecided` of them still wait.
  std::array<Moment, kMaxUndecided + 1> moments;
  uint8_t undecided = 0;
  // Fixes in a row that were passed over as GPS jumps.
  uint8_t jumps = 0;
  float metres_per_x = 0;
  float speed_m_s = 0;
  // The GPS error that the latest fix was taken to have, and how it compares with what the device claims.
  float error_m = 0;
  float error_scale = 1;
  TripMeter meter;
};

// Follows drivers along the roads, one fix at a time, and reports what they did once it has decided where they were.
// Borrows the graph. Holds scratch space: use one per thread.
class Matcher {
 public:
  struct Output {
    Observations observations;
    std::vector<Match> matches;
    Counts counts;
  };

  Matcher(const PieceGraph& graph, bool lists_matches) : graph_(graph), search_(graph), lists_matches_(lists_matches) {}

  void set_time(int64_t now_unix_ms, uint16_t round) {
    now_unix_ms_ = now_unix_ms;
    round_ = round;
  }

  // Takes a driver's next fix, and decides those that later fixes can no longer change.
  void follow(Track& track, const Fix& fix, Use use);
  // Settles the track's oldest undecided fix by its best hypothesis.
  void decide_oldest(Track& track);

  // The caller takes from it what it has used.
  Output& output() { return output_; }

 private:
  bool is_next(Track& track, const Fix& fix);
  void forget_place(Track& track);
  // Whether the fix is to be believed.
  bool search(Track& track, const Sighting& sighting);
  bool all_agree(const Track& track) const;
  void leave_unmatched(const Fix& fix);

  const PieceGraph& graph_;
  BeamSearch search_;
  bool lists_matches_;
  int64_t now_unix_ms_ = 0;
  uint16_t round_ = 0;
  Output output_;
};

}  // namespace kestrel::traffic
