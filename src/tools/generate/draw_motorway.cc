#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "tools/generate/motorways.h"

namespace kestrel::generate {
namespace {

constexpr OsmId kIdsPerMotorway = 1 << 17;
constexpr double kMotorwayCarriagewayOffset = 11 / kTileM;
constexpr int kMaxStationsPerWay = 60;
constexpr int kStationsBetweenExits = 22;
constexpr int kStationsBetweenRuralExits = 80;
// From a crossing to where its ramps leave and join the carriageways.
constexpr int kRampStations = 4;
constexpr int kPointsPerRamp = 5;
// The sine of the shallowest crossing that gets ramps.
constexpr double kMinCrossingSine = 0.55;

// An end of a ramp.
struct Anchor {
  OsmId node;
  Spot spot;
};

// The geometry and the node ids of one motorway's carriageways.
class Carriageways {
 public:
  Carriageways(const Land& land, const Courses& motorways, uint32_t which)
      : course_(motorways.all()[which]),
        first_id_(land.first_id(land.tile(land.tile_count())) + which * kIdsPerMotorway) {}

  OsmId first_id() const { return first_id_; }
  int last() const { return static_cast<int>(course_.size()) - 1; }
  bool is_ring() const { return course_.front() == course_.back(); }
  bool has_room_for_ramps(int station) const { return station > kRampStations && station + kRampStations + 1 < last(); }
  Spot middle(int station) const { return course_[station]; }
  Spot step(int station) const { return course_[station + 1] - course_[station]; }
  Spot outwards(int station, Side side) const {
    return to_the_right(unit(step(station))) * (side == kRight ? 1.0 : -1.0);
  }

  Anchor at(int station, Side side) const {
    return {first_id_ + 2 * station + side, middle(station) + outwards(station, side) * kMotorwayCarriagewayOffset};
  }
  // Where a driver on one side leaves for, and comes back from, a crossing just after `station`.
  Anchor exit(int station, Side side) const {
    return at(side == kRight ? station + 1 - kRampStations : station + kRampStations, side);
  }
  Anchor entry(int station, Side side) const {
    return at(side == kRight ? station + kRampStations : station + 1 - kRampStations, side);
  }

 private:
  const Course& course_;
  OsmId first_id_;
};

class Drawing {
 public:
  Drawing(const Land& land, const Arterials& arterials, const Courses& motorways, uint32_t which, Sketch& sketch)
      : land_(land),
        arterials_(arterials),
        motorways_(motorways),
        which_(which),
        road_(land, motorways, which),
        sketch_(sketch),
        levels_(road_.last(), Level::kGround),
        next_node_(road_.first_id() + 2 * (road_.last() + 1)),
        next_way_(road_.first_id()) {}

  void draw() {
    int last_exit = -kStationsBetweenExits / 2;
    for (int station = 0; station < road_.last(); ++station) {
      const std::optional<Crossing> arterial = arterial_after(station);
      if (arterial) levels_[station] = Level::kBridge;
      const LandUse use = land_.use(Tile::at(road_.middle(station)));
      if (use == LandUse::kDowntown) levels_[station] = Level::kTunnel;
      if (!road_.has_room_for_ramps(station)) continue;
      draw_interchanges(station);
      const int spacing = use == LandUse::kFarmland ? kStationsBetweenRuralExits : kStationsBetweenExits;
      if (arterial && station - last_exit >= spacing && draw_exit(station, *arterial)) last_exit = station;
    }
    for (const Side side : {kRight, kLeft}) draw_carriageway(side);
    KESTREL_CHECK(next_node_ < road_.first_id() + kIdsPerMotorway);
  }

 private:
  enum class Level { kGround, kBridge, kTunnel };

  struct Crossing {
    Edge edge;
    int slot;
  };

  std::optional<Crossing> arterial_after(int station) const {
    const Tile from = Tile::at(road_.middle(station));
    const Tile to = Tile::at(road_.middle(station + 1));
    if ((from.x == to.x) == (from.y == to.y)) return std::nullopt;
    const Edge edge{std::max(from, to), from.x == to.x ? 0 : 1};
    const Spot step = road_.step(station);
    const double along = cross(road_.middle(station) - edge.tile.corner(), step) / cross(edge.along(), step);
    const int slot = static_cast<int>(std::lround(along * kBlocks));
    if (arterials_.slot_node(edge, std::clamp(slot, 1, kBlocks - 1), kRight) == 0) return std::nullopt;
    return Crossing{edge, slot};
  }

  // A diamond: on each side, a ramp down to the arterial and one back up.
  bool draw_exit(int station, Crossing crossing) {
    const Edge edge = crossing.edge;
    const double sine = cross(edge.along(), unit(road_.step(station)));
    const auto is_road = [&](int slot) { return arterials_.slot_node(edge, slot, kRight) != 0; };
    if (std::abs(sine) < kMinCrossingSine || !is_road(crossing.slot - 1) || !is_road(crossing.slot + 1)) return false;
    for (const Side side : {kRight, kLeft}) {
      const bool from_the_right = (sine > 0) == (side == kRight);
      const int slot = crossing.slot + (from_the_right ? 1 : -1);
      const Anchor near{arterials_.slot_node(edge, slot, from_the_right ? kRight : kLeft), edge.spot(slot)};
      const Anchor far{arterials_.slot_node(edge, slot, from_the_right ? kLeft : kRight), edge.spot(slot)};
      const Anchor exit = road_.exit(station, side);
      const Anchor entry = road_.entry(station, side);
      const Spot bulge = road_.outwards(station, side) * (0.4 / kBlocks);
      draw_ramp(exit, (exit.spot + near.spot) / 2.0 + bulge, near, false);
      draw_ramp(far, (far.spot + entry.spot) / 2.0 + bulge, entry, false);
      if (near.node != far.node)
        sketch_.ways.push_back({next_way_++, {near.node, far.node}, {{"highway", "primary_link"}}});
    }
    return true;
  }

  // The four ramps from this motorway onto each one that it crosses just after `station`. That one draws the rest.
  void draw_interchanges(int station) {
    for (const auto [course, at] : motorways_.near(Tile::at(road_.middle(station)))) {
      if (course == which_) continue;
      const Carriageways other{land_, motorways_, course};
      const int other_station = static_cast<int>(at);
      const Spot ours = road_.step(station);
      const Spot theirs = other.step(other_station);
      const Spot gap = other.middle(other_station) - road_.middle(station);
      const double along_ours = cross(gap, theirs) / cross(ours, theirs);
      const double along_theirs = cross(gap, ours) / cross(ours, theirs);
      if (!(along_ours >= 0 && along_ours < 1 && along_theirs >= 0 && along_theirs < 1)) continue;
      if (course < which_) levels_[station] = Level::kBridge;
      if (!other.has_room_for_ramps(other_station) || std::abs(cross(unit(ours), unit(theirs))) < kMinCrossingSine)
        continue;
      for (const Side from : {kRight, kLeft}) {
        for (const Side to : {kRight, kLeft}) {
          const Spot wide =
              (road_.outwards(station, from) + other.outwards(other_station, to)) * (4 * kMotorwayCarriagewayOffset);
          draw_ramp(road_.exit(station, from), road_.middle(station) + along_ours * ours + wide,
                    other.entry(other_station, to), true);
        }
      }
    }
  }

  // A quadratic Bezier curve.
  void draw_ramp(Anchor from, Spot control, Anchor to, bool flyover) {
    Sketch::Way ramp{next_way_++, {from.node}, {{"highway", "motorway_link"}, {"oneway", "yes"}}};
    if (flyover) ramp.tags.insert(ramp.tags.end(), {{"bridge", "yes"}, {"layer", "2"}, {"maxspeed", "70"}});
    for (int point = 1; point <= kPointsPerRamp; ++point) {
      const double t = point / (kPointsPerRamp + 1.0);
      sketch_.nodes.push_back(
          {next_node_, land_.place((1 - t) * (1 - t) * from.spot + 2 * t * (1 - t) * control + t * t * to.spot)});
      ramp.nodes.push_back(next_node_++);
    }
    ramp.nodes.push_back(to.node);
    sketch_.ways.push_back(std::move(ramp));
  }

  void draw_carriageway(Side side) {
    for (int station = road_.is_ring() ? 0 : 1; station < road_.last(); ++station) {
      sketch_.nodes.push_back({road_.at(station, side).node, land_.place(road_.at(station, side).spot)});
    }
    for (int first = 0, last = 1; first < road_.last(); ++last) {
      if (last < road_.last() && levels_[last] == levels_[first] && last - first < kMaxStationsPerWay) continue;
      Sketch::Way way{next_way_++, {}, tags(first)};
      for (int station = first; station <= last; ++station) way.nodes.push_back(node(station, side));
      if (side == kLeft) std::ranges::reverse(way.nodes);
      sketch_.ways.push_back(std::move(way));
      first = last;
    }
  }

  OsmId node(int station, Side side) const {
    if (road_.is_ring()) return road_.at(station % road_.last(), side).node;
    if (station > 0 && station < road_.last()) return road_.at(station, side).node;
    const Spot away = station == 0 ? road_.step(0) : -road_.step(station - 1);
    const auto facing = std::ranges::max_element(kCompass, {}, [&](Tile step) { return dot(step.corner(), away); });
    return arterials_.corner_node(Tile::at(road_.middle(station) + Spot{0.5, 0.5}), facing - kCompass.begin());
  }

  Tags tags(int station) const {
    const LandUse use = land_.use(Tile::at(road_.middle(station)));
    Tags tags{{"highway", "motorway"},
              {"oneway", "yes"},
              {"ref", fmt::format("M{}", which_ + 1)},
              {"maxspeed", use <= LandUse::kFarmland ? "130"
                           : use < LandUse::kOldTown ? "100"
                                                     : "80"}};
    if (which_ % 2 == 0) tags.emplace_back("toll", "yes");
    if (levels_[station] == Level::kBridge) tags.insert(tags.end(), {{"bridge", "yes"}, {"layer", "1"}});
    if (levels_[station] == Level::kTunnel) tags.insert(tags.end(), {{"tunnel", "yes"}, {"layer", "-1"}});
    return tags;
  }

  const Land& land_;
  const Arterials& arterials_;
  const Courses& motorways_;
  uint32_t which_;
  Carriageways road_;
  Sketch& sketch_;
  // This has the level of the stretch after each station.
  std::vector<Level> levels_;
  OsmId next_node_;
  OsmId next_way_;
};

}  // namespace

void draw_motorway(const Land& land, const Arterials& arterials, const Courses& motorways, uint32_t which,
                   Sketch& sketch) {
  Drawing{land, arterials, motorways, which, sketch}.draw();
}

}  // namespace kestrel::generate
