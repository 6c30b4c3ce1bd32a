// Says what decides where a pin is placed. Hints and kept placings both go by it.
#pragma once

#include <bit>

#include "map/placing/snap.h"

namespace kestrel::map {

constexpr uint32_t kNoHeadingWord = UINT32_MAX;
inline uint32_t heading_word(const Pin& pin) {
  return pin.heading ? std::bit_cast<uint32_t>(*pin.heading) : kNoHeadingWord;
}

// Two pins with equal keys and no known road get the same snap, if both are cars or neither is, and no barrier touches
// them.
struct PinKey {
  // This has the map's profile, the version of placing and `curb`.
  uint64_t setting;
  uint64_t place;
  // This has the heading and the radius.
  uint64_t aim;
};

// The oldest version of placing that snaps the pin just as its own does. Versions 4 and 5 differ only with `curb`, and
// version 7 differs from 6 only in what is done with a snap.
inline uint32_t snapping_version(const Pin& pin) {
  const uint32_t version = pin.rule->version;
  return version == 7 ? 6 : version == 5 && !pin.curb ? 4 : version;
}

inline PinKey key_of(const Map& map, const Pin& pin) {
  // A new field of Pin fails to compile here, until it is in the key or is known to have no say.
  [[maybe_unused]] const auto& [place, heading, radius_m, curb, rule, starts_under, road, trail, leeway] = pin;
  return {uint64_t{static_cast<uint8_t>(map.profile())} << 32 | snapping_version(pin) << 1 | uint32_t{curb},
          std::bit_cast<uint64_t>(place), uint64_t{heading_word(pin)} << 32 | std::bit_cast<uint32_t>(radius_m)};
}

}  // namespace kestrel::map
