#pragma once

#include <boost/container/small_vector.hpp>
#include <span>

#include "traffic/spell.h"

namespace kestrel::traffic {

// A spell's mark, measured along its corridor. Its times count from the present.
struct Trace {
  // Whether the car was last heard here, and was slow then.
  bool is_present() const { return !spell->got_away && mark == &spell->marks.back(); }
  bool got_away_here() const { return spell->got_away && mark == &spell->marks.back(); }
  // Whether it got away from here so lately that the road ahead is taken to be clear.
  bool shows_head() const;

  uint32_t corridor = 0;
  float from_m = 0;
  float to_m = 0;
  // See Spells::weight_of.
  float weight = 0;
  const Spell::Mark* mark = nullptr;
  const Spell* spell = nullptr;
  // When the latest driver who got through its segment entered it.
  int32_t passed = INT32_MIN;
  // Whether the driver is the only one held up on a segment that others get through, as at a kerb just past a jam.
  bool is_stray = false;
};

// What the drivers who have been held up on one stretch of a corridor say together.
struct Queue {
  // Takes traces in order of `from_m`, and borrows what they point to.
  explicit Queue(std::span<const Trace> traces);

  // The distance gained over the time spent, by the members near a place on the corridor.
  float speed_m_s(float at_m) const;

  // Each driver's latest trace, with the weight that it has here. Cars that stand aside from the traffic are left out.
  // If there are none, the rest means nothing.
  boost::container::small_vector<Trace, 3> members;
  Trace tail;
  Trace head;
  // The members' weights, less `doubt`, which grows with the cars that stand aside.
  float weight = 0;
  float doubt = 0;
  // How far it is presumed to reach beyond its members.
  float ahead_m = 0;
  float behind_m = 0;
  int32_t since = 0;
  bool is_over = false;

 private:
  void leave_out_ranks();
  void weigh_order();
  void measure_extent(std::span<const Trace> traces);
  bool has_ended() const;
};

}  // namespace kestrel::traffic
