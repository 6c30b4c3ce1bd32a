#include "store/rocks_disk.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <utility>
// Boost 1.74 needs <utility> first.
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/remove_file.h"
#include "base/scope_exit.h"
#include "store/logged/folder_medium.h"
#include "store/logged/logged_table.h"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;
using rocks::result_of;
using rocks::sync_folder;
using rocksdb::Status;

rocksdb::Env& env() { return *rocksdb::Env::Default(); }

Status sync_file_system(const fs::path& folder) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_CLOEXEC);
  const ScopeExit close{[descriptor] { ::close(descriptor); }};
  if (descriptor >= 0 && ::syncfs(descriptor) == 0) return Status::OK();
  return Status::IOError(folder.string(), std::generic_category().message(errno));
}

// Keys stand in every kind of file as they are, except that RocksDB's log has a header at the start of each block.
bool holds_only_unneeded_rows(const fs::path& file, const Disk::IsNeeded& is_needed) {
  constexpr size_t kLogBlockBytes = 32 << 10;
  constexpr size_t kLogHeaderBytes = 7;
  const bool is_log = file.extension() == ".log";
  std::string bytes;
  const bool may_hold_rows = is_log || file.extension() == ".blob" || file.extension() == logged::kSegmentExtension;
  if (!may_hold_rows || !rocksdb::ReadFileToString(&env(), file, &bytes).ok()) return false;
  if (is_log) {
    std::string records;
    for (size_t block = 0; block + kLogHeaderBytes < bytes.size(); block += kLogBlockBytes)
      records.append(bytes, block + kLogHeaderBytes, kLogBlockBytes - kLogHeaderBytes);
    bytes = std::move(records);
  }
  for (size_t at = bytes.find(Disk::kBulkPrefix); at != std::string::npos; at = bytes.find(Disk::kBulkPrefix, at + 1)) {
    if (is_needed(std::string_view{bytes}.substr(at))) return false;
  }
  return true;
}

void sift(const fs::path& folder, const Disk::IsNeeded& is_needed) {
  std::error_code failure;  // What stays goes with discard_old_tables().
  for (fs::recursive_directory_iterator file{folder, failure}; !failure && file != fs::end(file);
       file.increment(failure)) {
    if (holds_only_unneeded_rows(*file, is_needed)) std::ignore = remove_file(*file);
  }
}

std::string with_checksum(const std::string& note) { return fmt::format("{:016x}{}", hash64(note), note); }

std::optional<std::string> note_in(const fs::path& table) {
  constexpr size_t kChecksumBytes = 16;
  std::string bytes;
  if (!rocksdb::ReadFileToString(&env(), table / "NOTE", &bytes).ok()) return std::nullopt;
  std::string note = bytes.substr(std::min(kChecksumBytes, bytes.size()));
  return with_checksum(note) == bytes ? std::optional{std::move(note)} : std::nullopt;
}

struct Table {
  explicit Table(fs::path folder) : medium(std::move(folder)) {}

  Result<> open() {
    return medium.open().and_then([this] { return log.emplace(medium, medium.place()).open(); });
  }

  uint64_t place() const { return medium.place() + 2 * log->times_copied(); }

  logged::FolderMedium medium;
  std::optional<logged::LoggedTable> log;
};

class RocksDisk final : public Disk {
 public:
  RocksDisk(net::Loop& loop, const fs::path& folder, AnchorFile* anchor, AnchorFile* anchor_in_memory)
      : loop_(loop), folder_(fs::absolute(folder)), anchor_(anchor), anchor_in_memory_(anchor_in_memory) {
    while (lanes_.size() < kLanes) lanes_.emplace_back(file_writers_.get_executor());
  }

  void open(bool afresh, Done<Opened> done) override {
    // The listing must come after every file that was under way, so the last lane to get here goes on.
    const auto opening = std::make_shared<Done<Opened>>(std::move(done));
    const auto lanes_left = std::make_shared<std::atomic<size_t>>(lanes_.size());
    for (Lane& lane : lanes_) {
      boost::asio::post(lane, [this, afresh, opening, lanes_left] {
        if (--*lanes_left == 0) run(table_writer_, std::move(*opening), [this, afresh] { return reopen(afresh); });
      });
    }
  }

  void discard_old_tables() override {
    boost::asio::post(cleaner_, [this] {
      std::error_code failure;  // The next start tries again.
      for (fs::recursive_directory_iterator file{old_tables(), failure}; !failure && file != fs::end(file);
           file.increment(failure)) {
        if (file->is_regular_file(failure)) std::ignore = kestrel::remove_file(*file);
      }
      fs::remove_all(old_tables(), failure);
    });
  }

  void sift_old_tables(IsNeeded is_needed) override {
    boost::asio::post(cleaner_, [this, is_needed = std::move(is_needed)] { sift(old_tables(), is_needed); });
  }

  void leave_note(std::string note) override {
    boost::asio::post(lanes_[0], [this, note = std::move(note)] {
      const std::shared_lock lock{table_mutex_};
      rocksdb::WriteStringToFile(&env(), with_checksum(note), table_folder() / "NOTE").PermitUncheckedError();
    });
  }

  void sift_by_notes(std::function<IsNeeded(const std::string&)> read_note) override {
    boost::asio::post(cleaner_, [this, read_note = std::move(read_note)] {
      std::error_code failure;
      for (fs::directory_iterator table{old_tables(), failure}; !failure && table != fs::end(table);
           table.increment(failure)) {
        if (const std::optional<std::string> note = note_in(*table)) sift(*table, read_note(*note));
      }
    });
  }

  void write(std::vector<Change> changes, std::optional<AnchorMark> mark, Done<> done) override {
    run(table_writer_, std::move(done), [this, changes = std::move(changes), mark] {
      Result<> written = with_table([&](Table& table) { return table.log->write(changes); });
      for (AnchorFile* anchor : {anchor_in_memory_, anchor_}) {
        if (written && mark && anchor != nullptr) anchor->write(*mark);
      }
      return written;
    });
  }

  void sync_anchor(Done<> done) override {
    run(anchor_syncer_, std::move(done), [this] {
      // This makes it again if it was deleted. Without a mark it vouches for nothing, so a failure does no harm.
      if (anchor_in_memory_ != nullptr) std::ignore = anchor_in_memory_->sync();
      return anchor_ != nullptr ? anchor_->sync() : Result<>{};
    });
  }

  void scan(std::string from, std::string until, size_t max_bytes, Done<std::vector<Row>> done) override {
    run(readers_, std::move(done), [this, from = std::move(from), until = std::move(until), max_bytes] {
      return with_table([&](Table& table) { return table.log->scan(from, until, max_bytes); });
    });
  }

  void purge() override {
    if (is_purging_.exchange(true)) return;
    boost::asio::post(cleaner_, [this] {
      const std::shared_lock lock{table_mutex_};
      if (table_) table_->log->purge();
      if (table_) keep_spare_room();
      is_purging_ = false;
    });
  }

  void write_file(std::string name, Bytes bytes, Done<> done) override {
    const size_t lane = lane_of(name);
    run(lanes_[lane], std::move(done), [this, lane, name = std::move(name), bytes = std::move(bytes)] {
      const fs::path unfinished = folder_ / fmt::format("unfinished-{}", lane);
      // A file that is left there is never written to, as it may have another name.
      Status status = env().DeleteFile(unfinished);
      if (status.ok() || status.IsPathNotFound())
        status = rocksdb::WriteStringToFile(&env(), *bytes, unfinished, /*should_sync=*/true);
      if (std::error_code failure; status.ok() && fs::create_directory(files(), failure)) status = sync_folder(folder_);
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

  void uncache_file(std::string name) override {
    boost::asio::post(readers_, [path = files() / name] {
      const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
      if (descriptor < 0) return;
      ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      ::close(descriptor);
    });
  }

  void remove_file(std::string name) override {
    // A file that stays is listed at the next start, and removed then.
    boost::asio::post(lanes_[lane_of(name)], [path = files() / name] { std::ignore = kestrel::remove_file(path); });
  }

  uint64_t free_bytes() const override {
    const uint64_t free = free_on_volume();
    return has_spare_room_ ? std::max(free, free + kSpareBytes) : free;
  }

 private:
  using Threads = boost::asio::thread_pool;
  // Keeps the work on one name in order.
  using Lane = boost::asio::strand<Threads::executor_type>;

  static constexpr size_t kLanes = 1024;
  // A table must write before it can delete anything. So this much of the volume is held in a file, which is given up
  // when the table is opened on a volume that something has filled.
  static constexpr uint64_t kSpareBytes = uint64_t{32} << 20;

  size_t lane_of(const std::string& name) const { return hash64(name) % lanes_.size(); }
  fs::path table_folder() const { return folder_ / "table"; }
  fs::path old_tables() const { return folder_ / "set-aside"; }
  fs::path files() const { return folder_ / "blobs"; }
  fs::path spare_file() const { return folder_ / "SPARE"; }

  uint64_t free_on_volume() const {
    std::error_code ignored;  // Gives the largest number, and writes then find out what is wrong.
    return fs::space(folder_, ignored).available;
  }

  // The next purge tries again if this fails.
  void keep_spare_room() {
    if (has_spare_room_ || free_on_volume() < 4 * kSpareBytes) return;
    const int file = ::open(spare_file().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (file < 0) return;
    has_spare_room_ = ::posix_fallocate(file, 0, kSpareBytes) == 0;
    ::close(file);
  }

  template <typename T, typename Work>
  void run(auto& threads, Done<T> done, Work work) {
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
    if (free_on_volume() < kSpareBytes) std::ignore = kestrel::remove_file(spare_file());
    std::error_code no_file;
    has_spare_room_ = fs::file_size(spare_file(), no_file) == kSpareBytes;
    if (const Result<> ready = prepare_folders(afresh); !ready) return error_of(ready);
    const bool had_table = env().FileExists(table_folder()).ok();
    auto table = std::make_unique<Table>(table_folder());
    if (const Result<> opened = table->open(); !opened) return error_of(opened);
    std::vector<rocksdb::Env::FileAttributes> listed;
    Status status = env().GetChildrenFileAttributes(files(), &listed);
    // Programs that copy a folder sync nothing. To sync at every start would wait for all that others have written.
    const std::string place = fmt::format("{:016x}", table->place());
    std::string synced_place;
    rocksdb::ReadFileToString(&env(), folder_ / "PLACE", &synced_place).PermitUncheckedError();
    const bool may_be_copy = synced_place != place && (had_table || !listed.empty());
    for (const fs::path& folder : {table_folder(), files(), folder_, folder_.parent_path()})
      status = !status.ok() ? status : may_be_copy ? sync_file_system(folder) : sync_folder(folder);
    if (status.ok() && synced_place != place)
      rocksdb::WriteStringToFile(&env(), place, folder_ / "PLACE").PermitUncheckedError();
    if (!status.ok()) return error(Code::kUnavailable, "{}", status.ToString());

    Opened opened{.lost_writes = table->log->lost_writes(),
                  .place = table->place(),
                  .placed_unix_ms = table->medium.placed_unix_ms()};
    for (const auto& file : listed) opened.files.push_back({file.name, file.size_bytes});
    opened.lacks_journal = lacks_journal(folder_);
    opened.is_in_memory = is_in_memory(folder_);
    opened.device = device_serial(folder_);
    if (anchor_ != nullptr) opened.anchor = anchor_->read();
    if (anchor_in_memory_ != nullptr) opened.anchor_in_memory = anchor_in_memory_->read();
    table_ = std::move(table);
    return opened;
  }

  Result<> prepare_folders(bool afresh) const {
    std::error_code failure;
    env().DeleteFile(folder_ / "unfinished").PermitUncheckedError();  // The draft of releases up to 0.6.0.
    fs::create_directories(files(), failure);
    if (!failure) fs::permissions(folder_, fs::perms::owner_all, failure);  // It holds drivers' positions.
    if (!failure && afresh && fs::exists(table_folder(), failure)) {
      fs::create_directories(old_tables(), failure);
      if (!failure) fs::rename(table_folder(), old_tables() / std::to_string(env().NowMicros()), failure);
    }
    if (failure) return error(Code::kUnavailable, "{}: {}", folder_.string(), failure.message());
    return {};
  }

  net::Loop& loop_;
  const fs::path folder_;
  AnchorFile* const anchor_;
  AnchorFile* const anchor_in_memory_;
  std::shared_mutex table_mutex_;
  std::unique_ptr<Table> table_;
  std::atomic<bool> is_purging_{false};
  std::atomic<bool> has_spare_room_{false};
  // Each may hand work to those before it, and they stop in reverse.
  Threads anchor_syncer_{1};
  Threads cleaner_{1};
  Threads readers_{2};
  Threads table_writer_{1};
  // Each file takes two syncs, and a snapshot has several for each region. One at a time, a slow disk would fall
  // behind.
  Threads file_writers_{64};
  std::vector<Lane> lanes_;
};

}  // namespace

std::unique_ptr<Disk> make_rocks_disk(net::Loop& loop, const fs::path& folder, AnchorFile* anchor,
                                      AnchorFile* anchor_in_memory) {
  return std::make_unique<RocksDisk>(loop, folder, anchor, anchor_in_memory);
}

}  // namespace kestrel::store
