// Typed indexes, and arrays that only the right type can index.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <span>
#include <vector>

namespace kestrel {

// A 32-bit index of one kind. A default-made id names nothing.
template <typename Tag>
struct Id {
  static constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();

  constexpr Id() = default;
  constexpr explicit Id(size_t index) : value(static_cast<uint32_t>(index)) {}

  constexpr bool valid() const { return value != kNone; }
  constexpr Id next() const { return Id{value + 1}; }
  constexpr auto operator<=>(const Id&) const = default;

  uint32_t value = kNone;
};

// The ids from `first` up to, but not including, `last`.
template <typename I>
struct IdRange {
  struct Iterator {
    constexpr I operator*() const { return at; }
    constexpr Iterator& operator++() { return at = at.next(), *this; }
    constexpr bool operator==(const Iterator&) const = default;
    I at;
  };

  constexpr Iterator begin() const { return {first}; }
  constexpr Iterator end() const { return {last}; }
  constexpr uint32_t size() const { return last.value - first.value; }
  constexpr bool empty() const { return first == last; }
  constexpr bool contains(I id) const { return id.value - first.value < size(); }
  // How far into the range `id` lies.
  constexpr uint32_t index_of(I id) const { return id.value - first.value; }
  constexpr I operator[](size_t index) const { return I{first.value + index}; }

  I first{0};
  I last{0};
};

template <typename I, typename T>
struct IdSpan : std::span<T> {
  IdSpan() = default;
  IdSpan(std::span<T> all) : std::span<T>(all) {}

  T& operator[](I id) const { return this->data()[id.value]; }
  IdRange<I> ids() const { return {I{0}, I{this->size()}}; }
};

template <typename I, typename T>
struct IdVector : std::vector<T> {
  using std::vector<T>::vector;

  T& operator[](I id) { return this->data()[id.value]; }
  const T& operator[](I id) const { return this->data()[id.value]; }
  IdRange<I> ids() const { return {I{0}, I{this->size()}}; }
  I add(T item) {
    this->push_back(std::move(item));
    return I{this->size() - 1};
  }
};

using JunctionId = Id<struct JunctionTag>;
using RoadId = Id<struct RoadTag>;
using SegmentId = Id<struct SegmentTag>;
using CellId = Id<struct CellTag>;
using RegionId = Id<struct RegionTag>;

// Rises with every snapshot, stays below 2^53 and is never a measure of age. 0 names none.
using SnapshotId = uint64_t;

}  // namespace kestrel

template <typename Tag>
struct std::hash<kestrel::Id<Tag>> {
  size_t operator()(kestrel::Id<Tag> id) const { return id.value; }
};

template <typename Tag>
struct fmt::formatter<kestrel::Id<Tag>> : fmt::formatter<uint32_t> {
  auto format(kestrel::Id<Tag> id, format_context& out) const { return formatter<uint32_t>::format(id.value, out); }
};
