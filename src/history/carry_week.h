#pragma once

#include <set>

#include "history/week.h"

namespace kestrel::history {

// Adds what another week of the region has learned of other roads, over the same hours. Each road keeps its pace.
void join_week(const map::Map& map, RegionId region, const Week& more, Week& week);

// As Week::add, for a week of any roads and hours: neither's roads pass their pace on to the other's.
void add_week(const map::Map& map, RegionId region, const Week& more, Week& week);

// Makes anew the paces of the hours of each flow that both sides have taught. `week` is their sum.
void mix_hours(const map::Map& map, RegionId region, const Week& one, const Week& other, Week& week);

// As Week::take, with each road's pace kept though its flow gains roads.
void take_week(const map::Map& map, RegionId region, Week other, Week::Taking taking, Week& week);

// Gives a week that has only roads the rhythms of their flows in another region of the map.
void copy_hours(const map::Map& map, RegionId source, const Week& known, RegionId region, Week& week);

// The driving on a segment of `from`, on those of the region's that are the same road.
std::vector<Lesson::Road> carry_road(const map::Map& from, SegmentId segment, Going going, float passages,
                                     const map::Map& to, RegionId region);

bool shares_a_road(const map::Map& from, RegionId source, const map::Map& to, RegionId region);

struct Carried {
  Week week;
  // The keys of those whose hours were all moved to another clock.
  std::set<uint32_t> shifted_patches;
  // In a roll-back: what `week` would be, had nothing been learned on the other map.
  Week echo;
};

// Adds to the week of a region of `to` what a region of another map knows of the same roads and patches. Roads
// are found by OSM identity. One that is not found starts again from its flow. Where the maps' clocks differ `now`,
// what probes have taught keeps to the moments at which they drove, and the rest to its local time. `probes` is their
// part of `known`, and may be that very week. Hours that have both need `mix_hours` afterwards.
void carry_week(const map::Map& from, RegionId source, const Week& known, const Week& probes, const map::Map& to,
                RegionId region, Slot now, Carried& carried);

// The way of a region's former week to some regions of another map, and back.
class Echo {
 public:
  Echo(map::Map map, RegionId region) : map_(std::move(map)), region_(region) {}

  void pass_through(const map::Map& other, RegionId through);
  // After all of those. Takes the former weeks of the region and its neighbours, which the other map may blend.
  void send(RegionId source, Week former);
  // What is left of them in the region.
  Week receive() const;

 private:
  struct Stop {
    map::Map map;
    RegionId region;
    Carried carried;
  };

  map::Map map_;
  RegionId region_;
  std::vector<Stop> stops_;
  // The keys of the patches from which anything can come back to the region.
  std::set<uint32_t> reach_;
};

// Undoes what the way to another map and back has dropped or blended: the week becomes `former`, with
// what was learned there.
void restore_week(const map::Map& map, RegionId region, Week former, Carried& carried);

}  // namespace kestrel::history
