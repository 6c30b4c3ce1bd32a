#include "match/tidy.h"

#include <algorithm>
#include <cmath>

namespace kestrel::match {
namespace {

// Fixes with no time between them are taken to be driven at this speed, in m/s.
constexpr double kUsualSpeed = 9;

// Times below this are not since 1970, in any unit.
constexpr int64_t kFirstSeconds = 1'000'000'000;

bool is_relative(const Fix& fix) { return fix.unix_ms >= 0 && fix.unix_ms < kFirstSeconds; }

// Times from any start are in seconds if no car could make most steps otherwise.
void mend_relative_seconds(std::span<Fix> fixes) {
  constexpr double kMostMetresPerMs = 0.15;
  if (!std::ranges::all_of(fixes, is_relative)) return;
  int votes = 0;
  for (size_t at = 1; at < fixes.size(); ++at) {
    const auto step = static_cast<double>(fixes[at].unix_ms - fixes[at - 1].unix_ms);
    const double step_m = distance_m(fixes[at - 1].place, fixes[at].place);
    if (step > 0 && step_m > 1) votes += step_m > kMostMetresPerMs * step ? 1 : -1;
  }
  for (Fix& fix : fixes) fix.unix_ms *= votes > 0 ? 1000 : 1;
}

void guess_times(std::span<Fix> fixes) {
  constexpr double kLongestStepS = 30;
  fixes.front().unix_ms = 1;
  for (size_t at = 1; at < fixes.size(); ++at) {
    const Fix& from = fixes[at - 1];
    const double claimed = (from.speed_m_s + fixes[at].speed_m_s) / 2;
    const double step_s = distance_m(from.place, fixes[at].place) / (claimed > 1 ? claimed : kUsualSpeed);
    fixes[at].unix_ms = from.unix_ms + std::llround(1000 * std::clamp(step_s, 1.0, kLongestStepS));
  }
}

}  // namespace

// Each range is the years 2001 to 2096.
int64_t in_ms(int64_t time) {
  const auto counts = [&](int64_t per_second) {
    return time >= kFirstSeconds * per_second && time < 4 * kFirstSeconds * per_second;
  };
  return counts(1) ? time * 1000 : counts(1'000'000) ? time / 1000 : counts(1'000'000'000) ? time / 1'000'000 : time;
}

void mend_times(std::span<Fix> fixes) {
  if (fixes.size() < 2) return;
  for (Fix& fix : fixes) fix.unix_ms = in_ms(fix.unix_ms);
  const std::span<Fix> earlier = fixes.first(fixes.size() - 1);
  if (std::ranges::none_of(earlier, &Fix::unix_ms)) return guess_times(fixes);
  if (std::ranges::all_of(earlier, is_relative) != is_relative(fixes.back())) fixes.back().unix_ms = 0;
  mend_relative_seconds(fixes);
}

void drop_wild_headings(std::span<Fix> fixes) {
  int steps = 0;
  int wild = 0;
  for (size_t at = 1; at < fixes.size(); ++at) {
    if (!is_standing(fixes[at]) || std::min(fixes[at - 1].heading, fixes[at].heading) < 0) continue;
    ++steps;
    wild += is_wild_turn(fixes[at - 1].heading, fixes[at].heading) && is_standing(fixes[at - 1]) ? 1 : 0;
  }
  if (!are_headings_wild(steps, wild)) return;
  for (Fix& fix : fixes) {
    if (is_standing(fix)) fix.heading = Fix::kUnknown;
  }
}

std::vector<Fix> as_meant(std::span<const Fix> given) {
  std::vector<Fix> fixes{given.begin(), given.end()};
  for (Fix& fix : fixes) fix.unix_ms = in_ms(fix.unix_ms);
  mend_relative_seconds(fixes);
  drop_nil_speeds(fixes);
  drop_wild_headings(fixes);
  return fixes;
}

}  // namespace kestrel::match
