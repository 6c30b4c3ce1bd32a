#include "snapshot/week/old_format.h"

#include "base/hash.h"
#include "snapshot/week/columns.h"

namespace kestrel::snapshot {
namespace {

constexpr std::string_view kOldRoadsMagic = "KWR1";
constexpr std::string_view kOldHoursMagic = "KWH1";

Result<history::old::Week> old_week_with(const map::Map& map, const pb::WeekIndex& index) {
  history::old::Week week{.sources = sources_in(index)};
  for (int at = 0; at < index.patches_size(); ++at) {
    const map::LocaleId locale{index.locales(at)};
    if (!map.locales().contains(locale) || !week.patch_at.try_emplace(index.patches(at), at).second)
      return week_misfit();
    week.patches.push_back({index.patches(at), locale});
  }
  for (const auto& one : index.awaited())
    week.awaited.push_back({one.slot(), {one.marks().begin(), one.marks().end()}});
  return week;
}

Result<> decode_old_hours(std::string_view blob, size_t patches, std::vector<history::old::HourMean>& part) {
  constexpr size_t kMeans = history::old::Week::kMeansOfPatchInPart;
  const Result<> read = unpack_columns(kOldHoursMagic, blob, part);
  return read && (part.size() % kMeans != 0 || part.size() > patches * kMeans) ? week_misfit() : read;
}

}  // namespace

uint64_t old_hash_of_files(const std::set<history::Source>& sources) {
  uint64_t hash = 0;
  for (const history::Source& source : sources) {
    for (const uint32_t mark : source.marks) hash = mix64(hash + mix64(source.slot) + mark);
  }
  return hash;
}

Result<history::old::Week> load_old_week(const map::Map& map, RegionId region, const pb::Week& stored,
                                         const BlobSource& blobs, history::DayParts parts, WeekRoads roads) {
  Result<history::old::Week> week =
      check_fits(map, region, stored)
          .and_then([&] { return load_index(stored.index(), blobs); })
          .and_then([&](const pb::WeekIndex& index) { return old_week_with(map, index); });
  if (week && stored.index() != 0) week->half_hours = stored.half_hours();
  if (!week || stored.roads().empty()) return week;
  const size_t segments = map.region(region).segments.size();
  if (std::cmp_not_equal(stored.roads_size(), blobs_for(segments, kRoadsInBlob)) ||
      stored.hours_size() != history::kDayParts)
    return week_misfit();

  std::vector<store::BlobHash> hashes;
  hashes.reserve(history::kDayParts + stored.roads_size());
  for (int part = 0; part < history::kDayParts; ++part) hashes.push_back(parts[part] ? stored.hours(part) : 0);
  if (roads == WeekRoads::kLoaded) {
    week->roads.resize(segments);
    hashes.insert(hashes.end(), stored.roads().begin(), stored.roads().end());
  }
  const auto decode = [&](size_t at, std::string_view blob) {
    if (at < history::kDayParts) return decode_old_hours(blob, week->patches.size(), week->hours[at]);
    return unpack_columns(kOldRoadsMagic, blob, rows_in_blob(week->roads, at - history::kDayParts, kRoadsInBlob));
  };
  return decode_each(hashes, blobs, decode).map([&] { return std::move(*week); });
}

}  // namespace kestrel::snapshot
