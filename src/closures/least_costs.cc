#include "closures/least_costs.h"

#include <algorithm>

namespace kestrel::closures {

// Dijkstra's search, up to three times the start's own cost, so that most of its neighbours get theirs too. It must
// stop somewhere, as an avoided motorway leads to all the others on the map. But once most of the work has been in
// vain, it lists all that is ahead, and so no segment is looked at again.
LeastCosts::Ahead LeastCosts::look_ahead(SegmentId start) {
  constexpr size_t kLeastInVain = 100'000;
  // 20 km of a way off. A cost that includes a penalty is far larger, and says nothing of how far its neighbours are.
  constexpr uint64_t kMostBeyond = 2'000'000;
  const bool may_stop = reached_ < 8 * settled_ + kLeastInVain;
  Ahead ahead{{start}};
  uint64_t best = kNone;
  std::vector<Step> steps;
  Queue open;
  open.emplace(entries_[start].from_start = 0, start);
  const auto is_too_far = [&](uint64_t cost) { return cost > best && (cost / 3 > best || cost - best > kMostBeyond); };
  while (!open.empty() && !(may_stop && is_too_far(open.top().first))) {
    const auto [so_far, from] = open.top();
    open.pop();
    if (so_far != entries_[from].from_start) continue;
    steps.clear();
    steps_(from, steps);
    for (const auto [to, cost] : steps) {
      const uint64_t rest = to.valid() ? entries_[to].cost : 0;
      if (rest == kNone) continue;
      if (rest != kUnseen) {
        ahead.ends.emplace(cost + rest, from);
        best = std::min(best, so_far + cost + rest);
        continue;
      }
      ahead.links.push_back({to, from, cost});
      uint64_t& known = entries_[to].from_start;
      if (known == kNone) ahead.reached.push_back(to);
      if (so_far + cost < known) open.emplace(known = so_far + cost, to);
    }
  }
  if (!open.empty()) ahead.horizon = open.top().first;
  return ahead;
}

// Runs Dijkstra's search backwards from what is known. A cost is exact if no way beyond the horizon can be cheaper.
void LeastCosts::search(SegmentId start) {
  auto [reached, links, queue, horizon] = look_ahead(start);
  std::ranges::sort(links, {}, &Link::to);
  while (!queue.empty()) {
    const auto [cost, id] = queue.top();
    queue.pop();
    if (entries_[id].cost != kUnseen) continue;
    entries_[id].cost = cost;
    for (const Link& link : std::ranges::equal_range(links, id, {}, &Link::to)) {
      if (entries_[link.from].cost == kUnseen) queue.emplace(cost + link.cost, link.from);
    }
  }
  reached_ += reached.size();
  for (const SegmentId id : reached) {
    Entry& entry = entries_[id];
    if (horizon == kNone) {
      if (entry.cost == kUnseen) entry.cost = kNone;
    } else if (entry.cost != kUnseen && entry.from_start + entry.cost > horizon) {
      entry.cost = kUnseen;
    }
    entry.from_start = kNone;
    settled_ += entry.cost != kUnseen ? 1 : 0;
  }
}

}  // namespace kestrel::closures
