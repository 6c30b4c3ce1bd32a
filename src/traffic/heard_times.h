#pragma once

#include <array>
#include <boost/container/flat_set.hpp>
#include <span>
#include <vector>

#include "base/serializer.h"
#include "traffic/by_square.h"
#include "traffic/fix.h"

namespace kestrel::traffic {

// When fixes were taken in each square, by their own clocks. This tells one car's silence, as in a tunnel, from a time
// of which the feed says nothing, because its fixes were lost or the clock that stamps them jumped.
class HeardTimes {
 public:
  // The times of one square, or with no square those of the whole region, in ascending slots of 10 s.
  struct Slots {
    bool operator==(const Slots&) const = default;

    Square square;
    std::vector<int32_t> slots;
    // Those in which cars were heard far apart at once.
    std::vector<int32_t> spread;
  };

  // A phone that stands shows only that the region has a feed, and not that a passer would have been heard.
  void add(const Fix& fix, bool is_under_way);
  // Drops the times that are too old to raise a jam.
  void trim(int64_t now_unix_ms);

  // Whether hardly anybody was heard at either end of a way during that time, and no tunnel explains that. One
  // may if it is often quiet there, its last cars fell silent at one spot, and the rest of the region was heard.
  bool was_silent(Coordinate from, Coordinate to, int64_t since_unix_ms, int64_t until_unix_ms,
                  bool may_be_tunnel) const;

  std::vector<Slots> memory() const;
  void restore(std::span<const Slots> memory);

  void serialize(Serializer& serializer, int64_t now_unix_ms);

 private:
  using SlotSet = boost::container::flat_set<int32_t>;
  struct Heard {
    void serialize(auto& serializer) { serializer(slots, spread); }

    SlotSet slots;
    SlotSet spread;
  };
  // The latest even and odd slots that were added to a set. Late fixes go to and fro between two.
  struct Added {
    bool is_new(int32_t slot) const { return slots[slot & 1] != slot; }
    void add(int32_t slot, SlotSet& set) { set.insert(set.end(), slots[slot & 1] = slot); }

    std::array<int32_t, 2> slots{};
  };
  // A square's latest fix without its driver, and what was last added for it.
  struct Recent {
    Coordinate place;
    int64_t unix_ms = 0;
    Added slots;
    Added spread;
  };

  Heard near(Coordinate from, Coordinate to) const;

  BySquare<Heard> squares_;
  SlotSet anywhere_;
  Added latest_;
  BySquare<Recent> recent_;
};

}  // namespace kestrel::traffic
