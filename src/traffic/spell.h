// What is known of the drivers who are held up. It is all that a region's next owner needs to keep its jams.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <cstdint>

namespace kestrel::traffic {

// One driver's time from slowing down until getting away. Times are seconds on any one clock: in an Estimate, 0 is when
// that was made.
struct Spell {
  // The part of one segment on which the driver was slow.
  struct Mark {
    bool operator==(const Mark&) const = default;

    // Counted from the region's first segment.
    uint32_t index = 0;
    // Offsets, as in a map::Position.
    uint16_t from = 0;
    uint16_t to = 0;
    int32_t since = 0;
    int32_t until = 0;
  };
  bool operator==(const Spell&) const = default;
  // Whether others drive past it, so that it is at a kerb or a rank.
  bool is_aside() const { return overtakers >= 2; }
  bool is_parked() const { return heard - since > 2 * 3600 && moved_up < 1; }

  uint32_t driver = 0;
  int32_t since = 0;
  int32_t heard = 0;
  // When it last gained more than GPS error explains.
  int32_t moved = 0;
  // The time spent and the distance gained, in sums that fade.
  float spent_s = 0;
  float gained_m = 0;
  // As in a Hold.
  float creeping = 0;
  float moved_up = 0;
  // How many drivers have got past it, and when the latest did and its tag. One who keeps coming back counts once.
  uint16_t overtakers = 0;
  uint16_t overtaker = 0;
  int32_t overtaken = 0;
  // How far those who got through lately outnumbered those held up, where it was last slow.
  uint8_t lead = 0;
  uint8_t error_m = 0;
  bool drove_in = false;
  // Whether it has been fast since it was last heard, though not yet for long enough to have got away.
  bool is_pulling_away = false;
  bool got_away = false;
  // The last is where the driver was last slow.
  boost::container::small_vector<Mark, 3> marks;
};

// Who has got through one segment, not counting those who were in a queue there.
struct Gate {
  struct Passer {
    bool operator==(const Passer&) const = default;

    int32_t entered = kNever;
    uint16_t driver = 0;
    uint8_t took_s = 0;
    // Kept in the first only: how far passers have lately outnumbered those held up.
    uint8_t lead = 0;
  };
  static constexpr int32_t kNever = -1'000'000;
  bool operator==(const Gate&) const = default;

  // The latest two who surely did, the later one first.
  std::array<Passer, 2> passers;
  // As of the time `counted`: how many, in three counts that fade ever more slowly.
  int32_t counted = 0;
  float just_now = 0;
  float lately = 0;
  float earlier = 0;
};

struct SavedGate {
  bool operator==(const SavedGate&) const = default;

  uint32_t index = 0;
  Gate gate;
};

}  // namespace kestrel::traffic
