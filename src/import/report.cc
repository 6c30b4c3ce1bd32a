#include "import/report.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::import {

namespace {

void add_one(std::map<std::string, Report::Skipped, std::less<>>& counts, std::string text, int64_t osm_id) {
  Report::Skipped& what = counts.try_emplace(std::move(text), Report::Skipped{.example = osm_id}).first->second;
  ++what.count;
  what.example = std::min(what.example, osm_id);
}

}  // namespace

void Report::skip(std::string_view reason, int64_t osm_id) {
  add_one(skipped, fmt::format(fmt::runtime(reason), whom), osm_id);
}

void Report::note_not_understood(std::string_view whose, std::string_view key, std::string_view value, int64_t osm_id) {
  // Quoting keeps a tag's line breaks and control characters off the terminal.
  add_one(not_understood, fmt::format("{} with {:?}", whose, fmt::format("{}={}", key, value)), osm_id);
}

std::string Report::text() const {
  std::string text;
  const auto add_line = [&](const auto& entry) {
    text += fmt::format("{:>10} {} (such as {})\n", entry.second.count, entry.first, entry.second.example);
  };
  std::ranges::for_each(skipped, add_line);
  std::vector<std::pair<std::string, Skipped>> tags(not_understood.begin(), not_understood.end());
  std::ranges::stable_sort(tags, std::greater{}, [](const auto& entry) { return entry.second.count; });
  if (!tags.empty()) text += fmt::format("Access tags that are not understood for {}:\n", whom);
  std::ranges::for_each(tags, add_line);
  return text;
}

}  // namespace kestrel::import
