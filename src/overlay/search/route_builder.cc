#include "overlay/search/route_builder.h"

#include "overlay/search/odometer.h"
#include "overlay/search/region_set.h"

namespace kestrel::overlay {

Route RouteBuilder::build(const Costs& costs, const Meeting& meeting) {
  start(costs);
  route_.time_ms = meeting.time;
  if (meeting.in_leaf()) {
    add_leaf_path(meeting);
  } else {
    const Summit summit = meeting.summit();
    add_source(summit.source);
    crossings_.push_back(summit.crossing);
    add_target(summit.target);
  }
  return finish();
}

Route RouteBuilder::build(const Costs& costs, Reach source, std::span<const Crossing> between, Reach target) {
  start(costs);
  add_source(source);
  // Each crossing that takes any time becomes a piece, in order, from 1 on.
  const size_t first = 1 + std::ranges::count_if(crossings_, [](const Crossing& one) { return one.time != 0; });
  crossings_.insert(crossings_.end(), between.begin(), between.end());
  add_target(target);
  const size_t end = 1 + std::ranges::count_if(crossings_, [](const Crossing& one) { return one.time != 0; });
  Route route = finish();
  starts_.clear();
  for (size_t piece = first; piece <= first + between.size(); ++piece) {
    starts_.push_back(piece < end ? pieces_[piece].at - pieces_[piece].segments : 1 + walked_.size());
  }
  return route;
}

Route RouteBuilder::build(const Costs& costs, Reach reach) {
  start(costs);
  if (reach.step->by == kExits) {
    add_source(reach);
  } else {
    add_target(reach);
  }
  return finish();
}

Route RouteBuilder::build(const Costs& costs, const Crossing& crossing) {
  start(costs);
  crossings_.push_back(crossing);
  return finish();
}

void RouteBuilder::start(const Costs& costs) {
  constexpr size_t kUsualSegments = 256;
  costs_ = &costs;
  map_ = &costs.map();
  route_ = {};
  route_.segments.reserve(kUsualSegments);
  crossings_.clear();
  arrival_ = {};
}

void RouteBuilder::add_source(Reach reach) {
  const Cell& cell = *reach.step->cell.cell;
  if (cell.kind == Cell::kInner) {
    const ReachParts parts = split(reach);
    add_source(parts.below);
    if (parts.crossing) crossings_.push_back(*parts.crossing);
  } else if (cell.kind == Cell::kRegion) {
    add_gap(cell.region, map_->exits(cell.region)[reach.place], 0, label_length(reach));
  } else {
    const auto [source, crossing] = leave_source(reach);
    add_region(route_.regions, cell.region);
    route_.source = source;
    route_.segments.push_back(source.segment);
    crossings_.push_back(crossing);
  }
}

void RouteBuilder::add_target(Reach reach) {
  while (reach.step->cell->kind == Cell::kInner) {
    const ReachParts parts = split(reach);
    if (parts.crossing) crossings_.push_back(*parts.crossing);
    reach = parts.below;
  }
  arrival_ = reach;
}

void RouteBuilder::add_leaf_path(const Meeting& meeting) {
  const LeafPath path = meeting.leaf_path();
  const Cell& leaf = *meeting.target->cell.cell;
  add_region(route_.regions, leaf.region);
  route_.source = path.source;
  route_.segments.push_back(path.source.segment);
  route_.target = path.target.segment.valid()
                      ? path.target
                      : arrive(*meeting.target, leaf.segments.index_of(path.source.segment), route_.segments);
}

// Splits all parts of the path in turn, one level of each, so that their cache misses overlap.
void RouteBuilder::split_crossings() {
  pieces_.assign(1, {});
  walking_.clear();
  link_after(0);
  for (uint32_t i = 1; i < pieces_.size(); ++i) {
    const Crossing& crossing = pieces_[i].crossing;
    const Cell& cell = *crossing.cell.cell;
    if (cell.kind == Cell::kLeaf) {
      prefetch_advance(crossing);
      walking_.push_back(i);
    } else if (cell.kind == Cell::kInner) {
      split(crossing, crossings_);
    } else if (const auto& region = costs_->regions[cell.region]) {
      add_region(route_.regions, cell.region);
      crossings_.push_back(Crossing::through(root_of(*region), crossing.from, crossing.to, crossing.time));
    } else {
      pieces_[i].is_gap = true;
    }
    link_after(i);
  }
}

// Makes pieces of crossings_, and starts loading what they need.
void RouteBuilder::link_after(uint32_t index) {
  for (const Crossing& crossing : crossings_) {
    if (crossing.time == 0) continue;
    if (crossing.cell->kind == Cell::kInner) prefetch_split(crossing);
    if (crossing.cell->kind == Cell::kLeaf) prefetch(&crossing.cell->forks[crossing.from]);
    const uint32_t added = pieces_.size();
    pieces_.emplace_back().crossing = crossing;
    pieces_[added].next = std::exchange(pieces_[index].next, added);
    index = added;
  }
  crossings_.clear();
}

// Likewise walks all leaves in turn, one segment of each.
void RouteBuilder::walk_leaves() {
  walked_.clear();
  while (!walking_.empty()) {
    size_t unfinished = 0;
    for (const uint32_t index : walking_) {
      Piece& piece = pieces_[index];
      const SegmentId segment = advance(piece.crossing);
      prefetch_advance(piece.crossing);
      prefetch(&map_->segment(segment).length_cm);
      walked_.emplace_back(index, segment);
      ++piece.segments;
      walking_[unfinished] = index;
      unfinished += piece.crossing.time != 0 ? 1 : 0;
    }
    walking_.resize(unfinished);
  }
}

void RouteBuilder::collect_pieces() {
  uint32_t at = route_.segments.size();
  route_.segments.resize(at + walked_.size());
  for (uint32_t i = pieces_.front().next; i != 0; i = pieces_[i].next) {
    Piece& piece = pieces_[i];
    piece.at = std::exchange(at, at + piece.segments);
    if (!piece.is_gap) continue;
    const Cell& cell = *piece.crossing.cell.cell;
    add_gap(cell.region, map_->exits(cell.region)[piece.crossing.to], at, border_length(*costs_, piece.crossing));
  }
  for (const auto& [index, segment] : walked_) route_.segments[pieces_[index].at++] = segment;
}

void RouteBuilder::add_gap(RegionId region, SegmentId exit, uint32_t at, uint64_t length_cm) {
  route_.gaps.push_back({.region = region, .exit = exit, .at = at});
  route_.length_cm += length_cm;
  add_region(route_.regions, region);
}

void RouteBuilder::name_gap_entries() {
  const Gap* last = nullptr;
  for (Gap& gap : route_.gaps) {
    if (last != nullptr && last->at == gap.at) {
      gap.entry = last->exit;
    } else if (gap.at > 0) {
      gap.entry = route_.segments[gap.at - 1];
    }
    last = &gap;
  }
}

Route RouteBuilder::finish() {
  const map::Map& map = *map_;
  split_crossings();
  walk_leaves();
  collect_pieces();
  if (const Step* target = arrival_.step; target != nullptr && target->label != nullptr) {
    add_gap(target->cell->region, {}, route_.segments.size(), label_length(arrival_));
  } else if (target != nullptr) {
    add_region(route_.regions, target->cell->region);
    route_.target = arrive(*target, target->cell->segments.size() + arrival_.place, route_.segments);
  }
  name_gap_entries();

  for (const SegmentId segment : route_.segments) route_.length_cm += map.segment(segment).length_cm;
  if (route_.source.segment.valid()) {
    route_.length_cm -= map::part_cm(map.segment(route_.source.segment), route_.source.offset);
  }
  if (route_.target.segment.valid()) route_.length_cm -= length_to_head(map, route_.target);
  return std::move(route_);
}

}  // namespace kestrel::overlay
