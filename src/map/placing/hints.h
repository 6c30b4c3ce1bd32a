// A hint is text that holds how a pin was placed, so that a later call need not search again. It holds nothing that
// depends on barriers. Its checksum covers the map, its profile, the rule and the pin. That is no secret, so what a
// hint says is held against the map: its roads must be as near to the pin as it claims, and within the radius.
// A hint with the right seal is spared that, and no road is read for it. See journal/sealed-hints.md.
#pragma once

#include <string>
#include <string_view>

#include "map/placing/snap.h"

namespace kestrel::map {

// A hash under a key that callers lack.
using Seal = uint64_t (*)(std::string_view bytes);
constexpr size_t kSealDigits = 7;

// A hint is shorter if its pin's trail is within this mask, and its heading a whole number of these steps.
constexpr uint32_t kShortTrailMask = (1U << 24) - 1;
constexpr float kHeadingStep = 0.125F;

// A hint consists of letters, digits, '-' and '_'. `pin` is `asked` after its trail has been followed, and `snap` is
// where it went, before barriers have moved it. Empty for a pin off the map, and under the rules that had no hints.
std::string hint_for(const Map& map, const Pin& asked, const Pin& pin, const Snap& snap, Seal seal = nullptr);

// Joins one point's hints for several profiles into one.
constexpr char kBetweenHints = '.';

enum class HintGives : uint8_t {
  kNothing,
  // The pin still has to be snapped: it has another role now, or barriers touch its junction.
  kPin,
  kPinAndSnap,
};

// Takes a pin as it is asked for. One with no trail gets what the hint's trail said, and one with another trail gets
// nothing. One with the default leeway gets the hint's. The snap is void unless it is given.
HintGives take_hint(const Map& map, std::string_view hint, Pin& pin, Snap& snap, Seal seal = nullptr);

// For a hint that a replica has made. This process then takes it without reading its roads, which it may lack.
std::string vouched_for(std::string_view hint);
// The same for an end's hint, which then also carries the hint of a start at the same point.
std::string vouched_with_start(std::string_view end, std::string_view start);
// Gives that start's hint, vouched for. It is empty for any other hint.
std::string_view start_hint_in(std::string_view hint);

// Whether a segment that a hint names can be read. The roads near a pin are there when it is placed, so any others are
// too far from it.
bool has_road_of(const Map& map, SegmentId id);

// A driver's hint may go on with a memory of the fixes so far (match/trail_memory.h), which only the next fix needs.
constexpr char kBeforeMemory = '~';
constexpr size_t kChecksumDigits = 8;
// Adds a memory, unless that or the hint is empty, and a checksum over all of it, the map and its profile.
void append_memory(const Map& map, std::string_view memory, std::string& hint);
// Empty if the hint has none, is damaged anywhere, or is of another map or profile.
std::string_view memory_in(const Map& map, std::string_view hint);

// Ends the fields of a hint with their checksum.
std::string with_checksum(const Map& map, const Pin& asked, std::string fields);

}  // namespace kestrel::map
