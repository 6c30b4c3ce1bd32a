#include "probes/probe_reader.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "net/json.h"
#include "probes/timestamp.h"

namespace kestrel::probes {
namespace {

// Each row as JSON, or as its error.
std::vector<std::string> read(std::string text) {
  ProbeReader reader{LineReader::of_text(std::move(text), "p")};
  std::vector<std::string> rows;
  while (const auto row = reader.next()) rows.push_back(*row ? net::to_json(**row) : row->error().message);
  return rows;
}

TEST(JsonProbe, AWholeNumberBeyond64BitsLosesNoFix) {
  const auto probe =
      probe_in_json(R"({"sim":{"id":-89000000000000000017},"driver":189000000000000000017,)"
                    R"("vehicle":"a \" 89000000000000000017","unixMs":1800000000500,"lon":1e1,"lat":48})",
                    {});
  ASSERT_TRUE(probe) << probe.error().message;
  EXPECT_EQ(probe->driver(), "189000000000000000017");
  EXPECT_EQ(probe->vehicle(), "a \" 89000000000000000017");
  EXPECT_EQ(probe->lon(), 10);
  EXPECT_FALSE(probe_in_json(R"({"driver":"a","unixMs":1800000000500,"lon":1-1,"lat":48})", {}));
}

TEST(ProbeReader, ReadsOneProbeInEveryForm) {
  const std::vector<std::string> expected{
      R"({"driver":"007","unixMs":"1800000000500","lon":-8.5,"lat":41.25,"speed":0})"};
  for (const char* text : {
           "007,1800000000500,-8.5,41.25,,0",
           "\xEF\xBB\xBFLatitude;Longitude;Driver ID;Timestamp;Speed;Colour\r\n41,25;-8,5;007;1800000000,5;0;red\r\n",
           "driver\ttime\tlon\tlat\theading\tspeed\n007\t2027-01-15T09:00:00.5+01:00\t-8.5\t41.25\tNA\t0\n\n",
           "\n{\"driver\":\"007\",\"unix_ms\":1800000000500,\"lon\":-8.5,\"lat\":41.25,\"speed\":0,\"trip\":3}\r\n\r\n",
       }) {
    EXPECT_EQ(read(text), expected) << text;
  }
}

TEST(ProbeReader, TakesAWordInAnotherScriptForAnUnknownHeading) {
  const std::vector<std::string> expected{R"({"driver":"a","unixMs":"1800000000500","lon":-8.5,"lat":41.25})"};
  EXPECT_EQ(read("driver,time,lon,lat,heading,speed\na,1800000000500,-8.5,41.25,нет,不明\n"), expected);
}

TEST(ProbeReader, FindsNestedFieldsByAMapAndTheRestByTheirNames) {
  const std::vector<std::string> entries{"driver=car.id", "lon=at.xy.0", "latitude=at.xy.1", "time=/at/t.utc",
                                         "speed=at.v"};
  const FieldMap fields = parse_field_map(entries).value();
  std::vector<std::string> ignored;
  const auto probe = probe_in_json(
      R"({"car":{"id":7},"at":{"xy":[-8.5,41.25],"t.utc":1800000000.5},"speed":99,"bearing":90})", fields, &ignored);
  EXPECT_EQ(net::to_json(probe.value()),
            R"({"driver":"7","unixMs":"1800000000500","lon":-8.5,"lat":41.25,"heading":90})");
  EXPECT_EQ(ignored, (std::vector<std::string>{"speed where /at/v is missing", "speed"}));
  EXPECT_EQ(probe_in_json(R"({"car":{"id":7},"at":{"xy":[1],"t.utc":1800000000}})", fields).error().message,
            "lat is missing or empty");
  EXPECT_EQ(probe_in_json(R"({"at":{"v":"fast"}})", fields).error().message, "/at/v: expected a number");
  for (const std::string entry : {"colour=a.b", "lon", "lon=", ""}) EXPECT_FALSE(parse_field_map({&entry, 1})) << entry;
}

TEST(ProbeReader, ABadRowCostsOnlyItself) {
  const auto rows = read("a,1800000000,1,2\nb,1800000000,east,2\n\xE9,1800000000,1,2\nc,1800000000,1,2\n");
  ASSERT_EQ(rows.size(), 4);
  EXPECT_EQ(rows[1], R"(p line 2: lon "east" is not a number)");
  EXPECT_EQ(rows[2], "p line 3: not UTF-8 text; save it as UTF-8");
  EXPECT_TRUE(rows[3].starts_with(R"({"driver":"c")"));

  EXPECT_EQ(read(R"({"driver":"a","unixMs":5,"x":1,"lat":2})").at(0), "p line 1: lon is missing or empty");
  EXPECT_THROW(read("[{}]"), Failure);
}

// As CSV and as JSON.
std::vector<std::string> read_driver(std::string_view id) {
  return {read(fmt::format("time;driver;lon;lat\n1800000000;{};1;2\n", id)).at(0),
          read(fmt::format(R"({{"driver":{:?},"time":1800000000,"lon":1,"lat":2}})", id)).at(0)};
}

TEST(ProbeReader, NamesAnIdThatManyDriversWouldShare) {
  for (const char* id : {"3.56938E+14", "3,56938E+14", "1.23457e+06", "4E+14", "NULL", "null", "None", "NaN", "NA",
                         "#N/A", "\\N", "undefined", "Total", "Grand Total"}) {
    for (const std::string& row : read_driver(id))
      EXPECT_TRUE(row.starts_with("p line ") && row.find(": driver") != std::string::npos) << row;
  }
}

TEST(ProbeReader, KeepsARealIdAsText) {
  for (const char* id : {"12e45678", "12E4", "356938035643809", "3.56938035643809E+14", "1.5", "12e4-5678", "1e-5",
                         "+35699123456", "3E+14x", "3E+", "E+14", "aE+14", "Nan", "Na", "n", "null-7", "司机"}) {
    for (const std::string& row : read_driver(id))
      EXPECT_TRUE(row.starts_with(fmt::format(R"({{"driver":"{}",)", id))) << row;
  }
}

TEST(ProbeReader, ADamagedLineCostsOnlyItself) {
  for (const std::string row : {"a,1800000000,1,2\n", "{\"driver\":\"a\",\"unixMs\":5,\"lon\":1,\"lat\":2}\n"}) {
    const auto rows =
        read(fmt::format("{0}{1}\n{0}{2}{0}{0}{1}", row, std::string(3, '\0'), std::string(5 << 20, ' ')));
    EXPECT_EQ(rows, (std::vector<std::string>{rows.at(0), "p line 2: not UTF-8 text; save it as UTF-8", rows.at(0),
                                              "p line 4: longer than 4 MiB", rows.at(0),
                                              "p line 6: not UTF-8 text; save it as UTF-8"}));
  }
  EXPECT_THROW(read({"\xFF\xFE\n\0a\0,\0", 8}), Failure);
}

TEST(ProbeReader, RefusesARowThatWasCutShort) {
  const std::string header = "driver,time,lon,lat,heading,speed\n";
  const std::string whole = "a,1800000000,1.25,2.25,90,10";
  const std::string cut = "a,1800000000,1.25,2.2";
  const auto last_is_read = [](const std::string& text) { return read(text).back().starts_with('{'); };
  EXPECT_FALSE(last_is_read(header + whole + "\n" + cut));
  EXPECT_FALSE(last_is_read(header + cut));
  EXPECT_FALSE(last_is_read(whole + "\n" + cut));
  EXPECT_TRUE(last_is_read(header + whole));
  EXPECT_TRUE(last_is_read(header + whole + "\n" + cut + "\n"));
  EXPECT_TRUE(last_is_read(header + cut + "\n" + whole + "\n" + cut));
  EXPECT_TRUE(last_is_read(cut));
}

TEST(ProbeReader, RefusesTwoRowsOnOneLineWithoutAHeaderToo) {
  const std::string row = "17,1800000000,1,2,90,10,4,car";
  EXPECT_EQ(read(row + "\n" + row + row + "\n").at(1), "p line 2: 15 cells, but the first row has 8");
  EXPECT_EQ(read(row + ",red\n" + row + ",blue,,\n"), std::vector(2, read(row).at(0)));
}

TEST(ProbeReader, RefusesTwoRowsOnTheFirstLine) {
  const std::string start = "17,1800000000,1,2";
  const std::string refusal = "another row starts within this one; is a line end missing?";
  for (const char* rest : {"", ",90", ",90,10", ",90,10,4", ",90,10,4,car", ",90,10,4,", ",90,10,4,car,red"}) {
    const std::string row = start + rest;
    const std::string good = read(row).at(0);
    EXPECT_EQ(read(row + row), std::vector{"p line 1: " + refusal}) << row;
    EXPECT_EQ(read(fmt::format("{0}{0}\n\n{0}\n", row)), (std::vector{"p line 1: " + refusal, good})) << row;
    EXPECT_TRUE(read(fmt::format("{0}{0}\n{0}\n{0}{0}\n", row)).at(2).starts_with("p line 3: ")) << row;
  }
  EXPECT_THROW(read(start + ",90,10,4,cardriver,time,lat,lon\n" + start), Failure);
}

TEST(ProbeReader, TakesFurtherColumnsWithATimeAndAPlaceForNoRow) {
  const std::string row = "17,1800000000,1,2,90,10,4,car";
  EXPECT_EQ(read(fmt::format("{0},1799999000,3,4\n{0},1799999000,3,4\n", row)), std::vector(2, read(row).at(0)));
  EXPECT_EQ(read(row + ",1799999000,red,4\n"), read(row));
}

TEST(ProbeReader, TakesNoValueForAHeaderACommentOrARow) {
  for (const char* text : {
           "driver,time,lon,lat,role,source\na,1800000000,1,2,x,y\nb,1800000000,1,2,driver,device\n",
           "driver,time,lon,lat,role,trip\na,1800000000,1,2,x,y\ndevice,1800000000,1,2,driver,long\n",
           "# by me, 1, 2, today\n#17,1800000000,1,2\n#18,1800000000,1,2\n",
           "driver,time,lon,lat,note\na,1800000000,1,2,\"Gate B\nBlock C, 12, 3, left\"\nb,1800000000,1,2,x\n",
       }) {
    EXPECT_EQ(std::ranges::count_if(read(text), [](const std::string& row) { return row.starts_with('{'); }), 2)
        << text;
  }
}

TEST(ProbeReader, FollowsTheHeaderOfEachJoinedFile) {
  const std::string first = "driver,time,lon,lat,heading,speed\na,1800000000,1,2,90,10";
  const std::string second = "\xEF\xBB\xBFLat,Lon,Driver,Time,Speed,Heading,Trip\n2,1,a,1800000000,10,90,7\n";
  const std::vector<std::string> twice(2, read(first).at(0));
  EXPECT_EQ(read(first + "\n" + second), twice);
  EXPECT_EQ(read("a,1800000000,1,2,90,10\n" + second), twice);
  EXPECT_THROW(read(first + second), Failure);
  EXPECT_THROW(read(first + "\ndriver,time,x,y\na,1800000000,2,1\n"), Failure);
  EXPECT_EQ(read(first + first).back(), twice[0]);

  ProbeReader reader{LineReader::of_text(first + "\n" + second)};
  while (reader.next()) continue;
  EXPECT_EQ(fmt::to_string(fmt::join(reader.ignored_columns(), ",")), "Trip");
}

TEST(ProbeReader, JsonTakesTheNamesThatCsvTakes) {
  const auto expected = read(
      "Device ID,timestamp,lng,Latitude,bearing,speed_mps,accuracy_m,vehicle_type\n"
      "17,1800000000.5,1,2,90,3,4,bicycle");
  ASSERT_TRUE(expected.at(0).ends_with(R"("heading":90,"speed":3,"accuracy":4,"vehicle":"bicycle"})"));
  for (const char* time : {"1800000000.5", "1800000000500", R"("2027-01-15T08:00:00.5Z")"}) {
    const std::string line = fmt::format(R"({{"deviceId":17,"timestamp":{},"lng":1,"Latitude":"2","bearing":90,)"
                                         R"("speed_mps":3,"accuracy_m":4,"vehicle_type":"bicycle"}})",
                                         time);
    EXPECT_EQ(read(line), expected) << time;
    EXPECT_TRUE(ProbeReader{LineReader::of_text(line, "p")}.ignored_columns().empty());
  }
}

TEST(ProbeReader, OtherJsonKeysNeverSpoilAProbeOfTheApi) {
  const std::string line =
      R"({"time":"noon","driver":"a","unixMs":"5","lon":1,"lat":2,"Lat":3,"device":"b","course":"NE"})";
  EXPECT_EQ(read(line).at(0), R"({"driver":"a","unixMs":"5","lon":1,"lat":2})");
  const ProbeReader reader{LineReader::of_text(line, "p")};
  EXPECT_EQ(fmt::to_string(fmt::join(reader.ignored_columns(), ",")), "time,Lat,device,course");
}

TEST(ProbeReader, SaysWhichJsonValueIsWrong) {
  const auto rows = read(R"({"driver":"a","unixMs":5,"lon":1,"lat":2,"heading":"NE"}
                            {"driver":"a","unixMs":5.5,"lon":1,"lat":2}
                            {"driver":"a","time":"noon","lon":1,"lat":2}
                            7
                            {"driver")");
  ASSERT_EQ(rows.size(), 5);
  EXPECT_EQ(rows[0], "p line 1: heading: expected a number");
  EXPECT_EQ(rows[1], "p line 2: unixMs: expected a whole number of 64 bits");
  EXPECT_TRUE(rows[2].starts_with("p line 3: time: is not Unix seconds")) << rows[2];
  EXPECT_EQ(rows[3], "p line 4: expected an object");
  EXPECT_TRUE(rows[4].starts_with("p line 5: malformed JSON")) << rows[4];
}

TEST(ProbeReader, JsonMayLieOnThePrimeMeridianOrTheEquator) {
  EXPECT_EQ(read(R"({"driver":"a","unixMs":5,"lon":0,"lat":51.5})").at(0), R"({"driver":"a","unixMs":"5","lat":51.5})");
  EXPECT_EQ(read(R"({"driver":"a","unixMs":5,"lon":32,"lat":0.0})").at(0), R"({"driver":"a","unixMs":"5","lon":32})");
  EXPECT_EQ(read(R"({"driver":"a","unixMs":5,"lon":32,"lat":null})").at(0), "p line 1: lat is missing or empty");
}

TEST(ProbeReader, NamesWhatItIgnoresInEitherForm) {
  for (const char* text : {"driver,unix_ms,lon,lat,mode\na,1800000000,1,2,bicycle",
                           R"({"driver":"a","unixMs":5,"unix_ms":5,"lon":1,"lat":2,"mode":"bicycle"})"}) {
    const ProbeReader reader{LineReader::of_text(text, "p")};
    EXPECT_EQ(fmt::to_string(fmt::join(reader.ignored_columns(), ",")), "mode") << text;
  }
}

TEST(ProbeReader, AKeyThatAPathLeadsIntoGivesNoOtherField) {
  for (const auto& [entry, value] : {std::pair<std::string, std::string>{"driver=vehicle", R"("cab-17")"},
                                     {"driver=vehicle.id", R"({"id":"cab-17"})"}}) {
    const auto probe =
        probe_in_json(R"({"unixMs":5,"lon":1,"lat":2,"vehicle":)" + value + "}", parse_field_map({&entry, 1}).value());
    ASSERT_TRUE(probe) << entry;
    EXPECT_EQ(net::to_json(*probe), R"({"driver":"cab-17","unixMs":"5","lon":1,"lat":2})");
  }
}

TEST(ProbeReader, TakesAnIdBeforeADeviceAndANumberAsALabel) {
  EXPECT_EQ(read(R"({"device":"Pixel 8","device_id":"a","unixMs":5,"lon":1,"lat":2,"vehicle_type":2})").at(0),
            R"({"driver":"a","unixMs":"5","lon":1,"lat":2,"vehicle":"2"})");
}

TEST(ProbeReader, AnEmptyStringHidesNoOtherKey) {
  EXPECT_EQ(read(R"({"device":"a","device_id":"","unixMs":5,"lon":1,"lat":2})").at(0),
            R"({"driver":"a","unixMs":"5","lon":1,"lat":2})");
}

TEST(ProbeReader, TakesTheFixsTimeBeforeAShippersAndNamesTheOther) {
  for (const char* own : {"time", "timestamp", "TimeStamp"}) {
    for (const char* added : {"@timestamp", "_time"}) {
      std::vector<std::string> ignored;
      const auto json = fmt::format(R"({{"driver":"a","lon":1,"lat":2,"{}":1800000000,"{}":1800000900}})", own, added);
      EXPECT_EQ(probe_in_json(json, {}, &ignored).value().unix_ms(), 1'800'000'000'000) << json;
      EXPECT_EQ(ignored, std::vector<std::string>{added});
    }
  }
}

TEST(ProbeReader, LetsNoShippersOrIgnoredKeyStandInForAnEmptyOne) {
  for (const char* json : {R"({"driver":"a","lon":1,"lat":2,"timestamp":null,"@timestamp":1800000900})",
                           R"({"device":"Pixel 7","driver_id":"","lon":1,"lat":2,"time":1800000000})"}) {
    std::vector<std::string> ignored_before{"device"};
    const Result<v1::Probe> probe = probe_in_json(json, {}, &ignored_before);
    ASSERT_FALSE(probe) << json;
    EXPECT_TRUE(probe.error().message.ends_with("is missing or empty"));
  }
}

TEST(ProbeReader, MakesNoCarOfAVehicleWhoseFirstKeyIsEmpty) {
  std::vector<std::string> ignored_before{"vehicle_type"};
  const auto* json = R"({"driver":"a","unixMs":5,"lon":1,"lat":2,"vehicle":null,"vehicle_type":"bicycle"})";
  EXPECT_EQ(probe_in_json(json, {}, &ignored_before).value().vehicle(), "bicycle");
}

TEST(ProbeReader, NamesAKeyBesideAPath) {
  const std::string entry = "driver=vehicle.id";
  std::vector<std::string> ignored;
  EXPECT_TRUE(probe_in_json(R"({"unixMs":5,"lon":1,"lat":2,"vehicle":{"id":"a","type":"bicycle"}})",
                            parse_field_map({&entry, 1}).value(), &ignored));
  EXPECT_EQ(ignored, std::vector<std::string>{"/vehicle/type"});
}

TEST(ProbeReader, NamesAKeyThatOnlyLaterObjectsHaveOnce) {
  const std::string start = R"({"driver":"a","unixMs":5,"lon":1,"lat":2)";
  const std::string later = start + ",\"kind\":1}\n";
  ProbeReader reader{LineReader::of_text(start + "}\n" + later + later)};
  while (reader.next()) continue;
  EXPECT_EQ(fmt::to_string(fmt::join(reader.ignored_columns(), ",")), "kind");
}

TEST(Timestamp, ReadsWhatIsUnambiguous) {
  for (const char* text : {"1800000000", "1800000000000", "1800000000.000", "2027-01-15T08:00:00Z", "2027-01-15T08:00Z",
                           "2027-01-15T09:00+01:00", "20270115T080000Z", "20270115T0900+0100",
                           "2027-01-15 08:00:00 UTC", "2027-01-15 03:00:00-05", "2027-01-15T13:30:00.000+0530"}) {
    EXPECT_EQ(parse_unix_ms(text), 1'800'000'000'000) << text;
  }
  for (const char* text : {"", "1.8E+12", "46402.33", "1800000000000000", "nan", "2027-01-15T08:00:00",
                           "01/02/2027 08:00:00Z", "2027-02-30T08:00:00Z"}) {
    EXPECT_FALSE(parse_unix_ms(text)) << text;
  }
}

}  // namespace
}  // namespace kestrel::probes
