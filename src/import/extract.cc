#include "import/extract.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <osmium/osm.hpp>
#include <unordered_map>

#include "base/error.h"
#include "import/osm_objects.h"

namespace kestrel::import {
namespace {

// Files joined end to end hold some objects twice.
template <typename T>
void sort_by_unique_id(std::vector<T>& objects) {
  std::ranges::sort(objects, {}, &T::id);
  objects.erase(std::ranges::unique(objects, {}, &T::id).begin(), objects.end());
}

class WayCollector {
 public:
  explicit WayCollector(Report& report) : report_(report) {}

  void add(const osmium::Way& way) {
    if (!is_route(way.tags())) return;
    if (has_timed_rules(way.tags())) report_.skip("ways' rules that hold only at times", way.id());
    const OrSkipped<WayRules> rules = way_rules(way.tags());
    if (!rules) return report_.skip(rules.error(), way.id());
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
                             .name = name_index(road_name(way.tags())),
                             .rules = *rules});
  }

  void add(const osmium::Relation& relation) {
    if (!is_restriction(relation.tags())) return;
    const OrSkipped<RestrictionRules> rules = restriction_rules(relation.tags());
    if (!rules) return report_.skip(rules.error(), relation.id());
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
    if (node_ids_.size() >= NodeIndex::kNone / 2) {
      fail(Code::kInvalidArgument, "the roads have {} nodes, too many for one map; cut out a part", node_ids_.size());
    }
    sort_by_unique_id(extract_.ways);
    sort_by_unique_id(extract_.restrictions);
    number_names();
    number_nodes();
    return std::move(extract_);
  }

 private:
  uint32_t name_index(std::string_view name) {
    return name_indexes_.try_emplace(std::string{name}, name_indexes_.size()).first->second;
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

  Report& report_;
  Extract extract_;
  std::vector<int64_t> node_ids_;
  std::unordered_map<std::string, uint32_t> name_indexes_{{"", 0}};
};

Extract read_ways(const std::filesystem::path& file, const Progress& progress, Report& report) {
  WayCollector collector{report};
  const auto kinds = osmium::osm_entity_bits::way | osmium::osm_entity_bits::relation;
  for_each_object(file, kinds, progress, [&](const osmium::OSMObject& object) {
    if (object.type() == osmium::item_type::way) collector.add(static_cast<const osmium::Way&>(object));
    if (object.type() == osmium::item_type::relation) collector.add(static_cast<const osmium::Relation&>(object));
  });
  return std::move(collector).finish();
}

void read_nodes(const std::filesystem::path& file, const Progress& progress, Extract& extract) {
  extract.nodes.resize(extract.node_ids.size());
  // The first wanted node at or after the last one read. In a sorted file it saves nearly every search.
  const auto begin = extract.node_ids.begin();
  const auto end = extract.node_ids.end();
  auto next = begin;
  for_each_object(file, osmium::osm_entity_bits::node, progress, [&](const osmium::OSMObject& object) {
    const int64_t id = object.id();
    if ((next != end && *next < id) || (next != begin && next[-1] >= id)) next = std::lower_bound(begin, end, id);
    if (next == end || *next != id) return;
    Node& node = extract.nodes[NodeIndex(next++ - begin)];
    const osmium::Location place = static_cast<const osmium::Node&>(object).location();
    if (place.valid() && !node.found) node = {{place.x(), place.y()}, node_rules(object.tags()), true};
  });
}

}  // namespace

NodeIndex Extract::find_node(int64_t id) const {
  const auto found = std::ranges::lower_bound(node_ids, id);
  return found != node_ids.end() && *found == id ? NodeIndex(found - node_ids.begin()) : NodeIndex{};
}

Extract read_extract(const std::filesystem::path& file, const Progress& progress, Report& report) {
  const Progress first_half = [&](double done) { progress(done / 2); };
  const Progress second_half = [&](double done) { progress((1 + done) / 2); };
  Extract extract = read_ways(file, first_half, report);
  read_nodes(file, second_half, extract);
  return extract;
}

}  // namespace kestrel::import
