#include "import/extract.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <osmium/memory/buffer.hpp>
#include <osmium/osm.hpp>
#include <unordered_map>

#include "base/error.h"
#include "import/osm_objects.h"
#include "import/read_signs.h"

namespace kestrel::import {
namespace {

void name_tags(const Doubts& doubts, std::string_view whose, int64_t id, Report& report) {
  for (const Tag tag : doubts.not_understood) report.note_not_understood(whose, tag.key, tag.value, id);
}

// For an object that is kept.
void tell(const Doubts& doubts, std::string_view whose, int64_t id, Report& report) {
  if (doubts.unreadable)
    report.skip(fmt::format("{}' rules that cannot be read, and so bar through traffic", whose), id);
  if (doubts.holidays)
    report.skip(
        fmt::format("{}' rules for holidays, on school holidays and on local ones that --holidays lacks", whose), id);
}

class WayCollector {
 public:
  WayCollector(const Vehicle& vehicle, Report& report) : vehicle_(vehicle), report_(report) {}

  void add(const osmium::Way& way) {
    if (!is_route(way.tags())) return;
    unread_.push_back(way);
    if (unread_.committed() > kBatchBytes) read_batch();
  }

  void add(const osmium::Relation& relation) {
    if (is_ferry(relation.tags())) return add_ferry(relation);
    if (!is_restriction(relation.tags())) return;
    Doubts doubts;
    const OrSkipped<std::vector<RestrictionRules>> rules = restriction_rules(Tags{relation.tags(), vehicle_}, doubts);
    name_tags(doubts, "restrictions", relation.id(), report_);
    if (!rules) return report_.skip(rules.error(), relation.id());
    tell(doubts, "restrictions", relation.id(), report_);
    RestrictionRelation found{.id = relation.id(), .rules = *rules};
    for (const osmium::RelationMember& member : relation.members()) {
      const std::string_view role = member.role();
      if (member.type() == osmium::item_type::node && role == "via") found.via_nodes.push_back(member.ref());
      if (member.type() != osmium::item_type::way) continue;
      if (role == "from") found.from_ways.push_back(member.ref());
      if (role == "via") found.via_ways.push_back(member.ref());
      if (role == "to") found.to_ways.push_back(member.ref());
    }
    const bool has_one_via = found.via_nodes.size() == (found.via_ways.empty() ? 1 : 0);
    if (found.from_ways.empty() || found.to_ways.empty() || !has_one_via) {
      return report_.skip("restrictions without a from, a via and a to", relation.id());
    }
    extract_.restrictions.push_back(std::move(found));
  }

  // Everything but the nodes' places and rules.
  Extract finish() && {
    read_batch();
    if (node_ids_.size() >= NodeIndex::kNone / 2) {
      fail(Code::kInvalidArgument, "the roads have {} nodes, too many for one map; cut out a part", node_ids_.size());
    }
    std::ranges::sort(extract_.ways, {}, &Way::id);
    std::ranges::sort(extract_.restrictions, {}, &RestrictionRelation::id);
    std::ranges::sort(extract_.ferries, {}, &FerryRelation::id);
    number_names();
    number_nodes();
    return std::move(extract_);
  }

 private:
  static constexpr size_t kBatchBytes = size_t{4} << 20;

  // Reading the tags is most of the work, so it is done in parallel.
  void read_batch() {
    std::vector<const osmium::Way*> ways;
    for (const osmium::Way& way : unread_.select<osmium::Way>()) ways.push_back(&way);
    std::vector<OrSkipped<ReadWay>> rules(ways.size());
    std::vector<Doubts> doubts(ways.size());
    tbb::parallel_for(size_t{0}, ways.size(),
                      [&](size_t i) { rules[i] = way_rules(Tags{ways[i]->tags(), vehicle_}, doubts[i]); });
    for (size_t i = 0; i < ways.size(); ++i) add_read(*ways[i], rules[i], doubts[i]);
    unread_.clear();
  }

  void add_read(const osmium::Way& way, const OrSkipped<ReadWay>& read, const Doubts& doubts) {
    name_tags(doubts, "ways", way.id(), report_);
    if (!read) return report_.skip(read.error(), way.id());
    tell(doubts, "ways", way.id(), report_);
    const auto is_timed = [](const WayRules::Direction& one) { return (one.flags & map::Segment::kTimed) != 0; };
    if (std::ranges::any_of(read->rules.directions, is_timed)) extract_.timed_ways.emplace(way.id(), read->timings);
    const size_t first = node_ids_.size();
    for (const osmium::NodeRef& node : way.nodes()) {
      if (node_ids_.size() == first || node_ids_.back() != node.ref()) node_ids_.push_back(node.ref());
    }
    if (node_ids_.size() - first < 2) {
      node_ids_.resize(first);
      return report_.skip("ways with fewer than two nodes", way.id());
    }
    extract_.ways.push_back({.id = way.id(),
                             .first_node = static_cast<uint32_t>(first),
                             .node_count = static_cast<uint32_t>(node_ids_.size() - first),
                             .name = name_index(way_signs(way.tags())),
                             .rules = read->rules});
  }

  void add_ferry(const osmium::Relation& relation) {
    FerryRelation& ferry =
        extract_.ferries.emplace_back(FerryRelation{relation.id(), ferry_rules(Tags{relation.tags(), vehicle_})});
    for (const osmium::RelationMember& member : relation.members()) {
      const std::string_view role = member.role();
      const bool sailed = !role.starts_with("platform") && !role.starts_with("stop");
      if (member.type() == osmium::item_type::way && sailed) ferry.ways.push_back(member.ref());
    }
  }

  uint32_t name_index(std::string name) {
    return name_indexes_.try_emplace(std::move(name), name_indexes_.size()).first->second;
  }

  // Alphabetically, so that the file's order leaves no trace.
  void number_names() {
    std::vector<std::pair<std::string, uint32_t>> sorted(name_indexes_.begin(), name_indexes_.end());
    std::ranges::sort(sorted);
    std::vector<uint32_t> new_index(sorted.size());
    extract_.names.clear();
    for (auto& [name, old_index] : sorted) {
      new_index[old_index] = extract_.names.size();
      extract_.names.push_back(std::move(name));
    }
    for (Way& way : extract_.ways) way.name = new_index[way.name];
  }

  void number_nodes() {
    std::vector<int64_t> sorted = node_ids_;
    tbb::parallel_sort(sorted);
    extract_.node_ids.assign(sorted.begin(), std::unique(sorted.begin(), sorted.end()));
    extract_.way_nodes.resize(node_ids_.size());
    tbb::parallel_for(size_t{0}, node_ids_.size(),
                      [&](size_t i) { extract_.way_nodes[i] = extract_.find_node(node_ids_[i]); });
  }

  const Vehicle& vehicle_;
  Report& report_;
  Extract extract_;
  osmium::memory::Buffer unread_{kBatchBytes};
  std::vector<int64_t> node_ids_;
  std::unordered_map<std::string, uint32_t> name_indexes_{{"", 0}};
};

Extract read_ways(const OsmFile& file, const Vehicle& vehicle, const Progress& progress, Report& report) {
  WayCollector collector{vehicle, report};
  const auto kinds = osmium::osm_entity_bits::way | osmium::osm_entity_bits::relation;
  file.for_each_object(kinds, progress, [&](const osmium::OSMObject& object) {
    if (object.type() == osmium::item_type::way) collector.add(static_cast<const osmium::Way&>(object));
    if (object.type() == osmium::item_type::relation) collector.add(static_cast<const osmium::Relation&>(object));
  });
  return std::move(collector).finish();
}

// Gives each ramp the signs of the exit where it starts.
void sign_ramps(const std::map<NodeIndex, std::string>& exits, Extract& extract) {
  for (Way& way : extract.ways) {
    if ((way.rules.directions[kForward].flags & map::Segment::kLink) == 0) continue;
    const auto exit = exits.find(extract.nodes_of(way).front());
    if (exit == exits.end()) continue;
    extract.names.push_back(with_exit(extract.names[way.name], exit->second));
    way.name = extract.names.size() - 1;
  }
}

void read_nodes(const OsmFile& file, const Vehicle& vehicle, const Progress& progress, Extract& extract,
                Report& report) {
  extract.nodes.resize(extract.node_ids.size());
  // The first wanted node at or after the last one read. In a sorted file it saves nearly every search.
  const auto begin = extract.node_ids.begin();
  const auto end = extract.node_ids.end();
  auto next = begin;
  std::map<NodeIndex, std::string> exits;
  file.for_each_object(osmium::osm_entity_bits::node, progress, [&](const osmium::OSMObject& object) {
    const int64_t id = object.id();
    if ((next != end && *next < id) || (next != begin && next[-1] >= id)) next = std::lower_bound(begin, end, id);
    if (next == end || *next != id) return;
    const NodeIndex index(next++ - begin);
    const osmium::Location place = static_cast<const osmium::Node&>(object).location();
    if (!place.valid()) return;
    Doubts doubts;
    const ReadNode read = object.tags().empty() ? ReadNode{} : node_rules(Tags{object.tags(), vehicle}, doubts);
    name_tags(doubts, "barriers", id, report);
    tell(doubts, "barriers", id, report);
    extract.nodes[index] = {{place.x(), place.y()}, read.rules, true};
    if (read.rules.kind == NodeRules::Kind::kTimedGate) extract.timed_gates.emplace(index, read.shut);
    if (std::string signs = exit_signs(object.tags()); !signs.empty()) exits.emplace(index, std::move(signs));
  });
  sign_ramps(exits, extract);
}

// OSM cuts a way at the antimeridian, and gives it twin nodes at 180 degrees east and west. The eastern one serves
// both.
void join_across_antimeridian(Extract& extract) {
  constexpr int32_t kSlackUnits = 10;
  std::multimap<int32_t, NodeIndex> eastern;
  for (const NodeIndex node : extract.nodes.ids()) {
    const Coordinate place = extract.nodes[node].place;
    if (place.x >= kHalfTurnUnits - kSlackUnits) eastern.emplace(place.y, node);
  }
  if (eastern.empty()) return;
  const auto twin_of = [&](NodeIndex node) {
    const Coordinate place = extract.nodes[node].place;
    if (place.x > kSlackUnits - kHalfTurnUnits) return node;
    const auto twin = eastern.lower_bound(place.y - kSlackUnits);
    return twin != eastern.end() && twin->first <= place.y + kSlackUnits ? twin->second : node;
  };
  std::ranges::transform(extract.way_nodes, extract.way_nodes.begin(), twin_of);
  for (RestrictionRelation& restriction : extract.restrictions) {
    for (int64_t& id : restriction.via_nodes) {
      if (const NodeIndex via = extract.find_node(id); via.valid()) id = extract.node_ids[twin_of(via)];
    }
  }
}

}  // namespace

NodeIndex Extract::find_node(int64_t id) const {
  const auto found = std::ranges::lower_bound(node_ids, id);
  return found != node_ids.end() && *found == id ? NodeIndex(found - node_ids.begin()) : NodeIndex{};
}

double Extract::length_m(std::span<const NodeIndex> line) const {
  double length = 0;
  for (size_t i = 1; i < line.size(); ++i) length += distance_m(nodes[line[i - 1]].place, nodes[line[i]].place);
  return length;
}

bool Extract::is_whole(const Way& way) const {
  return std::ranges::all_of(nodes_of(way), [&](NodeIndex node) { return nodes[node].found; });
}

Extract read_extract(const std::filesystem::path& path, const Vehicle& vehicle, const Progress& progress,
                     Report& report) {
  const Progress first_half = [&](double done) { progress(done / 2); };
  const Progress second_half = [&](double done) { progress((1 + done) / 2); };
  const OsmFile file{path};
  report.skipped.insert(file.unclear_repeats().skipped.begin(), file.unclear_repeats().skipped.end());
  Extract extract = read_ways(file, vehicle, first_half, report);
  read_nodes(file, vehicle, second_half, extract, report);
  join_across_antimeridian(extract);
  return extract;
}

}  // namespace kestrel::import
