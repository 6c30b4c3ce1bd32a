#pragma once

#include <filesystem>
#include <functional>
#include <osmium/osm/entity_bits.hpp>
#include <osmium/osm/object.hpp>

#include "import/read_osm.h"

namespace kestrel::import {

// Visits the objects of some kinds in an OSM file, in its order. Throws a Failure (kInvalidArgument) if the file is
// missing, cut short or not OSM.
void for_each_object(const std::filesystem::path& file, osmium::osm_entity_bits::type kinds, const Progress& progress,
                     const std::function<void(const osmium::OSMObject&)>& visit);

}  // namespace kestrel::import
