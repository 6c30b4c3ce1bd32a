// Random tags, each made from a plain description of what they mean. That description is the oracle.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <osmium/builder/attr.hpp>

#include "base/random.h"
#include "import/drawn_osm.h"
#include "import/tags.h"
#include "map/hours/schedule.h"

namespace kestrel::import {
namespace {

using map::Segment;
using TagMap = std::map<std::string, std::string>;
using testing::HasSubstr;

constexpr int kRounds = 3000;
const std::array kAllProfiles{Profile::kCar, Profile::kTaxi, Profile::kMotorbike, Profile::kBicycle};

template <typename T>
T any_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

// One OSM object, as a vehicle reads it.
class Tagged {
 public:
  Tagged(const TagMap& tags, const Vehicle& vehicle)
      : tags_(buffer_.get<osmium::Way>(osmium::builder::add_way(buffer_, osmium::builder::attr::_tags(tags))).tags(),
              vehicle) {}

  OrSkipped<ReadWay> as_way() { return way_rules(tags_, doubts_); }
  ReadNode as_node() { return node_rules(tags_, doubts_); }
  OrSkipped<std::vector<RestrictionRules>> as_restriction() { return restriction_rules(tags_, doubts_); }
  std::set<std::string> keys_not_understood() const {
    std::set<std::string> keys;
    for (const Tag tag : doubts_.not_understood) keys.emplace(tag.key);
    return keys;
  }

 private:
  osmium::memory::Buffer buffer_{1024};
  Tags tags_;
  Doubts doubts_;
};

// Monday is day 0.
bool holds_at(const std::string& schedule, int day, int hour) {
  const map::LocalTime time{seconds_at("2027-01-04 00:30") + int64_t{3600} * (24 * day + hour)};
  return !schedule.empty() &&
         map::Schedule::parse(schedule).value().holds([&](auto&) { return std::pair{time, map::SunTimes{}}; });
}

Access access_at(const OrSkipped<ReadWay>& way, size_t direction, int hour) {
  if (!way || !way->rules.directions[direction].open) return Access::kNo;
  const Timing& timing = way->timings[direction];
  if (std::ranges::any_of(timing.closed, [&](const std::string& one) { return holds_at(one, 0, hour); }))
    return Access::kNo;
  const bool is_limited = (way->rules.directions[direction].flags & Segment::kDestinationOnly) != 0;
  return is_limited || holds_at(timing.limited, 0, hour) ? Access::kDestination : Access::kYes;
}

// One kind of limit on a way.
struct Limit {
  Access access(double own, size_t direction, int hour) const {
    if (only_direction.value_or(direction) != direction) return Access::kYes;
    const bool in_hours = from_hour <= hour && hour < to_hour;
    const double now = for_lorries ? *for_lorries : timed && in_hours ? *timed : usual;
    return own <= now ? Access::kYes : spares_destination && !for_lorries ? Access::kDestination : Access::kNo;
  }

  double usual = INFINITY;
  std::optional<double> timed;
  std::optional<double> for_lorries;
  std::optional<size_t> only_direction;
  bool spares_destination = false;
  int from_hour = 0;
  int to_hour = 0;
};

Limit add_random_limit(Random& random, const std::string& stem, double own, TagMap& tags) {
  const bool is_weight = stem == "maxweight" || stem == "maxweightrating" || stem == "maxaxleload";
  const auto number = [&] { return own * any_of(random, {0.5, 0.9, 1.1, 2.0}); };
  const auto text = [&](double value) {
    if (random.chance(0.3)) return fmt::format("{:.0f} {}", value * (is_weight ? 1000 : 100), is_weight ? "kg" : "cm");
    return fmt::format("{:.2f}{}", value, random.chance(0.5) ? "" : is_weight ? " t" : " m");
  };
  Limit limit{.from_hour = static_cast<int>(random.below(12)), .to_hour = static_cast<int>(12 + random.below(12))};
  if (random.chance(0.3)) limit.only_direction = random.below(2);
  const std::string side = !limit.only_direction ? "" : limit.only_direction == kForward ? ":forward" : ":backward";
  if (random.chance(0.8)) tags[stem + side] = text(limit.usual = number());
  std::vector<std::string> clauses;
  if (random.chance(0.4)) {
    limit.timed = random.chance(0.3) ? INFINITY : number();
    clauses.push_back(fmt::format("{} @ ({:02}:00-{:02}:00)", std::isinf(*limit.timed) ? "none" : text(*limit.timed),
                                  limit.from_hour, limit.to_hour));
  }
  limit.spares_destination = random.chance(0.3);
  if (limit.spares_destination) clauses.emplace_back(any_of(random, {"none @ destination", "none @ delivery"}));
  if (!clauses.empty()) tags[stem + side + ":conditional"] = fmt::to_string(fmt::join(clauses, "; "));
  if (random.chance(0.2)) tags[stem + ":hgv" + side] = text(limit.for_lorries.emplace(number()));
  if (random.chance(0.2)) tags[stem + ":bus"] = "0.1";
  return limit;
}

TEST(RandomTags, LimitsOfSizeHoldForAnyVehicle) {
  std::map<Access, int> seen;
  for (uint64_t seed = 0; seed < kRounds; ++seed) {
    Random random{seed};
    Vehicle vehicle = Vehicle::of(Profile::kCar);
    const bool is_lorry = random.chance(0.5);
    if (is_lorry) vehicle.keys.modes.front() = "hgv";
    const Vehicle::Size size = vehicle.size = {random.uniform(1, 4),
                                               random.uniform(1, 3),
                                               random.uniform(2, 18),
                                               random.uniform(1, 40),
                                               4,
                                               static_cast<int>(2 + random.below(4))};
    TagMap tags{{"highway", "residential"}};
    std::vector<std::pair<Limit, double>> limits;
    for (const auto& [key, own] : std::map<std::string, double>{{"maxheight", size.height_m},
                                                                {"maxheight:physical", size.height_m},
                                                                {"maxwidth", size.width_m},
                                                                {"maxlength", size.length_m},
                                                                {"maxweight", size.weight_t},
                                                                {"maxweightrating", size.weight_t},
                                                                {"maxaxleload", size.weight_t / size.axles}}) {
      if (!random.chance(0.25)) continue;
      limits.emplace_back(add_random_limit(random, key, own, tags), own);
      if (!is_lorry) limits.back().first.for_lorries.reset();
    }
    Tagged tagged{tags, vehicle};
    const OrSkipped<ReadWay> way = tagged.as_way();
    for (const size_t direction : {kForward, kBackward}) {
      const int hour = static_cast<int>(random.below(24));
      Access right = Access::kYes;
      for (const auto& [limit, own] : limits) right = std::min(right, limit.access(own, direction, hour));
      ++seen[right];
      ASSERT_EQ(access_at(way, direction, hour), right) << fmt::format("seed {} at {}: {}", seed, hour, tags);
    }
    ASSERT_THAT(tagged.keys_not_understood(), testing::IsEmpty()) << seed;
  }
  EXPECT_GT(seen[Access::kDestination], 100);
}

TEST(RandomTags, TheMostSpecificKeyOfAVehicleOpensAPath) {
  const std::map<Profile, std::vector<std::string>> hierarchy{
      {Profile::kCar, {"motorcar", "motor_vehicle", "vehicle"}},
      {Profile::kTaxi, {"taxi", "psv", "motorcar", "motor_vehicle", "vehicle"}},
      {Profile::kMotorbike, {"motorcycle", "motor_vehicle", "vehicle"}},
      {Profile::kBicycle, {"bicycle", "vehicle"}}};
  const std::map<std::string, Access> meanings{
      {"yes", Access::kYes}, {"destination", Access::kDestination}, {"no", Access::kNo}, {"agricultural", Access::kNo}};
  for (uint64_t seed = 0; seed < kRounds; ++seed) {
    Random random{seed};
    const Profile profile = kAllProfiles[random.below(kAllProfiles.size())];
    // Walkers are barred, so that a bicycle is not pushed.
    TagMap tags{{"highway", any_of(random, {"pedestrian", "busway"})}, {"foot", "no"}};
    if (profile != Profile::kBicycle) tags["highway"] = any_of(random, {"pedestrian", "track", "path", "cycleway"});
    for (const char* key : {"access", "vehicle", "motor_vehicle", "motorcar", "motorcycle", "taxi", "psv", "bicycle"}) {
      if (random.chance(0.25)) tags[key] = any_of(random, {"yes", "destination", "no", "agricultural"});
    }
    const auto& keys = hierarchy.at(profile);
    const auto key = std::ranges::find_if(keys, [&](const std::string& one) { return tags.contains(one); });
    ASSERT_EQ(access_at(Tagged{tags, Vehicle::of(profile)}.as_way(), kForward, 12),
              key == keys.end() ? Access::kNo : meanings.at(tags[*key]))
        << fmt::format("seed {}: {}", seed, tags);
  }
}

TEST(RandomTags, ASeasonalRoadCarriesNoThroughTrafficUnlessItsDatesAreGiven) {
  for (uint64_t seed = 0; seed < kRounds; ++seed) {
    Random random{seed};
    TagMap tags{{"highway", any_of(random, {"primary", "unclassified", "service"})}};
    const std::string key = any_of(random, {"seasonal", "ice_road", "winter_road"});
    const bool is_seasonal = random.chance(0.7);
    tags[key] = is_seasonal ? "yes" : "no";
    if (key == "seasonal" && random.chance(0.7)) {
      tags[key] = is_seasonal ? any_of(random, {"summer", "winter", "dry_season", "spring;summer;autumn"})
                              : "spring;summer;autumn;winter";
    }
    // Both leave it open at noon in January.
    const std::string closed = any_of(random, {"", "May-Oct", "22:00-06:00"});
    if (!closed.empty()) tags["access:conditional"] = "no @ (" + closed + ")";
    Vehicle vehicle = Vehicle::of(kAllProfiles[random.below(kAllProfiles.size())]);
    Tagged tagged{tags, vehicle};
    const bool is_in_doubt = is_seasonal && closed != "May-Oct";
    ASSERT_EQ(access_at(tagged.as_way(), kForward, 12), is_in_doubt ? Access::kDestination : Access::kYes)
        << fmt::format("seed {}: {}", seed, tags);
    ASSERT_EQ(tagged.keys_not_understood().contains(key), is_in_doubt) << seed;

    tags.erase("highway");
    tags["barrier"] = "gate";
    Tagged gate{tags, vehicle};
    ASSERT_EQ(gate.as_node().rules.kind == NodeRules::Kind::kGate, is_in_doubt)
        << fmt::format("seed {}: {}", seed, tags);
    ASSERT_EQ(gate.keys_not_understood().contains(key), is_in_doubt) << seed;
  }
}

TEST(RandomTags, ABarrierStopsCarsOnlyIfSomethingStandsOnTheRoad) {
  for (uint64_t seed = 0; seed < kRounds; ++seed) {
    Random random{seed};
    TagMap tags;
    std::vector<std::string> kinds{any_of(random, {"cattle_grid", "coupure", "spikes", "speed_bump", "gate", "arch"})};
    const bool is_sound = random.chance(0.5), has_fence = random.chance(0.5), has_wall = random.chance(0.2);
    const bool has_unknown = random.chance(0.2);
    if (is_sound) tags["sensory"] = any_of(random, {"audible", "audio"});
    if (has_fence) kinds.emplace_back("fence");
    if (has_wall) kinds.emplace_back(any_of(random, {"wall", "bollard", "block"}));
    if (has_unknown) kinds.emplace_back("portcullis");
    std::shuffle(kinds.begin(), kinds.end(), random);
    tags["barrier"] = fmt::to_string(fmt::join(kinds, ";"));
    Tagged tagged{tags, Vehicle::of(kAllProfiles[random.below(3)])};
    ASSERT_EQ(tagged.as_node().rules.kind == NodeRules::Kind::kBarrier,
              (has_fence && !is_sound) || has_wall || has_unknown)
        << fmt::format("seed {}: {}", seed, tags);
    ASSERT_EQ(tagged.keys_not_understood().contains("barrier"), has_unknown) << seed;
  }
}

// Where the days are in doubt the ban may hold on any of them, but never outside its hours, and always within both.
TEST(RandomTags, ABanKeepsItsHoursHoweverItsDaysAreSpelt) {
  const std::vector<std::vector<std::string>> spellings{{"Mo", "Tu", "We", "Th", "Fr", "Sa", "Su"},
                                                        {"Monday", "Tues", "Weds", "Thurs", "Friday", "Sat", "Sunday"},
                                                        {"M", "T", "W", "T", "F", "S", "S"},
                                                        {"Lun", "Mart", "Mié", "Jue", "Vie", "Sáb", "Dom"},
                                                        {"Пн", "Вт", "Ср", "Чт", "Пт", "Сб", "Вс"}};
  for (uint64_t seed = 0; seed < 400; ++seed) {
    Random random{seed};
    const size_t language = random.below(spellings.size());
    const int first = static_cast<int>(random.below(3)), last = static_cast<int>(3 + random.below(4));
    const int from = static_cast<int>(random.below(12)), to = static_cast<int>(12 + random.below(12));
    const std::string &day_on = spellings[language][first], &day_off = spellings[language][last];
    const bool is_clear = language < 2 || (language == 2 && first != 1 && last == 4);
    const bool has_other_rule = random.chance(0.3);
    TagMap tags{{"type", "restriction"}};
    if (has_other_rule || random.chance(0.5)) {
      tags["restriction:conditional"] =
          fmt::format("no_left_turn @ ({}{}-{} {:02}:00-{:02}:00)", has_other_rule ? "Su 23:00-24:00; " : "", day_on,
                      day_off, from, to);
    } else {
      tags.insert({{"restriction", "no_left_turn"},
                   {"day_on", day_on},
                   {"day_off", day_off},
                   {"hour_on", fmt::format("{:02}:00", from)},
                   {"hour_off", std::to_string(to)}});
    }
    Tagged tagged{tags, Vehicle::of(Profile::kCar)};
    const std::string when = tagged.as_restriction().value().at(0).when;
    ASSERT_EQ(tagged.keys_not_understood().empty(), is_clear) << fmt::format("seed {}: {}", seed, tags);
    for (int day = 0; day < 7; ++day) {
      for (int hour = 0; hour < 24; ++hour) {
        const bool on_day = !is_clear || (first <= day && day <= last);
        const bool by_other = has_other_rule && day == 6 && hour == 23 && !(is_clear && last == 6);
        ASSERT_EQ(when.empty() || holds_at(when, day, hour), (on_day && from <= hour && hour < to) || by_other)
            << fmt::format("seed {}, day {}, hour {}: {}", seed, day, hour, tags);
      }
    }
  }
}

TEST(RandomTags, WordsThatMayMeanExceptDoNotNarrowABan) {
  for (const char* words : {"except", "not", "außer", "outside of", "sauf Lun-Ven"}) {
    const TagMap tags{{"type", "restriction"},
                      {"restriction:conditional", fmt::format("no_left_turn @ ({} 07:00-09:00)", words)}};
    EXPECT_EQ(Tagged(tags, Vehicle::of(Profile::kCar)).as_restriction().value().at(0).when, "") << words;
  }
}

TEST(RandomTags, AWayBelowOrAboveTheGroundIsKnownHoweverItIsTagged) {
  const std::vector<TagMap> below{{{"tunnel", "yes"}},
                                  {{"location", "underground"}},
                                  {{"level", "-1"}},
                                  {{"level", "-2;-1"}, {"layer", "-2"}},
                                  {{"parking", "underground"}},
                                  {{"covered", "yes"}, {"layer", "-1"}},
                                  {{"service", "parking_aisle"}, {"layer", "-3"}}};
  const std::vector<TagMap> above{{{"bridge", "yes"}}, {{"location", "roof"}}, {{"level", "3"}}};
  const std::vector<TagMap> level{{},
                                  {{"layer", "-1"}},
                                  {{"level", "-1;0"}},
                                  {{"level", "1"}},
                                  {{"covered", "yes"}},
                                  {{"indoor", "yes"}, {"layer", "-1"}, {"level", "0"}},
                                  {{"tunnel", "building_passage"}}};
  for (const auto& [kinds, flags] :
       {std::pair{below, int{Segment::kTunnel}}, {above, int{Segment::kBridge}}, {level, 0}}) {
    for (TagMap tags : kinds) {
      tags["highway"] = "service";
      for (const Profile profile : kAllProfiles) {
        const int found = Tagged{tags, Vehicle::of(profile)}.as_way().value().rules.directions[kForward].flags;
        EXPECT_EQ(found & (Segment::kTunnel | Segment::kBridge), flags) << fmt::format("{}", tags);
      }
    }
  }
}

TEST(RandomTags, TheReportCountsAndNamesEachTagThatIsNotUnderstood) {
  const std::vector<std::string> odd{"motorcar=sometimes", "vehicle:conditional=no @ wet",
                                     "oneway=mostly",      "oneway:conditional=maybe @ Su",
                                     "maxheight=low",      "maxweight:conditional=1 @ thaw",
                                     "access:winter=no",   "motor_vehicle:lanes=yes|perhaps",
                                     "ice_road=yes",       "access:forward={}"};
  const std::vector<std::string> plain{
      "",          "motorcar=yes",    "maxheight=default", "maxweight:conditional=7.5 @ thaw",
      "oneway=no", "access:note=ask", "bicycle=sometimes"};
  Random random{1};
  DrawnOsm osm{{"A B X C"}};
  std::map<std::string, int> counts;
  for (int way = 0; way < 100; ++way) {
    const std::string& tag = odd[random.below(odd.size())];
    ++counts[tag];
    osm.way("AB", tag).way("AB", plain[random.below(plain.size())]);
  }
  // This way is left out, and its tag is named all the same.
  osm.way("AB", "highway=track,motorcar=4x4").way("BXC").node('X', "barrier=portcullis");
  osm.restriction("restriction=no_u_turn,day_on=Lundi,hour_on=7,hour_off=9", {"BXC", "B", "BXC"});
  const Report report = osm.import().report;
  for (const auto& [tag, count] : counts)
    EXPECT_THAT(report.text(), HasSubstr(fmt::format(" {} ways with \"{}\" (such as ", count, tag)));
  for (const char* line : {R"( 1 ways with "motorcar=4x4")", R"( 1 barriers with "barrier=portcullis")",
                           R"( 1 restrictions with "day_on=Lundi")"})
    EXPECT_THAT(report.text(), HasSubstr(line));
  EXPECT_EQ(report.not_understood.size(), counts.size() + 3) << report.text();
}

}  // namespace
}  // namespace kestrel::import
