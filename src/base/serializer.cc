#include "base/serializer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace kestrel {
namespace {

constexpr size_t kPieceBytes = size_t{1} << 20;
constexpr size_t kPartBytes = size_t{8} << 20;

// Each piece is stored as this, and then its columns of bytes.
struct Header {
  uint32_t width = 0;
  uint32_t rows = 0;
};

constexpr size_t kSquare = sizeof(uint64_t);

// Each row of the square is a word. Its quarters change places, then their quarters, and then single bytes.
void transpose_square(const uint8_t* from, size_t from_step, uint8_t* to, size_t to_step) {
  static_assert(std::endian::native == std::endian::little);
  std::array<uint64_t, kSquare> words;
#pragma GCC unroll 8
  for (size_t row = 0; row < kSquare; ++row) std::memcpy(&words[row], from + row * from_step, kSquare);
  const auto swap = [&](size_t apart, uint64_t mask) {
#pragma GCC unroll 8
    for (size_t row = 0; row < kSquare; ++row) {
      if ((row & apart) != 0) continue;
      const uint64_t differing = ((words[row] >> 8 * apart) ^ words[row + apart]) & mask;
      words[row] ^= differing << 8 * apart;
      words[row + apart] ^= differing;
    }
  };
  swap(4, 0x0000'0000'ffff'ffff);
  swap(2, 0x0000'ffff'0000'ffff);
  swap(1, 0x00ff'00ff'00ff'00ff);
#pragma GCC unroll 8
  for (size_t row = 0; row < kSquare; ++row) std::memcpy(to + row * to_step, &words[row], kSquare);
}

void copy_spaced(const uint8_t* from, size_t from_step, uint8_t* to, size_t to_step, size_t count) {
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) to[index * to_step] = from[index * from_step];
}

// In tiles that stay in the cache.
[[gnu::flatten]] void transpose(const uint8_t* from, size_t rows, size_t columns, uint8_t* to) {
  constexpr size_t kTile = 64;
  if (rows < kSquare) {
    for (size_t row = 0; row < rows; ++row) copy_spaced(from + row * columns, 1, to + row, rows, columns);
    return;
  }
  if (columns < kSquare) {
    for (size_t column = 0; column < columns; ++column)
      copy_spaced(from + column, columns, to + column * rows, 1, rows);
    return;
  }
  for (size_t top = 0; top < rows; top += kTile) {
    for (size_t left = 0; left < columns; left += kTile) {
      const size_t bottom = std::min(top + kTile, rows);
      const size_t right = std::min(left + kTile, columns);
      const size_t squares_bottom = bottom / kSquare * kSquare;
      const size_t squares_right = right / kSquare * kSquare;
      for (size_t column = left; column < squares_right; column += kSquare) {
        for (size_t row = top; row < squares_bottom; row += kSquare)
          transpose_square(from + row * columns + column, columns, to + column * rows + row, rows);
      }
      for (size_t column = left; column < right; ++column) {
        for (size_t row = column < squares_right ? squares_bottom : top; row < bottom; ++row)
          to[column * rows + row] = from[row * columns + column];
      }
    }
  }
}

}  // namespace

Serializer Serializer::loading(std::span<const uint8_t> bytes) {
  Serializer serializer{Mode::kLoading};
  serializer.add_part(bytes);
  return serializer;
}

void Serializer::add_part(std::span<const uint8_t> bytes) {
  for (Header header; bytes.size() >= sizeof header;) {
    std::memcpy(&header, bytes.data(), sizeof header);
    const size_t size = size_t{header.width} * header.rows;
    if (size == 0 || size > bytes.size() - sizeof header || header.width > kPieceBytes) break;
    table_of(header.width).pieces.push_back(pieces_.size());
    pieces_.push_back({header.width, std::vector<uint8_t>(size)});
    transpose(bytes.data() + sizeof header, header.width, header.rows, pieces_.back().rows.data());
    loadable_ += size;
    bytes = bytes.subspan(sizeof header + size);
  }
  has_run_out_ |= !bytes.empty();
}

std::vector<std::span<const Serializer::Piece>> Serializer::pieces_by_part() const {
  std::vector<std::span<const Piece>> parts;
  for (size_t first = 0, end = 0; first < pieces_.size(); first = end) {
    for (size_t size = 0; end < pieces_.size() && size < kPartBytes;) size += pieces_[end++].rows.size();
    parts.push_back(std::span{pieces_}.subspan(first, end - first));
  }
  return parts;
}

std::vector<uint8_t> Serializer::part(size_t index) const {
  const std::span<const Piece> pieces = pieces_by_part().at(index);
  size_t size = 0;
  for (const Piece& piece : pieces) size += sizeof(Header) + piece.rows.size();
  std::vector<uint8_t> bytes(size);
  for (uint8_t* next = bytes.data(); const Piece& piece : pieces) {
    const Header header{piece.width, static_cast<uint32_t>(piece.rows.size() / piece.width)};
    std::memcpy(next, &header, sizeof header);
    transpose(piece.rows.data(), header.rows, header.width, next + sizeof header);
    next += sizeof header + piece.rows.size();
  }
  return bytes;
}

std::vector<uint8_t> Serializer::bytes() const {
  std::vector<uint8_t> bytes;
  for (size_t index = 0; index < parts(); ++index) {
    const std::vector<uint8_t> more = part(index);
    bytes.insert(bytes.end(), more.begin(), more.end());
  }
  return bytes;
}

bool Serializer::has_loaded_all() const { return !has_run_out_ && size_ == loadable_; }

Serializer::Table& Serializer::table_of(size_t width) {
  if (width >= tables_.size()) tables_.resize(width + 1);
  return tables_[width];
}

void Serializer::copy(std::span<uint8_t> bytes, size_t width) {
  is_loading() ? load(bytes, width) : save(bytes, width);
}

void Serializer::save(std::span<const uint8_t> bytes, size_t width) {
  Table& table = table_of(width);
  while (!bytes.empty()) {
    if (table.pieces.empty() || pieces_[table.pieces.back()].rows.size() + width > kPieceBytes) {
      pieces_.push_back({static_cast<uint32_t>(width)});
      // Most tables are small, but one that has filled a piece will probably fill the next.
      if (!table.pieces.empty()) pieces_.back().rows.reserve(kPieceBytes);
      table.pieces.push_back(pieces_.size() - 1);
    }
    std::vector<uint8_t>& rows = pieces_[table.pieces.back()].rows;
    const size_t room = kPieceBytes - rows.size();
    const std::span taken = bytes.size() <= room ? bytes : bytes.first(room - room % width);
    rows.insert(rows.end(), taken.begin(), taken.end());
    bytes = bytes.subspan(taken.size());
  }
}

// Each piece is freed once it has been loaded, so that the state is not in memory twice.
void Serializer::load(std::span<uint8_t> bytes, size_t width) {
  Table& table = table_of(width);
  while (!bytes.empty() && table.pieces_loaded < table.pieces.size()) {
    std::vector<uint8_t>& rows = pieces_[table.pieces[table.pieces_loaded]].rows;
    const size_t size = std::min(bytes.size(), rows.size() - table.bytes_loaded);
    std::memcpy(bytes.data(), rows.data() + table.bytes_loaded, size);
    bytes = bytes.subspan(size);
    table.bytes_loaded += size;
    if (table.bytes_loaded < rows.size()) break;
    rows = std::vector<uint8_t>{};
    table.bytes_loaded = 0;
    ++table.pieces_loaded;
  }
  has_run_out_ |= !bytes.empty();
}

size_t Serializer::count(size_t items) {
  auto stored = static_cast<uint32_t>(items);
  copy(&stored, sizeof stored, 1);
  has_run_out_ |= is_loading() && stored > loadable_;
  return has_run_out_ ? 0 : stored;
}

}  // namespace kestrel
