// What the matcher tells the estimator. A pace is a time divided by the free-flow time: 1 is free flow, 4 a jam.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/huge_pages.h"
#include "base/ids.h"
#include "base/prefetch.h"

namespace kestrel::traffic {

// Slower than this is a crawl. Jams are told from ordinary congestion here.
constexpr float kCrawlPace = 3.2F;

// Tells the drivers on one road apart.
using DriverTag = uint16_t;

// One driver's way along a segment, or along part of it.
struct Passage {
  SegmentId segment;
  float driven_m = 0;
  float moving_s = 0;
  float stood_s = 0;
  // What the router charges for the turn by which the driver left.
  float turn_s = 0;
  // How long ago it ended.
  float age_s = 0;
  // From 0 to 1, lower where GPS is poor.
  float trust = 1;
  DriverTag driver = 0;
  // False where GPS is so poor that the driver may have been in the next street.
  bool is_certain = true;
  // Whether it ends at the segment's head.
  bool left = false;
  // Whether the driver was then moving faster than a crawl.
  bool left_briskly = false;
  // Whether the driver was surely in a jam on the way.
  bool was_held_up = false;
};

// A driver's word that it is held up on a segment. It replaces that driver's earlier word on the segment.
struct Complaint {
  SegmentId segment;
  // Up to 1, for a driver who is surely crawling. 0 takes the word back.
  float weight = 0;
  float pace = 0;
  float age_s = 0;
  // Anyone who got through within this time before it has overtaken the driver.
  float lasted_s = 0;
  DriverTag driver = 0;
};

// A car has stood on a segment for a while, for whatever reason.
struct Wait {
  SegmentId segment;
  float seconds = 0;
};

struct Observations {
  std::vector<Passage> passages;
  std::vector<Complaint> complaints;
  std::vector<Wait> waits;
};

// Calls visit(observation, its segment's record) for the observations on `segments`, loading the records ahead.
template <typename Observation, typename Record, typename Visit>
void for_each_in(IdRange<SegmentId> segments, const std::vector<Observation>& observations, HugeVector<Record>& records,
                 Visit visit) {
  constexpr size_t kAhead = 16;
  for (size_t i = 0; i < observations.size(); ++i) {
    const SegmentId later = observations[std::min(i + kAhead, observations.size() - 1)].segment;
    if (segments.contains(later)) prefetch(&records[segments.index_of(later)]);
    if (segments.contains(observations[i].segment))
      visit(observations[i], records[segments.index_of(observations[i].segment)]);
  }
}

}  // namespace kestrel::traffic
