#include "closures/survey.h"

#include <algorithm>

namespace kestrel::closures {

Survey& Surveys::under(Barred barred, RegionId region) {
  constexpr size_t kMostKept = 8;
  regions_.insert(region);
  std::ranges::sort(barred.closed);
  barred.closed.erase(std::ranges::unique(barred.closed).begin(), barred.closed.end());
  if (const auto known = std::ranges::find(recent_, barred, &Survey::barred); known != recent_.end()) {
    recent_.splice(recent_.begin(), recent_, known);
    return recent_.front();
  }
  if (recent_.size() == kMostKept) recent_.pop_back();
  return recent_.emplace_front(map_, predecessors_, usual_, std::move(barred));
}

bool Surveys::are_large() const {
  constexpr size_t kMostSegments = 1'000'000;
  size_t segments = 0;
  for (const RegionId region : regions_) segments += map_.region(region).segments.size();
  return segments > kMostSegments;
}

}  // namespace kestrel::closures
