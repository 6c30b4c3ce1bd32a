// Lists of plain rows as blobs. All rows' first bytes come first, and so on, which compresses well.
#pragma once

#include <span>

#include "snapshot/packed_bytes.h"

namespace kestrel::snapshot {

inline auto week_misfit() { return error(Code::kDataLoss, "a week's blobs do not fit its region"); }

// Calls move(row, column) for every byte. Columns lie far apart, so it takes a block of rows at a time.
template <typename T>
void for_each_byte(size_t rows, const auto& move) {
  constexpr size_t kRowsInBlock = 512;
  for (size_t first = 0; first < rows; first += kRowsInBlock) {
    const size_t end = std::min(first + kRowsInBlock, rows);
    for (size_t column = 0; column < sizeof(T); ++column) {
      for (size_t row = first; row < end; ++row) move(row, column);
    }
  }
}

template <typename T>
std::string pack_columns(std::string_view magic, std::span<const T> rows) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(rows.data());
  std::vector<uint8_t> columns(rows.size_bytes());
  for_each_byte<T>(rows.size(), [=, to = columns.data()](size_t row, size_t column) {
    to[column * rows.size() + row] = bytes[row * sizeof(T) + column];
  });
  return pack_bytes(magic, columns);
}

template <typename T>
void fill_rows(std::span<const uint8_t> columns, std::span<T> rows) {
  auto* const bytes = reinterpret_cast<uint8_t*>(rows.data());
  for_each_byte<T>(rows.size(), [=](size_t row, size_t column) {
    bytes[row * sizeof(T) + column] = columns[column * rows.size() + row];
  });
}

// Fails unless the blob has just as many rows.
template <typename T>
Result<> unpack_columns(std::string_view magic, std::string_view blob, std::span<T> rows) {
  return unpack_bytes(magic, blob, rows.size_bytes()).map([&](const auto& bytes) { fill_rows(bytes, rows); });
}

// Takes as many as it has.
template <typename T>
Result<> unpack_columns(std::string_view magic, std::string_view blob, std::vector<T>& rows) {
  const Result<std::vector<uint8_t>> bytes = unpack_bytes(magic, blob);
  if (!bytes) return error_of(bytes);
  if (bytes->size() % sizeof(T) != 0) return week_misfit();
  rows.resize(bytes->size() / sizeof(T));
  fill_rows(*bytes, std::span{rows});
  return {};
}

// A long list is cut into blobs of `most` rows.
constexpr size_t blobs_for(size_t rows, size_t most) { return (rows + most - 1) / most; }
auto rows_in_blob(auto& rows, size_t blob, size_t most) {
  return std::span{rows}.subspan(blob * most, std::min(most, rows.size() - blob * most));
}

}  // namespace kestrel::snapshot
