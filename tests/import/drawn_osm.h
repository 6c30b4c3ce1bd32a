// Small OSM files, drawn in the test:
//
//   DrawnOsm osm{{"A B C",
//                 "  D  "}};
//   osm.way("ABC").way("BD", "oneway=yes");
//   EXPECT_EQ(osm.import().route('A', 'D'), "ABD");
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "import/read_osm.h"

namespace kestrel::import {

// What a car can do in an imported network. Nodes are named by their letters.
struct Streets : Imported {
  // The first original segment that runs from one junction to another, as in "AB"; invalid if there is none.
  SegmentId find(std::string_view ends) const;
  bool has(std::string_view ends) const { return find(ends).valid(); }
  const map::Segment& segment(std::string_view ends) const { return network.segments.at(find(ends).value); }
  double kmh(std::string_view ends) const { return segment(ends).free_flow.kmh(); }

  // The cost of all turns on a drive through these junctions, or nothing if that is not allowed.
  std::optional<double> turning_s(std::string_view junctions) const;
  bool allow(std::string_view junctions) const { return turning_s(junctions).has_value(); }
  // The junctions of the fastest route; empty if there is none.
  std::string route(char from, char to) const;

  // Without the turns that timed rules take away at a local time, as in "2027-01-04 08:00", which is a Monday.
  Streets at(const std::string& time) const;
  // The same as a cluster plans it, with its arrival copies.
  Streets planned_at(const std::string& time) const;

  size_t copies() const;
  uint64_t skipped(std::string_view reason) const;

  char tail(SegmentId id) const;
  char head(SegmentId id) const;

  int64_t id_shift = 0;
};

// Seconds since 1970, on the same clock.
int64_t seconds_at(const std::string& time);

// Tags are written "key=value,key=value". A value may have commas too.
class DrawnOsm {
 public:
  // A column is 50 m wide and a row 100 m high.
  explicit DrawnOsm(const std::vector<std::string>& rows, Coordinate origin = Coordinate::from_degrees(-8, 41));

  DrawnOsm& move(char name, Metres by);
  DrawnOsm& node(char name, std::string_view tags);
  // A residential street, unless the tags have a highway or a route. It may name nodes that are not drawn.
  DrawnOsm& way(std::string_view nodes, std::string_view tags = "");
  // Members are ways by their nodes, as in "AB", or nodes by their letters: the from, the vias and the to.
  DrawnOsm& restriction(std::string_view tags, const std::vector<std::string>& members);
  // A relation of ways, by their nodes.
  DrawnOsm& relation(std::string_view tags, const std::vector<std::string>& ways);
  // Adds `shift` to every id. Call it first.
  DrawnOsm& shift_ids(int64_t shift);

  // Nodes, ways and relations, as XML elements.
  std::vector<std::string> objects() const;
  static std::string xml(const std::vector<std::string>& objects);

  Streets import(const LocalOptions& local = {}, const std::set<Profile>& profiles = {Profile::kCar}) const;

 private:
  std::map<char, Coordinate> places_;
  std::map<char, std::string> node_tags_;
  std::map<std::string, int64_t, std::less<>> way_ids_;
  std::vector<std::string> ways_and_relations_;
  int64_t id_shift_ = 0;
};

// Imports a file with this content.
Streets import_bytes(std::string_view bytes, const LocalOptions& local = {},
                     const std::set<Profile>& profiles = {Profile::kCar});

}  // namespace kestrel::import
