// A region's speeds in any half hour, as one snapshot foresees them: its learned week, plus today's deviation from
// that, which fades with the horizon. All of this follows from its arguments alone, to the bit, on any machine.
//
// A slot is a half hour of UTC, and is named by its start. One that has begun, or is past, has today's speeds.
#pragma once

#include <functional>
#include <vector>

#include "snapshot/conditions.h"
#include "snapshot/snapshot.pb.h"
#include "store/disk.h"
#include "store/manifest.h"

namespace kestrel::history {
struct UsualRoads;
}

namespace kestrel::snapshot {

using BlobSource = std::function<Result<store::Bytes>(store::BlobHash)>;

// Until a week is in use, it stands for free flow.
inline bool is_in_use(const pb::Week& week, int64_t unix_ms) {
  return (week.has_fit() || !week.roads().empty()) && !week.unreadable() && unix_ms >= week.used_from_unix_ms();
}
inline bool is_damaged(const pb::Week& week) { return week.unreadable() || week.has_damage() || week.borrows_damage(); }
std::vector<store::BlobHash> blobs_of(const pb::Week& week);

struct ForecastBasis {
  // For one region of one map, equal keys mean equal speeds.
  uint64_t key = 0;
  // The share of today's deviation that is left.
  float kept = 0;
  bool uses_today = false;
  bool has_history = false;
};
ForecastBasis forecast_basis(const pb::Manifest& manifest, RegionId region, int64_t slot_start_unix_ms);

// All that `forecast` may read.
std::vector<store::BlobHash> forecast_blobs(const pb::Manifest& manifest, RegionId region);

// Most of a forecast's work, which any other slot of the same region and week can use again.
struct Groundwork {
  size_t bytes() const;

  uint64_t key = 0;
  std::shared_ptr<const history::UsualRoads> usual;
};
uint64_t groundwork_key(const pb::Manifest& manifest, RegionId region);

// `today` has the speeds of seal_for_slots, and is read only if the basis `uses_today`. A segment that is closed there
// counts as usual, and none comes out closed. Works in the caller's TBB arena, but calls `blobs` only on the caller's
// thread. `known` is used if it fits, and else replaced.
Result<RegionSpeeds> forecast(const map::Map& map, const pb::Manifest& manifest, RegionId region,
                              int64_t slot_start_unix_ms, const RegionSpeeds& today, const BlobSource& blobs,
                              Groundwork* known = nullptr);

// Four real trips in five take between these.
struct LikelyRange {
  uint32_t low_ms = 0;
  uint32_t high_ms = 0;
};
// `horizon_ms` is how far ahead the trip starts.
LikelyRange likely_range(uint32_t ms, int64_t horizon_ms, bool degraded);

}  // namespace kestrel::snapshot
