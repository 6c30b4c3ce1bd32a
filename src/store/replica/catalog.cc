#include "store/replica/catalog.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>

#include "base/hash.h"

namespace kestrel::store {
namespace {

// How many published manifests keep their `recent_blobs`.
constexpr int kRecentManifests = 3;
// Each manifest has the whole table of overrides, so a history can take hundreds of MB.
constexpr size_t kPageBytes = size_t{1} << 20;

}  // namespace

net::Task<> Catalog::load() {
  const Storage::Rows manifests = co_await storage_.scan_all(keys::kManifest);
  std::map<Key, Duration> arrivals;
  for (const Disk::Row& row : manifests) {
    pb::StagedManifest stored;
    if (!stored.ParseFromString(row.value)) storage_.fail({Code::kDataLoss, "a stored manifest is malformed"});
    const auto manifest = std::make_shared<const Manifest>(Manifest::from(stored.manifest()));
    const Key key = key_of(*manifest);
    manifests_[key] = {manifest, stored.stage()};
    arrivals[key] = std::chrono::milliseconds{stored.arrived_ms()};
  }
  // No clock can be trusted to say how long the node was down, so the last arrival counts as now.
  origin_ = scope_.now() - (arrivals.empty() ? Duration{} : std::ranges::max(arrivals | std::views::values));
  for (auto& [key, held] : manifests_) held.arrived = origin_ + arrivals[key];
}

Result<> Catalog::may_accept(const Manifest& manifest) const {
  if (const ManifestPtr same_id = committed(manifest.id); same_id && *same_id == manifest) return {};
  for (const ManifestPtr& earlier : furthest()) {
    if (manifest.follows(*earlier) || manifest == *earlier) continue;
    return error(Code::kAborted, "manifest {} does not follow {}: its {} is not higher; build on what was accepted",
                 manifest.id, earlier->id, manifest.id <= earlier->id ? "id" : "term or coverage");
  }
  return {};
}

void Catalog::add(Manifest manifest, pb::Stage stage, Duration age) {
  if (const ManifestPtr last = newest(pb::STAGE_DECIDED);
      stage >= pb::STAGE_DECIDED && last && manifest.id > last->id && !manifest.follows(*last)) {
    on_fork();
  }
  const Key key = key_of(manifest);
  const auto [place, is_new] = manifests_.try_emplace(key);
  Held& held = place->second;
  if (!is_new && held.stage >= stage) return;
  if (is_new) held = {.manifest = std::make_shared<const Manifest>(std::move(manifest)), .arrived = scope_.now() - age};
  held.stage = stage;

  pb::StagedManifest stored;
  held.manifest->save(*stored.mutable_manifest());
  stored.set_stage(stage);
  stored.set_arrived_ms(to_ms(held.arrived - origin_));
  storage_.put(keys::make(keys::kManifest, {key.id, key.hash}), stored.SerializeAsString());
  if (newest(pb::STAGE_PUBLISHED) == held.manifest) {
    storage_.after_sync([this, published = held.manifest] { on_published(published); });
  }
}

std::vector<ManifestPtr> Catalog::furthest() const {
  std::vector<ManifestPtr> found;
  for (auto held = manifests_.rbegin(); held != manifests_.rend(); ++held) {
    if (!is_superseded(*held->second.manifest)) found.push_back(held->second.manifest);
  }
  return found;
}

ManifestPtr Catalog::newest(pb::Stage at_least) const {
  const auto found = std::find_if(manifests_.rbegin(), manifests_.rend(),
                                  [&](const auto& held) { return held.second.stage >= at_least; });
  return found == manifests_.rend() ? nullptr : found->second.manifest;
}

ManifestPtr Catalog::committed(SnapshotId id) const {
  for (auto held = manifests_.lower_bound({id, 0}); held != manifests_.end() && held->first.id == id; ++held) {
    if (held->second.stage >= pb::STAGE_DECIDED) return held->second.manifest;
  }
  return nullptr;
}

ManifestPtr Catalog::passing_over(SnapshotId id) const {
  for (auto held = manifests_.lower_bound({id + 1, 0}); held != manifests_.end(); ++held) {
    const SnapshotId seen_below = held->second.manifest->seen_below;
    if (held->second.stage >= pb::STAGE_DECIDED && seen_below != 0 && seen_below <= id) return held->second.manifest;
  }
  return nullptr;
}

ManifestPtr Catalog::last_before(const Receipt& receipt) const {
  const auto first = std::ranges::find_if(
      manifests_, [&](const auto& held) { return held.second.manifest->covered_anywhere().covers(receipt); });
  if (first == manifests_.end()) return nullptr;
  const SnapshotId id = first->second.manifest->seen_below - 1;
  const auto basis = manifests_.lower_bound({id, 0});
  return basis != manifests_.end() && basis->first.id == id ? basis->second.manifest : nullptr;
}

std::vector<SnapshotId> Catalog::committed_ids() const {
  std::vector<SnapshotId> ids;
  for (const auto& [key, held] : manifests_) {
    if (held.stage >= pb::STAGE_DECIDED) ids.push_back(key.id);
  }
  return ids;
}

std::map<MapKey, ManifestPtr> Catalog::maps() const {
  std::map<MapKey, ManifestPtr> maps;
  for (const auto& [key, held] : manifests_) maps.try_emplace(held.manifest->map, held.manifest);
  return maps;
}

pb::Summary Catalog::summary() const {
  pb::Summary summary;
  summary.set_oldest_wanted(oldest_wanted_);
  for (const auto& [key, held] : manifests_) (*summary.mutable_manifests())[key.hash] = held.stage;
  return summary;
}

pb::Catalog Catalog::missing_from(const pb::Summary& summary) const {
  pb::Catalog missing;
  size_t bytes = 0;
  for (auto place = manifests_.rbegin(); place != manifests_.rend(); ++place) {
    const auto& [key, held] = *place;
    const auto theirs = summary.manifests().find(key.hash);
    if (key.id < summary.oldest_wanted() || (theirs != summary.manifests().end() && theirs->second >= held.stage))
      continue;
    if (held.stage == pb::STAGE_ACCEPTED && is_superseded(*held.manifest)) continue;
    if (bytes >= kPageBytes) {
      missing.set_continues_at(key.id);
      break;
    }
    pb::StagedManifest& offered = *missing.add_manifests();
    held.manifest->save(*offered.mutable_manifest());
    offered.set_stage(held.stage);
    offered.set_age_ms(to_ms(scope_.now() - held.arrived));
    bytes += offered.ByteSizeLong();
  }
  return missing;
}

void Catalog::merge(const pb::Catalog& other) {
  for (const pb::StagedManifest& offered : other.manifests()) {
    if (offered.manifest().id() < oldest_wanted_) continue;
    add(Manifest::from(offered.manifest()), offered.stage(), std::chrono::milliseconds{offered.age_ms()});
  }
}

std::vector<BlobHash> Catalog::live_blobs() const {
  std::vector<BlobHash> blobs;
  const SnapshotId oldest = oldest_live_id();
  for (auto held = manifests_.rbegin(); held != manifests_.rend() && held->first.id >= oldest; ++held) {
    const Manifest& manifest = *held->second.manifest;
    blobs.insert(blobs.end(), manifest.blobs.begin(), manifest.blobs.end());
    const bool is_fresh = scope_.now() - held->second.arrived < budgets_.fleeting_blob_time;
    std::ranges::copy_if(manifest.recent_blobs, std::back_inserter(blobs),
                         [&](BlobHash blob) { return is_fresh || !manifest.is_fleeting(blob); });
  }
  return blobs;
}

std::vector<BlobHash> Catalog::named_blobs() const {
  std::vector<BlobHash> blobs = live_blobs();
  for (auto held = manifests_.rbegin(); held != manifests_.rend(); ++held)
    std::ranges::copy(last_named_by(held), std::back_inserter(blobs));
  return blobs;
}

const std::vector<BlobHash>& Catalog::last_named_by(std::map<Key, Held>::const_reverse_iterator held) const {
  const Held& own = held->second;
  if (held == manifests_.rbegin()) return own.manifest->blobs;
  const auto& [next_key, next] = *std::prev(held);
  if (std::exchange(own.next, next_key) != next_key) {
    const std::unordered_set<BlobHash> later{next.manifest->blobs.begin(), next.manifest->blobs.end()};
    own.last_named.clear();
    std::ranges::copy_if(own.manifest->blobs, std::back_inserter(own.last_named),
                         [&](BlobHash blob) { return !later.contains(blob); });
  }
  return own.last_named;
}

void Catalog::trim(const BlobSizes& size_of, bool short_of_space, const std::set<SnapshotId>& in_use) {
  const uint64_t max_bytes = short_of_space ? history_bytes_ - history_bytes_ / 8 : budgets_.snapshot_bytes;
  const Instant now = scope_.now();
  const SnapshotId oldest_live = oldest_live_id();
  std::unordered_set<BlobHash> counted;
  uint64_t bytes = 0;
  for (auto held = manifests_.rbegin(); held != manifests_.rend(); ++held) {
    if (in_use.contains(held->first.id) && held->first.id < oldest_live) continue;
    for (const BlobHash blob : last_named_by(held)) bytes += counted.insert(blob).second ? size_of(blob) : 0;
    if (held->first.id < oldest_live && (bytes > max_bytes || now - held->second.arrived > budgets_.snapshot_time)) {
      oldest_wanted_ = std::max(oldest_wanted_, held->first.id + 1);
      trimmed_until_ = held->second.arrived;
      break;
    }
    history_bytes_ = bytes;
  }
  std::erase_if(manifests_, [&](const auto& entry) {
    const auto& [key, held] = entry;
    const bool abandoned = held.stage == pb::STAGE_ACCEPTED && now - held.arrived > budgets_.unnamed_blob_time &&
                           is_superseded(*held.manifest);
    if (in_use.contains(key.id) || (key.id >= oldest_wanted_ && !abandoned)) return false;
    const std::string row = keys::make(keys::kManifest, {key.id, key.hash});
    storage_.erase(row, keys::after(row));
    return true;
  });
}

std::optional<Duration> Catalog::history_cut_to() const {
  if (!trimmed_until_ || scope_.now() - *trimmed_until_ > budgets_.snapshot_time) return std::nullopt;
  return scope_.now() - *trimmed_until_;
}

Catalog::Key Catalog::key_of(const Manifest& manifest) {
  pb::Manifest stored;
  manifest.save(stored);
  return {manifest.id, hash64(stored.SerializeAsString())};
}

// Of two committed manifests the later follows the earlier. So one below a decided id is either followed by that, or
// will never be committed.
bool Catalog::is_superseded(const Manifest& manifest) const {
  return std::any_of(manifests_.lower_bound({manifest.id + 1, 0}), manifests_.end(), [&](const auto& later) {
    return later.second.stage >= pb::STAGE_DECIDED || later.second.manifest->follows(manifest);
  });
}

SnapshotId Catalog::oldest_live_id() const {
  int published = 0;
  for (auto held = manifests_.rbegin(); held != manifests_.rend(); ++held) {
    if (held->second.stage == pb::STAGE_PUBLISHED && ++published == kRecentManifests) return held->first.id;
  }
  return 0;
}

}  // namespace kestrel::store
