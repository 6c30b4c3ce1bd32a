#pragma once

#include <string>
#include <vector>

#include "ingest/overrides/road_choice.h"

namespace kestrel::ingest {

struct SpeedFile {
  std::vector<RoadSpeed> speeds;
  uint32_t rows_used = 0;
  std::vector<v1::SkippedRows> skipped;
};

// Reads OSRM's rows of from_osm_node,to_osm_node,km/h. A segment's time is the sum over its pieces, those without a row
// being at free flow, and a piece at 0 closes it. Of two rows for the same nodes the later wins, as in OSRM.
//
// Rows that match nothing are counted. A malformed row fails the file, naming the line. So does a line that may be two
// rows, and a last row with no line end that may have lost something. A row with 0 may be on a road of any profile that
// is `stopped`.
Result<SpeedFile> read_speed_file(const map::Map& map, std::string text,
                                  std::vector<Profile> profiles = {Profile::kCar},
                                  std::vector<Profile> stopped = {Profile::kCar});

}  // namespace kestrel::ingest
