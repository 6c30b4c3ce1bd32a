// Writing Mapbox Vector Tiles (version 2) of lines.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace kestrel::web {

// A place on a tile's grid.
struct Dot {
  bool operator==(const Dot&) const = default;

  int16_t x = 0;
  int16_t y = 0;
};

// One feature's geometry.
class Lines {
 public:
  // An edge that starts where the last one ended continues its line.
  void add_edge(Dot from, Dot to);
  std::span<const uint32_t> commands() const { return commands_; }

 private:
  void move_pen(Dot to);

  std::vector<uint32_t> commands_;
  size_t line_command_ = 0;
  Dot pen_;
};

struct Property {
  using Value = std::variant<int64_t, double, std::string_view>;

  std::string_view key;
  Value value;
};

// A tile of one layer. Borrows the text of properties until it is finished.
class VectorTile {
 public:
  // Lines that have no edge are left out.
  void add(const Lines& lines, std::span<const Property> properties);
  std::string finish(std::string_view layer_name, uint32_t extent) const;

 private:
  std::string features_;
  std::map<std::string_view, uint32_t> keys_;
  std::map<Property::Value, uint32_t> values_;
};

}  // namespace kestrel::web
