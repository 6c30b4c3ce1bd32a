#include "traffic/estimate/road.h"

#include <bit>
#include <cmath>
#include <cstring>

#include "base/hot_path.h"
#include "traffic/sparse_array.h"

namespace kestrel::traffic {
namespace {

constexpr float kPacePriorWeight = 0.65F;
constexpr float kSignalPriorWeight = 2;
constexpr float kWaitPriorWeight = 10;
// A learned week is a better guess than free flow, and so counts for this many times as much.
constexpr float kLearnedPaceSay = 1.5F;

// Every estimate reads all roads, so four are worked on at once.
constexpr size_t kLanes = 4;
using Floats = float __attribute__((vector_size(kLanes * sizeof(float))));
using Wholes = int32_t __attribute__((vector_size(kLanes * sizeof(int32_t))));
using Block = std::array<Floats, kLanes>;

// By quarters of a km/h, within which the code never changes.
constexpr auto kSpeeds = [] {
  std::array<map::Speed, 1024> speeds;
  for (size_t at = 0; at < speeds.size(); ++at) speeds[at] = map::Speed::from_kmh(static_cast<double>(at) / 4);
  return speeds;
}();
// By code.
constexpr auto kMetresPerSecond = [] {
  std::array<float, 256> speeds{};
  for (size_t at = 0; at < speeds.size(); ++at) speeds[at] = metres_per_second({static_cast<uint8_t>(at)});
  return speeds;
}();
constexpr std::array<history::Going, kBlockItems> kFreeFlow{};

Floats in_lanes(auto value_at) { return Floats{value_at(0), value_at(1), value_at(2), value_at(3)}; }
Floats greater(Floats a, Floats b) { return a > b ? a : b; }

// Rounds down to between 0 and `most`.
Wholes whole(Floats values, float most) {
  values = greater(values, Floats{});
  return __builtin_convertvector(values < most ? values : Floats{} + most, Wholes);
}

Block transposed(const Block& rows) {
  const auto low = [](Floats a, Floats b) { return __builtin_shufflevector(a, b, 0, 4, 1, 5); };
  const auto high = [](Floats a, Floats b) { return __builtin_shufflevector(a, b, 2, 6, 3, 7); };
  const auto mixed = [&](const Block& in) {
    return Block{low(in[0], in[2]), high(in[0], in[2]), low(in[1], in[3]), high(in[1], in[3])};
  };
  return mixed(mixed(rows));
}

Floats joined(Tally one, Tally other) { return Floats{one.sum, one.weight, other.sum, other.weight}; }

void part(Floats both, Tally& one, Tally& other) {
  one = {both[0], both[1]};
  other = {both[2], both[3]};
}

template <typename Number>
Number prior_wait_s(bool is_learned, Number usual_s, Number zone_share, Number free_flow_s) {
  return is_learned ? usual_s : zone_share * free_flow_s;
}

// One run of a zone's roads.
class RoadPass {
 public:
  RoadPass(std::span<Road> roads, uint32_t first, const Expected& expected, Zones::Zone& zone, Estimate& out)
      : roads_(roads),
        usual_(expected.roads.empty() ? kFreeFlow.data() : &expected.roads[first]),
        is_learned_(!expected.roads.empty() && expected.is_learned),
        zone_(zone),
        speeds_(&out.speeds[first]),
        waits_(&out.waits[first]),
        evidence_(&out.evidence[first]) {}

  // In one loop, four divisions would wait for each other with too much between them for the processor to look ahead.
  void run() const {
    std::array<Means, kBlockItems / kLanes> means;
    Sums sums;
    for (size_t group = 0; group < kRoadGroups; ++group) sums[group] = joined(zone_.lone[group], zone_.evidence[group]);
    size_t first = 0;
    for (; first + kLanes <= roads_.size(); first += kLanes) means[first / kLanes] = estimate(first, kLanes, sums);
    if (first < roads_.size()) means[first / kLanes] = estimate(first, roads_.size() - first, sums);
    publish(means);
    for (size_t group = 0; group < kRoadGroups; ++group) part(sums[group], zone_.lone[group], zone_.evidence[group]);
  }

 private:
  // The zone's lone driving, and its evidence.
  using Sums = std::array<Floats, kRoadGroups>;
  struct Means {
    Floats length_m, pace, moving_s, wait_s, weight;
  };

  // Spare lanes repeat the last road.
  Means estimate(size_t first, size_t count, Sums& sums) const {
    const auto at = [=](size_t lane) { return first + std::min(lane, count - 1); };
    const auto of_roads = [&](auto get) { return in_lanes([&](size_t lane) { return get(roads_[at(lane)]); }); };
    const auto of_usual = [&](float history::Going::* field) {
      return in_lanes([&](size_t lane) { return usual_[at(lane)].*field; });
    };
    Block tallies;
    for (size_t lane = 0; lane < kLanes; ++lane) tallies[lane] = joined(roads_[at(lane)].pace, roads_[at(lane)].wait_s);
    tallies = transposed(tallies);
    BasicTally<Floats> pace{tallies[0], tallies[1]}, wait_s{tallies[2], tallies[3]};
    const Floats length_m = of_roads([](const Road& road) { return road.length_m; });
    const Floats free_flow_s =
        length_m / of_roads([](const Road& road) { return kMetresPerSecond[road.free_flow.code]; });
    const Floats driven_s = pace.weight * free_flow_s;
    const Floats alone_s = pace.weight <= Road::kFewCars ? driven_s : Floats{};
    pace.fade(pace_kept_);
    wait_s.fade(wait_kept_);

    const Floats zone_pace = of_roads([this](const Road& road) { return zone_.pace[road.group]; });
    const Floats zone_share = of_roads([this](const Road& road) { return zone_.wait_share[road.group]; });
    const Floats wait_prior_weight = of_roads([](const Road& road) { return road.wait_prior_weight(); });
    const Floats usual_pace = of_usual(&history::Going::pace);
    // However busy a segment is, it is one sample of its zone.
    const Floats scale = 1 / (pace.weight + prior_weight_);
    const Floats mean_pace = (pace.sum + zone_pace * usual_pace * prior_weight_) * scale;
    const Floats mean_wait_s = wait_s.mean_with(
        prior_wait_s(is_learned_, of_usual(&history::Going::wait_s), zone_share, free_flow_s), wait_prior_weight);

    tallies = transposed({pace.sum, pace.weight, wait_s.sum, wait_s.weight});
    const Block samples = transposed({alone_s, driven_s, pace.sum * scale / usual_pace, pace.weight * scale});
#pragma GCC unroll 4
    for (size_t lane = 0; lane < kLanes && lane < count; ++lane) {
      Road& road = roads_[first + lane];
      sums[road.group] += samples[lane];
      part(tallies[lane], road.pace, road.wait_s);
    }
    return {length_m, mean_pace, mean_pace * free_flow_s, mean_wait_s, pace.weight};
  }

  void publish(std::span<const Means> means) const {
    std::array<int32_t, kBlockItems> wait_s, quarter_kmh, evidence, expected_1024ths;
    for (size_t first = 0; first < roads_.size(); first += kLanes) {
      const auto store = [first](Wholes values, auto& column) { std::memcpy(&column[first], &values, sizeof values); };
      const Means& mean = means[first / kLanes];
      // A wait has whole seconds and no sign, so the rest of it is spread over the road.
      const Wholes seconds = whole(mean.wait_s + 0.5F, map::Wait::kMaxSeconds);
      const Floats rest_s = mean.wait_s - __builtin_convertvector(seconds, Floats);
      const Floats kmh = 3.6F * mean.length_m / greater(mean.moving_s + rest_s, mean.moving_s / 2);
      store(seconds, wait_s);
      store(whole(kmh * 4, kSpeeds.size() - 1), quarter_kmh);
      store(whole(mean.weight * Road::kEvidencePerWeight, Road::kMostEvidence), evidence);
      store(whole(mean.pace * 1024, UINT16_MAX), expected_1024ths);
    }
    for (size_t at = 0; at < roads_.size(); ++at) {
      roads_[at].expected_1024ths = expected_1024ths[at];
      age(roads_[at]);
      speeds_[at] = kSpeeds[quarter_kmh[at]];
      waits_[at].seconds = wait_s[at];
      evidence_[at] = evidence[at];
    }
  }

  void age(Road& road) const {
    if (road.jammed != 0) --road.jammed;
    // Two products scale all four bytes.
    constexpr uint32_t kEven = 0x00ff00ff;
    auto bytes = std::array{road.driver_weights, road.claims};
    const auto old = std::bit_cast<uint32_t>(bytes);
    bytes = std::bit_cast<decltype(bytes)>(((old & kEven) * kept_256ths_ >> 8 & kEven) |
                                           ((old >> 8 & kEven) * kept_256ths_ & ~kEven));
    road.driver_weights = bytes[0];
    road.claims = bytes[1];
  }

  std::span<Road> roads_;
  const history::Going* usual_;
  bool is_learned_;
  Zones::Zone& zone_;
  map::Speed* speeds_;
  map::Wait* waits_;
  uint8_t* evidence_;
  float prior_weight_ = kPacePriorWeight * (is_learned_ ? kLearnedPaceSay : 1);
  float pace_kept_ = std::exp(-zone_.faded_s / Road::kPaceMemoryS);
  float wait_kept_ = std::exp(-zone_.faded_s / Road::kWaitMemoryS);
  uint32_t kept_256ths_ = static_cast<uint32_t>(pace_kept_ * 256);
};

}  // namespace

float Road::wait_prior_weight() const {
  static constexpr std::array kBySignal{kWaitPriorWeight, kSignalPriorWeight};
  return kBySignal[signal ? 1 : 0];
}

float Road::mean_wait_s(const Zones::Zone& zone, history::Going usual, bool is_learned) const {
  return wait_s.mean_with(prior_wait_s(is_learned, usual.wait_s, zone.wait_share[group], free_flow_s()),
                          wait_prior_weight());
}

KESTREL_HOT_PATH void estimate_roads(std::span<Road> roads, uint32_t first, const Expected& expected, Zones::Zone& zone,
                                     Estimate& out) {
  RoadPass{roads, first, expected, zone, out}.run();
}

}  // namespace kestrel::traffic
