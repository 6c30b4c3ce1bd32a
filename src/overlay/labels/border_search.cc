#include "overlay/labels/border_search.h"

#include <algorithm>
#include <numeric>

#include "overlay/search/unpack.h"

namespace kestrel::overlay {
namespace {

Boundary boundary_of(const Label& label) { return label.direction == Direction::kFromSource ? kExits : kEntries; }

void fill_label(BorderEnd& end, Arena& arena) {
  const Boundary by = boundary_of(end.label);
  const uint32_t size = end.labels->blocks().cells->boundary[by];
  const std::span hubs{arena.take<uint32_t>(size), size};
  std::iota(hubs.begin(), hubs.end(), kFirstBorderHub);
  auto* const found = arena.take<uint32_t>(size);
  end.label.times_ms.assign(size, kFar);
  for (const BlockEnd& block : end.blocks) {
    kernels::join_columns(found, block.times, end.labels->columns(*block.block, by), hubs);
    std::ranges::transform(end.label.times_ms, std::span{found, size}, end.label.times_ms.begin(), sooner);
  }
}

}  // namespace

const BlockEnd* BorderEnd::only_block_for(uint32_t place) const {
  const uint32_t hub = kFirstBorderHub + place;
  const auto attains = [&](const BlockEnd& block) {
    uint32_t time = 0;
    kernels::join_columns(&time, block.times, labels->columns(*block.block, boundary_of(label)), {&hub, 1});
    return time == label.times_ms[place];
  };
  return std::ranges::count_if(blocks, attains) == 1 ? &*std::ranges::find_if(blocks, attains) : nullptr;
}

std::optional<Meeting> BorderSearch::meet(const Costs& costs, const End& source, const End& target, bool for_path,
                                          Arena& arena) {
  auto& [from, to] = ends_;
  from.labels = labels_at(costs, source);
  to.labels = labels_at(costs, target);
  if (from.labels == nullptr || to.labels == nullptr || from.labels == to.labels) return std::nullopt;

  for (const Boundary by : {kExits, kEntries}) {
    BorderEnd& end = ends_[by];
    const Blocks& blocks = end.labels->blocks();
    end.label.region = blocks.cells->region;
    end.label.direction = by == kExits ? Direction::kFromSource : Direction::kToTarget;
    end.blocks = split_by_block(blocks, (by == kExits ? source : target).positions, by == kEntries || for_path, arena);
    for (BlockEnd& block : end.blocks) {
      const kernels::HubColumns columns = end.labels->columns(*block.block, by);
      columns.prefetch_refs({kFirstBorderHub, blocks.cells->boundary[by]});
      if (by == kExits && !for_path) {
        leave_by_tables(*end.labels, block, arena);
        continue;
      }
      Step* const climb = start_climb(*end.labels, block, by, arena);
      plan_climbs(costs, {&climb, 1}, UINT32_MAX, arena);
      finish_climb(block, arena);
    }
    fill_label(end, arena);
  }

  // kFar is only a lower bound, so it must not be part of the answer.
  const Meeting meeting = search_pair(costs, {.label = &from.label}, {.label = &to.label}, kNoLimit, arena);
  const auto is_exact = [](const BorderEnd& end) { return std::ranges::count(end.label.times_ms, kFar) == 0; };
  const bool is_sure = meeting.time < kFar || (meeting.found() && is_exact(from) && is_exact(to));
  return is_sure ? std::optional{meeting} : std::nullopt;
}

std::span<const Passage> BorderSearch::passages(const Meeting& meeting) {
  passages_.clear();
  const Summit summit = meeting.summit();
  add_source(summit.source);
  add_crossing(summit.crossing);
  Reach reach = summit.target;
  while (reach.step->cell->kind == Cell::kInner) {
    const ReachParts parts = split(reach);
    if (parts.crossing) add_crossing(*parts.crossing);
    reach = parts.below;
  }
  passages_.push_back({.region = reach.step->cell->region, .entry_place = reach.place});
  return passages_;
}

void BorderSearch::add_source(Reach reach) {
  if (reach.step->cell->kind != Cell::kInner)
    return passages_.push_back({.region = reach.step->cell->region, .exit_place = reach.place});
  const ReachParts parts = split(reach);
  add_source(parts.below);
  if (parts.crossing) add_crossing(*parts.crossing);
}

void BorderSearch::add_crossing(const Crossing& crossing) {
  if (crossing.cell->kind != Cell::kInner)
    return passages_.push_back({crossing.cell->region, crossing.from, crossing.to});
  const size_t first = pending_.size();
  split(crossing, pending_);
  for (size_t i = first, end = pending_.size(); i < end; ++i) add_crossing(Crossing{pending_[i]});
  pending_.resize(first);
}

}  // namespace kestrel::overlay
