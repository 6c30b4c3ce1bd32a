#pragma once

#include <filesystem>

namespace kestrel::cli {

struct SummaryStyle {
  bool json = false;
  bool list_regions = false;
};

// Opens a map, which checks it, and prints what it holds.
void print_map_summary(const std::filesystem::path& file, SummaryStyle style);

}  // namespace kestrel::cli
