// The part of an OSM file that concerns one vehicle.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "import/read_osm.h"
#include "import/tags.h"

namespace kestrel::import {

using NodeIndex = Id<struct NodeTag>;

struct Node {
  Coordinate place;
  NodeRules rules;
  // False for a node that a way names but the file lacks, as at the edge of a clipped file.
  bool found = false;
};

struct Way {
  int64_t id = 0;
  // Its part of Extract::way_nodes.
  uint32_t first_node = 0;
  uint32_t node_count = 0;
  uint32_t name = 0;
  WayRules rules;
};

// A turn restriction as the file states it, by OSM ids. It goes via one node or via ways.
struct RestrictionRelation {
  int64_t id = 0;
  std::vector<RestrictionRules> rules;
  std::vector<int64_t> from_ways;
  std::vector<int64_t> via_nodes;
  std::vector<int64_t> via_ways;
  std::vector<int64_t> to_ways;
};

struct FerryRelation {
  int64_t id = 0;
  FerryRules rules;
  std::vector<int64_t> ways;
};

// Nodes, ways and relations ascend by id, whatever their order in the file.
struct Extract {
  std::span<const NodeIndex> nodes_of(const Way& way) const { return {&way_nodes[way.first_node], way.node_count}; }
  double length_m(std::span<const NodeIndex> line) const;
  // Whether the file has all its nodes.
  bool is_whole(const Way& way) const;
  // Invalid if no way has the node.
  NodeIndex find_node(int64_t id) const;

  IdVector<NodeIndex, int64_t> node_ids;
  IdVector<NodeIndex, Node> nodes;
  std::vector<Way> ways;
  std::vector<NodeIndex> way_nodes;
  std::vector<std::string> names{""};
  std::vector<RestrictionRelation> restrictions;
  std::vector<FerryRelation> ferries;
  // By OSM id, for the ways that have segments with Segment::kTimed.
  std::map<int64_t, std::array<Timing, 2>> timed_ways;
  std::map<NodeIndex, std::string> timed_gates;
};

// Reads the file's ways and relations, and then only the nodes that those ways name.
Extract read_extract(const std::filesystem::path& file, const Vehicle& vehicle, const Progress& progress,
                     Report& report);

}  // namespace kestrel::import
