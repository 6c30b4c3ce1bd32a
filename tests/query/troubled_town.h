#pragma once

#include <fstream>

#include "base/random.h"
#include "import/read_osm.h"
#include "query/closures.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::query {

// A random town from an OSM file, with one-way and private streets, gates, bollards, restrictions and timed rules.
// Every fourth is one of test::random_map instead, which has odder shapes.
class TroubledTown {
 public:
  // The timed rules hold at the first of these, and not at the second.
  static constexpr int64_t kMondayMs = 1'799'064'000'000;
  static constexpr int64_t kTuesdayMs = kMondayMs + 86'400'000;

  explicit TroubledTown(uint64_t seed) : random{seed}, map{seed % 4 == 0 ? test::random_map(seed) : draw()} {}
  TroubledTown(uint64_t seed, map::Map real) : random{seed}, map{std::move(real)} {}

  // Each call closes other roads, some of them in one direction.
  Closures at(int64_t unix_ms) {
    const double share = 0.04 * static_cast<double>(random.below(4));
    const uint64_t seed = random.below(1'000'000);
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.original_of(id).value}.chance(share) ||
          Random{seed + 1, map.segment(id).road.value}.chance(share))
        closed.push_back(id);
    }
    return Closures{map, closed, unix_ms};
  }

  // Many are exactly at a junction, or close to one.
  map::Position any_position() {
    const SegmentId id = map.original_of(SegmentId{random.below(map.segments().size())});
    const uint64_t kind = random.below(6), near = random.below(16'000);
    return {id, static_cast<uint16_t>(kind == 0   ? 0
                                      : kind == 1 ? near
                                      : kind == 2 ? 65535 - near
                                                  : random.below(65536))};
  }
  v1::Point any_address() {
    const auto aside_m = [&] { return random.chance(0.5) ? 0 : static_cast<double>(random.below(17)) - 8; };
    const Coordinate place = Plane{map::place_at(map, any_position())}.to_coordinate({aside_m(), aside_m()});
    v1::Point point;
    point.set_lon(place.lon());
    point.set_lat(place.lat());
    point.set_curb(random.chance(0.2));
    return point;
  }
  v1::Point any_point() { return random.chance(0.5) ? any_address() : point_on(map, any_position(), true); }

  Random random;
  const map::Map map;

 private:
  static constexpr int kSide = 6;

  struct Way {
    int id, from, to;
  };

  static std::string tag(std::string_view key, std::string_view value) {
    return fmt::format(R"(<tag k="{}" v="{}"/>)", key, value);
  }
  static std::string node(int id, double east, double north, const std::string& tags = "") {
    const Coordinate place = Plane{Coordinate::from_degrees(10, 45)}.to_coordinate({100 * east, 100 * north});
    return fmt::format(R"(<node id="{}" lon="{:.7f}" lat="{:.7f}">{}</node>)", id, place.lon(), place.lat(), tags);
  }
  std::string sometimes(double chance, std::initializer_list<std::string> choices) {
    return random.chance(chance) ? choices.begin()[random.below(choices.size())] : "";
  }

  std::string restrictions(const std::vector<Way>& ways) {
    const auto member = [](const char* type, int id, const char* role) {
      return fmt::format(R"(<member type="{}" ref="{}" role="{}"/>)", type, id, role);
    };
    std::string text;
    for (int id = 1, count = static_cast<int>(random.below(14)); id <= count; ++id) {
      std::vector<Way> path{ways[random.below(ways.size())]};
      for (size_t length = 2 + random.below(2), tries = 0; path.size() < length && tries < 500; ++tries) {
        Way next = ways[random.below(ways.size())];
        if (next.to == path.back().to) std::swap(next.from, next.to);
        if (next.from == path.back().to && (length == 2 || next.id != path.back().id)) path.push_back(next);
      }
      if (path.size() < 2) continue;
      const char* kind = path[0].id == path[1].id ? "no_u_turn" : "no_straight_on";
      text += fmt::format(
          R"(<relation id="{}">{}{}{}{}{}</relation>)", id, member("way", path[0].id, "from"),
          path.size() == 2 ? member("node", path[0].to, "via") : member("way", path[1].id, "via"),
          member("way", path.back().id, "to"), tag("type", "restriction"),
          random.chance(0.3) ? tag("restriction:conditional", fmt::format("{} @ Mo", kind)) : tag("restriction", kind));
    }
    return text;
  }

  map::Map draw() {
    std::string corners, middles, streets;
    std::vector<Way> ways;
    for (int at = 0; at < kSide * kSide; ++at) {
      const int east = at % kSide, north = at / kSide;
      corners += node(1 + at, east, north);
      for (const auto& [right, up] : {std::pair{1, 0}, {0, 1}}) {
        if (east + right == kSide || north + up == kSide || random.chance(0.12)) continue;
        const Way way{static_cast<int>(ways.size()) + 1, 1 + at, 1 + at + right + kSide * up};
        const double along = random.chance(0.5) ? 0.5 : 0.1;
        middles += node(100 + way.id, east + along * right, north + along * up,
                        sometimes(0.1, {tag("barrier", "bollard"), tag("barrier", "gate") + tag("access", "private"),
                                        tag("barrier", "gate") + tag("opening_hours", "Tu")}));
        streets += fmt::format(R"(<way id="{}"><nd ref="{}"/><nd ref="{}"/><nd ref="{}"/>{})", way.id, way.from,
                               100 + way.id, way.to, tag("highway", "residential"));
        streets += sometimes(0.25, {tag("oneway", "yes"), tag("oneway", "-1")});
        streets += sometimes(0.15, {tag("access", "private"), tag("access:conditional", "destination @ Mo"),
                                    tag("vehicle:conditional", "no @ Mo")});
        streets += "</way>";
        ways.push_back(way);
      }
    }
    const test::TempDir folder;
    std::ofstream{folder / "town.osm"} << R"(<osm version="0.6">)" << corners << middles << streets
                                       << restrictions(ways) << "</osm>";
    return test::make_map(import::read_osm(folder / "town.osm", {}, {.time_zone = "UTC"}).network,
                          {.region_segments = random.chance(0.5) ? 40U : 4000U});
  }
};

}  // namespace kestrel::query
