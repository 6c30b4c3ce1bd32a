#include "match/tidy.h"

#include <algorithm>
#include <array>
#include <optional>

#include "match/arithmetic.h"
#include "match/vec.h"

namespace kestrel::match {
namespace {

// Fixes with no time between them are taken to be driven at this speed, in m/s.
constexpr double kUsualSpeed = 9;
// Of a longer time between two fixes than this, and than the straight line takes at this speed, the car stood the rest.
constexpr double kLongestIdleS = 90;
constexpr double kSlowSpeed = 5;
// Closer fixes share nearly all of their error, and would walk a standing car about.
constexpr int64_t kLeastStepMs = 3500;
// A spike lies further off than this in m/s² explains, by so many of the trace's median swerves, and by so much more.
constexpr float kMostSwerving = 1.5F;
constexpr float kSpikeMedians = 3;
constexpr float kLeastSpikeM = 5;
// A car stood if the fixes of this long lie so near to their middle, and those of the two halves so near to each other.
constexpr int64_t kStandMs = 60'000;
constexpr float kStandScatterM = 35;
constexpr float kStandDriftM = 45;

double driving_s(const Fix& from, const Fix& to) {
  const double elapsed_s = static_cast<double>(to.unix_ms - from.unix_ms) / 1000;
  if (elapsed_s > 0 && elapsed_s <= kLongestIdleS) return elapsed_s;
  const double step_m = distance_m(from.place, to.place);
  return elapsed_s == 0 ? 1 + step_m / kUsualSpeed : std::min(elapsed_s, kLongestIdleS + step_m / kSlowSpeed);
}

// How far a fix lies from where a steady drive between its neighbours would put it, and how far driving can explain.
struct Swerve {
  float off_m = 0;
  float drivable_m = 0;
};

Swerve swerve_of(const Fix& before, const Fix& fix, const Fix& after) {
  const Frame frame{fix.place, Frame::metres_per_x_at(fix.place)};
  const float to_s = static_cast<float>(fix.unix_ms - before.unix_ms) / 1000;
  const float from_s = static_cast<float>(after.unix_ms - fix.unix_ms) / 1000;
  const Vec steady =
      (frame.to_metres(before.place) * from_s + frame.to_metres(after.place) * to_s) * (1 / (to_s + from_s));
  return {steady.length(), kMostSwerving * to_s * from_s / 2};
}

void drop_spikes(std::vector<TidyFix>& fixes) {
  if (fixes.size() < 4) return;
  std::vector<Swerve> swerves(fixes.size());
  for (size_t at = 1; at + 1 < fixes.size(); ++at) swerves[at] = swerve_of(fixes[at - 1], fixes[at], fixes[at + 1]);
  std::vector<Swerve> sorted = swerves;
  const auto median = sorted.begin() + std::ssize(sorted) / 2;
  std::ranges::nth_element(sorted, median, {}, &Swerve::off_m);
  std::vector<bool> is_spike(fixes.back().index + 1);
  const size_t last = fixes.size() - 1;
  for (size_t at = 1; at < last; ++at) {
    const float off_m = swerves[at].off_m;
    const float beside_m = std::max(swerves[at - 1].off_m, swerves[at + 1].off_m);
    if (off_m <= std::max(beside_m, swerves[at].drivable_m + kSpikeMedians * median->off_m + kLeastSpikeM)) continue;
    // A spike makes its neighbours swerve half as far, and one at an end shows only so.
    const bool is_lone = beside_m < off_m / 4;
    is_spike[fixes[is_lone && at == 1 ? 0 : is_lone && at + 1 == last ? last : at].index] = true;
  }
  std::erase_if(fixes, [&](const TidyFix& fix) { return is_spike[fix.index]; });
}

// Many devices give a speed of 0 for none.
void drop_nil_speeds(std::span<TidyFix> fixes) {
  if (std::ranges::any_of(fixes, [](const Fix& fix) { return fix.speed_m_s > 0; })) return;
  for (Fix& fix : fixes) fix.speed_m_s = Fix::kUnknown;
}

// The middle of some fixes, if they scatter about it and get nowhere.
std::optional<Coordinate> place_of_stand(std::span<const TidyFix> fixes) {
  const Plane plane{fixes.front().place};
  std::array<Vec, 2> halves{};
  float mean_square = 0;
  const size_t half = fixes.size() / 2;
  for (size_t at = 0; at < 2 * half; ++at) {
    const auto [east, north] = plane.to_metres(fixes[at].place);
    const Vec place{static_cast<float>(east), static_cast<float>(north)};
    halves[at / half] = halves[at / half] + place * (1 / static_cast<float>(half));
    mean_square += place.dot(place) / static_cast<float>(2 * half);
  }
  const Vec middle = (halves[0] + halves[1]) * 0.5F;
  if ((halves[0] - halves[1]).length() > kStandDriftM || mean_square - middle.dot(middle) > square(kStandScatterM))
    return std::nullopt;
  return plane.to_coordinate({middle.x, middle.y});
}

// With no speeds, GPS error drives a waiting car up and down. So a stand keeps only its first and last stretch, which
// hold the ways in and out, and one fix for each in which it has crept on.
void fold_stands(std::vector<TidyFix>& fixes) {
  struct Stretch {
    std::span<const TidyFix> fixes;
    std::optional<Coordinate> stand;
  };
  std::vector<Stretch> stretches;
  for (auto first = fixes.begin(), end = first; first != fixes.end(); first = end) {
    end = std::ranges::lower_bound(first, fixes.end(), first->unix_ms + kStandMs, {}, &Fix::unix_ms);
    const bool can_tell = end - first >= 4 && std::all_of(first, end, [](const Fix& fix) { return fix.speed_m_s < 0; });
    stretches.push_back({{first, end}, can_tell ? place_of_stand({first, end}) : std::nullopt});
  }
  std::vector<TidyFix> folded;
  int64_t saved_ms = 0;
  for (size_t at = 0; at < stretches.size(); ++at) {
    const auto& [own, stand] = stretches[at];
    const bool folds =
        at > 0 && at + 1 < stretches.size() && stretches[at - 1].stand && stand && stretches[at + 1].stand;
    for (const TidyFix& fix : own.first(folds ? 1 : own.size())) folded.emplace_back(fix).unix_ms -= saved_ms;
    if (!folds) continue;
    folded.back().place = *stand;
    folded.back().speed_m_s = 0;
    saved_ms += own.back().unix_ms - own.front().unix_ms;
  }
  fixes = std::move(folded);
}

}  // namespace

void drop_wild_headings(std::span<Fix> fixes) {
  constexpr float kStandingSpeed = 2;
  constexpr double kWildDegrees = 55;
  const auto stands = [](const Fix& fix) { return fix.speed_m_s >= 0 && fix.speed_m_s < kStandingSpeed; };
  int steps = 0;
  int wild = 0;
  for (size_t at = 1; at < fixes.size(); ++at) {
    if (!stands(fixes[at]) || std::min(fixes[at - 1].heading, fixes[at].heading) < 0) continue;
    ++steps;
    wild +=
        heading_difference(fixes[at - 1].heading, fixes[at].heading) > kWildDegrees && stands(fixes[at - 1]) ? 1 : 0;
  }
  if (4 * wild <= steps) return;
  for (Fix& fix : fixes) {
    if (stands(fix)) fix.heading = Fix::kUnknown;
  }
}

std::vector<TidyFix> tidied(std::span<const Fix> given) {
  std::vector<Fix> fixes{given.begin(), given.end()};
  drop_wild_headings(fixes);
  std::vector<TidyFix> tidy;
  tidy.reserve(fixes.size());
  int64_t unix_ms = 1;
  for (uint32_t index = 0; index < fixes.size(); ++index) {
    if (index > 0) unix_ms += std::llround(1000 * driving_s(fixes[index - 1], fixes[index]));
    if (index > 0 && index + 1 < fixes.size() && unix_ms < tidy.back().unix_ms + kLeastStepMs) continue;
    tidy.push_back({fixes[index], index});
    tidy.back().unix_ms = unix_ms;
  }
  drop_spikes(tidy);
  drop_nil_speeds(tidy);
  fold_stands(tidy);
  return tidy;
}

}  // namespace kestrel::match
