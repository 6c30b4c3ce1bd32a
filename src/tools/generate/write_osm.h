#pragma once

#include <filesystem>
#include <functional>

#include "tools/generate/generate.h"
#include "tools/generate/sketch.h"

namespace kestrel::generate {

// A map that is never held whole.
struct Pieces {
  size_t count = 0;
  // Draws the same every time, on any thread. A later piece has higher ids.
  std::function<void(size_t piece, Sketch&)> draw;
};

// Draws every piece three times, to write first all nodes, then all ways, then all relations.
Summary write_osm(const Pieces& pieces, const std::filesystem::path& file, const Progress& progress);

}  // namespace kestrel::generate
