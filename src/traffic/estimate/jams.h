#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/huge_pages.h"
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

  // Carries a jam over from an earlier estimate, for as long as its witnesses need to be heard again. Call it first.
  void restore(Jammed jammed) { inherited_.push_back(jammed); }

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
  // What speaks against a jam on one segment.
  struct alignas(32) Defence {
    void note_passer(DriverTag driver, Second when);
    float doubt_at(Second now) const;
    void add_doubt(float more, Second now);

    float free_flow_m_s = 0;
    float length_m = 0;
    // The latest two drivers who surely got through, the later one first.
    std::array<Second, 2> passed{};
    std::array<DriverTag, 2> passers{};
    // The latest who seemed to, under poor GPS.
    DriverTag unsure_passer = 0;
    // Such passers and cars that stand about, counted in witnesses as of `doubted`.
    float doubt = 0;
    Second doubted = 0;
  };
  static_assert(sizeof(Defence) == 32);

  Second seconds_ago(float age_s) const;
  void add(const Passage& passage, Defence& defence);
  void drop_void_witnesses();
  std::span<const Witness> witnesses_on(uint32_t index) const;
  template <typename Visit>
  void walk(uint32_t from, float reach_m, Second since, size_t passers, Visit visit) const;
  // The pace of the jam around a segment with witnesses, or 0 if they do not prove one.
  float confirmed_pace(uint32_t index, Second since);

  IdRange<SegmentId> segments_;
  Corridors corridors_;
  HugeVector<Defence> defences_;
  // The first `sorted_` are in order of segment and driver.
  std::vector<Witness> witnesses_;
  size_t sorted_ = 0;
  std::vector<Witness> nearby_;
  std::vector<Jammed> inherited_;
  double now_s_;
};

}  // namespace kestrel::traffic
