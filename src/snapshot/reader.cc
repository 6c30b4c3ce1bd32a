#include "snapshot/reader.h"

namespace kestrel::snapshot {

Reader::Reader(MapSource maps, std::vector<std::string> urls, const net::Credentials& credentials)
    : maps_(std::move(maps)),
      thread_("snapshots", credentials),
      feed_(thread_.loop(), {.source_urls = std::move(urls)}) {}

Reader::~Reader() { thread_.stop(); }

Result<WholeSnapshot> Reader::read(SnapshotId id) const {
  const Result<SnapshotPtr> snapshot = find(id);
  if (!snapshot) return error_of(snapshot);
  const std::string& map_id = (*snapshot)->manifest.map();
  const Result<map::Map> map = maps_(map_id);
  if (!map)
    return error(map.error().code, "snapshot {} is of map {}: {}", (*snapshot)->id(), map_id, map.error().message);

  WholeSnapshot whole{*snapshot, *map};
  whole.speeds.reserve(map->segments().size());
  for (const RegionId region : map->regions()) {
    const Result<std::vector<map::Speed>> speeds = feed_.speeds(*map, **snapshot, region);
    if (!speeds) return error_of(speeds);
    whole.speeds.insert(whole.speeds.end(), speeds->begin(), speeds->end());
  }
  return whole;
}

}  // namespace kestrel::snapshot
