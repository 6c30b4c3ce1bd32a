#include "query/regions/owed_lengths.h"

#include <algorithm>

namespace kestrel::query {
namespace {

// A mark is its place plus one, times this. No path that has a time is a tenth as long.
constexpr uint64_t kMarkCm = uint64_t{1} << 40;
static_assert(overlay::kNoPath * (map::Speed{UINT8_MAX}.kmh() / 36) * 10 < kMarkCm);

uint32_t place_in(uint64_t marked_cm) { return marked_cm / kMarkCm - 1; }

}  // namespace

void owe_lengths(overlay::Label& label) {
  label.lengths_cm.resize(label.times_ms.size());
  for (uint64_t mark = 0; uint64_t& length_cm : label.lengths_cm) length_cm = mark += kMarkCm;
}

OwedLengths::OwedLengths(overlay::Matrix& matrix, overlay::Direction direction, size_t end, size_t ends) {
  const bool is_row = direction == overlay::Direction::kFromSource;
  const size_t others = matrix.lengths_cm.size() / ends;
  for (size_t other = 0; other < others; ++other) {
    uint64_t& length_cm = matrix.lengths_cm[is_row ? end * others + other : other * ends + end];
    if (length_cm >= kMarkCm) marked_.push_back(&length_cm);
  }
}

std::vector<uint32_t> OwedLengths::places() const {
  std::vector<uint32_t> places(marked_.size());
  std::ranges::transform(marked_, places.begin(), [](const uint64_t* length_cm) { return place_in(*length_cm); });
  std::ranges::sort(places);
  places.erase(std::ranges::unique(places).begin(), places.end());
  return places;
}

bool OwedLengths::pay(const overlay::Label& label) const {
  for (uint64_t* const length_cm : marked_) {
    const uint32_t place = place_in(*length_cm);
    if (place >= label.lengths_cm.size() || label.times_ms[place] == overlay::kNoPath) return false;
    *length_cm = *length_cm % kMarkCm + label.lengths_cm[place];
  }
  return true;
}

}  // namespace kestrel::query
