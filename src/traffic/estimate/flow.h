#pragma once

#include <functional>
#include <vector>

#include "traffic/arithmetic.h"
#include "traffic/estimate/observations.h"
#include "traffic/estimate/road.h"
#include "traffic/estimate/zones.h"
#include "traffic/privacy.h"
#include "traffic/region_traffic.h"
#include "traffic/sparse_array.h"

namespace kestrel::traffic {

class Threads;

// Ordinary traffic: each segment's mean time, from those who drove it and from the roads around it. It moves smoothly
// and no driver alone can pull it far. Standstills and sudden, deep slowdowns are left to Jams.
//
// A segment's time is its moving time, which changes by the minute, plus the wait at its end, which varies so much from
// car to car that it is averaged for far longer. The wait is net of what the router charges for the turn, and is the
// segment's own, as lights differ too much to stand in for each other. Only queues that one driver alone saw are
// shared.
//
// A queue may be learned here too. It is dated, stays on its own road, and is gone before its
// newest fix is ten minutes old. Borrows the map and the threads.
class Flow {
 public:
  static constexpr uint8_t kMostEvidence = Road::kMostEvidence;

  Flow(const map::Map& map, RegionId region, Threads& threads);

  void expect(Expected expected);
  const Expected& expected() const { return expected_; }
  // Takes passages on any segments, and keeps the region's.
  void add(const std::vector<Passage>& passages);
  void pass_time(float elapsed_s);

  // Takes what an estimate knows of the zones, and of the segments whose evidence is at most kMostEvidence. Call it
  // first.
  void restore(const Estimate& estimate, const Places& places);
  // Drops the recent evidence on a jammed segment. It is counted from the region's first.
  void forget(uint32_t index) {
    road_at(index).pace = {};
    road_at(index).jammed = 2;
  }

  // Evidence fades by all the time that has passed. Where the feed is away, that is put off until the feed is back or
  // an unmarked answer may no longer have the last speeds. In a place that is left to a vendor, they have gone by then.
  Estimate estimate(const Places& places);
  std::vector<LastingPace> lasting() const;

  // A road is saved with the tags of only those drivers who are still on it. They are in order.
  void serialize(Serializer& serializer, const Whereabouts& present);

 private:
  history::Going usual(uint32_t index) const {
    return expected_.roads.empty() ? history::Going{} : expected_.roads[index];
  }
  Road& road_at(uint32_t index) { return roads_.has(index) ? roads_.edit(index) : add_road(index); }
  Road& add_road(uint32_t index);
  void add(const Passage& passage, Road& road);
  void add_lone_queue(const Passage& passage, float free_flow_s, const Road& road);
  void add_wait(const Passage& passage, float wait_s, float trust, Road& road) const;
  void note_queue(uint32_t index, float ticks, Road& road);
  // A zone's last speeds stand while its answers are marked for a lost feed, unless there is a week to fall back on.
  // Returns how old they then are, and else 0.
  float standing_s(const Zones::Zone& zone, const Places& places) const;
  // Turns a real time into the time by which this profile's evidence fades in it.
  float memory_s(float real_s) const;
  static void bring_to_front(Road& road, DriverTag driver);
  static float admit(Road& road, float weight);
  Estimate estimate_zones(const std::function<float(Zones::Zone&)>& seconds_to_fade);

  map::Map map_;
  Threads& threads_;
  const bool is_live_;
  IdRange<SegmentId> segments_;
  std::vector<map::Speed> free_flow_;
  // It follows from the map, and is made once an estimate needs it.
  HugeVector<BareRoad> bare_;
  Expected expected_;
  SparseArray<Road> roads_;
  Zones zones_;
  // Evidence fades when an estimate is made.
  float unfaded_s_ = 0;
  // These are the roads that have `queue_ticks`, and the time since those were last counted down.
  std::vector<uint32_t> queued_;
  float since_tick_s_ = 0;
};

}  // namespace kestrel::traffic
