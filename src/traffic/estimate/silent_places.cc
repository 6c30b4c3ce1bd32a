#include "traffic/estimate/silent_places.h"

#include <algorithm>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// A held car that has been heard within this time, or was moving up, may now be beyond the passer.
constexpr int32_t kStillHeardS = 16;

}  // namespace

SilentPlaces::SilentPlaces(const Corridors& corridors, std::vector<uint32_t> indexes)
    : corridors_(corridors), indexes_(std::move(indexes)) {
  std::ranges::sort(indexes_);
  indexes_.erase(std::ranges::unique(indexes_).begin(), indexes_.end());
  extents_.resize(indexes_.size());
}

void SilentPlaces::add(const Spell& spell, int32_t now) {
  if (spell.got_away || !spell.drove_in || spell.is_off_road) return;
  const bool may_be_further = spell.received > now - kStillHeardS || spell.is_pulling_away;
  for (const Spell::Mark& mark : spell.marks) {
    const auto found = std::ranges::lower_bound(indexes_, mark.index);
    if (found == indexes_.end() || *found != mark.index) continue;
    Extent& extent = extents_[found - indexes_.begin()];
    extent.from_m = std::min(extent.from_m, corridors_.metres_at(mark.index, mark.from));
    extent.to_m = std::max(extent.to_m, corridors_.metres_at(mark.index, mark.to));
    extent.until = std::max(extent.until, may_be_further ? INT32_MAX : mark.until);
  }
}

std::optional<Gate::Passer> SilentPlaces::passer_through(const Pass& pass, uint32_t index, Gate::Passer passer) const {
  const Extent& extent = extents_[std::ranges::lower_bound(indexes_, index) - indexes_.begin()];
  const Corridors::Link link = corridors_[index];
  if (extent.until == INT32_MIN || !pass.has_covered(link.end_m() - extent.from_m, link.end_m() - extent.to_m))
    return std::nullopt;
  const float to_m = link.end_m() - pass.to_head_m;
  const float share_before = ramp(extent.from_m, std::max(to_m - pass.partial_m, link.start_m), to_m);
  const auto before_s = static_cast<uint16_t>(share_before * static_cast<float>(passer.took_s));
  passer.entered += before_s;
  passer.took_s -= before_s;
  return passer.entered > extent.until ? std::optional{passer} : std::nullopt;
}

}  // namespace kestrel::traffic
