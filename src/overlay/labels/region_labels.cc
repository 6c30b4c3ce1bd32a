#include "overlay/labels/region_labels.h"

namespace kestrel::overlay {

void RegionLabels::keep_line(const Hop& hop, uint32_t length_cm, const map::LinePart& part) const {
  if (part.polyline.size() > UINT16_MAX) return;
  const size_t head = sizeof(HopLine) + part.passed.size_bytes();
  const size_t size = (head + part.polyline.size() + alignof(HopLine) - 1) & ~(alignof(HopLine) - 1);
  if (line_bytes_used_.load(std::memory_order_relaxed) + size > blocks_.line_bytes) return;
  const size_t before = line_bytes_used_.fetch_add(size, std::memory_order_relaxed);
  if (before + size > blocks_.line_bytes) return;
  const size_t at = blocks_.first_line_byte + before;
  auto* const line = new (bytes_ + at) HopLine{length_cm, static_cast<uint16_t>(part.passed.size()),
                                               static_cast<uint16_t>(part.polyline.size()), part.last};
  std::uninitialized_copy(part.passed.begin(), part.passed.end(), reinterpret_cast<Coordinate*>(line + 1));
  std::ranges::copy(part.polyline, bytes_ + at + head);
  std::atomic_ref{slot_of(hop)}.store(at, std::memory_order_release);
}

void RegionLabels::keep_lines_of(const RegionLabels& other, const Block& block) const {
  Hop hop{.block = &block};
  for (hop.entry = 0; hop.entry < block.boundary[kEntries]; ++hop.entry) {
    for (hop.exit = 0; hop.exit < block.boundary[kExits]; ++hop.exit) {
      if (const HopLine* const line = other.find_line(hop)) keep_line(hop, line->length_cm, line->part());
    }
  }
}

}  // namespace kestrel::overlay
