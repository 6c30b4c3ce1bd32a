// Backups, whose bytes backup.proto gives.
#pragma once

#include <xxhash.h>

#include <memory>
#include <set>

#include "net/method.h"
#include "snapshot/backup.pb.h"

namespace kestrel::snapshot {

constexpr net::Method<pb::Empty, pb::Backup> kTakeBackup{"/kestrel.snapshot.pb.Backups/Take", net::Access::kAdmin};
constexpr net::Method<pb::RestoreRequest, pb::RestoreReply> kRestore{"/kestrel.snapshot.pb.Backups/Restore",
                                                                     net::Access::kAdmin, net::Lane::kBulk};

// The result names its blobs, but does not contain them.
pb::Backup backup_of(const pb::Manifest& manifest);
std::set<uint64_t> blobs_named_by(const pb::Backup& backup);
// Fails if the later backup lacks something that the earlier has, and that no order can have taken away.
Result<> check_may_replace(const pb::Backup& earlier, const pb::Backup& later);

// The head of the file `state`, for the rest of it so far.
class BackupHead {
 public:
  BackupHead();

  void add(std::string_view rest);
  uint64_t hash() const;
  // The result always has the same length.
  std::string bytes() const;

 private:
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(), XXH3_freeState};
};

// Encodes that file a piece at a time. The head goes before all the pieces, and is right once they are added.
class BackupWriter {
 public:
  std::string add_blob(uint64_t hash, std::string blob);
  std::string add(const pb::Backup& fields);
  std::string head() const { return head_.bytes(); }

 private:
  BackupHead head_;
};

// Decodes that file from parts of any length. It keeps no blob.
class BackupReader {
 public:
  // Gives the blobs that end in this part. Damage shows only in finish().
  std::vector<std::string> read(std::string_view part);
  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t hash() const { return expected_.hash(); }
  // The result does not contain the blobs, which read() has given out.
  Result<pb::Backup> finish() const;
  // Counts the blobs that a finished backup names and does not contain.
  size_t blobs_lacking() const;

 private:
  uint64_t bytes_read_ = 0;
  std::string head_;
  BackupHead expected_;
  std::string unfinished_field_;
  bool is_damaged_ = false;
  pb::Backup backup_;
  std::set<uint64_t> blobs_read_;
};

}  // namespace kestrel::snapshot
