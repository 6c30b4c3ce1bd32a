#include "directions/steps.h"

#include <algorithm>
#include <optional>

#include "map/geometry.h"
#include "map/hours/timed_rules.h"

namespace kestrel::directions {
namespace {

using map::Segment;

// A bend of less than this is straight on.
constexpr double kStraightDegrees = 20;
// A sharper bend is announced even where the name stays.
constexpr double kTurnDegrees = 50;
// A ramp is said to lead towards a road that starts within this.
constexpr double kTowardsM = 2000;

struct Maneuver {
  std::string_view type;
  std::string_view modifier;
  int exit = 0;
};

int bearing_at(const map::Map& map, SegmentId segment, uint16_t offset) {
  return static_cast<int>(std::lround(map::pose_at(map, {segment, offset}).heading)) % 360;
}

double bend_between(const map::Map& map, SegmentId from, SegmentId onto) {
  return std::remainder(bearing_at(map, onto, 0) - bearing_at(map, from, map::Position::kEnd), 360.0);
}

map::Signs signs_of(const map::Map& map, const Drive& drive) { return map.signs(map.segment(drive.segment).road); }
std::string_view name_of(const map::Map& map, const Drive& drive) { return signs_of(map, drive).name; }
std::string_view destinations_of(const map::Map& map, const Drive& drive) {
  return signs_of(map, drive).destinations[map.segment(drive.segment).has(Segment::kReversed) ? 1 : 0];
}

// `degrees` is positive to the right.
std::string_view modifier_for(double degrees) {
  const bool right = degrees > 0;
  if (std::abs(degrees) < kStraightDegrees) return "straight";
  if (std::abs(degrees) < kTurnDegrees) return right ? "slight right" : "slight left";
  if (std::abs(degrees) < 125) return right ? "right" : "left";
  if (std::abs(degrees) < 170) return right ? "sharp right" : "sharp left";
  return "uturn";
}

// The roads that a driver could take at the end of a segment, apart from turning round.
std::vector<SegmentId> choices_after(const map::Map& map, SegmentId from) {
  std::vector<SegmentId> choices;
  for (const map::Turn& turn : map.turns(from)) {
    if (map.segment(turn.to).road != map.segment(from).road) choices.push_back(turn.to);
  }
  return choices;
}

// The time tells whether such hours hold under the answer's weights, so every node says the same whatever its clock.
bool is_walked_for_now(const map::Map& map, const Drive& drive) {
  constexpr double kRounding = 1.1;
  return map::has_hours_for_walking(map, drive.segment) && drive.driving_ms > 0 &&
         drive.length_m * 3600 / drive.driving_ms < map::kPushingSpeed.kmh() * kRounding;
}

std::string_view mode_on(const map::Map& map, const Drive& drive) {
  if (map.segment(drive.segment).road_class == map::RoadClass::kFerry) return "ferry";
  const ProfileRow& row = row_of(map.profile_of(drive.segment));
  const bool is_pushed = row.can_be_pushed() && (map.is_walked(drive.segment) || is_walked_for_now(map, drive));
  return is_pushed ? "pushing bike" : *row.osrm_names.begin();
}

// Counts the exits of the roundabout that leg[first] enters, up to the one taken. A way that can only be walked, such
// as an entrance, counts only if it is taken.
int roundabout_exit(const map::Map& map, const Leg& leg, size_t first) {
  const auto is_round = [&](SegmentId id) { return map.segment(id).has(Segment::kRoundabout); };
  const auto is_exit = [&](SegmentId id) { return !is_round(id) && !map.is_walked(id); };
  int exit = 0;
  for (size_t at = first; at < leg.size() && is_round(leg[at].segment); ++at) {
    const bool leaves = at + 1 < leg.size() && !is_round(leg[at + 1].segment);
    if (leaves || std::ranges::any_of(choices_after(map, leg[at].segment), is_exit)) ++exit;
  }
  return std::max(exit, 1);
}

// What a driver needs in order to join a fast road, or to take the right one of several.
std::optional<Maneuver> choice_onto(const map::Map& map, const Drive& last, const Drive& next) {
  const Segment& from = map.segment(last.segment);
  const Segment& onto = map.segment(next.segment);
  const auto bend = [&](SegmentId id) { return bend_between(map, last.segment, id); };
  const double degrees = bend(next.segment);
  const std::string_view modifier = modifier_for(degrees);
  const bool gentle = std::abs(degrees) < kTurnDegrees;
  const std::string_view name = name_of(map, next);
  std::vector<SegmentId> others = choices_after(map, last.segment);
  std::erase_if(others, [&](SegmentId id) { return map.original_of(id) == map.original_of(next.segment); });

  const auto is_fast = [](const Segment& segment) { return segment.road_class <= map::RoadClass::kTrunk; };
  const auto is_joined = [&](SegmentId id) { return is_fast(map.segment(id)) && !map.segment(id).has(Segment::kLink); };
  const auto is_fast_branch = [&](SegmentId id) {
    return is_fast(map.segment(id)) && std::abs(bend(id)) < kTurnDegrees;
  };
  const bool ramp_forks =
      from.has(Segment::kLink) && is_fast_branch(next.segment) && std::ranges::any_of(others, is_fast_branch);
  if (from.has(Segment::kLink) && is_joined(next.segment) && !ramp_forks) {
    const bool flows = gentle || onto.road_class == map::RoadClass::kMotorway;
    if (!flows || std::ranges::any_of(others, is_joined)) return Maneuver{"turn", modifier};
    // A ramp from the right bends to the right as it joins, and the driver then moves left.
    return Maneuver{"merge",
                    (degrees == 0 ? !map.drives_on_left(next.segment) : degrees > 0) ? "slight left" : "slight right"};
  }
  if (others.empty()) return std::nullopt;

  const SegmentId rival = std::ranges::min(others, {}, [&](SegmentId id) { return std::abs(bend(id)); });
  const auto has_branch = [&](double least, double most) {
    return std::ranges::any_of(others, [&](SegmentId id) { return bend(id) > least && bend(id) < most; });
  };
  const bool is_middle = 2 * std::abs(degrees) < std::abs(bend(rival)) && has_branch(-kTurnDegrees, degrees) &&
                         has_branch(degrees, kTurnDegrees);
  const std::string_view side = is_middle ? "straight" : degrees > bend(rival) ? "slight right" : "slight left";
  if (onto.has(Segment::kLink) && !from.has(Segment::kLink))
    return Maneuver{is_fast(from) ? "off ramp" : is_fast(onto) ? "on ramp" : "turn", gentle ? side : modifier};
  if (!gentle) return Maneuver{name != name_of(map, last) || name.empty() ? "turn" : "continue", modifier};
  const Segment& other = map.segment(rival);
  const bool alike = other.road_class <= onto.road_class && other.has(Segment::kLink) == onto.has(Segment::kLink);
  if (ramp_forks || (alike && std::abs(bend(rival)) < std::abs(degrees) + kStraightDegrees))
    return Maneuver{"fork", side};

  // Nothing else tells that a road with no name is not the one that the driver is following.
  const auto goes_on = [&](SegmentId id) {
    const Segment& onward = map.segment(id);
    return (onward.road_class == from.road_class && from.road_class < onto.road_class) ||
           (!name_of(map, last).empty() && map.signs(onward.road).name == name_of(map, last));
  };
  if (!name.empty() || std::ranges::none_of(others, goes_on)) return std::nullopt;
  return Maneuver{"turn", std::abs(bend(rival)) < kTurnDegrees ? side : modifier};
}

// What to tell a driver on reaching leg[at], if anything.
std::optional<Maneuver> maneuver_onto(const map::Map& map, const Leg& leg, size_t at) {
  const Segment& from = map.segment(leg[at - 1].segment);
  const Segment& onto = map.segment(leg[at].segment);
  const std::string_view modifier = modifier_for(bend_between(map, leg[at - 1].segment, leg[at].segment));
  const bool renamed = name_of(map, leg[at - 1]) != name_of(map, leg[at]);

  if (onto.has(Segment::kRoundabout) != from.has(Segment::kRoundabout)) {
    if (from.has(Segment::kRoundabout)) return Maneuver{"exit roundabout", modifier};
    return Maneuver{"roundabout", modifier, roundabout_exit(map, leg, at)};
  }
  std::optional<Maneuver> new_mode;
  if (mode_on(map, leg[at - 1]) != mode_on(map, leg[at])) new_mode = {"notification", modifier};
  if (onto.has(Segment::kRoundabout)) return new_mode;
  if (from.road == onto.road && from.has(Segment::kReversed) != onto.has(Segment::kReversed)) {
    return Maneuver{"continue", "uturn"};
  }
  if (new_mode && (from.road_class == map::RoadClass::kFerry || onto.road_class == map::RoadClass::kFerry))
    return new_mode;
  if (const std::optional<Maneuver> choice = choice_onto(map, leg[at - 1], leg[at])) return choice;
  if (renamed && !name_of(map, leg[at]).empty()) return Maneuver{"new name", modifier};
  return new_mode;
}

// The first signs ahead on a road without a name, or else the road that it leads to.
std::string destinations_ahead(const map::Map& map, std::span<const Drive> ahead) {
  double gone_m = 0;
  for (const Drive& drive : ahead) {
    if (const std::string_view places = destinations_of(map, drive); !places.empty()) return std::string{places};
    if (const map::Signs signs = signs_of(map, drive); !signs.name.empty()) {
      const std::string_view number = signs.ref.substr(0, signs.ref.find(';'));
      if (signs.name == signs.ref) return std::string{number};
      return number.empty() ? std::string{signs.name} : fmt::format("{}: {}", number, signs.name);
    }
    gone_m += drive.length_m;
    if (gone_m > kTowardsM) break;
  }
  return {};
}

// `ahead` starts with the road that the driver is told to take.
void name_road(const map::Map& map, std::span<const Drive> ahead, v1::Step& step) {
  const map::Signs signs = signs_of(map, ahead.front());
  step.set_name(std::string{signs.name});
  step.set_ref(std::string{signs.ref});
  if (step.type() == "arrive") return;
  const bool parts = step.type() == "off ramp" || step.type() == "fork";
  if (parts) step.set_exits(std::string{signs.exits});
  const bool is_ramp = parts || map.segment(ahead.front().segment).has(Segment::kLink);
  step.set_destinations(is_ramp && signs.name.empty() ? destinations_ahead(map, ahead)
                                                      : std::string{destinations_of(map, ahead.front())});
}

// Entering a roundabout is told with the road that leaves it, and with its own name if it has one.
void name_roundabout(const map::Map& map, const Drive& last, std::span<const Drive> ahead, v1::Step& step) {
  const auto is_round = [&](const Drive& drive) { return map.segment(drive.segment).has(Segment::kRoundabout); };
  name_road(map, {std::find_if_not(ahead.begin(), ahead.end() - 1, is_round), ahead.end()}, step);
  const map::Signs own = signs_of(map, ahead.front());
  if (own.name == own.ref || own.name == step.name() || own.name == name_of(map, last)) return;
  step.set_type("rotary");
  step.set_rotary_name(std::string{own.name});
}

// Makes the step for the drives from `first` up to `end`. The arrival has none.
Step step_of(const map::Map& map, std::span<const Drive> leg, size_t first, size_t end, const Maneuver& maneuver) {
  const auto bearing = [&](const Drive& drive, const Piece& piece, uint16_t offset) {
    if (piece.from == piece.to) return bearing_at(map, drive.segment, offset);
    return static_cast<int>(std::lround(heading_between(piece.from, piece.to))) % 360;
  };
  const std::span<const Drive> drives = leg.subspan(first, end - first);
  const std::span<const Drive> ahead = leg.subspan(std::min(first, leg.size() - 1));
  Step step{.line = drives.empty() ? std::vector{leg.back().pieces.back().to} : line_of(drives)};
  v1::Step& words = step.words;
  words.set_type(std::string{maneuver.type});
  words.set_modifier(std::string{maneuver.modifier});
  words.set_exit(maneuver.exit);
  words.set_lon(step.line.front().lon());
  words.set_lat(step.line.front().lat());
  if (first > 0) words.set_bearing_before(bearing(leg[first - 1], leg[first - 1].pieces.back(), map::Position::kEnd));
  if (!drives.empty()) words.set_bearing_after(bearing(drives[0], drives[0].pieces[0], 0));
  double length_m = 0;
  for (const Drive& drive : drives) {
    words.set_duration_ms(words.duration_ms() + drive.driving_ms + drive.turn_ms);
    length_m += drive.length_m;
  }
  words.set_distance_m(std::round(length_m * 100) / 100);
  words.set_mode(std::string{mode_on(map, ahead[0])});
  words.set_driving_side(map.drives_on_left(ahead[0].segment) ? "left" : "right");
  maneuver.type == "roundabout" ? name_roundabout(map, leg[first - 1], ahead, words) : name_road(map, ahead, words);
  return step;
}

}  // namespace

std::vector<Step> steps_of(const map::Map& map, const Leg& leg) {
  std::vector<Step> steps;
  size_t first = 0;
  Maneuver maneuver{"depart"};
  for (size_t at = 1; at <= leg.size(); ++at) {
    const std::optional<Maneuver> next = at < leg.size() ? maneuver_onto(map, leg, at) : Maneuver{"arrive"};
    if (next) steps.push_back(step_of(map, leg, std::exchange(first, at), at, std::exchange(maneuver, *next)));
  }
  steps.push_back(step_of(map, leg, first, first, maneuver));
  return steps;
}

void add_steps(const map::Map& map, v1::RouteResponse& route) {
  auto wire = route.mutable_legs()->begin();
  for (const Leg& leg : legs_of(map, route)) {
    for (auto& [words, line] : steps_of(map, leg)) {
      words.set_polyline(map::encode_polyline(line));
      *wire->add_steps() = std::move(words);
    }
    ++wire;
  }
}

std::string summary_of(const map::Map& map, const Leg& leg) {
  std::vector<std::pair<std::string_view, double>> names;
  for (const Drive& drive : leg) {
    const std::string_view name = name_of(map, drive);
    if (name.empty()) continue;
    auto known = std::ranges::find(names, name, &decltype(names)::value_type::first);
    if (known == names.end()) known = names.emplace(names.end(), name, 0);
    known->second += drive.length_m;
  }
  while (names.size() > 2) names.erase(std::ranges::min_element(names, {}, &decltype(names)::value_type::second));
  std::string summary;
  for (const auto& [name, length_m] : names) summary.append(summary.empty() ? "" : ", ").append(name);
  return summary;
}

}  // namespace kestrel::directions
