#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "traffic/first_burst.h"
#include "traffic/latest_cars.h"
#include "traffic/steady_volume.h"

namespace kestrel::traffic {

// With less than this share of its usual volume, a place is starved.
constexpr float kLeastShare = 0.1F;

// How many fixes a place usually gets: the median of its last half hour of minutes in which it was not starved.
// So it follows the evening down, and a burst does not become usual. A sudden fall to a feed that goes on, as at the
// end of a shift, becomes usual before answers are degraded. A collapse to under a fortieth does after four hours,
// or one if the feed was young. Until then, and of silence, only one minute in each hour counts.
class UsualVolume {
 public:
  // What a place has heard in one round.
  struct Round {
    // Under two minutes late.
    FirstBurst::Round timely;
    float late_fixes = 0;
    // Those of either kind that were not prompt, and over how long they had been taken.
    float delayed_fixes = 0;
    float taken_over_s = 0;
    // Of the latest cars.
    int prompt_cars = 0;
    bool late_came_first = false;
  };

  UsualVolume() = default;
  // With no minutes, the volume is only the most that the first minute may teach.
  explicit UsualVolume(const SquareFeed& feed)
      : UsualVolume(feed.usual_per_minute, feed.minutes,
                    feed.doubt.value_or(SquareFeed::Doubt{feed.usual_per_minute, feed.usual_per_minute})) {}

  void add(const Round& round) {
    const auto [timely_fixes, has_lasted] = first_burst_.filter(round.timely, past_.empty());
    if (has_lasted) {
      past_.clear();
      timely_ = {timely_fixes, timely_fixes};
    }
    // However long this round, as after an outage, a first minute teaches what it had before.
    const float least = is_first_minute() ? usual_ : 0;
    await_next_batch(round);
    timely_.add(timely_fixes, round.timely.elapsed_s);
    timely_fixes_ += timely_fixes;
    most_timely_ = std::max(most_timely_, timely_fixes_);
    count_late(round);
    elapsed_s_ += round.timely.elapsed_s;
    // Late fixes can keep the volume up, but raise it only so far that a few prompt cars are still enough.
    const float most_if_late = std::max(usual_, round.late_came_first ? kMostIfLateFirst : kMostIfLate);
    const float fixes = std::clamp(most_if_late, timely_fixes_, timely_fixes_ + late_fixes_);
    if (past_.empty()) usual_ = std::max(usual_, std::min(fixes, most_at_first_));
    if (elapsed_s_ >= 60) end_minute(std::max(fixes * 60 / elapsed_s_, least), round.prompt_cars);
  }

  float per_minute() const { return usual_; }
  // The usual volume, or that of the last whole minute if it was less.
  float lately_per_minute() const { return std::min(usual_, last_minute_); }
  // Whether its timely fixes alone have never been enough.
  bool is_late() const { return most_timely_ < kLeastShare * usual_; }
  size_t minutes() const { return past_.size(); }
  // For the next owner, part of a first minute counts as one. Otherwise a feed that stopped then would become usual.
  size_t minutes_begun() const { return is_first_minute() ? 1 : past_.size(); }
  std::optional<SquareFeed::Doubt> doubt() const {
    const bool awaits_more = awaited_s_ > 0 || first_burst_.held().fixes > 0;
    if (!is_first_minute() && !is_late() && !may_be_burst() && !awaits_more) return std::nullopt;
    const float first_s = is_first_minute() ? std::max(elapsed_s_, 1.F) : 0;
    return SquareFeed::Doubt{most_timely_, timely_.per_minute(), awaited_s_, first_s, first_burst_.held()};
  }

 private:
  static constexpr size_t kMinutes = 30;
  static constexpr size_t kFallMinutes = 5;
  static constexpr size_t kCollapseMinutes = 240;
  static constexpr float kSteepRise = 3;
  static constexpr float kSteepFall = 2;
  static constexpr float kMostIfLate = 600;
  static constexpr float kMostIfLateFirst = 10 * SquareFeed::kSeveralCars;
  // A minute's fixes may all come within one of its four steps.
  static constexpr float kLeastShareOfSteady = 1.F / 6;
  static constexpr float kLeastShareAfterFall = 1.F / 40;
  static constexpr float kBatchSlackS = 45;
  static constexpr float kChunkPauseS = 10;
  static constexpr float kLongestBatchS = 600;
  static constexpr float kLongestFirstWaitS = 300;
  static constexpr int kFewPhones = 2;

  UsualVolume(float per_minute, size_t minutes, const SquareFeed::Doubt& doubt)
      : past_(doubt.first_s > 0 ? 0 : std::min(minutes, kMinutes), per_minute),
        usual_(per_minute),
        most_at_first_(per_minute > 0 && minutes == 0 ? per_minute : INFINITY),
        first_burst_(doubt),
        timely_(doubt.steady_per_minute, doubt.timely_per_minute),
        most_timely_(doubt.timely_per_minute),
        awaited_s_(doubt.awaited_s),
        timely_fixes_(doubt.first_s > 0 ? doubt.timely_per_minute : 0),
        late_fixes_(doubt.first_s > 0 ? std::max(per_minute - timely_fixes_, 0.F) : 0),
        elapsed_s_(doubt.first_s) {}

  bool is_first_minute() const { return past_.empty() && std::isinf(most_at_first_) && usual_ > 0; }
  bool may_be_burst() const { return past_.size() < kFallMinutes && timely_.per_minute() < usual_ / 2; }

  // A backlog, or a batch in chunks, comes faster than it was taken, and each round of it is less late than the last.
  // It counts at the rate at which it was taken, however little of the minute it fills.
  void count_late(const Round& round) {
    const float last_s = std::exchange(least_late_s_, round.timely.oldest_s - round.taken_over_s);
    const float taken_s = std::min(round.taken_over_s, 60.F);
    const bool is_replay =
        round.timely.oldest_s <= last_s + round.timely.elapsed_s && taken_s > std::max(round.timely.elapsed_s, 1.F);
    late_fixes_ = is_replay ? std::max(late_fixes_, round.late_fixes * 60 / taken_s) : late_fixes_ + round.late_fixes;
  }

  // A sender's batches are as far apart as it took to gather one. A far longer one is a backlog.
  void await_next_batch(const Round& round) {
    awaited_s_ = std::max(awaited_s_ - round.timely.elapsed_s, 0.F);
    chunk_ago_s_ += round.timely.elapsed_s;
    // A quarter of a minute's volume, or twice the usual rate.
    if (round.delayed_fixes <= usual_ * std::clamp(round.timely.elapsed_s / 30, 1.F / 30, 1.F / 4)) return;
    if (std::exchange(chunk_ago_s_, 0) > round.timely.elapsed_s + kChunkPauseS) batch_oldest_s_ = 0;
    batch_oldest_s_ = std::max(batch_oldest_s_, round.timely.oldest_s);
    const float batch_s = batch_oldest_s_ - round.timely.oldest_s + round.taken_over_s;
    awaited_s_ = batch_s > kLongestBatchS ? 0 : std::max(awaited_s_, batch_s + kBatchSlackS);
  }

  void end_minute(float per_minute, int prompt_cars) {
    const bool is_starved = per_minute < kLeastShare * usual_;
    const bool have_extras_ended = prompt_cars == LatestCars::kFeed && late_fixes_ == 0 && is_late();
    timely_fixes_ = late_fixes_ = elapsed_s_ = 0;
    last_minute_ = per_minute;
    // Beside a young prompt feed, so long a batch is more likely a backlog that comes once.
    if (awaited_s_ > kLongestFirstWaitS && is_starved && past_.size() < kFallMinutes && prompt_cars > kFewPhones)
      awaited_s_ = 0;
    // A minute between two batches, or with only the first chunks of one, counts only once the second has come.
    const bool lacks_batch = is_starved || have_extras_ended || (is_late() && per_minute < usual_ / 2);
    ++unjudged_minutes_;
    if (awaited_s_ > 0 && !past_.empty() && lacks_batch) return;
    const size_t minutes = std::exchange(unjudged_minutes_, 0);
    // The feed goes on as it was, so its first minute had a burst, or late extras that have soon ended.
    const bool was_burst = is_starved && may_be_burst() && per_minute > kLeastShareOfSteady * timely_.per_minute();
    if (have_extras_ended || was_burst) past_.clear();
    if (past_.empty()) return learn(std::min(per_minute, most_at_first_));
    if (is_starved) return starve(per_minute);
    starved_.clear();
    for (size_t minute = 0; minute < minutes; ++minute) learn(per_minute);
  }

  static float median_of(std::vector<float> volumes) {
    std::ranges::sort(volumes);
    return std::sqrt(volumes[(volumes.size() - 1) / 2] * volumes[volumes.size() / 2]);
  }

  void starve(float per_minute) {
    starved_.push_back(per_minute);
    if (starved_.size() < kFallMinutes) return;
    const std::vector<float> latest{starved_.end() - kFallMinutes, starved_.end()};
    const bool is_long = starved_.size() >= (past_.size() < kFallMinutes ? 60 : kCollapseMinutes);
    const bool is_usual =
        std::ranges::min(latest) >= kLeastShareAfterFall * usual_ || (is_long && median_of(latest) > 0);
    if (is_usual) past_ = latest;
    if (is_usual || starved_.size() % 60 == 0) learn(per_minute);
    if (is_usual || is_long) starved_.clear();
  }

  void learn(float per_minute) {
    if (past_.size() == kMinutes) past_.erase(past_.begin());
    past_.push_back(per_minute);
    // However short the past, a steep rise or fall must last for five minutes.
    std::vector<float> padded = past_;
    padded.resize(std::max(past_.size(), 2 * kFallMinutes - 1), past_.front());
    usual_ = std::clamp(median_of(past_), median_of(padded) / kSteepFall, kSteepRise * median_of(padded));
  }

  std::vector<float> past_;
  float usual_ = 0;
  float most_at_first_ = INFINITY;
  float last_minute_ = INFINITY;
  FirstBurst first_burst_;
  SteadyVolume timely_;
  // In any one minute.
  float most_timely_ = 0;
  // Of the latest batch: how late its oldest fix was, and how long ago a part of it came.
  float batch_oldest_s_ = 0;
  float chunk_ago_s_ = 0;
  // For how much longer the next is awaited.
  float awaited_s_ = 0;
  // Of the last round's delayed fixes.
  float least_late_s_ = 0;
  size_t unjudged_minutes_ = 0;
  // In this minute.
  float timely_fixes_ = 0;
  float late_fixes_ = 0;
  float elapsed_s_ = 0;
  // The latest minutes, if it was starved in all of them.
  std::vector<float> starved_;
};

}  // namespace kestrel::traffic
