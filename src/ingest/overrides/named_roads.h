// An override's roads by OSM identity, which is how it outlasts the map that it was set on.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/overrides/road_choice.h"
#include "map/map.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {

// The blob that names these roads of `map`, and these boxes. snapshot.proto gives its bytes.
std::string name_roads(const map::Map& map, std::vector<RoadSpeed> roads, std::span<const v1::Box> boxes = {});

// An override on one map.
struct Fitted {
  // Names `speeds` by their hash.
  snapshot::pb::OverrideFit fit;
  // snapshot::encode_override gives the format of these bytes.
  std::string speeds;
};

// Whether a change of maps returns to the one that was served before.
enum class Going : uint8_t { kOn, kBack };

inline Going going_to(std::string_view map_id, const snapshot::pb::Manifest& manifest) {
  return map_id == manifest.maps().previous() ? Going::kBack : Going::kOn;
}

// Finds the roads of a blob in any map. A segment is closed if any part of it was. Else its time is the sum over its
// parts, with free flow for those that are not named. Boxes take whatever touches them in this map. Given the map
// that is `served`, the closed_ways_lost count as missing too.
Result<Fitted> fit_override(const map::Map& map, const v1::Override& about, std::string_view roads_blob,
                            const map::Map* served = nullptr, Going going = Going::kOn);

// The OSM ways of the roads that a blob closes in `served` and that `next` lacks, in any part, direction or
// profile. Such a road may only have been drawn anew, and would then be open. Ascending, and each once.
// On the way back, a direction that the road has gained since it was closed is no loss.
Result<std::vector<int64_t>> closed_ways_lost(const map::Map& served, const map::Map& next, const v1::Override& about,
                                              std::string_view roads_blob, Going going = Going::kOn);

}  // namespace kestrel::ingest
