// A region's week as blobs. week.proto gives their bytes.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "history/week.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::snapshot {

constexpr size_t kRoadsInBlob = size_t{1} << 20;

using Blobs = std::map<store::BlobHash, store::Bytes>;
// Borrows them.
BlobSource source_of(const Blobs& blobs);

// With only its patches and sources. A week of another map is refused.
Result<history::Week> load_week_index(const map::Map& map, const pb::Week& stored, const BlobSource& blobs);
enum class WeekRoads : uint8_t { kLoaded, kLeftOut };
// With its roads too, and those parts of the day.
Result<history::Week> load_week(const map::Map& map, RegionId region, const pb::Week& stored, const BlobSource& blobs,
                                history::DayParts parts = ~history::DayParts{}, WeekRoads roads = WeekRoads::kLoaded);
// Adds its blobs, and names them in `stored`. Other parts of the day stay as they are there.
void save_week(const history::Week& week, pb::Week& stored, Blobs& blobs,
               history::DayParts parts = ~history::DayParts{});

// The blobs of the weeks that a region of the next map takes on, and a hash of those weeks, or 0 if there are none.
std::vector<store::BlobHash> blobs_of_weeks_to_inherit(const pb::SealRequest& request);
uint64_t mark_of_weeks_to_inherit(const pb::SealRequest& request);

}  // namespace kestrel::snapshot
