#include "import/report.h"

#include <fmt/core.h>

#include <algorithm>

namespace kestrel::import {

void Report::skip(std::string_view reason, int64_t osm_id) {
  auto found = skipped.find(reason);
  if (found == skipped.end()) found = skipped.emplace(reason, Skipped{.example = osm_id}).first;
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
