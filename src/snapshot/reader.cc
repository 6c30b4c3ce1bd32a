#include "snapshot/reader.h"

#include "snapshot/format.h"

namespace kestrel::snapshot {

Reader::Reader(map::Map map, std::vector<std::string> urls, const net::Credentials& credentials)
    : map_(std::move(map)),
      thread_("snapshots", credentials),
      feed_(thread_.loop(), {.source_urls = std::move(urls)}) {}

Reader::~Reader() { thread_.stop(); }

Result<SnapshotPtr> Reader::find(SnapshotId id) const {
  return feed_.find(id).and_then(
      [this](const SnapshotPtr& found) { return check_map(found->manifest, map_.id()).map([&] { return found; }); });
}

Result<IdVector<SegmentId, map::Speed>> Reader::all_speeds(SnapshotId id) const {
  const Result<SnapshotPtr> snapshot = find(id);
  if (!snapshot) return error_of(snapshot);
  IdVector<SegmentId, map::Speed> all;
  all.reserve(map_.segments().size());
  for (const RegionId region : map_.regions()) {
    const Result<std::vector<map::Speed>> speeds = feed_.speeds(map_, **snapshot, region);
    if (!speeds) return error_of(speeds);
    all.insert(all.end(), speeds->begin(), speeds->end());
  }
  return all;
}

}  // namespace kestrel::snapshot
