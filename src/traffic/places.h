// How old the feed is in each place of a region. It does no I/O and reads no clock.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/square.h"
#include "base/timeline.h"
#include "base/timers.h"
#include "map/map.h"
#include "traffic/arrivals.h"
#include "traffic/by_square.h"
#include "traffic/census.h"
#include "traffic/usual_drivers.h"
#include "traffic/usual_setting.h"

namespace kestrel::traffic {

// What the matcher could make of a fix.
enum class Worth : uint8_t {
  // It is a repeat, fits no road or no way from the fix before, or is too vague.
  kNone,
  // It starts a track.
  kFirst,
  // Its driver's fixes keep coming too far apart to follow. They show jams, but no ordinary speeds.
  kSparse,
  // It follows on from the fix before, but its car is parked or has long stood.
  kStill,
  kFollowed,
};

// A place is a Square, and what lies within two squares of it is nearby.
//
// 1. A driver counts for a place at the time of its newest fix that moved along a road nearby, and no later than that
//    fix was first received.
// 2. The place's quorum is a quarter of the drivers that it usually has under way at once, and at least three.
// 3. "Usually" is the median for that half hour over the last seven days, or a number that the operator sets.
// 4. The place's age is how far back one must go to count a quorum of different drivers, and to find that quarter
//    under way at once.
//
// Each fix counts at its own time, so neither the lifetimes of ids, nor the cuts of batches, nor lateness change the
// drivers of any minute. Only a declared backfill counts for nothing. The median cannot judge a crowd whose fixes come
// late, as it is missing from the latest minutes. So such a crowd is usual at once, unless it looks like a backfill
// beside a feed that goes on (see `find_usual`). What may have been one is not learned for good (UsualDrivers::settle).
//
// query/reply/citation.h has the fifth sentence. Use from one thread at a time. Keeps a copy of the map.
class Places {
 public:
  // An older jam or vendor's file is in no unmarked answer.
  static constexpr Duration kOldAfter = timers::kOldestSealed;

  // What query nodes need. A later owner goes on from it too, on any map.
  struct Times {
    // The newest time of any place, which is 0 before any has one.
    Stamp newest;
    // The entries are sorted by square.
    std::vector<SquareFeed> entries;
    // The longest that any jam has gone without a fix, but for those by which an entry is dated.
    int64_t jam_age_ms = 0;
    // Up to 0.8.0, seals had a place's usual fixes. Its entry then has one driver for every 30 of them a minute.
    bool counts_fixes = false;
  };

  // What else a later owner needs, to go on exactly as this one would.
  struct Memory {
    bool operator==(const Memory&) const = default;
    // Adds another region's memory to this one.
    void merge(const Memory& other);

    Census census;
    std::map<Square, UsualDrivers> usual;
    // In seconds of the cluster's time: the newest fix of the place's jam that has been unheard for longest.
    std::map<Square, int64_t> jam_heard;
    // How far most senders' clocks led the cluster's time after it last resumed.
    std::optional<int64_t> senders_lead_ms;
  };

  // What one region has heard near the places of another.
  struct News {
    Stamp made;
    Census census;
  };

  Places(map::Map map, RegionId region, const UsualSettings& settings = {});

  // Call these first, in this order. `made` is the time from which `pass_time` goes on.
  void restore(const Times& times, Stamp made);
  void restore(const Memory& memory);
  // All that it knows is from before every ingest node restarted. Each place's age is unknown until it has a quorum.
  void undate();
  // This is no part of the state.
  void set_timeline(Timeline timeline) { timeline_ = std::move(timeline); }
  const Timeline& timeline() const { return timeline_; }

  void pass_time(Stamp now);
  // Takes each fix once, in any order.
  void add(const Fix& fix, Moment received, Worth worth, UnderWay under_way);
  // Takes by how much a new fix's own time was ahead of the cluster's time when it came.
  void note_lead(int64_t senders_lead_ms);
  void add(const News& news);
  // Dates every place. The rest is as of the last call.
  void close_round();

  // Takes the squares that Expected::vendor_squares lists.
  void note_vendors(std::vector<Square> squares) { vendor_squares_ = std::move(squares); }
  // Whether a vendor dates it, or is about to. Its speeds must then owe nothing to old probes.
  bool is_left_to_vendor(Square square) const;

  // Whether fixes are coming in there, and are more than the remains of a feed that has failed.
  bool is_fed(Square square) const;
  // Whether it usually has several drivers, and is over a minute old.
  bool is_starved(Square square) const;
  // Whether it usually has several drivers, and they had ceased to move well before a fix of that age.
  bool was_still(Square square, int64_t fix_age_s) const;
  // How far behind its feed is, if it is starved, and else 0.
  int64_t lag_s(Square square) const;
  // Whether it would not be starved but for a lag of that much.
  bool keeps_pace(Square square, int64_t lag_s) const;
  // Whether its feed keeps coming, however late, and has got well beyond a fix of that age.
  bool goes_on_after(Square square, int64_t fix_age_s) const;
  // Whether a fix of that age may be too old for an unmarked answer, if the calendar was slow.
  bool may_be_old(int64_t age_s) const;
  // Whether a jam there must go, if its newest fix is that old. One that may stay is never in an unmarked answer for
  // over ten minutes, provided that `note_jams` hears of it.
  bool has_outlived(Square square, int64_t jam_age_s) const;
  // Takes the places with a queue whose fixes keep coming, though they are that late.
  void note_late_queues(std::set<Square> squares) { late_queues_ = std::move(squares); }
  // Takes the greatest such age in each place with a jam.
  void note_jams(const std::map<Square, int64_t>& ages_s);
  // What an earlier owner noted, or else the most that it can be.
  int64_t jam_age_s(Square square) const;

  Times times() const;
  Memory memory() const;
  std::map<RegionId, News> news() const;

  void serialize(auto& serializer) {
    file_reports();
    for (auto& [square, place] : places_) {
      serializer(place.settled, place.usual, place.can_starve, place.minutes, place.time, place.undated, place.fed);
    }
    serializer(census_, jam_heard_, heard_, now_, forgotten_until_, newest_, senders_lead_ms_, senders_leads_ms_);
    serializer(fix_rate_);
    if (serializer.is_loading()) has_learned_earlier_ = false;
  }

 private:
  // What the earlier of the open minutes add to the settled ones.
  struct Earlier {
    UsualDrivers usual;
    uint32_t most_overdue = 0;
    uint32_t late_drivers = 0;
  };

  struct Usual {
    // The second includes the crowds that only age a place, and do not let it starve.
    uint32_t sure = 0;
    uint32_t drivers = 0;
    uint32_t minutes = 0;
  };

  // Times are seconds of the cluster's time.
  struct Place {
    std::optional<uint32_t> set_drivers;
    // The other regions with a place nearby.
    std::vector<RegionId> neighbours;
    // This covers the minutes to which no late fix can add any more.
    UsualDrivers settled;
    // This follows from the rest.
    Earlier earlier;
    // These two take all minutes into account.
    uint32_t usual = 0;
    uint32_t minutes = 0;
    std::optional<int64_t> time;
    bool undated = false;
    // Whether it has several drivers without the crowd with which it began, which only ages it.
    bool can_starve = false;
    int64_t fed = 0;
  };

  // Fixes come from all over the region. They wait in these lists, and are filed by square many at a time.
  struct Sighted {
    static constexpr int64_t kOnlyHeard = INT64_MIN;

    Square square;
    int64_t sighting = kOnlyHeard;
  };
  struct Ticked {
    Square square;
    uint32_t name = 0;
    int32_t tick = 0;
  };

  // How often this region's drivers send. It is measured only while a place has UsualDrivers::old_fixes.
  struct FixRate {
    bool is_wanted = false;
    int64_t fixes = 0;
    int64_t under_way_ms = 0;
  };

  int64_t now() const { return to_ms(now_) / 1000; }
  // Fixes can still add to the open minutes. Nearly all add to the recent ones, so only those are read in every round.
  int64_t first_open_minute() const;
  int64_t first_recent_minute() const;
  void note_change_at(int64_t tick);
  void learn_earlier_minutes();
  const Place& place_at(Square square) const;
  std::vector<const SquareCensus*> census_of(std::span<const Square> squares) const;
  BySquare<DriversByTick> ticks_in(int64_t first_minute, int64_t minutes) const;
  // The most that a jam of that age may have, if the calendar was slow.
  int64_t doubted_s(int64_t jam_age_s) const;
  int64_t date_of_old_jam(Square square) const;
  void note_senders_lead();
  void convert_old_fixes();
  Arrivals arrivals_in(std::span<const Square> squares);
  DriversByTick ticks_without(const LateCrowd& crowd, std::span<const Square> squares, int64_t first_minute,
                              int64_t minutes) const;
  Earlier learn_earlier(const Place& place, const DriversByTick& under_way) const;
  Usual learn_recent(const Place& place, const Earlier& earlier, const DriversByTick& under_way) const;
  Usual find_usual(std::span<const Square> near, const DriversByTick& under_way, const Place& place);
  void file_reports();
  void count_sightings();
  std::optional<int64_t> last_quorum(std::span<const SquareCensus* const> census, const DriversByTick& under_way,
                                     uint32_t usual) const;
  std::set<Square> squares_heard_late();
  void date(Square square, const BySquare<DriversByTick>& ticks, const std::set<Square>& heard_late, Place& place);

  map::Map map_;
  RegionId region_;
  // This region's name in a census.
  uint32_t counter_;
  // These are the places that have a road of the region, in order.
  BySquare<Place> places_;
  BySquare<SquareCensus> census_;
  std::map<Square, int64_t> jam_heard_;
  std::vector<Square> vendor_squares_;
  std::set<Square> late_queues_;
  // The squares that have had a fix in this round, with the sightings that the census has yet to take.
  BySquare<std::vector<int64_t>> heard_;
  std::vector<Sighted> sighted_;
  std::vector<Ticked> ticked_;

  Timeline timeline_;
  // After a restart, the calendar alone tells for how long the cluster was down, and senders' clocks are a second
  // witness. This is the greatest median of their leads in any round since, and those are the leads in this round.
  std::optional<int64_t> senders_lead_ms_;
  std::vector<int64_t> senders_leads_ms_;

  FixRate fix_rate_;
  bool has_learned_earlier_ = false;
  // These follow from the census. They are found when first needed, and dropped before it changes.
  BySquare<std::shared_ptr<const Arrivals>> arrivals_;

  Stamp now_;
  // The census lacks sightings up to this second that an earlier owner had.
  int64_t forgotten_until_ = 0;
  Stamp newest_;
};

}  // namespace kestrel::traffic
