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
// A sparse fix shows that a feed is alive as well as this many others do.
constexpr float kSparseWeight = 10;
// By then a car that can be followed has sent a second fix.
constexpr int64_t kTrustedForMs = 80'000;
// Later fixes count towards the usual volume only where no prompt feed goes on.
constexpr int64_t kTimelyMs = 120'000;
constexpr int64_t kPromptMs = 30'000;
constexpr int64_t kMomentMs = 2'000;
// About three moments.
constexpr float kEndS = 6;
constexpr int64_t kFedForMs = 20'000;
constexpr int64_t kStarvedAfterMs = to_ms(timers::kStarvedAfter);
constexpr int64_t kForgottenAfterMs = 24 * 3'600'000;
// About 130 m from south to north.
constexpr int32_t kParkedWithinUnits = 12'000;
// In m/s. No phone that stands reports it.
constexpr float kDrivingSpeed = 5;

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
    const Gauge gauge{.waited_s = std::min(static_cast<float>(-time_ms) / 1000, kWaitMemoryS)};
    Place& place = places_[entry.square] = {.usual = UsualVolume{entry},
                                            .surge = Surge{entry.rise},
                                            .life = gauge,
                                            .news = gauge,
                                            .time_ms = time_ms,
                                            .fed_ms = time_ms,
                                            .undated = entry.undated,
                                            .trusts_firsts = false};
    if (place.usual.is_late() && !entry.undated) place.late_time_ms = time_ms;
  }
}

void Places::doubt_times() {
  awaits_fixes_ = newest_is_undated_ = true;
  for (auto& [square, place] : places_) {
    place.undated = place.trusts_firsts = true;
    place.fed_ms.reset();
    place.life.waited_s = place.news.waited_s = 1;
  }
}

// One or two phones that stand in an otherwise empty square say nothing about its roads.
bool Places::Source::repeats_a_loner(const Fix& fix) {
  const auto is_anchor = [&](const Anchor& anchor) {
    return anchor.driver == fix.driver && std::abs(anchor.place.x - fix.place.x) < kParkedWithinUnits &&
           std::abs(anchor.place.y - fix.place.y) < kParkedWithinUnits;
  };
  if (fix.speed_m_s < kDrivingSpeed && std::ranges::any_of(anchors, is_anchor)) return true;
  if (anchors[0].driver != fix.driver) anchors[1] = anchors[0];
  anchors[0] = {fix.driver, fix.place};
  return false;
}

void Places::Source::note_moment(const Fix& fix, int64_t received_unix_ms) {
  const int64_t number = received_unix_ms / kMomentMs;
  Moment& moment = latest[static_cast<uint64_t>(number) % latest.size()];
  if (number < moment.number) return;
  if (number > moment.number) moment = {number};
  ++moment.fixes;
  if (received_unix_ms - fix.unix_ms > kPromptMs) return;
  ++moment.prompt;
  moment.sum_unix_ms += static_cast<double>(std::min(fix.unix_ms, received_unix_ms));
}

Places::Moment Places::Source::end_of_round(int64_t now_unix_ms) const {
  Moment end;
  for (const Moment& moment : latest) {
    if (moment.number > now_unix_ms / kMomentMs - std::ssize(latest)) end.add(moment, 1);
  }
  return end;
}

Places::Source& Places::source_at(Square square) {
  auto& recent = recent_sources_[(square.row() & 31) * 32 + (square.column() & 31)];
  if (recent.first != square) {
    recent = *source_of_.try_emplace(square, sources_.size()).first;
    sources_.resize(source_of_.size());
  }
  return sources_[recent.second];
}

void Places::Sample::add(const Fix& fix, int64_t received_unix_ms) {
  const int64_t late_ms = std::clamp<int64_t>(received_unix_ms - fix.unix_ms, 0, kPackedTimeRangeMs);
  const uint64_t seen = fixes++;
  const uint64_t slot = seen < lateness_ms.size() ? seen : (mix64(seen + fix.driver) >> 32) * (seen + 1) >> 32;
  if (slot < lateness_ms.size()) {
    lateness_ms[slot] = static_cast<int32_t>(late_ms);
    own_unix_ms[slot] = received_unix_ms - late_ms;
  }
  if (late_ms <= kPromptMs) {
    ++prompt.fixes;
    prompt.sum_unix_ms += static_cast<double>(received_unix_ms - late_ms);
    prompt.cars.add(fix.driver, 0);
  }
  delays.add({late_ms <= kPromptMs ? INT64_MAX : late_ms, late_ms});
  timely += late_ms <= kTimelyMs;
  last_received_unix_ms = std::max(last_received_unix_ms, received_unix_ms);
}

void Places::add(const Fix& fix, int64_t received_unix_ms, Worth worth) {
  if (worth == Worth::kNone) return;
  Source& source = source_at(Square::at(fix.place));
  if (source.repeats_a_loner(fix)) return;
  if (worth == Worth::kSparse) {
    ++source.sparse;
  } else {
    (worth == Worth::kFirst ? source.firsts : source.followed).add(fix, received_unix_ms);
    if (worth != Worth::kFirst) source.note_moment(fix, received_unix_ms);
  }
}

void Places::close_round(int64_t now_unix_ms) {
  if (awaits_fixes_) round_began_ms_ = clock_ms_;
  const float elapsed_s = static_cast<float>(clock_ms_ - std::exchange(round_began_ms_, clock_ms_)) / 1000;
  std::map<Square, Heard> heard = spread_sources(now_unix_ms);
  awaits_fixes_ &= heard.empty();
  for (auto& [square, place] : places_) judge(place, heard[square], elapsed_s, now_unix_ms);
  for (auto& [square, fixes] : heard) {
    if (fixes.followed.fixes + fixes.firsts.fixes > 0 && !places_.contains(square) && has_roads(square))
      judge(places_[square], fixes, 0, now_unix_ms);
  }
  std::erase_if(places_, [this](const auto& entry) {
    const Place& place = entry.second;
    return place.usual.per_minute() == 0 && place.time_ms < clock_ms_ - kForgottenAfterMs;
  });
}

Places::Sum Places::Sum::of(Sample sample) {
  if (sample.fixes == 0) return {};
  const auto lateness = std::span{sample.lateness_ms}.first(std::min<size_t>(sample.fixes, sample.lateness_ms.size()));
  const auto times = std::span{sample.own_unix_ms}.first(lateness.size());
  std::ranges::sort(lateness);
  std::ranges::sort(times, std::greater{});
  const auto fixes = static_cast<float>(sample.fixes);
  const auto taken_over_s = static_cast<float>(times[times.size() / 4] - times[times.size() * 3 / 4]) * 2 / 1000;
  return {fixes,
          static_cast<float>(sample.timely),
          static_cast<float>(sample.fixes - sample.timely) / std::max(taken_over_s / 60, 1.F),
          sample.prompt,
          sample.delays,
          sample.last_received_unix_ms,
          {{lateness[lateness.size() / 2], fixes}},
          {{times[static_cast<size_t>(kLeastShare * static_cast<float>(times.size()))], fixes}}};
}

void Places::Sum::add(const Sum& more, float weight) {
  fixes += weight * more.fixes;
  timely += weight * more.timely;
  late += weight * more.late;
  prompt.add(more.prompt, weight);
  delays.add(more.delays);
  received_unix_ms = std::max(received_unix_ms, more.received_unix_ms);
  for (const auto& [value, count] : more.lateness_ms) lateness_ms.emplace_back(value, weight * count);
  for (const auto& [value, count] : more.own_unix_ms) own_unix_ms.emplace_back(value, weight * count);
}

std::map<Square, Places::Heard> Places::spread_sources(int64_t now_unix_ms) {
  std::map<Square, Heard> all;
  for (const auto& [square, index] : source_of_) {
    Source& source = sources_[index];
    if (source.followed.fixes + source.firsts.fixes + source.sparse == 0) continue;
    const Sum followed = Sum::of(source.followed);
    const Sum firsts = Sum::of(source.firsts);
    const Moment end = source.end_of_round(now_unix_ms);
    const int near = columns_across(square, 1);
    const int far = columns_across(square, 2);
    for (int row = -2; row <= 2; ++row) {
      for (int column = -far; column <= far; ++column) {
        const float weight = std::abs(row) <= 1 && std::abs(column) <= near ? 1 : kFaint;
        Heard& heard = all[square.moved(row, column)];
        heard.followed.add(followed, weight);
        heard.firsts.add(firsts, weight);
        heard.end.add(end, weight);
        heard.sparse += weight * static_cast<float>(source.sparse);
      }
    }
    source = {source.anchors};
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
int64_t Places::Sum::time_unix_ms() {
  return std::min(received_unix_ms - value_at(lateness_ms, fixes / 2),
                  value_at(own_unix_ms, (1 - kLeastShare) * fixes));
}

bool Places::Gauge::fills(float more_fixes, float elapsed_s, float per_minute) {
  const float kept = std::exp(-elapsed_s / kWaitMemoryS);
  fixes = fixes * kept + more_fixes;
  waited_s = waited_s * kept + kWaitMemoryS * (1 - kept);
  if (more_fixes == 0 || fixes < kLeastShare * per_minute / 60 * waited_s) return false;
  *this = {};
  return true;
}

void Places::judge(Place& place, Heard& heard, float elapsed_s, int64_t now_unix_ms) {
  const bool takes_firsts = place.trusts_firsts && heard.firsts.fixes > heard.followed.fixes;
  Sum& counted = heard.followed;
  if (place.trusts_firsts) counted.add(heard.firsts, 1);
  const float usual = place.usual.per_minute();
  // A feed that is back after a silence begins with first fixes.
  const float waking = place.heard_ms < clock_ms_ - kTrustedForMs ? heard.firsts.fixes : 0;
  if (counted.fixes + heard.firsts.fixes > 0) place.heard_ms = clock_ms_;
  if (place.life.fills(counted.fixes + waking + kSparseWeight * heard.sparse, elapsed_s, usual))
    place.fed_ms = clock_ms_;
  const float expected = std::max(usual, place.surge.per_minute());
  const bool has_news = place.news.fills(counted.fixes, elapsed_s, expected);
  count_volume(place, counted, heard.firsts.fixes, elapsed_s);
  place.surge.add(static_cast<float>(counted.prompt.fixes), elapsed_s, place.usual.per_minute());
  if (has_news) {
    const int64_t end_unix_ms = time_of_end(heard.end, elapsed_s, std::max(expected, place.usual.per_minute()));
    date(place, counted, end_unix_ms, elapsed_s, now_unix_ms);
    place.trusts_firsts = false;
    place.trusted_ms = takes_firsts ? std::optional{clock_ms_} : std::nullopt;
  } else if (place.trusted_ms && clock_ms_ > *place.trusted_ms + kTrustedForMs) {
    place.undated = heard.firsts.fixes > 0;
    place.trusted_ms.reset();
  }
}

// A sparse feed has rounds with no fix, and may have less volume than one phone. So it is told by its cars.
void Places::count_volume(Place& place, const Sum& heard, float new_cars, float elapsed_s) const {
  place.prompt_cars.add(heard.prompt.cars, clock_ms_);
  const int prompt_cars = place.prompt_cars.heard_since(clock_ms_ - kTrustedForMs);
  const bool are_extras = goes_on(place, heard, elapsed_s) || (prompt_cars == LatestCars::kFeed && is_recent(place));
  const float late = are_extras ? 0 : heard.late;
  place.usual.add({.timely = {heard.timely, new_cars, static_cast<float>(heard.delays.most_ms) / 1000, elapsed_s},
                   .late_fixes = late,
                   .delayed_fixes = heard.timely - static_cast<float>(heard.prompt.fixes) + late,
                   .taken_over_s = static_cast<float>(heard.delays.span_ms()) / 1000,
                   .prompt_cars = prompt_cars,
                   .late_came_first = place.late_time_ms || (!place.time_ms && heard.timely == 0)});
}

bool Places::is_recent(const Place& place) const {
  return !place.undated && place.time_ms >= clock_ms_ - 2 * kPromptMs && place.usual.minutes() > 0;
}

// Old fixes that come beside a feed that goes on say nothing about it. A few prompt phones in a late feed are no such
// feed, as the place's time then was not recent before, or they are too few.
bool Places::goes_on(const Place& place, const Sum& heard, float elapsed_s) const {
  return is_recent(place) && heard.prompt.fixes > kLeastShare * place.usual.per_minute() / 60 * elapsed_s;
}

// An owner that clears a backlog has one long round, in which a burst would outweigh the feed that went on after it. So
// its last seconds date a place too, if they would have as a round of their own. Otherwise this is 0.
int64_t Places::time_of_end(const Moment& end, float elapsed_s, float per_minute) {
  const bool is_feed = end.prompt > std::max<double>(2.0 / 3 * end.fixes, kLeastShare * per_minute / 60 * kEndS);
  return elapsed_s > kEndS && per_minute > 0 && is_feed ? static_cast<int64_t>(end.sum_unix_ms / end.prompt) : 0;
}

void Places::date(Place& place, Sum& heard, int64_t end_unix_ms, float elapsed_s, int64_t now_unix_ms) {
  int64_t own_unix_ms = std::max(heard.time_unix_ms(), end_unix_ms);
  if (goes_on(place, heard, elapsed_s) && heard.prompt.fixes < 2.0 / 3 * heard.fixes)
    own_unix_ms = std::max(own_unix_ms, heard.prompt.mean_unix_ms());
  const int64_t time_ms = clock_ms_ - std::max<int64_t>(now_unix_ms - own_unix_ms, 0);
  if (time_ms < clock_ms_ - kTimelyMs && (place.late_time_ms || !place.time_ms))
    place.late_time_ms = std::max(place.late_time_ms.value_or(time_ms), time_ms);
  if (std::exchange(place.undated, false) || time_ms > place.time_ms) place.time_ms = time_ms;
  // While such a feed was too young to outweigh them, prompt phones may have given a time that does not hold.
  if (place.late_time_ms && place.usual.is_late()) {
    place.time_ms = place.late_time_ms;
    if (time_ms > place.time_ms) return;
  }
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
                              place.usual.per_minute(), place.usual.minutes_begun(), place.surge.rise(),
                              place.usual.doubt()});
  }
  return memory;
}

}  // namespace kestrel::traffic
