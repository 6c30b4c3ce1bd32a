#include "overlay/search/odometer.h"

#include "base/hash.h"
#include "overlay/search/region_set.h"
#include "overlay/search/unpack.h"

namespace kestrel::overlay {
namespace {

constexpr size_t kMemories = size_t{1} << 17;

}  // namespace

void Odometer::reset(const map::Map& map, const Costs* costs, bool inside_regions) {
  map_ = &map;
  costs_ = costs;
  inside_regions_ = inside_regions;
  ++round_;
  memories_.resize(kMemories);
  regions_.clear();
}

uint64_t Odometer::remember(const void* owner, uint64_t places, const auto& measure) {
  Memory& memory = memories_[mix64(reinterpret_cast<uintptr_t>(owner) * 65537 + places) % kMemories];
  if (memory.round != round_ || memory.owner != owner || memory.places != places) {
    memory = {owner, places, measure(), round_};
  }
  return memory.length_cm;
}

uint64_t Odometer::length_of(const Crossing& crossing) {
  if (crossing.time == 0) return 0;
  return remember(crossing.cell.cell, uint64_t{crossing.from} << 32 | crossing.to, [&] { return measure(crossing); });
}

uint64_t Odometer::length_of(Reach reach) {
  if (!inside_regions_ && reach.step->cell->region.valid()) return 0;
  return remember(reach.step, reach.place, [&] { return measure(reach); });
}

uint64_t Odometer::length_of(const LeafPath& path, const Step& target) {
  const map::Segment& first = map_->segment(path.source.segment);
  if (path.target.segment.valid())
    return map::part_cm(first, path.target.offset) - map::part_cm(first, path.source.offset);
  return length_to_head(*map_, path.source) +
         length_to_target(target, target.cell->segments.index_of(path.source.segment));
}

uint64_t Odometer::measure(const Crossing& crossing) {
  if (crossing.cell->kind == Cell::kRegion) {
    add_region(regions_, crossing.cell->region);
    return border_length(*costs_, crossing);
  }
  if (crossing.cell->kind == Cell::kLeaf) {
    walked_.clear();
    for (Crossing rest = crossing; rest.time != 0;) walked_.push_back(advance(rest));
    return walked_length();
  }
  const size_t first = pending_.size();
  split(crossing, pending_);
  uint64_t length = 0;
  while (pending_.size() > first) {
    const Crossing part = pending_.back();
    pending_.pop_back();
    length += length_of(part);
  }
  return length;
}

uint64_t Odometer::measure(Reach reach) {
  const Step& step = *reach.step;
  if (step.cell->kind == Cell::kRegion) return label_length(reach);
  if (step.cell->kind == Cell::kInner) {
    const ReachParts parts = split(reach);
    return length_of(parts.below) + (parts.crossing ? length_of(*parts.crossing) : 0);
  }
  if (step.by == kEntries) return length_to_target(step, step.cell->segments.size() + reach.place);
  const auto [source, crossing] = leave_source(reach);
  return length_to_head(*map_, source) + length_of(crossing);
}

uint64_t Odometer::length_to_target(const Step& target, uint32_t vertex) {
  walked_.clear();
  const map::Position end = arrive(target, vertex, walked_);
  return walked_length() - length_to_head(*map_, end);
}

uint64_t Odometer::walked_length() const {
  uint64_t length = 0;
  for (const SegmentId segment : walked_) length += map_->segment(segment).length_cm;
  return length;
}

}  // namespace kestrel::overlay
