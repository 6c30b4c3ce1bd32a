#pragma once

#include <optional>
#include <span>

#include "match/follower.h"
#include "match/readings.h"
#include "match/trip.h"

namespace kestrel::match {

// Follows cars widely, anywhere on the map, and can tell afterwards how each came to where it is. A trail of
// hypotheses may fork: any sighting can be followed on from, as often as needed. Borrows the map.
class Tracer {
 public:
  // A fix that was followed.
  struct Sighted {
    uint32_t index = 0;
    Coordinate place;
    // The lineage's step for the likeliest place. A car at rest keeps that of the fix before.
    uint32_t step = Lineage::kNoStep;
    // How far from its road the fix may lie, if it was taken for vague, and still show how far the car came.
    double leeway_m = 0;
    float heading = Fix::kUnknown;
  };
  // The likeliest way from one fix to the next.
  struct Drive {
    Sighted to;
    // Its negative log likelihood.
    float cost = 0;
    float length_m = 0;
    // The free flow of the fastest road on it.
    float top_m_s = 0;
    bool jumps = false;
  };

  Tracer(const map::Map& map, const Breadth& breadth) : graph_(map), follower_(graph_, breadth, &lineage_) {}

  size_t pieces() const { return graph_.size(); }
  // Forgets all sightings, and the work that they took.
  void clear() {
    lineage_ = {};
    follower_.forget_work();
  }
  // Whether that work has been too much for one call.
  bool is_spent() const;

  // Nothing if there is none within 100 m.
  std::optional<float> off_road_m(Coordinate place) const;
  // How many times as much as they claim the readings err, by how far a few of them lie from any road. At least 1.
  float error_scale(std::span<const Reading> readings) const;
  // Whether roads run all along the straight line between two places.
  bool is_along_roads(Coordinate from, Coordinate to) const;
  // The search can take a slow drive away from its road for an error that grows without end. Call this before each fix.
  static void let_go_if_adrift(Trace& trace, const Fix& fix);

  // Moves `trace`, which has got to `from`, on to a fix. Nothing if that fits no road.
  std::optional<Drive> follow(Trace& trace, const Sighted& from, const Reading& fix, const Terms& terms);

  // The path through fixes of which each was followed from the one before. It has no lengths yet.
  Trip trip_through(std::span<const Sighted> fixes) const;
  // The other roads that lost narrowly to that path, given its last fix and the trace that has got there.
  std::vector<Lineage::Contest> contests(const Trace& trace, const Sighted& last) const;

 private:
  void add_run(std::span<const Lineage::Step> steps, std::span<const Sighted> fixes, Trip& trip) const;

  PieceGraph graph_;
  Lineage lineage_;
  Follower follower_;
};

}  // namespace kestrel::match
