#include "prepare/build_layouts.h"

#include <mutex>

#include "base/side_by_side.h"

namespace kestrel::prepare {

BuiltLayouts build_layouts(const map::Map& map, const BuildOptions& options) {
  // Kernels read whole cache lines.
  constexpr size_t kLineBytes = 64;
  const size_t kinds = options.layouts.size();
  std::vector<map::Layout> layouts(map.regions().size() * kinds);
  std::mutex mutex;
  double done = 0;
  side_by_side(layouts.size(), [&](size_t index) {
    const RegionId region{index / kinds};
    layouts[index] = options.layouts[index % kinds].build(map.of(region), region);
    const std::scoped_lock lock{mutex};
    done += map.region(region).segments.size();
    options.progress("laying out", done / static_cast<double>(kinds * map.segments().size()));
  });

  BuiltLayouts built;
  uint64_t end = 0;
  for (size_t index = 0; index < layouts.size(); ++index) {
    const map::LayoutRecipe& recipe = options.layouts[index % kinds];
    for (const std::span<const char> array : layouts[index]) {
      built.arrays.push_back({RegionId{index / kinds}, recipe.kind, recipe.version, end, array.size()});
      end += (array.size() + kLineBytes - 1) / kLineBytes * kLineBytes;
    }
  }
  // Each layout is freed as it is copied, so they are never in memory twice.
  built.bytes.reserve(end);
  auto stored = built.arrays.begin();
  for (map::Layout& layout : layouts) {
    for (const std::span<const char> array : std::exchange(layout, {})) {
      built.bytes.resize(stored++->first_byte);
      built.bytes.insert(built.bytes.end(), array.begin(), array.end());
    }
  }
  return built;
}

}  // namespace kestrel::prepare
