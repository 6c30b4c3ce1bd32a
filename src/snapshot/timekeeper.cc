#include "snapshot/timekeeper.h"

#include <algorithm>

#include "snapshot/format.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kReadingLasts = 5s;
constexpr auto kAgreeWithin = 1s;

Timekeeper::Micros offset_of(Stamp stamp, Instant now) {
  return stamp.time_since_epoch() - std::chrono::floor<Timekeeper::Micros>(now.time_since_epoch());
}

}  // namespace

Stamp Timekeeper::Run::at(Instant now) const {
  const Micros time = std::chrono::floor<Micros>(now.time_since_epoch()) + offset;
  return std::max(least, Stamp{std::chrono::floor<ClusterClock::duration>(time)});
}

std::optional<Timekeeper::Run> Timekeeper::run() const {
  if (!knows_store() || runs_.empty()) return std::nullopt;
  return runs_.begin()->second;
}

bool Timekeeper::awaits_unsure_peer(Instant now) const {
  return std::ranges::any_of(readings_, [&](const auto& peer) {
    return !peer.second.is_sure && may_follow(peer.second.resumed) && now <= peer.second.sent + kReadingLasts;
  });
}

void Timekeeper::note(const pb::Manifest& manifest) {
  if (id_ >= manifest.id()) return;
  const bool followed_calendar = knows_store() && follows_calendar_;
  id_ = manifest.id();
  follows_calendar_ = level_of(manifest) < kClusterTimeLevel;
  // A new cluster has nothing from an earlier run, so all its nodes can begin the same one without waiting.
  if (manifest.id() == 0) runs_.try_emplace(Stamp{});
  if (!follows_calendar_) {
    timeline_ = manifest.timeline();
    // This node has been away while the two times parted.
    if (followed_calendar && !timeline_.periods().empty()) runs_.clear();
    resumed_ = stamp_from_ms(timeline_.resumed_stamp_ms());
    latest_ = stamp_from_ms(timeline_.noted_stamp_ms());
  }
  for (const pb::Seal& seal : manifest.seals()) latest_ = std::max(latest_, made_at(seal));
  std::erase_if(runs_, [this](const auto& run) { return !may_follow(run.first); });
}

void Timekeeper::tick(Instant now, int64_t unix_ms, size_t voters) {
  if (!unsure_since_) has_outrun_calendar_ = false;
  if (ticked_ && now > *ticked_ + kLongestTick && !runs_.empty()) {
    has_outrun_calendar_ |= to_ms(now - *ticked_ - kAgreeWithin) > unix_ms - ticked_unix_ms_;
    unsure_since_ = now;
    readings_.clear();
  }
  // With no run there is nothing to doubt, and below feature level 3 the calendars vote.
  if (runs_.empty() || follows_calendar_) unsure_since_.reset();
  ticked_ = now;
  ticked_unix_ms_ = unix_ms;
  voters_ = voters;
}

void Timekeeper::hear(const std::string& peer, std::optional<Reading> reading) {
  readings_.erase(peer);
  if (!reading || reading->sent < unsure_since_ || !may_follow(reading->resumed)) return;
  // A peer gives no stamp while nothing is dated.
  if (reading->stamp != Stamp{}) readings_[peer] = *reading;
  if (!reading->is_sure) return;
  const Micros offset = offset_of(reading->stamp, reading->received);
  Run& run = runs_.try_emplace(reading->resumed, Run{reading->resumed, offset}).first->second;
  if (follows_calendar_) run.offset = std::max(run.offset, offset);
}

std::vector<Timekeeper::Offset> Timekeeper::peers_offsets(Stamp resumed, Instant now, bool only_sure) const {
  std::vector<Offset> offsets;
  for (const auto& [peer, reading] : readings_) {
    if (reading.resumed != resumed || now > reading.sent + kReadingLasts || (only_sure && !reading.is_sure)) continue;
    // A stamp is rounded down. Both bounds allow for that, so no rounding or delay moves a time that is right.
    offsets.push_back(
        {offset_of(reading.stamp, reading.received) - 1us, offset_of(reading.stamp + 1ms, reading.sent) + 1us});
  }
  return offsets;
}

// Of two in the middle it takes the later, which makes no age too low.
Timekeeper::Offset Timekeeper::median_of(std::vector<Offset> offsets) {
  const auto middle = offsets.begin() + std::ssize(offsets) / 2;
  std::ranges::nth_element(offsets, middle, {}, &Offset::least);
  const Micros least = middle->least;
  std::ranges::nth_element(offsets, middle, {}, &Offset::most);
  return {least, middle->most};
}

bool Timekeeper::settle(Instant now, bool has_asked_all) {
  if (runs_.empty() || follows_calendar_) return false;
  Run& run = runs_.begin()->second;
  const Micros own = run.offset;
  std::vector<Offset> offsets = peers_offsets(run.resumed, now, true);
  if (unsure_since_) {
    std::vector<Offset> all = peers_offsets(run.resumed, now, false);
    all.push_back({own, own});
    const size_t agreeing = std::ranges::count_if(
        all, [own](Offset other) { return own >= other.least - kAgreeWithin && own <= other.most + kAgreeWithin; });
    // Boot clocks that have leapt alike agree too.
    if (2 * agreeing <= voters_ || has_outrun_calendar_) {
      if (!has_asked_all) return false;
      if (offsets.empty()) {
        runs_.clear();
        unsure_since_.reset();
        return true;
      }
      const Offset right = median_of(offsets);
      if (own < right.least || own > right.most) run.offset = right.least;
    }
    unsure_since_.reset();
    return own - run.offset > kAgreeWithin;
  }
  offsets.push_back({own, own});
  const Offset median = median_of(std::move(offsets));
  run.least = own - median.most <= kLongestTick ? run.at(now) : Stamp::min();
  run.offset = std::clamp(own, median.least, median.most);
  return false;
}

void Timekeeper::follow_calendar(int64_t unix_ms, Instant now) {
  if (!knows_store() || !follows_calendar_) return;
  const Micros least = offset_of(std::max(stamp_from_ms(unix_ms), latest_), now);
  for (auto& [resumed, run] : runs_) run.offset = has_dates() ? std::max(run.offset, least) : least;
}

void Timekeeper::resume(int64_t unix_ms, Instant now) {
  // A calendar that is far behind would let two runs that follow one manifest begin at the same stamp.
  const auto by_chance = std::chrono::milliseconds{1 + to_ms(now.time_since_epoch()) % 500};
  const Stamp resumed = std::max(stamp_from_ms(unix_ms - timeline_.lead_ms()), latest_ + by_chance);
  runs_.try_emplace(resumed, Run{resumed, offset_of(resumed, now)});
}

}  // namespace kestrel::snapshot
