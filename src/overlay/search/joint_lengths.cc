#include "overlay/search/joint_lengths.h"

#include <bit>
#include <ranges>

#include "overlay/search/unpack.h"

namespace kestrel::overlay {
namespace {

// Among the parts of one Terms.
uint64_t key_of(Reach reach) { return reinterpret_cast<uintptr_t>(reach.step) << 16 | reach.place; }
uint64_t key_of(const Crossing& crossing) {
  return uint64_t{crossing.cell->kind} << 56 | uint64_t{crossing.from} << 32 | crossing.to;
}

// Starts loading what so many terms will read of a cell, unless they need only a small part of it.
void prefetch_cell(const map::Map& map, CellCosts cell, size_t terms) {
  constexpr size_t kWordsForATerm = 16 * kLineWords;
  if (cell->kind == Cell::kRegion) return;
  if (const size_t words = matrix_words(*cell.cell); words <= terms * kWordsForATerm)
    prefetch_exactly(cell.matrices(), words * sizeof(uint32_t));
  if (cell->kind == Cell::kLeaf) {
    prefetch_exactly(cell->forks, cell->fork_count * sizeof(Fork));
    prefetch_exactly(cell.weights(), cell->segments.size() * sizeof(uint32_t));
    prefetch_exactly(&map.segment(cell->segments.first), cell->segments.size() * sizeof(map::Segment));
    return;
  }
  const size_t places = 2 * cell->cut_size() + cell->boundary[kExits] + cell->boundary[kEntries];
  prefetch_exactly(cell->places, places * sizeof(uint16_t));
  for (const Side side : kSides) prefetch(&cell->child(side));
}

}  // namespace

void JointLengths::measure() {
  Terms terms;
  for (const Cell* cell : added_cells_ | std::views::reverse) {
    take_added(cell, terms);
    unpack(terms, 0);
  }
  for (const Link link : links_ | std::views::reverse) lengths_cm_[link.whole] += lengths_cm_[link.part];
}

JointLengths::Terms& JointLengths::added_in(const Cell& cell) {
  const auto [entry, is_new] = added_.try_emplace(&cell);
  if (is_new) added_cells_.push_back(&cell);
  return entry->second;
}

void JointLengths::take_added(const Cell* cell, Terms& terms) {
  const auto added = added_.extract(cell);
  if (added.empty()) return;
  std::ranges::copy(added.mapped().reaches, std::back_inserter(terms.reaches));
  std::ranges::copy(added.mapped().crossings, std::back_inserter(terms.crossings));
}

// Leaves one term for each part, with a sum of its own.
template <typename Part>
void JointLengths::merge_equal(std::vector<Term<Part>>& terms) {
  constexpr uint32_t kFree = ~uint32_t{0};
  const int bits = std::bit_width(2 * terms.size() + 1);
  slots_.assign(size_t{1} << bits, kFree);
  const Sum first = lengths_cm_.size();
  uint32_t kept = 0;
  for (const Term<Part> term : terms) {
    const uint64_t key = key_of(term.part);
    size_t slot = key * 0x9E3779B97F4A7C15 >> (64 - bits);
    while (slots_[slot] != kFree && key_of(terms[slots_[slot]].part) != key) slot = (slot + 1) & (slots_.size() - 1);
    if (slots_[slot] == kFree) {
      terms[kept] = {term.part, first + kept};
      slots_[slot] = kept++;
    }
    links_.push_back({term.sum, first + slots_[slot]});
  }
  terms.resize(kept);
  lengths_cm_.resize(first + kept);
}

// Empties the terms.
void JointLengths::unpack(Terms& terms, size_t depth) {
  if (terms.reaches.empty() && terms.crossings.empty()) return;
  if (!terms.reaches.empty()) take_added(terms.reaches.front().part.step->cell.cell, terms);
  merge_equal(terms.reaches);
  if (depth == below_.size()) below_.emplace_back();
  std::array<Terms, 2>& below = below_[depth];

  for (const auto [reach, sum] : terms.reaches) {
    if (reach.step->cell->kind != Cell::kInner) {
      lengths_cm_[sum] = odometer_.measure(reach);
      continue;
    }
    const ReachParts parts = split(reach);
    below[parts.below.step == reach.step->children[kLeft] ? kLeft : kRight].reaches.push_back({parts.below, sum});
    if (parts.crossing) terms.crossings.push_back({*parts.crossing, sum});
  }

  merge_equal(terms.crossings);
  for (const auto& [crossing, sum] : terms.crossings) {
    if (crossing.time == 0) continue;
    if (crossing.cell->kind != Cell::kInner) {
      lengths_cm_[sum] = odometer_.measure(crossing);
      continue;
    }
    parts_.clear();
    split(crossing, parts_);
    for (const Crossing& part : parts_)
      below[part.cell.cell == &crossing.cell->child(kLeft) ? kLeft : kRight].crossings.push_back({part, sum});
  }

  for (const auto& [reaches, crossings] : below) {
    if (reaches.empty() && crossings.empty()) continue;
    prefetch_cell(odometer_.map(), reaches.empty() ? crossings[0].part.cell : reaches[0].part.step->cell,
                  reaches.size() + crossings.size());
  }
  terms.reaches.clear();
  terms.crossings.clear();
  for (Terms& child : below) unpack(child, depth + 1);
}

}  // namespace kestrel::overlay
