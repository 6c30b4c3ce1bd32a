// Turn restrictions as paths of segments.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "import/extract.h"
#include "map/road_network.h"

namespace kestrel::import {

using Path = std::vector<SegmentId>;

// What a car may do next, given the segments that it has just driven.
class Restrictions {
 public:
  // Finds the relations' paths in a network as cut_ways() leaves it, and reports those that do not fit.
  Restrictions(const map::RoadNetwork& network, std::span<const RestrictionRelation> relations, Report& report);

  // Whether no restriction that began on any part of `driven` forbids `next` at all times.
  bool allow(std::span<const SegmentId> driven, SegmentId next) const;

  // The map::Schedules of those that forbid it, of which an empty one means always.
  std::vector<std::string> bans(std::span<const SegmentId> driven, SegmentId next) const;

  // The paths of two or more segments that lead along a restriction via ways, ascending.
  // A car that has just driven one has fewer choices than others on the same segment.
  std::vector<Path> approaches() const;

  // The segments on which they begin. They may repeat.
  std::vector<SegmentId> starts() const;

 private:
  struct Choices {
    std::vector<SegmentId> banned;
    std::vector<SegmentId> only;  // Any, if empty.
  };

  void add(const Path& path, const RestrictionRules& rules);

  // By path and then by schedule.
  std::map<Path, std::map<std::string, Choices>> choices_after_;
  // Spares nearly every turn the look-up.
  std::vector<bool> ends_a_path_;
};

}  // namespace kestrel::import
