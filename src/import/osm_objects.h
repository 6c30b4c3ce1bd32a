#pragma once

#include <filesystem>
#include <functional>
#include <osmium/osm/entity_bits.hpp>
#include <osmium/osm/object.hpp>
#include <set>

#include "import/read_osm.h"

namespace kestrel::import {

// Throws a Failure (kInvalidArgument) if the file is missing, cut short or not OSM.
class OsmFile {
 public:
  explicit OsmFile(std::filesystem::path file);

  // Visits the objects of some kinds in the file's order, except those that an editor has marked as deleted.
  void for_each_object(osmium::osm_entity_bits::type kinds, const Progress& progress,
                       const std::function<void(const osmium::OSMObject&)>& visit) const;

 private:
  std::filesystem::path file_;
  std::set<std::pair<osmium::item_type, int64_t>> deleted_;
};

}  // namespace kestrel::import
