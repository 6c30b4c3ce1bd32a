#include "tools/check/score/matching.h"

#include <array>
#include <utility>

#include "tools/check/score/local_engine.h"

namespace kestrel::check {
namespace {

// The simulated network delays an upload by at least this much, or not at all.
constexpr int64_t kOnTimeMs = 900;
// An error along the road cannot be seen, and may carry a fix over a junction.
constexpr double kSlackInSigmas = 3;

uint64_t key_of(traffic::DriverHash driver, int64_t unix_ms) { return mix64(driver) + unix_ms; }

}  // namespace

void MatchingScore::expect(const sim::Fleet& fleet, std::span<const sim::Upload> uploads, int64_t now_ms) {
  for (const sim::Upload& upload : uploads) {
    const sim::Truth& truth = upload.truth;
    if (truth.habit != sim::Habit::kDriving || upload.reading.unix_ms != truth.unix_ms) continue;
    if (now_ms - truth.unix_ms > kOnTimeMs) continue;
    if (const auto fix = stored_fix(upload, now_ms))
      fixes_.insert({key_of(fix->driver, fix->unix_ms), {&fleet, truth}});
  }
}

void MatchingScore::on_match(RegionId region, const traffic::Match& match) {
  const auto found = fixes_.find(key_of(match.driver, match.unix_ms));
  if (found == fixes_.end() || map_.region_of(found->second.truth.position.segment) != region) return;
  // A new owner matches the last fixes again, only to find their drivers.
  if (!std::exchange(found->second.decided, true)) found->second.matched = match.position;
}

bool MatchingScore::is_on_true_path(const Expected& fix, double slack_m) const {
  if (!fix.matched) return false;
  const sim::Trail& trail = fix.fleet->trail(fix.truth.member);
  const auto is_matched = [&](SegmentId id) { return map_.original_of(id) == fix.matched->segment; };
  const auto finds_it = [&](int step, double away_cm) {
    // A trail starts with an invalid id, so the way back ends there.
    for (size_t at = fix.truth.trail_size - 1 + step; at < trail.size() && trail[at].valid() && away_cm < 100 * slack_m;
         at += step) {
      if (is_matched(trail[at])) return true;
      away_cm += map_.segment(trail[at]).length_cm;
    }
    return false;
  };
  const map::Position position = fix.truth.position;
  const map::Segment& segment = map_.segment(position.segment);
  const uint32_t behind_cm = map::part_cm(segment, position.offset);
  return is_matched(position.segment) || finds_it(-1, behind_cm) || finds_it(1, segment.length_cm - behind_cm);
}

void MatchingScore::add_to(pb::Score& score) const {
  struct Class {
    double sigma_m;
    double target;
    Share right;
    Share exact;
    Share unmatched;
  };
  std::array classes{Class{sim::kOpenSkyErrorM, 97}, Class{sim::kDowntownErrorM, 85}};
  for (const auto& [key, fix] : fixes_) {
    Class& of_fix = classes[fix.truth.downtown ? 1 : 0];
    of_fix.right.add(is_on_true_path(fix, kSlackInSigmas * of_fix.sigma_m));
    of_fix.exact.add(is_on_true_path(fix, 0));
    of_fix.unmatched.add(!fix.matched);
  }
  for (const Class& each : classes) {
    add_share(score, fmt::format("Fixes on the right road and direction, at {} m", each.sigma_m), each.right,
              {.at_least = each.target});
    add_share(score, "  on the very segment", each.exact);
    add_share(score, "  not matched", each.unmatched);
  }
}

}  // namespace kestrel::check
