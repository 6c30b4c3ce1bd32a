#include "traffic/estimate/road.h"

#include <bit>
#include <cmath>
#include <cstring>
#include <ranges>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

constexpr float kPacePriorWeight = 0.65F;
constexpr float kSignalPriorWeight = 2;
constexpr float kWaitPriorWeight = 10;
// A learned week is a better guess than free flow, and so counts for this many times as much.
constexpr float kLearnedPaceSay = 1.5F;
// Beside two cars, a week or a vendor counts as at most so many times slower than they were. One device, which never
// has more than kOneDeviceWeight, brings none of that about.
constexpr float kSlowestPriorRatio = 2;
constexpr float kOneDeviceWeight = 1.1F;
// A vendor's jam makes any crawl credible on its road. For the roads around, that is at most so many times the usual.
constexpr float kSlowestVendorsSample = 2.5F;

// Every estimate reads all roads, so four are worked on at once.
constexpr size_t kRoadLanes = 4;
// Those that nobody has driven need no gathering, so more fit.
constexpr uint32_t kPresumedLanes = 8;
using Floats = float __attribute__((vector_size(kRoadLanes * sizeof(float))));
using Wholes = int32_t __attribute__((vector_size(kRoadLanes * sizeof(int32_t))));
using Block = std::array<Floats, kRoadLanes>;

// The index is the speed's code.
constexpr auto kMetresPerSecond = [] {
  std::array<float, 256> speeds{};
  for (size_t at = 0; at < speeds.size(); ++at) speeds[at] = metres_per_second({static_cast<uint8_t>(at)});
  return speeds;
}();
constexpr std::array kWaitPriorWeights{kWaitPriorWeight, kSignalPriorWeight};

Floats in_lanes(auto value_at) { return Floats{value_at(0), value_at(1), value_at(2), value_at(3)}; }
template <typename Number>
Number greater(Number a, Number b) {
  return a > b ? a : b;
}

int32_t truncated(float value) { return static_cast<int32_t>(value); }
Wholes truncated(Floats values) { return __builtin_convertvector(values, Wholes); }
float as_float(int32_t value) { return static_cast<float>(value); }
Floats as_float(Wholes values) { return __builtin_convertvector(values, Floats); }

float by_group(int32_t group, const Zones::Paces& values) {
  static_assert(kRoadGroups == 3);
  const auto [highways, main_roads, side_streets] = values;
  const float other = group == kMainRoads ? main_roads : side_streets;
  return group == kHighways ? highways : other;
}

// Rounds down to between 0 and `most`.
template <typename Number>
auto whole(Number values, float most) {
  values = greater(values, Number{});
  return truncated(values < most ? values : Number{} + most);
}

// As Speed::from_kmh, whose code never changes within a quarter of a km/h.
constexpr int kMostQuarterKmh = 4 * 195;
constexpr auto speed_code_of(auto quarter_kmh) {
  const auto code = quarter_kmh <= 240 ? (quarter_kmh + 1) >> 1 : (quarter_kmh + 242) >> 2;
  return code == 0 ? code + 1 : code;
}
static_assert(std::ranges::all_of(std::views::iota(0, 1024), [](int quarters) {
  return speed_code_of(std::min(quarters, kMostQuarterKmh)) == map::Speed::from_kmh(quarters / 4.0).code;
}));

// This computes what kMetresPerSecond lists.
float metres_per_second_of(int32_t code) {
  return as_float(code <= 120 ? code : (code - 60) * 2) * metres_per_second({1});
}

// That of the speed, and the wait's seconds.
template <typename Number>
auto codes_of(Number length_m, Number moving_s, Number wait_s) {
  // A wait has whole seconds and no sign, so the rest of it is spread over the road.
  const auto seconds = whole(wait_s + 0.5F, map::Wait::kMaxSeconds);
  const Number rest_s = wait_s - as_float(seconds);
  const Number kmh = 3.6F * length_m / greater(moving_s + rest_s, moving_s / 2);
  return std::pair{speed_code_of(whole(kmh * 4, kMostQuarterKmh)), seconds};
}

// Stores the lowest byte of each code as a speed, and the next as a wait.
void store_bytes(const std::array<int32_t, 1>& codes, map::Speed* speeds, map::Wait* waits) {
  speeds->code = static_cast<uint8_t>(codes[0]);
  waits->seconds = static_cast<uint8_t>(codes[0] >> 8);
}
void store_bytes(const std::array<int32_t, kPresumedLanes>& codes, void* speeds, void* waits) {
  using Bytes = uint8_t __attribute__((vector_size(sizeof(Wholes))));
  const auto [low, high] = std::bit_cast<std::array<Bytes, 2>>(codes);
  const Bytes both = __builtin_shufflevector(low, high, 0, 4, 8, 12, 16, 20, 24, 28, 1, 5, 9, 13, 17, 21, 25, 29);
  const auto [lowest, next] = std::bit_cast<std::array<uint64_t, 2>>(both);
  std::memcpy(speeds, &lowest, sizeof lowest);
  std::memcpy(waits, &next, sizeof next);
}

// Paces have no upper bound, so a standstill that was expected would outweigh any number of cars that drive through.
Floats refuted_by(BasicTally<Floats> driven, Floats prior) {
  const Floats say = (driven.weight - kOneDeviceWeight) / (2 - kOneDeviceWeight);
  const Floats excess = prior - kSlowestPriorRatio * driven.sum / greater(driven.weight, Floats{} + 1);
  return prior - greater(say < 1 ? say : Floats{} + 1, Floats{}) * greater(excess, Floats{});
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
Number prior_wait_s(bool usual_has_queues, Number usual_s, Number zone_share, Number free_flow_s) {
  return usual_has_queues ? usual_s : zone_share * free_flow_s;
}

// Goes through one zone, a block of segments at a time.
class RoadPass {
 public:
  RoadPass(Zones::Zone& zone, const Expected& expected, Estimate& out)
      : zone_(zone), expected_(expected), out_(out), is_learned_(!expected.roads.empty() && expected.is_learned) {}

  // In one loop, four divisions would wait for each other with too much between them for the processor to look ahead.
  void take_driven(uint32_t first, SparseArray<Road>::Run roads) {
    choose(first, roads.present);
    Sums sums;
    for (size_t group = 0; group < kRoadGroups; ++group) sums[group] = joined(zone_.lone[group], zone_.evidence[group]);
    size_t at = 0;
    for (; at + kRoadLanes <= count_; at += kRoadLanes)
      means_[at / kRoadLanes] = estimate(roads.items, at, kRoadLanes, sums);
    if (at < count_) means_[at / kRoadLanes] = estimate(roads.items, at, count_ - at, sums);
    for (size_t group = 0; group < kRoadGroups; ++group) part(sums[group], zone_.lone[group], zone_.evidence[group]);
    publish_speeds();
    publish_evidence(roads.items);
  }

  // Call it first. Picking out the roads that nobody has driven would take longer than presuming the others' speeds
  // too.
  void take_undriven(uint32_t first, uint32_t count, uint64_t driven, const BareRoad* segments) const {
    if (count < kPresumedLanes) {
      for (uint32_t at = first; at < first + count; ++at) presume<1>(segments, at);
      return;
    }
    constexpr uint64_t kAllLanes = (1 << kPresumedLanes) - 1;
    for (uint32_t next = 0; next < count; next += kPresumedLanes) {
      const uint32_t at = std::min<uint32_t>(next, count - kPresumedLanes);
      if ((driven >> at & kAllLanes) != kAllLanes) presume<kPresumedLanes>(segments, first + at);
    }
  }

 private:
  // The zone's lone driving, and its evidence.
  using Sums = std::array<Floats, kRoadGroups>;
  using Column = std::array<int32_t, kBlockItems>;
  struct Means {
    Floats length_m, pace, moving_s, wait_s, weight;
  };

  // Spare lanes repeat the last segment.
  void choose(uint32_t first, uint64_t bits) {
    first_ = first;
    usual_ = expected_.roads.empty() ? nullptr : &expected_.roads[first];
    size_t count = 0;
    for_each_bit(bits, [&](uint32_t offset) { offsets_[count++] = offset; });
    std::fill_n(&offsets_[count], kRoadLanes, std::bit_width(bits) - 1);
    count_ = count;
  }

  Floats of_usual(size_t first, float history::Going::* field) const {
    if (expected_.roads.empty()) return Floats{} + history::Going{}.*field;
    return in_lanes([&](size_t lane) { return usual_[offsets_[first + lane]].*field; });
  }

  Floats replaced_paces(size_t first) const {
    return in_lanes([&](size_t lane) { return expected_.replaced_paces[first_ + offsets_[first + lane]]; });
  }

  static void spare_vendors_roads(Floats replaced, Floats& zone_pace, Floats& zone_share) {
    const Wholes is_vendors = replaced > 0;
    zone_pace = is_vendors ? Floats{} + 1 : zone_pace;
    zone_share = is_vendors ? Floats{} : zone_share;
  }

  // A zone's pace is for the roads that no vendor gives, so it is measured against the week on the others too.
  Floats deviation(size_t first, BasicTally<Floats> sample, Floats usual_pace) const {
    if (!has_vendor_) return sample.sum / usual_pace;
    const Floats replaced = replaced_paces(first);
    const Floats from_week = sample.sum / (replaced > 0 ? replaced : usual_pace);
    const Floats most = sample.weight * kSlowestVendorsSample;
    return replaced > 0 && from_week > most ? most : from_week;
  }

  // Sets what `estimate` would give for roads with no evidence, for so many segments in a row.
  template <uint32_t kCount>
  void presume(const BareRoad* segments, uint32_t first) const {
    std::array<int32_t, kCount> roads, codes;
    std::memcpy(&roads, segments + first, sizeof roads);
    const auto with = [&](auto usual_of, auto replaced_of, bool has_expected, bool is_learned) {
      const Zones::Paces paces = zone_.pace, shares = zone_.wait_share;
      // The compiler makes this loop one pass over as many lanes as the processor has, unless it has unrolled it first.
      // A flag that is not constant would stop that, so each case has its own copy.
#pragma GCC unroll 1
      for (uint32_t lane = 0; lane < kCount; ++lane) {
        const int32_t road = roads[lane];
        const float length_m = greater(static_cast<float>(road >> BareRoad::kLengthShift) / 100, Road::kShortestM);
        const float free_flow_s = length_m / metres_per_second_of(road & UINT8_MAX);
        const int32_t group = road >> BareRoad::kGroupShift & 3;
        const float zone_pace = by_group(group, paces), zone_share = by_group(group, shares);
        const float replaced_pace = replaced_of(lane);
        const auto [usual_pace, usual_s] = usual_of(lane);
        const float pace = presumed_pace(replaced_pace > 0 ? 1 : zone_pace, usual_pace, has_expected);
        const float share = replaced_pace > 0 ? 0 : zone_share;
        const float wait_s = prior_wait_s(is_learned, usual_s, share, free_flow_s);
        const auto [speed, wait] = codes_of(length_m, pace * free_flow_s, wait_s);
        codes[lane] = speed | wait << 8;
      }
    };
    if (expected_.roads.empty()) {
      with([](size_t) { return history::Going{}; }, [](size_t) { return 0.F; }, false, false);
    } else {
      const history::Going* const usual = &expected_.roads[first];
      std::array<float, kCount> replaced{};
      if (has_vendor_) std::memcpy(&replaced, &expected_.replaced_paces[first], sizeof replaced);
      const auto usual_of = [=](size_t lane) { return history::Going{usual[lane].pace, usual[lane].wait_s}; };
      const auto replaced_of = [&](size_t lane) { return replaced[lane]; };
      is_learned_ ? with(usual_of, replaced_of, true, true) : with(usual_of, replaced_of, true, false);
    }
    store_bytes(codes, &out_.speeds[first], &out_.waits[first]);
  }

  Means estimate(std::span<Road> roads, size_t first, size_t count, Sums& sums) const {
    const auto at = [=](size_t lane) { return first + std::min(lane, count - 1); };
    const auto of_roads = [&](auto get) { return in_lanes([&](size_t lane) { return get(roads[at(lane)]); }); };
    Block tallies;
    for (size_t lane = 0; lane < kRoadLanes; ++lane)
      tallies[lane] = joined(roads[at(lane)].pace, roads[at(lane)].wait_s);
    tallies = transposed(tallies);
    BasicTally<Floats> pace{tallies[0], tallies[1]}, wait_s{tallies[2], tallies[3]};
    const Floats length_m = of_roads([](const Road& road) { return road.length_m; });
    const Floats free_flow_s =
        length_m / of_roads([](const Road& road) { return kMetresPerSecond[road.free_flow.code]; });
    const Floats driven_s = pace.weight * free_flow_s;
    const Floats alone_s = pace.weight <= Road::kFewCars ? driven_s : Floats{};
    pace.fade(pace_kept_);
    wait_s.fade(wait_kept_);

    Floats zone_pace = of_roads([this](const Road& road) { return zone_.pace[road.group]; });
    Floats zone_share = of_roads([this](const Road& road) { return zone_.wait_share[road.group]; });
    if (has_vendor_) spare_vendors_roads(replaced_paces(first), zone_pace, zone_share);
    const Floats wait_prior_weight = of_roads([](const Road& road) { return road.wait_prior_weight(); });
    const Floats usual_pace = of_usual(first, &history::Going::pace);
    // However busy a segment is, it is one sample of its zone.
    const Floats scale = 1 / (pace.weight + prior_weight_);
    Floats prior = presumed_pace(zone_pace, usual_pace, !expected_.roads.empty());
    if (!expected_.roads.empty()) prior = refuted_by(pace, prior);
    const Floats mean_pace = (pace.sum + prior * prior_weight_) * scale;
    const Floats mean_wait_s =
        wait_s.mean_with(prior_wait_s(is_learned_, of_usual(first, &history::Going::wait_s), zone_share, free_flow_s),
                         wait_prior_weight);

    tallies = transposed({pace.sum, pace.weight, wait_s.sum, wait_s.weight});
    const BasicTally<Floats> sample{pace.sum * scale, pace.weight * scale};
    const Block samples = transposed({alone_s, driven_s, deviation(first, sample, usual_pace), sample.weight});
#pragma GCC unroll 4
    for (size_t lane = 0; lane < kRoadLanes && lane < count; ++lane) {
      Road& road = roads[first + lane];
      sums[road.group] += road.queue_ticks == 0 ? samples[lane] : samples[lane] * Floats{1, 1, 0, 0};
      part(tallies[lane], road.pace, road.wait_s);
    }
    return {length_m, mean_pace, mean_pace * free_flow_s, mean_wait_s, pace.weight};
  }

  static void store(Wholes values, size_t first, Column& column) {
    std::memcpy(&column[first], &values, sizeof values);
  }

  void publish_speeds() const {
    Column wait_s, codes;
    for (size_t first = 0; first < count_; first += kRoadLanes) {
      const Means& mean = means_[first / kRoadLanes];
      const auto [speeds, seconds] = codes_of(mean.length_m, mean.moving_s, mean.wait_s);
      store(seconds, first, wait_s);
      store(speeds, first, codes);
    }
    map::Speed* const speeds = &out_.speeds[first_];
    map::Wait* const waits = &out_.waits[first_];
    for (size_t at = 0, count = count_; at < count; ++at) {
      const uint32_t offset = offsets_[at];
      speeds[offset].code = codes[at];
      waits[offset].seconds = wait_s[at];
    }
  }

  void publish_evidence(std::span<Road> roads) const {
    Column evidence, expected_1024ths;
    for (size_t first = 0; first < roads.size(); first += kRoadLanes) {
      const Means& mean = means_[first / kRoadLanes];
      store(whole(mean.weight * Road::kEvidencePerWeight, Road::kMostEvidence), first, evidence);
      store(whole(mean.pace * 1024, UINT16_MAX), first, expected_1024ths);
    }
    uint8_t* const bytes = &out_.evidence[first_];
    for (size_t at = 0; at < roads.size(); ++at) {
      roads[at].expected_1024ths = expected_1024ths[at];
      age(roads[at]);
      bytes[offsets_[at]] = evidence[at];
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

  Zones::Zone& zone_;
  const Expected& expected_;
  Estimate& out_;
  bool is_learned_;
  bool has_vendor_ = !expected_.replaced_paces.empty();
  float prior_weight_ = kPacePriorWeight * (is_learned_ ? kLearnedPaceSay : 1);
  float pace_kept_ = std::exp(-zone_.faded_s / Road::kPaceMemoryS);
  float wait_kept_ = std::exp(-zone_.faded_s / Road::kWaitMemoryS);
  uint32_t kept_256ths_ = static_cast<uint32_t>(pace_kept_ * 256);

  // The segments that are being worked on, counted from `first_`.
  uint32_t first_ = 0;
  size_t count_ = 0;
  std::array<uint32_t, kBlockItems + kRoadLanes> offsets_;
  const history::Going* usual_ = nullptr;
  std::array<Means, kBlockItems / kRoadLanes> means_;
};

}  // namespace

float Road::wait_prior_weight() const { return kWaitPriorWeights[signal ? 1 : 0]; }

float Road::mean_wait_s(const Zones::Zone& zone, history::Going usual, bool usual_has_queues) const {
  return wait_s.mean_with(prior_wait_s(usual_has_queues, usual.wait_s, zone.wait_share[group], free_flow_s()),
                          wait_prior_weight());
}

KESTREL_HOT_PATH void estimate_zone(Zones::Zone& zone, const BareRoad* segments, const Expected& expected,
                                    SparseArray<Road>& roads, Estimate& out) {
  const bool has_presumed = !is_free(zone, expected);
  RoadPass pass{zone, expected, out};
  for (uint32_t first = zone.first_segment, count = 0; first < zone.end_segment; first += count) {
    count = std::min(kBlockItems - first % kBlockItems, zone.end_segment - first);
    if (const uint32_t later = first + 2 * kBlockItems;
        first % kBlockItems == 0 && later + kBlockItems <= out.speeds.size()) {
      roads.load_rest_ahead(later);
      if (has_presumed) prefetch_all(segments[later], kBlockItems);
    }
    const SparseArray<Road>::Run driven = roads.run(first, count);
    if (has_presumed) pass.take_undriven(first, count, driven.present, segments);
    if (driven.present != 0) pass.take_driven(first, driven);
  }
}

}  // namespace kestrel::traffic
