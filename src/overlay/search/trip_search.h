#pragma once

#include <optional>

#include "overlay/labels/label_trips.h"
#include "overlay/search/horizon.h"
#include "overlay/search/odometer.h"
#include "overlay/search/route_builder.h"

namespace kestrel::overlay {

// One source to one target: by labels if they can tell, and else first as far as its horizon guesses, and again if that
// was short. Borrows the scratch space that it is given, and clears it for each trip.
class TripSearch {
 public:
  TripSearch(Arena& arena, Odometer& odometer, RouteBuilder& routes, LabelTrips& by_labels)
      : arena_(arena), odometer_(odometer), routes_(routes), by_labels_(by_labels) {}

  std::optional<Route> route(const Costs& costs, const End& source, const End& target);

  // Fills in one pair of a matrix, and adds its path's regions. A time that the pair already has bounds the search.
  void fill_pair(const Costs& costs, const End& source, const End& target, size_t pair, Matrix& matrix);

 private:
  bool fill_by_labels(const Costs& costs, const End& source, const End& target, size_t pair, Matrix& matrix);
  Meeting meet(const Costs& costs, const End& source, const End& target);
  Meeting meet_within(const Costs& costs, const End& source, const End& target, uint32_t limit);
  std::span<const RegionId> regions_passed(const Costs& costs, const Summit& summit);

  Arena& arena_;
  Odometer& odometer_;
  RouteBuilder& routes_;
  LabelTrips& by_labels_;
  Horizon horizon_;
};

}  // namespace kestrel::overlay
