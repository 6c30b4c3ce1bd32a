// Backups, whose bytes backup.proto gives.
#pragma once

#include <set>

#include "net/method.h"
#include "snapshot/backup.pb.h"

namespace kestrel::snapshot {

constexpr net::Method<pb::Empty, pb::Backup> kTakeBackup{"/kestrel.snapshot.pb.Backups/Take", net::Access::kAdmin};
constexpr net::Method<pb::RestoreRequest, pb::RestoreReply> kRestore{"/kestrel.snapshot.pb.Backups/Restore",
                                                                     net::Access::kAdmin, net::Lane::kBulk};

// Without its blobs.
pb::Backup backup_of(const pb::Manifest& manifest);
std::set<uint64_t> blobs_named_by(const pb::Backup& backup);

std::string encode_backup(const pb::Backup& backup);
Result<pb::Backup> decode_backup(std::string_view bytes);

}  // namespace kestrel::snapshot
