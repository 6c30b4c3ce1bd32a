// Single trips and routes by labels.
#pragma once

#include "overlay/labels/hub_path.h"
#include "overlay/search/route_builder.h"

namespace kestrel::overlay {

// Each call gives nothing where labels cannot tell, and else what the search of the cells would. Borrows the scratch
// space that it is given, and clears it for each trip.
class LabelTrips {
 public:
  LabelTrips(Arena& arena, RouteBuilder& routes) : arena_(arena), routes_(routes) {}

  // Adds the regions that the path passes between its ends' own.
  std::optional<uint32_t> time(const Costs& costs, const End& source, const End& target,
                               std::vector<RegionId>& regions);
  std::optional<Route> route(const Costs& costs, const End& source, const End& target);
  // Unpacks only the hops that no earlier route under this snapshot has taken.
  std::optional<RouteLine> line(const Costs& costs, const End& source, const End& target);

 private:
  // Finds the path's hops, and returns its time.
  std::optional<uint32_t> trace(const Costs& costs, const End& source, const End& target);
  Route unpack(const Costs& costs);
  RouteLine draw(const map::Map& map, const Route& parts) const;

  Arena& arena_;
  RouteBuilder& routes_;
  BorderSearch across_;
  HubPath path_;
  // Empty if the path stays in one region.
  std::span<const Passage> passages_;
  // One for each hop: null unless its line is kept.
  std::vector<const HopLine*> kept_;
  // Those of the other hops.
  std::vector<Crossing> crossings_;
};

}  // namespace kestrel::overlay
