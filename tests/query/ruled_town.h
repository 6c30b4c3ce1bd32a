// Random towns with all that can bind a car at a stop, imported from OSM as real ones are.
#pragma once

#include <fstream>

#include "base/random.h"
#include "import/read_osm.h"
#include "query/closures.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::query {

// A grid with one-way streets, tolls, booths, zones, gates, bollards, short links, and bans via nodes and via ways.
// Some of its roads, gates and bans hold from 9:00 to 12:00 UTC, and others from 12:00 to 15:00.
class RuledTown {
 public:
  explicit RuledTown(uint64_t seed) : random_(seed, 83), map(draw()) {}

  // Most lie exactly at junctions or just beside them, as that is where a stop could dodge a rule.
  v1::Point random_point() {
    const auto offset = random_.chance(0.5) ? 0 : random_.below(random_.chance(0.3) ? 5000 : 65536);
    v1::Point point = point_on(map, {SegmentId{random_.below(map.segments().size())}, static_cast<uint16_t>(offset)},
                               random_.chance(0.15));
    point.set_curb(random_.chance(0.05));
    return point;
  }
  v1::RouteRequest random_route() {
    v1::RouteRequest request;
    for (uint64_t left = 3 + random_.below(3); left > 0; --left) {
      const bool repeats = !request.points().empty() && random_.chance(0.05);
      *request.add_points() = repeats ? v1::Point{*request.points().rbegin()} : random_point();
    }
    request.set_with_positions(true);
    request.set_continue_straight(random_.chance(0.3));
    return request;
  }

 private:
  struct Way {
    int id, from, to;
  };

  static std::string tag(std::string_view key, std::string_view value) {
    return fmt::format(R"(<tag k="{}" v="{}"/>)", key, value);
  }
  std::string tag_if(double chance, std::string_view key, std::string_view value) {
    return random_.chance(chance) ? tag(key, value) : "";
  }
  std::string in_hours(std::string_view value) {
    return fmt::format("{} @ ({})", value, random_.chance(0.5) ? "09:00-12:00" : "12:00-15:00");
  }
  int add_node(Metres at, std::string_view tags = "") {
    const Coordinate place = Plane{Coordinate::from_degrees(10, 48)}.to_coordinate(at);
    places_.push_back(at);
    nodes_ += fmt::format(R"(<node id="{}" lon="{:.7f}" lat="{:.7f}">{}</node>)", places_.size(), place.lon(),
                          place.lat(), tags);
    return static_cast<int>(places_.size());
  }

  std::string random_barrier() {
    switch (random_.below(4)) {
      case 0:
        return tag("barrier", "bollard");
      case 1:
        return tag("barrier", "gate") + tag("access", "private");
      case 2:
        return tag("barrier", "gate") + tag("access:conditional", in_hours("no"));
      default:
        return tag("barrier", "toll_booth");
    }
  }

  void add_way(int from, int to) {
    std::string members = fmt::format(R"(<nd ref="{}"/>)", from);
    if (const Metres a = places_[from - 1], b = places_[to - 1]; random_.chance(0.12)) {
      const double share = random_.chance(0.5) ? 0.5 : 0.03;
      const Metres at{std::lerp(a.east, b.east, share), std::lerp(a.north, b.north, share)};
      members += fmt::format(R"(<nd ref="{}"/>)", add_node(at, random_barrier()));
    }
    members += fmt::format(R"(<nd ref="{}"/>)", to);
    members += tag("highway", random_.chance(0.7) ? "residential" : "secondary");
    members += tag_if(one_way_, "oneway", random_.chance(0.5) ? "yes" : "-1");
    members += tag_if(0.1, "toll", "yes");
    members += tag_if(0.05, "access", random_.chance(0.5) ? "destination" : "private");
    members += tag_if(timed_, "motor_vehicle:conditional", in_hours(random_.chance(0.8) ? "no" : "destination"));
    ways_.push_back({static_cast<int>(ways_.size()) + 1, from, to});
    rest_ += fmt::format(R"(<way id="{}">{}</way>)", ways_.size(), members);
  }

  // Returns a way at the node other than `way`, and moves the node to its far end. It has the id 0 if there is none.
  Way way_on(const Way& way, int& node) {
    std::vector<Way> next;
    std::ranges::copy_if(ways_, std::back_inserter(next),
                         [&](const Way& one) { return one.id != way.id && (one.from == node || one.to == node); });
    if (next.empty()) return {};
    const Way chosen = next[random_.below(next.size())];
    node = chosen.from == node ? chosen.to : chosen.from;
    return chosen;
  }

  void add_ban(int id) {
    const auto member = [](const char* type, int ref, const char* role) {
      return fmt::format(R"(<member type="{}" ref="{}" role="{}"/>)", type, ref, role);
    };
    const Way from = ways_[random_.below(ways_.size())];
    int node = random_.chance(0.5) ? from.from : from.to;
    const Way via = random_.chance(0.5) ? way_on(from, node) : from;
    const std::string between = via.id == from.id ? member("node", node, "via") : member("way", via.id, "via");
    const Way to = way_on(via, node);
    if (via.id == 0 || to.id == 0) return;
    rest_ += fmt::format(R"(<relation id="{}">{}{}{}{}{}</relation>)", id, member("way", from.id, "from"), between,
                         member("way", to.id, "to"), tag("type", "restriction"),
                         random_.chance(0.8) ? tag("restriction", "no_left_turn")
                                             : tag("restriction:conditional", in_hours("no_left_turn")));
  }

  map::Map draw() {
    const int side = 4 + static_cast<int>(random_.below(4));
    // One column and one row may be so narrow that their junctions count as one.
    std::array<std::vector<double>, 2> lines;
    for (std::vector<double>& own : lines) {
      for (double at = 0; std::ssize(own) < side; at += random_.chance(0.1) ? 5 : random_.uniform(60, 300))
        own.push_back(at);
    }
    for (int index = 0; index < side * side; ++index) add_node({lines[0][index % side], lines[1][index / side]});
    for (int node = 1; node <= side * side; ++node) {
      if (node % side != 0 && random_.chance(0.9)) add_way(node, node + 1);
      if (node + side <= side * side && random_.chance(0.9)) add_way(node, node + side);
    }
    for (int id = 1; id <= 2 * side; ++id) add_ban(id);
    const test::TempDir folder;
    std::ofstream{folder / "town.osm"} << R"(<osm version="0.6">)" << nodes_ << rest_ << "</osm>";
    return test::make_map(import::read_osm(folder / "town.osm", {}, {.time_zone = "UTC"}).network,
                          {.region_segments = random_.chance(0.5) ? 60U : 100'000U});
  }

  Random random_;
  const double one_way_ = random_.uniform(0, 0.4);
  const double timed_ = random_.uniform(0.03, 0.25);
  std::vector<Metres> places_;
  std::vector<Way> ways_;
  std::string nodes_;
  std::string rest_;

 public:
  const map::Map map;
};

// How many towns a test takes. KESTREL_SEEDS gives another number.
inline uint64_t ruled_towns(uint64_t usual) {
  const char* const given = std::getenv("KESTREL_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return given == nullptr ? usual : std::stoull(given);
}

}  // namespace kestrel::query
