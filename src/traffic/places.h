// How old the feed is in each place of a region. It does no I/O and reads no clock.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/square.h"
#include "base/timers.h"
#include "map/map.h"
#include "traffic/arrivals.h"
#include "traffic/by_square.h"
#include "traffic/census.h"
#include "traffic/usual_drivers.h"
#include "traffic/usual_fixes.h"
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
// query/reply/citation.h has the fifth sentence. Use from one thread at a time. Keeps a copy of the map.
class Places {
 public:
  // An older jam or vendor's file is in no unmarked answer.
  static constexpr Duration kOldAfter = timers::kOldestSealed;

  // What query nodes need. A later owner goes on from it too, on any map.
  struct Times {
    // The newest time of any place, by the calendar as it was then. It is 0 before any has one.
    int64_t newest_unix_ms = 0;
    // By square.
    std::vector<SquareFeed> entries;
    // The longest that any jam has gone without a fix, but for those by which an entry is dated.
    int64_t jam_age_ms = 0;
    // Only from a seal of 0.8.0 or earlier: the fixes that each square usually has in a minute.
    std::map<Square, int64_t> usual_fixes;
  };

  // The seconds by which the calendar has stepped forward, by the Unix second that it then showed.
  using Rises = std::map<int64_t, int64_t>;

  // What else a later owner needs, to go on exactly as this one would.
  struct Memory {
    bool operator==(const Memory&) const = default;
    // Adds another region's.
    void merge(const Memory& other);

    Census census;
    std::map<Square, UsualDrivers> usual;
    // In Unix seconds: the newest fix of the place's jam that has been unheard for longest.
    std::map<Square, int64_t> jam_heard;
    std::map<Square, Arrivals> arrivals;
    std::map<Square, UsualFixes> usual_fixes;
    Rises rises;
  };

  // What one region has heard near the places of another.
  struct News {
    int64_t unix_ms = 0;
    Census census;
  };

  Places(map::Map map, RegionId region, const UsualSettings& settings = {});

  // Call these first, in this order. `made_unix_ms` is the time from which `pass_time` goes on. With `undated`, the
  // calendar may have been set back since by any time, and otherwise by at most `set_back_ms`.
  void restore(const Times& times, int64_t made_unix_ms, bool undated = false, int64_t set_back_ms = 0);
  void restore(const Memory& memory);

  // A step back of the calendar makes nothing younger.
  void pass_time(int64_t now_unix_ms);
  // The calendar has stepped by this much, which is no time that has passed.
  void skip_time(int64_t step_ms);
  // It has stepped forward by this much, and may have been that slow before. So all that was heard until now counts as
  // that much older, though the jams' own clock has stood still.
  void note_rise(int64_t rise_ms);
  // Takes each fix once, in any order.
  void add(const Fix& fix, int64_t received_unix_ms, Worth worth, UnderWay under_way);
  void add(const News& news);
  // Dates every place. The rest is as of the last call.
  void close_round();

  // Takes Expected::vendor_squares.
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
  // Whether a jam there must go, if its newest fix is that old. One that may stay is never in an unmarked answer for
  // over ten minutes, provided that `note_jams` hears of it.
  bool has_outlived(Square square, int64_t jam_age_s) const;
  // Takes the greatest such age in each place with a jam.
  void note_jams(const std::map<Square, int64_t>& ages_s);
  // What an earlier owner noted, or else the most that it can be.
  int64_t jam_age_s(Square square) const;

  Times times() const;
  Memory memory() const;
  std::map<RegionId, News> news() const;

  void keep(auto& keeper) {
    file_reports();
    for (auto& [square, place] : places_) {
      keeper(place.settled, place.usual, place.can_starve, place.minutes, place.time, place.undated, place.fed);
      keeper(place.arrivals, place.usual_fixes);
    }
    keeper(awaits_fixes_, fixes_by_minute_);
    keeper(rises_);
    keeper(census_, jam_heard_, heard_, now_unix_ms_, forgotten_until_, doubts_sightings_, newest_, newest_unix_ms_);
  }

 private:
  // Times are Unix seconds.
  struct Place {
    bool is_young() const { return settled.minutes_learned == 0; }

    std::optional<uint32_t> set_drivers;
    // The other regions with a place nearby.
    std::vector<RegionId> neighbours;
    // Of the minutes to which no late fix can add any more.
    UsualDrivers settled;
    // With the later minutes too.
    uint32_t usual = 0;
    uint32_t minutes = 0;
    std::optional<int64_t> time;
    bool undated = false;
    // Whether it has several drivers without the crowd with which it began, which only ages it.
    bool can_starve = false;
    int64_t fed = 0;
    Arrivals arrivals;
    UsualFixes usual_fixes;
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

  int64_t now() const { return now_unix_ms_ / 1000; }
  int64_t first_open_minute() const;
  const Place& place_at(Square square) const;
  std::vector<const SquareCensus*> census_of(std::span<const Square> squares) const;
  BySquare<DriversByTick> open_ticks() const;
  uint32_t name_of_new(Square square, int64_t tick, int64_t received_s, int64_t new_for_s) const;
  int64_t with_rises_s(int64_t jam_age_s) const;
  void note_fixes(Square square, UsualFixes& usual) const;
  void find_usual(const DriversByTick& under_way, Place& place) const;
  void file_reports();
  void count_sightings();
  std::optional<int64_t> last_quorum(std::span<const SquareCensus* const> census, const DriversByTick& under_way,
                                     uint32_t usual) const;
  void date(Square square, const BySquare<DriversByTick>& ticks, Place& place);

  map::Map map_;
  RegionId region_;
  // This region's name in a census.
  uint32_t counter_;
  // Those with a road of the region, in order.
  BySquare<Place> places_;
  BySquare<SquareCensus> census_;
  std::map<Square, int64_t> jam_heard_;
  Rises rises_;
  std::vector<Square> vendor_squares_;
  // The squares that have had a fix in this round, with the sightings that the census has yet to take.
  BySquare<std::vector<int64_t>> heard_;
  std::vector<Sighted> sighted_;
  std::vector<Ticked> ticked_;
  // Fixes are counted only while some place has UsualFixes, by the minute in which they were taken.
  bool awaits_fixes_ = false;
  std::map<int64_t, BySquare<uint32_t>> fixes_by_minute_;

  int64_t now_unix_ms_ = 0;
  // The census lacks sightings up to this second that an earlier owner had.
  int64_t forgotten_until_ = 0;
  // In this round, other owners' sightings may be by a calendar that has been set back since.
  bool doubts_sightings_ = false;
  std::optional<int64_t> newest_;
  int64_t newest_unix_ms_ = 0;
};

}  // namespace kestrel::traffic
