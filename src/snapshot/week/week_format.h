// A region's week as blobs. week.proto gives their bytes. All of this works in the caller's TBB arena, and calls a
// BlobSource only on the caller's thread.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "history/table.h"
#include "history/usual.h"
#include "snapshot/week.pb.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::snapshot {

// From this level on, owners keep weeks as tables. Below it they leave them as they are.
constexpr uint32_t kWeekTablesLevel = 3;
constexpr size_t kRoadsInBlob = size_t{1} << 20;

using Blobs = std::map<store::BlobHash, store::Bytes>;
// The source borrows the blobs, which must outlive it.
BlobSource source_of(const Blobs& blobs);
// Fetches each blob that is not 0, and then calls decode(its place in `hashes`, its bytes) for all of them at once.
Result<> decode_each(std::span<const store::BlobHash> hashes, const BlobSource& blobs,
                     const std::function<Result<>(size_t, std::string_view)>& decode);

// Refuses a week of another map, and a region that this one lacks.
Result<> check_fits(const map::Map& map, RegionId region, const pb::Week& stored);

std::vector<store::BlobHash> blobs_of(const pb::WeekTable& table);
// Each of these adds its blobs, and names them in `stored`.
void save_sources(const std::set<history::Source>& sources, pb::WeekTable& stored, Blobs& blobs);
// Rounds each sum by up to one part in 65,536.
void save_sums(const history::Table& sums, pb::WeekTable& stored, Blobs& blobs);
void save_usual(const history::UsualWeek& usual, pb::WeekFit& stored, Blobs& blobs);

// Loads the index of a table, or of an earlier release's week. The hash 0 gives an empty one.
Result<pb::WeekIndex> load_index(store::BlobHash hash, const BlobSource& blobs);
std::vector<history::Source> sources_in(const pb::WeekIndex& index);
Result<history::Table> load_sums(const map::Map& map, RegionId region, const pb::WeekTable& stored,
                                 const BlobSource& blobs);
enum class WeekRoads : uint8_t { kLoaded, kLeftOut };
// Loads only the given parts of the day.
Result<history::UsualWeek> load_usual(const map::Map& map, RegionId region, const pb::WeekFit& stored,
                                      const BlobSource& blobs, history::DayParts parts = ~history::DayParts{},
                                      WeekRoads roads = WeekRoads::kLoaded);

// The blobs of the weeks that a region of the next map takes on, and a hash of those weeks, or 0 if there are none.
std::vector<store::BlobHash> blobs_of_weeks_to_inherit(const pb::SealRequest& request);
uint64_t mark_of_weeks_to_inherit(const pb::SealRequest& request);

}  // namespace kestrel::snapshot
