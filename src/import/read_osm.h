// OpenStreetMap files in, road networks out. docs/maps.md lists the rules.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "import/locales.h"
#include "import/report.h"
#include "map/road_network.h"

namespace kestrel::import {

struct Imported {
  map::RoadNetwork network;
  Report report;
};

// Hears how much of the import is done, from 0 to 1, on the calling thread.
using Progress = std::function<void(double done)>;

// Reads the roads that each profile may use from OSM PBF or XML, in any order of objects. The result depends only on
// the file's content, `local` and the time zone database. Each original segment is followed directly by its copies.
//
// Throws a Failure (kInvalidArgument) if the file is missing, cut short, not OSM, or without roads for one.
Imported read_osm(const std::filesystem::path& file, const Progress& progress = {}, const LocalOptions& local = {},
                  const std::set<Profile>& profiles = {Profile::kCar});

}  // namespace kestrel::import
