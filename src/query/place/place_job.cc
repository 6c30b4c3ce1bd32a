#include "query/place/place_job.h"

#include "query/regions/roads_needed.h"

namespace kestrel::query {

PlaceJob::PlaceJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule)
    : PlaceJob(costs, request, Placer{costs, rule}.snap_all(request)) {}

std::optional<PlaceJob> PlaceJob::if_movable(const overlay::Costs& costs, const Request& request,
                                             const map::SnapRule& rule) {
  Snapped snapped = Placer{costs, rule}.snap_all(request);
  if (!RoadsNeeded::ask_to_move(costs, snapped)) return std::nullopt;
  return PlaceJob{costs, request, std::move(snapped)};
}

PlaceJob::PlaceJob(const overlay::Costs& costs, const Request& request, Snapped&& snapped) {
  response_.set_map(costs.map().id());
  response_.mutable_placements()->Reserve(request.points_size());
  const auto has_previous_hint = [](const v1::Point& point) { return !point.previous_hint().empty(); };
  heeds_all_hints_ = std::ranges::count_if(request.points(), has_previous_hint) == snapped.heeded;
  for (int i = 0; i < request.points_size(); ++i) {
    snapped.clear_barriers(costs, i, Role::kStart, "point", i, *response_.mutable_moved());
    const map::Snap& snap = snapped.snaps[i];
    v1::Placement& placement = *response_.add_placements();
    if (!snap.placed()) {
      list_point(*response_.mutable_unplaced(), "point", i, off_map_reason(request.points(i)));
      continue;
    }
    write_place(snap, std::move(snapped.hints[i]), placement);
    to_wire(snap.positions(), *placement.mutable_positions());
    list_if_off_road(snap, "point", i, *response_.mutable_off_road());
  }
}

}  // namespace kestrel::query
