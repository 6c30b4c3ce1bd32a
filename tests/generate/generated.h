#pragma once

#include "import/read_osm.h"
#include "support/temp_dir.h"
#include "tools/generate/generate.h"

namespace kestrel::generate {

inline import::Imported generate_and_import(const Options& options) {
  const test::TempDir folder;
  generate_map(options, folder / "map.osm.pbf");
  return import::read_osm(folder / "map.osm.pbf");
}

}  // namespace kestrel::generate
