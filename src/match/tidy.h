// Readies fixes for following. Nothing here knows any road.
#pragma once

#include <span>
#include <vector>

#include "match/fix.h"

namespace kestrel::match {

struct TidyFix : Fix {
  // Among those that were given.
  uint32_t index = 0;
};

// Reads times that are in seconds, µs or ns as they were meant. If no fix before the last has one, they follow from the
// distances. The last one's becomes 0 if it counts from another start than the others.
void mend_times(std::span<Fix> fixes);

// Some receivers hold their heading while the car stands, and others give any. Takes it off the fixes of the second.
void drop_wild_headings(std::span<Fix> fixes);

// Gives the fixes times that rise, with no long stands between them, and thins them. Leaves out those that no car
// could have got to and back from. The times that are given must not fall.
std::vector<TidyFix> tidied(std::span<const Fix> fixes);

}  // namespace kestrel::match
