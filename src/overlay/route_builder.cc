#include "overlay/route_builder.h"

#include "overlay/odometer.h"
#include "overlay/region_set.h"

namespace kestrel::overlay {
namespace {

const map::Map& map_of(const Costs& costs) { return costs.top->layout().map(); }

}  // namespace

Route RouteBuilder::build(const Costs& costs, const Meeting& meeting) {
  start(costs);
  route_.time_ms = meeting.time;
  if (meeting.in_leaf()) {
    add_leaf_path(meeting);
  } else {
    const Summit summit = meeting.summit();
    add_source(summit.source);
    if (summit.crossing.time != 0) crossings_.push_back(summit.crossing);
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
    add_gap(cell, {}, map_of(*costs_).exits(cell.region)[reach.place], label_length(reach));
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

// Splits the whole path one level at a time, so that the cache misses of its parts overlap.
void RouteBuilder::unpack_crossings() {
  for (bool again = true; again; crossings_.swap(next_crossings_)) {
    again = false;
    next_crossings_.clear();
    for (const Crossing& crossing : crossings_) {
      if (crossing.cell->kind == Cell::kInner) prefetch(crossing);
    }
    for (const Crossing& crossing : crossings_) {
      const Cell& cell = *crossing.cell.cell;
      if (cell.kind == Cell::kInner) {
        split(crossing, next_crossings_);
        again = true;
      } else if (cell.kind == Cell::kRegion && costs_->regions[cell.region] != nullptr) {
        add_region(route_.regions, cell.region);
        const CellCosts root = root_of(*costs_->regions[cell.region]);
        next_crossings_.push_back(Crossing::through(root, crossing.from, crossing.to, crossing.time));
        again = true;
      } else {
        next_crossings_.push_back(crossing);
      }
    }
  }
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
  constexpr size_t kLeavesAhead = 3;
  const map::Map& map = map_of(*costs_);
  unpack_crossings();
  for (size_t i = 0; i < crossings_.size(); ++i) {
    if (i + kLeavesAhead < crossings_.size()) prefetch(crossings_[i + kLeavesAhead]);
    const Crossing& crossing = crossings_[i];
    const Cell& cell = *crossing.cell.cell;
    if (cell.kind == Cell::kLeaf) {
      walk(crossing, route_.segments);
    } else {
      add_gap(cell, last_segment(), map.exits(cell.region)[crossing.to], border_length(*costs_, crossing));
    }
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
