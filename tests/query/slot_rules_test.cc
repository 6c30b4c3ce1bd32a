// Which timed rules the slot that is under way has.
#include "query/ruled_town.h"
#include "snapshot/format.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::query {
namespace {

TEST(SlotRules, ARoadThatHasOpenedIsOpenForTheRestOfItsSlot) {
  const test::TempDir folder;
  std::ofstream{folder / "street.osm"} << R"xml(<osm version="0.6">
    <node id="1" lon="10" lat="48"/><node id="2" lon="10.01" lat="48"/>
    <way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="residential"/>
      <tag k="motor_vehicle:conditional" v="no @ (07:30-08:15)"/></way></osm>)xml";
  const map::Map map = test::make_map(import::read_osm(folder / "street.osm", {}, {.time_zone = "UTC"}).network);
  const MetricId metric = *MetricId::parse("2027-01-11T08:00Z");
  const auto closed_and_key = [&](FeatureLevel level, Duration sealed) {
    snapshot::pb::Manifest manifest;
    manifest.set_version(snapshot::manifest_version(level));
    manifest.add_seals()->set_made_unix_ms(metric.slot->start_unix_ms + to_ms(sealed));
    const map::MapBarriers none;
    const snapshot::BlobSource no_blobs;
    const snapshot::MetricRecipe recipe{map, manifest, none, no_blobs, metric};
    return std::pair{!value_or_fail(recipe.barred(RegionId{0})).closed.empty(),
                     snapshot::metric_key(manifest, RegionId{0}, metric)};
  };
  for (const Duration sealed : {-60min, 0min, 14min, 30min}) EXPECT_TRUE(closed_and_key(4, sealed).first);
  for (const Duration sealed : {15min, 29min}) EXPECT_FALSE(closed_and_key(4, sealed).first);
  EXPECT_NE(closed_and_key(4, 14min).second, closed_and_key(4, 15min).second);
  EXPECT_TRUE(closed_and_key(3, 15min).first) << "nodes of 0.11.0 answer from that snapshot too";
}

}  // namespace
}  // namespace kestrel::query
