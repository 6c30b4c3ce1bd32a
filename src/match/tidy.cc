#include "match/tidy.h"

#include <algorithm>
#include <array>
#include <optional>

#include "match/arithmetic.h"
#include "match/leaps.h"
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
// A car stood if the fixes of this long scatter by little more than their error, and do not go on at this many m/s.
constexpr int64_t kStandMs = 100'000;
constexpr float kLeastStandM = 15;
constexpr float kMostStandM = 100;
constexpr float kCreepingSpeed = 1;
// A slower creep stands out from the error only over this long.
constexpr float kCreepShowsInS = 15;
// How long an error is taken to persist.
constexpr float kStandMemoryS = 30;

double driving_s(const Fix& from, const Fix& to) {
  const double elapsed_s = static_cast<double>(to.unix_ms - from.unix_ms) / 1000;
  if (elapsed_s > 0 && elapsed_s <= kLongestIdleS) return elapsed_s;
  const double step_m = distance_m(from.place, to.place);
  return elapsed_s == 0 ? 1 + step_m / kUsualSpeed : std::min(elapsed_s, kLongestIdleS + step_m / kSlowSpeed);
}

std::vector<TidyFix> retimed_and_thinned(std::span<const TidyFix> fixes) {
  std::vector<TidyFix> kept;
  int64_t unix_ms = 1;
  for (size_t at = 0; at < fixes.size(); ++at) {
    if (at > 0) unix_ms += std::llround(1000 * driving_s(fixes[at - 1], fixes[at]));
    if (at > 0 && at + 1 < fixes.size() && unix_ms < kept.back().unix_ms + kLeastStepMs) continue;
    kept.emplace_back(fixes[at]).unix_ms = unix_ms;
  }
  return kept;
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

void drop_spikes(std::vector<TidyFix>& fixes, bool keeps_ends = false) {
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
  if (keeps_ends) is_spike[fixes.front().index] = is_spike[fixes.back().index] = false;
  std::erase_if(fixes, [&](const TidyFix& fix) { return is_spike[fix.index]; });
}

// With no times, any step gets the time that it needs, so only the steps around a fix can show it to be a spike.
bool is_untimed_spike(std::span<const Fix> fixes, size_t at) {
  constexpr double kLeastOffM = 100;
  if (fixes.size() < 4 || at == 0 || at + 1 == fixes.size() || fixes[at - 1].unix_ms != fixes[at + 1].unix_ms)
    return false;
  const auto apart_m = [&](size_t from, size_t to) { return distance_m(fixes[from].place, fixes[to].place); };
  const double beside_m =
      std::max(at > 1 ? apart_m(at - 2, at - 1) : 0, at + 2 < fixes.size() ? apart_m(at + 1, at + 2) : 0);
  return std::min(apart_m(at - 1, at), apart_m(at, at + 1)) >
         std::max({kLeastOffM, 2 * apart_m(at - 1, at + 1), 3 * beside_m});
}

// Some fixes in a row.
struct Cluster {
  explicit Cluster(std::span<const TidyFix> all) : fixes(all) {
    const Plane plane{fixes.front().place};
    Metres sum;
    double squares = 0;
    for (const Fix& fix : fixes) {
      const auto [east, north] = plane.to_metres(fix.place);
      sum = {sum.east + east, sum.north + north};
      squares += east * east + north * north;
    }
    const auto count = static_cast<double>(fixes.size());
    const Metres mean{sum.east / count, sum.north / count};
    middle = plane.to_coordinate(mean);
    scatter_m = std::sqrt(std::max(0.0, squares / count - square(mean.east) - square(mean.north)));
  }

  std::span<const TidyFix> fixes;
  Coordinate middle;
  double scatter_m = 0;
};

bool lasts(std::span<const TidyFix> fixes) {
  return fixes.size() >= 4 && fixes.back().unix_ms - fixes.front().unix_ms >= kStandMs;
}

// The first fixes, for as long as they have no speed and each is within a radius of the middle of those before.
std::span<const TidyFix> first_within(std::span<const TidyFix> fixes, float radius_m) {
  const Frame frame{fixes.front().place, Frame::metres_per_x_at(fixes.front().place)};
  Vec middle{};
  size_t count = 0;
  while (count < fixes.size() && fixes[count].speed_m_s < 0) {
    const Vec off = frame.to_metres(fixes[count].place) - middle;
    if (off.length() > radius_m) break;
    middle = middle + off * (1 / static_cast<float>(++count));
  }
  return fixes.first(count);
}

// Leaves out the ways in and out.
Cluster core_of(Cluster cluster) {
  const auto is_near = [&](const Fix& fix) { return distance_m(fix.place, cluster.middle) <= cluster.scatter_m + 1; };
  const auto first = std::ranges::find_if(cluster.fixes, is_near);
  return Cluster{{first, std::find_if(cluster.fixes.rbegin(), cluster.fixes.rend(), is_near).base()}};
}

// How each step of so many fixes differs from the one before, and how it agrees with it. Both are means, in m².
struct Steadiness {
  float swerving = 0;
  float going_on = 0;
};

Steadiness steadiness_of(const Cluster& cluster, size_t stride) {
  const std::span<const TidyFix> fixes = cluster.fixes;
  const Frame frame{cluster.middle, Frame::metres_per_x_at(cluster.middle)};
  const auto count = static_cast<float>(fixes.size() - 2 * stride);
  Steadiness mean;
  for (size_t at = stride; at + stride < fixes.size(); ++at) {
    const Vec here = frame.to_metres(fixes[at].place);
    const Vec to = here - frame.to_metres(fixes[at - stride].place);
    const Vec from = frame.to_metres(fixes[at + stride].place) - here;
    mean.swerving += (from - to).dot(from - to) / count;
    mean.going_on += to.dot(from) / count;
  }
  return mean;
}

// Whether GPS error explains the scatter. Error makes fixes swerve at once, where a car goes on as it went.
bool is_stand(const Cluster& cluster) {
  const std::span<const TidyFix> fixes = cluster.fixes;
  const auto [swerving, going_on] = steadiness_of(cluster, 1);
  const float step_s =
      static_cast<float>(fixes.back().unix_ms - fixes.front().unix_ms) / 1000 / static_cast<float>(fixes.size() - 1);
  const Steadiness slow = steadiness_of(cluster, static_cast<size_t>(std::ceil(kCreepShowsInS / step_s)));
  if (cluster.scatter_m > kLeastStandM && 3 * slow.going_on > slow.swerving) return false;
  const float kept = std::exp(-step_s / kStandMemoryS);
  const float error_m = std::sqrt(swerving / (6 - 8 * kept + 2 * kept * kept));
  return going_on < square(kCreepingSpeed * step_s) && cluster.scatter_m <= error_m + kLeastStandM;
}

void find_stands(std::span<const TidyFix> fixes, float radius_m, std::vector<Cluster>& stands) {
  while (!fixes.empty() && radius_m >= kLeastStandM) {
    const std::span<const TidyFix> near = first_within(fixes, radius_m);
    fixes = fixes.subspan(lasts(near) ? near.size() : 1);
    if (!lasts(near)) continue;
    const Cluster core = core_of(core_of(Cluster{near}));
    lasts(core.fixes) && is_stand(core) ? stands.push_back(core) : find_stands(near, radius_m / 2, stands);
  }
}

// With no speeds, GPS error drives a waiting car up and down. So a stand becomes one fix at its middle.
void fold_stands(std::vector<TidyFix>& fixes) {
  std::vector<Cluster> stands;
  find_stands(fixes, kMostStandM, stands);
  std::vector<TidyFix> folded;
  int64_t saved_ms = 0;
  const TidyFix* next = fixes.data();
  const auto keep_up_to = [&](const TidyFix* end) {
    for (; next != end; ++next) folded.emplace_back(*next).unix_ms -= saved_ms;
  };
  for (const Cluster& stand : stands) {
    for (const TidyFix* end : {&stand.fixes.front(), &stand.fixes.back()}) {
      keep_up_to(end + 1);
      folded.back().place = stand.middle;
      if (end == &stand.fixes.back()) break;
      next = &stand.fixes.back();
      saved_ms += next->unix_ms - stand.fixes[1].unix_ms;
    }
  }
  keep_up_to(fixes.data() + fixes.size());
  fixes = std::move(folded);
}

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

std::vector<Fix> as_meant(std::span<const Fix> given) {
  std::vector<Fix> fixes{given.begin(), given.end()};
  for (Fix& fix : fixes) fix.unix_ms = in_ms(fix.unix_ms);
  mend_relative_seconds(fixes);
  drop_wild_headings(fixes);
  return fixes;
}

std::vector<TidyFix> tidied(std::span<const Fix> fixes, const StraightRoadTest& is_straight_road) {
  std::vector<TidyFix> tidy;
  tidy.reserve(fixes.size());
  for (uint32_t index = 0; index < fixes.size(); ++index) {
    if (!is_untimed_spike(fixes, index)) tidy.push_back({fixes[index], index});
  }
  drop_leaps(tidy, is_straight_road);
  tidy = retimed_and_thinned(tidy);
  drop_spikes(tidy);
  drop_nil_speeds(tidy);
  fold_stands(tidy);
  return tidy;
}

std::vector<TidyFix> tidied_between_ends(std::span<const Fix> fixes) {
  std::vector<TidyFix> kept;
  kept.reserve(fixes.size());
  for (uint32_t index = 0; index < fixes.size(); ++index) kept.push_back({fixes[index], index});
  drop_leaps(kept, [](const Fix&, const Fix&) { return false; }, true);
  drop_spikes(kept, true);
  drop_nil_speeds(kept);
  return kept;
}

}  // namespace kestrel::match
