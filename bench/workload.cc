#include "bench/workload.h"

#include <tbb/parallel_for.h>

#include "client/points.h"
#include "tools/sim/nearby.h"
#include "tools/sim/points.h"

namespace kestrel::bench {

Workload::Workload(const map::Map& map, uint64_t seed)
    : map_(map), places_(map), world_(places_, seed), demand_(places_), random_(seed) {}

IdVector<SegmentId, map::Speed> Workload::speeds(int minute) const {
  IdVector<SegmentId, map::Speed> speeds(map_.segments().size());
  tbb::parallel_for(0U, map_.segments().size(), [&](uint32_t index) {
    const SegmentId id{index};
    const uint32_t ms = world_.weight(map_.original_of(id), minute * int64_t{60'000}).ms();
    speeds[id] = map::Speed::from_kmh(map_.segment(id).length_cm * 36.0 / ms);
  });
  return speeds;
}

test::Weights Workload::weights(const IdVector<SegmentId, map::Speed>& speeds) const {
  test::Weights weights;
  for (const SegmentId id : map_.segments()) weights.add(map_.weight(id, speeds[id]));
  return weights;
}

Call Workload::matching() {
  const v1::MatrixRequest request = demand_.matching(random_);
  return snap(request.sources(), request.targets());
}

Call Workload::scattering() {
  const v1::MatrixRequest request = demand_.matching(random_);
  return snap(request.targets(), request.sources());
}

std::vector<Call> Workload::nearest(size_t calls, uint32_t segments_a_driver) {
  constexpr size_t kDrivers = 50;
  std::vector<map::Pose> fleet(map_.segments().size() / segments_a_driver);
  sim::Nearby nearby{fleet.size()};
  for (uint32_t i = 0; i < fleet.size(); ++i) {
    fleet[i] = map::pose_at(map_, places_.anywhere(random_));
    nearby.add(i, fleet[i].place);
  }
  sim::Demand demand{places_};
  demand.add_venues(random_.below(UINT32_MAX));
  std::vector<Call> drawn;
  while (drawn.size() < calls) {
    v1::MatrixRequest request;
    const Coordinate pickup = demand.pickup(random_);
    sim::write_pin(pickup, *request.add_targets());
    for (const uint32_t driver : nearby.nearest(pickup, kDrivers))
      sim::write_point(fleet[driver], *request.add_sources());
    if (request.sources_size() > 0) drawn.push_back(snap(request.sources(), request.targets()));
  }
  return drawn;
}

Call Workload::trip() {
  const v1::MatrixRequest request = demand_.travel_time(random_);
  return snap(request.sources(), request.targets());
}

Call Workload::metro_table(int sources, int targets) {
  v1::MatrixRequest request;
  while (request.targets_size() < targets) {
    const Coordinate place = map_.junction(map_.segment(places_.anywhere(random_).segment).tail);
    if (&places_.metro_at(place) != &places_.metros().front()) continue;
    v1::Point& point = request.sources_size() < sources ? *request.add_sources() : *request.add_targets();
    const Coordinate off_road = sim::scatter(place, 20, random_);
    point.set_lon(off_road.lon());
    point.set_lat(off_road.lat());
  }
  return snap(request.sources(), request.targets());
}

Call Workload::dispatch(int drivers, int pickups) {
  const v1::MatrixRequest request = demand_.dispatch(drivers, pickups, random_);
  return snap(request.sources(), request.targets());
}

Call Workload::snap(const google::protobuf::RepeatedPtrField<v1::Point>& sources,
                    const google::protobuf::RepeatedPtrField<v1::Point>& targets) const {
  Call call;
  std::vector<size_t> starts{0};
  std::vector<Coordinate> places;
  for (const auto* side : {&sources, &targets}) {
    for (const v1::Point& point : *side) {
      const map::Pin pin = client::pin_of(point);
      const map::Snap snap = map::snap(map_, pin);
      std::vector<map::Position> positions;
      if (side == &sources) positions.assign(snap.positions().begin(), snap.positions().end());
      if (side == &targets) map::append_arrivals(map_, snap, positions);
      // A query node makes two ends of a point on a border. Here it keeps one.
      std::ranges::copy_if(positions, std::back_inserter(call.positions), [&](map::Position position) {
        return map_.region_of(position.segment) == map_.region_of(positions.front().segment);
      });
      places.push_back(pin.place);
      starts.push_back(call.positions.size());
    }
  }
  for (size_t i = 0; i + 1 < starts.size(); ++i) {
    (std::cmp_less(i, sources.size()) ? call.sources : call.targets)
        .push_back({std::span{call.positions}.subspan(starts[i], starts[i + 1] - starts[i]), nullptr, places[i]});
  }
  return call;
}

}  // namespace kestrel::bench
