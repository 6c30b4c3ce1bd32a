#include "web/vector_tile.h"

#include <protozero/pbf_writer.hpp>

namespace kestrel::web {
namespace {

// The format's field numbers.
constexpr protozero::pbf_tag_type kTileLayer = 3;
constexpr protozero::pbf_tag_type kLayerName = 1;
constexpr protozero::pbf_tag_type kLayerFeature = 2;
constexpr protozero::pbf_tag_type kLayerKey = 3;
constexpr protozero::pbf_tag_type kLayerValue = 4;
constexpr protozero::pbf_tag_type kLayerExtent = 5;
constexpr protozero::pbf_tag_type kLayerVersion = 15;
constexpr protozero::pbf_tag_type kFeatureTags = 2;
constexpr protozero::pbf_tag_type kFeatureType = 3;
constexpr protozero::pbf_tag_type kFeatureGeometry = 4;
constexpr protozero::pbf_tag_type kValueString = 1;
constexpr protozero::pbf_tag_type kValueDouble = 3;
constexpr protozero::pbf_tag_type kValueInteger = 6;

constexpr uint32_t kVersion = 2;
constexpr int32_t kLineString = 2;
// A command is its number, plus kOnce for each point that follows it.
constexpr uint32_t kMoveTo = 1;
constexpr uint32_t kLineTo = 2;
constexpr uint32_t kOnce = 1 << 3;

template <typename T>
uint32_t number_in(std::map<T, uint32_t>& table, const T& item) {
  return table.try_emplace(item, table.size()).first->second;
}

template <typename T>
std::vector<T> by_number(const std::map<T, uint32_t>& table) {
  std::vector<T> items(table.size());
  for (const auto& [item, number] : table) items[number] = item;
  return items;
}

void write_value(protozero::pbf_writer& layer, const Property::Value& value) {
  protozero::pbf_writer out{layer, kLayerValue};
  if (const auto* integer = std::get_if<int64_t>(&value)) out.add_sint64(kValueInteger, *integer);
  if (const auto* real = std::get_if<double>(&value)) out.add_double(kValueDouble, *real);
  if (const auto* text = std::get_if<std::string_view>(&value))
    out.add_string(kValueString, text->data(), text->size());
}

}  // namespace

void Lines::add_edge(Dot from, Dot to) {
  if (from == to) return;
  if (commands_.empty() || from != pen_) {
    commands_.push_back(kMoveTo + kOnce);
    move_pen(from);
    line_command_ = commands_.size();
    commands_.push_back(kLineTo);
  }
  commands_[line_command_] += kOnce;
  move_pen(to);
}

void Lines::move_pen(Dot to) {
  commands_.push_back(protozero::encode_zigzag32(to.x - pen_.x));
  commands_.push_back(protozero::encode_zigzag32(to.y - pen_.y));
  pen_ = to;
}

void VectorTile::add(const Lines& lines, std::span<const Property> properties) {
  if (lines.commands().empty()) return;
  std::vector<uint32_t> tags;
  for (const Property& property : properties) {
    tags.push_back(number_in(keys_, property.key));
    tags.push_back(number_in(values_, property.value));
  }
  protozero::pbf_writer layer{features_};
  protozero::pbf_writer feature{layer, kLayerFeature};
  feature.add_packed_uint32(kFeatureTags, tags.begin(), tags.end());
  feature.add_enum(kFeatureType, kLineString);
  feature.add_packed_uint32(kFeatureGeometry, lines.commands().begin(), lines.commands().end());
}

std::string VectorTile::finish(std::string_view layer_name, uint32_t extent) const {
  std::string layer_bytes = features_;
  protozero::pbf_writer layer{layer_bytes};
  layer.add_uint32(kLayerVersion, kVersion);
  layer.add_string(kLayerName, layer_name.data(), layer_name.size());
  layer.add_uint32(kLayerExtent, extent);
  for (const std::string_view key : by_number(keys_)) layer.add_string(kLayerKey, key.data(), key.size());
  for (const Property::Value& value : by_number(values_)) write_value(layer, value);

  std::string tile;
  protozero::pbf_writer{tile}.add_message(kTileLayer, layer_bytes);
  return tile;
}

}  // namespace kestrel::web
