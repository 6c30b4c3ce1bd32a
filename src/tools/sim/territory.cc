#include "tools/sim/territory.h"

#include <algorithm>

#include "base/error.h"

namespace kestrel::sim {

Territory::Territory(const Places& places, uint32_t shard, uint32_t shards) {
  constexpr size_t kSamples = 20'000;
  if (shards == 1) return;
  Random random{0};
  std::vector<int32_t> xs(kSamples);
  for (int32_t& x : xs) x = places.map().junction(places.map().segment(places.anywhere(random).segment).tail).x;
  std::ranges::sort(xs);
  if (xs[kSamples * shard / shards] == xs[kSamples * (shard + 1) / shards - 1])
    fail(Code::kInvalidArgument, "the map is too small for {} shards", shards);
  if (shard > 0) west_ = xs[kSamples * shard / shards];
  if (shard + 1 < shards) east_ = xs[kSamples * (shard + 1) / shards];
}

}  // namespace kestrel::sim
