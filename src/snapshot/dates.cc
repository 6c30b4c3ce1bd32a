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
  // No run of this cluster has that tag.
  constexpr RunTag kOfAnotherCluster = 1 << kRunTagBits;
  const int64_t unix_ms = entry.about().set_unix_ms();
  entry.clear_received();
  if (entry.about().measured_unix_ms() != 0) set_received({stamp_from_ms(unix_ms), unix_ms, kOfAnotherCluster}, entry);
}

Timeline timeline_of(const pb::Timeline& stored) {
  Timeline timeline{.resumed = stamp_from_ms(stored.resumed_stamp_ms()), .lead_ms = stored.lead_ms()};
  for (const pb::Timeline::Period& period : stored.periods())
    timeline.periods.push_back({stamp_from_ms(period.until_stamp_ms()), period.lead_ms(), period.doubt_ms()});
  return timeline;
}

void extend_timeline(Moment now, Stamp resumed, pb::Timeline& stored) {
  Timeline timeline = timeline_of(stored);
  // A calendar that was set back while all nodes were down has dated nothing before they came back.
  timeline.note(now, std::max(stamp_from_ms(stored.noted_stamp_ms()), resumed));
  stored.Clear();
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

}  // namespace kestrel::snapshot
