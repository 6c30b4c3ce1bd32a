#include "snapshot/map_history.h"

namespace kestrel::snapshot {
namespace {

bool has_switched(const pb::Manifest& manifest) { return !manifest.maps().first().empty(); }

void keep_later(pb::MapChoice& held, const pb::MapChoice& other) {
  if (std::tuple{other.version(), other.map()} > std::tuple{held.version(), held.map()}) held = other;
}

}  // namespace

MapKey stored_key(const pb::Manifest& manifest, std::string_view map_id) {
  const std::string& first = has_switched(manifest) ? manifest.maps().first() : manifest.map();
  return map_id == first ? store::kFirstMap : key_of_map(map_id);
}

RegionId orders_region(const pb::Manifest& manifest) {
  return RegionId(has_switched(manifest) ? manifest.maps().first_regions() : manifest.seals_size());
}

std::string_view next_map(const pb::Manifest& manifest) {
  const std::string& wanted = manifest.maps().order().wanted().map();
  return wanted == manifest.map() ? std::string_view{} : wanted;
}

void enter_map_order(pb::Manifest& manifest, const pb::MapOrder& order) {
  pb::MapOrder& held = *manifest.mutable_maps()->mutable_order();
  keep_later(*held.mutable_staged(), order.staged());
  keep_later(*held.mutable_wanted(), order.wanted());
}

pb::Manifest switched_to(pb::Manifest manifest, const std::string& map_id, size_t region_count) {
  pb::MapHistory& maps = *manifest.mutable_maps();
  if (!has_switched(manifest)) {
    maps.set_first(manifest.map());
    maps.set_first_regions(manifest.seals_size());
  }
  maps.set_previous(manifest.map());
  maps.set_switched_at(manifest.id());
  manifest.set_map(map_id);
  manifest.clear_seals();
  for (size_t region = 0; region < region_count; ++region) manifest.add_seals();
  return manifest;
}

}  // namespace kestrel::snapshot
