#include "overlay/labels/label_trips.h"

#include "map/geometry.h"
#include "overlay/search/region_set.h"

namespace kestrel::overlay {

std::optional<uint32_t> LabelTrips::time(const Costs& costs, const End& source, const End& target,
                                         std::vector<RegionId>& regions) {
  arena_.clear();
  if (const std::optional<HubMeeting> meeting = meet_at_hub(costs, source, target, false, arena_))
    return meeting->time();
  const std::optional<Meeting> meeting = across_.meet(costs, source, target, false, arena_);
  if (!meeting) return std::nullopt;
  for (const Passage& passage : across_.passages(*meeting)) add_region(regions, passage.region);
  return meeting->time;
}

std::optional<uint32_t> LabelTrips::trace(const Costs& costs, const End& source, const End& target) {
  arena_.clear();
  crossings_.clear();
  passages_ = {};
  if (const std::optional<HubMeeting> meeting = meet_at_hub(costs, source, target, true, arena_)) {
    return path_.trace(*meeting) ? std::optional{meeting->time()} : std::nullopt;
  }
  const std::optional<Meeting> meeting = across_.meet(costs, source, target, true, arena_);
  if (!meeting) return std::nullopt;
  passages_ = across_.passages(*meeting);
  return path_.trace(costs, across_, passages_) ? std::optional{meeting->time} : std::nullopt;
}

Route LabelTrips::unpack(const Costs& costs) {
  Route route = routes_.build(costs, path_.source(), crossings_, path_.target());
  for (const Passage& passage : passages_) add_region(route.regions, passage.region);
  return route;
}

std::optional<Route> LabelTrips::route(const Costs& costs, const End& source, const End& target) {
  const std::optional<uint32_t> time = trace(costs, source, target);
  if (!time) return std::nullopt;
  for (const Hop& hop : path_.hops()) crossings_.push_back(crossing_of(hop));
  Route route = unpack(costs);
  route.time_ms = *time;
  return route;
}

std::optional<RouteLine> LabelTrips::line(const Costs& costs, const End& source, const End& target) {
  const std::optional<uint32_t> time = trace(costs, source, target);
  if (!time) return std::nullopt;
  kept_.clear();
  for (const Hop& hop : path_.hops()) {
    if (const HopLine* const line = kept_.emplace_back(hop.labels->find_line(hop))) {
      prefetch_exactly(line, 3 * kCacheLine);
    } else {
      prefetch(hop.block->cell);
    }
  }
  for (const End* end : {&source, &target}) prefetch(&costs.map().segment(end->positions.front().segment));
  for (size_t i = 0; i < kept_.size(); ++i) {
    if (kept_[i] == nullptr) crossings_.push_back(crossing_of(path_.hops()[i]));
  }
  Route parts = unpack(costs);
  RouteLine line = draw(costs.map(), parts);
  line.time_ms = *time;
  line.regions = std::move(parts.regions);
  return line;
}

// `parts` lacks the hops whose lines are kept.
RouteLine LabelTrips::draw(const map::Map& map, const Route& parts) const {
  const std::span<const SegmentId> segments = parts.segments;
  const std::span<const uint32_t> starts = routes_.crossing_starts();
  size_t kept_bytes = 0;
  for (const HopLine* line : kept_) kept_bytes += line == nullptr ? 0 : line->bytes;
  map::PolylineWriter writer{map, segments, kept_bytes};
  writer.start_at(parts.source);
  writer.add(segments.subspan(1, starts.front() - 1));

  map::TollMeter meter;
  const map::Segment &first = map.segment(segments.front()), &last = map.segment(segments.back());
  meter.drive(first.length_cm - map::part_cm(first, parts.source.offset),
              map::has_toll(map, segments.front(), parts.source.offset, map::Position::kEnd));
  meter.drive(map, segments.subspan(1, starts.front() - 1));
  const uint32_t* start = starts.data();
  for (size_t i = 0; i < kept_.size(); ++i) {
    if (const HopLine* const line = kept_[i]) {
      writer.add(line->part());
      if (line->toll_cm > 0) meter.add_toll(meter.driven_cm + line->to_toll_cm, line->toll_cm);
      meter.driven_cm += line->length_cm;
      continue;
    }
    const std::span<const SegmentId> own = segments.subspan(start[0], start[1] - start[0]);
    ++start;
    const uint64_t start_cm = meter.driven_cm;
    const uint64_t toll_cm = meter.drive(map, own);
    const uint64_t own_cm = meter.driven_cm - start_cm;
    const map::LinePart part = writer.add(own);
    const Hop& hop = path_.hops()[i];
    if (own_cm > UINT32_MAX || (toll_cm > 0 && toll_cm > meter.runs.back().length_cm)) continue;
    const uint64_t to_toll_cm = toll_cm > 0 ? meter.runs.back().end_cm() - toll_cm - start_cm : 0;
    hop.labels->keep_line(
        hop, {static_cast<uint32_t>(own_cm), static_cast<uint32_t>(to_toll_cm), static_cast<uint32_t>(toll_cm)}, part);
  }
  const std::span<const SegmentId> rest = segments.subspan(starts.back(), segments.size() - 1 - starts.back());
  writer.add(rest);
  meter.drive(map, rest);
  meter.drive(map::part_cm(last, parts.target.offset), map::has_toll(map, segments.back(), 0, parts.target.offset));
  map::Line line = std::move(writer).end_at(parts.target);
  return {.length_cm = meter.driven_cm,
          .polyline = std::move(line.polyline),
          .passed = std::move(line.passed),
          .tolls = std::move(meter.runs)};
}

}  // namespace kestrel::overlay
