#include "base/metric.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "base/printable.h"
#include "base/text.h"

namespace kestrel {
namespace {

// In the order of Avoid's bits.
constexpr std::array<std::string_view, 3> kAvoidNames{"toll", "motorway", "ferry"};
constexpr std::string_view kAvoidPrefix = "no-";

std::optional<TimeSlot> parse_slot(const std::string& word) {
  std::tm time{};
  if (strptime(word.c_str(), "%FT%RZ", &time) == nullptr) return std::nullopt;
  return TimeSlot::at(timegm(&time) * 1000);
}

}  // namespace

Result<> Avoid::add(std::string_view name) {
  const auto* const found = std::ranges::find(kAvoidNames, name);
  if (found == kAvoidNames.end())
    return error(Code::kInvalidArgument, "avoid: each must be one of {}", fmt::join(kAvoidNames, ", "));
  kinds |= 1 << (found - kAvoidNames.begin());
  return {};
}

std::string MetricId::name() const {
  if (*this == MetricId{}) return {};
  std::vector<std::string> words;
  if (profile != Profile::kCar) words.emplace_back(name_of(profile));
  for (size_t bit = 0; bit < kAvoidNames.size(); ++bit) {
    if ((avoid.kinds >> bit & 1) != 0) words.push_back(fmt::format("{}{}", kAvoidPrefix, kAvoidNames[bit]));
  }
  if (slot) words.push_back(fmt::format("{:%FT%RZ}", fmt::gmtime(slot->start_unix_ms / 1000)));
  return fmt::to_string(fmt::join(words, ","));
}

// Whatever is misread gives another name.
Result<MetricId> MetricId::parse(std::string_view name) {
  MetricId metric;
  if (name.empty() || name == name_of(Profile::kCar)) return metric;
  for (const std::string_view word : split(name, ',')) {
    if (word.starts_with(kAvoidPrefix)) {
      std::ignore = metric.avoid.add(word.substr(kAvoidPrefix.size()));
    } else if (word.ends_with('Z')) {
      metric.slot = parse_slot(std::string{word});
    } else {
      metric.profile = parse_profile(word).value_or(Profile::kCar);
    }
  }
  if (metric.name() == name) return metric;
  return error(Code::kInvalidArgument, "'{}' is no metric; give an answer's, such as no-toll,2027-01-09T08:00Z",
               printable(name));
}

Result<MetricId> MetricId::parse_to_keep(std::string_view name) {
  const Result<MetricId> metric = parse(name);
  if (metric && metric->avoid.any() && !metric->slot) return metric->of_costs();
  return error(Code::kInvalidArgument,
               "--keep-metric: '{}' is not one of no-toll, no-motorway and no-ferry, or a list of them in that order",
               name);
}

}  // namespace kestrel
