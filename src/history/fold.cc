#include <cmath>

#include "history/fit.h"

namespace kestrel::history {
namespace {

bool has_hour(const RoadSum& sum) { return sum.hour != RoadSum::kAnyHour; }

// The seconds by which a road's rhythm sets its passages apart from its flow's. It is 0 unless it has its own.
float worth_of_hours(const UsualWeek& usual, std::span<const RoadSum> sums) {
  const UsualWeek::Road road = usual.roads[sums.front().road];
  if (road.rhythm == UsualRoads::kNoRhythm) return 0;
  const uint32_t flow = usual.rhythms[road.rhythm].flow;
  float seconds = 0;
  for (const RoadSum& sum : sums) {
    if (!has_hour(sum)) continue;
    const Hour hour = Hour::numbered(sum.hour);
    seconds += sum.moving_s * std::abs(1 - usual.ratio(flow, hour) / usual.ratio(road.rhythm, hour));
  }
  return seconds;
}

// Marks the roads that must lose their hours, so that at most `most` sums keep one.
std::vector<bool> roads_to_fold(const UsualWeek& usual, const Table& table, size_t most) {
  const auto keeps_hour = [](const RoadSum& sum) { return has_hour(sum) && sum.is_lone == 0; };
  std::vector<bool> is_folded(usual.roads.size());
  size_t timed = std::ranges::count_if(table.roads, keeps_hour);
  if (timed <= most) return is_folded;
  struct Candidate {
    auto operator<=>(const Candidate&) const = default;

    float worth = 0;
    // Among roads with no rhythm of their own, the busiest will get one soonest.
    float passages = 0;
    uint32_t road = 0;
    size_t sums = 0;
  };
  std::vector<Candidate> candidates;
  for_each_road(table.roads, [&](std::span<const RoadSum> sums) {
    if (const size_t count = std::ranges::count_if(sums, keeps_hour); count != 0)
      candidates.push_back({worth_of_hours(usual, sums), passages_in(sums), sums.front().road, count});
  });
  std::ranges::sort(candidates);
  for (auto next = candidates.begin(); timed > most; timed -= next++->sums) is_folded[next->road] = true;
  return is_folded;
}

}  // namespace

float ChangeWatch::weigh(uint32_t road, float multiple) {
  constexpr float kMuch = 1.3F;
  // A rush that the week has yet to learn is over sooner.
  constexpr int kPassagesOfChange = 7;
  // If every road of a flow is off alike, its hours must still follow.
  constexpr float kShareOfChanged = 0.05F;
  if (road >= runs_.size()) runs_.resize(road + 1);
  const int side = static_cast<int>(multiple > kMuch) - static_cast<int>(multiple < 1 / kMuch);
  // One ordinary passage may be chance, so it only shortens a run.
  const int run = side * runs_[road] >= 0 && side != 0 ? runs_[road] + side : runs_[road] / 2;
  runs_[road] = static_cast<int8_t>(std::clamp(run, -4 * kPassagesOfChange, 4 * kPassagesOfChange));
  return std::abs(run) >= kPassagesOfChange ? kShareOfChanged : 1;
}

bool fold(const map::Map& map, RegionId region, const UsualWeek& usual, size_t most, Table& table, ChangeWatch* watch) {
  const std::vector<bool> is_folded = roads_to_fold(usual, table, most);
  const auto is_due = [&](const RoadSum& sum) { return has_hour(sum) && (sum.is_lone != 0 || is_folded[sum.road]); };
  if (std::ranges::none_of(table.roads, is_due)) return false;
  Table folded;
  size_t kept = 0;
  for_each_road(table.roads, [&](std::span<const RoadSum> sums) {
    const uint32_t index = sums.front().road;
    const uint32_t rhythm = usual.roads[index].rhythm;
    const map::Segment& segment = map.segment(map.region(region).segments[index]);
    RoadSum at_mean{.road = index, .is_apart = sums.front().is_apart};
    const Flow flow = Flow::of(map, segment, at_mean.is_apart != 0);
    for (const RoadSum sum : sums) {
      if (!is_due(sum)) {
        table.roads[kept++] = sum;
        continue;
      }
      // A ferry has no rhythm, and learns nothing.
      if (rhythm == UsualRoads::kNoRhythm) continue;
      const float ratio = usual.ratio(rhythm, Hour::numbered(sum.hour));
      at_mean.add({.passages = sum.passages, .moving_s = sum.moving_s / ratio, .waiting_s = sum.waiting_s / ratio});
      // As in the fit, a negative wait adds nothing to what a passage weighs.
      const Going mean = usual.mean(index, free_flow_s(segment));
      const float expected_s = sum.passages * (mean.pace * free_flow_s(segment) + std::max(mean.wait_s, 0.F));
      const FlowSum of_flow{flow, sum.hour, expected_s, sum.seconds() - sum.passages * std::min(mean.wait_s, 0.F)};
      const bool is_watched = watch != nullptr && sum.is_lone != 0;
      folded.flows.push_back(
          of_flow.scaled(is_watched ? watch->weigh(index, of_flow.seconds / expected_s / ratio) : 1));
    }
    if (at_mean.passages > 0) folded.roads.push_back(at_mean);
  });
  table.roads.resize(kept);
  folded.settle();
  table.add(std::move(folded));
  return true;
}

}  // namespace kestrel::history
