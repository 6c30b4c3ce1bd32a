#include "overlay/cells/packed_cells.h"

#include <algorithm>
#include <cstring>

#include "base/hot_path.h"

namespace kestrel::overlay {
namespace {

// A fork's first byte has a bit for each open way, and these.
constexpr uint8_t kLateWay = 1 << Fork::kWays;
constexpr uint8_t kWhole = 2 * kLateWay;

using Bytes = std::vector<uint8_t>;

void put(const auto& value, Bytes& out) {
  const auto* const first = reinterpret_cast<const uint8_t*>(&value);
  for (const uint8_t byte : std::span{first, sizeof value}) out.push_back(byte);
}

template <typename T>
T peek(const uint8_t* at) {
  T value;
  std::memcpy(&value, at, sizeof value);
  return value;
}

void take(auto& value, const uint8_t*& at) { std::memcpy(&value, std::exchange(at, at + sizeof value), sizeof value); }

void put_places(std::span<const uint16_t> places, Bytes& out) {
  const bool are_small = std::ranges::all_of(places, [](uint16_t place) { return place <= UINT8_MAX; });
  put(are_small, out);
  for (const uint16_t place : places) are_small ? out.push_back(place) : put(place, out);
}

const uint16_t* take_places(size_t count, const uint8_t*& at, Arena& arena) {
  auto* const places = arena.take<uint16_t>(count);
  if (const bool are_small = *at++ != 0; are_small) {
    std::copy_n(std::exchange(at, at + count), count, places);
  } else {
    for (uint16_t& place : std::span{places, count}) take(place, at);
  }
  return places;
}

void put_fork(const Fork& fork, size_t number, Bytes& out) {
  if (fork.from != number || fork.more != 0 || fork.base != 0 || fork.first_to > UINT8_MAX) {
    out.push_back(kWhole);
    return put(fork, out);
  }
  uint8_t head = fork.has_late_way * kLateWay;
  for (uint32_t way = 0; way < Fork::kWays; ++way) head |= fork.extra_ms[way] != Fork::kBanned ? 1U << way : 0;
  out.push_back(head);
  out.push_back(fork.first_to);
  for (const uint16_t extra_ms : fork.extra_ms) {
    if (extra_ms != Fork::kBanned) put(extra_ms, out);
  }
}

const Fork* take_forks(uint16_t count, const uint8_t*& at, Arena& arena) {
  auto* const forks = arena.take<Fork>(count);
  for (uint16_t number = 0; number < count; ++number) {
    const uint32_t head = *at++;
    if (head == kWhole) [[unlikely]] {
      take(forks[number], at);
      continue;
    }
    Fork& fork = forks[number] = {.has_late_way = (head & kLateWay) != 0, .from = number, .first_to = *at++};
    // With no branch, as no predictor can guess the ways.
#pragma GCC unroll 4
    for (uint32_t way = 0; way < Fork::kWays; ++way) {
      const uint32_t is_open = head >> way & 1;
      fork.extra_ms[way] = peek<uint16_t>(at) | (is_open - 1);
      at += sizeof(uint16_t) * is_open;
    }
  }
  return forks;
}

}  // namespace

size_t place_count(const Cell& cell) {
  if (cell.kind == Cell::kLeaf) return size_t{cell.boundary[kExits]} + cell.swept_forks;
  return size_t{2} * cell.cut_size() + cell.boundary[kExits] + cell.boundary[kEntries];
}

PackedCells::PackedCells(std::span<const Cell> cells) : count_(cells.size()) {
  thread_local Bytes out;
  out.clear();
  for (const Cell& cell : cells) {
    put(cell, out);
    put_places({cell.places, place_count(cell)}, out);
    for (size_t number = 0; number < cell.fork_count; ++number) put_fork(cell.forks[number], number, out);
  }
  put(uint16_t{0}, out);  // For the last peek.
  bytes_ = out;
}

KESTREL_HOT_PATH std::span<Cell> PackedCells::unpack(Arena& arena) const {
  const std::span cells{arena.take<Cell>(count_), count_};
  const uint8_t* at = bytes_.data();
  for (Cell& cell : cells) {
    take(cell, at);
    cell.places = take_places(place_count(cell), at, arena);
    cell.forks = take_forks(cell.fork_count, at, arena);
  }
  return cells;
}

}  // namespace kestrel::overlay
