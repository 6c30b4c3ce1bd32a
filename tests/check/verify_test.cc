#include "tools/check/verify.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temp_dir.h"
#include "support/town.h"
#include "tools/check/placing.h"
#include "tools/sim/points.h"
#include "tools/sim/record.h"

namespace kestrel::check {
namespace {

using sim::pb::RecordLine;
using testing::HasSubstr;

constexpr SnapshotId kFree = 7;
constexpr SnapshotId kJammed = 8;
constexpr SnapshotId kOfNextMap = 9;

void write_position(map::Position position, v1::Position& out) {
  out.set_segment(position.segment.value);
  out.set_offset(position.offset);
}

class VerifyTest : public testing::Test {
 protected:
  v1::Point point_on(std::string_view segment) const {
    v1::Point point;
    sim::write_point(map::pose_at(town_.map(), town_.position(segment, 0.5)), point);
    return point;
  }

  map::Position position_on(std::string_view segment) const {
    return departures_at(town_.map(), point_on(segment)).at(0);
  }

  // From the middle of AB to the middle of CD, and to a point off the map.
  RecordLine matrix(int32_t time_ms = 20'000, int32_t off_the_map_ms = -1) const {
    RecordLine line;
    v1::MatrixRequest& request = *line.mutable_matrix()->mutable_request();
    *request.add_sources() = point_on("AB");
    *request.add_targets() = point_on("CD");
    request.add_targets()->set_lon(50);
    v1::MatrixResponse& answer = *line.mutable_matrix()->mutable_answer();
    answer.mutable_snapshot()->set_id(kFree);
    answer.add_durations_ms(time_ms);
    answer.add_durations_ms(off_the_map_ms);
    write_position(position_on("AB"), *answer.add_source_positions()->add_positions());
    write_position(position_on("CD"), *answer.add_target_positions()->add_positions());
    answer.add_target_positions();
    answer.add_unplaced();
    return line;
  }

  RecordLine route(const std::vector<std::string>& names, uint32_t time_ms, double distance_m) const {
    RecordLine line;
    *line.mutable_route()->mutable_request()->add_points() = point_on("AB");
    *line.mutable_route()->mutable_request()->add_points() = point_on("CD");
    v1::RouteResponse& answer = *line.mutable_route()->mutable_answer();
    answer.mutable_snapshot()->set_id(kFree);
    answer.set_duration_ms(time_ms);
    answer.set_distance_m(distance_m);
    v1::Leg& leg = *answer.add_legs();
    leg.set_duration_ms(time_ms);
    leg.set_distance_m(distance_m);
    leg.set_segment_count(names.size());
    write_position(position_on("AB"), *leg.mutable_start());
    write_position(position_on("CD"), *leg.mutable_end());
    std::vector<SegmentId> path;
    for (const std::string& name : names) answer.add_segments(path.emplace_back(town_.segment(name)).value);
    std::vector<Coordinate> points;
    map::append_path_points(town_.map(), path, leg.start().offset(), leg.end().offset(), points);
    answer.set_polyline(map::encode_polyline(points));
    return line;
  }

  RecordLine right_route() const { return route({"AB", "BC", "CD"}, 20'000, 200); }

  Result<snapshot::WholeSnapshot> read(SnapshotId id) const {
    if (id != kFree && id != kJammed && id != kOfNextMap) return error(Code::kNotFound, "no snapshot {}", id);
    const map::Map& map = id == kOfNextMap ? next_town_.map() : town_.map();
    snapshot::AllSpeeds speeds(map.segments().size(), map::Speed::from_kmh(36));
    if (id == kJammed) speeds[town_.segment("BC")] = map::Speed::from_kmh(18);
    return snapshot::WholeSnapshot{{.map = map, .speeds = speeds}, std::make_shared<snapshot::Snapshot>()};
  }

  pb::Verdict verify_file() const { return verify(std::bind_front(&VerifyTest::read, this), {file_, false, 2}); }

  pb::Verdict verify_lines(const std::vector<RecordLine>& lines) const {
    sim::RecordWriter record{file_};
    for (const RecordLine& line : lines) record.write(line);
    return verify_file();
  }

  std::string difference_in(const RecordLine& line) const {
    const pb::Verdict verdict = verify_lines({matrix(), line});
    return passed(verdict) ? "none" : verdict.differences(0);
  }

  // Each side takes 10 s.
  test::Town town_{R"(
    A>B>C>D
      v ^
      E>F)"};
  test::Town next_town_{R"(
    A>B C>D
      v ^
      E>F)"};
  test::TempDir dir_;
  std::filesystem::path file_ = dir_ / "calls.jsonl";
};

TEST_F(VerifyTest, PassesRightAnswers) {
  const pb::Verdict verdict = verify_lines({matrix(), right_route()});
  EXPECT_TRUE(passed(verdict)) << to_text(verdict);
  EXPECT_EQ(verdict.checked(), 2);
  EXPECT_EQ(verdict.pairs(), 3);
  EXPECT_EQ(verdict.pairs_without_answer(), 1);
}

TEST_F(VerifyTest, CatchesWrongTimes) {
  EXPECT_THAT(difference_in(matrix(20'001)), HasSubstr("line 3, snapshot 7: source 0 to target 0: answered 20001 ms"));
  EXPECT_THAT(difference_in(matrix(19'999)), HasSubstr("Dijkstra finds 20000"));
  EXPECT_THAT(difference_in(matrix(-1)), HasSubstr("Dijkstra finds 20000"));
  EXPECT_THAT(difference_in(matrix(20'000, 5)), HasSubstr("Dijkstra finds -1"));
}

TEST_F(VerifyTest, CatchesWrongDistancesInAMatrix) {
  RecordLine line = matrix();
  line.mutable_matrix()->mutable_request()->set_with_distances(true);
  EXPECT_THAT(difference_in(line), HasSubstr("0 distances for 2 pairs"));
  line.mutable_matrix()->mutable_answer()->add_distances_m(200.01);
  line.mutable_matrix()->mutable_answer()->add_distances_m(-1);
  EXPECT_THAT(difference_in(line), HasSubstr("answered 200.01 m, but Dijkstra finds 200"));
  line.mutable_matrix()->mutable_answer()->set_distances_m(0, 200);
  EXPECT_EQ(verify_lines({line}).distances(), 2);
}

TEST_F(VerifyTest, CatchesAnAnswerThatNamesTheWrongSnapshot) {
  RecordLine line = matrix();
  line.mutable_matrix()->mutable_answer()->mutable_snapshot()->set_id(kJammed);
  EXPECT_THAT(difference_in(line), HasSubstr("Dijkstra finds 30000"));
  line.mutable_matrix()->mutable_answer()->clear_snapshot();
  EXPECT_THAT(difference_in(line), HasSubstr("names no snapshot"));
}

TEST_F(VerifyTest, ChecksEachAnswerOnTheMapOfItsSnapshot) {
  RecordLine detour = matrix(40'000);
  v1::MatrixResponse& answer = *detour.mutable_matrix()->mutable_answer();
  answer.mutable_snapshot()->set_id(kOfNextMap);
  answer.mutable_snapshot()->set_map(next_town_.map().id());
  answer.mutable_source_positions(0)->mutable_positions(0)->set_segment(next_town_.segment("AB").value);
  answer.mutable_target_positions(0)->mutable_positions(0)->set_segment(next_town_.segment("CD").value);
  const pb::Verdict verdict = verify_lines({matrix(), detour, matrix(), detour, detour, matrix()});
  EXPECT_TRUE(passed(verdict)) << to_text(verdict);
  EXPECT_EQ(verdict.checked(), 6);

  answer.mutable_snapshot()->set_map(town_.map().id());
  EXPECT_THAT(difference_in(detour), HasSubstr("but its snapshot is of map " + next_town_.map().id()));
}

TEST_F(VerifyTest, CatchesAMisplacedPoint) {
  RecordLine line = matrix();
  line.mutable_matrix()->mutable_answer()->mutable_source_positions(0)->mutable_positions(0)->set_offset(1);
  EXPECT_THAT(difference_in(line), HasSubstr("source 0 is not where the map places it"));
}

TEST_F(VerifyTest, CatchesWrongRoutes) {
  EXPECT_THAT(difference_in(route({"AB", "BE", "EF", "FC", "CD"}, 40'000, 400)), HasSubstr("Dijkstra finds 20000"));
  EXPECT_THAT(difference_in(route({"AB", "BE", "EF", "FC", "CD"}, 20'000, 400)), HasSubstr("takes 40000 ms"));
  EXPECT_THAT(difference_in(route({"AB", "EF", "CD"}, 20'000, 200)), HasSubstr("no turn leads"));
  EXPECT_THAT(difference_in(route({"AB", "BC", "CD"}, 20'000, 201)), HasSubstr("m long"));
  RecordLine line = right_route();
  line.mutable_route()->mutable_answer()->set_polyline("??");
  EXPECT_THAT(difference_in(line), HasSubstr("polyline"));
  line.mutable_route()->clear_answer();
  line.mutable_route()->set_nearby_snapshot(kFree);
  EXPECT_THAT(difference_in(line), HasSubstr("no route"));
}

TEST_F(VerifyTest, FailsIfNothingCouldBeChecked) {
  EXPECT_FALSE(passed(verify_lines({})));
  RecordLine line = matrix();
  line.mutable_matrix()->mutable_answer()->mutable_snapshot()->set_id(99);
  const pb::Verdict verdict = verify_lines({line});
  EXPECT_FALSE(passed(verdict));
  EXPECT_EQ(verdict.unchecked_reason(), "no snapshot 99");
}

TEST_F(VerifyTest, WaitsForASourceThatIsAway) {
  verify_lines({matrix(), matrix()});
  int tries = 0;
  const auto late = [&](SnapshotId id) { return ++tries < 3 ? error(Code::kUnavailable, "away") : read(id); };
  EXPECT_EQ(verify(late, {.record = file_, .threads = 2}).checked(), 2);
}

TEST_F(VerifyTest, GivesUpOnASourceThatStaysAway) {
  RecordLine later = matrix();
  later.mutable_matrix()->mutable_answer()->mutable_snapshot()->set_id(kJammed);
  verify_lines({matrix(), later});
  int later_tries = 0;
  const auto away = [&](SnapshotId id) -> Result<snapshot::WholeSnapshot> {
    later_tries += id == kJammed ? 1 : 0;
    return error(Code::kUnavailable, "away");
  };
  EXPECT_EQ(verify(away, {.record = file_, .threads = 1, .patience = 200ms}).unchecked(), 2);
  EXPECT_EQ(later_tries, 1);
}

TEST_F(VerifyTest, RefusesAForeignFile) {
  std::ofstream{file_} << "segment,weight\n1,2\n3,4\n";
  for (int run = 0; run < 50; ++run) {
    EXPECT_THAT([&] { verify_file(); }, testing::ThrowsMessage<Failure>(HasSubstr("not a record")));
  }
}

TEST_F(VerifyTest, ACallHasTheVersionOfItsRecord) {
  for (const int version : {1, 2, 3}) {
    std::ofstream{file_} << "{\"version\":" << version << "}\n{\"matrix\":{}}\n";
    EXPECT_EQ(sim::RecordReader{file_}.next().value().record_version(), version);
  }
}

TEST_F(VerifyTest, ARecordCanBeReadWhileALineIsHalfWritten) {
  std::ofstream out{file_};
  out << "{\"version\":1}\n{\"matrix\"" << std::flush;
  sim::RecordReader reader{file_};
  EXPECT_FALSE(reader.next());
  out << ":{}}\n" << std::flush;
  EXPECT_TRUE(reader.next().value().has_matrix());
}

}  // namespace
}  // namespace kestrel::check
