// A vendor's typical week: rows of from_osm_node, to_osm_node, and then a speed in km/h for each 5, 15, 30 or 60
// minutes from Sunday 00:00 on, in local time. A header may name the other node first, or another first day.
#pragma once

#include <map>

#include "base/line_reader.h"
#include "history/table.h"

namespace kestrel::ingest {

// It borrows the map, which must outlive it.
class TypicalSpeeds {
 public:
  // Throws a Failure that names a bad line.
  TypicalSpeeds(const map::Map& map, LineReader lines);

  size_t rows_used() const { return rows_used_; }
  size_t rows_skipped() const { return rows_skipped_; }
  // The same for any file with these rows.
  const history::Source& source() const { return source_; }
  // It counts as one week with a car on each road in each half hour, so a fleet's own probes come to outweigh it.
  history::Table table_of(RegionId region) const;

 private:
  static constexpr size_t kSlotsInWeek = size_t{7} * history::kSlotsInDay;
  using Series = std::array<float, kSlotsInWeek>;

  // The sums cover only the parts of the road that rows name.
  struct Road {
    float km = 0;
    Series hours{};
  };

  const map::Map& map_;
  history::Source source_;
  size_t rows_used_ = 0;
  size_t rows_skipped_ = 0;
  // The key is DirectedRoad::index.
  std::map<size_t, Road> roads_;
};

}  // namespace kestrel::ingest
