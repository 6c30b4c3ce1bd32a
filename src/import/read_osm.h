// OpenStreetMap files in, road networks out. docs/maps.md lists the rules.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "import/report.h"
#include "map/road_network.h"

namespace kestrel::import {

struct Imported {
  map::RoadNetwork network;
  Report report;
};

// Hears how much of the import is done, from 0 to 1, on the calling thread.
using Progress = std::function<void(double done)>;

// What the file may leave in doubt.
struct Locale {
  // By default, the way round that most roundabouts go decides it.
  std::optional<bool> drives_on_left;
  // Such as "Europe/Lisbon". By default, a network with timed rules gets every zone that it may well be in.
  std::string time_zone;
};

// Reads the roads that a car may use from OSM PBF or XML, in any order of objects. The result depends only on the
// file's content and the time zone database. Each original segment is followed directly by its copies.
//
// Throws a Failure (kInvalidArgument) if the file is missing, cut short, not OSM, or without roads.
Imported read_osm(const std::filesystem::path& file, const Progress& progress = {}, const Locale& locale = {});

}  // namespace kestrel::import
