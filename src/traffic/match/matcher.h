#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "base/serializer.h"
#include "match/follower.h"
#include "traffic/match/fix_marks.h"
#include "traffic/match/headway.h"
#include "traffic/match/hold_meter.h"
#include "traffic/match/loss_meter.h"
#include "traffic/match/sender_clock.h"
#include "traffic/match/silent_lines.h"
#include "traffic/match/trip_meter.h"
#include "traffic/privacy.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// All that is known of one driver.
struct Track {
  bool is_on_road() const { return !trace.hypotheses().empty(); }
  // These two are of its latest matched fix.
  Spot spot() const { return trace.hypotheses()[0].spot; }
  int64_t unix_ms() const { return trace.motion().unix_ms(); }
  // Whether its car, which was at that place before its latest fix, has come along the roads and is not just parked.
  bool has_driven_from(Coordinate place) const;
  // When its latest fix would have come, had it been as prompt as any.
  Stamp heard_at() const {
    return stamp_from_ms(times.seen_unix_ms + static_cast<int64_t>(1000 * clock.least_late_s()));
  }
  // Likewise of the latest that was matched.
  Stamp placed_at() const { return heard_at() - 1ms * (times.seen_unix_ms - unix_ms()); }
  bool may_store_way(Stamp now) const { return is_within(kWayKeptS, placed_at(), now); }
  bool may_store_fix(Stamp now) const { return is_within(kLastFixKeptS, placed_at(), now); }
  // Leaves no place at all.
  void restart();
  // Leaves no place but its latest matched fix, and the segment that it was then on.
  void forget_way();
  void serialize(Serializer& serializer);
  // Fills in a blank summary, all but the rhythm, which its shard knows.
  void summarize(TrackSummary& out) const;
  // These two go on from another owner's track.
  void take_up(const DeviceSummary& device);
  void take_up_meters(const TrackSummary& summary);

  DriverHash driver = 0;
  FixTimes times;
  // The flags lie in its padding.
  [[no_unique_address]] SenderClock clock;
  // How many more of its latest fixes have not followed on from the one before than have.
  uint8_t doubts : 3 = 0;
  // Whether it has taken up what was known of its driver.
  bool has_recalled : 1 = false;
  // Whether its device has sent a fix though it had not moved, and whether its latest showed it coming to a halt.
  bool is_heard_standing : 1 = false;
  bool is_halting : 1 = false;
  match::Trace trace;
  TripMeter meter;
  HoldMeter holds;
  Headway headway;
  LossMeter losses;
};
static_assert(sizeof(Track) <= 432);

// Where a car was last heard.
struct Parting {
  // Whether a gap came before it too.
  bool was_alone() const;

  KnownDriver known;
  // The piece is not valid if it was on no road, or another owner heard it.
  Spot spot;
  int64_t unix_ms = 0;
  // Whether its sender's clock has jumped since.
  bool has_jumped = false;
  // When it was last heard, if its silence may mean that it stands. Else 0.
  Stamp halted_at;
  // This is copied from the car's track.
  Stamp placed_at;
};

// Follows drivers along the roads, one fix at a time, and reports what they did.
// Borrows the graph. Holds scratch space: use one per thread.
class Matcher {
 public:
  struct Output {
    Observations observations;
    std::vector<Match> matches;
    Counts counts;
    // They are listed only once the caller has put a list here.
    std::optional<std::vector<DriverLeg>> legs;
  };

  Matcher(const PieceGraph& graph, bool lists_matches)
      : graph_(graph), follower_(graph), lists_matches_(lists_matches) {}

  // A track goes by its device's own times, which no step of the cluster's calendar disturbs. A fix's age is its
  // lateness when it came, plus the cluster's time since then.
  Worth follow(Track& track, const Fix& fix, Moment received, Use use, Stamp now);

  // Call it before each step's fixes.
  void start_step() { far_fixes_lost_ = 0; }

  // What a fix is compared with: a new track has yet to take up its driver's past, and a replay goes over that again.
  const FixTimes& times_of(const Track& track, Use use) const;
  // Whether a fix that is not early, but no later than the track's last by a fast clock, is new. A repeat would lie
  // behind the car, or where it stands. So a fix whose upload is late must show that the car has driven on.
  bool was_put_right(const Track& track, const Fix& fix, int64_t upload_late_ms) const;
  // Starts the track again, with the driver's past as of just before that fix, and its clock so far ahead.
  void turn_back(Track& track, const Fix& fix, int64_t lead_s);
  // Notes where a track that is to be dropped has ended, until the fourth call of `age_partings` from now.
  void part_from(Track& track);
  void age_partings();
  // Reports a track that is to be dropped, if its car was under way.
  void report_vanished(const Track& track, int64_t now_unix_ms);
  // Where a silent car was last heard, if it was under way.
  std::optional<Vanished> vanished(const Track& track, int64_t now_unix_ms) const;
  // Adds the cars, of these tracks or of dropped ones, whose silence may mean that they stand.
  void list_halted(std::span<const Track* const> tracks, Stamp now, std::vector<SilentCar>& out) const;

  // Adds the drivers of these tracks, and those who have none and could still come back.
  void list_drivers(std::span<const Track> tracks, std::span<const FixMarks> marks, int64_t now_unix_ms,
                    std::vector<KnownDriver>& out) const;
  size_t parting_count() const { return partings_.size(); }
  // What is known of a driver who has no track, if anything.
  const KnownDriver* parted(DriverHash driver) const;
  // Takes one that an earlier owner listed.
  void restore(const KnownDriver& known);
  // The driver is heard here, and so is no stranger.
  void welcome(DriverHash driver);

  // The caller takes from it what it has used.
  Output& output() { return output_; }

  void serialize(Serializer& serializer, Stamp now);

 private:
  // Gives a track what is known of its driver from before, at the first fix that is news.
  void recall(Track& track);
  KnownDriver known_of(const Track& track) const;
  std::optional<Parting> parting_of(const Track& track) const;
  // Where the car was before a fix that its track cannot reach, if that is known and not long ago.
  std::optional<Parting> parting_before(const Track& track, const Fix& fix);
  // Takes the first leg of a track that has a parting before it.
  void bridge(Track& track, const Parting& parting, const Fix& fix, const Leg& leg, Moment received, Use use);
  // The gap that it returns has no start and no length yet.
  Gap gap_until(const Track& track, const Fix& fix, const Leg& leg) const;
  void report(Track& track, const Leg& leg, Use use);
  // The part of that which tells of hold-ups and lost time.
  void report_slowing(Track& track, const Leg& leg, Observations& out);
  // Takes the first leg of a track that goes on from another owner's, whose last fix was so long before.
  void report_unseen_leg(Track& track, const SlowingSummary& slowing, float unseen_s, Leg leg);
  // Takes the same, and goes on with the car's passes.
  void report_unseen_passes(Track& track, const TrackSummary& summary, match::Vec faced, float unseen_s,
                            const Leg& leg);
  // The piece is not valid for a fix that fits no road.
  void list(const Fix& fix, Spot spot);

  const PieceGraph& graph_;
  match::Follower follower_;
  bool lists_matches_;
  Output output_;
  Observations unused_;
  // Among this step's fixes that needed a wide search, so many more had no way to them than had one.
  int far_fixes_lost_ = 0;
  // This belongs to the fix that is being followed. Few have one, and a local would be cleared for each.
  std::optional<Parting> parting_;
  std::unordered_map<DriverHash, Parting> partings_;
};

}  // namespace kestrel::traffic
