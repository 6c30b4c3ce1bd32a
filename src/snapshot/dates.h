// The dates in manifests, seals and requests, as the types of base/stamp.h.
#pragma once

#include <optional>

#include "base/timeline.h"
#include "snapshot/senders_clock.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// Below this feature level the cluster's time is the calendar, as nodes of 0.10.0 know no other.
constexpr uint32_t kClusterTimeLevel = 3;

inline Moment moment_of(const pb::Seal& seal) {
  return {stamp_from_ms(seal.made_unix_ms() - seal.calendar_lead_ms()), seal.made_unix_ms()};
}
inline Stamp made_at(const pb::Seal& seal) { return moment_of(seal).stamp; }
void set_made(Moment made, pb::Seal& seal);

Moment moment_of(const pb::SealRequest& request);

// When an override came to the cluster.
Moment received_at(const pb::Override& entry);
void set_received(Moment received, pb::Override& entry);
// No run has this tag. A file with it came by a calendar of which this cluster's timeline knows nothing.
constexpr RunTag kOfAnotherCalendar = 1 << kRunTagBits;
// Marks a vendor's file as from another cluster, whose time means nothing here and whose calendar may have been ahead.
void note_restored(pb::Override& entry);

Timeline timeline_of(const pb::Timeline& stored);
// The most by which the calendar has led the cluster's time.
int64_t highest_lead_ms(const pb::Timeline& stored);
// Brings a manifest's timeline up to the present, in the run that began at `resumed`.
void extend_timeline(Moment now, Stamp resumed, std::optional<SendersClock::Reading> senders, pb::Timeline& stored);
// The date of a vendor's file that this cluster received in an earlier run. The calendar may be slow after a power cut,
// so it is empty until the senders' clocks have shown how long that lasted.
std::optional<Stamp> date_from_earlier_run(Moment received, int64_t measured_unix_ms, const pb::Timeline& stored);

}  // namespace kestrel::snapshot
