#include "snapshot/archive/backup.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "snapshot/confirmed.h"
#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/weights/forecast.h"
#include "store/era.h"

namespace kestrel::snapshot {
namespace {

constexpr std::string_view kMagic = "KBK1";
constexpr size_t kHeadBytes = kMagic.size() + 16;
// Far more than a blob has. It bounds what a damaged length can take.
constexpr size_t kMostFieldBytes = size_t{512} << 20;

// 0 unless the bytes start with a whole field.
size_t length_of_first_field(std::string_view bytes) {
  google::protobuf::io::CodedInputStream in{reinterpret_cast<const uint8_t*>(bytes.data()),
                                            static_cast<int>(std::min(bytes.size(), kMostFieldBytes))};
  return google::protobuf::internal::WireFormatLite::SkipField(&in, in.ReadTag()) ? in.CurrentPosition() : 0;
}

void save_overrides(const pb::Manifest& manifest, pb::OverrideTable& table) {
  table.set_drawn(manifest.overrides().drawn());
  table.set_refused_through(manifest.overrides().refused_through());
  table.set_void_through(manifest.overrides().void_through());
  *table.mutable_overrides() = overrides_to_carry(manifest).overrides();
  for (pb::Override& entry : *table.mutable_overrides()) {
    // One that was kept aside through a switch has only an earlier map's fit. The restore fits it from its roads.
    if (is_active(entry) && find_fit(entry, manifest.map()) != nullptr) use_fit(entry, manifest.map());
  }
}

bool has_learned(const pb::Week& week) { return week.generation() != 0 && !blobs_of(week).empty(); }

}  // namespace

pb::Backup backup_of(const pb::Manifest& manifest) {
  pb::Backup backup;
  backup.set_snapshot(manifest.id());
  if (manifest.has_provenance()) *backup.mutable_provenance() = manifest.provenance();
  for (const Confirmed kind : kAllConfirmed) {
    switch (kind) {
      case Confirmed::kOverrides:
        save_overrides(manifest, *backup.mutable_overrides());
        break;
      case Confirmed::kMaps:
        backup.set_map(manifest.map());
        break;
      case Confirmed::kWeeks:
        for (const pb::Seal& seal : manifest.seals()) *backup.add_weeks() = seal.week();
        break;
      case Confirmed::kDrains:
        break;  // A restored cluster has other nodes.
    }
  }
  const std::set<uint64_t> blobs = blobs_named_by(backup);
  backup.add_weeks()->mutable_roads()->Add(blobs.begin(), blobs.end());
  return backup;
}

Result<> check_may_replace(const pb::Backup& earlier, const pb::Backup& later) {
  const auto lacks = [](std::string_view what) {
    return error(Code::kFailedPrecondition, "the cluster lacks {}", what);
  };
  if (std::ranges::any_of(earlier.weeks(), has_learned)) {
    if (std::ranges::none_of(later.weeks(), has_learned)) return lacks("the learned week");
    if (std::ranges::any_of(later.weeks(), is_damaged) && std::ranges::none_of(earlier.weeks(), is_damaged))
      return lacks("a part of the learned week");
  }
  // Whatever ends an override leaves its version, or a higher one, behind in the table. But versions follow the clock,
  // so after a salvage or in another cluster any later order has a higher one.
  const bool may_have_lost = earlier.has_provenance() && later.has_provenance() &&
                             store::Era::from(earlier.provenance().era()) != store::Era::from(later.provenance().era());
  const pb::OverrideTable& table = later.overrides();
  for (const pb::Override& entry : earlier.overrides().overrides()) {
    const bool may_have_ended = may_have_lost ? entry.about().expires_unix_ms() <= later.provenance().drawn_unix_ms()
                                              : entry.version() <= std::max(table.drawn(), table.void_through());
    const bool is_known = may_have_ended || find_override(table, entry.about().name()) != nullptr;
    if (is_active(entry) && !is_known) return lacks(fmt::format("the override '{}'", entry.about().name()));
  }
  return {};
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

BackupHead::BackupHead() { KESTREL_CHECK(XXH3_64bits_reset(state_.get()) == XXH_OK); }

void BackupHead::add(std::string_view rest) { XXH3_64bits_update(state_.get(), rest.data(), rest.size()); }

uint64_t BackupHead::hash() const { return XXH3_64bits_digest(state_.get()); }

std::string BackupHead::bytes() const { return fmt::format("{}{:016x}", kMagic, hash()); }

std::string BackupWriter::add_blob(uint64_t hash, std::string blob) {
  pb::Backup field;
  (*field.mutable_blobs())[hash] = std::move(blob);
  return add(field);
}

std::string BackupWriter::add(const pb::Backup& fields) {
  std::string piece = fields.SerializeAsString();
  head_.add(piece);
  return piece;
}

std::vector<std::string> BackupReader::read(std::string_view part) {
  bytes_read_ += part.size();
  const std::string_view of_head = part.substr(0, kHeadBytes - head_.size());
  head_ += of_head;
  part.remove_prefix(of_head.size());
  is_damaged_ |= unfinished_field_.size() > kMostFieldBytes;
  if (is_damaged_) return {};
  expected_.add(part);

  std::vector<std::string> blobs;
  std::string_view rest = unfinished_field_ += part;
  while (const size_t length = length_of_first_field(rest)) {
    pb::Backup field;
    is_damaged_ |= !field.ParseFromArray(rest.data(), static_cast<int>(length));
    for (auto& [hash, blob] : *field.mutable_blobs()) {
      blobs_read_.insert(hash);
      blobs.push_back(std::move(blob));
    }
    field.clear_blobs();
    backup_.MergeFrom(field);
    rest.remove_prefix(length);
  }
  unfinished_field_.erase(0, unfinished_field_.size() - rest.size());
  return blobs;
}

Result<pb::Backup> BackupReader::finish() const {
  if (!head_.starts_with(kMagic)) return error(Code::kInvalidArgument, "it is no backup that this release can read");
  if (is_damaged_ || !unfinished_field_.empty() || head_ != expected_.bytes())
    return error(Code::kInvalidArgument, "the backup is cut short or damaged");
  return backup_;
}

size_t BackupReader::blobs_lacking() const {
  return std::ranges::count_if(blobs_named_by(backup_), [this](uint64_t hash) { return !blobs_read_.contains(hash); });
}

}  // namespace kestrel::snapshot
