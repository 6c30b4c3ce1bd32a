#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/square.h"

namespace kestrel::traffic {

// A map from the squares of one part of the Earth, in which a fix finds its square with no search. It takes four bytes
// for each square between a row's first and last. Items are in the order of their adding, and move as in a vector.
template <typename T>
class BySquare {
 public:
  using Item = std::pair<Square, T>;

  T& operator[](Square square) {
    const uint32_t number = number_of(square);
    return number != 0 ? items_[number - 1].second : add(square);
  }
  const T* find(Square square) const {
    const uint32_t number = number_of(square);
    return number != 0 ? &items_[number - 1].second : nullptr;
  }
  bool contains(Square square) const { return number_of(square) != 0; }

  auto begin() { return items_.begin(); }
  auto end() { return items_.end(); }
  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }

  void erase_if(auto is_unwanted) {
    if (std::erase_if(items_, [&](const Item& item) { return is_unwanted(item.second); }) != 0) renumber();
  }
  void clear() {
    items_.clear();
    renumber();
  }

  // The order of adding would tell where a driver went next.
  void serialize(auto& serializer) {
    std::ranges::sort(items_, {}, &Item::first);
    serializer(items_);
    renumber();
  }

 private:
  // An array that grows at either end.
  template <typename Cell>
  struct Strip {
    const Cell* find(int32_t at) const {
      const auto offset = static_cast<uint32_t>(at - first);
      return offset < cells.size() ? &cells[offset] : nullptr;
    }
    Cell& reach(int32_t at) {
      if (cells.empty()) first = at;
      if (at < first) cells.insert(cells.begin(), std::exchange(first, at) - at, Cell{});
      cells.resize(std::max<size_t>(cells.size(), at - first + 1));
      return cells[at - first];
    }

    int32_t first = 0;
    std::vector<Cell> cells;
  };

  uint32_t number_of(Square square) const {
    const Strip<uint32_t>* const row = numbers_.find(square.row());
    const uint32_t* const number = row != nullptr ? row->find(square.column()) : nullptr;
    return number != nullptr ? *number : 0;
  }
  [[gnu::noinline]] T& add(Square square) {
    numbers_.reach(square.row()).reach(square.column()) = items_.size() + 1;
    return items_.emplace_back(square, T{}).second;
  }
  void renumber() {
    for (Strip<uint32_t>& row : numbers_.cells) std::ranges::fill(row.cells, 0);
    for (uint32_t number = 0; const auto& [square, value] : items_)
      numbers_.reach(square.row()).reach(square.column()) = ++number;
  }

  std::vector<Item> items_;
  // By row and column: 0, or one more than the item's index.
  Strip<Strip<uint32_t>> numbers_;
};

}  // namespace kestrel::traffic
