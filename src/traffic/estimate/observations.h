// What the matcher tells the estimator. A pace is a time divided by the free-flow time: 1 is free flow, 4 a jam.
#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "map/map.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

// Slower than this is a crawl. Jams are told from ordinary congestion here.
constexpr float kCrawlPace = 3.2F;

// Unless a driver is in a jam, a longer stop at lights, or at any other junction, is its own business.
constexpr float kLongestRedS = Spell::kLongestRedS;
constexpr float kLongestGiveWayS = 15;

// Tells the drivers on one road apart.
using DriverTag = uint16_t;

// One driver's way along a segment, or along part of it.
struct Passage {
  SegmentId segment;
  float driven_m = 0;
  float moving_s = 0;
  float stood_s = 0;
  // What the router charges for the turn by which the driver left.
  float turn_s = 0;
  // How long ago it ended.
  float age_s = 0;
  // From 0 to 1, lower where GPS is poor.
  float trust = 1;
  DriverTag driver = 0;
  // The time between the driver's last two fixes.
  uint8_t leg_s = 0;
  // Whether it ends at the segment's head.
  bool left : 1 = false;
  // Whether the driver was surely in a jam on the way.
  bool was_held_up : 1 = false;
  // Whether it has only ever crawled, though far. That teaches the week, and is otherwise left to the jams.
  bool is_crawler : 1 = false;
};

// What a driver who is going slowly has done since its previous report.
struct Hold {
  SegmentId segment;
  float to_head_m = 0;
  // Unlike a tag, this tells all of a region's drivers apart.
  uint32_t driver = 0;
  float seconds = 0;
  // Negative where GPS error seems to move the car back.
  float gained_m = 0;
  // This counts from when the car first slowed.
  float lasted_s = 0;
  float age_s = 0;
  // How old it was when the cluster got it.
  float late_s = 0;
  // From 0 to 1: how sure it is that the car is creeping now, and that it has moved up since it first slowed.
  float creeping = 0;
  float moved_up = 0;
  float error_m = 0;
  // False for a car that has been no faster than a taxi rank ever since it was first heard.
  bool drove_in = false;
  // Whether it has gained more than GPS error explains since it last had. If not, it is still where it was then.
  bool has_moved = false;
  // Whether this is the first report since it slowed.
  bool is_first = false;
  // Whether its fixes have no speed, and are too poor to show more than that it stays where it is.
  bool is_blind = false;
  // Whether it is further from the road than GPS error explains.
  bool is_off_road = false;
  // Whether it has driven so far like that, that the road may not be where the map has it.
  bool drove_off_road = false;
  // Whether only a repeated place shows it, with no speed, or with that of a wait at lights.
  bool is_repeat = false;
  // Leg explains this distance.
  float left_m = 0;
  // What its device's own clock says now, in Unix seconds. 0 if unknown.
  int64_t device_now_s = 0;
};

// A driver is heard again after too long a time to follow its way, as after a tunnel.
struct Gap {
  // The segment is not valid if another owner last heard the driver.
  map::Position from;
  map::Position to;
  uint32_t driver = 0;
  float seconds = 0;
  // These are as in a Hold.
  float age_s = 0;
  float late_s = 0;
  float error_m = 0;
  // This is the speed that was reported at its end, or negative if that is unknown.
  float to_m_s = -1;
  // This time is by the driver's own clock.
  int64_t until_unix_ms = 0;
  // Whether a gap came before it too.
  bool is_usual = false;
  // Whether the sender's clock has jumped, or the whole feed was silent there meanwhile. Then nobody could be heard to
  // get past, and the time may not have passed at all.
  bool is_blind = false;
  // Whether the car stood at either end, and so was not driving into a tunnel or out of one.
  bool stood = false;
  // Whether only a change of owner has broken a standing car's track. That matters only if it is blind.
  bool is_short = false;
  // Whether the driver's fixes before it were about as late, so that this is a lag and no backlog.
  bool was_as_late = false;
};

// The first place that this owner has for a driver, or the first after too long for a gap. It has no start or length.
struct FirstFix : Gap {};

// A driver who was under way has not been heard for minutes.
struct Vanished {
  map::Position position;
  uint32_t driver = 0;
  // This is the age of the driver's last fix.
  float age_s = 0;
};

// A driver who was going slowly has speeded up.
struct Getaway {
  uint32_t driver = 0;
  float age_s = 0;
  // False while it may only be moving up.
  bool is_certain = true;
};

// A driver has gone from one end of a segment to the other, or freely along part of a long one.
struct Pass {
  bool is_partial() const { return partial_m > 0; }
  // Whether a partial one went through a stretch, with room for GPS error. Its ends count from the segment's head.
  bool has_covered(float from_m, float until_m) const {
    constexpr float kRoomM = 25;
    return to_head_m + partial_m > from_m + kRoomM && to_head_m < until_m - kRoomM;
  }

  SegmentId segment;
  uint32_t driver = 0;
  float seconds = 0;
  // How long ago it ended.
  float age_s = 0;
  // False where GPS is so poor that the driver may have been in the next street, or its track began on the segment.
  bool is_certain = true;
  // A motorway, a trunk road, or a link of one.
  bool is_on_highway = false;
  // How far to the left of the road its fixes were on average, and their error.
  float left_m = 0;
  float error_m = 1;
  // Whether one of its fixes lies on the segment. If none does, its way there is only the likeliest.
  bool has_fix = false;
  // For a partial one, these are how far it went and where it ended. It may have begun before the segment.
  float partial_m = 0;
  float to_head_m = 0;
};

// The time that a car has lost against free flow over its last 200 to 250 m.
struct Loss {
  // A smaller loss is reported only to take back a larger one.
  static constexpr float kListedS = 20;
  static constexpr float kSlowPace = 2;

  // Only of a car that is slow.
  map::Position position;
  uint32_t driver = 0;
  float lost_s = 0;
  float age_s = 0;
  // Whether the car is slow at that place. That is not reported if it has yet to drive, is off the road, or has poor
  // GPS.
  bool is_slow = false;
  // Whether its track began less than 200 m ago, so that an earlier one may have measured more.
  bool is_partial = false;
  // Whether its track began so late that the car may already have been held up, and driven past.
  bool began_held = false;
  // Leg explains this distance.
  float left_m = 0;
};

struct Observations {
  void clear() {
    passages.clear();
    passes.clear();
    held.clear();
    losses.clear();
    vanished.clear();
    first_fixes.clear();
  }

  std::vector<Passage> passages;
  // These come from drivers who are under way.
  std::vector<Pass> passes;
  // These come from drivers who have slowed, until they get away. Each driver's are in order.
  std::vector<std::variant<Hold, Pass, Getaway, Gap>> held;
  std::vector<Loss> losses;
  std::vector<Vanished> vanished;
  std::vector<FirstFix> first_fixes;
};

}  // namespace kestrel::traffic
