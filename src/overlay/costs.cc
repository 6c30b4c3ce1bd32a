#include "overlay/costs.h"

#include "overlay/costs_parts.h"

namespace kestrel::overlay {
namespace {

size_t unshared_bytes(const CellTree& tree, const RegionCosts::Parts& own, const RegionCosts::Parts& other) {
  size_t bytes = &own == &other ? 0 : tree.own_bytes();
  for (size_t i = 0; i < own.units.size(); ++i)
    bytes += own.units[i] == other.units[i] ? 0 : tree.units[i].words * sizeof(uint32_t);
  return bytes;
}

}  // namespace

RegionCosts::RegionCosts(std::shared_ptr<const RegionLayout> layout, std::shared_ptr<const Parts> parts)
    : layout_(std::move(layout)),
      parts_(std::move(parts)),
      words_(words_of(*parts_)),
      cells_(cells_of(layout_->tree(), *parts_)) {}

map::Weight RegionCosts::weight(SegmentId segment) const { return {words()[layout_->segments().index_of(segment)]}; }

std::span<const uint32_t> RegionCosts::times_through() const {
  const Unit& root = layout_->tree().units.front();
  return {parts_->units.front()->times_through(), root.words - root.first_through};
}

size_t RegionCosts::bytes() const { return layout_->tree().snapshot_bytes; }

size_t RegionCosts::bytes_beyond(const RegionCosts& other) const {
  return unshared_bytes(layout_->tree(), *parts_, *other.parts_);
}

size_t TopCosts::bytes_beyond(const TopCosts& other) const {
  return unshared_bytes(layout_->tree(), *parts_, *other.parts_);
}

TopCosts::TopCosts(std::shared_ptr<const TopLayout> layout, Borders borders,
                   std::shared_ptr<const RegionCosts::Parts> parts)
    : layout_(std::move(layout)),
      borders_(std::move(borders)),
      parts_(std::move(parts)),
      cells_(cells_of(layout_->tree(), *parts_)) {}

size_t TopCosts::bytes() const {
  size_t bytes = layout_->tree().snapshot_bytes;
  for (const auto& border : borders_) bytes += border->times_ms.size() * (sizeof(uint32_t) + sizeof(uint64_t));
  return bytes;
}

}  // namespace kestrel::overlay
