#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "base/line_reader.h"
#include "import/drawn_osm.h"
#include "import/world/zones_at.h"
#include "map/hours/local_time.h"
#include "map/hours/timed_rules.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::import {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Names = std::set<std::string>;

Coordinate place_of(const std::string& town) {
  static const std::map<std::string, std::pair<double, double>> kTowns{
      {"Porto", {-8.61, 41.15}},  {"Lisbon", {-9.14, 38.72}},       {"Vigo", {-8.72, 42.23}},
      {"London", {-0.12, 51.5}},  {"Berlin", {13.4, 52.52}},        {"Munich", {11.58, 48.14}},
      {"New York", {-74, 40.72}}, {"Los Angeles", {-118.2, 34.05}}, {"Tokyo", {139.7, 35.7}}};
  return std::apply(Coordinate::from_degrees, kTowns.at(town));
}

// Each town is a crossroads whose streets bear its name. The arm XE has the tags.
Streets towns(const Names& names, const std::string& tags = "", const LocalOptions& local = {}) {
  std::vector<std::string> objects;
  for (const std::string& name : names) {
    DrawnOsm osm{{"  N", "W X E", "  S"}, place_of(name)};
    osm.shift_ids(std::ssize(objects) * 1000)
        .way("NXS", "name=" + name)
        .way("WX", "name=" + name)
        .way("XE", fmt::format("name={},{}", name, tags));
    std::ranges::copy(osm.objects(), std::back_inserter(objects));
  }
  return import_bytes(DrawnOsm::xml(objects), local);
}

Names closed_at(const map::Map& map, const std::string& utc) {
  Names names;
  for (const SegmentId id : rules_in_force(map, seconds_at(utc) * 1000).closed)
    names.emplace(map.name(map.segment(id).road));
  return names;
}

Names on_holiday_at(const map::Map& map, const std::string& utc) {
  Names names;
  for (const SegmentId id : map.segments()) {
    if (local_time(map, map.locale_of(id), seconds_at(utc)).kind_of_day() == map::DayKind::kHoliday)
      names.emplace(map.name(map.segment(id).road));
  }
  return names;
}

std::vector<GivenHoliday> holidays_in(std::string_view bytes) {
  const test::TempDir folder;
  std::ofstream{folder / "days", std::ios::binary} << bytes;
  return read_holiday_file(folder / "days");
}

TEST(TimeZones, AreFoundOnEitherSideOfABorder) {
  for (const auto& [lon, lat, zone] :
       std::initializer_list<std::tuple<double, double, std::string>>{{-8.644, 42.028, "Europe/Lisbon"},
                                                                      {-8.645, 42.047, "Europe/Madrid"},
                                                                      {2.2, 41.4, "Europe/Madrid"},
                                                                      {-15.4, 28.1, "Atlantic/Canary"},
                                                                      {-122.3, 47.6, "America/Los_Angeles"},
                                                                      {-84.988, 32.465, "America/New_York"},
                                                                      {-86.3, 32.37, "America/Chicago"},
                                                                      {-106.487, 31.758, "America/Denver"},
                                                                      {-106.486, 31.739, "America/Ciudad_Juarez"},
                                                                      {12.453, 41.903, "Europe/Vatican"},
                                                                      {114.17, 22.3, "Asia/Hong_Kong"},
                                                                      {114.06, 22.54, "Asia/Shanghai"},
                                                                      {87.6, 43.8, "Asia/Shanghai"},
                                                                      {180, -16.8, "Pacific/Fiji"},
                                                                      {-180, -16.8, "Pacific/Fiji"},
                                                                      {-42, 22, "Etc/GMT+3"},
                                                                      {180, 90, "Etc/GMT-12"}}) {
    EXPECT_EQ(world().zones[zones_at(std::array{Coordinate::from_degrees(lon, lat)})[0]].name, zone)
        << lon << "," << lat;
  }
}

TEST(TimeZones, ThatIsGivenSetsEveryClockAndNoHolidays) {
  const Streets streets = towns({"Porto", "Vigo"}, "", {.time_zone = "Asia/Tokyo"});
  EXPECT_THAT(streets.network.time_zones, ElementsAre("Asia/Tokyo"));
  EXPECT_THAT(on_holiday_at(test::make_map(streets.network), "2027-01-05 15:00"), ElementsAre("Vigo"));
  EXPECT_THROW(towns({"Porto"}, "", {.time_zone = "Europe/Porto"}), Failure);
}

TEST(Locales, GiveEachRuleTheClockOfItsPlaceAtAnyRegionSize) {
  const Streets streets = towns({"Porto", "Vigo", "New York", "Los Angeles"}, "access:conditional=no @ 08:00-09:00");
  for (const uint32_t size : {3, 12, 1000}) {
    const map::Map map = test::make_map(streets.network, {.region_segments = size, .leaf_junctions = 2});
    EXPECT_THAT(closed_at(map, "2027-01-04 07:30"), ElementsAre("Vigo"));
    EXPECT_THAT(closed_at(map, "2027-01-04 08:30"), ElementsAre("Porto"));
    EXPECT_THAT(closed_at(map, "2027-01-04 12:30"), IsEmpty());
    EXPECT_THAT(closed_at(map, "2027-03-15 12:30"), ElementsAre("New York"));
    EXPECT_THAT(closed_at(map, "2027-01-04 16:30"), ElementsAre("Los Angeles"));
  }
}

// In early January the sun sets at 15:07 UTC in Berlin, and at 15:34 in Munich.
TEST(Locales, GiveTownsOfOneZoneTheirOwnSun) {
  const map::Map map = test::make_map(towns({"Berlin", "Munich"}, "access:conditional=no @ sunset-sunrise").network);
  EXPECT_THAT(closed_at(map, "2027-01-04 15:00"), IsEmpty());
  EXPECT_THAT(closed_at(map, "2027-01-04 15:20"), ElementsAre("Berlin"));
  EXPECT_THAT(closed_at(map, "2027-01-04 15:40"), ElementsAre("Berlin", "Munich"));
}

TEST(Locales, GiveEachRuleTheHolidaysOfItsCountry) {
  const map::Map map =
      test::make_map(towns({"Porto", "Vigo", "New York", "Tokyo"}, "access:conditional=no @ PH").network);
  EXPECT_THAT(closed_at(map, "2027-01-06 12:00"), ElementsAre("Vigo"));
  EXPECT_THAT(closed_at(map, "2027-06-10 12:00"), ElementsAre("Porto"));
  EXPECT_THAT(closed_at(map, "2027-11-25 12:00"), ElementsAre("New York"));
  EXPECT_THAT(closed_at(map, "2027-04-29 12:00"), ElementsAre("Tokyo"));
}

TEST(Locales, LetAHolidaysNightRunIntoTheNextDay) {
  const map::Map map = test::make_map(towns({"Porto"}, "access:conditional=no @ PH 22:00-06:00").network);
  EXPECT_THAT(closed_at(map, "2027-12-01 03:00"), IsEmpty());
  EXPECT_THAT(closed_at(map, "2027-12-02 03:00"), ElementsAre("Porto"));
}

TEST(Locales, GiveEachTownItsSideOfTheRoad) {
  // Routes are asked of the first town.
  EXPECT_NEAR(*towns({"London", "Porto"}).turning_s("SXE"), 6, 0.01);
  EXPECT_NEAR(*towns({"Berlin", "London"}).turning_s("SXE"), 3, 0.01);
  const map::Map map = test::make_map(towns({"Berlin", "London", "Porto", "Tokyo"}).network, {.leaf_junctions = 2});
  for (const SegmentId id : map.segments()) {
    const std::string_view town = map.name(map.segment(id).road);
    EXPECT_EQ(map.drives_on_left(id), town == "London" || town == "Tokyo") << town;
  }
}

TEST(Locales, KeepTheirSideWhateverTheRoundaboutsOfAFarTown) {
  std::vector<std::string> objects = DrawnOsm{{"A B"}}.way("AB").objects();
  DrawnOsm far{{"  N", "W   E", "  S"}, place_of("Lisbon")};
  std::ranges::copy(far.shift_ids(1000).way("WNESW", "junction=roundabout").objects(), std::back_inserter(objects));
  const map::Map map = test::make_map(import_bytes(DrawnOsm::xml(objects)).network);
  for (const SegmentId id : map.segments())
    EXPECT_EQ(map.drives_on_left(id), map.segment(id).has(map::Segment::kRoundabout));
}

TEST(LocalTime, IsKnownInAMapWithNoTimedRules) {
  const map::Map map = test::make_map(towns({"Los Angeles", "Tokyo"}).network);
  for (const SegmentId id : map.segments()) {
    const map::LocalTime time = local_time(map, map.locale_of(id), seconds_at("2027-01-05 03:15"));
    const bool in_tokyo = map.name(map.segment(id).road) == "Tokyo";
    EXPECT_EQ(time.kind_of_day(), in_tokyo ? map::DayKind::kTuesday : map::DayKind::kMonday);
    EXPECT_EQ(time.minute_of_day(), (in_tokyo ? 12 : 19) * 60 + 15);
  }
}

TEST(GivenHolidays, HoldWhereTheySayOnTopOfEachCountrys) {
  const Streets streets = towns({"Porto", "Lisbon", "Vigo", "New York", "Los Angeles"}, "", {.holidays = holidays_in(R"(
      2027-09-13
      2027-09-14 PT US Bridge day
      2027-09-15,America/Los_Angeles
      2027-09-16,within 15 km of -8.6,41.1
      2027-09-17,Portugal,"within 200 km of -8.6, 41.1",Fair
      2027-09-20,Fair #2,ES
      2027-09-21,JP
      not 2027-06-10,within 15 km of -8.6,41.1)")});
  const map::Map map = test::make_map(streets.network);
  EXPECT_EQ(on_holiday_at(map, "2027-09-13 12:00").size(), 5);
  EXPECT_THAT(on_holiday_at(map, "2027-09-14 12:00"), ElementsAre("Lisbon", "Los Angeles", "New York", "Porto"));
  EXPECT_THAT(on_holiday_at(map, "2027-09-15 12:00"), ElementsAre("Los Angeles"));
  EXPECT_THAT(on_holiday_at(map, "2027-09-16 12:00"), ElementsAre("Porto"));
  EXPECT_THAT(on_holiday_at(map, "2027-09-17 12:00"), ElementsAre("Porto"));
  EXPECT_THAT(on_holiday_at(map, "2027-09-20 12:00"), ElementsAre("Vigo"));
  EXPECT_THAT(on_holiday_at(map, "2027-06-10 12:00"), ElementsAre("Lisbon"));
  EXPECT_THAT(streets.report.warnings, ElementsAre(HasSubstr("days line 8"), HasSubstr("all of ES, PT, US")));
}

TEST(GivenHolidays, WithTextThatMayBeAnUnknownPlaceAreRefusedInAMapOfSeveralZones) {
  for (const char* line : {"2027-01-08, California", "2027-01-08, España", "2027-01-08 PT ANO NOVO"}) {
    const auto build = [&] { towns({"New York", "Los Angeles"}, "", {.holidays = holidays_in(line)}); };
    EXPECT_THAT(build, testing::ThrowsMessage<Failure>(HasSubstr("is no known place"))) << line;
  }
  for (const char* lines : {"date,name\n2027-01-08, Founders' Day", "2027-01-08, US, Founders' Day"}) {
    const Streets streets = towns({"New York", "Los Angeles"}, "", {.holidays = holidays_in(lines)});
    EXPECT_EQ(on_holiday_at(test::make_map(streets.network), "2027-01-08 18:00").size(), 2) << lines;
  }
  const Streets one = towns({"Porto"}, "", {.holidays = holidays_in("2027-01-08, Founders' Day")});
  EXPECT_THAT(on_holiday_at(test::make_map(one.network), "2027-01-08 12:00"), ElementsAre("Porto"));
}

TEST(GivenHolidays, SettleADayThatOnlyPartsOfTheCountryKeep) {
  const auto closed = [](const char* hours, const LocalOptions& local) {
    const Streets streets = towns({"Berlin", "Munich"}, fmt::format("access:conditional=no @ ({})", hours), local);
    return closed_at(test::make_map(streets.network), "2027-01-06 12:00");
  };
  for (const char* hours : {"PH", "Mo-Fr; PH off"}) EXPECT_THAT(closed(hours, {}), ElementsAre("Berlin", "Munich"));
  const LocalOptions settled{.holidays = holidays_in("not 2027-01-06\n2027-01-06 within 50 km of 11.6,48.1")};
  EXPECT_THAT(closed("PH", settled), ElementsAre("Munich"));
  EXPECT_THAT(closed("Mo-Fr; PH off", settled), ElementsAre("Berlin"));
}

TEST(HolidayFiles, AreReadAsPeopleSaveThem) {
  std::string little_endian = "\xFF\xFE";
  std::string big_endian = "\xFE\xFF";
  for (const char letter : std::string{"2026-12-24\r\n"}) {
    little_endian += {letter, 0};
    big_endian += {0, letter};
  }
  for (const std::string& bytes : std::vector<std::string>{
           "2026-12-24", std::string{kByteOrderMark} + "2026-12-24\r\n\r\n", "# Ours\r#2026-12-23\r 2026-12-24  # PT\r",
           "Date\n\"2026-12-24\"\n", "Holidays 2026\n2026/12/24\n", "name;date;country\nEve;2026-12-24;\n;;\n",
           "2026-12-24 00:00:00\tV\xE9spera\n", "Do, 24.12.2026", "Date,Name,Fixed\n2026-12-24,Eve,False",
           "2026-12-24 ST NICK'S EVE", "2026-12-24 - Christmas Eve,no", little_endian, big_endian}) {
    const std::vector<GivenHoliday> read = holidays_in(bytes);
    ASSERT_EQ(read.size(), 1) << bytes;
    EXPECT_EQ(read[0].holiday.day, seconds_at("2026-12-24 00:00") / 86'400) << bytes;
    EXPECT_TRUE(read[0].is_everywhere()) << bytes;
  }
}

TEST(HolidayFiles, AreRefusedAtALineThatCouldBeMisread) {
  for (const std::string lines : {"\n01/02/2027",
                                  "\n2027-02-30",
                                  "\n2027-01-011",
                                  "\n2027-01-01 2027-01-02",
                                  "\n2027-01-012027-01-02",
                                  "\n2027-12-24-26",
                                  "\n2027-12-24T23:00:00Z",
                                  "\n2027-01-01,US-CA",
                                  "\n2027-01-01,XX",
                                  "\n2027-01-01,Europe/Porto",
                                  "\n2027-01-01,15 km around Porto",
                                  "\n2027-01-01,within 5 km of 41,200",
                                  "\n[PT]",
                                  "2027-01-01\nBoxing Day",
                                  "date,state\n2027-01-01,CA",
                                  "date,country\n2027-01-01,Narnia",
                                  "\nnot,2027-01-08",
                                  "\n2027-01-08,RU,not",
                                  "\nnot\u00A02027-01-08",
                                  "date,is_holiday\n2027-01-08,false",
                                  "\n2027-01-08, not within 30 km of -74,40.72",
                                  "\n2027-01-08,US,CA",
                                  "\n2027-01-08, america/los_angeles",
                                  "date,location\n2027-01-08,Los Angeles",
                                  "\n2027-01-08,PRT",
                                  "\n2027-01-08,pt es",
                                  "\n2027-01-08,PT/ES"}) {
    EXPECT_THAT([&] { holidays_in(lines); }, testing::ThrowsMessage<Failure>(HasSubstr("days line 2: "))) << lines;
  }
  EXPECT_THAT([] { holidays_in("# None\n"); }, testing::ThrowsMessage<Failure>(HasSubstr("has no dates")));
  EXPECT_THAT([] { read_holiday_file("/no/such"); }, testing::ThrowsMessage<Failure>(HasSubstr("cannot read")));
}

}  // namespace
}  // namespace kestrel::import
