#include "tools/generate/generate.h"

#include <algorithm>

#include "base/error.h"
#include "tools/generate/country.h"
#include "tools/generate/grid.h"
#include "tools/generate/streets.h"
#include "tools/generate/write_osm.h"

namespace kestrel::generate {
namespace {

constexpr uint32_t kUsualMetros = 40;
constexpr uint64_t kUsualSegmentsPerMetro = 25'000;

void check(const Options& options) {
  const uint64_t fewest = options.continent ? kMinContinentSegments : kMinSegments;
  if (options.segments < fewest || options.segments > kMaxSegments) {
    fail(Code::kInvalidArgument, "cannot generate {} segments; ask for {} to {}", options.segments, fewest,
         kMaxSegments);
  }
  const uint64_t most_metros = std::min<uint64_t>(kMaxMetros, options.segments / Land::kMinMetroSegments);
  if (options.metros > most_metros) {
    fail(Code::kInvalidArgument, "{} segments make at most {} metros, not {}", options.segments, most_metros,
         options.metros);
  }
}

// Each tile with any road is a piece, and so is each motorway.
Pieces pieces_of(const Country& country, bool lanes) {
  std::vector<Tile> tiles;
  for (size_t i = 0; i < country.land.tile_count(); ++i) {
    const Tile tile = country.land.tile(i);
    if (country.land.use(tile) != LandUse::kCountry || country.arterials.is_drawn_by(tile)) tiles.push_back(tile);
  }
  return {tiles.size() + country.motorways.all().size(), [&country, tiles, lanes](size_t piece, Sketch& sketch) {
            if (piece >= tiles.size()) {
              return draw_motorway(country.land, country.arterials, country.motorways, piece - tiles.size(), sketch);
            }
            country.arterials.draw(tiles[piece], sketch);
            draw_streets(country, tiles[piece], lanes, sketch);
          }};
}

}  // namespace

Summary generate_map(const Options& options, const std::filesystem::path& file, const Progress& progress) {
  check(options);
  if (options.grid) return write_osm(unbroken_grid(options.segments), file, progress);
  const uint32_t usual_metros = std::clamp<uint64_t>(options.segments / kUsualSegmentsPerMetro, 1, kUsualMetros);
  const uint32_t metros = options.metros != 0 ? options.metros : usual_metros;
  const Country country{options.continent ? Land::continent(options.segments, options.seed)
                                          : Land{options.segments, metros, options.seed}};
  Summary summary = write_osm(pieces_of(country, options.lanes), file, progress);
  summary.metros = country.land.metros().size();
  return summary;
}

}  // namespace kestrel::generate
