// Where trips may pass a shut gate or enter a road that is shut to through traffic. A matrix has no paths to read that
// from. See journal/bugs/use-shut-gate-beats-open-one.md.
//
// Invariant: if a path makes a shut turn in a surveyed region, then its start may_leave(), its end may_reach(), or that
// turn is among the passages().
#pragma once

#include <functional>
#include <mutex>

#include "map/barriers.h"
#include "map/hours/shut_ways.h"

namespace kestrel::query {

class ShutPlaces {
 public:
  // A shut turn with many streets on both sides, as where a closure has lifted a ban.
  struct Passage {
    Coordinate place;
    Profile profile;
  };

  // Reads the roads of the regions that are to be surveyed, and of no others.
  ShutPlaces(const map::Map& map, const map::MapBarriers& barriers, const map::RulesClock& clock,
             const std::function<bool(RegionId)>& is_surveyed);

  bool empty() const { return before_.empty() && behind_.empty() && passages_.empty(); }
  // Whether a trip from one of these positions may make a shut turn, and whether a trip to one may.
  bool may_leave(std::span<const map::Position> starts) const { return has_any(before_, starts); }
  bool may_reach(std::span<const map::Position> ends) const { return has_any(behind_, ends); }
  std::span<const Passage> passages() const { return passages_; }

 private:
  static bool has_any(std::span<const SegmentId> ids, std::span<const map::Position> positions);

  // Both ascend, and have the original of each copy too.
  std::vector<SegmentId> before_;
  std::vector<SegmentId> behind_;
  std::vector<Passage> passages_;
};

// Makes them for the first call that needs them. A copy starts anew, as its owner may get other barriers.
class LazyShutPlaces {
 public:
  LazyShutPlaces() = default;
  LazyShutPlaces(const LazyShutPlaces& /*other*/) {}
  LazyShutPlaces& operator=(const LazyShutPlaces&) = delete;

  const ShutPlaces& get(const auto& make) const {
    std::call_once(once_, [&] { places_.emplace(make()); });
    return *places_;
  }

 private:
  mutable std::once_flag once_;
  mutable std::optional<ShutPlaces> places_;
};

}  // namespace kestrel::query
