#pragma once

#include <utility>

#include "base/serializer.h"
#include "history/lesson.h"
#include "traffic/estimate/observations.h"
#include "traffic/privacy.h"
#include "traffic/sparse_array.h"

namespace kestrel::traffic {

// Sums the passages on each of a region's segments, for its week. Unlike Flow it counts queues too, since those that
// come every day are usual, but only once a second driver bears them out.
class LessonBook {
 public:
  LessonBook(const map::Map& map, RegionId region)
      : map_(map), region_(region), segments_(map.region(region).segments), sums_(segments_.size()) {}

  // Takes passages on any segments, and keeps the region's.
  void add(const std::vector<Passage>& passages);
  // All since the last call.
  std::vector<history::Lesson::Road> take();

  // The live feed calls this in place of take(). A lesson ends with its half hour, and only the last few are kept.
  void pass_time(int64_t now_unix_ms);
  // An owner reads these before each round. Reading changes nothing, so a book that only repeats the owner's steps
  // stays equal to the owner's.
  std::span<const history::Lesson> ended() const { return ended_; }
  // Drops the ended lessons once the owner has read them, and has had some minutes to add them to the week. Until
  // then they are in checkpoints, so a takeover or a new map in the middle of a long fit loses none.
  void end_round(int64_t now_unix_ms);

  // For a checkpoint's summary: those that wait, and the one under way. They lack any crawl that is not borne out.
  std::vector<history::Lesson> memory() const;
  // Takes those of any number of books, for this region's segments.
  void restore(std::span<const history::Lesson> lessons, int64_t now_unix_ms);
  void serialize(Serializer& serializer, const Whereabouts& present);

 private:
  // What drivers lose beyond the most that one device may claim.
  struct Crawl {
    bool operator==(const Crawl&) const = default;

    float moving_s = 0;
    float waiting_s = 0;
    DriverTag driver = 0;
    bool is_borne_out = false;
  };
  struct Sums {
    bool operator==(const Sums&) const = default;
    void serialize(Serializer& serializer);

    float driven_m = 0;
    float moving_s = 0;
    float waiting_s = 0;
    // The part of the turns' cost that was not spent standing.
    float turning_s = 0;
    // Part of the above.
    Crawl crawl;
    // Up to two. A checkpoint drops the name of one who has left, so any who comes after a takeover counts as another.
    uint8_t drivers = 0;
    // The only one, or else kNameless.
    DriverTag driver = kNameless;
  };

  history::Slot slot_at(int64_t unix_ms) const;
  std::vector<history::Lesson::Road> roads() const;
  void add(const history::Lesson::Road& road);
  float usual_stop_s(const Passage& passage) const;
  void add_crawl(const Passage& passage, float queued_s, Crawl& crawl) const;

  map::Map map_;
  RegionId region_;
  IdRange<SegmentId> segments_;
  SparseArray<Sums> sums_;
  history::Slot slot_ = 0;
  std::vector<history::Lesson> ended_;
  // Whether a round has ended since the last of those did. The owner then reads them all before the next one.
  bool has_had_round_ = false;
};

}  // namespace kestrel::traffic
