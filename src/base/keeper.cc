#include "base/keeper.h"

#include <algorithm>
#include <cstring>

namespace kestrel {
namespace {

// Each table is stored as this, and then its columns of bytes.
struct Header {
  uint32_t width = 0;
  uint32_t rows = 0;
};

// In tiles that stay in the cache.
void transpose(const uint8_t* from, size_t rows, size_t columns, uint8_t* to) {
  constexpr size_t kTile = 64;
  for (size_t top = 0; top < rows; top += kTile) {
    for (size_t left = 0; left < columns; left += kTile) {
      for (size_t column = left; column < std::min(left + kTile, columns); ++column) {
        for (size_t row = top; row < std::min(top + kTile, rows); ++row)
          to[column * rows + row] = from[row * columns + column];
      }
    }
  }
}

}  // namespace

Keeper Keeper::loading(std::span<const uint8_t> bytes) {
  Keeper keeper{Mode::kLoading};
  for (Header header; bytes.size() >= sizeof header;) {
    std::memcpy(&header, bytes.data(), sizeof header);
    const size_t size = size_t{header.width} * header.rows;
    if (size > bytes.size() - sizeof header) break;
    std::vector<uint8_t>& rows = keeper.tables_[header.width].rows;
    rows.resize(size);
    transpose(bytes.data() + sizeof header, header.width, header.rows, rows.data());
    keeper.loadable_ += size;
    bytes = bytes.subspan(sizeof header + size);
  }
  keeper.has_run_out_ = !bytes.empty();
  return keeper;
}

std::vector<uint8_t> Keeper::bytes() const {
  std::vector<uint8_t> bytes(size_ + tables_.size() * sizeof(Header));
  uint8_t* next = bytes.data();
  for (const auto& [width, table] : tables_) {
    const Header header{width, static_cast<uint32_t>(table.rows.size() / width)};
    std::memcpy(next, &header, sizeof header);
    transpose(table.rows.data(), header.rows, width, next + sizeof header);
    next += sizeof header + table.rows.size();
  }
  return bytes;
}

bool Keeper::has_loaded_all() const { return !has_run_out_ && size_ == loadable_; }

void Keeper::copy(std::span<uint8_t> bytes, size_t width) {
  Table& table = tables_[width];
  if (mode_ == Mode::kSaving) {
    table.rows.insert(table.rows.end(), bytes.begin(), bytes.end());
  } else if (bytes.size() <= table.rows.size() - table.loaded) {
    std::memcpy(bytes.data(), &table.rows[table.loaded], bytes.size());
    table.loaded += bytes.size();
  } else {
    has_run_out_ = true;
  }
}

size_t Keeper::count(size_t items) {
  auto stored = static_cast<uint32_t>(items);
  copy(&stored, sizeof stored, 1);
  has_run_out_ |= is_loading() && stored > loadable_;
  return has_run_out_ ? 0 : stored;
}

}  // namespace kestrel
