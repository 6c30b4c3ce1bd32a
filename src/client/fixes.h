// The public messages' fixes and trails, in the matcher's own terms.
#pragma once

#include <ranges>

#include "base/hash.h"
#include "client/points.h"
#include "map/placing/hints.h"
#include "match/tidy.h"
#include "match/trail_memory.h"

namespace kestrel::client {

// Only so many of a trail's last fixes are read.
constexpr int kMostTrailFixes = 64;

inline auto last_fixes_of(const v1::Point& point) {
  return point.trail() | std::views::drop(std::max(0, point.trail_size() - kMostTrailFixes));
}

// Converts a fix or a point, whose coordinates must be in range. The rest is only evidence, and nonsense counts as
// none.
match::Fix fix_of(const auto& message) {
  constexpr double kMostSpeed = 150;
  constexpr double kWorstAccuracyM = 500;
  match::Fix fix{message.unix_ms(), place_of(message)};
  if (has_heading(message)) fix.heading = heading_of(message);
  if (message.has_speed() && message.speed() >= 0 && message.speed() <= kMostSpeed) fix.speed_m_s = message.speed();
  if (message.accuracy() > 0) fix.accuracy_m = std::min(message.accuracy(), kWorstAccuracyM);
  return fix;
}

void write_fix(const match::Fix& fix, auto& message) {
  message.set_unix_ms(fix.unix_ms);
  message.set_lon(fix.place.lon());
  message.set_lat(fix.place.lat());
  if (fix.heading >= 0) message.set_heading(fix.heading);
  if (fix.speed_m_s >= 0) message.set_speed(fix.speed_m_s);
  if (fix.accuracy_m >= 0) message.set_accuracy(fix.accuracy_m);
}

// A point's trail and then the point, with times that rise. One phone must not fail a matching call, so fixes that are
// out of range or of order are left out. A point with no time follows its trail as that one's last fix did.
inline std::vector<match::Fix> fixes_of(const v1::Point& point, const map::SnapRule& rule = map::kSnapRule) {
  constexpr int64_t kUsualStepMs = 4000;
  constexpr int64_t kLastMs = int64_t{1} << 60;
  std::vector<match::Fix> fixes;
  if (!is_sound(point)) return fixes;
  fixes.reserve(last_fixes_of(point).size() + 1);
  for (const v1::Fix& fix : last_fixes_of(point)) {
    if (Coordinate::in_range(fix.lon(), fix.lat())) fixes.push_back(fix_of(fix));
  }
  fixes.push_back(fix_of(point));
  match::mend_times(fixes);
  match::Fix now = fixes.back();
  fixes.pop_back();
  const bool has_time = now.unix_ms > 0 && now.unix_ms < kLastMs;
  size_t kept = 0;
  for (const match::Fix& fix : fixes) {
    if (fix.unix_ms > (kept == 0 ? 0 : fixes[kept - 1].unix_ms) && fix.unix_ms < (has_time ? now.unix_ms : kLastMs))
      fixes[kept++] = fix;
  }
  fixes.resize(kept);
  if (!has_time && !fixes.empty()) {
    const int64_t last_ms = fixes.back().unix_ms;
    now.unix_ms = last_ms + (fixes.size() > 1 ? last_ms - fixes[fixes.size() - 2].unix_ms : kUsualStepMs);
  }
  fixes.push_back(now);
  if (rule.version >= 6) match::drop_nil_speeds(fixes);
  match::drop_wild_headings(fixes);
  return fixes;
}

// Whether earlier fixes may have a say in where a point is placed. A `previous_hint` has none without a time.
inline bool has_past(const v1::Point& point, const map::SnapRule& rule) {
  return !point.trail().empty() ||
         (!point.previous_hint().empty() && rule.has_memories() && (point.unix_ms() > 0 || rule.version < 7));
}

// Tells a point's earlier fixes from any others, and is never 0. From version 7 on it leaves out the point's own time,
// speed and accuracy, so that a caller who sends a hint may drop any of those.
[[gnu::noinline]] inline uint32_t hash_of_past(const v1::Point& point, const map::SnapRule& rule) {
  uint64_t hash = 0;
  const auto add = [&](const auto& fix) {
    const auto given = [](bool has, double number) { return has ? number : NAN; };
    const std::array numbers{static_cast<double>(fix.unix_ms()),
                             fix.lon(),
                             fix.lat(),
                             given(fix.has_heading(), fix.heading()),
                             given(fix.has_speed(), fix.speed()),
                             given(fix.has_accuracy(), fix.accuracy())};
    hash = hash64({reinterpret_cast<const char*>(numbers.data()), sizeof numbers}, hash);
  };
  for (const v1::Fix& fix : point.trail()) {
    add(fix);
    hash = hash64(fix.vehicle(), hash);
  }
  // A hint ends with a checksum of all of it.
  if (const std::string_view hint = point.previous_hint(); point.trail().empty())
    hash = hash64(hint.substr(hint.size() - std::min(hint.size(), map::kChecksumDigits)));
  if (rule.version < 7) add(point);
  return (rule.has_memories() ? hash & map::kShortTrailMask : hash) | 1;
}

// It is three standard deviations of the fix's error, which is twice its accuracy. A car that is too fast to be making
// a stop has none.
inline map::Leeway leeway_of(const v1::Point& point) {
  constexpr double kLeastM = 12;
  constexpr double kStandingSpeed = 2;
  constexpr double kPassingSpeed = 5;
  if (point.speed() > kPassingSpeed) return {.steps = 0};
  map::Leeway leeway{.stands = point.has_speed() && point.speed() >= 0 && point.speed() < kStandingSpeed};
  if (point.accuracy() > 0) {
    const double steps = std::max(2 * point.accuracy(), kLeastM) / map::Leeway::kStepM;
    leeway.steps = static_cast<uint8_t>(std::min<double>(steps, map::Leeway::kMostSteps));
  }
  return leeway;
}

// All of a point that decides its placing, before its hint or its past has been read. Only a hint needs to know which
// past it has, and that takes long to hash.
inline map::Pin asked_pin(const v1::Point& point, const map::SnapRule& rule, bool wants_hint = false) {
  map::Pin pin = pin_of(point);
  pin.rule = &rule;
  if (point.has_speed() || point.has_accuracy()) pin.leeway = leeway_of(point);
  if (has_past(point, rule)) pin.trail = wants_hint || !point.hint().empty() ? hash_of_past(point, rule) : 1;
  return pin;
}

// Gives an empty memory what a point's `previous_hint` remembers. False if that is of no use, or the point has a trail.
inline bool recall(const map::Map& map, const v1::Point& point, match::TrailMemory& memory) {
  return !point.previous_hint().empty() && point.trail().empty() && point.unix_ms() > 0 &&
         memory.read(map, map::memory_in(map, point.previous_hint()));
}

// Moves a memory on to a sound point that has a time, and gives the pin the road and the heading that it shows.
inline void follow_memory(const map::Map& map, const v1::Point& point, match::TrailMemory& memory, map::Pin& pin) {
  match::Fix fix = fix_of(point);
  fix.unix_ms = match::in_ms(fix.unix_ms);
  pin = match::pin_after(map, memory, fix, pin);
}

// Gives a point's pin the road and the heading that its trail or its `previous_hint` shows. `memory` gets what the
// driver's next fix needs, if the point has a trail or a time.
inline void follow_trail(const map::Map& map, const v1::Point& point, map::Pin& pin, std::string* memory = nullptr) {
  if (!is_sound(point)) return;
  match::TrailMemory learned;
  if (!point.trail().empty()) {
    pin = match::pin_after(map, fixes_of(point, *pin.rule), pin, memory != nullptr ? &learned : nullptr);
  } else if (point.unix_ms() > 0) {
    recall(map, point, learned);
    follow_memory(map, point, learned, pin);
  }
  if (memory != nullptr) *memory = learned.text();
}

}  // namespace kestrel::client
