#include "client/fleet.h"

#include <utility>

#include "client/methods.h"
#include "client/points.h"
#include "map/placing/hints.h"

namespace kestrel::client {

namespace {

// A time that differs from the newest by more than this may be from a clock that has been set.
constexpr int64_t kLeapMs = 60'000;
// Late fixes with no prompt one between them are believed once they span this long.
constexpr int64_t kLongestLateMs = 75'000;

}  // namespace

bool Fleet::Clock::takes(int64_t fix_ms) {
  if (fix_ms > 0 && fix_ms < newest_ms_ && !was_put_back(fix_ms)) return false;
  if (fix_ms != newest_ms_) before_leap_ms_ = fix_ms - newest_ms_ > kLeapMs ? newest_ms_ : INT64_MAX;
  newest_ms_ = fix_ms;
  doubted_ms_ = INT64_MAX;
  return true;
}

bool Fleet::Clock::was_put_back(int64_t fix_ms) {
  if (newest_ms_ - fix_ms <= kLeapMs) return false;
  doubted_ms_ = std::min(doubted_ms_, fix_ms);
  // Two fixes that go on from before a lone leap outweigh it.
  return fix_ms - doubted_ms_ >= kLongestLateMs || (before_leap_ms_ < doubted_ms_ && doubted_ms_ < fix_ms);
}

Result<> Fleet::update(const std::map<std::string, v1::Point>& fixes) {
  std::vector<std::pair<Driver*, const v1::Point*>> moved;
  for (const auto& [name, fix] : fixes) {
    Driver& driver = drivers_[name];
    if (!driver.clock.takes(std::max<int64_t>(fix.unix_ms(), 0))) continue;
    driver.point = fix;
    // The hint stands for the earlier fixes. The time, speed and accuracy stay, as Navigate reads them.
    driver.point.clear_trail();
    driver.point.clear_previous_hint();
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
