// Who has lately moved in each square, by the fixes' own times. Adding and merging commute, and merging twice changes
// nothing. So batches, owners, regions and maps may contribute in any order.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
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
  // A count's name has one of these bits if its fixes came over 30 s after they were taken, or far too late to make
  // a place fresh. Up to 0.10.0 they marked new drivers' counts, which do no harm when they are read in this way.
  static constexpr uint32_t kLate = 1U << 31;
  static constexpr uint32_t kOverdue = 1;
  static constexpr int64_t kLateAfterS = 30;
  // This leaves a sender a minute beyond the ten after which it should declare a backfill.
  static constexpr int64_t kOverdueAfterS = 11 * 60;
  // Such a name also tells how many slots after its tick the fixes came. A slot is half a minute.
  static constexpr int64_t kTicksPerSlot = 3;
  static constexpr int64_t kSlotsPerMinute = 2;
  bool operator==(const SquareCensus&) const = default;

  // The name of a count of fixes that came at that time. `counter` is the name of prompt ones.
  static uint32_t name_of(uint32_t counter, int64_t tick, int64_t came_ms, int64_t late_ms);
  // It is 0 for prompt fixes, and for counts that were named by 0.11.0 or earlier.
  static int64_t late_slots_in(uint32_t name);

  static int64_t sighting_of(DriverHash driver, int64_t second) {
    return (second << kTagBits) + static_cast<int64_t>(mix64(driver) >> (64 - kTagBits));
  }
  // Takes them in any order.
  void sight(std::vector<int64_t> more);
  void count_under_way(int32_t tick, uint32_t name) {
    const bool is_latest = !under_way.empty() && under_way.rbegin()->first == std::pair{tick, name};
    ++(is_latest ? under_way.rbegin()->second : under_way[{tick, name}]);
  }
  // Returns the earliest tick whose count rose, or INT32_MAX.
  int32_t merge(const SquareCensus& other);
  // Also drops the sightings that no count can need.
  void forget_before(int64_t second, int64_t tick);
  void serialize(auto& serializer) { serializer(sightings, under_way); }

  // Ascending. Each is a second above a driver's tag.
  std::vector<int64_t> sightings;
  // By tick, and by the name of who counted: one region of one map.
  boost::container::flat_map<std::pair<int32_t, uint32_t>, uint32_t> under_way;
};

// A time for which a fix shows that its driver was under way, and which no other fix has shown.
struct UnderWay {
  int32_t lasted_ms = 0;
  int32_t ended_after_fix_ms = 0;
};

// A census is indexed by the squares' keys.
using Census = std::unordered_map<uint32_t, SquareCensus>;

void merge(const Census& from, Census& into);

// The latest second since which so many different drivers have been sighted in those squares.
std::optional<int64_t> time_of_quorum(std::span<const SquareCensus* const> squares, uint32_t quorum);

// The drivers under way in some squares, at each tick of some minutes and of the one after them.
class DriversByTick {
 public:
  using IsLeftOut = std::function<bool(int32_t tick, uint32_t name)>;

  DriversByTick() = default;
  DriversByTick(const SquareCensus& square, int64_t first_minute, size_t minutes, const IsLeftOut& is_left_out = {});

  // Takes other squares in the same minutes.
  void add(const DriversByTick& other);
  // A minute's drivers are the most that were under way throughout 60 s that began in it. This is empty if there are no
  // drivers at all.
  std::vector<uint32_t> by_minute() const;
  // The same, and also without the fixes that came late.
  std::vector<MinuteDrivers> by_minute_and_lateness() const;
  // The most drivers at any tick of which `is_much` are overdue.
  uint32_t most_overdue() const;
  // The mean of the drivers at those ticks, and at those of which over half came late. Each tick weighs as much as it
  // has drivers, so neither a few slow clocks nor a short burst moves it far.
  uint32_t late_drivers() const;
  // Counts the drivers with whom a feed began, and returns the most that were under way for half a minute. The feed
  // begins once it has `least_feed` drivers. It is 0 if that was before these minutes, or if fewer had been under way
  // for over a minute.
  uint32_t at_opening(uint32_t least_feed) const;
  // The latest of the first `ticks` at which so many were under way. A few drivers reach a brief peak by chance. So up
  // to kSample must have been for a minute, like the usual ones, unless there are twice as many.
  std::optional<int64_t> last_with(uint32_t drivers, int64_t ticks) const;
  // Whether some were under way in the minute before that tick, but at times fewer than that.
  bool had_fewer_before(uint32_t drivers, int64_t tick) const;

 private:
  uint32_t all_at(int64_t tick) const;

  // Each is empty in place of all zeros. The first includes the other two.
  std::vector<uint32_t> all_;
  std::vector<uint32_t> late_;
  std::vector<uint32_t> overdue_;
};

}  // namespace kestrel::traffic
