#include "experiments/cch/customizer.h"

namespace kestrel::experiments::cch {

using kernels::kLanes;

// An odd number of cache lines a row keeps a column from crowding into a few cache sets.
Customizer::Customizer(const map::Map& map, const Hierarchy& hierarchy)
    : map_(map),
      hierarchy_(hierarchy),
      stride_(((hierarchy.height / kLanes + 1) | 1) * kLanes),
      waiting_(hierarchy.height * stride_, kNoPath),
      spread_(stride_, kNoPath),
      starts_(stride_),
      updates_(stride_) {}

void Customizer::run(Weights weights, std::span<uint32_t> times) {
  std::ranges::fill(times, kNoPath);
  const std::span<const map::Turn> turns = map_.arrays().turns;
  for (size_t turn = 0; turn < turns.size(); ++turn) {
    const uint32_t arc = hierarchy_.arc_of_turn[turn];
    if (arc != Hierarchy::kNone)
      times[arc] = std::min(times[arc], arc_ms(turns[turn].cost_ms, weights[turns[turn].to]));
  }
  constexpr uint32_t kFewArcs = 8;
  for (Rank rank = 0; rank < hierarchy_.size(); ++rank) {
    collect(rank, times);
    hierarchy_.vertices[rank].arcs_out <= kFewArcs ? bypass(rank, times) : bypass_in_blocks(rank, times);
  }
}

void Customizer::collect(Rank rank, std::span<uint32_t> times) {
  const Depth depth = hierarchy_.vertices[rank].depth;
  const Depth* const upper = hierarchy_.upper_ends.data();
  for (auto [arc, end] = hierarchy_.arcs(rank, Hierarchy::kOut); arc < end; ++arc) {
    times[arc] = std::min(times[arc], std::exchange(row(depth)[upper[arc]], kNoPath));
  }
  for (auto [arc, end] = hierarchy_.arcs(rank, Hierarchy::kIn); arc < end; ++arc) {
    times[arc] = std::min(times[arc], std::exchange(row(upper[arc])[depth], kNoPath));
  }
}

void Customizer::bypass(Rank rank, std::span<const uint32_t> times) {
  const Depth* const upper = hierarchy_.upper_ends.data();
  const auto [first_out, end_out] = hierarchy_.arcs(rank, Hierarchy::kOut);
  for (auto [in, end] = hierarchy_.arcs(rank, Hierarchy::kIn); in < end; ++in) {
    uint32_t* const from = row(upper[in]);
    const uint32_t before_ms = times[in];
    for (uint32_t out = first_out; out < end_out; ++out) {
      from[upper[out]] = std::min(from[upper[out]], before_ms + times[out]);
    }
  }
}

// A vertex's many neighbours lie in a few runs of depths, so most of each vector does useful work.
void Customizer::bypass_in_blocks(Rank rank, std::span<const uint32_t> times) {
  const Depth* const upper = hierarchy_.upper_ends.data();
  const auto [first_out, end_out] = hierarchy_.arcs(rank, Hierarchy::kOut);
  size_t blocks = 0;
  for (uint32_t out = first_out, last_start = Hierarchy::kNone; out < end_out; ++out) {
    spread_[upper[out]] = times[out];
    const uint32_t start = upper[out] / kLanes * kLanes;
    starts_[blocks] = start;
    blocks += start != std::exchange(last_start, start) ? 1 : 0;
  }
  size_t rows = 0;
  for (auto [in, end] = hierarchy_.arcs(rank, Hierarchy::kIn); in < end; ++in) {
    updates_[rows++] = {row(upper[in]), times[in]};
  }
  kernels::relax_blocks({updates_.data(), rows}, spread_.data(), {starts_.data(), blocks});
  for (size_t block = 0; block < blocks; ++block) std::fill_n(&spread_[starts_[block]], kLanes, kNoPath);
}

}  // namespace kestrel::experiments::cch
