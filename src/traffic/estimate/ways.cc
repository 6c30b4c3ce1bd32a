#include "traffic/estimate/ways.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <queue>

namespace kestrel::traffic {
namespace {

// One segment of a way that is being searched.
struct WayStep {
  uint32_t index = 0;
  // From the stand where the search began to the start of the segment.
  float start_m = 0;
  // The step before. The first step has itself.
  size_t before = 0;
  // The second driver, if the way has passed one before this segment.
  const Stand* second = nullptr;
};

Way way_along(std::span<const WayStep> steps, size_t end, const Stand& last, const Stand& second, const Stand& first) {
  Way way{{steps[end].index}, last.along_m, first.along_m, {last.driver, second.driver, first.driver}};
  for (size_t at = end; at != 0; at = steps[at].before) way.indexes.push_back(steps[steps[at].before].index);
  std::ranges::reverse(way.indexes);
  return way;
}

}  // namespace

void Ways::for_each_next(uint32_t index, auto take) const {
  if (const uint32_t ahead = corridors_[index].next[Corridors::kAhead]; ahead != Corridors::kEnd) take(ahead);
  corridors_.for_each_side_road(index, take);
}

std::vector<Way> Ways::past_three_drivers(std::span<const Stand> stands, float most_m) const {
  std::vector<Way> ways;
  for (const Stand& last : stands) search_from(last, stands, most_m, ways);
  return ways;
}

// This is Dijkstra's search, in which a segment is settled once for each second driver by which it is reached.
void Ways::search_from(const Stand& last, std::span<const Stand> stands, float most_m, std::vector<Way>& ways) const {
  std::vector<WayStep> steps{{last.index, -last.along_m}};
  std::priority_queue<std::pair<float, size_t>, std::vector<std::pair<float, size_t>>, std::greater<>> open;
  boost::container::flat_set<std::pair<uint32_t, const Stand*>> settled;
  open.emplace(0, 0);
  while (!open.empty()) {
    const size_t at = open.top().second;
    open.pop();
    WayStep step = steps[at];
    if (!settled.emplace(step.index, step.second).second) continue;
    std::span<const Stand> ahead = std::ranges::equal_range(stands, step.index, {}, &Stand::index);
    if (at == 0) ahead = {&last + 1, std::to_address(ahead.end())};
    const Stand* first = nullptr;
    for (const Stand& stand : ahead) {
      if (stand.driver == last.driver || (step.second != nullptr && stand.driver == step.second->driver)) continue;
      if (stand.is_guess && (last.is_guess || (step.second != nullptr && step.second->is_guess))) continue;
      if (step.second == nullptr) {
        step.second = &stand;
      } else {
        first = &stand;
        break;
      }
    }
    if (first != nullptr) {
      if (step.start_m + first->along_m <= most_m) ways.push_back(way_along(steps, at, last, *step.second, *first));
      continue;
    }
    const float end_m = step.start_m + corridors_[step.index].length_m;
    if (end_m > most_m) continue;
    for_each_next(step.index, [&](uint32_t next) {
      open.emplace(end_m, steps.size());
      steps.push_back({next, end_m, at, step.second});
    });
  }
}

bool Ways::leads_to(uint32_t from, uint32_t to, float within_m) const {
  // Every segment counts for at least this, which bounds the depth.
  constexpr float kShortestM = 8;
  bool leads = false;
  for_each_next(from, [&](uint32_t next) {
    const float left_m = within_m - std::max(corridors_[next].length_m, kShortestM);
    leads = leads || next == to || (left_m > 0 && leads_to(next, to, left_m));
  });
  return leads;
}

}  // namespace kestrel::traffic
