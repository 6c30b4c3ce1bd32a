#include "snapshot/archive/archive.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <regex>

#include "base/draft_file.h"
#include "base/hash.h"
#include "snapshot/barrier_format.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/packed_bytes.h"
#include "snapshot/sealed_speeds.h"
#include "snapshot/weights/forecast_seals.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::snapshot {
namespace {

namespace fs = std::filesystem;

// A file has the version of its snapshot's placing.
constexpr uint32_t kVersion = map::kSnapRule.version;
constexpr std::string_view kChangesMagic = "KAR1";
constexpr std::string_view kChecksumTag = "\xf9\x7f";
constexpr size_t kChecksumBytes = kChecksumTag.size() + 8;
constexpr std::string_view kMapsFolder = "maps";
constexpr const char* kClusterFile = "cluster";
constexpr std::array<std::string_view, 4> kExtensions{".speeds", ".manifest", ".blob", ".grounds"};
// Bounds the work of reading one snapshot, and what one damaged file costs: five minutes at the default period.
constexpr int kMaxChainLength = 60;
// A restore puts ids 20 minutes ahead.
constexpr int64_t kFarthestIdMs = to_ms(1h);

std::string day_of(int64_t unix_ms) { return fmt::format("{:%F}", fmt::gmtime(unix_ms / 1000)); }

// Ascending.
std::vector<fs::path> days_in(const fs::path& folder) {
  static const std::regex day{R"(\d{4}-\d\d-\d\d)"};
  std::vector<fs::path> days;
  std::error_code ignored;
  for (const fs::path& one : fs::directory_iterator{folder, ignored}) {
    if (std::regex_match(one.filename().string(), day)) days.push_back(one);
  }
  std::ranges::sort(days);
  return days;
}

fs::path snapshot_file(const fs::path& day, SnapshotId id) { return day / fmt::format("{}.speeds", id); }
fs::path manifest_file(const fs::path& day, SnapshotId id) { return day / fmt::format("{}.manifest", id); }
fs::path grounds_in(const fs::path& day, SnapshotId id) { return day / fmt::format("{}.grounds", id); }
fs::path blob_file(const fs::path& day, store::BlobHash hash) { return day / fmt::format("{:016x}.blob", hash); }

// A snapshot is filed under the day on which it was made. If its id is about right, that tells the day, so that the
// file is found with no search, and by earlier releases too.
fs::path day_to_file(const fs::path& folder, const pb::Manifest& manifest) {
  const int64_t made_ms = made_unix_ms_of(manifest);
  const int64_t id_ms = rough_unix_ms_of(manifest.id());
  return folder / day_of(std::abs(id_ms - made_ms) <= kFarthestIdMs ? id_ms : made_ms);
}

// The day's folder that has the snapshot, or else the one that its id names.
fs::path day_with(const fs::path& folder, SnapshotId id) {
  fs::path by_id = folder / day_of(rough_unix_ms_of(id));
  if (fs::exists(snapshot_file(by_id, id))) return by_id;
  const std::vector<fs::path> days = days_in(folder);
  const auto found =
      std::find_if(days.rbegin(), days.rend(), [id](auto& day) { return fs::exists(snapshot_file(day, id)); });
  return found == days.rend() ? by_id : *found;
}

fs::path map_file_of(const fs::path& folder, const std::string& map_id) {
  return folder / kMapsFolder / (map_id + ".map");
}

std::optional<map::Map> open_if_sound(const fs::path& file, const std::string& map_id) {
  if (!fs::exists(file)) return std::nullopt;
  try {
    map::Map map = map::Map::open(file);
    if (map.id() == map_id) return map;
    spdlog::warn("{} holds map {}", file.string(), map.id());
  } catch (const map::UnsoundFile& unsound) {
    spdlog::warn("{}", unsound.what());
  }
  return std::nullopt;
}

Conditions free_flow(const map::Map& map) {
  Conditions conditions{.map = map, .waits = AllWaits(map.segments().size())};
  conditions.speeds.reserve(map.segments().size());
  for (const SegmentId id : map.segments()) conditions.speeds.push_back(map.segment(id).free_flow);
  return conditions;
}

// The values are speeds or waits, which take a byte each.
std::string_view bytes_of(const auto& values) { return {reinterpret_cast<const char*>(values.data()), values.size()}; }

std::string changes_between(std::string_view before, std::string_view after) {
  std::vector<uint8_t> changes(after.size());
  std::ranges::transform(after, before, changes.begin(), std::minus{});
  return pack_bytes(kChangesMagic, changes);
}

bool apply_changes(std::string_view blob, auto& values) {
  const Result<std::vector<uint8_t>> changes = unpack_bytes(kChangesMagic, blob, values.size());
  auto* const bytes = reinterpret_cast<uint8_t*>(values.data());
  if (changes) std::transform(changes->begin(), changes->end(), bytes, bytes, std::plus{});
  return changes.has_value();
}

std::string blob_of(const std::shared_ptr<const map::Barriers>& barriers) {
  return barriers ? encode_barriers(*barriers) : "";
}

// The hash covers the values and not their blobs, which another version of zstd may write differently.
uint64_t rules_hash_of(const Conditions& conditions) {
  std::vector<uint64_t> hashes{hash64(bytes_of(conditions.waits))};
  const auto add = [&hashes](const auto& list) {
    hashes.push_back(hash64({reinterpret_cast<const char*>(list.data()), std::span{list}.size_bytes()}));
  };
  for (const RegionId region : conditions.map.regions()) {
    const auto& barriers = conditions.barriers.of(region);
    if (!barriers) continue;
    add(barriers->banned);
    add(barriers->cut_off);
    if (!barriers->added.empty()) add(barriers->added);
    if (!barriers->approaches.empty()) add(barriers->approaches);
    for (const auto& stuck : barriers->stuck) hashes.push_back(uint64_t{stuck.segment.value} << 8 | stuck.way_out);
  }
  return hash64({reinterpret_cast<const char*>(hashes.data()), std::span{hashes}.size_bytes()});
}

bool apply(const pb::ArchivedSnapshot& stored, Conditions& conditions) {
  if (stored.version() > kVersion || !apply_changes(stored.changes(), conditions.speeds)) return false;
  if (!stored.wait_changes().empty() && !apply_changes(stored.wait_changes(), conditions.waits)) return false;
  for (const auto& [region, blob] : stored.barriers()) {
    const auto barriers = blob.empty() ? nullptr : decode_barriers(conditions.map, blob);
    if (!barriers || region >= conditions.map.regions().size()) return false;
    conditions.barriers.set(RegionId{region}, *barriers);
  }
  return hash64(bytes_of(conditions.speeds)) == stored.hash() &&
         (stored.version() == 0 || rules_hash_of(conditions) == stored.rules_hash());
}

// On quiet streets, one snapshot after another shows where a single car went.
void make_closed_folder(const fs::path& folder) {
  if (fs::create_directories(folder)) fs::permissions(folder, fs::perms::owner_all);
}

// The file appears whole and synced, or not at all.
void write_file(const fs::path& file, std::string_view bytes) {
  make_closed_folder(file.parent_path());
  const DraftFile draft{file};
  std::ofstream out{draft.path(), std::ios::binary};
  if (!(out << bytes) || !out.flush()) draft.fail_to_write();
  draft.put_in_place(DraftFile::kSynced);
}

// A message's file starts with field 2047, the hash of the rest, which releases up to 0.9.0 pass over. Their own files
// start with a field whose tag is one byte.
std::string with_checksum(std::string_view message) {
  std::string bytes{kChecksumTag};
  for (uint64_t hash = hash64(message); bytes.size() < kChecksumBytes; hash >>= 8)
    bytes.push_back(static_cast<char>(hash));
  return bytes.append(message);
}

bool is_sound(std::string_view bytes) {
  if (bytes.empty() || static_cast<uint8_t>(bytes.front()) < 0x80) return true;
  return bytes == with_checksum(bytes.substr(std::min(kChecksumBytes, bytes.size())));
}

template <typename Message>
Message read_file(const fs::path& file, SnapshotId id) {
  std::ifstream in{file, std::ios::binary};
  if (!in) fail(Code::kNotFound, "cannot read snapshot {} from {}: {}", id, file.string(), std::strerror(errno));
  Message stored;
  const std::string bytes{std::istreambuf_iterator<char>{in}, {}};
  if (!is_sound(bytes) || !stored.ParseFromString(bytes) || stored.id() != id)
    fail(Code::kDataLoss, "{} is damaged", file.string());
  return stored;
}

pb::ArchivedSnapshot read_snapshot(const fs::path& day, SnapshotId id) {
  return read_file<pb::ArchivedSnapshot>(snapshot_file(day, id), id);
}

// Empty if it cannot be read.
std::string bytes_in(const fs::path& file) {
  std::ifstream in{file, std::ios::binary};
  return {std::istreambuf_iterator<char>{in}, {}};
}

Result<store::Bytes> read_blob(const fs::path& day, store::BlobHash hash) {
  const fs::path file = blob_file(day, hash);
  auto blob = std::make_shared<const std::string>(bytes_in(file));
  if (hash64(*blob) != hash) return error(Code::kDataLoss, "{} is missing or damaged", file.string());
  return blob;
}

// Without what is secret, or large and of no use to a metric.
pb::Manifest for_metrics(pb::Manifest manifest) {
  drop_wrapped_keys(manifest);
  manifest.clear_hint_key();
  manifest.clear_electorate();
  for (pb::Seal& seal : *manifest.mutable_seals()) {
    seal.clear_places();
    seal.clear_coverage();
    seal.clear_replay_from();
    seal.clear_checkpoint();
  }
  for (pb::RegionForecasts& own : *manifest.mutable_forecasts()) {
    own.clear_next();
    if (own.has_current()) own.mutable_current()->mutable_seal()->clear_places();
  }
  return manifest;
}

// The snapshot whose live speeds are those of the region's forecast, if it is in the same day's folder. Otherwise that
// has the forecast's blobs.
std::optional<SnapshotId> archived_origin(const fs::path& day, const pb::Manifest& manifest, RegionId region) {
  const pb::Forecast* const forecast = forecast_of(manifest, region);
  if (forecast == nullptr) return std::nullopt;
  return fs::exists(snapshot_file(day, forecast->snapshot())) ? std::optional{forecast->snapshot()} : std::nullopt;
}

std::vector<store::BlobHash> blobs_to_archive(const fs::path& day, const pb::Manifest& manifest) {
  std::vector<store::BlobHash> blobs = blobs_for_metrics(manifest);
  for (int index = 0; index < manifest.forecasts_size(); ++index) {
    const pb::Forecast* const forecast = forecast_of(manifest, RegionId(index));
    if (forecast != nullptr && forecast->snapshot() != manifest.id() &&
        !archived_origin(day, manifest, RegionId(index))) {
      std::ranges::copy(speed_blobs(forecast->seal()), std::back_inserter(blobs));
    }
  }
  return blobs;
}

// Reads a snapshot's live conditions, and shows `visit` those of each snapshot that it rests on, and its own.
Archived read_chain(const fs::path& day, SnapshotId id, const auto& visit) {
  std::vector<pb::ArchivedSnapshot> chain{read_snapshot(day, id)};
  // Files that were written again can make a chain longer than kMaxChainLength, and a damaged one can close it.
  while (chain.back().base() != 0 && std::ranges::count(chain, chain.back().base(), &pb::ArchivedSnapshot::id) == 0) {
    chain.push_back(read_snapshot(day, chain.back().base()));
  }

  Archived archived{free_flow(map::Map::open(map_file_of(day.parent_path(), chain.front().map()))),
                    chain.front().overrides()};
  archived.rule = &map::snap_rule_of(std::max(chain.front().version(), 1U));
  archived.grounds = bytes_in(grounds_in(day, id));
  for (; !chain.empty(); chain.pop_back()) {
    if (!apply(chain.back(), archived)) {
      fail(Code::kDataLoss, "{} is damaged, or of a later format", snapshot_file(day, chain.back().id()).string());
    }
    visit(chain.back().id(), archived);
  }
  return archived;
}

int64_t made_in(const fs::path& day, SnapshotId id) {
  // The first archives have no manifests.
  const fs::path file = manifest_file(day, id);
  return fs::exists(file) ? made_unix_ms_of(read_file<pb::Manifest>(file, id)) : rough_unix_ms_of(id);
}

// Ascending.
std::vector<SnapshotId> ids_in(const fs::path& day) {
  std::vector<SnapshotId> ids;
  for (const fs::path& file : fs::directory_iterator{day}) {
    const SnapshotId id = std::strtoull(file.stem().c_str(), nullptr, 10);
    if (file == snapshot_file(day, id)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

// Releases up to 0.11.0 filed every snapshot by its id, so a later day's folder can hold long stretches of earlier
// days. A sample shows whether it does. A damaged file of another day must not stop the export of this one.
bool holds_earlier_days(const fs::path& day, std::span<const SnapshotId> ids) {
  for (auto index = std::ssize(ids) - 1; index >= 0; index -= kMaxChainLength) {
    try {
      if (day_of(made_in(day, ids[index]) + kFarthestIdMs) < day.filename().string()) return true;
    } catch (const Failure& damaged) {
      spdlog::warn("{}", damaged.what());
    }
  }
  return false;
}

}  // namespace

ArchiveWriter::ArchiveWriter(fs::path folder, CopyMap copy_map)
    : folder_(std::move(folder)), copy_map_(std::move(copy_map)) {
  make_closed_folder(folder_);
  fs::create_directories(folder_ / kMapsFolder);
  DraftFile::remove_abandoned(folder_ / kMapsFolder);
}

Result<map::Map> ArchiveWriter::keep_map(const std::string& map_id) {
  const fs::path file = map_file_of(folder_, map_id);
  if (open_map_ && open_map_->id() == map_id && fs::exists(file)) return *open_map_;
  open_map_ = open_if_sound(file, map_id);
  if (!open_map_) {
    if (const Result<> copied = copy_map_(map_id, file); !copied) return error_of(copied);
    open_map_ = map::Map::open(file);
  }
  return *open_map_;
}

uint64_t ArchiveWriter::cluster() const { return std::strtoull(bytes_in(folder_ / kClusterFile).c_str(), nullptr, 10); }

void ArchiveWriter::note_cluster(uint64_t id) const {
  if (id == cluster()) return;
  write_file(folder_ / kClusterFile, fmt::format("{}\n", id));
  fs::permissions(folder_ / kClusterFile, fs::perms::owner_read | fs::perms::owner_write);
}

bool ArchiveWriter::holds(SnapshotId id) const { return fs::exists(snapshot_file(day_with(folder_, id), id)); }

size_t ArchiveWriter::add(WholeSnapshot whole, std::string_view grounds) {
  const Snapshot& snapshot = *whole.snapshot;
  whole.waits.resize(whole.speeds.size());
  const fs::path day = day_to_file(folder_, snapshot.manifest);
  // A later snapshot is no base: if this one's file was removed and is being written again, that one may rest on it.
  if (chain_length_ == kMaxChainLength || last_id_ >= snapshot.id() || last_.map.id() != whole.map.id() ||
      !fs::exists(snapshot_file(day, last_id_))) {
    last_id_ = 0;
    last_ = free_flow(whole.map);
    chain_length_ = 0;
  }

  pb::ArchivedSnapshot stored;
  stored.set_id(snapshot.id());
  stored.set_version(snap_rule_of(snapshot.manifest).version);
  stored.set_map(whole.map.id());
  stored.set_base(last_id_);
  stored.set_changes(changes_between(bytes_of(last_.speeds), bytes_of(whole.speeds)));
  stored.set_hash(hash64(bytes_of(whole.speeds)));
  if (whole.waits != last_.waits)
    stored.set_wait_changes(changes_between(bytes_of(last_.waits), bytes_of(whole.waits)));
  for (const RegionId region : whole.map.regions()) {
    std::string blob = blob_of(whole.barriers.of(region));
    if (blob != blob_of(last_.barriers.of(region))) (*stored.mutable_barriers())[region.value] = std::move(blob);
  }
  stored.set_rules_hash(rules_hash_of(whole));
  *stored.mutable_overrides() = list_overrides(snapshot);
  write_file(manifest_file(day, snapshot.id()), with_checksum(for_metrics(snapshot.manifest).SerializeAsString()));
  for (const store::BlobHash hash : blobs_to_archive(day, snapshot.manifest)) {
    const fs::path copy = blob_file(day, hash);
    // Weeks are large, so a copy is read back only once for each chain.
    if (chain_length_ == 0 ? read_blob(day, hash).has_value() : fs::exists(copy)) continue;
    const Result<store::Bytes> blob = whole.blobs(hash);
    if (!blob && blob.error().code == Code::kNotFound) {
      spdlog::warn("departures under snapshot {} cannot be explained: {}", snapshot.id(), blob.error().message);
    } else {
      write_file(copy, *value_or_fail(blob));
    }
  }
  if (!grounds.empty()) write_file(grounds_in(day, snapshot.id()), grounds);
  write_file(snapshot_file(day, snapshot.id()), with_checksum(stored.SerializeAsString()));

  last_id_ = snapshot.id();
  last_ = std::move(whole);
  ++chain_length_;
  return kChecksumBytes + stored.ByteSizeLong() + grounds.size();
}

void ArchiveWriter::remove_old_days(int64_t newest_unix_ms, int64_t now_unix_ms, int days) const {
  const std::string first_kept = day_of(std::min(newest_unix_ms, now_unix_ms) - days * to_ms(24h));
  for (const fs::path& folder : days_in(folder_)) {
    if (folder.filename().string() >= first_kept) continue;
    DraftFile::remove_abandoned(folder);
    // Whatever else a user has put there stays.
    for (const fs::path& file : std::vector<fs::path>{fs::directory_iterator{folder}, {}}) {
      if (std::ranges::count(kExtensions, file.extension().string()) != 0) fs::remove(file);
    }
    if (fs::is_empty(folder)) fs::remove(folder);
  }
}

int64_t made_unix_ms_of(const fs::path& folder, SnapshotId id) { return made_in(day_with(folder, id), id); }

std::vector<SnapshotId> archived_ids(const fs::path& folder, std::string_view day) {
  if (!fs::is_directory(folder)) fail(Code::kInvalidArgument, "{} is not a folder", folder.string());
  std::vector<SnapshotId> found;
  for (const fs::path& filed : days_in(folder)) {
    const std::vector<SnapshotId> ids = ids_in(filed);
    const bool is_mixed = !day.empty() && filed.filename().string() > day && holds_earlier_days(filed, ids);
    std::ranges::copy_if(ids, std::back_inserter(found), [&](SnapshotId id) {
      const int64_t id_ms = rough_unix_ms_of(id);
      const bool may_be_of_day = is_mixed || filed.filename() == day || day_of(id_ms - kFarthestIdMs) == day ||
                                 day_of(id_ms + kFarthestIdMs) == day;
      return day.empty() || (may_be_of_day && day_of(made_in(filed, id)) == day);
    });
  }
  std::ranges::sort(found);
  return found;
}

fs::path grounds_file(const fs::path& folder, SnapshotId id) { return grounds_in(day_with(folder, id), id); }

Archived read_archived(const fs::path& folder, SnapshotId id, const MetricId& metric) {
  const fs::path day = day_with(folder, id);
  if (metric.has_live_costs()) return read_chain(day, id, [](SnapshotId, const Conditions&) {});
  // A snapshot that is missing is named before its manifest.
  read_snapshot(day, id);
  const auto manifest = read_file<pb::Manifest>(manifest_file(day, id), id);
  std::multimap<SnapshotId, RegionId> wanted;
  for (int index = 0; index < manifest.seals_size(); ++index) {
    const std::optional<SnapshotId> origin = archived_origin(day, manifest, RegionId(index));
    if (origin && lags_behind_seal(manifest, RegionId(index), metric)) wanted.emplace(*origin, RegionId(index));
  }
  KnownSpeeds known;
  const auto collect = [&](SnapshotId origin, const Conditions& then) {
    while (const auto one = wanted.extract(origin)) {
      const IdRange<SegmentId> own = then.map.region(one.mapped()).segments;
      known[one.mapped()] = {{then.speeds.begin() + own.first.value, then.speeds.begin() + own.last.value},
                             {then.waits.begin() + own.first.value, then.waits.begin() + own.last.value}};
    }
  };
  Archived archived = read_chain(day, id, collect);
  while (!wanted.empty()) read_chain(day, wanted.rbegin()->first, collect);
  Conditions& conditions = archived;
  conditions =
      value_or_fail(conditions_under(metric, std::move(conditions), manifest, std::bind_front(read_blob, day), known));
  return archived;
}

}  // namespace kestrel::snapshot
