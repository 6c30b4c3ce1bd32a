#pragma once

#include <span>
#include <vector>

#include "traffic/estimate/jams.h"
#include "traffic/expected.h"

namespace kestrel::traffic {

// Keeps jams from one estimate to the next. A jam keeps its speed through small changes for two minutes, as they
// would only make work for the query nodes. After its drivers have fallen silent, it stands while their place is
// starved, until it has outlived its time, somebody is heard to drive the road, or a late feed goes on without it.
//
// Times are on the clock of Jams. Borrows the map and the places.
class HeldJams {
 public:
  HeldJams(const map::Map& map, RegionId region, const Places& places)
      : map_(map), segments_(map.region(region).segments), places_(places) {}

  Square square_of(uint32_t index) const { return Square::at(map_.junction(map_.segment(segments_[index]).tail)); }

  // Call it first, once the places are restored. If the estimate has no held car, its jams stand as after `bridge_gap`.
  void restore(const Estimate& estimate, int32_t now);
  // The jams are those of a later seal, made at `sealed_at`, and it is not known who is in them. They stand until that
  // can be known again, which counts from the next estimate, since an outage lies before that.
  void bridge_gap(const Places::Times& sealed, int32_t sealed_at);
  // Meanwhile, a car that stands in one is taken to have driven in.
  bool awaits_drivers(SegmentId segment, int32_t now) const;
  // All drivers got new hashes so long ago. Cars that have stood since look parked, so a jam that was last heard
  // before then stands until somebody drives the road. Its place grows old meanwhile.
  void note_renaming(int64_t ago_s) { renamed_ago_s_ = ago_s; }
  // A jam may have the speed of a slower vendor or week. Where that changes, its two minutes are up.
  // If it may have been the slower, the jam goes back to its cars' speed even while they are unheard.
  void note_change(const Expected& before, const Expected& after, int32_t now);
  // Puts back the jams of the estimate before, where they should stand. `found` has every jam that is in this one.
  void apply(std::span<const Jams::Jammed> found, int32_t now, Estimate& estimate);
  // Returns the ages that Places::note_jams takes.
  std::map<Square, int64_t> ages_s(int32_t now) const;

  void serialize(auto& serializer) { serializer(jams_, bridged_until_); }

 private:
  static constexpr int32_t kNotBegun = INT32_MAX;

  struct Jam {
    uint32_t index = 0;
    map::Speed speed;
    map::Wait wait;
    // When it got that speed, and its newest fix.
    int32_t since = 0;
    int32_t heard = 0;
    // How much of the segment's evidence of ordinary traffic is from before that fix. Evidence does not fade while a
    // feed is away, and only what came later shows that somebody has got through.
    uint8_t earlier_evidence = 0;
  };
  // What is known of a jammed segment apart from its speed.
  struct News {
    int32_t heard = 0;
    uint8_t earlier_evidence = 0;
  };

  bool is_from_before_renaming(int32_t heard, int32_t now) const;
  bool has_outlived(uint32_t index, int64_t age_s) const;
  bool stands(const Jam& jam, int32_t heard, int32_t now, const Estimate& estimate) const;
  void remember(const Estimate& estimate, int32_t now, const auto& news_at);

  const map::Map& map_;
  IdRange<SegmentId> segments_;
  const Places& places_;
  // The jams are sorted by their segments' indexes.
  std::vector<Jam> jams_;
  int32_t bridged_until_ = INT32_MIN;
  int64_t renamed_ago_s_ = INT32_MAX;
};

}  // namespace kestrel::traffic
