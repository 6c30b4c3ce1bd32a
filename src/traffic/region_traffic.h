// One region's live traffic: fixes go in, speeds come out. It does no I/O and reads no clock, so it can run faster than
// real time. The same calls give the same speeds on any number of threads.
//
//   RegionTraffic traffic{map, region, {.threads = 4}};
//   traffic.add(fixes, received);  // Any number of times.
//   traffic.advance(now);          // Once or twice a second, with or without new fixes.
//   const Estimate estimate = traffic.estimate();  // Every 5 s.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/serializer.h"
#include "map/map.h"
#include "traffic/expected.h"
#include "traffic/fix.h"
#include "traffic/heard_times.h"
#include "traffic/known_driver.h"
#include "traffic/lasting_pace.h"
#include "traffic/places.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

// A batch that was received later than that after the present has been stamped by a wrong clock, below feature level 3.
constexpr Duration kMostLead = 1min;
// A jam that has aged by this much has nothing left to lose.
constexpr int64_t kLongestRoundMs = 600'000;

// What a fix is used for. Those that a restored estimate already covers only rebuild tracks and duplicate detection.
// Undated ones came in an earlier run of the cluster's time. They are evidence, but make no place fresh.
enum class Use : uint8_t { kEvidence, kTracksOnly, kUndated };

// The matcher's decision on one fix.
struct Match {
  DriverHash driver = 0;
  int64_t unix_ms = 0;
  // On an original, never on a copy; it may be just outside the region. Empty if the fix fits no road.
  std::optional<map::Position> position;
};

// The evidence byte of a jammed segment.
constexpr uint8_t kJamEvidence = 255;

// The speeds and the evidence have one entry for each of the region's segments, in order.
struct Estimate {
  // No speed here is ever the one that means closed.
  std::vector<map::Speed> speeds;
  // How much driving stands behind each speed. With 0 the speed is a prior, and `restore` ignores it: so set the byte
  // to 0 where something else replaces the speed.
  std::vector<uint8_t> evidence;
  // The drivers who are held up, from which the jams follow.
  std::vector<Spell> spells;
  // One for each segment. `restore` takes none too.
  std::vector<map::Wait> waits;
  std::vector<LastingPace> lasting;
  // These are the gates of the segments in and around queues.
  std::vector<SavedGate> gates;
  std::vector<EndedSpell> ended;
  // Who has been heard lately, and apart from that, in which squares anybody was.
  std::vector<KnownDriver> drivers;
  std::vector<HeardTimes::Slots> heard;
  std::vector<AwaitedCar> awaited;
  Places::Memory places;
  // What the week has yet to learn.
  std::vector<history::Lesson> lessons;
  // The jams are in the order of their segments. A jam that is not listed is taken to have lasted for a minute.
  std::vector<SavedJam> jams;
  std::vector<DelayedCar> delayed;
  std::vector<FrozenSender> frozen;
};

// A segment on which one round's queues and tunnels make a jam, before any earlier jam eases off. It has no padding.
struct FoundJam {
  uint32_t index = 0;
  // These four are as in Jams::Jammed.
  float delay_s = 0;
  float worst_pace = 0;
  uint32_t is_deep = 0;
  int32_t heard = 0;
};

// The totals count from the object's construction.
struct Counts {
  uint64_t fixes = 0;
  uint64_t matched = 0;
  uint64_t unmatched = 0;
  // Repeated, or overtaken by later fixes that show how the driver went.
  uint64_t stale = 0;
  // Unlike the rest, this is not a total. It counts the drivers being followed now.
  uint64_t tracks = 0;
};

class Corridors;
class JamEstimator;
// The result may borrow both arguments.
using MakeJamEstimator = std::function<std::unique_ptr<JamEstimator>(const map::Map&, const Corridors&)>;

// Use from one thread at a time.
class RegionTraffic {
 public:
  struct Options {
    // The most that one call uses, the caller's included.
    int threads = 1;
    // If set, hears of each fix that is not stale, from inside `advance` and on its thread.
    std::function<void(const Match&)> on_match;
    UsualSettings usual;
    // Threads explains this option.
    bool plain_threads = false;
    // Tries another estimator of jams. It is unset in nodes, as none has beaten the served one. Set it to score one.
    // See journal/jam-sums.md.
    MakeJamEstimator jam_estimator;
  };

  // Starts at free flow. Keeps a copy of `map`. It takes little memory until it hears of a driver.
  RegionTraffic(const map::Map& map, RegionId region, Options options);
  RegionTraffic(RegionTraffic&&) noexcept;
  RegionTraffic& operator=(RegionTraffic&&) noexcept;
  ~RegionTraffic();

  // Holds from the next estimate on. Before a `restore` or a load, give it what the last owner had.
  void expect(Expected expected);
  const Expected& expected() const;
  // Those of the half hours that have lately ended. Read them before each estimate, as each is kept for two at least.
  std::span<const history::Lesson> ended_lessons() const;

  // The cluster's, which is no part of the state. Give it before a `restore` or a load, and whenever it changes.
  void set_timeline(const Timeline& timeline);

  // Continues from an estimate that was made then. Call it first. Fails if the sizes are not the region's.
  Result<> restore(const Estimate& estimate, Moment made);
  // Call this before the `restore` above.
  void restore(const Places::Times& places, Moment made);
  // Call it after restoring an estimate that has a later seal's jams, without their drivers.
  void hold_jams(const Places::Times& sealed, Stamp sealed_at);
  // All drivers got new hashes at that time, unless it is 0. This is no part of the state.
  void note_renaming(Stamp renamed);
  // Saves all of its state, or loads it in place of any `restore`. The same calls then give the same speeds as from
  // the one that saved, but for what traffic/privacy.h keeps out. No fixes may be queued.
  void serialize(Serializer& serializer);
  // Places::undate explains what this does. Call it after restoring or loading.
  void undate();

  // Queues fixes for the next `advance`: in any order, with repeats, from any place. `received` is when the
  // cluster got them. The caller bounds the queue: a few hundred thousand fixes for one `advance` work best.
  void add(std::span<const Fix> fixes, Moment received, Use use = Use::kEvidence);
  // Takes what another region has heard near this one's places.
  void add(const Places::News& news);

  // Matches and decides every queued fix, so that the next `estimate` covers all that was added.
  // `now` is the time up to which the input is complete: the present, or when working off a backlog the time at
  // which its latest part was received.
  void advance(Moment now);

  // As of the last `advance`, with only the speeds, the waits and the evidence.
  Estimate estimate_speeds();
  // What the last estimate found. That takes a third of its time, but few bytes.
  std::span<const FoundJam> found_jams() const;
  // The same as `estimate_speeds`, given what that found in the same state. It cannot be summarized.
  Estimate estimate_speeds_from(std::span<const FoundJam> found);
  // Adds the rest, which only `restore` needs. Call it before any more is added.
  void summarize(Estimate& estimate) const;
  // Calls `estimate_speeds` and then `summarize`.
  Estimate estimate();

  // Returns the places as the last `estimate` left them.
  const Places& places() const;

  Counts counts() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::traffic
