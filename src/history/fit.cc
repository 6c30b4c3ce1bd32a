#include "history/fit.h"

#include <cmath>
#include <map>
#include <unordered_map>

#include "history/in_ranges.h"
#include "history/rhythm.h"

namespace kestrel::history {
namespace {

constexpr int kSweeps = 6;
// What free flow counts for in a patch's mean, and that in a flow's, in seconds of driving.
constexpr float kFreeFlowWeightS = 30;
constexpr float kPatchWeightS = 30;
// What the flow's mean counts for in a road's, in passages.
constexpr float kFlowWeight = 2;
// So many seconds of driving at about one time of day make that time known.
constexpr float kKnownS = 120;
// A vendor's sums are already means of many weeks, and need next to no smoothing. It is halved at so many weeks.
constexpr float kWeeksToTellSlots = 3;

// One level of the model. Each believes a share of what those above it have left of a weekday's difference from the
// days like it. The fewer roads a level has, the likelier it is that such a difference was a single incident.
struct Level {
  Pooling pooling;
  // After so many weeks that share is a half.
  float weeks_to_tell_days = 0;
  // The same holds for its hours: until about so many weeks, they lean far more on the level above.
  float weeks_to_tell_hours = 0;
};
constexpr Level kKinds{{.around_s = 300, .slot_s = 600, .day_s = 600, .spans_days = true}, 3};
constexpr Level kFlows{{.around_s = 360, .slot_s = 1200, .day_s = 360}, 5};
// In passages.
constexpr Level kRoads{{.around_s = 3, .slot_s = 6, .day_s = 3}, 6, 5};
// A road needs so many passages with an hour to get a rhythm of its own, and the busiest get one first.
constexpr float kLeastOwnPassages = 8;
constexpr size_t most_own_rhythms(size_t segments) { return 16'384 + segments / 256; }
// What the mean over all of such a road's passages counts for in the hours in which it has none of its own.
constexpr float kOwnMeanWeight = 8;

constexpr uint32_t kNone = UsualRoads::kNoRhythm;

// Passages, as if they had all been made at the mean.
struct Driving {
  void add(const RoadSum& sum, float ratio) {
    passages += sum.passages * ratio;
    moving_s += sum.moving_s;
    waiting_s += sum.waiting_s;
  }

  float passages = 0;
  float moving_s = 0;
  float waiting_s = 0;
};

// The same for several roads.
struct JointDriving {
  // Gives the wait for each second at free flow.
  Going mean_with(Going guess, double weight_s) const {
    return {static_cast<float>((moving_s + guess.pace * weight_s) / (free_flow_s + weight_s)),
            static_cast<float>((waiting_s + guess.wait_s * weight_s) / (free_flow_s + weight_s))};
  }
  void add(const Driving& road, float roads_free_flow_s) {
    free_flow_s += road.passages * roads_free_flow_s;
    moving_s += road.moving_s;
    waiting_s += road.waiting_s;
  }

  double free_flow_s = 0;
  double moving_s = 0;
  double waiting_s = 0;
};

struct DrivenRoad {
  void lean_on(Going guess, float weight, const Driving& own) {
    mean = {(own.moving_s / free_flow_s + weight * guess.pace) / (own.passages + weight),
            (own.waiting_s + weight * guess.wait_s) / (own.passages + weight)};
  }
  // A wait is net of a turn's cost, so the time may be next to nothing. What a passage weighs leaves that out.
  float seconds() const { return mean.pace * free_flow_s + mean.wait_s; }
  float weight_s() const { return mean.pace * free_flow_s + std::max(mean.wait_s, 0.F); }
  void tally(const RoadSum& sum, float ratio, Tallies& tallies) const {
    tallies.add(sum.hour, sum.passages * ratio * weight_s(), sum.seconds() - sum.passages * ratio * seconds());
  }

  std::span<const RoadSum> sums;
  float free_flow_s = 0;
  Driving driving;
  Going mean;
};

struct FittedFlow {
  float ratio_at(uint16_t hour) const { return hour == RoadSum::kAnyHour ? 1 : ratios[hour]; }
  // Compares its driving with its roads' means, times those ratios.
  void tally(const ByHour& against, Tallies& tallies) const {
    for (const DrivenRoad& road : roads) {
      for (const RoadSum& sum : road.sums) {
        if (sum.hour != RoadSum::kAnyHour) road.tally(sum, against[sum.hour], tallies);
      }
    }
    for (const FlowSum& sum : folded) {
      const float expected_s = sum.expected_s * against[sum.hour];
      tallies.add(sum.hour, expected_s, sum.seconds - expected_s);
    }
  }

  Flow key;
  std::vector<DrivenRoad> roads;
  std::span<const FlowSum> folded;
  std::span<const FlowSum> prior;
  Going undriven;
  ByHour ratios;
};

constexpr ByHour kFlat = [] {
  ByHour ones{};
  ones.fill(1);
  return ones;
}();

class Fit {
 public:
  Fit(const map::Map& map, RegionId region, const Table& table, float weeks)
      : map_(map), segments_(map.region(region).segments), weeks_(weeks) {
    for (const map::LocaleId locale : map.locales()) days_off_.push_back(days_off_in(map.locale(locale)));
    find_flows(table);
  }

  UsualWeek run() && {
    for (FittedFlow& flow : flows_) {
      flow.ratios = kFlat;
      for (const FlowSum& sum : flow.prior) flow.ratios[sum.hour] = sum.seconds / sum.expected_s;
    }
    for (int sweep = 0; sweep < kSweeps; ++sweep) {
      fit_means();
      fit_rhythms();
    }
    fit_means();
    write_rhythms();
    write_known();
    write_means();
    return std::move(usual_);
  }

 private:
  // Gives each segment the rhythm of its flow, unless nobody has driven in its patch.
  void find_flows(const Table& table) {
    std::unordered_map<uint64_t, uint32_t> patch_at;
    for_each_road(table.roads, [&](std::span<const RoadSum> sums) {
      patch_at.try_emplace(Flow::of(map_, map_.segment(segments_[sums.front().road])).place(), patch_at.size());
    });
    std::vector<Flow> keys(segments_.size());
    in_ranges(keys.size(), [&](size_t first, size_t end) {
      for (size_t index = first; index < end; ++index) keys[index] = Flow::of(map_, map_.segment(segments_[index]));
    });
    for_each_road(table.roads, [&](std::span<const RoadSum> sums) {
      const uint32_t road = sums.front().road;
      if (sums.front().is_apart != 0) keys[road] = Flow::of(map_, map_.segment(segments_[road]), true);
    });
    patches_.resize(patch_at.size());
    for (auto& flows : patches_) flows.fill(kNone);
    usual_.roads.resize(segments_.size());
    auto patch = patch_at.end();
    for (size_t index = 0; index < keys.size(); ++index) {
      if (index == 0 || keys[index].place() != keys[index - 1].place()) patch = patch_at.find(keys[index].place());
      if (patch == patch_at.end() || map_.segment(segments_[index]).road_class == map::RoadClass::kFerry) continue;
      uint32_t& flow = patches_[patch->second][keys[index].number];
      if (flow == kNone) {
        flow = flows_.size();
        flows_.emplace_back().key = keys[index];
      }
      usual_.roads[index].rhythm = flow;
    }
    for_each_road(table.roads, [&](std::span<const RoadSum> sums) {
      if (const uint32_t flow = usual_.roads[sums.front().road].rhythm; flow != kNone)
        flows_[flow].roads.push_back({sums, free_flow_s(map_.segment(segments_[sums.front().road]))});
    });
    for (FittedFlow& flow : flows_) {
      flow.folded = std::ranges::equal_range(table.flows, flow.key, {}, &FlowSum::flow);
      flow.prior = std::ranges::equal_range(table.prior, flow.key, {}, &FlowSum::flow);
    }
  }

  // A road leans on its flow, that on its patch, and that on free flow.
  void fit_means() {
    tbb::parallel_for(size_t{0}, patches_.size(), [this](size_t patch) {
      JointDriving all;
      std::array<JointDriving, Flow::kInPatch> by_flow;
      for (const uint32_t at : patches_[patch]) {
        if (at == kNone) continue;
        FittedFlow& flow = flows_[at];
        for (DrivenRoad& road : flow.roads) {
          road.driving = {};
          for (const RoadSum& sum : road.sums) road.driving.add(sum, flow.ratio_at(sum.hour));
          by_flow[flow.key.number].add(road.driving, road.free_flow_s);
          if (!flow.key.is_of_lanes()) all.add(road.driving, road.free_flow_s);
        }
      }
      for (const uint32_t at : patches_[patch]) {
        if (at == kNone) continue;
        FittedFlow& flow = flows_[at];
        const Going of_patch = flow.key.is_of_lanes() ? Going{} : all.mean_with({}, kFreeFlowWeightS);
        flow.undriven = by_flow[flow.key.number].mean_with(of_patch, kPatchWeightS);
        for (DrivenRoad& road : flow.roads)
          road.lean_on({flow.undriven.pace, flow.undriven.wait_s * road.free_flow_s}, kFlowWeight, road.driving);
      }
    });
  }

  static float squared(float weeks) { return weeks * weeks; }
  // How many times harder a level's hours lean on the level above than they will in the long run.
  float doubt_of(const Level& level) const {
    return 1 + squared(level.weeks_to_tell_hours) / (squared(weeks_) + 0.25F);
  }

  Pooling scaled(const Level& level, float unit_s) const {
    const float doubt = doubt_of(level);
    Pooling pooling = level.pooling;
    pooling.around_s *= unit_s * doubt;
    pooling.slot_s *= unit_s * doubt / (1 + squared(weeks_ / kWeeksToTellSlots));
    pooling.day_s *= unit_s;
    pooling.day_share = squared(weeks_) / (squared(weeks_) + squared(level.weeks_to_tell_days));
    return pooling;
  }
  Pooled pooled(const Tallies& tallies, uint32_t locale, const Level& level, float unit_s = 1) const {
    return pool(tallies, days_off_[locale], scaled(level, unit_s));
  }

  void fit_rhythms() {
    kinds_.clear();
    for (const FittedFlow& flow : flows_) flow.tally(kFlat, kinds_[{flow.key.locale, flow.key.kind_of_road()}]);
    std::map<Kind, ByHour> of_kinds;
    for (const auto& [kind, tallies] : kinds_) of_kinds[kind] = pooled(tallies, kind.first, kKinds).ratios;

    tbb::parallel_for(size_t{0}, flows_.size(), [&](size_t at) {
      FittedFlow& flow = flows_[at];
      const ByHour& of_kind = of_kinds.at({flow.key.locale, flow.key.kind_of_road()});
      Tallies tallies;
      flow.tally(of_kind, tallies);
      const Pooled own = pooled(tallies, flow.key.locale, kFlows);
      for (int hour = 0; hour < kHours; ++hour) flow.ratios[hour] = of_kind[hour] * own.ratios[hour];
      for (const FlowSum& sum : flow.prior) {
        const float heard_s = own.weights[sum.hour];
        flow.ratios[sum.hour] = (sum.seconds + heard_s * flow.ratios[sum.hour]) / (sum.expected_s + heard_s);
      }
    });
  }

  static bool is_own(const RoadSum& sum) { return sum.hour != RoadSum::kAnyHour && sum.is_lone == 0; }

  // The busiest roads, each with its flow.
  std::vector<std::pair<DrivenRoad*, uint32_t>> roads_with_own_rhythms() {
    std::vector<std::tuple<float, DrivenRoad*, uint32_t>> busy;
    for (uint32_t flow = 0; flow < flows_.size(); ++flow) {
      for (DrivenRoad& road : flows_[flow].roads) {
        float passages = 0;
        for (const RoadSum& sum : road.sums) passages += is_own(sum) ? sum.passages : 0;
        if (passages >= kLeastOwnPassages) busy.emplace_back(passages * road.weight_s(), &road, flow);
      }
    }
    std::ranges::stable_sort(busy, std::greater{}, [](const auto& one) { return std::get<float>(one); });
    busy.resize(std::min(busy.size(), most_own_rhythms(segments_.size())));
    std::vector<std::pair<DrivenRoad*, uint32_t>> chosen;
    chosen.reserve(busy.size());
    for (const auto& [weight, road, flow] : busy) chosen.emplace_back(road, flow);
    return chosen;
  }

  // A lone driver's passages only move the mean, which then stands for the hours that the road has no others in.
  ByHour own_rhythm(DrivenRoad& road, const FittedFlow& flow) const {
    Driving rest;
    for (const RoadSum& sum : road.sums) {
      if (!is_own(sum)) rest.add(sum, flow.ratio_at(sum.hour));
    }
    // Lone cars are quicker. While the road's hours are doubted they cannot make up for that, so it keeps its mean.
    road.lean_on(road.mean, kOwnMeanWeight * doubt_of(kRoads), rest);
    Tallies tallies;
    for (const RoadSum& sum : road.sums) {
      if (is_own(sum)) road.tally(sum, flow.ratios[sum.hour], tallies);
    }
    ByHour ratios = pooled(tallies, flow.key.locale, kRoads, road.weight_s()).ratios;
    // The flow's weekdays may differ for reasons that the road does not share, such as works on its neighbours. So the
    // road's own days are believed in full, but only as far as they bring a day nearer to those like it.
    const DaysOff days_off = days_off_[flow.key.locale];
    Pooling trusting = scaled({kRoads.pooling}, road.weight_s());
    trusting.day_s /= 4;
    trusting.day_share = 1;
    const ByHour in_full = pool(tallies, days_off, trusting).ratios;
    for (int hour = 0; hour < kHours; ++hour) ratios[hour] *= flow.ratios[hour];
    const ByHour of_like_days = mean_of_like_days(ratios, days_off);
    for (int hour = 0; hour < kHours; ++hour) {
      const auto [least, most] = std::minmax(ratios[hour], of_like_days[hour]);
      ratios[hour] = std::clamp(in_full[hour] * flow.ratios[hour], least, most);
    }
    return ratios;
  }

  void write_rhythms() {
    const std::vector<std::pair<DrivenRoad*, uint32_t>> own = roads_with_own_rhythms();
    usual_.rhythms.resize(flows_.size() + own.size());
    for (auto& part : usual_.ratio_codes) part.resize(usual_.rhythms.size() * UsualWeek::kRatiosInPart);
    tbb::parallel_for(size_t{0}, usual_.rhythms.size(), [&](size_t rhythm) {
      const auto [road, flow] =
          rhythm < flows_.size() ? std::pair<DrivenRoad*, uint32_t>{nullptr, rhythm} : own[rhythm - flows_.size()];
      const ByHour ratios = road == nullptr ? flows_[flow].ratios : own_rhythm(*road, flows_[flow]);
      usual_.rhythms[rhythm] = {flows_[flow].key.locale, flow, flows_[flow].undriven};
      for (int hour = 0; hour < kHours; ++hour) usual_.set_ratio(rhythm, Hour::numbered(hour), ratios[hour]);
      if (road != nullptr) usual_.roads[road->sums.front().road].rhythm = rhythm;
    });
  }

  void write_known() {
    usual_.known.resize(days_off_.size() * kSlotsInDay);
    std::vector<ByTimeOfDay> heard_s(days_off_.size());
    for (const auto& [kind, tallies] : kinds_) {
      for (int hour = 0; hour < kHours; ++hour) heard_s[kind.first][hour % kSlotsInDay] += tallies.expected[hour];
    }
    for (auto known = usual_.known.begin(); const ByTimeOfDay& day : heard_s) {
      for (const float seconds : spread(day)) *known++ = std::min(seconds / kKnownS, 1.F);
    }
    for (const FittedFlow& flow : flows_) {
      for (const FlowSum& sum : flow.prior) {
        float& known = usual_.known[flow.key.locale * kSlotsInDay + sum.hour % kSlotsInDay];
        known = std::clamp(sum.expected_s / kKnownPriorS, known, 1.F);
      }
    }
  }

  void write_means() {
    for (const FittedFlow& flow : flows_) {
      for (const DrivenRoad& road : flow.roads) {
        UsualWeek::Road& stored = usual_.roads[road.sums.front().road];
        stored.pace_4096ths = std::clamp<int64_t>(std::lrint(4096 * road.mean.pace), 1, UINT16_MAX);
        stored.wait_256ths =
            static_cast<int16_t>(std::clamp<int64_t>(std::lrint(256 * road.mean.wait_s), INT16_MIN, INT16_MAX));
      }
    }
    for (size_t index = 0; index < segments_.size(); ++index) {
      UsualWeek::Road& road = usual_.roads[index];
      // A copy, which only keeps a turn's ban, goes as its original does.
      road = usual_.roads[segments_.index_of(map_.original_of(segments_[index]))];
      // A lane is made to be free, whatever the others in its patch are like.
      if (road.pace_4096ths == 0 && road.rhythm != kNone && flows_[road.rhythm].key.is_of_lanes()) road.rhythm = kNone;
    }
  }

  // A locale, and a kind of road.
  using Kind = std::pair<uint32_t, uint32_t>;

  const map::Map& map_;
  IdRange<SegmentId> segments_;
  float weeks_;
  // By locale.
  std::vector<DaysOff> days_off_;
  std::vector<FittedFlow> flows_;
  // Where each flow of each patch is among those.
  std::vector<std::array<uint32_t, Flow::kInPatch>> patches_;
  std::map<Kind, Tallies> kinds_;
  UsualWeek usual_;
};

}  // namespace

UsualWeek fit_week(const map::Map& map, RegionId region, const Table& table, float weeks) {
  return table.empty() ? UsualWeek{} : Fit{map, region, table, weeks}.run();
}

}  // namespace kestrel::history
