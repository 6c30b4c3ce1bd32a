#include "import/report.h"

#include <fmt/core.h>

#include <algorithm>

namespace kestrel::import {

void Report::skip(std::string_view reason, int64_t osm_id) {
  const auto found = skipped.try_emplace(fmt::format(fmt::runtime(reason), whom), Skipped{.example = osm_id}).first;
  ++found->second.count;
  found->second.example = std::min(found->second.example, osm_id);
}

std::string Report::text() const {
  std::string text;
  for (const auto& [reason, what] : skipped) {
    text += fmt::format("{:>10} {} (such as {})\n", what.count, reason, what.example);
  }
  return text;
}

}  // namespace kestrel::import
