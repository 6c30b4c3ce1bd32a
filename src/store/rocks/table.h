#pragma once

#include <optional>
#include <vector>

#include "store/disk.h"
#include "store/rocks/log_order.h"
#include "store/rocks/lost_writes.h"

namespace kestrel::store::rocks {

// Damage and missing files are `data_loss`, and any other failure is `unavailable`.
Result<> result_of(const rocksdb::Status& status);

rocksdb::Status sync_folder(const std::filesystem::path& folder);

// One opening of the database beneath a Disk's log. Its calls block, and only one thread may write.
class Table {
 public:
  ~Table();

  rocksdb::Status open(const std::filesystem::path& folder);
  // Whether synced writes are missing. It is said again at each opening, until the next write.
  bool lost_writes() const;
  uint64_t place() const { return mark_.place(); }
  int64_t placed_unix_ms() const { return mark_.born_unix_ms(); }

  // After one has failed, all do.
  rocksdb::Status write(const std::vector<Disk::Change>& changes);
  Result<std::vector<Disk::Row>> scan(const std::string& from, const std::string& until, size_t max_bytes) const;

  // Ends the write-ahead log, and deletes the files of erased bulk rows. It rewrites only keys. If it fails, the next
  // write does too.
  void purge();

 private:
  rocksdb::ColumnFamilyHandle* family_of(const std::string& key) const {
    return families_[key[0] == Disk::kBulkPrefix];
  }
  rocksdb::Status write_synced(const std::vector<Disk::Change>& changes);

  std::optional<LogOrder> log_order_;
  std::unique_ptr<rocksdb::DB> db_;
  std::vector<rocksdb::ColumnFamilyHandle*> families_;
  SyncMark mark_;
  WriteChain chain_;
  rocksdb::Status last_write_;
};

}  // namespace kestrel::store::rocks
