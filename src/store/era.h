// An era is one stretch of a store's history in which nothing confirmed may be missing. `init` begins the first, and a
// salvage or an accepted loss begins another. Manifests and confirmed orders name their era. replica/eras.h says what
// the store does with that.
#pragma once

#include <compare>
#include <cstdint>

#include "store/store.pb.h"

namespace kestrel::store {

struct Era {
  static Era from(const pb::Era& stored) { return {stored.cluster(), stored.id()}; }
  void save(pb::Era& stored) const {
    stored.set_cluster(cluster);
    stored.set_id(id);
  }
  auto operator<=>(const Era&) const = default;

  // Two salvages across a cut make two stores that cannot agree on anything. They still get different lanes, from the
  // salvaged nodes' places among the old members, and the lane is part of each snapshot id. The first era has lane 0.
  static constexpr uint64_t kLanes = 14;
  uint64_t lane() const { return id % kLanes; }

  // 0 if the era is not known, as for all that was confirmed below feature level 3.
  uint64_t cluster = 0;
  // 0 for the era that `init` began. The others are random.
  uint64_t id = 0;
};

}  // namespace kestrel::store
