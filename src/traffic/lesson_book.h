#pragma once

#include <utility>

#include "history/lesson.h"
#include "traffic/estimate/observations.h"
#include "traffic/sparse_array.h"

namespace kestrel::traffic {

// Sums the passages on each of a region's segments, for its week. Unlike Flow it counts queues too, since those that
// come every day are usual, but only once a second driver bears them out. It is in no checkpoint, so a new owner's
// first lesson is of the rest of its half hour.
class LessonBook {
 public:
  LessonBook(const map::Map& map, RegionId region)
      : map_(map), region_(region), segments_(map.region(region).segments), sums_(segments_.size()) {}

  // Takes passages on any segments, and keeps the region's.
  void add(const std::vector<Passage>& passages);
  // All since the last call.
  std::vector<history::Lesson::Road> take();

  // For the live feed, in place of that. A lesson ends with its half hour, and only the last few wait to be taken.
  void pass_time(int64_t now_unix_ms);
  std::vector<history::Lesson> take_ended() { return std::exchange(ended_, {}); }

 private:
  // What drivers lose beyond the most that one device may claim.
  struct Crawl {
    float moving_s = 0;
    float waiting_s = 0;
    DriverTag driver = 0;
    bool is_borne_out = false;
  };
  struct Sums {
    float driven_m = 0;
    float moving_s = 0;
    float waiting_s = 0;
    // The part of the turns' cost that was not spent standing.
    float turning_s = 0;
    // Part of the above.
    Crawl crawl;
  };

  float usual_stop_s(const Passage& passage) const;
  void add_crawl(const Passage& passage, float queued_s, Crawl& crawl) const;

  map::Map map_;
  RegionId region_;
  IdRange<SegmentId> segments_;
  SparseArray<Sums> sums_;
  history::Slot slot_ = 0;
  std::vector<history::Lesson> ended_;
};

}  // namespace kestrel::traffic
