#include "ingest/imports.h"

#include <gtest/gtest.h>

#include "ingest/history/week_offer.h"
#include "snapshot/week/week_methods.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

const map::Map& map_of(const pb::Manifest& manifest) {
  return manifest.map() == SimulatedCluster::map().id() ? SimulatedCluster::map() : SimulatedCluster::next_map();
}

}  // namespace

bool offer_import(SimulatedCluster& cluster, simulation::Machine& node, const pb::Manifest& newest, uint32_t mark) {
  const map::Map& map = map_of(newest);
  for (const RegionId region : map.regions()) {
    history::Lesson lesson{.source = {mark, {mark}}};
    for (uint32_t index = 0; index < map.region(region).segments.size(); ++index)
      lesson.roads.push_back({index, {2}, 2});
    const history::Source source{mark % 2 == 1 ? history::kVendorsSlot : history::Slot{mark}, {mark}};
    pb::WeekOffer offer;
    offer.set_map(map.id());
    offer.set_region(region.value);
    snapshot::Blobs blobs;
    *offer.mutable_week() = offer_of(WeekTable::of_files({source}, history::Table::of(map, region, lesson)), false,
                                     newest.seals(static_cast<int>(region.value)).week(), blobs);
    for (const auto& [hash, blob] : blobs) {
      pb::PutWeekBlobRequest put;
      put.set_blob(*blob);
      if (!cluster.call(node, snapshot::kPutWeekBlob, put)) return false;
    }
    if (!cluster.call(node, snapshot::kOfferWeek, offer)) return false;
  }
  return true;
}

snapshot::BlobSource blobs_on_disks(SimulatedCluster& cluster) {
  return [&cluster](store::BlobHash hash) -> Result<store::Bytes> {
    const std::string name = fmt::format("{:016x}", hash);
    for (simulation::FaultyDisk& disk : cluster.disks) {
      if (disk.contents().files.contains(name)) return disk.contents().files.at(name);
    }
    return error(Code::kNotFound, "no disk has the blob {}", name);
  };
}

std::set<uint32_t> imports_in(const pb::Manifest& manifest, const snapshot::BlobSource& blobs) {
  const map::Map& map = map_of(manifest);
  std::map<uint32_t, std::set<RegionId>> learners;
  for (const RegionId region : map.regions()) {
    const auto week = WeekTables::load(map, region, manifest.seals(static_cast<int>(region.value)).week(), blobs);
    if (!week) {
      ADD_FAILURE() << week.error().message;
      return {};
    }
    for (const WeekTable& table : week->tables) {
      for (const history::Source& source : table.sources) {
        if (!source.is_live() && !table.sums.empty()) learners[source.marks.front()].insert(region);
      }
    }
  }
  std::set<uint32_t> marks;
  for (const auto& [mark, regions] : learners) {
    if (regions.size() == map.regions().size()) marks.insert(mark);
  }
  return marks;
}

}  // namespace kestrel::ingest
