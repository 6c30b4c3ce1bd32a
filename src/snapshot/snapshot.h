// A committed snapshot, and how old its traffic is.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/ids.h"
#include "base/timers.h"
#include "snapshot/places.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// Traffic older than this makes an answer degraded, unless a node is told to be stricter.
constexpr Duration kDegradedAfter = timers::kOldestUnmarked;

// How recent one region's traffic is, on this machine's BootClock. Either instant may be unknown.
struct Freshness {
  // The older of the two. Empty if either is unknown.
  std::optional<Instant> as_of() const;
  // Why the whole region is degraded at `now`. Empty if it is not, though some of its places may be.
  std::string degraded_reason(RegionId region, Instant now, Duration limit) const;
  bool operator==(const Freshness&) const = default;

  // The speeds count every batch that was acknowledged before this instant.
  std::optional<Instant> complete_as_of;
  // The newest time of any of its places. Unknown if it has never had a fix.
  std::optional<Instant> fixes_as_of;
  // The region was sealed with no time of day that a majority agreed on, so its age is unknown whatever those say.
  bool clocks_disagree = false;
};

// Instants mean nothing on another machine, so a reply gives each as the time from it to the request's arrival, and the
// caller counts back from when it sent the request. Time on the wire or in a paused node can then only add to an age.
pb::Ages to_ages(const Freshness& freshness, Instant request_arrived);
Freshness from_ages(const pb::Ages& ages, Instant request_sent);

// How a seal names the node that made it.
uint32_t owner_at(std::string_view url);

// When the snapshot's newest seal was made, by the cluster's calendar. Its id can be later by any amount.
int64_t made_unix_ms_of(const pb::Manifest& manifest);

// Immutable, and safe to share between threads.
struct Snapshot {
  SnapshotId id() const { return manifest.id(); }
  // Two seals with equal `speeds()` have the same speeds, and likewise for `border()`.
  const pb::Seal& seal(RegionId region) const { return manifest.seals(static_cast<int>(region.value)); }
  // What its answers go by. A region without live traffic is as fresh as it is complete.
  Freshness freshness_of(RegionId region) const;
  // The oldest region's instant. Empty if any is unknown.
  std::optional<Instant> as_of() const;
  // How much longer than one period it may be the newest. See publishing/pace.h.
  Duration rest() const { return std::chrono::milliseconds{manifest.rest_ms()}; }
  // The time of day by the cluster's calendar. This node's own clock may be wrong by any amount, so it counts only
  // where it merely makes that more exact.
  int64_t unix_ms_at(Instant now, int64_t own_unix_ms) const;
  size_t regions_sealed_by(std::string_view url) const;
  // The snapshot by whose seals and places an answer is dated, if it uses today's traffic.
  const Snapshot& dating(bool is_in_slot) const { return is_in_slot && forecasts ? *forecasts : *this; }
  // Fills `places`, `overdue` and `forecasts`. The Bulletin calls it once `freshness` is final. `live` is as for
  // PlaceIndex.
  void index_places(const pb::Manifest* live = nullptr);
  const PlaceIndex& places_for(Profile profile) const {
    return profile == Profile::kCar ? places : other_places[profile];
  }
  bool is_overdue(RegionId region, Instant now) const {
    return region.value < overdue.size() && now > std::atomic_ref{overdue[region]}.load(std::memory_order_relaxed);
  }
  // Only the Bulletin's loop may call this.
  void note_overdue(RegionId region, Instant from) const {
    if (from < overdue[region]) std::atomic_ref{overdue[region]}.store(from, std::memory_order_relaxed);
  }
  // Returns the famine of the first profile that has one.
  const Famine& famine() const;

  pb::Manifest manifest;
  // This has one entry for each seal.
  IdVector<RegionId, Freshness> freshness;
  // These are the places of the car profile.
  PlaceIndex places;
  ByProfile<PlaceIndex> other_places;
  // See overrides/overdue.h. It alone changes after the snapshot is posted, when a later one brings a closure.
  mutable IdVector<RegionId, Instant> overdue;
  // See as_of_forecasts. Null if slots go by the seals.
  std::shared_ptr<const Snapshot> forecasts;
  // The cluster's calendar less this machine's BootClock. It travels as ages do, so time on the wire adds to it. Empty
  // until a snapshot has come with it, which none does while the clocks disagree, or from release 0.11.0 and earlier.
  std::optional<int64_t> calendar_offset_ms;
};

using SnapshotPtr = std::shared_ptr<const Snapshot>;

}  // namespace kestrel::snapshot
