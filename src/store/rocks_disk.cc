#include "store/rocks_disk.h"

#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/listener.h>
#include <rocksdb/write_batch.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <utility>
// Boost 1.74 needs <utility> first.
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/hash.h"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;
using rocksdb::Status;

rocksdb::Env& env() { return *rocksdb::Env::Default(); }

Result<> result_of(const Status& status) {
  if (status.ok()) return {};
  const bool damaged = status.IsCorruption() || status.IsNotFound() || status.IsPathNotFound();
  return error(damaged ? Code::kDataLoss : Code::kUnavailable, "{}", status.ToString());
}

Result<> result_of(const std::error_code& failure, const fs::path& path) {
  if (!failure) return {};
  return error(Code::kUnavailable, "{}: {}", path.string(), failure.message());
}

Status sync_folder(const fs::path& folder) {
  std::unique_ptr<rocksdb::Directory> directory;
  const Status opened = env().NewDirectory(folder, &directory);
  return opened.ok() ? directory->Fsync() : opened;
}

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

rocksdb::DBOptions database_options() {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // A torn tail must not stop a start. Damage earlier in the log looks the same, and the SyncMark tells them apart.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  options.max_total_wal_size = 256 << 20;
  options.bytes_per_sync = 1 << 20;  // A flush that syncs all at once would hold up the log's syncs.
  options.max_manifest_file_size = 16 << 20;
  options.max_open_files = 256;
  options.listeners = {std::make_shared<StopAtFirstFailure>()};
  options.info_log = std::make_shared<NoMessages>();
  options.stats_dump_period_sec = 0;
  return options;
}

// Values go to blob files, which compaction never rewrites: it deletes a file once all of its keys are erased.
rocksdb::ColumnFamilyOptions bulk_options() {
  rocksdb::ColumnFamilyOptions options;
  options.compression = rocksdb::kNoCompression;
  options.enable_blob_files = true;
  options.write_buffer_size = 32 << 20;
  options.max_write_buffer_number = 6;
  return options;
}

// The number of the last synced write, kept beside the database. It is never synced itself, so it may only lag.
class SyncMark {
 public:
  Status open(const fs::path& path) {
    const Status made = env().FileExists(path).ok() ? Status::OK() : rocksdb::WriteStringToFile(&env(), "", path);
    return made.ok() ? env().NewRandomRWFile(path, &file_, {}) : made;
  }

  uint64_t read() const {
    std::array<uint64_t, 2> words{};
    rocksdb::Slice read;
    const bool whole = file_->Read(0, sizeof words, &read, reinterpret_cast<char*>(words.data())).ok();
    return whole && words[1] == mix64(words[0]) ? words[0] : 0;
  }

  Status write(uint64_t sequence) {
    const std::array words{sequence, mix64(sequence)};
    return file_->Write(0, {reinterpret_cast<const char*>(words.data()), sizeof words});
  }

 private:
  std::unique_ptr<rocksdb::RandomRWFile> file_;
};

// One opening of the database. Its calls block.
class Table {
 public:
  ~Table() {
    for (rocksdb::ColumnFamilyHandle* family : families_) db_->DestroyColumnFamilyHandle(family);
  }

  Status open(const fs::path& folder) {
    const std::vector<rocksdb::ColumnFamilyDescriptor> families{{rocksdb::kDefaultColumnFamilyName, {}},
                                                                {"bulk", bulk_options()}};
    rocksdb::DB* opened = nullptr;
    const Status status = rocksdb::DB::Open(database_options(), folder, families, &families_, &opened);
    db_.reset(opened);
    return status.ok() ? mark_.open(folder / "SYNCED") : status;
  }

  bool lost_writes() const { return db_->GetLatestSequenceNumber() < mark_.read(); }

  Status write(const std::vector<Disk::Change>& changes) {
    if (!last_write_.ok()) return last_write_;
    size_t bytes = 0;
    for (const Disk::Change& change : changes)
      bytes += 2 * change.key.size() + 16 + (change.value ? change.value->size() : 0);
    rocksdb::WriteBatch batch{bytes};
    for (const auto& [key, value, until] : changes) {
      Status added = value ? batch.Put(family_of(key), key, *value) : batch.DeleteRange(family_of(key), key, until);
      if (!added.ok()) return added;
    }
    rocksdb::WriteOptions options;
    options.sync = true;
    last_write_ = db_->Write(options, &batch);
    return last_write_.ok() ? mark_.write(db_->GetLatestSequenceNumber()) : last_write_;
  }

  Result<std::vector<Disk::Row>> scan(const std::string& from, const std::string& until, size_t max_bytes) const {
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

  // Frees the space of erased bulk rows now, even if no more is written. It rewrites only keys. If it fails, the next
  // write does too.
  void reclaim() { db_->CompactRange({}, families_[1], nullptr, nullptr).PermitUncheckedError(); }

 private:
  rocksdb::ColumnFamilyHandle* family_of(const std::string& key) const {
    return families_[key[0] == Disk::kBulkPrefix];
  }

  std::unique_ptr<rocksdb::DB> db_;
  std::vector<rocksdb::ColumnFamilyHandle*> families_;
  SyncMark mark_;
  Status last_write_;
};

class RocksDisk final : public Disk {
 public:
  RocksDisk(net::Loop& loop, const fs::path& folder) : loop_(loop), folder_(fs::absolute(folder)) {}

  void open(bool afresh, Done<Opened> done) override {
    // By way of the file writer, so that the listing comes after every file that was under way.
    boost::asio::post(file_writer_, [this, afresh, done = std::move(done)]() mutable {
      run(table_writer_, std::move(done), [this, afresh] { return reopen(afresh); });
    });
  }

  void discard_old_tables() override {
    boost::asio::post(cleaner_, [this] {
      std::error_code ignored;  // The next start tries again.
      fs::remove_all(old_tables(), ignored);
    });
  }

  void write(std::vector<Change> changes, Done<> done) override {
    run(table_writer_, std::move(done), [this, changes = std::move(changes)] {
      const auto erases_bulk = [](const Change& change) { return !change.value && change.key[0] == kBulkPrefix; };
      Result<> written = with_table([&](Table& table) { return result_of(table.write(changes)); });
      if (std::ranges::any_of(changes, erases_bulk)) reclaim_soon();
      return written;
    });
  }

  void scan(std::string from, std::string until, size_t max_bytes, Done<std::vector<Row>> done) override {
    run(readers_, std::move(done), [this, from = std::move(from), until = std::move(until), max_bytes] {
      return with_table([&](Table& table) { return table.scan(from, until, max_bytes); });
    });
  }

  void write_file(std::string name, Bytes bytes, Done<> done) override {
    run(file_writer_, std::move(done), [this, name = std::move(name), bytes = std::move(bytes)] {
      const fs::path unfinished = folder_ / "unfinished";
      Status status = rocksdb::WriteStringToFile(&env(), *bytes, unfinished, /*should_sync=*/true);
      if (status.ok()) status = env().RenameFile(unfinished, files() / name);
      return result_of(status.ok() ? sync_folder(files()) : status);
    });
  }

  void read_file(std::string name, Done<std::string> done) override {
    run(readers_, std::move(done), [path = files() / name] {
      uint64_t size = 0;
      std::unique_ptr<rocksdb::SequentialFile> file;
      Status status = env().GetFileSize(path, &size);
      if (status.ok()) status = env().NewSequentialFile(path, &file, {});
      std::string bytes(size, '\0');
      rocksdb::Slice read;
      if (status.ok()) status = file->Read(size, &read, bytes.data());
      return result_of(status).map([&] { return std::move(bytes); });
    });
  }

  void remove_file(std::string name) override {
    // A file that stays is listed at the next start, and removed then.
    boost::asio::post(file_writer_, [path = files() / name] { env().DeleteFile(path).PermitUncheckedError(); });
  }

  uint64_t free_bytes() const override {
    std::error_code ignored;  // Gives the largest number, and writes then find out what is wrong.
    return fs::space(folder_, ignored).available;
  }

 private:
  using Threads = boost::asio::thread_pool;

  fs::path table_folder() const { return folder_ / "table"; }
  fs::path old_tables() const { return folder_ / "set-aside"; }
  fs::path files() const { return folder_ / "blobs"; }

  template <typename T, typename Work>
  void run(Threads& threads, Done<T> done, Work work) {
    boost::asio::post(threads, [this, done = std::move(done), work = std::move(work)]() mutable {
      loop_.post([done = std::move(done), result = work()]() mutable { done(std::move(result)); });
    });
  }

  template <typename Work>
  std::invoke_result_t<Work, Table&> with_table(const Work& work) {
    const std::shared_lock lock{table_mutex_};
    if (!table_) return error(Code::kUnavailable, "{} is not open", table_folder().string());
    return work(*table_);
  }

  Result<Opened> reopen(bool afresh) {
    const std::unique_lock lock{table_mutex_};
    table_.reset();
    if (const Result<> ready = prepare_folders(afresh); !ready) return error_of(ready);
    auto table = std::make_unique<Table>();
    if (const Result<> opened = result_of(table->open(table_folder())); !opened) return error_of(opened);
    std::vector<rocksdb::Env::FileAttributes> listed;
    Status status = env().GetChildrenFileAttributes(files(), &listed);
    for (const fs::path& folder : {files(), folder_, folder_.parent_path()})
      status = status.ok() ? sync_folder(folder) : status;
    if (!status.ok()) return error(Code::kUnavailable, "{}", status.ToString());

    Opened opened{.lost_writes = table->lost_writes()};
    for (const auto& file : listed) opened.files.push_back({file.name, file.size_bytes});
    table_ = std::move(table);
    return opened;
  }

  Result<> prepare_folders(bool afresh) const {
    std::error_code failure;
    fs::create_directories(files(), failure);
    if (!failure) fs::permissions(folder_, fs::perms::owner_all, failure);  // It holds drivers' positions.
    if (!failure && afresh && fs::exists(table_folder(), failure)) {
      fs::create_directories(old_tables(), failure);
      if (!failure) fs::rename(table_folder(), old_tables() / std::to_string(env().NowMicros()), failure);
    }
    return result_of(failure, folder_);
  }

  void reclaim_soon() {
    if (reclaim_due_.exchange(true)) return;
    boost::asio::post(cleaner_, [this] {
      reclaim_due_ = false;
      const std::shared_lock lock{table_mutex_};
      if (table_) table_->reclaim();
    });
  }

  net::Loop& loop_;
  const fs::path folder_;
  std::shared_mutex table_mutex_;
  std::unique_ptr<Table> table_;
  std::atomic<bool> reclaim_due_{false};
  // Each may hand work to those before it, and they stop in reverse.
  Threads cleaner_{1};
  Threads readers_{2};
  Threads table_writer_{1};
  Threads file_writer_{1};
};

}  // namespace

std::unique_ptr<Disk> make_rocks_disk(net::Loop& loop, const fs::path& folder) {
  return std::make_unique<RocksDisk>(loop, folder);
}

}  // namespace kestrel::store
