#include "ingest/history.h"

#include <gtest/gtest.h>

#include "snapshot/format.h"

namespace kestrel::ingest {

void History::note_snapshot(const snapshot::Snapshot& snapshot, const simulation::Machine& heard_by) {
  check_order(snapshot);
  check_ages(snapshot, heard_by);
  for (Batch& batch : batches_) {
    if (!batch.covered && batch.receipt.is_covered_by(snapshot)) batch.covered = heard_by.world().now();
  }
}

Duration History::longest_wait(Instant since, Instant now) const {
  Duration longest{0};
  for (const Batch& batch : batches_) {
    longest = std::max(longest, batch.covered.value_or(now) - std::max(since, batch.acknowledged));
  }
  return longest;
}

void History::check_order(const snapshot::Snapshot& snapshot) {
  const store::Manifest stored = snapshot::to_stored(snapshot.manifest);
  const auto held = manifests_.emplace(stored.id, stored).first;
  EXPECT_TRUE(held->second == stored) << "snapshot " << stored.id << " has two meanings";
  if (may_fork_) return;
  EXPECT_TRUE(held == manifests_.begin() || stored.follows(std::prev(held)->second)) << stored.id;
  EXPECT_TRUE(std::next(held) == manifests_.end() || std::next(held)->second.follows(stored)) << stored.id;
}

void History::check_ages(const snapshot::Snapshot& snapshot, const simulation::Machine& heard_by) const {
  // Calendars are compared over the network, so they agree only to within a slow round trip's half.
  constexpr Duration kCalendarError = 1100ms;
  for (const RegionId region : snapshot.freshness.ids()) {
    const std::optional<Instant> complete_as_of = snapshot.freshness[region].complete_as_of;
    const std::optional<Instant> fixes_as_of = snapshot.freshness[region].fixes_as_of;
    if (fixes_as_of) {
      EXPECT_LE(to_ms(heard_by.true_time_of(*fixes_as_of) - latest_fixes_), to_ms(kCalendarError))
          << "region " << region.value << " claims later fixes than were sent";
    }
    if (!complete_as_of || may_fork_) continue;
    const store::Coverage coverage{snapshot.seal(region).coverage()};
    const auto is_missing = [&, complete = heard_by.true_time_of(*complete_as_of)](const Batch& batch) {
      return batch.acknowledged < complete && !coverage.covers(batch.receipt.stored);
    };
    EXPECT_TRUE(std::ranges::none_of(batches_, is_missing)) << "region " << region.value << " looks fresher than it is";
  }
}

}  // namespace kestrel::ingest
