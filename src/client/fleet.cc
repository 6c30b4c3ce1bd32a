#include "client/fleet.h"

#include <utility>

#include "client/fixes.h"
#include "client/methods.h"
#include "map/placing/hints.h"

namespace kestrel::client {

// A fix that is over a minute older than the newest may come from a clock that was wrong or is put back. So the second
// such fix in order is believed.
bool Fleet::Driver::takes(int64_t fix_ms) {
  if (fix_ms > 0 && fix_ms < newest_ms) {
    if (newest_ms - fix_ms <= to_ms(1min)) return false;
    if (fix_ms <= std::exchange(doubted_ms, fix_ms)) return false;
  }
  newest_ms = fix_ms;
  doubted_ms = INT64_MAX;
  return true;
}

Result<> Fleet::update(const std::map<std::string, v1::Point>& fixes) {
  std::vector<std::pair<Driver*, const v1::Point*>> moved;
  for (const auto& [name, fix] : fixes) {
    Driver& driver = drivers_[name];
    if (!driver.takes(fix.unix_ms())) continue;
    driver.point = fix;
    clear_hinted_fields(driver.point);
    if (fix.profile().empty() && profile_ != name_of(Profile::kCar)) driver.point.set_profile(profile_);
    moved.emplace_back(&driver, &fix);
  }
  for (size_t first = 0; first < moved.size(); first += kMostQuickPlacings) {
    const auto part = std::span{moved}.subspan(first, std::min<size_t>(kMostQuickPlacings, moved.size() - first));
    v1::PlaceRequest request;
    request.set_profile(profile_);
    for (const auto& [driver, fix] : part) {
      v1::Point& point = *request.add_points() = *fix;
      point.set_previous_hint(driver->hint);
      // These are for the calls that the point goes into, and Place refuses them.
      point.clear_profile();
      point.clear_via();
      point.clear_dwell_ms();
    }
    const Result<v1::PlaceResponse> placed = client_.place(std::move(request));
    if (!placed) return error_of(placed);
    for (size_t i = 0; i < std::min<size_t>(part.size(), placed->placements_size()); ++i) {
      const std::string& hint = placed->placements(static_cast<int>(i)).hint();
      if (hint.empty()) continue;
      part[i].first->hint = hint;
      part[i].first->point.set_hint(hint.substr(0, hint.find(map::kBeforeMemory)));
    }
  }
  return {};
}

std::optional<v1::Point> Fleet::point_of(const std::string& driver) const {
  const auto found = drivers_.find(driver);
  return found == drivers_.end() ? std::nullopt : std::optional{found->second.point};
}

}  // namespace kestrel::client
