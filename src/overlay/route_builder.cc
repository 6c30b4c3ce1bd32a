#include "overlay/route_builder.h"

#include "overlay/odometer.h"
#include "overlay/region_set.h"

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

Route RouteBuilder::build(const Costs& costs, Reach reach) {
  start(costs);
  reach.step->by == kExits ? add_source(reach) : add_target(reach);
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
  map_ = &costs.top->layout().map();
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
    add_gap(cell, {}, map_->exits(cell.region)[reach.place], label_length(reach));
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

// Unpacks all parts of the path in turn, a little of each, so that their cache misses overlap.
void RouteBuilder::unpack_crossings() {
  pieces_.assign(1, {});
  replace(0);
  for (uint32_t i = 1; i < pieces_.size(); ++i) {
    Piece& piece = pieces_[i];
    const Cell& cell = *piece.crossing.cell.cell;
    if (cell.kind == Cell::kLeaf) {
      walk(i);
    } else if (cell.kind == Cell::kInner) {
      split(piece.crossing, crossings_);
      replace(i);
    } else if (const auto& region = costs_->regions[cell.region]) {
      add_region(route_.regions, cell.region);
      crossings_.push_back(
          Crossing::through(root_of(*region), piece.crossing.from, piece.crossing.to, piece.crossing.time));
      replace(i);
    } else {
      piece.is_gap = true;
    }
  }
}

// Links crossings_ in after a piece, and starts loading what they need.
void RouteBuilder::replace(uint32_t index) {
  for (const Crossing& crossing : crossings_) {
    if (crossing.time == 0) continue;
    if (crossing.cell->kind == Cell::kInner) prefetch_split(crossing);
    if (crossing.cell->kind == Cell::kLeaf) prefetch(&crossing.cell->forks[crossing.from]);
    index = insert_after(index, {crossing});
  }
  crossings_.clear();
}

void RouteBuilder::walk(uint32_t index) {
  Piece& piece = pieces_[index];
  Crossing rest = piece.crossing;
  if (piece.is_loaded) {
    piece.segment = advance(rest);
    prefetch(&map_->segment(piece.segment).length_cm);
    if (rest.time == 0) return;
  }
  prefetch_advance(rest);
  insert_after(index, {.crossing = rest, .is_loaded = true});
}

uint32_t RouteBuilder::insert_after(uint32_t index, Piece piece) {
  piece.next = std::exchange(pieces_[index].next, pieces_.size());
  pieces_.push_back(piece);
  return pieces_.size() - 1;
}

void RouteBuilder::add_gap(const Cell& region, SegmentId entry, SegmentId exit, uint64_t length_cm) {
  route_.gaps.push_back({region.region, entry, exit, static_cast<uint32_t>(route_.segments.size())});
  route_.length_cm += length_cm;
  add_region(route_.regions, region.region);
}

SegmentId RouteBuilder::last_segment() const {
  const bool after_gap = !route_.gaps.empty() && route_.gaps.back().at == route_.segments.size();
  return after_gap ? route_.gaps.back().exit : route_.segments.back();
}

Route RouteBuilder::finish() {
  const map::Map& map = *map_;
  unpack_crossings();
  for (uint32_t i = pieces_.front().next; i != 0; i = pieces_[i].next) {
    const Piece& piece = pieces_[i];
    if (piece.segment.valid()) route_.segments.push_back(piece.segment);
    if (!piece.is_gap) continue;
    const Cell& cell = *piece.crossing.cell.cell;
    add_gap(cell, last_segment(), map.exits(cell.region)[piece.crossing.to], border_length(*costs_, piece.crossing));
  }
  if (const Step* target = arrival_.step; target != nullptr && target->label != nullptr) {
    add_gap(*target->cell.cell, last_segment(), {}, label_length(arrival_));
  } else if (target != nullptr) {
    add_region(route_.regions, target->cell->region);
    route_.target = arrive(*target, target->cell->segments.size() + arrival_.place, route_.segments);
  }

  for (const SegmentId segment : route_.segments) route_.length_cm += map.segment(segment).length_cm;
  if (route_.source.segment.valid()) {
    route_.length_cm -= map::part_cm(map.segment(route_.source.segment), route_.source.offset);
  }
  if (route_.target.segment.valid()) route_.length_cm -= length_to_head(map, route_.target);
  return std::move(route_);
}

}  // namespace kestrel::overlay
