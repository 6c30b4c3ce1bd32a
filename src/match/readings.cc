#include "match/readings.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "match/tidy.h"
#include "match/vec.h"

namespace kestrel::match {
namespace {

// Closer fixes share nearly all of their error, and would walk a standing car about.
constexpr int64_t kLeastStepMs = 3500;
// Many phones have a new place less often than they report. So a shorter repeat does not show that the car stands.
constexpr int64_t kLongestStaleMs = 40'000;
// A shorter step may be nothing but GPS error.
constexpr double kLeastMoveM = 25;

// A coarse clock, as one in whole minutes, gives several fixes one time.
void spread_shared_times(std::span<Fix> fixes) {
  int64_t step_ms = 1;
  int64_t last_ms = INT64_MIN;
  for (auto first = fixes.begin(); first != fixes.end();) {
    const int64_t shared_ms = first->unix_ms;
    const auto end = std::find_if(first, fixes.end(), [&](const Fix& fix) { return fix.unix_ms != shared_ms; });
    if (end != fixes.end()) step_ms = (end->unix_ms - shared_ms) / (end - first);
    for (int64_t unix_ms = shared_ms; first != end; unix_ms += step_ms)
      (first++)->unix_ms = last_ms = std::max(unix_ms, last_ms + 1);
  }
}

// A clock is of no use if most moves are too fast for any car by it.
bool has_useful_clock(std::span<const Fix> fixes) {
  constexpr double kTopMetresPerMs = 0.06;
  constexpr int kLeastWitnesses = 8;
  int votes = kLeastWitnesses;
  for (size_t from = 0, at = 1; at < fixes.size(); ++at) {
    const double step_m = distance_m(fixes[from].place, fixes[at].place);
    if (step_m < kLeastMoveM) continue;
    votes += step_m > kTopMetresPerMs * static_cast<double>(fixes[at].unix_ms - fixes[from].unix_ms) ? -1 : 1;
    from = at;
  }
  return votes > 0;
}

void guess_all_times(std::span<Fix> fixes) {
  for (size_t at = 1; at < fixes.size(); ++at) {
    const double step_m = distance_m(fixes[at - 1].place, fixes[at].place);
    fixes[at].unix_ms = fixes[at - 1].unix_ms + std::llround(1000 * guessed_s(step_m));
  }
}

std::vector<Reading> telling_readings(std::span<const Fix> fixes, bool is_timed) {
  std::vector<Reading> kept;
  for (uint32_t first = 0, last = 0; first < fixes.size(); first = ++last) {
    while (last + 1 < fixes.size() && fixes[last + 1].place == fixes[first].place) ++last;
    const int64_t repeated_ms = fixes[last].unix_ms - fixes[first].unix_ms;
    const bool is_end = last + 1 == fixes.size();
    if (kept.empty() || is_end || fixes[last].unix_ms >= kept.back().unix_ms + kLeastStepMs)
      kept.push_back({fixes[first], first});
    const bool may_stand = is_timed && repeated_ms > (fixes[last].speed_m_s < 0 ? kLongestStaleMs : kLeastStepMs);
    if (last > first && (is_end || may_stand)) kept.push_back({fixes[last], last});
  }
  return kept;
}

// Drops the speeds if most steps are far shorter than they say, as when they are in km/h, and the headings if most
// steps lead elsewhere. The filter finds that out too, but only step by step, so chains would rather pass over fixes.
void drop_false_motion(std::span<Reading> readings) {
  constexpr float kMostSpeedRatio = 1.6F;
  constexpr float kLeastCosine = 0.6F;
  constexpr int kLeastWitnesses = 2;
  int against_speeds = 0;
  int against_headings = 0;
  for (size_t at = 1; at < readings.size(); ++at) {
    const Fix &from = readings[at - 1], &to = readings[at];
    if ((to.speed_m_s < 0 && to.heading < 0) || from.place == to.place) continue;
    const Vec step = Frame{from.place, Frame::metres_per_x_at(from.place)}.to_metres(to.place);
    const float claimed_m = (from.speed_m_s + to.speed_m_s) / 2 * static_cast<float>(to.unix_ms - from.unix_ms) / 1000;
    if (std::min(from.speed_m_s, to.speed_m_s) >= 0 && claimed_m > kLeastMoveM)
      against_speeds += claimed_m > kMostSpeedRatio * step.length() ? 1 : -1;
    if (std::min(from.heading, to.heading) < 0 || step.length() < 2 * kLeastMoveM) continue;
    const float along_m = std::max(step.dot(heading_vector(from.heading)), step.dot(heading_vector(to.heading)));
    against_headings += along_m < kLeastCosine * step.length() ? 1 : -1;
  }
  for (Fix& fix : readings) {
    if (against_speeds >= kLeastWitnesses) fix.speed_m_s = Fix::kUnknown;
    if (against_headings >= kLeastWitnesses) fix.heading = Fix::kUnknown;
  }
}

// A move that the next one undoes may lead to strays and back, so neither of the two counts.
double long_step_of(std::span<const Reading> readings) {
  constexpr double kLeastM = 40;
  constexpr double kRank = 0.85;
  std::vector<Coordinate> places;
  for (const Fix& fix : readings) {
    if (places.empty() || distance_m(places.back(), fix.place) >= kLeastMoveM) places.push_back(fix.place);
  }
  std::vector<double> steps;
  for (size_t at = 1; at < places.size(); ++at) {
    const double step_m = distance_m(places[at - 1], places[at]);
    if (at + 1 < places.size() && distance_m(places[at - 1], places[at + 1]) < step_m / 4) {
      ++at;
    } else {
      steps.push_back(step_m);
    }
  }
  if (steps.empty()) return kLeastM;
  const auto longer = steps.begin() + std::lround(kRank * static_cast<double>(steps.size() - 1));
  std::ranges::nth_element(steps, longer);
  return std::max(*longer, kLeastM);
}

}  // namespace

std::vector<uint32_t> distinct_among(std::span<const Fix> fixes) {
  const bool is_timed = std::ranges::adjacent_find(fixes, std::not_equal_to{}, &Fix::unix_ms) != fixes.end();
  const auto key_of = [&](uint32_t at) {
    return std::pair{fixes[at].unix_ms, std::bit_cast<uint64_t>(fixes[at].place)};
  };
  std::vector<uint32_t> distinct;
  // It is filled only once a time has failed to rise.
  std::set<std::pair<int64_t, uint64_t>> seen;
  for (uint32_t at = 0; at < fixes.size(); ++at) {
    if (at > 0 && fixes[at].unix_ms <= fixes[distinct.back()].unix_ms) {
      for (size_t next = seen.size(); is_timed && next < distinct.size(); ++next) seen.insert(key_of(distinct[next]));
      if (key_of(at) == key_of(distinct.back()) || seen.contains(key_of(at))) continue;
    }
    distinct.push_back(at);
  }
  return distinct;
}

Readings::Readings(std::span<const Fix> given) : fixes(as_meant(given)) {
  if (fixes.empty()) return;
  is_timed = fixes.back().unix_ms > fixes.front().unix_ms;
  spread_shared_times(fixes);
  if (is_timed) std::ranges::transform(fixes, std::back_inserter(stated_ms), &Fix::unix_ms);
  is_timed = is_timed && has_useful_clock(fixes);
  if (!is_timed) guess_all_times(fixes);
  telling = telling_readings(fixes, is_timed);
  drop_false_motion(telling);
  if (!is_timed) long_step_m = long_step_of(telling);
}

}  // namespace kestrel::match
