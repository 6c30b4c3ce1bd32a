#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <filesystem>
#include <functional>

#include "base/draft_file.h"
#include "snapshot/conditions.h"

namespace kestrel::snapshot {

using AppendRows = std::function<void(SegmentId, fmt::appender)>;
// Formats in parallel and writes in order. Returns the number of lines after the header.
uint64_t write_table(const DraftFile& draft, std::string_view header, IdRange<SegmentId> segments,
                     const AppendRows& append_rows);

struct ExportedRows {
  uint64_t segments = 0;
  uint64_t turns = 0;
};

// Writes segments.csv and turns.csv into `folder`, which is made if need be: the graph that answers under these
// conditions are exact on. A file appears whole or not at all, and never beside one of an earlier export. Throws a
// Failure if either cannot be written.
ExportedRows export_graph(const Conditions& conditions, const std::filesystem::path& folder);

}  // namespace kestrel::snapshot
