#include "snapshot/format.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "base/random.h"
#include "snapshot/archive/export.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "support/town.h"

namespace kestrel::snapshot {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr RegionId kFirst{0};

TEST(Format, EverySpeedComesBack) {
  const map::Map map = test::random_map(1);
  Random random{1};
  for (const RegionId region : map.regions()) {
    std::vector<map::Speed> speeds(map.region(region).segments.size());
    for (map::Speed& speed : speeds) speed.code = random.below(256);
    EXPECT_EQ(decode_speeds(map, region, encode_speeds(map, region, speeds)).value().speeds, speeds);
    std::vector<map::Wait> waits(speeds.size());
    for (map::Wait& wait : waits) wait.seconds = random.below(128);
    const RegionSpeeds both = decode_speeds(map, region, encode_speeds(map, region, speeds, waits)).value();
    EXPECT_EQ(both.speeds, speeds);
    EXPECT_EQ(both.waits, waits);
  }
}

TEST(Format, RefusesBlobsOfAnotherKindOrSize) {
  const test::Town town{"A-B-C"};
  const std::string evidence = encode_evidence(std::vector<uint8_t>{1, 2, 3, 4});
  EXPECT_THAT(decode_evidence(town.map(), kFirst, evidence).value(), testing::ElementsAre(1, 2, 3, 4));
  EXPECT_FALSE(decode_speeds(town.map(), kFirst, evidence));
  EXPECT_FALSE(decode_evidence(town.map(), kFirst, evidence.substr(0, evidence.size() - 1)));
  EXPECT_FALSE(decode_evidence(town.map(), kFirst, encode_evidence(std::vector<uint8_t>(3))));
  EXPECT_FALSE(decode_evidence(town.map(), kFirst, encode_evidence(std::vector<uint8_t>(5))));
}

TEST(Format, IdsRiseWhateverTheCalendarSays) {
  SnapshotId id = 0;
  for (const int64_t unix_ms : {int64_t{1'800'000'000'000}, int64_t{5}, int64_t{-1}, INT64_MAX, int64_t{0}}) {
    const SnapshotId next = next_id(id, unix_ms, 2);
    EXPECT_GT(next, id);
    EXPECT_LT(next, uint64_t{1} << 53);
    EXPECT_EQ(publisher_of(next), 2);
    id = next;
  }
}

TEST(Ages, TimeOnTheWireOnlyAddsToThem) {
  const Instant there{5h};
  const Instant here{70s};
  const Freshness known{.complete_as_of = there - 2s};
  // The request took 3 s to arrive, so by the caller's clock the truth is `here + 1s`.
  const Freshness heard = from_ages(to_ages(known, there), here);
  EXPECT_EQ(heard.complete_as_of, here - 2s);
  EXPECT_EQ(heard.fixes_as_of, std::nullopt);
}

TEST(Ages, EachCauseOfDegradationIsNamed) {
  const Instant now{1h};
  const auto reason = [&](Freshness freshness) { return freshness.degraded_reason(kFirst, now, kDegradedAfter); };
  EXPECT_EQ(reason({now - 10min, now - 10min}), "");
  EXPECT_THAT(reason({std::nullopt, now}), HasSubstr("unknown"));
  EXPECT_THAT(reason({now - 601s, now}), HasSubstr("last complete 601 s ago"));
  EXPECT_THAT(reason({now, std::nullopt}), HasSubstr("no recent probes"));
  EXPECT_THAT(reason({now, now - 11min}), HasSubstr("silent or late"));
}

std::string text_of(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream{file}.rdbuf();
  return text.str();
}

TEST(Export, AClosedSegmentKeepsItsWeightAndLosesItsIncomingTurns) {
  const test::Town town{"A-B-C"};
  IdVector<SegmentId, map::Speed> speeds(4, map::Speed::from_kmh(18));
  speeds[town.segment("BC")] = map::Speed::closed();
  const test::TempDir folder;

  EXPECT_EQ(export_graph({town.map(), speeds}, folder / "out").segments, 4);

  const auto row = [&](const char* name, int weight_ms) {
    const int64_t way = town.map().road(town.map().segment(town.segment(name)).road).osm_way;
    return fmt::format("\n{},{},{},{},{}\n", town.segment(name), weight_ms, way, int{name[0]}, int{name[1]});
  };
  const std::string segments = text_of(folder / "out/segments.csv");
  EXPECT_THAT(segments, testing::StartsWith("segment,weight_ms,osm_way,from_osm_node,to_osm_node\n"));
  EXPECT_THAT(segments, testing::AllOf(HasSubstr(row("BA", 20'000)), HasSubstr(row("BC", 10'000))));
  const std::string turns = text_of(folder / "out/turns.csv");
  EXPECT_THAT(turns, testing::StartsWith("from_segment,to_segment,cost_ms\n"));
  EXPECT_THAT(turns, HasSubstr(fmt::format("\n{},{},20000\n", town.segment("BC"), town.segment("CB"))));
  EXPECT_THAT(turns, Not(HasSubstr(fmt::format(",{},", town.segment("BC")))));
}

TEST(Export, AWaitIsInTheTurnsAndABannedTurnIsLeftOut) {
  const test::Town town{"A-B-C"};
  Conditions conditions{town.map(), AllSpeeds(4, map::Speed::from_kmh(36)), AllWaits(4)};
  const SegmentId ab = town.segment("AB"), ba = town.segment("BA"), bc = town.segment("BC");
  conditions.waits[ab] = {25};
  conditions.barriers.set(kFirst, std::make_shared<map::Barriers>(map::Barriers{.banned = {{ba, ab}}}));
  const test::TempDir folder;

  export_graph(conditions, folder.path());

  EXPECT_THAT(text_of(folder / "segments.csv"), HasSubstr(fmt::format("\n{},10000,", ab)));
  EXPECT_THAT(text_of(folder / "turns.csv"), HasSubstr(fmt::format("\n{},{},25000\n", ab, bc)));
  EXPECT_THAT(text_of(folder / "turns.csv"), Not(HasSubstr(fmt::format("\n{},{},", ab, ba))));
}

TEST(Export, LeavesTheEarlierSegmentsIfTheTurnsCannotBeWritten) {
  const test::Town town{"A-B-C"};
  const test::TempDir folder;
  std::ofstream{folder / "segments.csv"} << "earlier";
  std::filesystem::create_directory(folder / "turns.csv");
  const IdVector<SegmentId, map::Speed> speeds(4, map::Speed::from_kmh(18));

  EXPECT_THROW(export_graph({town.map(), speeds}, folder.path()), Failure);

  EXPECT_EQ(text_of(folder / "segments.csv"), "earlier");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator{folder.path()}, {}), 2);
}

}  // namespace
}  // namespace kestrel::snapshot
