#include "traffic/places.h"

#include <algorithm>
#include <cmath>

#include "base/timers.h"

namespace kestrel::traffic {
namespace {

// What a fix in the outer ring of squares counts for.
constexpr float kFaint = 1.F / 16;
// A feed that comes back at its usual volume has made up for any silence after kLeastShare of this.
constexpr float kWaitMemoryS = 20;
constexpr float kFollowedMemoryS = 120;
// Later fixes are a backlog, which says nothing of the usual volume.
constexpr int64_t kTimelyMs = 120'000;
constexpr int64_t kPromptMs = 30'000;
constexpr int64_t kFedForMs = 20'000;
constexpr int64_t kStarvedAfterMs = to_ms(timers::kStarvedAfter);
constexpr int64_t kForgottenAfterMs = 24 * 3'600'000;
// About 130 m from south to north.
constexpr int32_t kParkedWithinUnits = 12'000;

// How many columns are as wide as so many rows are high.
int columns_across(Square square, int rows) {
  return static_cast<int>(std::lround(rows / std::max(std::cos(square.centre().lat() * kRadiansPerDegree), 0.25)));
}

// The least of some weighted values at which their weights add up to `weight`.
int64_t value_at(std::vector<std::pair<int64_t, float>>& values, float weight) {
  std::ranges::sort(values);
  auto found = values.begin();
  for (float below = found->second; below < weight; below += found->second) ++found;
  return found->first;
}

}  // namespace

void Places::restore(const Memory& memory, int64_t unix_ms) {
  if (memory.newest_unix_ms == 0) return;
  newest_unix_ms_ = memory.newest_unix_ms;
  newest_ms_ = std::min<int64_t>(memory.newest_unix_ms - unix_ms, 0);
  for (const SquareFeed& entry : memory.entries) {
    const int64_t time_ms = *newest_ms_ - entry.lag_ms;
    places_[entry.square] = {.usual = {entry.usual_per_minute, entry.minutes},
                             .waited_s = std::min(static_cast<float>(-time_ms) / 1000, kWaitMemoryS),
                             .time_ms = time_ms,
                             .fed_ms = time_ms,
                             .undated = entry.undated};
  }
}

void Places::doubt_times() {
  awaits_fixes_ = newest_is_undated_ = true;
  for (auto& [square, place] : places_) {
    place.undated = true;
    place.fed_ms.reset();
    place.waited_s = 1;
  }
}

// One or two phones that stand in an otherwise empty square say nothing about its roads.
bool Places::Source::repeats_a_loner(const Fix& fix) {
  const auto is_anchor = [&](const Anchor& anchor) {
    return anchor.driver == fix.driver && std::abs(anchor.place.x - fix.place.x) < kParkedWithinUnits &&
           std::abs(anchor.place.y - fix.place.y) < kParkedWithinUnits;
  };
  if (std::ranges::any_of(anchors, is_anchor)) return true;
  if (anchors[0].driver != fix.driver) anchors[1] = anchors[0];
  anchors[0] = {fix.driver, fix.place};
  return false;
}

Places::Source& Places::source_at(Square square) {
  auto& recent = recent_sources_[(square.row() & 31) * 32 + (square.column() & 31)];
  if (recent.first != square) {
    recent = *source_of_.try_emplace(square, sources_.size()).first;
    sources_.resize(source_of_.size());
  }
  return sources_[recent.second];
}

void Places::add(std::span<const Fix> fixes, int64_t received_unix_ms) {
  for (const Fix& fix : fixes) {
    Source& source = source_at(Square::at(fix.place));
    if (source.repeats_a_loner(fix)) continue;
    const int64_t lateness_ms = std::clamp<int64_t>(received_unix_ms - fix.unix_ms, 0, kPackedTimeRangeMs);
    const uint64_t seen = source.fixes++;
    const uint64_t slot = seen < source.lateness_ms.size() ? seen : (mix64(seen + fix.driver) >> 32) * (seen + 1) >> 32;
    if (slot < source.lateness_ms.size()) {
      source.lateness_ms[slot] = static_cast<int32_t>(lateness_ms);
      source.own_unix_ms[slot] = received_unix_ms - lateness_ms;
    }
    if (lateness_ms <= kPromptMs) source.prompt.add({1, static_cast<double>(received_unix_ms - lateness_ms)}, 1);
    source.timely += lateness_ms <= kTimelyMs;
    source.received_unix_ms = std::max(source.received_unix_ms, received_unix_ms);
  }
}

void Places::note_unfollowed(std::span<const Coordinate> places) {
  for (const Coordinate place : places) ++source_at(Square::at(place)).unfollowed;
}

void Places::close_round(int64_t now_unix_ms) {
  if (awaits_fixes_) round_began_ms_ = clock_ms_;
  const float elapsed_s = static_cast<float>(clock_ms_ - std::exchange(round_began_ms_, clock_ms_)) / 1000;
  std::map<Square, Heard> heard = spread_sources();
  awaits_fixes_ &= heard.empty();
  for (auto& [square, place] : places_) judge(place, heard[square], elapsed_s, now_unix_ms);
  for (auto& [square, fixes] : heard) {
    if (!places_.contains(square) && has_roads(square)) judge(places_[square], fixes, 0, now_unix_ms);
  }
  std::erase_if(places_, [this](const auto& entry) {
    const Place& place = entry.second;
    return place.usual.per_minute() == 0 && place.time_ms < clock_ms_ - kForgottenAfterMs;
  });
}

std::map<Square, Places::Heard> Places::spread_sources() {
  std::map<Square, Heard> all;
  for (const auto& [square, index] : source_of_) {
    Source& source = sources_[index];
    if (source.fixes == 0) continue;
    const auto sample = std::span{source.lateness_ms}.first(std::min<size_t>(source.fixes, source.lateness_ms.size()));
    const auto times = std::span{source.own_unix_ms}.first(sample.size());
    std::ranges::sort(sample);
    std::ranges::sort(times, std::greater{});
    const int64_t own_unix_ms = times[static_cast<size_t>(kLeastShare * static_cast<float>(times.size()))];
    const int near = columns_across(square, 1);
    const int far = columns_across(square, 2);
    for (int row = -2; row <= 2; ++row) {
      for (int column = -far; column <= far; ++column) {
        const float weight = std::abs(row) <= 1 && std::abs(column) <= near ? 1 : kFaint;
        Heard& heard = all[square.moved(row, column)];
        heard.fixes += weight * static_cast<float>(source.fixes);
        heard.unfollowed += weight * static_cast<float>(source.unfollowed);
        heard.timely += weight * static_cast<float>(source.timely);
        heard.prompt.add(source.prompt, weight);
        heard.received_unix_ms = std::max(heard.received_unix_ms, source.received_unix_ms);
        heard.own_unix_ms.emplace_back(own_unix_ms, weight * static_cast<float>(source.fixes));
        heard.lateness_ms.emplace_back(sample[sample.size() / 2], weight * static_cast<float>(source.fixes));
      }
    }
    source.fixes = source.timely = source.unfollowed = 0;
    source.received_unix_ms = 0;
    source.prompt = {};
  }
  return all;
}

bool Places::has_roads(Square square) {
  const auto [known, is_new] = has_roads_.try_emplace(square, false);
  if (!is_new) return known->second;
  const auto is_near_road = [&](Coordinate corner) { return !map_.region_grid().near(corner).empty(); };
  known->second = std::ranges::any_of(map::RegionGrid::corners_in(square), is_near_road);
  return known->second;
}

// The round's last few fixes do not count, as they may be all that is left of a feed that stopped earlier in it.
int64_t Places::Heard::time_unix_ms() {
  return std::min(received_unix_ms - value_at(lateness_ms, fixes / 2),
                  value_at(own_unix_ms, (1 - kLeastShare) * fixes));
}

void Places::judge(Place& place, Heard& heard, float elapsed_s, int64_t now_unix_ms) {
  const float kept = std::exp(-elapsed_s / kWaitMemoryS);
  place.fixes = place.fixes * kept + heard.fixes;
  place.waited_s = place.waited_s * kept + kWaitMemoryS * (1 - kept);
  const bool is_fed = heard.fixes > 0 && place.fixes >= kLeastShare * place.usual.per_minute() / 60 * place.waited_s;
  place.usual.add(heard.timely, elapsed_s);
  place.followed_lead =
      place.followed_lead * std::exp(-elapsed_s / kFollowedMemoryS) + heard.fixes - 2 * heard.unfollowed;
  if (!is_fed) return;

  // Old fixes that come beside a feed that goes on say nothing about it. A few prompt phones in a late feed are no such
  // feed, as the place's time then was not recent before, or they are too few.
  const bool goes_on = !place.undated && place.time_ms >= clock_ms_ - 2 * kPromptMs && place.usual.minutes() > 0 &&
                       heard.prompt.fixes > kLeastShare * place.usual.per_minute() / 60 * elapsed_s;
  int64_t own_unix_ms = heard.time_unix_ms();
  if (goes_on && heard.prompt.fixes < 2.0 / 3 * heard.fixes)
    own_unix_ms = std::max(own_unix_ms, heard.prompt.mean_unix_ms());
  const int64_t time_ms = clock_ms_ - std::max<int64_t>(now_unix_ms - own_unix_ms, 0);
  place.fixes = place.waited_s = 0;
  place.fed_ms = clock_ms_;
  // Such a feed is alive, but says nothing of ordinary speeds.
  if (place.followed_lead < 0 && place.time_ms) return;
  if (std::exchange(place.undated, false) || time_ms > place.time_ms) place.time_ms = time_ms;
  if (std::exchange(newest_is_undated_, false) || time_ms > newest_ms_) {
    newest_ms_ = time_ms;
    newest_unix_ms_ = own_unix_ms;
  }
}

bool Places::is_fed(Square square) const {
  const auto found = places_.find(square);
  return found != places_.end() && found->second.fed_ms >= clock_ms_ - kFedForMs;
}

bool Places::is_starved(Square square) const {
  const auto found = places_.find(square);
  return found != places_.end() && found->second.usual.per_minute() >= SquareFeed::kSeveralCars &&
         found->second.fed_ms < clock_ms_ - kStarvedAfterMs;
}

const UsualVolume& Places::volume(Square square) const {
  static const UsualVolume none;
  const auto found = places_.find(square);
  return found == places_.end() ? none : found->second.usual;
}

Places::Memory Places::memory() const {
  Memory memory{newest_unix_ms_};
  for (const auto& [square, place] : places_) {
    memory.entries.push_back({square, std::max<int64_t>(*newest_ms_ - *place.time_ms, 0), place.undated,
                              place.usual.per_minute(), place.usual.minutes_begun()});
  }
  return memory;
}

}  // namespace kestrel::traffic
