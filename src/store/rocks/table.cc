#include "store/rocks/table.h"

#include <rocksdb/listener.h>
#include <rocksdb/write_batch.h>

#include "base/file_system.h"
#include "store/rocks/safe_files.h"

namespace kestrel::store::rocks {
namespace {

using rocksdb::Status;

// RocksDB built with assertions, as Debian's is, aborts if it writes again to a file that has failed. On a full disk
// its own recovery does so, and its log of messages may. So any failure ends all writing until the node reopens the
// table.
struct StopAtFirstFailure : rocksdb::EventListener {
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, Status* failure) override {
    *failure = Status{*failure, Status::kFatalError};
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, Status /*failure*/, bool* recover) override {
    *recover = false;
  }
};

struct NoMessages : rocksdb::Logger {
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::DBOptions database_options(LogOrder& log_order, const std::filesystem::path& folder) {
  rocksdb::DBOptions options;
  options.wal_filter = &log_order;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // A torn tail must not stop a start. Damage earlier in the log looks the same, and the SyncMark tells them apart.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  options.allow_fallocate = false;  // A log lasts for seconds, and would take far more room than it fills.
  options.max_total_wal_size = 256 << 20;
  options.bytes_per_sync = 1 << 20;          // A flush that syncs all at once would hold up the log's syncs.
  options.max_manifest_file_size = 1 << 20;  // Each purge adds to it, and a start reads it all.
  options.max_open_files = 256;
  options.listeners = {std::make_shared<StopAtFirstFailure>()};
  options.info_log = std::make_shared<NoMessages>();
  options.stats_dump_period_sec = 0;
  if (lacks_journal(folder.parent_path())) {
    options.env = &env_with_safe_files();
    options.use_fsync = true;
    // A manifest may not end in zeros, as a log does. In up to four blocks its extents are in its inode.
    options.max_manifest_file_size = 8 << 10;
  }
  return options;
}

// Each write replaces a few small rows, whose old values stay in memory until a flush.
rocksdb::ColumnFamilyOptions small_row_options() {
  rocksdb::ColumnFamilyOptions options;
  options.write_buffer_size = 2 << 20;
  options.max_write_buffer_number = 16;
  return options;
}

// Only releases up to 0.8.0 put values here. They went to blob files, which compaction never rewrites: it deletes a
// file once all of its keys are erased.
rocksdb::ColumnFamilyOptions bulk_options() {
  rocksdb::ColumnFamilyOptions options;
  options.compression = rocksdb::kNoCompression;
  options.enable_blob_files = true;
  options.min_blob_size = 1;  // The rows of the WriteChain are empty, and must keep no file alive.
  options.write_buffer_size = 32 << 20;
  options.max_write_buffer_number = 6;
  return options;
}

std::vector<rocksdb::ColumnFamilyDescriptor> all_families() {
  return {{rocksdb::kDefaultColumnFamilyName, small_row_options()}, {"bulk", bulk_options()}};
}

// A sequence number below which every write is in the table's files, and so is not needed from a write-ahead log.
// It is 0 if those files cannot be read, which the real opening then finds too.
uint64_t first_unflushed(const std::filesystem::path& folder) {
  LogOrder no_records{UINT64_MAX};
  rocksdb::DBOptions options = database_options(no_records, folder);
  options.create_if_missing = false;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* opened = nullptr;
  if (!rocksdb::DB::OpenForReadOnly(options, folder, all_families(), &families, &opened).ok()) return 0;
  const std::unique_ptr<rocksdb::DB> db{opened};
  WriteChain chain;
  const uint64_t first = chain.load(*db, families).ok() ? chain.first_unseen() : 0;
  for (rocksdb::ColumnFamilyHandle* family : families) db->DestroyColumnFamilyHandle(family);
  return first;
}

// RocksDB calls it corruption if it cannot look at a file, whatever the cause, and gives that only in words.
bool wraps_failed_call(const Status& status) {
  const std::string words = status.ToString();
  return words.find("IO error") != std::string::npos && words.find("No such file") == std::string::npos;
}

}  // namespace

Result<> result_of(const Status& status) {
  if (status.ok()) return {};
  const bool damaged =
      (status.IsCorruption() && !wraps_failed_call(status)) || status.IsNotFound() || status.IsPathNotFound();
  return error(damaged ? Code::kDataLoss : Code::kUnavailable, "{}", status.ToString());
}

Status sync_folder(const std::filesystem::path& folder) {
  std::unique_ptr<rocksdb::Directory> directory;
  const Status opened = rocksdb::Env::Default()->NewDirectory(folder, &directory);
  return opened.ok() ? directory->Fsync() : opened;
}

Table::~Table() {
  for (rocksdb::ColumnFamilyHandle* family : families_) db_->DestroyColumnFamilyHandle(family);
}

Status Table::open(const std::filesystem::path& folder) {
  LogOrder& log_order = log_order_.emplace(first_unflushed(folder));
  rocksdb::DB* opened = nullptr;
  Status status = rocksdb::DB::Open(database_options(log_order, folder), folder, all_families(), &families_, &opened);
  db_.reset(opened);
  if (status.ok()) status = chain_.load(*db_, families_);
  return status.ok() ? mark_.open(folder / "SYNCED") : status;
}

bool Table::lost_writes() const { return chain_.is_broken() || db_->GetLatestSequenceNumber() < mark_.sequence(); }

Status Table::write(const std::vector<Disk::Change>& changes) {
  if (last_write_.ok()) last_write_ = write_synced(changes);
  return last_write_.ok() ? mark_.write(db_->GetLatestSequenceNumber()) : last_write_;
}

Status Table::write_synced(const std::vector<Disk::Change>& changes) {
  size_t bytes = 128;  // For the chain's rows.
  for (const Disk::Change& change : changes)
    bytes += 2 * change.key.size() + 16 + (change.value ? change.value->size() : 0);
  rocksdb::WriteBatch batch{bytes};
  Status status = chain_.extend(batch, families_, db_->GetLatestSequenceNumber());
  for (const auto& [key, value, until] : changes) {
    if (status.ok())
      status = value ? batch.Put(family_of(key), key, *value) : batch.DeleteRange(family_of(key), key, until);
  }
  rocksdb::WriteOptions options;
  options.sync = true;
  return status.ok() ? db_->Write(options, &batch) : status;
}

Result<std::vector<Disk::Row>> Table::scan(const std::string& from, const std::string& until, size_t max_bytes) const {
  const rocksdb::Slice end{until};
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> row{db_->NewIterator(options, family_of(from))};
  std::vector<Disk::Row> rows;
  size_t bytes = 0;
  for (row->Seek(from); row->Valid(); row->Next()) {
    bytes += rows.emplace_back(Disk::Row{row->key().ToString(), row->value().ToString()}).value.size();
    if (bytes >= max_bytes) break;
  }
  return result_of(row->status()).map([&] { return std::move(rows); });
}

// The log is shared, and stays until every family has been flushed.
void Table::purge() {
  if (db_->Flush({}, families_).ok()) db_->CompactRange({}, families_[1], nullptr, nullptr).PermitUncheckedError();
}

}  // namespace kestrel::store::rocks
