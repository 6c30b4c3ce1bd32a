#include "tools/generate/streets.h"

#include <algorithm>
#include <set>

#include "tools/generate/names.h"

namespace kestrel::generate {
namespace {

// How streets grow. All but the lengths are chances.
struct Style {
  double gate;    // That a street starts at a slot of an arterial.
  double branch;  // That one starts to one side of a street, at each block.
  double turn;    // Of a bend through a right angle, at each block.
  double join;    // That a street joins a road in its way, and does not end just short of it.
  double cross;   // That it then goes on beyond.
  double one_way;
  double service;
  int longest_blocks;
  double curve_blocks;   // How far streets swing from the lattice.
  double jitter_blocks;  // How far each junction strays by itself.
};

// By LandUse.
// clang-format off
constexpr std::array<Style, 8> kStyles{{
    // gate branch turn  join  cross one_way service longest curve jitter
    {0.00,  0.00,  0.00, 0.00, 0.00, 0.00,   0.00,   0,      0.0,  0.00},  // Country
    {0.02,  0.03,  0.20, 0.50, 0.00, 0.00,   0.00,   5,      1.0,  0.20},  // Farmland
    {0.04,  0.05,  0.30, 0.50, 0.00, 0.00,   0.50,   12,     1.0,  0.20},  // Park
    {0.20,  0.22,  0.10, 0.55, 0.30, 0.05,   0.35,   8,      0.3,  0.10},  // Industry
    {0.28,  0.70,  0.10, 0.30, 0.20, 0.10,   0.08,   9,      1.2,  0.13},  // Suburb
    {0.50,  0.75,  0.12, 0.72, 0.55, 0.35,   0.06,   10,     0.8,  0.20},  // Old town
    {0.65,  0.35,  0.00, 0.90, 0.90, 0.35,   0.04,   24,     0.0,  0.04},  // Grid
    {1.00,  1.00,  0.00, 1.00, 1.00, 0.66,   0.00,   24,     0.0,  0.00},  // Downtown
}};
// clang-format on

constexpr double kDowntownSignalChance = 0.25;
// That a one-way has one, and that a link joins two streets that end a block apart.
constexpr double kContraflowChance = 0.25;
constexpr double kBusLaneChance = 0.1;
constexpr double kCyclewayChance = 0.2;
constexpr double kBuswayChance = 0.02;

// A point of the tile's own finer lattice, in blocks. Those on the border are the arterials' slots.
using Point = Tile;

bool is_inside(Point point) { return std::min(point.x, point.y) > 0 && std::max(point.x, point.y) < kBlocks; }

class Neighbourhood {
 public:
  Neighbourhood(const Country& country, Tile tile, Sketch& sketch)
      : country_(country),
        tile_(tile),
        downtown_(country.land.use(tile) == LandUse::kDowntown),
        style_(kStyles[static_cast<size_t>(country.land.use(tile))]),
        random_(country.land.dice().roll(Dice::Purpose::kStreets, tile)),
        sketch_(sketch),
        next_node_(country.land.first_id(tile) + Arterials::kIdsUsed),
        next_way_(next_node_) {}

  void draw() {
    for (Spot& swing : swings_) swing = any_offset(random_, style_.curve_blocks);
    open_gates();
    // Downtown, streets from the arterials go first, and so run right across the tile.
    for (size_t next = 0; next < starts_.size(); ++next) {
      if (!downtown_) std::swap(starts_[next], starts_[next + random_.below(starts_.size() - next)]);
      grow_street(starts_[next]);
    }
  }

  // Links join only the ends of ways, so they make no new junction on any street.
  void add_lanes(size_t first_way) {
    std::set<OsmId> ends;
    for (Sketch::Way& way : std::span{sketch_.ways}.subspan(first_way)) {
      ends.insert({way.nodes.front(), way.nodes.back()});
      if (way.tags.back().first != "oneway") continue;
      if (random_.chance(kContraflowChance)) way.tags.emplace_back("oneway:bicycle", "no");
      if (random_.chance(kBusLaneChance)) way.tags.insert(way.tags.end(), {{"lanes", "2"}, {"lanes:psv", "1"}});
    }
    for (int index = 0; index < 2 * kBlocks * kBlocks; ++index) {
      const int direction = index % 2;
      const Point from{index / 2 % kBlocks, index / 2 / kBlocks};
      const Point to = from + kCompass[direction];
      if (!ends.contains(at(from).node) || !ends.contains(at(to).node) || at(from).has_street[direction]) continue;
      if ((is_inside(from) || is_inside(to)) && !is_obstructed(from, to)) offer_link({at(from).node, at(to).node});
    }
  }

 private:
  void offer_link(const std::vector<OsmId>& nodes) {
    if (random_.chance(kCyclewayChance)) {
      sketch_.ways.push_back({next_way_++, nodes, {{"highway", "cycleway"}}});
    } else if (random_.chance(kBuswayChance)) {
      sketch_.ways.push_back({next_way_++, nodes, {{"highway", "busway"}, {"psv", "designated"}}});
    }
  }

  struct Start {
    Point point;
    int direction;
  };

  struct Crossing {
    OsmId node = 0;  // 0 until a road passes.
    Spot jitter;
    std::array<bool, 4> has_street{};
  };

  Crossing& at(Point point) { return crossings_[point.y][point.x]; }

  void open_gates() {
    const Arterials& arterials = country_.arterials;
    for (int slot = 1; slot < kBlocks; ++slot) {
      open_gate({{0, slot}, 0}, arterials.slot_node({tile_, 1}, slot, kRight));
      open_gate({{slot, 0}, 1}, arterials.slot_node({tile_, 0}, slot, kLeft));
      open_gate({{kBlocks, slot}, 2}, arterials.slot_node({tile_ + kCompass[0], 1}, slot, kLeft));
      open_gate({{slot, kBlocks}, 3}, arterials.slot_node({tile_ + kCompass[1], 0}, slot, kRight));
    }
  }

  void open_gate(Start start, OsmId node) {
    at(start.point).node = node;
    if (node != 0 && random_.chance(style_.gate)) starts_.push_back(start);
  }

  // Swings by a few waves that vanish at the border, where the arterials are.
  Spot curved(Spot blocks) const {
    const Spot t = blocks / double{kBlocks};
    const auto arch = [](double x) { return 4 * x * (1 - x); };
    const auto wave = [](double x) { return 6 * x * (1 - x) * (1 - 2 * x); };
    const Spot swing = swings_[0] * arch(t.real()) * arch(t.imag()) + swings_[1] * wave(t.real()) * arch(t.imag()) +
                       swings_[2] * arch(t.real()) * wave(t.imag()) + swings_[3] * wave(t.real()) * wave(t.imag());
    return tile_.corner() + t + swing * (0.8 / kBlocks);
  }

  bool is_obstructed(Point from, Point to) const {
    return std::ranges::any_of(std::array{(from.corner() + to.corner()) / 2.0, to.corner()}, [&](Spot blocks) {
      return country_.rivers.cover(curved(blocks)) || (!downtown_ && country_.motorways.cover(curved(blocks)));
    });
  }

  OsmId add_node(Spot blocks, bool signal) {
    sketch_.nodes.push_back({next_node_, country_.land.place(curved(blocks)), signal});
    return next_node_++;
  }

  // Lays one block of street, with a point partway if streets curve here.
  void lay_block(Point from, int direction, std::vector<OsmId>& nodes) {
    const Point to = from + kCompass[direction];
    if (at(to).node == 0) {
      at(to).jitter = any_offset(random_, style_.jitter_blocks);
      at(to).node = add_node(to.corner() + at(to).jitter, downtown_ && random_.chance(kDowntownSignalChance));
    }
    if (style_.curve_blocks > 0) {
      const Spot halfway = (from.corner() + at(from).jitter + to.corner() + at(to).jitter) / 2.0;
      nodes.push_back(add_node(halfway + any_offset(random_, style_.jitter_blocks / 3), false));
    }
    nodes.push_back(at(to).node);
    at(from).has_street[direction] = at(to).has_street[opposite_of(direction)] = true;
  }

  void grow_street(Start start) {
    auto [point, direction] = start;
    const bool service = random_.chance(style_.service);
    const int longest = downtown_ ? style_.longest_blocks : 1 + static_cast<int>(random_.below(style_.longest_blocks));
    std::vector<OsmId> nodes{at(point).node};
    bool ends_on_road = false;
    for (int blocks = 0; blocks < longest && !at(point).has_street[direction]; ++blocks) {
      const Point next = point + kCompass[direction];
      const bool meets_road = at(next).node != 0;
      if (meets_road ? !random_.chance(style_.join) : !is_inside(next)) break;
      if (is_obstructed(point, next)) break;
      lay_block(point, direction, nodes);
      point = next;
      ends_on_road = meets_road;
      if (meets_road && !(is_inside(point) && random_.chance(style_.cross))) break;
      if (meets_road) continue;
      if (!service) offer_branches(point, direction);
      if (random_.chance(style_.turn)) direction = random_.chance(0.5) ? left_of(direction) : right_of(direction);
    }
    if (nodes.size() > 1) add_way(start, std::move(nodes), service, ends_on_road);
  }

  void offer_branches(Point point, int direction) {
    for (const int side : {left_of(direction), right_of(direction)}) {
      if (random_.chance(style_.branch)) starts_.push_back({point, side});
    }
  }

  void add_way(Start start, std::vector<OsmId> nodes, bool service, bool ends_on_road) {
    // A downtown street keeps its name and its direction from tile to tile.
    const int axis = start.direction % 2;
    const int line = axis == 0 ? tile_.y * kBlocks + start.point.y : tile_.x * kBlocks + start.point.x;
    Random of_line = country_.land.dice().roll(Dice::Purpose::kLines, {line, axis}, 1);
    Random& random = downtown_ ? of_line : random_;

    Tags tags{{"highway", service ? "service" : "residential"}};
    if (service) tags.emplace_back("service", "parking_aisle");
    if (!service) tags.emplace_back("name", road_name(random, ends_on_road || downtown_ ? "Street" : "Close"));
    if (!service && random.chance(0.3)) tags.emplace_back("maxspeed", random.chance(0.5) ? "30" : "40");
    if (ends_on_road && random.chance(style_.one_way)) {
      tags.emplace_back("oneway", "yes");
      if ((line % 2 == 0) != (start.direction < 2)) std::ranges::reverse(nodes);
    }
    sketch_.ways.push_back({next_way_++, std::move(nodes), std::move(tags)});
  }

  // A node at each crossing, and one partway along each block.
  static_assert(Arterials::kIdsUsed + 3 * kBlocks * kBlocks <= Land::kIdsPerTile);

  const Country& country_;
  Tile tile_;
  bool downtown_;
  const Style& style_;
  Random random_;
  Sketch& sketch_;
  OsmId next_node_;
  OsmId next_way_;
  std::array<Spot, 4> swings_;
  std::array<std::array<Crossing, kBlocks + 1>, kBlocks + 1> crossings_;
  std::vector<Start> starts_;
};

}  // namespace

void draw_streets(const Country& country, Tile tile, bool with_lanes, Sketch& sketch) {
  if (country.land.use(tile) == LandUse::kCountry) return;
  const size_t first_way = sketch.ways.size();
  Neighbourhood streets{country, tile, sketch};
  streets.draw();
  if (with_lanes) streets.add_lanes(first_way);
}

}  // namespace kestrel::generate
