#include "web/live_speeds.h"

namespace kestrel::web {

LiveSpeeds::LiveSpeeds(const map::Map& map, const std::string& node_url, const net::Credentials& credentials)
    : map_(map),
      thread_("web-speeds", credentials),
      feed_(thread_.loop(), {.source_urls = {node_url}}),
      snapshot_(feed_.find(0).value_or(nullptr)),
      regions_(map.regions().size()) {}

void LiveSpeeds::advance() {
  snapshot::SnapshotPtr newest = feed_.newest();
  if (newest == nullptr || newest == snapshot_) return;
  snapshot_ = std::move(newest);
  for (Region& region : regions_) region.asked = false;
}

std::optional<map::Speed> LiveSpeeds::of(SegmentId id) {
  const RegionId region = map_.region_of(id);
  if (!regions_[region].asked && snapshot_ != nullptr) fetch(region);
  const std::vector<map::Speed>& speeds = regions_[region].speeds.values().speeds;
  if (speeds.empty()) return std::nullopt;
  return speeds[map_.region(region).segments.index_of(id)];
}

void LiveSpeeds::fetch(RegionId id) {
  Region& region = regions_[id];
  region.asked = true;
  if (snapshot_->manifest.map() != map_.id()) return;
  if (!feed_.update(map_, *snapshot_, id, region.speeds)) region.speeds = {};
}

}  // namespace kestrel::web
