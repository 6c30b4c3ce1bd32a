#include "traffic/match/silent_lines.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "map/geometry.h"

namespace kestrel::traffic {
namespace {

// A car is in line with another within this distance, if it faces much the same way and is not far to the side.
constexpr float kLineM = 300;
constexpr float kSameWayCosine = 0.7F;
constexpr float kAsideM = 15;
constexpr float kAsidePerM = 0.25F;
constexpr float kCarM = 4;
// A few cars may park behind one another by chance.
constexpr int kJoiners = 4;
constexpr int kJoinersPerPassed = 2;
// A car may have rolled on this far after its last fix.
constexpr float kUnheardM = 8;
// One that was last heard this near a tunnel may be in it.
constexpr float kMouthM = 60;
// Six lanes hold about so many cars in this length. More phones than that are a crowd.
constexpr float kStretchM = 10;
constexpr size_t kMostInStretch = 8;

// Cars are sorted into bands of latitude, and from west to east within each.
constexpr auto kBandUnits = static_cast<int32_t>(kLineM / kMetresPerUnit);
using Key = std::pair<int32_t, int64_t>;

struct Placed : SilentCar {
  Key key() const { return {place.y / kBandUnits, place.x}; }

  Coordinate place;
  match::Vec direction;
  // How many it stands for.
  float count = 1;
  // Whether a later car has got as far.
  bool is_passed = false;
};

bool leads_underground(const PieceGraph& graph, Spot spot, float metres) {
  const Piece piece = graph[spot.piece];
  if (graph.map().segment(piece.segment).has(map::Segment::kTunnel)) return true;
  // The least bounds the search where pieces are tiny.
  const float left_m = metres - std::max(piece.length_m - spot.along_m, kAsideM);
  for (uint32_t choice = 0; left_m > 0 && choice < piece.next_count; ++choice) {
    if (leads_underground(graph, {piece.next(choice), 0}, left_m)) return true;
  }
  return false;
}

// Cars are compared in pairs, so a few of a crowd stand for all of it. They are spread evenly from its first to its
// last.
std::vector<Placed> place_sample(const PieceGraph& graph, std::span<const SilentCar> silent) {
  const auto stretch_of = [](const SilentCar& car) {
    return std::pair{car.spot.piece, static_cast<int>(car.spot.along_m / kStretchM)};
  };
  std::vector<SilentCar> all{silent.begin(), silent.end()};
  std::ranges::sort(all, {},
                    [&](const SilentCar& car) { return std::tuple{stretch_of(car), car.silent_s, car.driver}; });
  std::vector<Placed> cars;
  for (auto first = all.begin(); first != all.end();) {
    const std::span together{first, std::ranges::upper_bound(first, all.end(), stretch_of(*first), {}, stretch_of)};
    const size_t taken = std::min(together.size(), kMostInStretch);
    for (size_t i = 0; i < taken; ++i) {
      const SilentCar& car = together[i == 0 ? 0 : i * (together.size() - 1) / (taken - 1)];
      cars.push_back({car, map::pose_at(graph.map(), graph.position_of(car.spot)).place,
                      graph[car.spot.piece].direction(),
                      static_cast<float>(together.size()) / static_cast<float>(taken)});
    }
    first += std::ssize(together);
  }
  std::ranges::sort(cars, {}, [](const Placed& car) { return std::pair{car.key(), car.driver}; });
  return cars;
}

// The sorted cars. When a stadium's phones fall silent, each has thousands near it, but few that came later than it.
struct Lines {
  static constexpr size_t kBlock = 32;

  explicit Lines(std::vector<Placed> sorted) : cars(std::move(sorted)) {
    for (size_t index = 0; index < cars.size(); ++index) {
      if (index % kBlock == 0) least_silent_s.push_back(cars[index].silent_s);
      least_silent_s.back() = std::min(least_silent_s.back(), cars[index].silent_s);
    }
  }

  // Calls `take` with each car that is in line with one and has been silent for less than `under_s`, and with how far
  // behind that it is, until `take` returns true. It looks only so far to the east and west.
  bool any_in_line(const Placed& car, float under_s, float within_m, const auto& take) const {
    const match::Frame frame{car.place, match::Frame::metres_per_x_at(car.place)};
    const auto reach = static_cast<int64_t>(within_m / frame.metres_per_x());
    const auto [own_band, x] = car.key();
    for (const int32_t band : {own_band - 1, own_band, own_band + 1}) {
      size_t index = std::ranges::lower_bound(cars, Key{band, x - reach}, {}, &Placed::key) - cars.begin();
      for (; index < cars.size() && cars[index].key() <= Key{band, x + reach}; ++index) {
        if (least_silent_s[index / kBlock] >= under_s) {
          index += kBlock - 1 - index % kBlock;
          continue;
        }
        const Placed& other = cars[index];
        if (other.silent_s >= under_s || other.direction.dot(car.direction) < kSameWayCosine) continue;
        const match::Vec apart = frame.to_metres(other.place);
        const float behind_m = -apart.dot(car.direction);
        const float aside_m = (apart + car.direction * behind_m).length();
        const bool is_in_line = std::abs(behind_m) <= kLineM && aside_m <= kAsideM + kAsidePerM * std::abs(behind_m);
        if (is_in_line && take(other, behind_m)) return true;
      }
    }
    return false;
  }

  // In a crowd, the nearest few nearly always settle it.
  bool has_in_line(const Placed& car, float under_s, const auto& is_wanted) const {
    return any_in_line(car, under_s, kStretchM, is_wanted) || any_in_line(car, under_s, kLineM, is_wanted);
  }

  std::vector<Placed> cars;
  // This has the shortest silence in each block of cars, so that a search can skip the block.
  std::vector<float> least_silent_s;
};

// Two lanes fill side by side, so a car that came at much the same time does not count.
bool has_been_passed(const Placed& car, const Lines& lines) {
  const auto is_as_far = [](const Placed&, float behind_m) { return behind_m < kCarM; };
  return lines.has_in_line(car, car.silent_s - SilentCar::kLeastS, is_as_far);
}

// How much of a car's silence the others bear out. Each that was passed shows that silence here means a phone going
// off, as at a drop-off. It may return 0 for anything under `wanted_s`.
float borne_out_s(const Placed& car, const Lines& lines, float wanted_s) {
  constexpr float kRoundingS = 0.01F;
  const float late_enough_s = car.silent_s + SilentCar::kLeastS - wanted_s + kRoundingS;
  if (car.is_passed || !lines.has_in_line(car, late_enough_s, [](const Placed&, float) { return true; })) return 0;
  float joiners = 0;
  float least_silent_s = car.silent_s;
  lines.any_in_line(car, std::numeric_limits<float>::infinity(), kLineM, [&](const Placed& other, float behind_m) {
    const int each = other.is_passed ? -kJoinersPerPassed : int{other.silent_s < car.silent_s && behind_m >= kCarM};
    joiners += static_cast<float>(each) * other.count;
    least_silent_s = std::min(least_silent_s, other.silent_s);
    return false;
  });
  return joiners < kJoiners ? 0 : car.silent_s - least_silent_s + SilentCar::kLeastS;
}

// The times count from its last fix.
Hold hold_of(const PieceGraph& graph, const SilentCar& car, float from_s, float until_s) {
  return {.segment = graph[car.spot.piece].segment,
          .to_head_m = graph.to_head_m(car.spot),
          .driver = car.driver,
          .seconds = until_s - from_s,
          .lasted_s = until_s,
          .age_s = car.silent_s - until_s,
          .error_m = kUnheardM,
          .drove_in = true};
}

}  // namespace

Observations SilentLines::review(std::span<const SilentCar> silent) {
  Lines lines{place_sample(graph_, silent)};
  for (Placed& car : lines.cars) car.is_passed = has_been_passed(car, lines);

  // A shorter halt is measured by the car's own track when it moves again.
  constexpr float kFollowedS = match::kLongestMoveMs / 1000.F;
  Observations out;
  const std::unordered_map<uint32_t, float> before = std::exchange(reported_s_, {});
  for (const SilentCar& car : silent) {
    const auto known = before.find(car.driver);
    if (known != before.end() && car.silent_s > kFollowedS) reported_s_.insert(*known);
  }
  for (const Placed& car : lines.cars) {
    if (car.silent_s <= kFollowedS) continue;
    const auto known = before.find(car.driver);
    const float reported_s = known == before.end() ? 0 : known->second;
    const float wanted_s = std::max(reported_s, kFollowedS) + 1;
    const float stood_s = borne_out_s(car, lines, wanted_s);
    if (stood_s < wanted_s || leads_underground(graph_, car.spot, kMouthM)) continue;
    reported_s_[car.driver] = stood_s;
    // Those who have passed since it halted count against it.
    if (reported_s == 0) out.held.emplace_back(hold_of(graph_, car, 0, 0));
    out.held.emplace_back(hold_of(graph_, car, reported_s, stood_s));
  }
  return out;
}

}  // namespace kestrel::traffic
