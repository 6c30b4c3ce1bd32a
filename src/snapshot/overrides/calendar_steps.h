// Whether an override holds follows from the calendar of each manifest, so one that was briefly ahead starts and ends
// nothing for good.
#pragma once

#include "base/stamp.h"
#include "snapshot/calendar.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// Call it before expire_overrides, from feature level 3 on. It takes back the starts and ends that the calendar no
// longer has passed. For that, it keeps an override that ends by the calendar before it has lasted its time.
//
// An override starts once a majority of clocks has passed its start, and is put back only while a majority has not. So
// clocks that merely differ cannot make it come and go.
void undo_calendar_steps(pb::OverrideTable& table, Calendar::Bounds calendar, Stamp now);

}  // namespace kestrel::snapshot
