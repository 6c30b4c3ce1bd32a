// The times of a snapshot's places: their stored form, and the index by which answers are dated.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/prefetch.h"
#include "base/profile.h"
#include "base/square.h"
#include "snapshot/dates.h"

namespace kestrel::snapshot {

inline Profile profile_of(const pb::Seal& seal) { return static_cast<Profile>(seal.profile()); }

// Both go by square. A seal whose lists differ in length has no places. Those of 0.8.0 and earlier are undated,
// as their times may be those of a feed's last few cars.
std::vector<SquareFeed> places_of(const pb::Seal& seal);
void set_places(std::span<const SquareFeed> places, pb::Seal& seal);
void set_squares(const std::set<Square>& squares, google::protobuf::RepeatedField<uint32_t>& steps);
std::set<Square> squares_in(const google::protobuf::RepeatedField<uint32_t>& steps);

// Gives the seal that a region of another map starts from the places of the seals that it overlaps. Those
// of a seal from before the cluster's time `resumed` are undated.
void inherit_places(std::span<const pb::Seal* const> sources, pb::Seal& start, Stamp resumed = {});

// Whether a place with a feed of its own was starved or undated in the earlier of a region's seals, and no longer is.
bool has_feed_returned(const pb::Seal& earlier, const pb::Seal& later);

// The places that usually have a feed worth an operator's attention, and whose feed has stopped, collapsed or is late.
struct Famine {
  // Returns a text for an operator, which is empty if no place is starved.
  std::string describe() const;

  size_t places = 0;
  // The members from here on describe the starved place that is usually busiest.
  Coordinate centre;
  uint32_t usual_drivers = 0;
  int64_t silent_ms = 0;
};

// The places of one profile's regions. A square that several regions share has the time of an old jam in any of them,
// or else the newest time among those that usually hear much of it. Immutable, and safe to share between threads.
class PlaceIndex {
 public:
  struct Oldest {
    // Instant::max() if no point has a known time.
    Instant as_of = Instant::max();
    Coordinate point;
    // A point whose place has had no feed, or whose time is unknown.
    std::optional<Coordinate> unknown;
  };

  PlaceIndex() = default;
  // `fixes_as_of` is the earliest instant of each seal's `fixes_stamp_ms`, by the manifest's timeline.
  // If the seals are forecasts, they are of different times, and `live` has their regions' newest. A region that has
  // heard of a square since lacks that traffic, so its time there goes before any newer one of its neighbours.
  PlaceIndex(const pb::Manifest& manifest, std::span<const std::optional<Instant>> fixes_as_of,
             Profile profile = Profile::kCar, const pb::Manifest* live = nullptr);

  // Lets vendors' live speeds date the squares that have no old jam, that probes have not dated for ten minutes, and in
  // which no region keeps its probes' speeds. Each seal was made no sooner than its entry in `made`.
  void add_vendors(const pb::Manifest& manifest, std::span<const std::optional<Instant>> made, Profile profile);
  // Names those that date any of the points.
  void name_vendors(std::span<const Coordinate> points, v1::Snapshot& citation) const;
  bool has_vendors() const { return !vendors_.empty(); }

  // A place that a route only `passed` counts if it usually has a feed, or has an old jam. So an empty
  // country road does not.
  Oldest oldest_of(std::span<const Coordinate> points, std::span<const Coordinate> passed = {}) const;
  // Starts loading what that will read for a point.
  void expect(Coordinate point) const { prefetch(&slots_[home_slot(Square::at(point), slots_.size())]); }
  static size_t home_slot(Square square, size_t slots) { return uint64_t{square.key * 0x9E3779B1U} * slots >> 32; }
  // How far a point's place lies behind the newest, whether probes or a vendor date it. It is 0 if that is unknown.
  uint32_t lag_ms_at(Coordinate point) const;
  // Whether that is unknown. Any answer for such a point is degraded.
  bool is_undated(Coordinate point) const { return lag_ms_of(Square::at(point)) == kUndated; }
  // A place is stale if it usually has a feed, and clearly lags. This gives the oldest within that distance that lags
  // by over `lag_ms` and `counts`. Every place of a late region is stale, and every call asks.
  std::optional<Square> oldest_stale_near(Coordinate point, double distance_m, uint32_t lag_ms,
                                          const std::function<bool(Square)>& counts) const {
    return oldest_near(stale_, point, distance_m, lag_ms, counts);
  }
  // Likewise of those that usually have a feed and that a vendor dates, however little they lag.
  std::optional<Square> oldest_by_vendor_near(Coordinate point, double distance_m,
                                              const std::function<bool(Square)>& counts) const {
    return oldest_near(by_vendor_, point, distance_m, 0, counts);
  }
  // Likewise any one of those that usually have a feed and are of unknown age.
  std::optional<Square> undated_near(Coordinate point, double distance_m,
                                     const std::function<bool(Square)>& counts) const {
    return oldest_near(undated_, point, distance_m, 0, counts);
  }
  // Whether any of those three could find a place.
  bool has_stale() const { return !stale_.empty() || !by_vendor_.empty() || !undated_.empty(); }
  // One of the points with no road nearby that a week in use knows of. Empty too if some week does not list its places.
  std::optional<Coordinate> without_history(std::span<const Coordinate> points) const;
  const Famine& famine() const { return famine_; }
  // Whether there is a famine, or would be one after the longest period if no more fixes came.
  bool may_soon_starve() const { return may_soon_starve_; }

 private:
  static constexpr uint32_t kUndated = INT32_MAX;

  struct Slot {
    Square square;
    // Behind `newest_`, up to 24 days.
    uint32_t lag_ms : 31 = kUndated;
    uint32_t is_busy : 1 = 0;
  };

  struct Stale {
    Square square;
    uint32_t lag_ms = 0;
  };

  // The key is the row, and within a row the oldest square comes first.
  using StaleRows = std::map<int32_t, std::vector<Stale>>;

  struct Vendor {
    // The oldest of those whose speeds are used there.
    Instant as_of = Instant::max();
    std::vector<std::string> names;
  };

  static uint32_t lag_behind(Instant newest, Instant as_of);
  static std::optional<Square> oldest_near(const StaleRows& places, Coordinate point, double distance_m,
                                           uint32_t lag_ms, const std::function<bool(Square)>& counts);
  uint32_t lag_ms_of(Square square) const;
  void list_stale();
  void list_history(const pb::Manifest& manifest, Profile profile);

  Timeline timeline_;
  // A hash table, at most half full.
  std::vector<Slot> slots_ = std::vector<Slot>(1);
  StaleRows stale_;
  StaleRows by_vendor_;
  StaleRows undated_;
  // The first of these counts only probes, and the second counts vendors too.
  Instant newest_ = Instant::min();
  Instant newest_of_all_ = Instant::min();
  Famine famine_;
  bool may_soon_starve_ = false;
  // The squares are in ascending order.
  std::vector<Square> with_old_jam_;
  std::vector<Square> with_history_;
  std::map<Square, Vendor> vendors_;
};

}  // namespace kestrel::snapshot
