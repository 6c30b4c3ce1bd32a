#include "query/regions/owed_lengths.h"

namespace kestrel::query {
namespace {

// A mark is its place plus one, times this. No path that has a time is a tenth as long.
constexpr uint64_t kMarkCm = uint64_t{1} << 40;
static_assert(overlay::kNoPath * (map::Speed{UINT8_MAX}.kmh() / 36) * 10 < kMarkCm);

}  // namespace

void owe_lengths(overlay::Label& label) {
  label.lengths_cm.resize(label.times_ms.size());
  for (uint64_t mark = 0; uint64_t& length_cm : label.lengths_cm) length_cm = mark += kMarkCm;
}

bool pay_lengths(const overlay::Costs& costs, overlay::Search& search, const Side& side, overlay::Matrix& matrix) {
  const size_t parts = side.parts().size(), others = matrix.lengths_cm.size() / parts;
  const bool are_rows = side.direction() == overlay::Direction::kFromSource;
  std::vector<uint32_t> places;
  std::vector<uint64_t*> owed;
  for (size_t part = 0; part < parts; ++part) {
    places.clear();
    owed.clear();
    for (size_t other = 0; other < others; ++other) {
      uint64_t& length_cm = matrix.lengths_cm[are_rows ? part * others + other : other * parts + part];
      if (length_cm < kMarkCm) continue;
      places.push_back(length_cm / kMarkCm - 1);
      owed.push_back(&length_cm);
    }
    if (owed.empty()) continue;
    const Part& own = side.parts()[part];
    if (costs.regions[own.region] == nullptr) return false;
    const overlay::Label label = search.label_measured_at(costs, side.positions(own), side.direction(), places);
    for (size_t i = 0; const uint32_t place : places) {
      if (place >= label.times_ms.size() || label.times_ms[place] == overlay::kNoPath) return false;
      uint64_t& length_cm = *owed[i++];
      length_cm = length_cm % kMarkCm + label.lengths_cm[place];
    }
  }
  return true;
}

}  // namespace kestrel::query
