#include "snapshot/backup.h"

#include "base/hash.h"
#include "snapshot/forecast.h"
#include "snapshot/overrides.h"

namespace kestrel::snapshot {
namespace {

constexpr std::string_view kMagic = "KBK1";
constexpr size_t kHeadBytes = kMagic.size() + 16;

std::string head_for(std::string_view body) { return fmt::format("{}{:016x}", kMagic, hash64(body)); }

}  // namespace

pb::Backup backup_of(const pb::Manifest& manifest) {
  pb::Backup backup;
  backup.set_snapshot(manifest.id());
  backup.set_map(manifest.map());
  pb::OverrideTable& table = *backup.mutable_overrides();
  table.set_drawn(manifest.overrides().drawn());
  table.set_refused_through(manifest.overrides().refused_through());
  table.set_void_through(manifest.overrides().void_through());
  *table.mutable_overrides() = manifest.overrides().overrides();
  for (pb::Override& entry : *table.mutable_overrides()) {
    if (is_active(entry)) use_fit(entry, manifest.map());
  }
  for (const pb::Seal& seal : manifest.seals()) *backup.add_weeks() = seal.week();
  return backup;
}

std::set<uint64_t> blobs_named_by(const pb::Backup& backup) {
  std::set<uint64_t> hashes;
  for (const pb::Override& entry : backup.overrides().overrides()) {
    if (!is_active(entry)) continue;
    hashes.insert(entry.blob());
    hashes.insert(entry.roads().begin(), entry.roads().end());
  }
  for (const pb::Week& week : backup.weeks()) std::ranges::copy(blobs_of(week), std::inserter(hashes, hashes.end()));
  return hashes;
}

std::string encode_backup(const pb::Backup& backup) {
  const std::string body = backup.SerializeAsString();
  if (body.empty())
    fail(Code::kOutOfRange, "the overrides and the history are too large for a backup, which holds 2 GiB");
  return head_for(body) + body;
}

Result<pb::Backup> decode_backup(std::string_view bytes) {
  if (!bytes.starts_with(kMagic)) return error(Code::kInvalidArgument, "it is no backup that this release can read");
  const std::string_view body = bytes.substr(std::min(kHeadBytes, bytes.size()));
  pb::Backup backup;
  if (!bytes.starts_with(head_for(body)) || !backup.ParseFromArray(body.data(), static_cast<int>(body.size())))
    return error(Code::kInvalidArgument, "the backup is cut short or damaged");
  return backup;
}

}  // namespace kestrel::snapshot
