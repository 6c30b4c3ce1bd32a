#include "query/regions/region_work.h"

#include <deque>

#include "client/points.h"
#include "overlay/search/region_set.h"
#include "query/regions/route_lines.h"
#include "snapshot/format.h"

namespace kestrel::query {
namespace {

using WireEnds = google::protobuf::RepeatedPtrField<pb::End>;
using overlay::Direction;

overlay::Gap from_wire(const pb::Gap& wire) {
  return {RegionId{wire.region()}, SegmentId{wire.entry()}, SegmentId{wire.exit()}, wire.at()};
}

template <typename I, typename Wire>
void ids_to_wire(const std::vector<I>& ids, Wire& wire) {
  wire.Reserve(static_cast<int>(ids.size()));
  for (const I id : ids) wire.Add(id.value);
}

template <typename I, typename Wire>
std::vector<I> ids_from_wire(const Wire& wire) {
  return std::vector<I>(wire.begin(), wire.end());
}

RegionId if_on(const map::Map& map, RegionId region) { return map.regions().contains(region) ? region : RegionId{}; }

RegionId region_of(const map::Map& map, SegmentId segment) {
  return map.segments().contains(segment) ? map.region_of(segment) : RegionId{};
}

RegionId region_of(const map::Map& map, const WirePositions& positions) {
  return positions.empty() ? RegionId{} : region_of(map, SegmentId{positions[0].segment()});
}

RegionId region_of(const map::Map& map, const WireEnds& ends) {
  const auto placed = std::ranges::find_if(ends, [](const pb::End& end) { return !end.positions().empty(); });
  return placed == ends.end() ? RegionId{} : region_of(map, placed->positions());
}

// Checks ends from the wire and keeps what they point to. Once one is wrong, the rest come out empty.
class EndReader {
 public:
  EndReader(const Staged& staged, bool needs_lengths) : staged_(staged), needs_lengths_(needs_lengths) {}

  const Result<>& status() const { return status_; }

  std::span<const map::Position> read(const WirePositions& wire) {
    const RegionId region = region_of(map(), wire);
    if (!region.valid()) return refuse(error(Code::kInvalidArgument, "an end is not on this map"));
    if (!holds(region)) return {};
    std::vector<map::Position>& positions = positions_.emplace_back();
    for (const v1::Position& position : wire) {
      positions.push_back(client::position_of(position));
      if (!map().region(region).segments.contains(positions.back().segment)) {
        return refuse(error(Code::kInvalidArgument, "an end lies in several regions"));
      }
    }
    return positions;
  }

  overlay::End read(const pb::End& wire, Direction direction) {
    if (wire.label().empty()) return {read(wire.positions())};
    Result<overlay::Label> label = overlay::Label::from_bytes(map(), wire.label());
    if (!label) return {refuse(error_of(label))};
    if (label->direction != direction || (needs_lengths_ && label->lengths_cm.size() != label->times_ms.size())) {
      return {refuse(error(Code::kInvalidArgument, "a label does not fit its end"))};
    }
    return {.label = &labels_.emplace_back(std::move(*label))};
  }

  std::vector<overlay::End> read(const WireEnds& wire, Direction direction) {
    std::vector<overlay::End> ends;
    for (const pb::End& end : wire) ends.push_back(read(end, direction));
    return ends;
  }

  bool holds(RegionId region) {
    if (map().regions().contains(region) && staged_.holds(region)) return true;
    status_ = error(Code::kAborted, "a replica lacks region {} under snapshot {}", region, staged_.id());
    return false;
  }

 private:
  const map::Map& map() const { return staged_.costs.map(); }
  std::span<const map::Position> refuse(tl::unexpected<Error> cause) {
    status_ = std::move(cause);
    return {};
  }

  const Staged& staged_;
  const bool needs_lengths_;
  Result<> status_;
  std::deque<std::vector<map::Position>> positions_;
  std::deque<overlay::Label> labels_;
};

isochrone::Crossings crossings_of(const google::protobuf::Map<uint32_t, uint32_t>& wire) {
  isochrone::Crossings crossings;
  for (const auto& [id, time_ms] : wire) crossings.emplace(SegmentId{id}, time_ms);
  return crossings;
}

}  // namespace

Result<pb::LabelResponse> work_on(const pb::LabelRequest& request, const Staged& staged, overlay::Search& search) {
  EndReader reader{staged, request.with_lengths()};
  const Direction direction = request.to_target() ? Direction::kToTarget : Direction::kFromSource;
  pb::LabelResponse response;
  for (const pb::End& end : request.ends()) {
    const std::span<const map::Position> positions = reader.read(end.positions());
    if (!reader.status()) return error_of(reader.status());
    const std::span places{end.measured_places().data(), static_cast<size_t>(end.measured_places_size())};
    response.add_labels(search.label(staged.costs, positions, direction, request.with_lengths(), places).to_bytes());
  }
  return response;
}

Result<pb::BlockResponse> work_on(const pb::BlockRequest& request, const Staged& staged, overlay::Search& search) {
  EndReader reader{staged, request.with_lengths()};
  const std::vector<overlay::End> sources = reader.read(request.sources(), Direction::kFromSource);
  const std::vector<overlay::End> targets = reader.read(request.targets(), Direction::kToTarget);
  if (!reader.status()) return error_of(reader.status());
  const overlay::Matrix block = search.matrix(staged.costs, sources, targets, request.with_lengths());
  pb::BlockResponse response;
  response.mutable_times_ms()->Add(block.times_ms.begin(), block.times_ms.end());
  response.mutable_lengths_cm()->Add(block.lengths_cm.begin(), block.lengths_cm.end());
  ids_to_wire(block.regions, *response.mutable_regions());
  return response;
}

Result<pb::LegResponse> work_on(const pb::LegRequest& request, const Staged& staged, overlay::Search& search) {
  EndReader reader{staged, false};
  const overlay::End source = reader.read(request.source(), Direction::kFromSource);
  const overlay::End target = reader.read(request.target(), Direction::kToTarget);
  if (!reader.status()) return error_of(reader.status());
  const std::optional<overlay::Route> route = search.route(staged.costs, source, target);
  pb::LegResponse response;
  if (!route) return response;
  response.set_found(true);
  response.set_time_ms(route->time_ms);
  to_wire(route->source, *response.mutable_source());
  to_wire(route->target, *response.mutable_target());
  request.as_lines() ? draw_between_gaps(staged.costs.map(), *route, response)
                     : ids_to_wire(route->segments, *response.mutable_segments());
  ids_to_wire(route->regions, *response.mutable_regions());
  for (const overlay::Gap& gap : route->gaps) to_wire(gap, *response.add_gaps());
  return response;
}

Result<pb::FillResponse> work_on(const pb::FillRequest& request, const Staged& staged, overlay::Search& search) {
  EndReader reader{staged, false};
  const overlay::Gap gap = from_wire(request.gap());
  std::span<const map::Position> positions;
  if (reader.holds(gap.region) && !request.positions().empty()) positions = reader.read(request.positions());
  if (!reader.status()) return error_of(reader.status());
  return search.fill(staged.costs, gap, positions).map([&](const overlay::Stretch& stretch) {
    pb::FillResponse response;
    request.as_line() ? draw_gap(staged.costs.map(), gap, stretch, response)
                      : ids_to_wire(stretch.segments, *response.mutable_segments());
    to_wire(stretch.position, *response.mutable_position());
    return response;
  });
}

Result<pb::WeighResponse> work_on(const pb::WeighRequest& request, const Staged& staged, overlay::Search& /*search*/) {
  const auto weights = held_weights(staged.costs, ids_from_wire<SegmentId>(request.segments()));
  if (!weights) return error(Code::kAborted, "a replica lacks a region under snapshot {}", staged.id());
  pb::WeighResponse response;
  for (const map::Weight weight : *weights) response.add_weights(weight.bits);
  return response;
}

Result<pb::PlateauResponse> work_on(const pb::PlateauRequest& request, const Staged& staged, overlay::Search& search) {
  EndReader reader{staged, false};
  const overlay::Detours wanted{RegionId{request.region()}, request.fastest_ms(),
                                std::min(request.limit_ms(), overlay::kNoPath / 2)};
  const overlay::End source = reader.read(request.source(), Direction::kFromSource);
  const overlay::End target = reader.read(request.target(), Direction::kToTarget);
  if (!reader.holds(wanted.region) || !reader.status()) return error_of(reader.status());
  pb::PlateauResponse response;
  const overlay::Plateaus found = search.plateaus(staged.costs, source, target, wanted);
  ids_to_wire(found.regions, *response.mutable_regions());
  for (const overlay::Plateau& plateau : found.best) {
    pb::PlateauResponse::Plateau& wire = *response.add_plateaus();
    wire.set_time_ms(plateau.time_ms);
    wire.set_to_first_ms(plateau.to_first_ms);
    wire.set_to_last_ms(plateau.to_last_ms);
    wire.set_first(plateau.first.value);
    wire.set_last(plateau.last.value);
  }
  return response;
}

Result<pb::DrawResponse> work_on(const pb::DrawRequest& request, const Staged& staged, overlay::Search& search) {
  EndReader reader{staged, false};
  const AreaTask task{{request.x(), request.y()},
                      request.to_target() ? Direction::kToTarget : Direction::kFromSource,
                      std::min(request.limit_ms(), overlay::kNoPath / 2),
                      &snapshot::snap_rule_of(staged.snapshot->manifest)};
  std::vector<overlay::TimedEnd> ends;
  for (const auto& wire : request.ends())
    ends.push_back({reader.read(wire.end(), task.direction), wire.head_start_ms()});
  if (!reader.holds(RegionId{request.region()}) || !reader.status()) return error_of(reader.status());
  const auto [raster, regions, onward] =
      draw_area(staged.costs, search, task, ends, crossings_of(request.crossings()), RegionId{request.region()});
  pb::DrawResponse response;
  ids_to_wire(regions, *response.mutable_regions());
  for (const auto& [id, time_ms] : onward) (*response.mutable_onward())[id.value] = time_ms;
  response.set_level(raster.level);
  response.set_west(raster.west);
  response.set_south(raster.south);
  response.set_width(raster.width);
  response.mutable_votes()->assign(raster.votes.begin(), raster.votes.end());
  return response;
}

std::optional<std::vector<map::Weight>> held_weights(const overlay::Costs& costs, std::span<const SegmentId> segments) {
  std::vector<map::Weight> weights;
  weights.reserve(segments.size());
  for (const SegmentId segment : segments) {
    const RegionId region = region_of(costs.map(), segment);
    if (!region.valid() || !costs.regions[region]) return {};
    weights.push_back(costs.regions[region]->weight(segment));
  }
  return weights;
}

bool is_bulk(const pb::LabelRequest& request) { return request.ends_size() > 10; }
bool is_bulk(const pb::BlockRequest& request) {
  const int64_t most_pairs = request.with_lengths() && request.targets_size() > 2 ? 20 : 200;
  return int64_t{request.sources_size()} * request.targets_size() > most_pairs;
}

RegionId region_of(const map::Map& map, const pb::LabelRequest& request) { return region_of(map, request.ends()); }
RegionId region_of(const map::Map& map, const pb::BlockRequest& request) {
  const RegionId region = region_of(map, request.sources());
  return region.valid() ? region : region_of(map, request.targets());
}
RegionId region_of(const map::Map& map, const pb::LegRequest& request) {
  return region_of(map, request.source().positions());
}
RegionId region_of(const map::Map& map, const pb::FillRequest& request) {
  return if_on(map, RegionId{request.gap().region()});
}
RegionId region_of(const map::Map& map, const pb::PlateauRequest& request) {
  return if_on(map, RegionId{request.region()});
}
RegionId region_of(const map::Map& map, const pb::DrawRequest& request) {
  return if_on(map, RegionId{request.region()});
}
RegionId region_of(const map::Map& map, const pb::WeighRequest& request) {
  return request.segments().empty() ? RegionId{} : region_of(map, SegmentId{request.segments(0)});
}

void to_wire(map::Position position, v1::Position& wire) {
  wire.set_segment(position.segment.value);
  wire.set_offset(position.offset);
}

void to_wire(std::span<const map::Position> positions, WirePositions& wire) {
  for (const map::Position position : positions) to_wire(position, *wire.Add());
}

void to_wire(const overlay::Gap& gap, pb::Gap& wire) {
  wire.set_region(gap.region.value);
  wire.set_entry(gap.entry.value);
  wire.set_exit(gap.exit.value);
  wire.set_at(gap.at);
}

std::optional<overlay::Route> from_wire(const pb::LegResponse& wire) {
  if (!wire.found()) return {};
  overlay::Route route{.time_ms = wire.time_ms(),
                       .source = client::position_of(wire.source()),
                       .target = client::position_of(wire.target()),
                       .segments = ids_from_wire<SegmentId>(wire.segments()),
                       .regions = ids_from_wire<RegionId>(wire.regions())};
  for (const pb::Gap& gap : wire.gaps()) route.gaps.push_back(from_wire(gap));
  return route;
}

overlay::Stretch from_wire(const pb::FillResponse& wire) {
  return {ids_from_wire<SegmentId>(wire.segments()), client::position_of(wire.position())};
}

void add_from_wire(const pb::PlateauResponse& wire, std::vector<overlay::Plateau>& plateaus) {
  for (const auto& one : wire.plateaus())
    plateaus.push_back(
        {one.time_ms(), one.to_first_ms(), one.to_last_ms(), SegmentId{one.first()}, SegmentId{one.last()}});
}

AreaPart from_wire(const pb::DrawResponse& wire) {
  const int height = static_cast<int>(wire.votes().size()) / std::max(wire.width(), 1);
  return {{wire.level(), wire.west(), wire.south(), wire.width(), height, {wire.votes().begin(), wire.votes().end()}},
          ids_from_wire<RegionId>(wire.regions()),
          crossings_of(wire.onward())};
}

}  // namespace kestrel::query
