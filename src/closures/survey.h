// Most of the work for a small region's plan is to find the main networks, which its neighbours' plans need too.
#pragma once

#include <list>
#include <set>

#include "closures/detours.h"

namespace kestrel::closures {

// What has been found out about a map's roads while certain things are barred.
struct Survey {
  Survey(const map::Map& map, map::Predecessors& predecessors, Networks& with_nothing_barred, Barred what)
      : barred(std::move(what)), roads(map, predecessors, barred), usual(with_nothing_barred) {}

  // Each of these asks only those above it.
  const Barred barred;
  OpenRoads roads;
  Networks& usual;
  Networks now{roads};
  Detours out{roads, now, usual, Way::kOut};
  Detours in{roads, now, usual, Way::kIn};
};

// The last few surveys of one map. Plans are the same with and without them. Use from one thread at a time.
class Surveys {
 public:
  explicit Surveys(map::Map map) : map_(std::move(map)) {}

  const map::Map& map() const { return map_; }
  // For a plan of that region. It lasts until the next call.
  Survey& under(Barred barred, RegionId region);
  // They have come to take about 100 MB, and should be dropped.
  bool are_large() const;

 private:
  const map::Map map_;
  map::Predecessors predecessors_{map_};
  const Barred nothing_;
  OpenRoads usual_roads_{map_, predecessors_, nothing_};
  Networks usual_{usual_roads_};
  // The latest first.
  std::list<Survey> recent_;
  std::set<RegionId> regions_;
};

}  // namespace kestrel::closures
