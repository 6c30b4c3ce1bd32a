#pragma once

#include <optional>
#include <vector>

#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// Holds back the small changes in a region's estimates, so that most cells keep their costs from one snapshot to the
// next. A change to a jam and any large change pass at once, and all the rest once in kRefreshMs. That refresh sweeps
// through the region, so each snapshot changes about as many cells.
class SteadySpeeds {
 public:
  static constexpr int64_t kRefreshMs = 30'000;
  // A smaller region is customized in 3 ms, and nothing of it is held back.
  static constexpr uint32_t kLeastSegments = 65'536;

  SteadySpeeds(map::Map map, RegionId region) : map_(std::move(map)), region_(region) {}

  // Goes on from an earlier owner's seal, which must include no override, so that the first seal changes no more cells
  // than any other. Call it first, or not at all.
  void resume(const Estimate& sealed, int64_t made_unix_ms);

  // Puts back the speeds and waits that it last let pass, where they are close enough. The clock may step either way.
  void apply(Estimate& estimate, int64_t unix_ms);

 private:
  void refresh(const Estimate& estimate, int64_t step_ms);
  void note_jams(const Estimate& estimate);
  void pass_urgent(const Estimate& estimate);
  bool is_large_change(const Estimate& estimate, uint32_t index) const;

  map::Map map_;
  RegionId region_;
  std::optional<int64_t> last_unix_ms_;
  // How far the refresh has got, from 0 to kRefreshMs.
  int64_t sweep_ms_ = 0;
  bool has_resumed_ = false;
  std::vector<map::Speed> speeds_;
  std::vector<map::Wait> waits_;
  // The segments that were jammed or closed in the last estimate.
  std::vector<uint32_t> jammed_;
};

}  // namespace kestrel::traffic
