// When overrides start and end, from feature level 3 on. The invariant is that no step of the clocks shortens one.
//
// An override with no start lasts its duration by the cluster's time, and its `expires_unix_ms` follows from that. One
// with a start goes by the calendar of each manifest. Only the calendar can tell for how long all ingest nodes were
// down, so either kind is kept aside after its end until it has had its time while the cluster ran. It holds again if
// the calendar takes that end back. journal/override-lifetimes.md has the reasons.
#pragma once

#include "base/stamp.h"
#include "snapshot/calendar.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// Notes the moment at which the entry was set, which is its `set_unix_ms`.
void begin_lifetime(Moment set, pb::Override& entry);
// Gives a repeat of a request the times of an earlier copy.
void copy_lifetime(const pb::Override& copy, pb::Override& entry);

// Starts, ends and brings back the manifest's overrides. `before` is the timeline of the manifest that it builds on.
//
// An override starts once a majority of clocks has passed its start, and is put back only while a majority has not. So
// clocks that merely differ cannot make it come and go.
void time_overrides(pb::Manifest& manifest, const pb::Timeline& before, Calendar::Bounds calendar, Stamp now);

// Returns the manifest's table for a cluster whose time is another, as after a restore or a fork. The overrides that
// were kept aside are among the others, and each has only dates, with the latest end that may be the right one.
pb::OverrideTable overrides_to_carry(const pb::Manifest& manifest);

}  // namespace kestrel::snapshot
