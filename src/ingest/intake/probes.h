// From a pushed batch to the parts that are stored.
#pragma once

#include <span>
#include <vector>

#include "base/clock.h"
#include "base/features.h"
#include "ingest/intake/driver_hasher.h"
#include "ingest/intake/promised_work.h"
#include "ingest/intake/sparse_drivers.h"
#include "ingest/intake/vehicle.h"
#include "kestrel/v1/kestrel.pb.h"
#include "map/map.h"
#include "snapshot/senders_clock.h"
#include "store/entry.h"
#include "traffic/fix.h"

namespace kestrel::ingest {

constexpr int kMaxProbesInBatch = 100'000;
constexpr size_t kMaxDriverBytes = 256;
constexpr size_t kMaxSenderBytes = 256;
// Below this level, `backfill`, `sender` and `sequence` are accepted and not stored.
constexpr FeatureLevel kDeclaredLevel = 3;
// How far a probe's time may be from the cluster's.
constexpr Duration kMaxProbeAge = 1h;
constexpr Duration kMaxProbeLead = 5min;

// Fails with the reason that the sender is given, which never holds the driver's id. Phones give an odd heading, or a
// negative speed or accuracy when they have none, so that is no error.
Result<traffic::Fix> to_fix(const v1::Probe& probe, int64_t now_unix_ms, const DriverHasher& hash_driver = {});

struct PackedBatch {
  store::Entry entry;
  // These are the regions that have a part in the entry, in ascending order.
  std::vector<RegionId> regions;
  // The reply does not have its receipt yet.
  v1::PushProbesResponse reply;
  // For the parts that are much slower to match than usual.
  std::vector<ExtraWork> extra_work;
  // The times of its probes, and of those that were rejected as early, which the calendar may be wrong about. A
  // backfill has none.
  std::vector<snapshot::SendersClock::Sent> times;
};

// A bad probe costs the batch nothing but itself. Fails only if there are too many, or the sender's name is too
// long. A probe goes to its profile's
// regions, and a taxi's to the cars' too. If the map has none, it is accepted, counted as ignored, and not stored.
Result<PackedBatch> pack_batch(const map::Map& map, const v1::PushProbesRequest& request, Moment now,
                               MapKey stored_key = store::kFirstMap, const DriverHasher& hash_driver = {},
                               SparseDrivers* sparse = nullptr, const CarLabels& cars = {},
                               FeatureLevel level = kOwnFeatureLevel);
// The same for a request in protobuf's binary form, which it reads one probe at a time. Fails too if that is malformed,
// or has an unknown field.
Result<PackedBatch> pack_encoded_batch(const map::Map& map, std::string_view request, Moment now,
                                       MapKey stored_key = store::kFirstMap, const DriverHasher& hash_driver = {},
                                       SparseDrivers* sparse = nullptr, const CarLabels& cars = {},
                                       FeatureLevel level = kOwnFeatureLevel);

}  // namespace kestrel::ingest
