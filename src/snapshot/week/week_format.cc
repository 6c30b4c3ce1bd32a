#include "snapshot/week/week_format.h"

#include <tbb/parallel_for.h>

#include <bit>
#include <cmath>
#include <numeric>

#include "base/hash.h"
#include "snapshot/week/columns.h"

namespace kestrel::snapshot {
namespace {

using history::FlowSum;
using history::RoadSum;
using history::UsualWeek;
using Hashes = google::protobuf::RepeatedField<uint64_t>;

constexpr std::string_view kIndexMagic = "KWI1";
constexpr std::string_view kSumsMagic = "KWT1";
constexpr std::string_view kUsualMagic = "KWU1";
constexpr size_t kSumsInBlob = size_t{1} << 19;
static_assert(sizeof(RoadSum) == 20 && sizeof(FlowSum) == 20 && sizeof(UsualWeek::Road) == 8);

store::BlobHash add_blob(std::string blob, Blobs& blobs) {
  const store::BlobHash hash = hash64(blob);
  blobs[hash] = std::make_shared<const std::string>(std::move(blob));
  return hash;
}

void add_blobs(size_t count, const auto& encode, Hashes& hashes, Blobs& blobs) {
  std::vector<std::string> encoded(count);
  tbb::parallel_for(size_t{0}, count, [&](size_t at) { encoded[at] = encode(at); });
  hashes.Clear();
  for (std::string& blob : encoded) hashes.Add(add_blob(std::move(blob), blobs));
}

std::string pack_message(std::string_view magic, const google::protobuf::Message& message) {
  const std::string bytes = message.SerializeAsString();
  return pack_bytes(magic, {reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()});
}

Result<> unpack_message(std::string_view magic, store::BlobHash hash, const BlobSource& blobs,
                        google::protobuf::Message& message) {
  const Result<std::vector<uint8_t>> bytes =
      blobs(hash).and_then([&](const store::Bytes& blob) { return unpack_bytes(magic, *blob); });
  if (!bytes) return error_of(bytes);
  if (!message.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) return week_misfit();
  return {};
}

// The lowest byte is noise that no compression removes.
void round_off(std::same_as<float> auto&... values) {
  ((values = std::bit_cast<float>((std::bit_cast<uint32_t>(values) + 0x80) & ~0xFFU)), ...);
}

std::string encode_sums(std::span<const RoadSum> sums) {
  std::vector<RoadSum> rows{sums.begin(), sums.end()};
  for (uint32_t last = 0; RoadSum & row : rows) {
    row.road -= last;
    last += row.road;
    round_off(row.passages, row.moving_s, row.waiting_s);
  }
  return pack_columns<RoadSum>(kSumsMagic, rows);
}

std::string encode_sums(std::span<const FlowSum> sums) {
  std::vector<FlowSum> rows{sums.begin(), sums.end()};
  for (FlowSum& row : rows) round_off(row.expected_s, row.seconds);
  return pack_columns<FlowSum>(kSumsMagic, rows);
}

// The bounds keep out what is no number, and what would overflow in the fit.
constexpr float kMostInSum = 1e15F;
bool is_weight(float value) { return value > 0 && value < kMostInSum; }

bool is_sound(const RoadSum& sum, const map::Map& map, RegionId region) {
  return sum.road < map.region(region).segments.size() && sum.hour <= RoadSum::kAnyHour && is_weight(sum.passages) &&
         is_weight(sum.moving_s) && std::abs(sum.waiting_s) < kMostInSum;
}

bool is_sound(const FlowSum& sum, const map::Map& map, RegionId /*region*/) {
  return sum.flow.locale < map.locales().size() && sum.flow.number < history::Flow::kInPatch &&
         sum.hour < history::kHours && is_weight(sum.expected_s) && std::abs(sum.seconds) < kMostInSum;
}

template <typename Sum>
Result<> load_list(const map::Map& map, RegionId region, const Hashes& hashes, const BlobSource& blobs,
                   std::vector<Sum>& sums) {
  std::vector<std::vector<Sum>> parts(hashes.size());
  const auto decode = [&](size_t at, std::string_view blob) {
    return unpack_columns(kSumsMagic, blob, parts[at]).map([&] {
      if constexpr (std::same_as<Sum, RoadSum>) {
        for (uint32_t road = 0; RoadSum & sum : parts[at]) sum.road = road += sum.road;
      }
    });
  };
  if (const Result<> decoded = decode_each({hashes.data(), parts.size()}, blobs, decode); !decoded) return decoded;
  sums.reserve(parts.size() * (parts.empty() ? 0 : parts.front().size()));
  for (const std::vector<Sum>& part : parts) sums.insert(sums.end(), part.begin(), part.end());
  const auto is_out_of_order = [](const Sum& one, const Sum& next) { return one.key() >= next.key(); };
  if (std::ranges::adjacent_find(sums, is_out_of_order) != sums.end() ||
      !std::ranges::all_of(sums, [&](const Sum& sum) { return is_sound(sum, map, region); }))
    return week_misfit();
  return {};
}

Result<UsualWeek> load_rhythms(const map::Map& map, const pb::WeekFit& stored, const BlobSource& blobs) {
  pb::WeekRhythms rhythms;
  if (const Result<> read = unpack_message(kUsualMagic, stored.rhythms(), blobs, rhythms); !read) return error_of(read);
  const int count = rhythms.locales_size();
  if (rhythms.flows_size() != count || rhythms.undriven_paces_size() != count ||
      rhythms.undriven_waits_size() != count ||
      std::cmp_not_equal(rhythms.known_size(), map.locales().size() * history::kSlotsInDay))
    return week_misfit();
  UsualWeek usual{.known = {rhythms.known().begin(), rhythms.known().end()}};
  for (int at = 0; at < count; ++at) {
    if (rhythms.locales(at) >= map.locales().size()) return week_misfit();
    usual.rhythms.push_back(
        {rhythms.locales(at), rhythms.flows(at), {rhythms.undriven_paces(at), rhythms.undriven_waits(at)}});
  }
  return usual;
}

}  // namespace

BlobSource source_of(const Blobs& blobs) {
  return [&blobs](store::BlobHash hash) -> Result<store::Bytes> {
    const auto found = blobs.find(hash);
    if (found == blobs.end()) return error(Code::kNotFound, "the blob {:016x} is lost", hash);
    return found->second;
  };
}

Result<> decode_each(std::span<const store::BlobHash> hashes, const BlobSource& blobs,
                     const std::function<Result<>(size_t, std::string_view)>& decode) {
  std::vector<store::Bytes> fetched;
  for (const store::BlobHash hash : hashes) {
    const Result<store::Bytes> blob = hash == 0 ? store::Bytes{} : blobs(hash);
    if (!blob) return error_of(blob);
    fetched.push_back(*blob);
  }
  std::vector<Result<>> decoded(fetched.size());
  tbb::parallel_for(size_t{0}, fetched.size(), [&](size_t at) {
    if (fetched[at]) decoded[at] = decode(at, *fetched[at]);
  });
  for (const Result<>& one : decoded) {
    if (!one) return one;
  }
  return {};
}

Result<> check_fits(const map::Map& map, RegionId region, const pb::Week& stored) {
  if (!stored.map().empty() && stored.map() != map.id())
    return error(Code::kDataLoss, "a week of map {} does not fit map {}", stored.map(), map.id());
  if (!map.regions().contains(region)) return week_misfit();
  return {};
}

std::vector<store::BlobHash> blobs_of(const pb::WeekTable& table) {
  std::vector<store::BlobHash> blobs;
  if (table.sources() != 0) blobs.push_back(table.sources());
  for (const Hashes* list : {&table.roads(), &table.flows(), &table.prior()})
    blobs.insert(blobs.end(), list->begin(), list->end());
  return blobs;
}

void save_sources(const std::set<history::Source>& sources, pb::WeekTable& stored, Blobs& blobs) {
  pb::WeekIndex index;
  for (history::Slot last = 0; const history::Source& source : sources) {
    index.add_slot_steps(source.slot - std::exchange(last, source.slot));
    index.add_mark_counts(source.marks.size());
    index.mutable_marks()->Add(source.marks.begin(), source.marks.end());
  }
  stored.set_sources(sources.empty() ? 0 : add_blob(pack_message(kIndexMagic, index), blobs));
}

Result<pb::WeekIndex> load_index(store::BlobHash hash, const BlobSource& blobs) {
  pb::WeekIndex index;
  if (hash == 0) return index;
  if (const Result<> read = unpack_message(kIndexMagic, hash, blobs, index); !read) return error_of(read);
  if (index.patches_size() != index.locales_size() || index.slot_steps_size() != index.mark_counts_size() ||
      std::accumulate(index.mark_counts().begin(), index.mark_counts().end(), int64_t{0}) != index.marks_size())
    return week_misfit();
  return index;
}

std::vector<history::Source> sources_in(const pb::WeekIndex& index) {
  std::vector<history::Source> sources;
  const uint32_t* marks = index.marks().data();
  for (int at = 0; at < index.slot_steps_size(); marks += index.mark_counts(at++)) {
    const history::Slot last = sources.empty() ? 0 : sources.back().slot;
    sources.push_back({last + index.slot_steps(at), {marks, marks + index.mark_counts(at)}});
  }
  return sources;
}

void save_sums(const history::Table& sums, pb::WeekTable& stored, Blobs& blobs) {
  const auto save = [&](const auto& list, Hashes& hashes) {
    const auto encode = [&](size_t at) { return encode_sums(rows_in_blob(list, at, kSumsInBlob)); };
    add_blobs(blobs_for(list.size(), kSumsInBlob), encode, hashes, blobs);
  };
  save(sums.roads, *stored.mutable_roads());
  save(sums.flows, *stored.mutable_flows());
  save(sums.prior, *stored.mutable_prior());
}

Result<history::Table> load_sums(const map::Map& map, RegionId region, const pb::WeekTable& stored,
                                 const BlobSource& blobs) {
  history::Table sums;
  return load_list(map, region, stored.roads(), blobs, sums.roads)
      .and_then([&] { return load_list(map, region, stored.flows(), blobs, sums.flows); })
      .and_then([&] { return load_list(map, region, stored.prior(), blobs, sums.prior); })
      .map([&] { return std::move(sums); });
}

void save_usual(const UsualWeek& usual, pb::WeekFit& stored, Blobs& blobs) {
  pb::WeekRhythms rhythms;
  for (const UsualWeek::Rhythm& rhythm : usual.rhythms) {
    rhythms.add_locales(rhythm.locale);
    rhythms.add_flows(rhythm.flow);
    rhythms.add_undriven_paces(rhythm.undriven.pace);
    rhythms.add_undriven_waits(rhythm.undriven.wait_s);
  }
  rhythms.mutable_known()->Add(usual.known.begin(), usual.known.end());
  stored.set_rhythms(add_blob(pack_message(kUsualMagic, rhythms), blobs));
  const auto roads = [&](size_t at) { return pack_columns(kUsualMagic, rows_in_blob(usual.roads, at, kRoadsInBlob)); };
  add_blobs(blobs_for(usual.roads.size(), kRoadsInBlob), roads, *stored.mutable_roads(), blobs);
  const auto ratios = [&](size_t part) { return pack_columns(kUsualMagic, std::span{usual.ratio_codes[part]}); };
  add_blobs(history::kDayParts, ratios, *stored.mutable_ratios(), blobs);
}

Result<UsualWeek> load_usual(const map::Map& map, RegionId region, const pb::WeekFit& stored, const BlobSource& blobs,
                             history::DayParts parts, WeekRoads roads) {
  const size_t segments = map.region(region).segments.size();
  if (std::cmp_not_equal(stored.roads_size(), blobs_for(segments, kRoadsInBlob)) ||
      stored.ratios_size() != history::kDayParts)
    return week_misfit();
  Result<UsualWeek> usual = load_rhythms(map, stored, blobs);
  if (!usual) return usual;
  std::vector<store::BlobHash> hashes;
  for (int part = 0; part < history::kDayParts; ++part) {
    hashes.push_back(parts[part] ? stored.ratios(part) : 0);
    if (parts[part]) usual->ratio_codes[part].resize(usual->rhythms.size() * UsualWeek::kRatiosInPart);
  }
  if (roads == WeekRoads::kLoaded) {
    usual->roads.resize(segments);
    hashes.insert(hashes.end(), stored.roads().begin(), stored.roads().end());
  }
  const auto lacks_rhythm = [&](UsualWeek::Road road) {
    return road.rhythm >= usual->rhythms.size() && road.rhythm != history::UsualRoads::kNoRhythm;
  };
  const auto decode = [&](size_t at, std::string_view blob) -> Result<> {
    if (at < history::kDayParts) return unpack_columns(kUsualMagic, blob, std::span{usual->ratio_codes[at]});
    const std::span rows = rows_in_blob(usual->roads, at - history::kDayParts, kRoadsInBlob);
    const Result<> read = unpack_columns(kUsualMagic, blob, rows);
    return read && std::ranges::any_of(rows, lacks_rhythm) ? week_misfit() : read;
  };
  return decode_each(hashes, blobs, decode).map([&] { return std::move(*usual); });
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
