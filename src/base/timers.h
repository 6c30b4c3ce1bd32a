// The timers that a promise rests on, and the sums that tie them to it. docs/promises.md states the promises.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace kestrel::timers {

// The promises. The first three are for the default snapshot period, and the first counts from when the leader last
// committed or rested.
constexpr Duration kStuckLeaderReplacedWithin = 15s;
constexpr Duration kLostOwnersProbesInSnapshotWithin = 10s;
constexpr Duration kRecoveredWithin = 20s;
constexpr Duration kLeaderReplacedWithin = 3s;
constexpr Duration kOverrideShowsWithin = 10s;
constexpr Duration kProbeInSnapshotWithin = 120s;
constexpr Duration kLostFeedRaisesAlertWithin = 120s;
// An answer that rests on an older feed or jam is marked as degraded.
constexpr Duration kOldestUnmarked = 10min;
// Older speeds are left out of a seal, or date their place. That leaves a minute for the seal to come into service and
// be replaced.
constexpr Duration kOldestSealed = kOldestUnmarked - 1min;

// How often the leader looks at what has changed.
constexpr Duration kLeaderTick = 50ms;
constexpr Duration kHeartbeatPeriod = 200ms;
// Time enough for every live node's heartbeat to arrive.
constexpr Duration kHeartbeatRound = 3 * kHeartbeatPeriod;
// A node that is silent for this long loses its regions.
constexpr Duration kDeadAfter = 1500ms;
// A leader that is silent for this long, or says that it cannot publish, is replaced.
constexpr Duration kLeaderSilent = 1s;

constexpr Duration kSnapshotPeriod = 5s;
constexpr Duration kMaxSnapshotPeriod = 15s;
// By default, the leader of a large cluster rests for up to this long between periods. Any trouble or order ends the
// rest.
constexpr Duration kLongestRest = kMaxSnapshotPeriod - kSnapshotPeriod;
// How often it looks for orders, and how old its last look may be.
constexpr Duration kLookPeriod = 500ms;
constexpr Duration kLookLasts = 3 * kLookPeriod;
// How long a round waits for a late seal.
constexpr Duration seal_patience(Duration period) { return period * 3 / 5; }
// No round waits longer for seals of any map.
constexpr Duration longest_seal_wait(Duration period) { return seal_patience(period) + 1s; }
// How long one waits for those of the next map, once a switch is due.
constexpr Duration switch_patience(Duration period) {
  return std::min(seal_patience(period) * 3 / 2, longest_seal_wait(period));
}
// A leader that commits nothing for this long is replaced. A quick round may be followed by the slowest.
constexpr Duration leader_patience(Duration period) { return period + longest_seal_wait(period) + 500ms; }

// How long, beyond one period, a region's seals may stand still before it gets help: under one owner, and however often
// the owner changes.
constexpr Duration kOwnerPatience = 7s;
constexpr Duration kRegionPatience = 15s;
// How long, beyond one period, an owner goes on working unasked.
constexpr Duration kOwnersHold = 20s;
// Senders must wait once a region's backlog would take this long to match.
constexpr Duration kMaxTimeToClear = 30s;
// A place whose time is this old counts as starved.
constexpr Duration kStarvedAfter = 75s;

// How long a grant of a lease on a snapshot lasts, which is also how long a switch takes, and how often it is renewed.
constexpr Duration kLease = 1500ms;
constexpr Duration kRenewalPeriod = 250ms;

// Not timers, but what the sums leave for work: for a new owner to restore, replay and seal its region, and for a
// committed snapshot to come into service.
constexpr Duration kOwnerStartAllowance = 3s;
constexpr Duration kSpreadAllowance = 5s;

// The others notice and agree, the first in line lets its turn pass, and the second takes over.
constexpr Duration kElection = 2 * kHeartbeatPeriod + kHeartbeatRound + kLeaderTick;
// The new leader hears who holds what, and every node gets its view.
constexpr Duration kFirstView = kHeartbeatRound + kHeartbeatPeriod;
static_assert(kLeaderSilent + kElection + kFirstView <= kLeaderReplacedWithin);

static_assert(leader_patience(kSnapshotPeriod) + kElection + seal_patience(kSnapshotPeriod) <=
              kStuckLeaderReplacedWithin);

// A leader that commits nothing for this long is replaced, however it has rested. That leaves time for a whole rest and
// a round that waits for seals. No switch of maps comes straight after a rest.
constexpr Duration kRestedLeaderPatience = kRecoveredWithin - kElection;
static_assert(kMaxSnapshotPeriod + seal_patience(kSnapshotPeriod) + 900ms <= kRestedLeaderPatience);

// The owner is lost just before it would have sealed. Its successor's first seal is committed as soon as it comes.
static_assert(kSnapshotPeriod + kDeadAfter + kHeartbeatPeriod + 4 * kLeaderTick + kOwnerStartAllowance <=
              kLostOwnersProbesInSnapshotWithin);

// An override waits no longer during a rest than it does for the end of a period.
static_assert(kLookLasts + kLeaderTick <= kSnapshotPeriod &&
              kSnapshotPeriod + kSpreadAllowance <= kOverrideShowsWithin);

// After a power cut, which no rest follows, the owners just miss one round.
static_assert(kLeaderReplacedWithin + kOwnerStartAllowance + kSnapshotPeriod + seal_patience(kSnapshotPeriod) +
                  kSpreadAllowance <=
              kRecoveredWithin);

// At the longest period, in turn: the leader is stuck, the region's owners are stuck until the round after their time
// is up, the adopter clears a full backlog, and it just misses a round.
static_assert(leader_patience(kMaxSnapshotPeriod) + kElection + (2 * kMaxSnapshotPeriod + kRegionPatience) +
                  kMaxTimeToClear + kMaxSnapshotPeriod <=
              kProbeInSnapshotWithin);

// A rest delays only the first sign of that trouble.
static_assert(kLongestRest + leader_patience(kSnapshotPeriod) + kElection + (2 * kSnapshotPeriod + kRegionPatience) +
                  kMaxTimeToClear + kSnapshotPeriod <=
              kProbeInSnapshotWithin);

// Or the owner is stuck, and the adopter is only half as fast.
static_assert((2 * kMaxSnapshotPeriod + kOwnerPatience) + 2 * kMaxTimeToClear + kMaxSnapshotPeriod +
                  kOwnerStartAllowance <=
              kProbeInSnapshotWithin);

// A node turns to the query nodes with half of its lease left: not for one late renewal, and in time for two tries.
static_assert(2 * kRenewalPeriod < kLease / 2);
// Query nodes hear what to stage, and the switch follows. That leaves most of the allowance for staging.
static_assert(kRenewalPeriod + kLease <= kSpreadAllowance / 2);

// Owners outlast a stuck leader, so that its successor has nothing to replay.
static_assert(leader_patience(kMaxSnapshotPeriod) + kElection <= kMaxSnapshotPeriod + kOwnersHold);

// The place's time moves once more as its feed falls, and the shipped rules are scraped and evaluated every 10 s.
// No rest comes before the snapshot that shows the famine.
static_assert(kStarvedAfter + kLongestRest + 2 * kSnapshotPeriod + kSpreadAllowance + 2 * 10s <=
              kLostFeedRaisesAlertWithin);

}  // namespace kestrel::timers
