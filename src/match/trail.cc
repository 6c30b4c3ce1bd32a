#include "match/trail.h"

#include "map/geometry.h"
#include "map/lines.h"
#include "map/placing/hints.h"
#include "map/spare_turns.h"
#include "match/fifth_rule.h"
#include "match/follower.h"
#include "match/tidy.h"
#include "match/trail_memory.h"
#include "match/workspace.h"

namespace kestrel::match {
namespace {

constexpr Breadth kBreadth{.beam = 5, .pieces = 150, .long_gap_s = 0};

// So many pieces stay in a core's own cache. A kept piece that has left it takes as long to load as to cut anew.
constexpr size_t kMostTrailPieces = 2000;

// GPS error persists, so fixes tell more the further they are apart. Those that are kept get sparser with their age.
// Without headings it takes more.
constexpr size_t kMostFixes = 7;
constexpr size_t kMostBlindFixes = 10;
constexpr int64_t kOldestMs = 90'000;
constexpr int64_t kLeastTrailStepMs = 2500;
constexpr int64_t kStepPercentOfAge = 40;
constexpr int64_t kBlindStepPercentOfAge = 20;

// So few fixes settle a car with a heading and a GPS this good, unless another road costs less than this.
constexpr size_t kSettlingFixes = 3;
constexpr float kSettlingErrorM = 10;
constexpr float kSettledCost = 4;

// A car waits once it has stayed this near for this long, or nearer if its GPS is good. In a longer time between fixes
// it may have been anywhere.
constexpr double kWaitWithinM = 60;
constexpr double kWaitWithinErrors = 6;
constexpr double kLeastWaitWithinM = 24;
constexpr int64_t kArrivalMs = 30'000;

// A trail shows which way a car faces only if the other way costs this much more.
constexpr float kFacingCost = 0.1F;

// A memory puts no car further from its fix than the greater of these.
constexpr float kFurthestFromFixM = 100;
constexpr float kFurthestFromFixErrors = 6;

struct TrailWorkspace {
  explicit TrailWorkspace(const map::Map& map) : graph(map) { follower.keep_copies_in(&copies); }
  size_t pieces() const { return graph.size(); }

  PieceGraph graph;
  Follower follower{graph, kBreadth};
  EnteredCopies copies;
};

TrailWorkspace& trail_workspace(const map::Map& map) {
  TrailWorkspace& workspace = workspace_for<TrailWorkspace>(map);
  if (workspace.pieces() > kMostTrailPieces) workspace.graph.clear();
  return workspace;
}

// In whole steps of a hint's heading. The polynomial is within a step, and the same on every processor.
float heading_of(Vec direction) {
  const float east = std::abs(direction.x), north = std::abs(direction.y);
  const float slope = std::min(east, north) / std::max({east, north, 1e-6F});
  float degrees = slope * (45 + (1 - slope) * (14.02F + 3.8F * slope));
  degrees = east > north ? 90 - degrees : degrees;
  degrees = direction.y < 0 ? 180 - degrees : degrees;
  degrees = direction.x < 0 ? 360 - degrees : degrees;
  constexpr int kSteps = 360 / map::kHeadingStep;
  return static_cast<float>(static_cast<int>(degrees / map::kHeadingStep) % kSteps) * map::kHeadingStep;
}

bool is_under_way(const Fix& fix) { return fix.speed_m_s >= 0 && !is_standing(fix); }

// The last fix before the car came to where it is. A car that crawls, or drives to and fro, is not there yet. The last
// release took it to be, and so lost the way that it had come.
auto last_fix_away(std::span<const Fix> fixes, const map::SnapRule& rule) {
  double within_m = kWaitWithinM;
  if (rule.has_memories() && !fixes.empty() && fixes.back().accuracy_m >= 0) {
    float claims_m = 0;
    for (const Fix& fix : fixes) claims_m += Receiver::claim_of(fix);
    within_m = std::clamp<double>(kWaitWithinErrors * claims_m / fixes.size(), kLeastWaitWithinM, kWaitWithinM);
  }
  const auto drives = [&](const Fix& fix) { return rule.has_memories() && is_under_way(fix); };
  return std::find_if(fixes.rbegin(), fixes.rend(), [&](const Fix& fix) {
    // One speed alone may be an error.
    return (drives(fix) && &fix != fixes.data() && drives((&fix)[-1])) ||
           !is_within(fix.place, fixes.back().place, within_m);
  });
}

// A car that waits faces as it came. So the last fix is moved up to the start of a long wait, if there is one.
std::optional<std::vector<Fix>> without_wait(std::span<const Fix> fixes, const map::SnapRule& rule) {
  const auto away = last_fix_away(fixes, rule);
  if (away == fixes.rend() || fixes.back().unix_ms - away->unix_ms < 2 * kArrivalMs) return std::nullopt;
  const auto is_gap = [](const Fix& from, const Fix& to) { return to.unix_ms - from.unix_ms > kArrivalMs; };
  if (std::adjacent_find(away.base(), fixes.end(), is_gap) != fixes.end()) return std::nullopt;
  const auto rest = std::ranges::upper_bound(fixes, away->unix_ms + kArrivalMs, {}, &Fix::unix_ms);
  std::vector<Fix> kept{fixes.begin(), rest};
  kept.emplace_back(fixes.back()).unix_ms = rest->unix_ms;
  return kept;
}

std::vector<Fix> thinned(std::span<const Fix> fixes, size_t most, int64_t percent) {
  std::vector<Fix> kept;
  kept.reserve(most);
  for (auto fix = fixes.rbegin(); fix != fixes.rend() && kept.size() < most; ++fix) {
    if (!kept.empty()) {
      const int64_t step_ms = kept.back().unix_ms - fix->unix_ms;
      if (step_ms > kLongestMoveMs || kept.front().unix_ms - fix->unix_ms > kOldestMs) break;
      if (step_ms < kLeastTrailStepMs + (kept.front().unix_ms - kept.back().unix_ms) * percent / 100) continue;
    }
    kept.push_back(*fix);
  }
  std::ranges::reverse(kept);
  return kept;
}

std::vector<Fix> telling_fixes(std::span<const Fix> fixes) {
  const bool is_blind = std::ranges::all_of(fixes, [](const Fix& fix) { return fix.heading <= 0; });
  return is_blind ? thinned(fixes, kMostBlindFixes, kBlindStepPercentOfAge)
                  : thinned(fixes, kMostFixes, kStepPercentOfAge);
}

bool has_restricted_copy(const map::Map& map, SegmentId original) {
  const SegmentId next = map::zone_copies_of(map, original).last;
  return map.version() > 1 && map.segments().contains(next) && map.segment(next).has(map::Segment::kCopy);
}

// The filter's whole state is the trace and its copies, and it takes one fix at a time. Unless it may start
// anew, it passes over any run of fixes that no road leads to.
std::vector<Whereabouts> filtered(const map::Map& map, std::span<const Fix> fixes, bool may_start_anew = true,
                                  TrailMemory* memory = nullptr) {
  if (fixes.size() < 2) return {};
  auto& [graph, follower, copies] = trail_workspace(map);
  Trace trace;
  bool is_placed = false;
  for (const Fix& fix : fixes) {
    follower.set_looks_around(is_in_trail(fix.place, fixes.back().place) &&
                              (may_start_anew || trace.hypotheses().empty()));
    if (trace.is_news(fix)) is_placed = follower.follow(trace, fix).has_value();
  }
  if (memory != nullptr) memory->keep(graph, trace, copies);
  if (!is_placed) return {};
  std::vector<Whereabouts> places;
  places.reserve(trace.hypotheses().size());
  for (const Hypothesis& one : trace.hypotheses()) places.push_back(whereabouts_of(graph, one, copies[places.size()]));
  return places;
}

// Empty unless the last few fixes leave no doubt.
std::vector<Whereabouts> settled_by_last(const map::Map& map, std::span<const Fix> fixes, TrailMemory* memory) {
  if (fixes.size() <= kSettlingFixes) return {};
  const Fix& now = fixes.back();
  if (now.heading <= 0 || Receiver::claim_of(now) > kSettlingErrorM) return {};
  // Of a car that stands, the fixes that tell are those by which it came.
  const auto halted = std::find_if_not(fixes.rbegin(), fixes.rend(), is_standing).base();
  if (halted - fixes.begin() < 2) return {};
  const std::span came{fixes.begin(), std::min(halted + 1, fixes.end())};
  std::vector<Fix> last = thinned(came, kSettlingFixes, 0);
  if (now.unix_ms - last.back().unix_ms > 2 * kArrivalMs) return {};
  if (came.size() < fixes.size()) last.push_back(now);
  std::vector<Whereabouts> places = filtered(map, last, true, memory);
  // Earlier fixes do not tell whether a car is just before a junction or just beyond it.
  const auto is_rival = [&](const Whereabouts& one) {
    const map::Segment &best = map.segment(places.front().position.segment), &other = map.segment(one.position.segment);
    return &best != &other && one.cost < kSettledCost && (best.head == other.tail) == (best.tail == other.head);
  };
  if (std::ranges::any_of(places, is_rival)) places.clear();
  return places;
}

// Takes fixes whose wait has been shortened.
std::vector<Whereabouts> places_after(const map::Map& map, std::span<const Fix> fixes, const map::SnapRule& rule,
                                      TrailMemory* memory) {
  std::vector<Whereabouts> places;
  if (rule.has_memories()) places = settled_by_last(map, fixes, memory);
  if (places.empty()) places = filtered(map, telling_fixes(fixes), true, memory);
  return places;
}

// Nothing if no place is on that original. It is not valid if the likeliest there has entered no restriction.
std::optional<SegmentId> copy_on(SegmentId original, std::span<const Whereabouts> places) {
  const auto own = std::ranges::find(places, original, [](const Whereabouts& one) { return one.position.segment; });
  return own == places.end() ? std::nullopt : std::optional{own->copy};
}

// Takes a pin that pin_at has put at the places of these fixes.
map::Pin within_restriction(const map::Map& map, std::span<const Fix> fixes, std::span<const Whereabouts> places,
                            map::Pin pin) {
  SegmentId& road = pin.road.segment;
  if (pin.rule->version < 5 || !pin.heading || !road.valid() || !has_restricted_copy(map, road)) return pin;

  // A few fixes show best where a car is, but it takes all of them to show just how it came through a junction.
  const std::optional<std::vector<Fix>> shortened = without_wait(fixes, *pin.rule);
  std::vector<Fix> all = thinned(shortened ? *shortened : fixes, fixes.size(), 0);
  std::erase_if(all, [&](const Fix& fix) { return !is_in_trail(fix.place, fixes.back().place); });
  if (pin.rule->version == 5) {
    road = entered_by_fifth_rule(map, all, road);
    return pin;
  }
  std::optional<SegmentId> copy = copy_on(road, filtered(map, all));
  if (!copy) copy = copy_on(road, places);
  // A run of strays makes the filter start anew, and so lose what the car had entered.
  if (!copy || !copy->valid()) copy = copy_on(road, filtered(map, all, false));
  if (copy && copy->valid()) road = *copy;
  return pin;
}

// Moves a memory on to a fix. If its places are then that fix's, and rest on earlier fixes too, returns roughly how far
// the first is from it.
std::optional<float> step(const map::Map& map, TrailMemory& memory, Fix fix, const map::SnapRule& rule) {
  memory.choose_past(map, fix);
  int64_t elapsed_ms = fix.unix_ms - memory.unix_ms();
  const bool is_recent = memory.unix_ms() != 0 && std::abs(elapsed_ms) <= kLongestMoveMs;
  const bool is_near = is_recent && is_in_trail(memory.place(), fix.place);
  // A fix that comes late, or one that no car could have got to, must not cost the driver the memory.
  if (is_recent && (elapsed_ms < 0 || (elapsed_ms == 0 && fix.place != memory.place()))) {
    const std::optional<int64_t> before_ms = memory.time_before_late_fix(fix.unix_ms);
    if (!before_ms) return std::nullopt;
    elapsed_ms = fix.unix_ms - *before_ms;
    // The first late fix was passed over, so the time spans two steps.
    if (rule.version >= 7) memory.set_aside(fix.unix_ms, elapsed_ms / 2);
    memory.set_time(*before_ms);
  } else if (elapsed_ms < 0 && rule.version >= 7) {
    memory.set_aside(fix.unix_ms, 0);
  }
  memory.forget_late_fix();
  if (is_recent && !is_near && memory.pass_over()) return std::nullopt;
  if (!is_near || memory.unix_ms() == 0) memory.start_anew();

  auto& [graph, follower, copies] = trail_workspace(map);
  // The drivers of a Place seldom share a road, and so each uses the same few cache lines.
  graph.clear();
  if (elapsed_ms != 0) fix = memory.tidied(fix);
  Trace trace = memory.resume(graph, follower, copies);
  const bool has_past = !trace.hypotheses().empty();
  const EnteredCopies entered = copies;
  follower.set_looks_around(true);
  const bool is_news = elapsed_ms != 0 && trace.is_news(fix);
  const std::optional<Move> move = is_news ? follower.follow(trace, fix) : std::nullopt;
  memory.keep(graph, trace, copies);
  // A run of strays makes the filter start anew, and so lose what the car had entered.
  if (move && !move->path.is_known() && has_past) memory.enter(map, entered.front());
  if (!has_past || (is_news && !move)) return std::nullopt;
  const Spot spot = trace.hypotheses().front().spot;
  const Piece& piece = graph.at<true>(spot.piece);
  return (trace.motion().frame_at(fix.place).to_metres(piece.start) + piece.direction() * spot.along_m).length();
}

}  // namespace

bool is_within(Coordinate one, Coordinate other, double limit_m) {
  constexpr int32_t kFlatUpToY = 800'000'000;
  const int64_t most_units = std::abs(int64_t{one.x} - other.x) + std::abs(int64_t{one.y} - other.y);
  if (static_cast<double>(most_units) * kMetresPerUnit < limit_m) return true;
  const double flat_m = map::Ruler{one, other}.metres(one, other);
  const bool is_clear = std::abs(flat_m - limit_m) > 0.01 * limit_m && std::abs(one.y) < kFlatUpToY;
  return (is_clear ? flat_m : distance_m(one, other)) <= limit_m;
}

std::vector<Whereabouts> follow_trail(const map::Map& map, std::span<const Fix> fixes) {
  const std::optional<std::vector<Fix>> shortened = without_wait(fixes, map::kSnapRule);
  return places_after(map, shortened ? *shortened : fixes, map::kSnapRule, nullptr);
}

map::Pin pin_after(const map::Map& map, std::span<const Fix> fixes, map::Pin pin, TrailMemory* memory) {
  const std::optional<std::vector<Fix>> shortened = without_wait(fixes, *pin.rule);
  const std::vector<Whereabouts> places = places_after(map, shortened ? *shortened : fixes, *pin.rule, memory);
  pin = within_restriction(map, fixes, places, pin_at(map, places, pin));
  if (memory == nullptr || fixes.empty()) return pin;
  if (memory->unix_ms() == 0) {
    step(map, *memory, fixes.back(), *pin.rule);
    return pin;
  }
  for (const Fix& fix : fixes) memory->tidied(fix);
  if (shortened) memory->set_time(memory->unix_ms() + fixes.back().unix_ms - shortened->back().unix_ms);
  memory->enter(map, pin.road.segment);
  return pin;
}

map::Pin pin_after(const map::Map& map, TrailMemory& memory, Fix fix, map::Pin pin) {
  const std::optional<float> off_m = step(map, memory, fix, *pin.rule);
  if (!off_m) return pin;
  const std::span<const Whereabouts> places = memory.places();
  const float furthest_m = std::max(kFurthestFromFixM, kFurthestFromFixErrors * Receiver::claim_of(fix));
  if (*off_m > furthest_m / 2 && !is_within(map::place_at(map, places.front().position), fix.place, furthest_m))
    return pin;
  pin = pin_at(map, places, pin);
  if (const std::optional<SegmentId> copy = copy_on(pin.road.segment, places); pin.heading && copy && copy->valid())
    pin.road.segment = *copy;
  return pin;
}

map::Pin pin_at(const map::Map& map, std::span<const Whereabouts> places, map::Pin pin) {
  if (places.empty()) return pin;
  // Snapping knows when to take a car off roads that join no others.
  if (map.segment(places.front().position.segment).has(map::Segment::kIsland)) return pin;
  pin.road = places.front().position;
  const auto faces_back = [&](const Whereabouts& one) {
    return one.cost < kFacingCost && one.position.segment != pin.road.segment &&
           one.position.segment == map::opposite_of(map, pin.road.segment);
  };
  const bool is_exact = !pin.rule->has_memories();
  double heading = is_exact ? map::pose_at(map, pin.road).heading : heading_of(places.front().direction);
  if (std::ranges::any_of(places, faces_back)) {
    if (!pin.heading) return pin;
    if (heading_difference(heading, *pin.heading) > 90) {
      pin.road = map::turned_round(map, pin.road);
      heading = is_exact ? map::pose_at(map, pin.road).heading : heading_of(-places.front().direction);
    }
  }
  pin.heading = heading;
  return pin;
}

}  // namespace kestrel::match
