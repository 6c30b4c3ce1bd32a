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
    add_crossing(summit.crossing);
    add_target(summit.target);
  }
  return finish();
}

Route RouteBuilder::build(const Costs& costs, Reach source, std::span<const Crossing> between, Reach target) {
  start(costs);
  add_source(source);
  const size_t first = pieces_.all.size();
  for (const Crossing& crossing : between) add_crossing(crossing);
  add_target(target);
  const size_t end = pieces_.all.size();
  Route route = finish();
  starts_.clear();
  for (size_t piece = first; piece <= first + between.size(); ++piece) {
    starts_.push_back(piece < end ? ends_[piece] - pieces_.all[piece].segments : 1 + pieces_.walked.size());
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
  add_crossing(crossing);
  return finish();
}

void RouteBuilder::start(const Costs& costs) {
  constexpr size_t kUsualSegments = 256;
  costs_ = &costs;
  map_ = &costs.map();
  route_ = {};
  route_.segments.reserve(kUsualSegments);
  pieces_.all.assign(1, {});
  pieces_.walked.clear();
  last_piece_ = 0;
  arrival_ = {};
}

void RouteBuilder::add_source(Reach reach) {
  const Cell& cell = *reach.step->cell.cell;
  if (cell.kind == Cell::kInner) {
    const ReachParts parts = split(reach);
    add_source(parts.below);
    if (parts.crossing) add_crossing(*parts.crossing);
  } else if (cell.kind == Cell::kRegion) {
    add_gap(cell.region, map_->exits(cell.region)[reach.place], 0, label_length(reach));
  } else {
    const auto [source, crossing] = leave_source(reach);
    add_region(route_.regions, cell.region);
    route_.source = source;
    route_.segments.push_back(source.segment);
    add_crossing(crossing);
  }
}

void RouteBuilder::add_target(Reach reach) {
  while (reach.step->cell->kind == Cell::kInner) {
    const ReachParts parts = split(reach);
    if (parts.crossing) add_crossing(*parts.crossing);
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

void RouteBuilder::add_crossing(const Crossing& crossing) {
  if (crossing.time != 0) last_piece_ = pieces_.add_after(last_piece_, crossing);
}

// A piece in a region that is not held stays as it is.
void RouteBuilder::split_into_leaves() {
  while (!pieces_.unsplit.empty()) {
    split_pieces(pieces_);
    for (const uint32_t index : pieces_.in_regions) {
      Crossing& crossing = pieces_.all[index].crossing;
      const auto& region = costs_->regions[crossing.cell->region];
      if (!region) continue;
      add_region(route_.regions, crossing.cell->region);
      crossing = Crossing::through(root_of(*region), crossing.from, crossing.to, crossing.time);
      pieces_.unsplit.push_back(index);
    }
    pieces_.in_regions.clear();
  }
}

void RouteBuilder::collect_pieces() {
  uint32_t at = route_.segments.size();
  route_.segments.resize(at + pieces_.walked.size());
  ends_.resize(std::max(ends_.size(), pieces_.all.size()));
  for (uint32_t i = pieces_.all.front().next; i != 0; i = pieces_.all[i].next) {
    const Pieces::Piece& piece = pieces_.all[i];
    ends_[i] = std::exchange(at, at + piece.segments);
    if (piece.segments != 0) continue;
    const Cell& cell = *piece.crossing.cell.cell;
    add_gap(cell.region, map_->exits(cell.region)[piece.crossing.to], at, border_length(*costs_, piece.crossing));
  }
  for (const auto& [index, segment] : pieces_.walked) route_.segments[ends_[index]++] = segment;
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
  split_into_leaves();
  walk_pieces(map, pieces_);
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
