// A *layout* is some arrays that follow from one region's roads alone, and take long to work out. `map build` stores
// them in the map's file. For a file that lacks one, the same builder runs on the node. See journal/stored-layouts.md.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "map/map.h"

namespace kestrel::map {

// An array that keeps its memory, be that the map's file or its own. Immutable, and cheap to copy.
template <typename T>
class SharedArray : public std::span<const T> {
 public:
  SharedArray() = default;
  SharedArray(std::span<const T> items, std::shared_ptr<const void> memory)
      : std::span<const T>(items), memory_(std::move(memory)) {}
  template <typename Allocator>
  explicit SharedArray(std::vector<T, Allocator> items) {
    const auto own = std::make_shared<const std::vector<T, Allocator>>(std::move(items));
    *this = {*own, own};
  }

  template <typename Other>
  SharedArray<Other> as() const {
    return {{reinterpret_cast<const Other*>(this->data()), this->size_bytes() / sizeof(Other)}, memory_};
  }

 private:
  std::shared_ptr<const void> memory_;
};

using Layout = std::vector<SharedArray<char>>;

// Takes vectors. Their records must have no padding, which would make two builds of one map differ.
template <typename... Vectors>
Layout make_layout(Vectors... arrays) {
  return {SharedArray{std::move(arrays)}.template as<char>()...};
}

// Gives each array its part of the layout, in the order of make_layout().
template <typename... Items>
void unpack_layout(const Layout& layout, SharedArray<Items>&... arrays) {
  KESTREL_CHECK(layout.size() == sizeof...(arrays));
  auto next = layout.begin();
  ((arrays = next++->as<Items>()), ...);
}

struct LayoutRecipe {
  // The region's layout from the file, or else newly built.
  Layout of(const Map& map, RegionId region) const;
  // Empty unless the file has it, in this version.
  Layout stored(const Map& map, RegionId region) const;

  LayoutKind kind;
  // Raise it with any change to what `build` gives. Maps with another version then still work, as if they had none.
  uint16_t version = 0;
  // It may run in parallel, in the caller's TBB arena. It is given the map of the region's profile.
  Layout (*build)(const Map& map, RegionId region) = nullptr;
};

// A region's records in Map::Arrays::layouts.
std::span<const StoredArray> stored_arrays(const Map& map, RegionId region);

}  // namespace kestrel::map
