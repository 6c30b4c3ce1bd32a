#pragma once

#include <array>
#include <span>
#include <vector>

#include "traffic/estimate/corridors.h"
#include "traffic/estimate/observations.h"

namespace kestrel::traffic {

// Finds jams by weighing witnesses. Several drivers must be held up on one stretch of road, and their word falls when
// two others get through: so parked cars and taxi ranks jam nothing, and one device can neither make nor end a jam.
// Segments are counted from the region's first.
class Jams {
 public:
  struct Jammed {
    uint32_t index = 0;
    float pace = 0;
  };

  Jams(const map::Map& map, RegionId region);

  // Takes observations on any segments, and keeps the region's.
  void add(const Observations& observations);
  void pass_time(float elapsed_s) { now_s_ += elapsed_s; }

  // Carries a jam over from an earlier estimate, until its witnesses are heard again or it is disproved.
  void restore(Jammed jammed, float age_s);

  // Ascending, each segment once.
  std::vector<Jammed> find();

 private:
  // Whole seconds on a clock that starts well above 0.
  using Second = uint32_t;

  struct Witness {
    uint32_t index = 0;
    DriverTag driver = 0;
    float weight = 0;
    Second heard = 0;
    // Anyone who gets through after this has overtaken the witness.
    Second since = 0;
    float pace = 0;
  };
  // The latest two drivers who got through a segment unhindered, the later one first.
  struct Passers {
    float free_flow_m_s = 0;
    float length_m = 0;
    // What speaks against a jam here, in witnesses, as of `counted`.
    float doubt = 0;
    Second counted = 0;
    std::array<Second, 2> when{};
    std::array<DriverTag, 2> drivers{};
    DriverTag latest_uncertain = 0;
  };

  Second seconds_ago(float age_s) const;
  float doubt_on(uint32_t index) const;
  void add_doubt(uint32_t index, float doubt);
  void note_passer(const Passage& passage);
  void drop_void_witnesses();
  std::span<const Witness> witnesses_on(uint32_t index) const;
  template <typename Visit>
  void walk(uint32_t from, float reach_m, Second since, size_t passers, Visit visit) const;
  // The pace of the jam around a segment with witnesses, or 0 if they are too few.
  float confirmed_pace(uint32_t index, Second since);

  IdRange<SegmentId> segments_;
  Corridors corridors_;
  std::vector<Passers> passers_;
  std::vector<Witness> witnesses_;
  std::vector<Witness> nearby_;
  double now_s_;
};

}  // namespace kestrel::traffic
