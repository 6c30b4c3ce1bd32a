// What it takes to write an OpenStreetMap file.
#pragma once

#include <filesystem>
#include <functional>
#include <osmium/io/writer.hpp>
#include <osmium/memory/buffer.hpp>

#include "tools/generate/sketch.h"

namespace kestrel::generate {

// Each leaves its object in the buffer, to be committed.
void add(osmium::memory::Buffer& buffer, const Sketch::Node& node);
void add(osmium::memory::Buffer& buffer, const Sketch::Way& way);
void add(osmium::memory::Buffer& buffer, const Sketch::Restriction& restriction);

// `write` gives the objects, sorted by type and id. The file is XML if its name ends in ".osm", and otherwise PBF.
// Throws a Failure, and then leaves an earlier file of that name as it was.
void write_osm_file(const std::filesystem::path& file, const std::function<void(osmium::io::Writer&)>& write);

}  // namespace kestrel::generate
