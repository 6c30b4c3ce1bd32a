#include "snapshot/dates.h"

namespace kestrel::snapshot {

void set_made(Moment made, pb::Seal& seal) {
  seal.set_made_unix_ms(made.unix_ms);
  seal.set_calendar_lead_ms(made.lead_ms());
}

Moment moment_of(const pb::SealRequest& request) {
  if (!request.has_timeline()) return request.unix_ms();
  return {stamp_from_ms(request.stamp_ms()), request.unix_ms(),
          tag_of_run(stamp_from_ms(request.timeline().resumed_stamp_ms()))};
}

Moment received_at(const pb::Override& entry) {
  if (!entry.has_received()) return entry.about().set_unix_ms();
  const pb::Moment& stored = entry.received();
  return {stamp_from_ms(stored.stamp_ms()), stored.unix_ms(), static_cast<RunTag>(stored.run())};
}

void set_received(Moment received, pb::Override& entry) {
  pb::Moment& stored = *entry.mutable_received();
  stored.set_stamp_ms(to_ms(received.stamp));
  stored.set_unix_ms(received.unix_ms);
  stored.set_run(received.run);
}

void note_restored(pb::Override& entry) {
  const int64_t unix_ms = entry.about().set_unix_ms();
  entry.clear_received();
  if (entry.about().measured_unix_ms() != 0) set_received({stamp_from_ms(unix_ms), unix_ms, kOfAnotherCalendar}, entry);
}

Timeline timeline_of(const pb::Timeline& stored) {
  Timeline timeline{.resumed = stamp_from_ms(stored.resumed_stamp_ms()), .lead_ms = stored.lead_ms()};
  for (const pb::Timeline::Period& period : stored.periods())
    timeline.periods.push_back({stamp_from_ms(period.until_stamp_ms()), period.lead_ms(), period.doubt_ms()});
  return timeline;
}

int64_t highest_lead_ms(const pb::Timeline& stored) {
  int64_t highest_ms = stored.lead_ms();
  for (const pb::Timeline::Period& period : stored.periods()) highest_ms = std::max(highest_ms, period.lead_ms());
  return highest_ms;
}

void extend_timeline(Moment now, Stamp resumed, std::optional<SendersClock::Reading> senders, pb::Timeline& stored) {
  Timeline timeline = timeline_of(stored);
  // A calendar that was set back while all nodes were down has dated nothing before they came back.
  timeline.note(now, std::max(stamp_from_ms(stored.noted_stamp_ms()), resumed));
  if (stored.resumed_stamp_ms() != to_ms(resumed)) stored.clear_has_heard_senders();
  if (senders && stored.has_senders_lead_ms() && has_just_resumed(resumed, now.stamp)) {
    const int64_t highest_ms = std::max(highest_lead_ms(stored), timeline.lead_ms);
    // Lost time counts as a step forward that is undone at once. That casts doubt on all dates so far, and lets the
    // senders be believed so much further.
    if (const int64_t lost_ms = time_lost_ms(senders->lead_ms, stored.senders_lead_ms(), highest_ms); lost_ms > 0) {
      timeline.note({now.stamp, to_ms(now.stamp) + highest_ms + lost_ms}, now.stamp);
      timeline.note(now, now.stamp);
    }
    senders->lead_ms = std::max(senders->lead_ms, stored.senders_lead_ms());
  }
  if (senders) {
    stored.set_senders_lead_ms(senders->lead_ms);
    stored.set_senders(senders->senders);
    stored.set_has_heard_senders(true);
  }
  stored.clear_periods();
  stored.set_resumed_stamp_ms(to_ms(resumed));
  stored.set_lead_ms(timeline.lead_ms);
  stored.set_noted_stamp_ms(to_ms(now.stamp));
  for (const Timeline::Period& period : timeline.periods) {
    pb::Timeline::Period& out = *stored.add_periods();
    out.set_until_stamp_ms(to_ms(period.until));
    out.set_lead_ms(period.lead_ms);
    out.set_doubt_ms(period.doubt_ms);
  }
}

std::optional<Stamp> date_from_earlier_run(Moment received, int64_t measured_unix_ms, const pb::Timeline& stored) {
  if (!stored.has_heard_senders() || received.run == kOfAnotherCalendar) return std::nullopt;
  const Timeline timeline = timeline_of(stored);
  const Stamp date = received.date_of(measured_unix_ms);
  const int64_t true_lead_ms = timeline.lead_ms + slowness_ms(stored.senders_lead_ms() - timeline.lead_ms);
  // Readers add the timeline's own doubt.
  return date - (timeline.earliest(date) - timeline.earliest(date, true_lead_ms));
}

}  // namespace kestrel::snapshot
