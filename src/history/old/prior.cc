#include "history/old/prior.h"

#include <tbb/parallel_for.h>

#include <map>

#include "history/old/usual.h"

namespace kestrel::history::old {
namespace {

// A table's hours hang on its roads: they are fitted, lent and carried to a new map only with those. So in a patch that
// has lost its roads' means and kept its hours, each road gets a sum at free flow, too light to count beside any probe.
constexpr float kTokenPassages = 1.F / 1024;

// For each patch, whether any of its roads has a mean.
std::vector<bool> driven_patches(const Week& week, const UsualRoads& usual) {
  std::vector<bool> is_driven(week.patches.size());
  for (size_t index = 0; index < week.roads.size(); ++index) {
    const uint32_t flow = usual.roads[index].rhythm;
    if (flow != UsualRoads::kNoRhythm && week.roads[index].passages_64ths != 0) is_driven[flow / Patch::kFlows] = true;
  }
  return is_driven;
}

// The seconds of driving that the week has for a flow at that time of day, on days like that one.
float weight_of(const Week& week, uint32_t flow, Hour hour, const map::Locale& locale) {
  std::array<bool, kKindsOfDay> is_off{};
  for (int day = 0; day < kKindsOfDay; ++day) is_off[day] = is_day_off(map::DayKind(day), locale);
  float minutes = 0;
  for (int day = 0; day < kKindsOfDay; ++day) {
    if (is_off[day] != is_off[static_cast<int>(hour.day)]) continue;
    for (const int step : {-1, 0, 1})
      minutes += week.mean(flow, {map::DayKind(day), hour.moved(step).slot_of_day}).minutes();
  }
  return 60 * minutes;
}

}  // namespace

Table prior_of(const map::Map& map, RegionId region, const Week& week, const std::vector<bool>& is_apart) {
  Table table;
  const IdRange<SegmentId> segments = map.region(region).segments;
  const UsualTraffic usual{map, region, week, 2};
  std::map<Flow, uint32_t> old_flows;
  const std::vector<bool> is_driven = driven_patches(week, usual);
  for (uint32_t index = 0; index < week.roads.size(); ++index) {
    const map::Segment& segment = map.segment(segments[index]);
    const uint32_t flow = usual.roads[index].rhythm;
    const bool has_hours = flow != UsualRoads::kNoRhythm;
    Lesson::Road driven{index, week.roads[index].going(), week.roads[index].passages()};
    if (has_hours && !is_driven[flow / Patch::kFlows]) driven = {index, {}, kTokenPassages};
    const bool is_driven_apart = driven.passages != 0 && !is_apart.empty() && is_apart[index];
    if (has_hours) old_flows.try_emplace(Flow::of(map, segment, is_driven_apart), flow);
    if (driven.passages == 0) continue;
    table.roads.push_back(RoadSum::of(segment, driven));
    table.roads.back().is_apart = is_driven_apart ? 1 : 0;
  }

  const std::vector<std::pair<Flow, uint32_t>> flows{old_flows.begin(), old_flows.end()};
  table.prior.resize(flows.size() * kHours);
  tbb::parallel_for(0, kHours, [&](int number) {
    const Hour hour = Hour::numbered(number);
    const std::vector<Beat> beats = usual.beats(map, week, [hour](map::LocaleId) { return hour; });
    for (size_t at = 0; at < flows.size(); ++at) {
      const auto [flow, old_flow] = flows[at];
      const Beat beat = beats[old_flow];
      const float own_s = beat.known < 1 ? 0 : weight_of(week, old_flow, hour, map.locale(map::LocaleId{flow.locale}));
      const float weight_s = beat.known * kKnownPriorS + own_s;
      table.prior[at * kHours + number] = {flow, hour.number(), weight_s, weight_s * beat.ratio};
    }
  });
  std::erase_if(table.prior, [](const FlowSum& sum) { return sum.expected_s == 0; });
  return table;
}

}  // namespace kestrel::history::old
