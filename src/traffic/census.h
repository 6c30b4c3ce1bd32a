// Who has lately moved in each square, by the fixes' own times. Adding and merging commute, and merging twice changes
// nothing. So batches, owners, regions and maps may contribute in any order.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/square.h"
#include "traffic/fix.h"
#include "traffic/usual_drivers.h"

namespace kestrel::traffic {

// One square's part of a census. Times are Unix seconds.
struct SquareCensus {
  // Up to so many drivers are counted exactly. More are estimated from those with the highest tags, to about 18%.
  static constexpr size_t kSample = 32;
  static constexpr int kTagBits = 20;
  // The drivers under way are counted at each multiple of this, which is a tick.
  static constexpr int64_t kTickS = 10;
  // A later fix counts towards them as if it were this late.
  static constexpr int64_t kLatestS = 18 * 60;
  // Set in the name of a count of what drivers brought with them, as in UnderWay. That may be one upload, or the start
  // of a late feed.
  static constexpr uint32_t kHistory = 1;
  // Set in the name of a count of new drivers who came to a young place after its first quorum.
  static constexpr uint32_t kJoined = 1U << 31;
  bool operator==(const SquareCensus&) const = default;

  static int64_t sighting_of(DriverHash driver, int64_t second) {
    return (second << kTagBits) + static_cast<int64_t>(mix64(driver) >> (64 - kTagBits));
  }
  // Takes them in any order.
  void sight(std::vector<int64_t> more);
  void count_under_way(int32_t tick, uint32_t name) {
    const bool is_latest = !under_way.empty() && under_way.rbegin()->first == std::pair{tick, name};
    ++(is_latest ? under_way.rbegin()->second : under_way[{tick, name}]);
  }
  void merge(const SquareCensus& other);
  // Also drops the sightings that no count can need.
  void forget_before(int64_t second, int64_t tick);
  void keep(auto& keeper) { keeper(sightings, under_way); }

  // Ascending. Each is a second above a driver's tag.
  std::vector<int64_t> sightings;
  // By tick, and by the name of who counted: one region of one map.
  boost::container::flat_map<std::pair<int32_t, uint32_t>, uint32_t> under_way;
};

// A time for which a fix shows that its driver was under way, and which no other fix has shown.
struct UnderWay {
  int64_t lasted_ms : 24 = 0;
  int64_t ended_after_fix_ms : 31 = 0;
  // Whether the driver's fixes have been coming in time for under a minute. What is then over a minute old is history.
  bool is_new : 1 = false;
  // If so, for how long.
  uint8_t new_for_s = 0;
};

// By the squares' keys.
using Census = std::unordered_map<uint32_t, SquareCensus>;

void merge(const Census& from, Census& into);

// The latest second since which so many different drivers have been sighted in those squares.
std::optional<int64_t> time_of_quorum(std::span<const SquareCensus* const> squares, uint32_t quorum);

// The drivers under way in some squares, at each tick of some minutes and of the one after them.
class DriversByTick {
 public:
  DriversByTick() = default;
  DriversByTick(const SquareCensus& square, int64_t first_minute, size_t minutes);

  // Takes other squares in the same minutes.
  void add(const DriversByTick& other);
  // Empty if there are no drivers.
  std::vector<MinuteDrivers> by_minute() const;
  // Of the drivers with whom a feed began, the most that were under way for half a minute. It is 0 if the feed began
  // before these minutes, or was under `least_feed` until well after the tick of its first quorum.
  uint32_t at_opening(uint32_t least_feed, int64_t quorum_tick) const;
  // The latest of the first `ticks` at which so many were under way. A few drivers reach a brief peak by chance. So up
  // to kSample must have been for a minute, like the usual ones, unless there are twice as many.
  std::optional<int64_t> last_with(uint32_t drivers, int64_t ticks) const;
  // Whether some were under way in the minute before that tick, but at times fewer than that.
  bool had_fewer_before(uint32_t drivers, int64_t tick) const;

 private:
  uint32_t all_at(int64_t tick) const;

  // Each is empty in place of all zeros.
  std::vector<uint32_t> feed_;
  std::vector<uint32_t> history_;
  // These are in `feed_` too.
  std::vector<uint32_t> joined_;
};

}  // namespace kestrel::traffic
