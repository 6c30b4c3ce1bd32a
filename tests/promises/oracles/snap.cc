// Scores the roads round some points by src/map/snap_rule.md, on a map file as src/map/file_format.md describes it.
// It uses nothing of Kestrel's, and passes over every road in place of the map's spatial index.
//
// usage: promises_snap MAP [CAR_SEGMENTS] < points
//
// In a map with several profiles the cars' segments come first, and only those are scored.
// A point is `KIND LON LAT HEADING REACH_M`, with a heading of -1 for none. Each gets a line that is a JSON array. For
// a `source` or a `target` that has the places that have a say in its positions, with the fields of `Candidate` in
// snapping.py. For one that was `moved`, it has the segment and distance of each road in reach that takes pickups.
// The array begins with "on_island" if the point is taken to be on one, or with "maybe_on_island" if that is in doubt.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <filesystem>
#include <iomanip>
#include <iostream>
#include <limits>
#include <map>
#include <numbers>
#include <numeric>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

namespace {

constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr double kUnitsPerDegree = 1e7;
constexpr double kEarthRadiusM = 6'371'008.8;
// Scores this close may be in either order.
constexpr double kDoubtM = 0.05;
constexpr double kOtherDirectionM = 20;
constexpr double kOnIslandM = 25;
// The rule's limit is 45, and headings are rounded.
constexpr double kStraightOnDegrees = 46;
constexpr uint32_t kJunctionCm = 600;
constexpr uint32_t kOneJunctionCm = 1200;
// A driver may be put on a junction, and from there back to the mouth of a closure.
constexpr uint32_t kBehindCm = kJunctionCm + kOneJunctionCm + 2500;

struct Coordinate {
  int32_t lon;
  int32_t lat;
};

struct Segment {
  enum Flag : uint16_t {
    kAgainstPoints = 1,
    kCopy = 2,
    kLink = 1 << 3,
    kTunnel = 1 << 5,
    kBridge = 1 << 6,
    kDestinationOnly = 1 << 7,
    kTinyIsland = 1 << 8,
    kZoneCopy = 1 << 10,
    kNoStopping = 1 << 12,
    kHairpinBan = 1 << 15
  };
  enum Class : uint8_t { kMotorway = 0, kTrunk = 1, kPrimary = 2, kFerry = 9 };

  bool has_entrances() const {
    return !(flags & (kNoStopping | kTunnel)) && road_class != kMotorway && road_class != kFerry;
  }

  uint32_t tail;
  uint32_t head;
  uint32_t road;
  uint32_t length_cm;
  uint16_t flags;
  uint8_t road_class : 6;
  uint8_t has_own_lane : 1;
  uint8_t has_toll : 1;
  uint8_t speed;
};

struct Turn {
  uint32_t to;
  uint32_t cost_ms;
};

struct Road {
  int64_t way;
  uint32_t first_point;
  uint32_t name;
};

class Map {
 public:
  explicit Map(const std::filesystem::path& path) {
    const size_t size = std::filesystem::file_size(path);
    const int file = open(path.c_str(), O_RDONLY);
    const void* bytes = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file, 0);
    close(file);
    if (bytes == MAP_FAILED) throw std::runtime_error{"cannot read " + path.string()};
    bytes_ = {static_cast<const char*>(bytes), size};
    if (!bytes_.starts_with("KESTRMAP")) throw std::runtime_error{path.string() + " is not a map"};
  }

  std::span<const Segment> segments() const { return section<Segment>(2); }

  std::span<const Turn> turns_of(uint32_t id) const {
    const auto first = section<uint32_t>(3);
    return section<Turn>(4).subspan(first[id], first[id + 1] - first[id]);
  }

  uint32_t original_of(uint32_t id) const {
    while (segments()[id].flags & Segment::kCopy) --id;
    return id;
  }

  uint32_t model_of(uint32_t id) const {
    while (segments()[id].flags & Segment::kZoneCopy) --id;
    return id;
  }

  bool leads_off_its_island(uint32_t id) const {
    std::vector<uint32_t> ahead{original_of(id)};
    std::set<uint32_t> seen;
    for (size_t next = 0; next < ahead.size(); ++next) {
      if (!(segments()[ahead[next]].flags & (Segment::kTinyIsland | Segment::kCopy))) return true;
      for (const Turn& turn : turns_of(ahead[next])) {
        if (seen.insert(turn.to).second) ahead.push_back(turn.to);
      }
    }
    return false;
  }

  std::span<const Coordinate> line_of(const Segment& segment) const {
    const auto roads = section<Road>(5);
    const uint32_t first = roads[segment.road].first_point;
    return section<Coordinate>(6).subspan(first, roads[segment.road + 1].first_point - first);
  }

 private:
  template <typename Row>
  std::span<const Row> section(size_t number) const {
    const uint64_t* entry = reinterpret_cast<const uint64_t*>(bytes_.data() + 24) + 3 * number;
    return {reinterpret_cast<const Row*>(bytes_.data() + entry[0]), entry[1] / sizeof(Row)};
  }

  std::string_view bytes_;
};

// The segments that start or end at each junction.
class Junctions {
 public:
  explicit Junctions(std::span<const Segment> segments) : segments_{segments}, ids_(2 * segments.size()) {
    uint32_t last = 0;
    for (const Segment& segment : segments) last = std::max({last, segment.tail, segment.head});
    first_.resize(last + 2);
    for (const Segment& segment : segments) ++first_[segment.tail], ++first_[segment.head];
    std::partial_sum(first_.begin(), first_.end(), first_.begin());
    for (uint32_t id = 0; id < segments.size(); ++id) {
      for (const uint32_t junction : {segments[id].tail, segments[id].head}) ids_[--first_[junction]] = id;
    }
  }

  std::span<const uint32_t> segments_at(uint32_t junction) const {
    return std::span{ids_}.subspan(first_[junction], first_[junction + 1] - first_[junction]);
  }

  // A junction, and all that are less than `most_cm` from it along the roads that pass, towards their head or tail.
  std::vector<uint32_t> within(uint32_t junction, uint32_t most_cm, const auto& passes) const {
    std::vector<uint32_t> group;
    for (std::set<std::pair<uint32_t, uint32_t>> next{{0, junction}}; !next.empty();) {
      const auto [away_cm, at] = next.extract(next.begin()).value();
      if (away_cm >= most_cm || std::ranges::count(group, at) > 0) continue;
      group.push_back(at);
      for (const uint32_t id : segments_at(at)) {
        const Segment& segment = segments_[id];
        const bool to_head = segment.tail == at;
        if (passes(segment, to_head)) next.emplace(away_cm + segment.length_cm, to_head ? segment.head : segment.tail);
      }
    }
    return group;
  }

 private:
  std::span<const Segment> segments_;
  std::vector<uint32_t> first_;
  std::vector<uint32_t> ids_;
};

// Metres east and north.
struct Vector {
  double x;
  double y;
  Vector operator-(Vector other) const { return {x - other.x, y - other.y}; }
  double dot(Vector other) const { return x * other.x + y * other.y; }
  double length() const { return std::sqrt(dot(*this)); }
};

struct Candidate {
  uint32_t segment;
  // Its index in the road's points, which is the same in both directions.
  size_t piece;
  double share_of_piece;
  double score_m;
  double distance_m;
  // How far the point is to the right of a car there.
  double right_m;
};

class Point {
 public:
  Point(const Map& map, std::string_view kind, double lon, double lat, double heading, double reach_m)
      : map_{map},
        is_source_{kind == "source"},
        was_moved_{kind == "moved"},
        lon_{lon * kUnitsPerDegree},
        lat_{lat * kUnitsPerDegree},
        has_heading_{heading >= 0},
        heading_{std::sin(heading * kRadiansPerDegree), std::cos(heading * kRadiansPerDegree)},
        reach_m_{reach_m + kDoubtM},
        north_m_{kEarthRadiusM * kRadiansPerDegree / kUnitsPerDegree},
        east_m_{north_m_ * std::cos(lat * kRadiansPerDegree)} {}

  // A corner of the box that holds all in reach: -1 for the south-west one, and 1 for the north-east.
  Coordinate corner(int sign) const {
    return {int32_t(std::clamp(lon_ + sign * reach_m_ / east_m_, -1.8e9, 1.8e9)),
            int32_t(lat_ + sign * reach_m_ / north_m_)};
  }

  void consider(uint32_t id, const Segment& segment, std::span<const Coordinate> line, size_t piece) {
    const Vector start = towards(line[piece]);
    const Vector end = towards(line[piece + 1]);
    const Vector along = end - start;
    if (along.dot(along) == 0) return;
    const double share = std::clamp(-start.dot(along) / along.dot(along), 0.0, 1.0);
    const Vector nearest = share == 1 ? end : Vector{start.x + share * along.x, start.y + share * along.y};
    const double distance_m = nearest.length();
    if (distance_m > std::min(reach_m_, worst_of_interest_m())) return;
    if (was_moved_) return note_for_pickups(id, segment, distance_m);
    if (segment.has_entrances() && !(segment.flags & Segment::kCopy)) {
      Street& street = streets_[segment.road];
      street.distance_m = std::min(street.distance_m, distance_m);
      street.is_island = street.is_island && segment.flags & Segment::kTinyIsland;
    }

    const double scale = (segment.flags & Segment::kAgainstPoints ? -1 : 1) / along.length();
    const Vector forward{along.x * scale, along.y * scale};
    const double score_m = distance_m + penalty_m(id, forward);
    if (score_m > worst_of_interest_m()) return;
    if (distance_m < reach_m_ - 2 * kDoubtM) best_m_ = std::min(best_m_, score_m);
    std::erase_if(candidates_, [&](const Candidate& other) {
      return other.score_m > worst_of_interest_m() || (other.segment == id && other.piece == piece);
    });
    candidates_.push_back({id, piece, share, score_m, distance_m, forward.x * nearest.y - forward.y * nearest.x});
  }

  // After all roads have been considered. Returns whether the point is on an island, and so has to consider them again.
  bool finds_itself_on_island() {
    double island_m = std::numeric_limits<double>::infinity();
    for (const auto& [road, street] : streets_) {
      if (street.is_island) island_m = std::min(island_m, street.distance_m);
    }
    bool may_be = false;
    bool must_be = true;
    for (const Candidate& candidate : candidates_) {
      if (candidate.score_m > best_m_ + kDoubtM) continue;
      const bool is_barred = !map_.segments()[candidate.segment].has_entrances();
      may_be = may_be || (is_barred && island_m < candidate.distance_m - kOnIslandM + kDoubtM);
      must_be = must_be && is_barred && island_m < candidate.distance_m - kOnIslandM - kDoubtM;
    }
    if (!may_be) return false;
    verdict_ = must_be ? R"("on_island")" : R"("maybe_on_island")";
    has_heading_ = false;
    unlikely_m_ = 500;
    best_m_ = std::numeric_limits<double>::infinity();
    candidates_.clear();
    return true;
  }

  // Prints the candidates on the roads that may win.
  void print(const Map& map, const Junctions& junctions) const {
    const char* separator = verdict_.empty() ? "" : ",";
    std::cout << '[' << verdict_;
    for (const auto& [id, distance_m] : for_pickups_) {
      std::cout << std::exchange(separator, ",") << '[' << id << ',' << distance_m << ']';
    }
    for (const Candidate& candidate : candidates_) {
      const Segment& segment = map.segments()[candidate.segment];
      const bool may_win = std::ranges::any_of(candidates_, [&](const Candidate& other) {
        return other.score_m <= best_m_ + kDoubtM && map.segments()[other.segment].road == segment.road;
      });
      if (!may_win) continue;
      const double share_along = share_of_line(map.line_of(segment), candidate);
      const double share = segment.flags & Segment::kAgainstPoints ? 1 - share_along : share_along;
      std::cout << separator << '[';
      print_fields(junctions, candidate, share);
      std::cout << ",[";
      // Wider than the rule, which leaves the doubtful ones to the checker.
      if (std::min(share, 1 - share) * segment.length_cm < 2 * kJunctionCm) {
        print_end(map, junctions, segment, false);
        std::cout << ',';
        print_end(map, junctions, segment, true);
      }
      std::cout << "],";
      print_joined(junctions, segment, share);
      std::cout << ']';
      separator = ",";
    }
    std::cout << "]\n";
  }

 private:
  struct Street {
    double distance_m = std::numeric_limits<double>::infinity();
    bool is_island = true;
  };

  void note_for_pickups(uint32_t id, const Segment& segment, double distance_m) {
    if (segment.flags & (Segment::kCopy | Segment::kNoStopping | Segment::kTunnel | Segment::kTinyIsland)) return;
    if (segment.road_class == Segment::kMotorway || segment.road_class == Segment::kFerry) return;
    double& least_m = for_pickups_.try_emplace(id, distance_m).first->second;
    least_m = std::min(least_m, distance_m);
  }

  // Prints each place to which a closure may take a point: the same one facing back, or for a driver a junction that
  // roads join to it close by.
  void print_joined(const Junctions& junctions, const Segment& road, double share) const {
    const char* separator = "";
    const auto print = [&](uint32_t id, double at) {
      std::cout << std::exchange(separator, ",") << '[' << id << ',' << at << ','
                << map_.segments()[id].length_cm / 100.0 << ',';
      print_ways_behind(junctions, id);
      std::cout << ']';
    };
    std::cout << '[';
    for (const uint32_t id : junctions.segments_at(road.head)) {
      const Segment& other = map_.segments()[id];
      if (other.road == road.road && (other.flags ^ road.flags) & Segment::kAgainstPoints) print(id, 1 - share);
    }
    for (const auto& [end, along] : {std::pair{road.tail, share}, {road.head, 1 - share}}) {
      const auto to_end_cm = static_cast<uint32_t>(along * road.length_cm);
      if (!is_source_ || to_end_cm >= kBehindCm) continue;
      for (const uint32_t junction : junctions.within(end, kBehindCm - to_end_cm, [](auto&, bool) { return true; })) {
        for (const uint32_t id : junctions.segments_at(junction)) print(id, map_.segments()[id].head == junction);
      }
    }
    std::cout << ']';
  }

  void print_fields(const Junctions& junctions, const Candidate& candidate, double share) const {
    const Segment& segment = map_.segments()[candidate.segment];
    std::cout << candidate.segment << ',' << segment.road << ',' << candidate.piece << ','
              << bool(segment.flags & Segment::kAgainstPoints) << ',' << bool(segment.flags & Segment::kCopy) << ','
              << segment.length_cm / 100.0 << ',' << share << ',' << candidate.score_m << ',' << candidate.distance_m
              << ',' << candidate.right_m << ',';
    print_ways_behind(junctions, candidate.segment);
  }

  // Prints the segment and length of each way from which a car may go straight on into this one.
  void print_ways_behind(const Junctions& junctions, uint32_t id) const {
    const Segment& segment = map_.segments()[id];
    const Vector ahead = line_from(map_, segment, false).second;
    const char* separator = "";
    std::cout << '[';
    for (const uint32_t other : junctions.segments_at(segment.tail)) {
      const Segment& way = map_.segments()[other];
      if (std::ranges::count(map_.turns_of(other), id, &Turn::to) == 0) continue;
      if (-line_from(map_, way, true).second.dot(ahead) < std::cos(kStraightOnDegrees * kRadiansPerDegree)) continue;
      std::cout << std::exchange(separator, ",") << '[' << other << ',' << way.length_cm / 100.0 << ']';
    }
    std::cout << ']';
  }

  // Prints the ways into and out of the junction at a segment's tail or head. Their score is their penalty alone, and
  // their distance is that junction's.
  void print_end(const Map& map, const Junctions& junctions, const Segment& road, bool is_head) const {
    const double distance_m = line_from(map, road, is_head).first.length();
    const char* separator = "";
    std::cout << '[';
    const uint32_t first = is_head ? road.head : road.tail;
    const std::vector<uint32_t> group = junctions.within(first, kOneJunctionCm, [&](const Segment& link, bool to_head) {
      return link.length_cm < kJunctionCm && line_from(map, link, to_head).first.length() <= reach_m_ - kDoubtM;
    });
    for (const uint32_t junction : group) {
      for (const uint32_t id : junctions.segments_at(junction)) {
        const uint32_t original = map.original_of(id);
        const Segment& segment = map.segments()[original];
        for (const bool arrives : {false, true}) {
          if ((arrives ? segment.head : segment.tail) != junction) continue;
          const auto [place, away] = line_from(map, segment, arrives);
          const Vector forward = arrives ? Vector{-away.x, -away.y} : away;
          const double score_m = penalty_m(original, forward) + (segment.flags & Segment::kDestinationOnly ? 100 : 0);
          std::cout << std::exchange(separator, ",") << '[';
          print_fields(junctions, {id, 0, 0, score_m, distance_m, forward.x * place.y - forward.y * place.x}, arrives);
          const bool is_link =
              segment.length_cm < kJunctionCm && std::ranges::count(group, arrives ? segment.tail : segment.head) > 0;
          const double line_m = place.dot(away) > 0 ? place.length() : std::abs(away.x * place.y - away.y * place.x);
          std::cout << ",[],[]," << (junction == first) << ',' << is_link << ',' << line_m << ',' << original << ",[";
          const char* comma = "";
          for (const Turn& turn : map.turns_of(id)) std::cout << std::exchange(comma, ",") << turn.to;
          std::cout << "]," << map.model_of(id) << ",[" << forward.x << ',' << forward.y << "],"
                    << bool(segment.flags & Segment::kHairpinBan) << ']';
        }
      }
    }
    std::cout << ']';
  }

  // Where a segment's head or tail is, and the unit vector that leads from there along the road.
  std::pair<Vector, Vector> line_from(const Map& map, const Segment& segment, bool is_head) const {
    const auto line = map.line_of(segment);
    const bool from_last = is_head != bool(segment.flags & Segment::kAgainstPoints);
    const auto point = [&](size_t index) { return towards(line[from_last ? line.size() - 1 - index : index]); };
    for (size_t index = 1; index < line.size(); ++index) {
      const Vector away = point(index) - point(0);
      if (away.length() > 0) return {point(0), {away.x / away.length(), away.y / away.length()}};
    }
    return {point(0), {0, 0}};
  }

  Vector towards(Coordinate place) const { return {(place.lon - lon_) * east_m_, (place.lat - lat_) * north_m_}; }
  double worst_of_interest_m() const { return best_m_ + kOtherDirectionM + 2 * kDoubtM; }

  double penalty_m(uint32_t id, Vector forward) const {
    const Segment& segment = map_.segments()[id];
    const bool is_main_road = segment.road_class <= Segment::kPrimary || segment.flags & Segment::kNoStopping;
    const bool is_driving = is_source_ && has_heading_;
    const bool is_stranded = segment.flags & Segment::kTinyIsland && !(is_driving && map_.leads_off_its_island(id));
    const double stranded_m = is_driving && is_main_road ? 25 : 500;
    const double island_m = is_stranded ? stranded_m : 0;
    const bool is_tunnel = segment.flags & Segment::kTunnel;
    const bool is_ferry = segment.road_class == Segment::kFerry;
    if (has_heading_) return island_m + (is_tunnel ? 5 : 0) + (is_ferry ? 100 : 0) + 30 * (1 - forward.dot(heading_));
    const bool is_trunk = segment.road_class == Segment::kTrunk;
    const bool is_bridge = segment.flags & Segment::kBridge;
    const bool is_fast =
        segment.road_class == Segment::kMotorway || segment.flags & Segment::kNoStopping || (is_trunk && is_bridge);
    const bool is_raised = is_bridge || (is_trunk && segment.flags & Segment::kLink);
    return island_m + (is_tunnel ? unlikely_m_ : 0) + std::max({is_ferry * 500, is_fast * unlikely_m_, is_raised * 20});
  }

  double share_of_line(std::span<const Coordinate> line, const Candidate& candidate) const {
    double before_m = 0;
    double whole_m = 0;
    for (size_t piece = 0; piece + 1 < line.size(); ++piece) {
      const double piece_m = (towards(line[piece + 1]) - towards(line[piece])).length();
      if (piece == candidate.piece) before_m = whole_m + candidate.share_of_piece * piece_m;
      whole_m += piece_m;
    }
    return before_m / whole_m;
  }

  const Map& map_;
  bool is_source_;
  bool was_moved_;
  double lon_;
  double lat_;
  bool has_heading_;
  Vector heading_;
  double reach_m_;
  // The metres in a unit of each coordinate.
  double north_m_;
  double east_m_;
  double best_m_ = std::numeric_limits<double>::infinity();
  std::vector<Candidate> candidates_;
  std::map<uint32_t, double> for_pickups_;
  // By road.
  std::map<uint32_t, Street> streets_;
  std::string_view verdict_;
  // What a motorway or a tunnel costs a point with no heading.
  int unlikely_m_ = 100;
};

// Visits the key of each square, of about 700 m, in the box with these opposite corners.
template <typename Visit>
void for_each_square(Coordinate one, Coordinate other, Visit visit) {
  constexpr int kBits = 16;
  for (int32_t x = std::min(one.lon, other.lon) >> kBits; x <= std::max(one.lon, other.lon) >> kBits; ++x) {
    for (int32_t y = std::min(one.lat, other.lat) >> kBits; y <= std::max(one.lat, other.lat) >> kBits; ++y) {
      visit(int64_t{x} * (1 << kBits) + y);
    }
  }
}

void find_candidates(const Map& map, size_t car_segments, const std::vector<Point*>& points) {
  if (points.empty()) return;
  std::unordered_map<int64_t, std::vector<Point*>> in_reach;
  for (Point* point : points) {
    for_each_square(point->corner(-1), point->corner(1), [&](int64_t square) { in_reach[square].push_back(point); });
  }
  for (uint32_t id = 0; id < car_segments; ++id) {
    const Segment& segment = map.segments()[id];
    const auto line = map.line_of(segment);
    for (size_t piece = 0; piece + 1 < line.size(); ++piece) {
      for_each_square(line[piece], line[piece + 1], [&](int64_t square) {
        const auto found = in_reach.find(square);
        if (found == in_reach.end()) return;
        for (Point* point : found->second) point->consider(id, segment, line, piece);
      });
    }
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3) throw std::runtime_error{"usage: promises_snap MAP [CAR_SEGMENTS] < points"};
  const Map map{argv[1]};
  std::vector<Point> points;
  std::string kind;
  for (double lon = 0, lat = 0, heading = 0, reach_m = 0; std::cin >> kind >> lon >> lat >> heading >> reach_m;) {
    points.emplace_back(map, kind, lon, lat, heading, reach_m);
  }
  const size_t car_segments = argc == 3 ? std::stoul(argv[2]) : map.segments().size();
  std::vector<Point*> unplaced;
  unplaced.reserve(points.size());
  for (Point& point : points) unplaced.push_back(&point);
  find_candidates(map, car_segments, unplaced);
  std::vector<Point*> on_islands;
  for (Point* point : unplaced) {
    if (point->finds_itself_on_island()) on_islands.push_back(point);
  }
  find_candidates(map, car_segments, on_islands);
  std::cout << std::setprecision(12);
  const Junctions junctions{map.segments()};
  for (const Point& point : points) point.print(map, junctions);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
