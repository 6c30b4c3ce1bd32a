#include "net/overload/channels.h"

#include <algorithm>

namespace kestrel::net {
namespace {

constexpr Duration kMixingRemembered = 10s;
constexpr Duration kCatchingUpTime = 100ms;
constexpr size_t kReviewsToOpenAll = 64;
constexpr Duration kUsualDeadline = 300ms;
// The line and the way back take the rest.
constexpr Duration kStaleAfter = 200ms;

double trips_in(const Restraints& channel, Duration time) {
  return channel.usual_trips * to_seconds(time) / to_seconds(Channels::kReactionTime);
}

}  // namespace

void Channels::note_matching(Restraints& channel, Instant now) {
  if (!std::exchange(channel.has_brought_matching, true) && channel.has_brought_trips) last_found_mixing_ = now;
}

void Channels::note_trip(Restraints& channel, Instant now) {
  if (!std::exchange(channel.has_brought_trips, true) && channel.has_brought_matching) last_found_mixing_ = now;
}

void Channels::note_pace(Restraints& channel, Instant now) {
  const Duration gap = now - std::exchange(channel.last_trip, now);
  if (gap >= kReactionTime && std::exchange(channel.was_shut, false)) {
    channel.catches_up_until = now + kCatchingUpTime;
    last_opened_ = &channel;
    stale_trips_ = static_cast<int>(trips_in(channel, std::min(gap, kUsualDeadline) - kStaleAfter));
  }
  if (is_next_trip_stale(channel)) --stale_trips_;
  if (now >= channel.catches_up_until) channel.usual_trips += 1 - trips_in(channel, std::min(gap, kReactionTime));
}

void Channels::begin_rest(Restraints& channel, Duration longest, Instant now) {
  last_rest_end_ = std::clamp(last_rest_end_ + kReadingGap, now, now + kLongestRest);
  channel.rests_until = std::min(last_rest_end_, now + longest);
}

void Channels::note_refusal(Restraints& channel, bool is_matching, Instant now) {
  if (now < channel.catches_up_until) return;
  if (refusals_answered_ > 0) {
    --refusals_answered_;
    return;
  }
  if (answers_ >= kAnswersForAFreeRefusal) {
    answers_ -= kAnswersForAFreeRefusal;
    return;
  }
  // While channels keep turning out to mix the kinds, any may bring a matching call next.
  if (!is_matching && (channel.has_brought_matching || last_found_mixing_ > now - kMixingRemembered)) return;
  if (shut_.empty()) {
    reviewed_ = now;
    most_shut_ = 0;
    openings_due_ = 0;
  }
  Restraints::Reopen reopen = channel.shut();
  if (!reopen) return;
  shut_.push_back(std::move(reopen));
  channel.was_shut = true;
  refusals_answered_ = static_cast<int>(channel.usual_trips) - 1;
}

void Channels::review(bool is_short_of_work, Instant now) {
  const Duration passed = now - std::exchange(reviewed_, now);
  most_shut_ = std::max(most_shut_, shut_.size());
  const size_t wanted = is_short_of_work ? 1 + most_shut_ / kReviewsToOpenAll : 0;
  openings_due_ += static_cast<double>(wanted) + to_seconds(passed * std::ssize(shut_)) / to_seconds(kShutTime);
  for (; openings_due_ >= 1 && !shut_.empty(); shut_.pop_front()) {
    shut_.front()();
    --openings_due_;
  }
}

}  // namespace kestrel::net
