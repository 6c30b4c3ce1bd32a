// Whether closures and timed rules let a driver go on along their route.
#pragma once

#include "query/navigate/progress.h"

namespace kestrel::query {

// Both take weights from that of the leg's first segment on.
uint64_t time_of_leg(const map::Map& map, const map::Path& leg, std::span<const map::Weight> weights);
bool allows_leg(const map::Map& map, const map::MapBarriers& barriers, const map::Path& leg,
                std::span<const map::Weight> weights);
// Whether barriers let a car that has stopped at `arrived` set off on its next leg.
bool allows_leaving(const map::Map& map, const map::MapBarriers& barriers, const map::SnapRule& rule,
                    map::Position arrived, const map::Path& next);

// Borrows its arguments. The progress must have a remainder.
class BarriersAhead {
 public:
  BarriersAhead(const overlay::Costs& costs, const v1::NavigateRequest& request, const map::SnapRule& rule,
                const Progress& progress)
      : map_(costs.map().of(progress.segments.front())),
        costs_(costs),
        request_(request),
        rule_(rule),
        progress_(progress) {}

  // If the driver is following a way out of a closure: the index of an earlier segment from which it is the one given.
  std::optional<size_t> start_of_way_out() const;
  // Whether the driver is on a closed road, and is to leave it backwards.
  bool must_go_back(const v1::RouteResponse& best) const;
  // Every one that is left, and the way on from each stop, whether the call still lists that or not.
  // Takes the weights of Progress::segments_left().
  bool allow_turns(std::span<const map::Weight> weights_left) const;

 private:
  // Whether Route would start the driver on the route, and open turns lead on from there to the remainder.
  bool is_led_here() const;

  const map::Map& map_;
  const overlay::Costs& costs_;
  const v1::NavigateRequest& request_;
  const map::SnapRule& rule_;
  const Progress& progress_;
};

}  // namespace kestrel::query
