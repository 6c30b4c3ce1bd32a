#include "snapshot/week/week_format.h"

#include <tbb/parallel_for.h>

#include <numeric>

#include "base/hash.h"
#include "snapshot/packed_bytes.h"
#include "snapshot/week.pb.h"

namespace kestrel::snapshot {
namespace {

using history::Week;

constexpr std::string_view kIndexMagic = "KWI1";
constexpr std::string_view kRoadsMagic = "KWR1";
constexpr std::string_view kHoursMagic = "KWH1";

auto misfit() { return error(Code::kDataLoss, "a week's blobs do not fit its region"); }

template <typename T>
std::string pack_columns(std::string_view magic, std::span<const T> rows) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(rows.data());
  std::vector<uint8_t> columns(rows.size_bytes());
  for (size_t column = 0; column < sizeof(T); ++column) {
    for (size_t row = 0; row < rows.size(); ++row)
      columns[column * rows.size() + row] = bytes[row * sizeof(T) + column];
  }
  return pack_bytes(magic, columns);
}

template <typename T>
void fill_rows(std::span<const uint8_t> columns, std::span<T> rows) {
  auto* const bytes = reinterpret_cast<uint8_t*>(rows.data());
  for (size_t row = 0; row < rows.size(); ++row) {
    for (size_t column = 0; column < sizeof(T); ++column)
      bytes[row * sizeof(T) + column] = columns[column * rows.size() + row];
  }
}

auto roads_in_blob(auto& roads, size_t blob) {
  return std::span{roads}.subspan(blob * kRoadsInBlob, std::min(kRoadsInBlob, roads.size() - blob * kRoadsInBlob));
}

std::string encode_index(const Week& week) {
  pb::WeekIndex index;
  for (const history::Patch patch : week.patches()) {
    index.add_patches(patch.key);
    index.add_locales(patch.locale.value);
  }
  for (history::Slot last = 0; const history::Source& source : week.sources()) {
    index.add_slot_steps(source.slot - std::exchange(last, source.slot));
    index.add_mark_counts(source.marks.size());
    index.mutable_marks()->Add(source.marks.begin(), source.marks.end());
  }
  for (const history::Source& source : week.awaited) {
    pb::WeekIndex::Source& awaited = *index.add_awaited();
    awaited.set_slot(source.slot);
    awaited.mutable_marks()->Add(source.marks.begin(), source.marks.end());
  }
  const std::string bytes = index.SerializeAsString();
  return pack_bytes(kIndexMagic, {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()});
}

Result<Week> decode_index(const map::Map& map, std::span<const uint8_t> bytes, const pb::Week& stored) {
  pb::WeekIndex index;
  if (!index.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      index.patches_size() != index.locales_size() || index.slot_steps_size() != index.mark_counts_size() ||
      std::accumulate(index.mark_counts().begin(), index.mark_counts().end(), int64_t{0}) != index.marks_size())
    return misfit();
  Week week;
  for (int at = 0; at < index.patches_size(); ++at) {
    const map::LocaleId locale{index.locales(at)};
    if (!map.locales().contains(locale) || week.find_or_add({index.patches(at), locale}) != static_cast<uint32_t>(at))
      return misfit();
  }
  std::vector<history::Source> sources;
  const uint32_t* marks = index.marks().data();
  for (int at = 0; at < index.slot_steps_size(); marks += index.mark_counts(at++)) {
    const history::Slot last = sources.empty() ? 0 : sources.back().slot;
    sources.push_back({last + index.slot_steps(at), {marks, marks + index.mark_counts(at)}});
  }
  week.note(sources);
  week.rest_on(stored.half_hours());
  for (const auto& one : index.awaited()) week.awaited.insert({one.slot(), {one.marks().begin(), one.marks().end()}});
  return week;
}

Result<> decode_roads(std::string_view blob, std::span<history::RoadMean> roads) {
  return unpack_bytes(kRoadsMagic, blob, roads.size_bytes()).map([&](const auto& bytes) { fill_rows(bytes, roads); });
}

Result<> decode_hours(std::string_view blob, size_t patches, std::vector<history::HourMean>& part) {
  constexpr size_t kPatchBytes = Week::kMeansOfPatchInPart * sizeof(history::HourMean);
  const Result<std::vector<uint8_t>> bytes = unpack_bytes(kHoursMagic, blob);
  if (!bytes) return error_of(bytes);
  if (bytes->size() % kPatchBytes != 0 || bytes->size() > patches * kPatchBytes) return misfit();
  part.resize(bytes->size() / sizeof(history::HourMean));
  fill_rows(*bytes, std::span{part});
  return {};
}

}  // namespace

BlobSource source_of(const Blobs& blobs) {
  return [&blobs](store::BlobHash hash) -> Result<store::Bytes> {
    const auto found = blobs.find(hash);
    if (found == blobs.end()) return error(Code::kNotFound, "the blob {:016x} is lost", hash);
    return found->second;
  };
}

Result<Week> load_week_index(const map::Map& map, const pb::Week& stored, const BlobSource& blobs) {
  if (!stored.map().empty() && stored.map() != map.id())
    return error(Code::kDataLoss, "a week of map {} does not fit map {}", stored.map(), map.id());
  if (stored.index() == 0) return Week{};
  return blobs(stored.index())
      .and_then([](const store::Bytes& blob) { return unpack_bytes(kIndexMagic, *blob); })
      .and_then([&](const auto& bytes) { return decode_index(map, bytes, stored); });
}

Result<Week> load_week(const map::Map& map, RegionId region, const pb::Week& stored, const BlobSource& blobs,
                       history::DayParts parts, WeekRoads roads) {
  Result<Week> week = load_week_index(map, stored, blobs);
  if (!week || stored.roads().empty()) return week;
  if (!map.regions().contains(region)) return misfit();
  const size_t segments = map.region(region).segments.size();
  if (std::cmp_not_equal(stored.roads_size(), (segments + kRoadsInBlob - 1) / kRoadsInBlob) ||
      stored.hours_size() != history::kDayParts)
    return misfit();

  std::vector<store::BlobHash> hashes;
  if (roads == WeekRoads::kLoaded) {
    week->roads.resize(segments);
    hashes.assign(stored.roads().begin(), stored.roads().end());
  }
  const size_t road_blobs = hashes.size();
  for (int part = 0; part < history::kDayParts; ++part) hashes.push_back(parts[part] ? stored.hours(part) : 0);
  std::vector<store::Bytes> fetched;
  for (const store::BlobHash hash : hashes) {
    const Result<store::Bytes> blob = hash == 0 ? store::Bytes{} : blobs(hash);
    if (!blob) return error_of(blob);
    fetched.push_back(*blob);
  }
  std::vector<Result<>> decoded(fetched.size());
  tbb::parallel_for(size_t{0}, fetched.size(), [&](size_t at) {
    if (!fetched[at]) return;
    decoded[at] = at < road_blobs ? decode_roads(*fetched[at], roads_in_blob(week->roads, at))
                                  : decode_hours(*fetched[at], week->patches().size(), week->hours[at - road_blobs]);
  });
  for (const Result<>& one : decoded) {
    if (!one) return error_of(one);
  }
  return week;
}

void save_week(const Week& week, pb::Week& stored, Blobs& blobs, history::DayParts parts) {
  const auto add = [&](std::string blob) {
    const store::BlobHash hash = hash64(blob);
    blobs[hash] = std::make_shared<const std::string>(std::move(blob));
    return hash;
  };
  stored.set_index(add(encode_index(week)));
  stored.set_half_hours(week.half_hours());
  stored.clear_roads();
  for (size_t blob = 0; blob * kRoadsInBlob < week.roads.size(); ++blob)
    stored.add_roads(add(pack_columns(kRoadsMagic, roads_in_blob(week.roads, blob))));
  stored.mutable_hours()->Resize(history::kDayParts, 0);
  for (int part = 0; part < history::kDayParts; ++part) {
    if (parts[part] && !week.hours[part].empty())
      stored.set_hours(part, add(pack_columns(kHoursMagic, std::span{week.hours[part]})));
  }
}

std::vector<store::BlobHash> blobs_of_weeks_to_inherit(const pb::SealRequest& request) {
  std::vector<store::BlobHash> blobs = blobs_of(request.former_week());
  for (const auto* sources : {&request.inheritance().sources(), &request.former_neighbours()}) {
    for (const pb::Inheritance::Source& source : *sources)
      std::ranges::copy(blobs_of(source.week()), std::back_inserter(blobs));
  }
  return blobs;
}

uint64_t mark_of_weeks_to_inherit(const pb::SealRequest& request) {
  uint64_t mark = 0;
  for (const store::BlobHash blob : blobs_of_weeks_to_inherit(request)) mark = mix64(mark + blob);
  // A week that has lost all its blobs still has its damage to pass on.
  if (request.former_week().has_damage()) ++mark;
  for (const pb::Inheritance::Source& source : request.inheritance().sources()) {
    if (source.week().has_damage()) ++mark;
  }
  return mark == 0 ? 0 : mix64(mark + hash64(request.inheritance().map()));
}

}  // namespace kestrel::snapshot
