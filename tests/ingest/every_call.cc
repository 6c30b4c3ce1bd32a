#include "ingest/every_call.h"

#include "query/engine/engine.h"

namespace kestrel::ingest {
namespace {

query::StagedPtr at_free_flow(const map::Map& map, snapshot::SnapshotPtr snapshot) {
  query::Staged staged{std::move(snapshot)};
  overlay::Borders borders;
  for (const RegionId region : map.regions()) {
    std::vector<map::Speed> speeds;
    for (const SegmentId segment : map.region(region).segments) speeds.push_back(map.segment(segment).free_flow);
    const auto costs =
        customize(std::make_shared<const overlay::RegionLayout>(map, region), std::span<const map::Speed>{speeds});
    staged.costs.regions.add(costs);
    borders.add(std::make_shared<const overlay::BorderCosts>(border_costs(*costs)));
  }
  staged.costs.top = customize(std::make_shared<const overlay::TopLayout>(map), borders);
  return std::make_shared<const query::Staged>(std::move(staged));
}

template <typename Response>
Response ask(simulation::Machine& node, query::Engine& engine, const auto& request) {
  std::optional<Result<Response>> answer;
  engine.answer(request, query::Context{{.deadline = node.now() + 10s}},
                query::Done<Response>{[&](Result<Response> got) { answer = std::move(got); }});
  KESTREL_CHECK(answer || node.world().run_until([&] { return answer.has_value(); }, 11s));
  return value_or_fail(std::move(*answer));
}

void set(v1::Point* point, Coordinate place) {
  point->set_lon(place.lon());
  point->set_lat(place.lat());
}

}  // namespace

Citations cite_every_call(simulation::Machine& node, const map::Map& map, snapshot::SnapshotPtr snapshot,
                          Profile profile, Coordinate from, Coordinate to) {
  query::Shelf shelf;
  shelf.set_in_service(snapshot->id());
  shelf.put(at_free_flow(map, std::move(snapshot)));
  const cluster::ViewSource views;
  query::Engine engine{node, shelf, views, snapshot::kDegradedAfter};
  const std::string name{name_of(profile)};
  Citations citations;

  v1::BatchRequest batch;
  v1::MatrixRequest& matrix = *batch.add_calls()->mutable_matrix();
  matrix.set_profile(name);
  set(matrix.add_sources(), from);
  set(matrix.add_targets(), to);
  citations["Matrix"] = ask<v1::MatrixResponse>(node, engine, matrix).snapshot();

  v1::RouteRequest& route = *batch.add_calls()->mutable_route();
  route.set_profile(name);
  route.set_with_positions(true);
  for (const Coordinate place : {from, to}) set(route.add_points(), place);
  const auto found = ask<v1::RouteResponse>(node, engine, route);
  citations["Route"] = found.snapshot();

  const auto both = ask<v1::BatchResponse>(node, engine, batch);
  citations["Matrix in a Batch"] = both.results(0).matrix().snapshot();
  citations["Route in a Batch"] = both.results(1).route().snapshot();

  v1::NavigateRequest navigate;
  navigate.set_profile(name);
  set(navigate.mutable_position(), from);
  set(navigate.mutable_destination(), to);
  *navigate.mutable_segments() = found.segments();
  navigate.set_map(std::string{map.id()});
  citations["Navigate"] = ask<v1::NavigateResponse>(node, engine, navigate).snapshot();

  v1::IsochroneRequest isochrone;
  isochrone.set_profile(name);
  set(isochrone.mutable_point(), from);
  isochrone.add_seconds(std::min<uint32_t>(found.duration_ms() / 1000, 3600));
  citations["Isochrone"] = ask<v1::IsochroneResponse>(node, engine, isochrone).snapshot();
  return citations;
}

}  // namespace kestrel::ingest
