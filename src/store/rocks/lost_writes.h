// RocksDB opens without complaint when synced writes are gone. These two notice: one at the end of its history, and
// the other before that.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

namespace kestrel::store::rocks {

struct FilePlace {
  // If it is empty, errno says why.
  static std::optional<FilePlace> of(const std::filesystem::path& file);

  // Of the file's inode number and time of birth, which no copy of it has. Never 0.
  uint64_t hash = 0;
  // 0 if the file system does not say.
  int64_t born_unix_ms = 0;
};

// The number of the last synced write, kept beside the database. It is synced itself only when it goes down, as it does
// after a loss, so it may only lag.
class SyncMark {
 public:
  rocksdb::Status open(const std::filesystem::path& path);
  // 0 if the file is new or damaged.
  uint64_t sequence() const { return sequence_; }
  rocksdb::Status write(uint64_t sequence);
  uint64_t place() const { return place_.hash; }
  int64_t born_unix_ms() const { return place_.born_unix_ms; }

 private:
  std::unique_ptr<rocksdb::RandomRWFile> file_;
  uint64_t sequence_ = 0;
  FilePlace place_;
};

// Every write adds a row, its link, to each column family and deletes the link before it. Where writes are missing, as
// when an older write-ahead log or the manifest's end is gone, the link before them has never been deleted.
class WriteChain {
 public:
  using Families = std::span<rocksdb::ColumnFamilyHandle* const>;

  rocksdb::Status load(rocksdb::DB& db, Families families);
  // A broken chain is whole again after the next write.
  bool is_broken() const { return broken_; }
  // A sequence number below which every write has reached each family.
  uint64_t first_unseen() const { return first_unseen_; }
  // If the batch is then not written, load() must follow.
  rocksdb::Status extend(rocksdb::WriteBatch& batch, Families families, uint64_t sequence);

 private:
  std::set<std::string> links_;
  bool broken_ = false;
  uint64_t first_unseen_ = 0;
};

}  // namespace kestrel::store::rocks
