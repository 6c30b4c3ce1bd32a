// How far the dates that the cluster has stored can be trusted. journal/one-time.md has the reasons.
#pragma once

#include <vector>

#include "base/stamp.h"

namespace kestrel {

// The cluster's time is exact, but the calendar enters a date in two ways: it tells how late a fix was, and for how
// long all ingest nodes were down. A calendar that steps forward may have been slow, so it casts doubt on earlier
// dates. The timeline records that doubt once for the whole cluster. Ages add it as they are read, and no date is ever
// changed.
struct Timeline {
  // A time in which the calendar made no step. It began where the one before it ended.
  struct Period {
    bool operator==(const Period&) const = default;

    Stamp until;
    int64_t lead_ms = 0;
    // The most by which the calendar's lead has exceeded that one since.
    int64_t doubt_ms = 0;
  };
  bool operator==(const Timeline&) const = default;

  // Takes a later moment, for which the calendar stood as at `last_noted` or made one step.
  void note(Moment now, Stamp last_noted);

  // The earliest that something with this date may have happened, by all that the calendar has said since.
  Stamp earliest(Stamp date) const { return date - std::chrono::milliseconds{period_of(date).doubt_ms}; }
  // Likewise if another clock, which may be the right one, leads the cluster's time by so much.
  Stamp earliest(Stamp date, int64_t other_lead_ms) const;
  // Whether a batch or a file came in this run. Nothing shows how long ago the others did.
  bool can_date(Moment received) const {
    return received.stamp >= resumed && (received.run == 0 || received.run == tag_of_run(resumed));
  }

  // When this run began. All that was sealed in earlier runs has an earlier stamp.
  Stamp resumed;
  // The calendar's lead since the last period ended.
  int64_t lead_ms = 0;
  // Oldest first.
  std::vector<Period> periods;

 private:
  Period period_of(Stamp date) const;
};

}  // namespace kestrel
