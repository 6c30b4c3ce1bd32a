#pragma once

#include <optional>
#include <vector>

#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// Counted from the region's first segment.
std::vector<uint32_t> jammed_in(const Estimate& estimate);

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
  void resume(const std::vector<map::Speed>& speeds, const std::vector<map::Wait>& waits, int64_t made_unix_ms);
  // Takes the segments that were jammed then, so that the end of those jams passes at once too.
  void note_jams(std::span<const uint32_t> jammed) { jammed_.insert(jammed_.end(), jammed.begin(), jammed.end()); }
  // Any change to this segment in the next estimate passes.
  void let_pass(uint32_t index) { jammed_.push_back(index); }

  // Puts back the speeds and waits that it last let pass, where they are close enough. The clock may step either way.
  void apply(Estimate& estimate, int64_t unix_ms);

 private:
  void refresh(const Estimate& estimate, int64_t since_unix_ms, int64_t unix_ms);
  void pass_urgent(const Estimate& estimate);
  bool is_large_change(const Estimate& estimate, uint32_t index) const;

  map::Map map_;
  RegionId region_;
  std::optional<int64_t> last_unix_ms_;
  std::vector<map::Speed> speeds_;
  std::vector<map::Wait> waits_;
  // The segments that were jammed or closed in the last estimate, or are to pass for another reason.
  std::vector<uint32_t> jammed_;
};

}  // namespace kestrel::traffic
