// Readies fixes for following. Nothing here knows any road.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "match/fix.h"

namespace kestrel::match {

struct TidyFix : Fix {
  // Among those that were given.
  uint32_t index = 0;
};

// A time since 1970 that may be in seconds, µs or ns. Any other stays as it is.
int64_t in_ms(int64_t time);

// Reads times that are in seconds, µs or ns as they were meant. If no fix before the last has one, they follow from the
// distances. The last one's becomes 0 if it counts from another start than the others.
void mend_times(std::span<Fix> fixes);

// Many devices give a speed of 0 for none. So speeds count only if one of the fixes has a higher one.
void drop_nil_speeds(auto& fixes) {
  if (std::ranges::any_of(fixes, [](const Fix& fix) { return fix.speed_m_s > 0; })) return;
  for (Fix& fix : fixes) fix.speed_m_s = Fix::kUnknown;
}

// Some receivers hold their heading while the car stands, and others give any. Takes it off the fixes of the second.
void drop_wild_headings(std::span<Fix> fixes);

// A whole trace with its times in milliseconds, and no wild headings.
std::vector<Fix> as_meant(std::span<const Fix> given);

// Whether a road leads straight from one fix to the other.
using StraightRoadTest = std::function<bool(const Fix&, const Fix&)>;

// Gives the fixes times that rise, with no long stands between them, and thins them. Leaves out those that no car
// could have got to and back from. The times that are given must not fall.
std::vector<TidyFix> tidied(std::span<const Fix> fixes, const StraightRoadTest& is_straight_road);

// For fixes whose times rise. It keeps both ends, as only the roads tell one that lies beyond a corner from a spike.
std::vector<TidyFix> tidied_between_ends(std::span<const Fix> fixes);

}  // namespace kestrel::match
