#include "overlay/labels/region_labels.h"

namespace kestrel::overlay {

RegionLabels::RegionLabels(std::shared_ptr<const LabelLayout> layout, std::shared_ptr<const RegionCosts> costs,
                           LabelParts parts)
    : parts_(std::move(parts)),
      words_(costs->words()),
      bytes_(reinterpret_cast<uint8_t*>(parts_.heap->first())),
      insides_(layout->plan().insides.data()),
      lines_(reinterpret_cast<uint8_t*>(parts_.own.get()) + layout->plan().bytes),
      line_bytes_(layout->plan().line_bytes),
      layout_(std::move(layout)),
      costs_(std::move(costs)) {
  // Or the call that first keeps a line in a huge page would wait while that is cleared, with all calls behind it.
  constexpr size_t kSmallPage = 4096;
  for (size_t at = 0; at < line_bytes_; at += kSmallPage) lines_[at] = 0;
  lines_[line_bytes_ - 1] = 0;
}

size_t bytes_of(const RegionLabels& labels) {
  size_t bytes = labels.parts().own.get_deleter().bytes;
  for (const Heap::Piece& piece : labels.parts().hubs) bytes += piece.get_deleter().bytes;
  for (const auto& piece : labels.parts().insides) bytes += piece->get_deleter().bytes;
  return bytes;
}

bool has_lengths(const RegionLabels& labels) { return labels.layout().has_lengths(); }

void RegionLabels::keep_line(const Hop& hop, const HopLine& lengths, const map::LinePart& part) const {
  if (part.polyline.size() > UINT16_MAX) return;
  const size_t head = sizeof(HopLine) + part.passed.size_bytes();
  const size_t size = (head + part.polyline.size() + alignof(HopLine) - 1) & ~(alignof(HopLine) - 1);
  if (line_bytes_used_.load(std::memory_order_relaxed) + size > line_bytes_) return;
  const size_t at = line_bytes_used_.fetch_add(size, std::memory_order_relaxed);
  if (at + size > line_bytes_) return;
  auto* const line = new (lines_ + at) HopLine{lengths.length_cm,
                                               lengths.to_toll_cm,
                                               lengths.toll_cm,
                                               static_cast<uint16_t>(part.passed.size()),
                                               static_cast<uint16_t>(part.polyline.size()),
                                               part.last};
  std::uninitialized_copy(part.passed.begin(), part.passed.end(), reinterpret_cast<Coordinate*>(line + 1));
  std::memcpy(lines_ + at + head, part.polyline.data(), part.polyline.size());
  std::atomic_ref{slot_of(hop)}.store(at, std::memory_order_release);
}

void RegionLabels::keep_lines_of(const RegionLabels& other, uint32_t block) const {
  const Block &own = blocks().blocks[block], &others = other.blocks().blocks[block];
  uint32_t* const slots = other.slots_of(others);
  for (uint32_t i = 0, end = own.crossings(), exits = own.boundary[kExits]; i < end; ++i) {
    const uint32_t at = std::atomic_ref{slots[i]}.load(std::memory_order_acquire);
    if (at == 0) [[likely]]
      continue;
    if (at >= kLengthOnly) {
      slots_of(own)[i] = at;
      continue;
    }
    const auto* const line = reinterpret_cast<const HopLine*>(other.lines_ + at);
    keep_line({.block = &own, .entry = i / exits, .exit = i % exits}, *line, line->part());
  }
}

}  // namespace kestrel::overlay
