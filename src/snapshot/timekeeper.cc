#include "snapshot/timekeeper.h"

#include "snapshot/format.h"

namespace kestrel::snapshot {
namespace {

int64_t offset_of(Stamp stamp, Instant now) { return to_ms(stamp) - to_ms(now.time_since_epoch()); }

}  // namespace

std::optional<Timekeeper::Run> Timekeeper::run() const {
  if (!knows_store() || offsets_ms_.empty()) return std::nullopt;
  return Run{offsets_ms_.begin()->first, offsets_ms_.begin()->second};
}

void Timekeeper::note(const pb::Manifest& manifest) {
  if (id_ >= manifest.id()) return;
  const bool followed_calendar = knows_store() && follows_calendar_;
  id_ = manifest.id();
  follows_calendar_ = level_of(manifest) < kClusterTimeLevel;
  // A new cluster has nothing from an earlier run, so all its nodes can begin the same one without waiting.
  if (manifest.id() == 0) offsets_ms_.try_emplace(Stamp{}, 0);
  if (follows_calendar_) {
    for (const pb::Seal& seal : manifest.seals()) latest_ = std::max(latest_, made_at(seal));
    return;
  }
  const pb::Timeline& timeline = manifest.timeline();
  // This node has been away while the two times parted.
  if (followed_calendar && !timeline.periods().empty()) offsets_ms_.clear();
  resumed_ = stamp_from_ms(timeline.resumed_stamp_ms());
  lead_ms_ = timeline.lead_ms();
  highest_lead_ms_ = snapshot::highest_lead_ms(timeline);
  if (timeline.has_senders_lead_ms()) senders_lead_ms_ = timeline.senders_lead_ms();
  has_heard_senders_ = timeline.has_heard_senders();
  latest_ = stamp_from_ms(timeline.noted_stamp_ms());
  for (const pb::Seal& seal : manifest.seals()) latest_ = std::max(latest_, made_at(seal));
  std::erase_if(offsets_ms_, [this](const auto& run) { return run.first != resumed_ && run.first <= latest_; });
}

void Timekeeper::hear(Stamp resumed, Stamp reached, Instant now) {
  if (!follows_calendar_ && resumed != resumed_ && resumed <= latest_) return;
  int64_t& offset_ms = offsets_ms_.try_emplace(resumed, INT64_MIN).first->second;
  offset_ms = std::max(offset_ms, offset_of(reached, now));
}

void Timekeeper::follow_calendar(int64_t unix_ms, Instant now) {
  if (!knows_store() || !follows_calendar_) return;
  const int64_t least_ms = offset_of(std::max(stamp_from_ms(unix_ms), latest_), now);
  for (auto& [resumed, offset_ms] : offsets_ms_) offset_ms = has_dates() ? std::max(offset_ms, least_ms) : least_ms;
}

void Timekeeper::resume(int64_t unix_ms, Instant now) {
  // A calendar that is far behind would let two runs that follow one manifest begin at the same stamp.
  const auto by_chance = std::chrono::milliseconds{1 + to_ms(now.time_since_epoch()) % 500};
  const Stamp resumed = std::max(stamp_from_ms(unix_ms - lead_ms_), latest_ + by_chance);
  hear(resumed, resumed, now);
}

}  // namespace kestrel::snapshot
