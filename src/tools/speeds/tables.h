// Speeds as CSV files for a warehouse. A file appears whole or not at all. Both calls throw a Failure if it cannot.
#pragma once

#include <filesystem>

#include "tools/speeds/grounds.h"

namespace kestrel::speeds {

// Writes FOLDER/roads/MAP.csv, unless it is there.
void write_roads(const map::Map& map, const std::filesystem::path& folder);
// Writes FOLDER/speeds/ID.csv.
void write_speeds(SnapshotId id, int64_t made_unix_ms, const snapshot::Conditions& conditions,
                  const std::optional<Grounds>& grounds, const std::filesystem::path& folder);

}  // namespace kestrel::speeds
