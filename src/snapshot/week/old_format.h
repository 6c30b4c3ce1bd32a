// Reads a week as releases 0.9.0 and 0.10.0 stored it. week.proto gives the bytes.
#pragma once

#include "history/old/week.h"
#include "snapshot/week/week_format.h"

namespace kestrel::snapshot {

inline bool is_of_old_release(const pb::Week& week) {
  return week.index() != 0 || !week.roads().empty() || week.has_probes() || week.has_summary() ||
         (week.damage().lacks_files() && week.tables().empty());
}

// What release 0.10.0 kept of the files among those sources, in case their list was lost.
uint64_t old_hash_of_files(const std::set<history::Source>& sources);

// Loads the week's index, and the given parts of the day.
Result<history::old::Week> load_old_week(const map::Map& map, RegionId region, const pb::Week& stored,
                                         const BlobSource& blobs, history::DayParts parts = ~history::DayParts{},
                                         WeekRoads roads = WeekRoads::kLoaded);

}  // namespace kestrel::snapshot
