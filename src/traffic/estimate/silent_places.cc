#include "traffic/estimate/silent_places.h"

#include <algorithm>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

// A held car that has been heard within this time, or was moving up, may now be beyond the passer.
constexpr int32_t kStillHeardS = 16;

}  // namespace

SilentPlaces::SilentPlaces(const Corridors& corridors, std::span<const uint32_t> indexes)
    : corridors_(corridors), blocks_(indexes.empty() ? 0 : std::ranges::max(indexes) / kBlockItems + 1) {
  for (const uint32_t index : indexes) blocks_[index / kBlockItems].present |= uint64_t{1} << index % kBlockItems;
  uint32_t count = 0;
  for (Block& block : blocks_) {
    block.first = count;
    if (block.present != 0) count += std::popcount(block.present);
  }
  extents_.resize(count);
}

std::optional<size_t> SilentPlaces::place_of(uint32_t index) const {
  if (index / kBlockItems >= blocks_.size()) return std::nullopt;
  const Block& block = blocks_[index / kBlockItems];
  const uint64_t bit = uint64_t{1} << index % kBlockItems;
  if ((block.present & bit) == 0) return std::nullopt;
  return block.first + std::popcount(block.present & (bit - 1));
}

void SilentPlaces::add(const Spell& spell, int32_t now) {
  if (spell.got_away || !spell.drove_in || spell.is_off_road) return;
  const bool may_be_further = spell.received > now - kStillHeardS || spell.is_pulling_away;
  for (const Spell::Mark& mark : spell.marks) {
    const std::optional<size_t> place = place_of(mark.index);
    if (!place) continue;
    Extent& extent = extents_[*place];
    extent.until = std::max(extent.until, may_be_further ? INT32_MAX : mark.until);
    if (extent.until == INT32_MAX) continue;
    extent.from_m = std::min(extent.from_m, corridors_.metres_at(mark.index, mark.from));
    extent.to_m = std::max(extent.to_m, corridors_.metres_at(mark.index, mark.to));
  }
}

std::optional<Gate::Passer> SilentPlaces::passer_through(const Pass& pass, uint32_t index, Gate::Passer passer) const {
  const Extent& extent = extents_[place_of(index).value()];
  if (extent.until == INT32_MIN || extent.until == INT32_MAX) return std::nullopt;
  const Corridors::Link link = corridors_[index];
  if (!pass.has_covered(link.end_m() - extent.from_m, link.end_m() - extent.to_m)) return std::nullopt;
  const float to_m = link.end_m() - pass.to_head_m;
  const float share_before = ramp(extent.from_m, std::max(to_m - pass.partial_m, link.start_m), to_m);
  const auto before_s = static_cast<uint16_t>(share_before * static_cast<float>(passer.took_s));
  passer.entered += before_s;
  passer.took_s -= before_s;
  return passer.entered > extent.until ? std::optional{passer} : std::nullopt;
}

}  // namespace kestrel::traffic
