#include "overlay/labels/hub_path.h"

#include "overlay/labels/hub_walker.h"

namespace kestrel::overlay {
namespace {

void cross_block(HubWalker& walker, std::vector<Hop>& hops) {
  if (const std::optional<Hop> hop = walker.cross_block()) hop->labels->prefetch_slot(hops.emplace_back(*hop));
  walker.find_next_block();
}

void walk_on(HubWalker& walker, std::vector<Hop>& hops) {
  while (!walker.is_done()) {
    walker.enter_next_block();
    walker.load_links();
    walker.load_column();
    cross_block(walker, hops);
  }
}

}  // namespace

bool HubPath::trace(const HubMeeting& meeting) {
  if (!meeting.is_only) return false;
  HubWalker forwards{*meeting.labels, kExits, *meeting.source, meeting.out_hub, meeting.to_hub};
  HubWalker backwards{*meeting.labels, kEntries, *meeting.target, meeting.in_hub, meeting.from_hub};
  source_ = {meeting.source->step, forwards.place()};
  target_ = {meeting.target->step, backwards.place()};
  forwards.find_next_block();
  backwards.find_next_block();
  hops_.clear();
  backwards_.clear();
  while (!forwards.is_done() || !backwards.is_done()) {
    forwards.enter_next_block();
    forwards.load_links();
    backwards.enter_next_block();
    backwards.load_links();
    forwards.load_column();
    backwards.load_column();
    cross_block(forwards, hops_);
    cross_block(backwards, backwards_);
  }
  hops_.insert(hops_.end(), backwards_.rbegin(), backwards_.rend());
  return !forwards.is_lost() && !backwards.is_lost();
}

bool HubPath::trace(const Costs& costs, const BorderSearch& search, std::span<const Passage> passages) {
  const BorderEnd &from = search.end(kExits), &to = search.end(kEntries);
  const BlockEnd* const source = from.only_block_for(passages.front().exit_place);
  const BlockEnd* const target = to.only_block_for(passages.back().entry_place);
  if (source == nullptr || target == nullptr) return false;

  hops_.clear();
  const uint32_t exit = passages.front().exit_place, entry = passages.back().entry_place;
  HubWalker forwards{*from.labels, kExits, *source, kFirstBorderHub + exit, from.label.times_ms[exit]};
  source_ = {source->step, forwards.place()};
  walk_on(forwards, hops_);
  for (const Passage& passage : passages.subspan(1, passages.size() - 2)) {
    if (!trace_through(costs, passage)) return false;
  }
  HubWalker backwards{*to.labels, kEntries, *target, kFirstBorderHub + entry, to.label.times_ms[entry]};
  target_ = {target->step, backwards.place()};
  const size_t first = hops_.size();
  walk_on(backwards, hops_);
  std::reverse(hops_.begin() + first, hops_.end());
  return !forwards.is_lost() && !backwards.is_lost();
}

bool HubPath::trace_through(const Costs& costs, const Passage& passage) {
  const RegionLabels* const labels = costs.labels[passage.region].get();
  if (labels == nullptr) return false;
  const std::vector<BlockLink>& exits = labels->blocks().exits;
  const uint32_t time =
      costs.top->border(passage.region).times_ms[passage.entry_place * exits.size() + passage.exit_place];
  if (time >= kFar) return false;
  const size_t first = hops_.size();
  HubWalker backwards{*labels, exits[passage.exit_place], kFirstBorderHub + passage.entry_place, time};
  cross_block(backwards, hops_);
  walk_on(backwards, hops_);
  std::reverse(hops_.begin() + first, hops_.end());
  return !backwards.is_lost();
}

}  // namespace kestrel::overlay
