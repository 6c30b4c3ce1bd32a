#include "traffic/estimate/silent_places.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

// A held car that has been heard within this time may be in a queue that the passer has yet to meet.
constexpr int32_t kStillHeardS = 30;

}  // namespace

SilentPlaces::SilentPlaces(const Corridors& corridors, std::vector<uint32_t> indexes)
    : corridors_(corridors), indexes_(std::move(indexes)) {
  std::ranges::sort(indexes_);
  indexes_.erase(std::ranges::unique(indexes_).begin(), indexes_.end());
  extents_.resize(indexes_.size());
}

void SilentPlaces::add(const Spell& spell, int32_t now) {
  if (spell.got_away || !spell.drove_in || spell.is_off_road) return;
  for (const Spell::Mark& mark : spell.marks) {
    const auto found = std::ranges::lower_bound(indexes_, mark.index);
    if (found == indexes_.end() || *found != mark.index) continue;
    Extent& extent = extents_[found - indexes_.begin()];
    extent.from_m = std::min(extent.from_m, corridors_.metres_at(mark.index, mark.from));
    extent.to_m = std::max(extent.to_m, corridors_.metres_at(mark.index, mark.to));
    extent.until = std::max(extent.until, spell.received > now - kStillHeardS ? INT32_MAX : mark.until);
  }
}

bool SilentPlaces::are_passed_by(const Pass& pass, uint32_t index, int32_t began) const {
  const Extent& extent = extents_[std::ranges::lower_bound(indexes_, index) - indexes_.begin()];
  const float end_m = corridors_[index].end_m();
  return extent.until != INT32_MIN && began > extent.until &&
         pass.has_covered(end_m - extent.from_m, end_m - extent.to_m);
}

}  // namespace kestrel::traffic
