#include "import/read_osm.h"

#include "base/error.h"
#include "import/angles.h"
#include "import/copies.h"
#include "import/cut_ways.h"
#include "import/extract.h"
#include "import/rat_runs.h"
#include "import/restricted_paths.h"
#include "import/restrictions.h"
#include "import/turns.h"

namespace kestrel::import {

Imported read_osm(const std::filesystem::path& file, const Progress& progress, std::optional<bool> drives_on_left) {
  const Progress reached = progress ? progress : [](double) {};
  const Progress reading = [&](double done) { reached(done * 0.5); };
  Report report;

  Extract extract = read_extract(file, reading, report);
  const std::vector<RestrictionRelation> relations = extract.restrictions;
  auto [network, barriers] = cut_ways(std::move(extract), report);
  if (network.segments.empty()) {
    fail(Code::kInvalidArgument, "{} holds no roads that a car may use{}{}", file.string(),
         report.skipped.empty() ? "" : "; skipped:\n", report.text());
  }
  network.drives_on_left = drives_on_left ? *drives_on_left : roundabouts_go_clockwise(network);
  reached(0.7);

  const Restrictions restrictions{network, relations, report};
  add_turns(network, barriers, restrictions);
  reached(0.8);

  Copies copies{network};
  copy_restricted_paths(network, restrictions, copies);
  block_rat_runs(network, copies);
  std::move(copies).move_to_originals();
  reached(1);
  return {std::move(network), std::move(report)};
}

}  // namespace kestrel::import
