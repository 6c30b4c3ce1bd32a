#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <osmium/osm/entity_bits.hpp>
#include <osmium/osm/object.hpp>
#include <set>

#include "import/read_osm.h"

namespace kestrel::import {

// Throws a Failure (kInvalidArgument) if the file is missing, cut short or not OSM.
class OsmFile {
 public:
  explicit OsmFile(std::filesystem::path file);

  // Objects that come twice and differ, with nothing to say which is the newer.
  const Report& unclear_repeats() const { return unclear_repeats_; }

  // Visits the objects of some kinds in the file's order, except those that an editor has marked as deleted. Of an
  // object that comes several times, as in joined extracts, it visits the newest version once.
  void for_each_object(osmium::osm_entity_bits::type kinds, const Progress& progress,
                       const std::function<void(const osmium::OSMObject&)>& visit) const;

 private:
  using Key = std::pair<osmium::item_type, int64_t>;
  // Orders the copies of an object by age. The last two only make the choice the same in any order.
  struct Stamp {
    static Stamp of(const osmium::OSMObject& object);
    auto operator<=>(const Stamp&) const = default;

    uint32_t version = 0;
    uint32_t unix_s = 0;
    uint32_t parts = 0;
    uint32_t checksum = 0;
  };

  void read(osmium::osm_entity_bits::type kinds, bool with_versions, const Progress& progress,
            const std::function<void(const osmium::OSMObject&)>& visit) const;
  bool has_only_rising_ids() const;
  void find_repeats();

  std::filesystem::path file_;
  std::set<Key> deleted_;
  std::map<Key, Stamp> newest_of_repeated_;
  Report unclear_repeats_;
};

}  // namespace kestrel::import
