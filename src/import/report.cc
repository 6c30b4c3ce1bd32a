#include "import/report.h"

#include <fmt/core.h>

#include <algorithm>

namespace kestrel::import {
namespace {

void add(Report& report, std::string_view reason, Report::Skipped more) {
  const auto found = report.skipped.find(reason);
  if (found == report.skipped.end()) {
    report.skipped.emplace(reason, more);
  } else {
    found->second = {found->second.count + more.count, std::min(found->second.example, more.example)};
  }
}

}  // namespace

void Report::skip(std::string_view reason, int64_t osm_id) { add(*this, reason, {1, osm_id}); }

void Report::merge(const Report& other) {
  for (const auto& [reason, more] : other.skipped) add(*this, reason, more);
  restrictions += other.restrictions;
}

std::string Report::text() const {
  std::string text;
  for (const auto& [reason, what] : skipped) {
    text += fmt::format("{:>10} {} (such as {})\n", what.count, reason, what.example);
  }
  return text;
}

}  // namespace kestrel::import
