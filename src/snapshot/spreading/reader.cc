#include "snapshot/spreading/reader.h"

#include "snapshot/weights/metric_recipe.h"

namespace kestrel::snapshot {

Result<WholeSnapshot> WholeSnapshot::under(const MetricId& metric) const {
  return conditions_under(metric, *this, snapshot->manifest, blobs).map([this](Conditions conditions) {
    return WholeSnapshot{std::move(conditions), snapshot, blobs};
  });
}

Reader::Reader(MapSource maps, std::vector<std::string> urls, const net::Credentials& credentials)
    : maps_(std::move(maps)),
      thread_("snapshots", credentials),
      feed_(thread_.loop(), {.source_urls = std::move(urls)}) {}

Reader::~Reader() { thread_.stop(); }

Result<SnapshotId> Reader::newest_id() const {
  const Result<pb::SnapshotIds> kept = kept_ids();
  if (kept && !kept->may_lack_some()) return kept->ids().empty() ? 0 : *kept->ids().rbegin();
  return find(0).and_then([](const SnapshotPtr& last) -> Result<SnapshotId> {
    return error(Code::kUnavailable,
                 "the node cannot reach a majority of ingest nodes, or the store is stopped, so there may be a newer "
                 "snapshot than its last; for that one, run `kestrel snapshot export {}`",
                 last->id());
  });
}

Result<WholeSnapshot> Reader::read(SnapshotId id) const {
  const Result<SnapshotPtr> snapshot = find(id);
  if (!snapshot) return error_of(snapshot);
  const std::string& map_id = (*snapshot)->manifest.map();
  const Result<map::Map> map = maps_(map_id);
  if (!map)
    return error(map.error().code, "snapshot {} is of map {}: {}", (*snapshot)->id(), map_id, map.error().message);

  WholeSnapshot whole{{*map}, *snapshot, [this](store::BlobHash hash) { return feed_.blob(hash); }};
  whole.speeds.reserve(map->segments().size());
  whole.waits.reserve(map->segments().size());
  for (const RegionId region : map->regions()) {
    const Result<RegionSpeeds> own = feed_.speeds(*map, **snapshot, region);
    if (!own) return error_of(own);
    const auto barriers = feed_.barriers(*map, **snapshot, region);
    if (!barriers) return error_of(barriers);
    whole.speeds.insert(whole.speeds.end(), own->speeds.begin(), own->speeds.end());
    whole.waits.insert(whole.waits.end(), own->waits.begin(), own->waits.end());
    whole.waits.resize(whole.speeds.size());
    whole.barriers.set(region, *barriers);
  }
  return whole;
}

}  // namespace kestrel::snapshot
