// Readies fixes for following. Nothing here knows any road.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "match/fix.h"

namespace kestrel::match {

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

// Headings are wild if, of the steps to a fix at a standstill, over a quarter turn wildly from another such fix.
inline bool is_standing(const Fix& fix) { return fix.speed_m_s >= 0 && fix.speed_m_s < 2; }
inline bool is_wild_turn(float from, float to) { return heading_difference(from, to) > 55; }
inline bool are_headings_wild(int steps, int wild_steps) { return 4 * wild_steps > steps; }

// Some receivers hold their heading while the car stands, and others give any. Takes it off the fixes of the second.
void drop_wild_headings(std::span<Fix> fixes);

// A whole trace with its times in milliseconds, and no wild headings or nil speeds.
std::vector<Fix> as_meant(std::span<const Fix> given);

}  // namespace kestrel::match
