// What is known of the drivers who are held up. It is all that a region's next owner needs to keep its jams.
#pragma once

#include <algorithm>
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
  bool outruns_a_rank() const { return gained_m > kRankSpeed * spent_s; }
  bool is_parked() const { return heard - (moved_up < 1 ? since : moved) > 2 * 3600; }
  // Whether its car has been silent for too long to count. The spell goes on if the car is heard there again.
  bool has_lapsed() const { return !got_away && silent_s > kStandsS; }
  // How far behind its fixes are, if they keep coming so: its sender is slow, or its clock is.
  int32_t lag_s() const { return received - first_received >= 20 && received - heard > 15 ? received - heard : 0; }
  // For how long after its latest report the next may still come.
  int32_t awaited_s() const { return longest_pause_s + kKeepsComingS; }
  // When it was first slow on one of its marks. The first is made some time after that.
  int32_t began(const Mark& mark) const {
    return &mark == &marks.front() && mark.since - since <= 2 * kUnreportedS ? std::min(mark.since, since) : mark.since;
  }
  void shift(int32_t seconds) {
    for (int32_t* time : {&since, &heard, &moved, &first_received, &received, &passable}) *time += seconds;
    if (overtakers != 0) overtaken += seconds;
    if (device_zero_s != 0) device_zero_s -= seconds;
    for (Mark& mark : marks) {
      mark.since += seconds;
      mark.until += seconds;
    }
  }
  void serialize(auto& serializer) {
    serializer(driver, since, heard, moved, first_received, received, passable, silent_s, spent_s, gained_m, creeping,
               moved_up, overtakers, overtaker, overtaken, overtaking_s, lead, error_m, longest_pause_s, drove_in,
               is_pulling_away, got_away, is_off_road, crossed_gap, marks, device_zero_s);
  }

  // How long evidence stands if nothing contradicts it.
  static constexpr int32_t kStandsS = 300;
  // A feed that has been silent for so much longer than ever before has ended.
  static constexpr int32_t kKeepsComingS = 45;
  // A longer stop is no wait at a light.
  static constexpr int32_t kLongestRedS = 100;
  // A car may be held up for this long before it is reported.
  static constexpr int32_t kUnreportedS = 8;
  // The taxis at a rank move up no faster, in m/s.
  static constexpr float kRankSpeed = 0.4F;

  uint32_t driver = 0;
  int32_t since = 0;
  int32_t heard = 0;
  // When it last gained more than GPS error explains.
  int32_t moved = 0;
  // When the cluster got its first report, and its latest.
  int32_t first_received = 0;
  int32_t received = 0;
  // Those who came before this time cannot be shown to have got past it.
  int32_t passable = 0;
  // For how long the feed has gone on without it.
  float silent_s = 0;
  // The time spent and the distance gained, in sums that fade.
  float spent_s = 0;
  float gained_m = 0;
  // Hold explains these two values.
  float creeping = 0;
  float moved_up = 0;
  // How many drivers have got past it, and when the latest did and its tag. One who keeps coming back counts once.
  uint16_t overtakers = 0;
  uint16_t overtaker = 0;
  int32_t overtaken = 0;
  // The time from the first of them to the latest.
  int32_t overtaking_s = 0;
  // How far those who got through lately outnumbered those held up, where it was last slow.
  uint8_t lead = 0;
  uint8_t error_m = 0;
  // The longest time between the receipts of two of its reports.
  uint8_t longest_pause_s = 0;
  bool drove_in = false;
  // Whether it has been fast since it was last heard, though not yet for long enough to have got away.
  bool is_pulling_away = false;
  bool got_away = false;
  // Whether it was last heard further from the road than GPS error explains, as in a car park, or likely on a ramp.
  bool is_off_road = false;
  // Whether part of it was a way on which its car could not be heard.
  bool crossed_gap = false;
  // The last is where the driver was last slow.
  boost::container::small_vector<Mark, 3> marks;
  // What its device's own clock said at time 0, in Unix seconds: the least that any report implies. 0 if unknown.
  int64_t device_zero_s = 0;
};

// Marks stay in order of time, with one for each segment.
inline void add_mark(Spell& spell, Spell::Mark mark) {
  const auto found = std::ranges::find(spell.marks, mark.index, &Spell::Mark::index);
  if (found != spell.marks.end()) {
    mark = {mark.index, std::min(mark.from, found->from), std::max(mark.to, found->to),
            std::min(mark.since, found->since), std::max(mark.until, found->until)};
    spell.marks.erase(found);
  }
  spell.marks.insert(std::ranges::upper_bound(spell.marks, mark.until, {}, &Spell::Mark::until), mark);
}

// A spell that is over. Its fixes say nothing new if they are sent again.
struct EndedSpell {
  auto operator<=>(const EndedSpell&) const = default;

  uint32_t driver = 0;
  int32_t since = 0;
  int32_t until = 0;
};

// Who has got through one segment, not counting those who were in a queue there.
struct Gate {
  struct Passer {
    bool operator==(const Passer&) const = default;

    int32_t entered = kNever;
    uint16_t driver = 0;
    uint16_t took_s = 0;
  };
  static constexpr int32_t kNever = -1'000'000;
  // The time over which `earlier` fades.
  static constexpr float kEarlierS = 400;
  static constexpr uint8_t kOvertakingPassers = 3;
  bool operator==(const Gate&) const = default;
  void shift(int32_t seconds) {
    counted += seconds;
    for (Passer& passer : passers) {
      if (passer.entered != kNever) passer.entered += seconds;
    }
  }

  // The latest two who surely did, the later one first.
  std::array<Passer, 2> passers;
  // How far passers have lately outnumbered those held up.
  uint8_t lead = 0;
  // It is kOvertakingPassers when one has got past a held car, and one less with each further passer.
  uint8_t overtaking = 0;
  // Whether the latest who drove through freely kept to the line that the map has for the road.
  bool is_line_driven = false;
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

// What a segment's speed does not tell of its jam, as in Jams::Jammed.
struct SavedJam {
  bool operator==(const SavedJam&) const = default;

  uint32_t index = 0;
  float delay_s = 0;
  float worst_pace = 0;
  float lasted_s = 0;
};

// A car that has lost time, as in JamFloor::Car. Its places are offsets on its segment, as in a map::Position.
struct DelayedCar {
  bool operator==(const DelayedCar&) const = default;

  uint32_t driver = 0;
  uint32_t index = 0;
  uint16_t offset = 0;
  uint16_t since_offset = 0;
  int32_t lost_s = 0;
  // Each of these times is so many seconds ago. The last is negative if nobody has passed the car.
  int32_t heard_s = 0;
  int32_t since_s = 0;
  int32_t passed_s = -1;
};

// A car that has long been silent in a tunnel. It has no name.
struct AwaitedCar {
  bool operator==(const AwaitedCar&) const = default;

  // The tunnel's first segment.
  uint32_t index = 0;
  int32_t heard = 0;
  // How long the last car to come out took, or 0.
  int32_t crossing_s = 0;
  // Whether a car behind it fell silent on the open road at about that time.
  bool is_cut_off = false;
};

}  // namespace kestrel::traffic
