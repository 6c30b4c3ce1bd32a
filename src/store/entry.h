#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/coverage.h"

namespace kestrel::store {

// One region's share of a batch. The store does not look inside.
struct Part {
  RegionId region;
  std::string_view bytes;
};

// A batch in the form that is stored and copied, so that it is whole or absent everywhere.
class Entry {
 public:
  static constexpr size_t kMaxBytes = size_t{32} << 20;
  static constexpr size_t kMaxRegions = size_t{1} << 16;

  // Copies the parts, which may come in any order, at most one for each region.
  explicit Entry(std::span<const Part> parts, MapKey map = kFirstMap);
  static Result<Entry> parse(std::string bytes);
  const std::string& bytes() const { return bytes_; }

  // Its place in the log, and that of the entry before it. No acknowledged entry lies between the two.
  Position position() const;
  Position previous() const;
  void place(Position position, Position previous);

  // The map whose regions the parts are of.
  MapKey map() const;
  // Ordered by region.
  size_t part_count() const;
  Part part(size_t index) const;
  std::optional<std::string_view> find(RegionId region) const;

 private:
  Entry() = default;

  std::string bytes_;
};

using EntryPtr = std::shared_ptr<const Entry>;

}  // namespace kestrel::store
