#include "import/drawn_osm.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <set>

#include "base/text.h"
#include "closures/arrival_copies.h"
#include "closures/planner.h"
#include "import/values.h"
#include "map/hours/shut_gates.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::import {
namespace {

using map::Segment;

std::string tag_elements(std::string_view tags) {
  std::string elements;
  for (const std::string_view tag : items_of(tags, ',')) {
    if (tag.empty()) continue;
    const size_t equals = tag.find('=');
    const std::string value = fmt::to_string(fmt::join(split(tag.substr(equals + 1), '<'), "&lt;"));
    if (equals == std::string_view::npos) {
      elements.insert(elements.size() - 3, "," + value);
    } else {
      elements += fmt::format("<tag k='{}' v='{}'/>", tag.substr(0, equals), value);
    }
  }
  return elements;
}

char end_of(const Streets& streets, SegmentId id, bool head) {
  const Segment& segment = streets.network.segments[id];
  const auto nodes = streets.network.of_road(streets.network.point_nodes, segment.road);
  return static_cast<char>((head != segment.has(Segment::kReversed) ? nodes.back() : nodes.front()) - streets.id_shift);
}

}  // namespace

char Streets::tail(SegmentId id) const { return end_of(*this, id, false); }
char Streets::head(SegmentId id) const { return end_of(*this, id, true); }

SegmentId Streets::find(std::string_view ends) const {
  for (const SegmentId id : network.segments.ids()) {
    if (tail(id) == ends[0] && head(id) == ends[1]) return id;
  }
  return {};
}

std::optional<double> Streets::turning_s(std::string_view junctions) const {
  SegmentId at = find(junctions);
  if (!at.valid()) return std::nullopt;
  double seconds = 0;
  for (const char next : junctions.substr(2)) {
    const auto turns = network.turns_of(at);
    const auto turn = std::ranges::find(turns, next, [&](const map::Turn& choice) { return head(choice.to); });
    if (turn == turns.end()) return std::nullopt;
    seconds += turn->cost_ms / 1000.0;
    at = turn->to;
  }
  return seconds;
}

std::string Streets::route(char from, char to) const {
  std::set<std::tuple<uint32_t, SegmentId, std::string>> queue;
  const auto drive = [&](uint32_t ms, SegmentId id, const std::string& driven) {
    const Segment& road = network.segments[id];
    queue.emplace(ms + map::weight_of(road.length_cm, road.free_flow, road.free_flow).ms(), id, driven + head(id));
  };
  for (const SegmentId id : network.segments.ids()) {
    if (tail(id) == from && !network.segments[id].has(Segment::kCopy)) drive(0, id, {from});
  }
  for (std::set<SegmentId> settled; !queue.empty();) {
    const auto [ms, id, driven] = queue.extract(queue.begin()).value();
    if (head(id) == to) return driven;
    if (!settled.insert(id).second) continue;
    for (const map::Turn& turn : network.turns_of(id)) drive(ms + turn.cost_ms, turn.to, driven);
  }
  return "";
}

int64_t seconds_at(const std::string& time) {
  std::tm parts{};
  KESTREL_CHECK(strptime(time.c_str(), "%Y-%m-%d %H:%M", &parts) != nullptr);
  return timegm(&parts);
}

Streets Streets::planned_at(const std::string& time) const {
  Streets then = *this;
  then.network.time_zones = {"UTC"};
  then.network.clock_changes = {map::ClockChange{}};
  const map::Map map = test::make_map(std::exchange(then.network, {}), {.region_segments = 30});
  const closures::Barred barred = closures::barred_by(map, {}, map::rules_in_force(map, 1000 * seconds_at(time)));
  map::MapBarriers barriers;
  for (const RegionId region : map.regions())
    barriers.set(region, std::make_shared<map::Barriers>(closures::plan_barriers(map, region, barred).barriers));

  for (const RoadId id : map.roads()) then.network.roads.add(map.road(id));
  then.network.point_nodes.assign(map.arrays().point_nodes.begin(), map.arrays().point_nodes.end());
  for (SegmentId id{0}; id.value < 2 * map.segments().size(); id = id.next()) {
    then.network.segments.add(map.segment(closures::on_map(map, id)));
    if (!map.segments().contains(id)) then.network.segments[id].flags |= Segment::kCopy;
    closures::for_each_allowed_turn(
        map, barriers, [](SegmentId) { return map::Weight{}; }, id,
        [&](const map::Turn& turn) { then.network.turns.push_back(turn); });
    then.network.first_turn.push_back(then.network.turns.size());
  }
  return then;
}

Streets Streets::at(const std::string& time) const {
  if (network.timed_rules.empty()) return *this;
  Streets then = *this;
  then.network.time_zones = {"UTC"};
  then.network.clock_changes = {map::ClockChange{}};
  const map::Map map = test::make_map(then.network);
  const map::InForce timed = map::rules_in_force(map, 1000 * seconds_at(time));
  const map::InForce in_force = map::with_needless_gates_banned(map, timed, timed.closed);

  // The map has numbered everything anew.
  const map::Map::Arrays& arrays = map.arrays();
  then.network = {};
  for (const RoadId id : map.roads()) then.network.roads.add(map.road(id));
  then.network.point_nodes.assign(arrays.point_nodes.begin(), arrays.point_nodes.end());
  for (const SegmentId id : map.segments()) {
    then.network.segments.add(map.segment(id));
    for (uint32_t turn = arrays.first_turn[id.value]; turn < arrays.first_turn[id.value + 1]; ++turn) {
      if (!std::ranges::binary_search(in_force.banned_turns, turn) &&
          !std::ranges::binary_search(in_force.closed, arrays.turns[turn].to)) {
        then.network.turns.push_back(arrays.turns[turn]);
      }
    }
    then.network.first_turn.push_back(then.network.turns.size());
  }
  return then;
}

size_t Streets::copies() const {
  return std::ranges::count_if(network.segments, [](const Segment& road) { return road.has(Segment::kCopy); });
}

uint64_t Streets::skipped(std::string_view reason) const {
  const auto found = report.skipped.find(reason);
  return found == report.skipped.end() ? 0 : found->second.count;
}

DrawnOsm::DrawnOsm(const std::vector<std::string>& rows, Coordinate origin) {
  for (size_t row = 0; row < rows.size(); ++row) {
    for (size_t column = 0; column < rows[row].size(); ++column) {
      if (rows[row][column] != ' ')
        places_[rows[row][column]] = Plane{origin}.to_coordinate({50.0 * column, -100.0 * row});
    }
  }
}

DrawnOsm& DrawnOsm::move(char name, Metres by) {
  places_[name] = Plane{places_[name]}.to_coordinate(by);
  return *this;
}

DrawnOsm& DrawnOsm::node(char name, std::string_view tags) {
  node_tags_[name] = tag_elements(tags);
  return *this;
}

DrawnOsm& DrawnOsm::way(std::string_view nodes, std::string_view tags) {
  const int64_t id = id_shift_ + std::ssize(ways_and_relations_) + 1;
  way_ids_.emplace(nodes, id);
  std::string inside = tag_elements(tags);
  if (!tags.starts_with("highway=") && !tags.starts_with("route=")) inside += tag_elements("highway=residential");
  for (const char node : nodes) inside += fmt::format("<nd ref='{}'/>", id_shift_ + node);
  ways_and_relations_.push_back(fmt::format("<way id='{}'>{}</way>", id, inside));
  return *this;
}

DrawnOsm& DrawnOsm::restriction(std::string_view tags, const std::vector<std::string>& members) {
  std::string inside = tag_elements(tags) + tag_elements("type=restriction");
  for (const std::string& member : members) {
    const char* role = &member == &members.front() ? "from" : &member == &members.back() ? "to" : "via";
    const bool is_node = member.size() == 1;
    inside += fmt::format("<member type='{}' ref='{}' role='{}'/>", is_node ? "node" : "way",
                          is_node ? id_shift_ + member[0] : way_ids_[member], role);
  }
  const int64_t id = id_shift_ + std::ssize(ways_and_relations_) + 1;
  ways_and_relations_.push_back(fmt::format("<relation id='{}'>{}</relation>", id, inside));
  return *this;
}

DrawnOsm& DrawnOsm::relation(std::string_view tags, const std::vector<std::string>& ways) {
  std::string inside = tag_elements(tags);
  for (const std::string& way : ways) inside += fmt::format("<member type='way' ref='{}' role=''/>", way_ids_[way]);
  const int64_t id = id_shift_ + std::ssize(ways_and_relations_) + 1;
  ways_and_relations_.push_back(fmt::format("<relation id='{}'>{}</relation>", id, inside));
  return *this;
}

DrawnOsm& DrawnOsm::shift_ids(int64_t shift) {
  id_shift_ = shift;
  return *this;
}

std::vector<std::string> DrawnOsm::objects() const {
  std::vector<std::string> objects;
  objects.reserve(places_.size() + ways_and_relations_.size());
  for (const auto& [name, place] : places_) {
    objects.push_back(fmt::format("<node id='{}' lon='{:.7f}' lat='{:.7f}'>{}</node>", id_shift_ + name, place.lon(),
                                  place.lat(), node_tags_.contains(name) ? node_tags_.at(name) : ""));
  }
  objects.insert(objects.end(), ways_and_relations_.begin(), ways_and_relations_.end());
  return objects;
}

std::string DrawnOsm::xml(const std::vector<std::string>& objects) {
  return fmt::format("<?xml version='1.0'?>\n<osm version='0.6'>\n{}\n</osm>\n", fmt::join(objects, "\n"));
}

Streets DrawnOsm::import(const LocalOptions& local, const std::set<Profile>& profiles) const {
  Streets streets = import_bytes(xml(objects()), local, profiles);
  streets.id_shift = id_shift_;
  return streets;
}

Streets import_bytes(std::string_view bytes, const LocalOptions& local, const std::set<Profile>& profiles) {
  const test::TempDir folder;
  std::ofstream{folder / "map", std::ios::binary} << bytes;
  return {read_osm(folder / "map", {}, local, profiles)};
}

}  // namespace kestrel::import
