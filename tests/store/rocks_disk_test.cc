#include "store/rocks_disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <mutex>
#include <set>
#include <thread>

#include "base/file_system.h"
#include "net/loop_thread.h"
#include "store/logged/medium.h"
#include "store/rocks/table.h"
#include "support/known_bug.h"
#include "support/temp_dir.h"

namespace {

std::atomic<int64_t> stats_until_failure{-1};
std::atomic<int> syncs_of_the_mark{0};
std::atomic<bool> syncs_are_slow{false};
std::atomic<int> syncs_under_way{0};
std::atomic<bool> syncs_overlapped{false};
std::atomic<int> syncs_of_file_systems{0};
std::mutex removals_mutex;
// The files that were synced after they had lost their name.
std::set<std::string> synced_removals;

}  // namespace

// These four stand in for the C library's, for RocksDB too.
extern "C" int stat(const char* path,
                    struct stat* facts) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (stats_until_failure.fetch_sub(1) != 0) return fstatat(AT_FDCWD, path, facts, 0);
  errno = EIO;
  return -1;
}

extern "C" int fdatasync(int file) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (syncs_are_slow) {
    if (++syncs_under_way > 1) syncs_overlapped = true;
    if (!syncs_overlapped) std::this_thread::sleep_for(std::chrono::milliseconds{200});
    --syncs_under_way;
  }
  std::error_code ignored;
  const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  if (path.filename() == "SYNCED") ++syncs_of_the_mark;
  return static_cast<int>(syscall(SYS_fdatasync, file));
}

extern "C" int fsync(int file) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  std::error_code ignored;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  if (path.ends_with(" (deleted)")) {
    const std::lock_guard lock{removals_mutex};
    synced_removals.insert(path.substr(0, path.rfind(' ')));
  }
  return static_cast<int>(syscall(SYS_fsync, file));
}

extern "C" int syncfs(int /*file*/) {
  ++syncs_of_file_systems;
  return 0;
}
#include "store/logged/folder_medium.h"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

class RocksDiskTest : public testing::Test {
 protected:
  template <typename T>
  Result<T> outcome_of(const std::function<void(Disk::Done<T>)>& start) {
    const auto outcome = std::make_shared<std::promise<Result<T>>>();
    thread_.run([&] { start([outcome](Result<T> result) { outcome->set_value(std::move(result)); }); });
    return outcome->get_future().get();
  }
  template <typename T>
  T wait_for(const std::function<void(Disk::Done<T>)>& start) {
    return value_or_fail(outcome_of(start));
  }

  Result<Disk::Opened> try_to_open() {
    disk_.reset();
    disk_ = make_rocks_disk(thread_.loop(), folder_.path());
    return outcome_of<Disk::Opened>([&](auto done) { disk_->open(false, std::move(done)); });
  }
  // Whether it admits to a loss.
  bool open() { return value_or_fail(try_to_open()).lost_writes; }

  size_t size_of(const std::string& key) {
    const auto rows =
        wait_for<std::vector<Disk::Row>>([&](auto done) { disk_->scan(key, key + "!", 1, std::move(done)); });
    return rows.empty() ? 0 : rows[0].value.size();
  }

  static std::string contents_of(const fs::path& file) {
    std::ifstream stream{file, std::ios::binary};
    return {std::istreambuf_iterator<char>{stream}, {}};
  }

  void put(const std::string& key, size_t bytes = 1) {
    const Bytes value = std::make_shared<const std::string>(bytes, 'x');
    wait_for<void>([&](auto done) { disk_->write({{key, value}}, {}, std::move(done)); });
  }

  std::set<fs::path> files_named(std::string_view part) const {
    std::set<fs::path> found;
    for (const fs::directory_entry& file : fs::directory_iterator{folder_ / "table"}) {
      if (file.path().filename().string().find(part) != std::string::npos) found.insert(file);
    }
    return found;
  }

  // Sets the table aside, and gives what is left of the files with its bulk rows.
  std::string sift(const Disk::IsNeeded& is_needed) {
    disk_ = make_rocks_disk(thread_.loop(), folder_.path());
    wait_for<Disk::Opened>([&](auto done) { disk_->open(true, std::move(done)); });
    std::promise<void> sifted;
    // The disk lets go of the function when it has finished.
    std::shared_ptr<void> until_done{nullptr, [&](void*) { sifted.set_value(); }};
    disk_->sift_old_tables([&, held = std::move(until_done)](std::string_view key) { return is_needed(key); });
    sifted.get_future().wait();
    std::string left;
    for (const fs::directory_entry& file : fs::recursive_directory_iterator{folder_ / "set-aside"}) {
      if (std::set<fs::path>{".blob", ".log", ".segment"}.contains(file.path().extension())) left += contents_of(file);
    }
    return left;
  }

  test::TempDir folder_;
  net::LoopThread thread_{"disk"};
  std::unique_ptr<Disk> disk_;
};

TEST_F(RocksDiskTest, TakesNoFailedStatForDamage) {
  open();
  put("A");
  put("L1");
  open();
  disk_.reset();
  fs::copy(folder_ / "table", folder_ / "sound");
  size_t failures = 0;
  for (int call = 0;; ++call) {
    disk_.reset();
    fs::remove_all(folder_ / "table");
    fs::copy(folder_ / "sound", folder_ / "table");
    stats_until_failure = call;
    const Result<Disk::Opened> opened = try_to_open();
    if (stats_until_failure.exchange(-1) >= 0) break;
    failures += opened ? 0 : 1;
    EXPECT_TRUE(opened ? !opened->lost_writes : opened.error().code != Code::kDataLoss) << "at call " << call;
  }
  EXPECT_GT(failures, 0);
}

TEST_F(RocksDiskTest, WritesNoFileThroughASecondNameOfAnother) {
  const auto write_file = [&](const std::string& name) {
    wait_for<void>([&](auto done) { disk_->write_file(name, std::make_shared<std::string>(name), std::move(done)); });
  };
  open();
  write_file("first");
  for (int lane = 0; lane < 2000; ++lane)
    fs::create_hard_link(folder_ / "blobs/first", folder_ / fmt::format("unfinished-{}", lane));
  open();
  write_file("second");
  EXPECT_EQ(contents_of(folder_ / "blobs/first"), "first");
}

TEST_F(RocksDiskTest, SyncsFilesSideBySideAndOpensOnlyOnceAllAreWritten) {
  constexpr size_t kFiles = 40;
  open();
  syncs_are_slow = true;
  for (size_t file = 0; file < kFiles; ++file)
    disk_->write_file(std::to_string(file), std::make_shared<std::string>("speeds"), [](const Result<>&) {});
  disk_->remove_file("0");
  EXPECT_EQ(wait_for<Disk::Opened>([&](auto done) { disk_->open(false, std::move(done)); }).files.size(), kFiles - 1);
  syncs_are_slow = false;
  EXPECT_TRUE(syncs_overlapped);
}

TEST_F(RocksDiskTest, TellsACopyOfItsFilesFromThemselves) {
  const uint64_t place = value_or_fail(try_to_open()).place;
  put("A");
  disk_.reset();
  fs::rename(folder_ / "table", folder_ / "moved");
  fs::rename(folder_ / "moved", folder_ / "table");
  fs::permissions(folder_ / "table/SYNCED", fs::perms::owner_all);
  EXPECT_EQ(value_or_fail(try_to_open()).place, place);
  disk_.reset();
  fs::rename(folder_ / "table", folder_ / "moved");
  fs::copy(folder_ / "moved", folder_ / "table");
  EXPECT_NE(value_or_fail(try_to_open()).place, place);
}

// As by `cp`, which leaves the newer files, and by `rsync --inplace --delete`.
TEST_F(RocksDiskTest, TellsOldFilesThatWereWrittenOverItsOwn) {
  for (const bool deletes_the_rest : {false, true}) {
    const uint64_t place = value_or_fail(try_to_open()).place;
    put("A");
    disk_.reset();
    fs::remove_all(folder_ / "old");
    fs::copy(folder_ / "table", folder_ / "old");
    open();
    put("B");
    ASSERT_EQ(value_or_fail(try_to_open()).place, place);
    disk_.reset();

    for (const fs::path& file : files_named("")) {
      if (deletes_the_rest && !fs::exists(folder_ / "old" / file.filename())) fs::remove(file);
    }
    fs::copy(folder_ / "old", folder_ / "table", fs::copy_options::overwrite_existing | fs::copy_options::recursive);
    const Disk::Opened opened = value_or_fail(try_to_open());
    EXPECT_TRUE(opened.place != place || opened.lost_writes) << deletes_the_rest;
    EXPECT_EQ(value_or_fail(try_to_open()).place, opened.place);
  }
}

TEST_F(RocksDiskTest, TellsFilesFromSinceItsLastCheckpointThatWereWrittenOverItsOwn) {
  const uint64_t place = value_or_fail(try_to_open()).place;
  put("A");
  // A write changes only these, and RocksDB may be deleting others.
  fs::create_directory(folder_ / "old");
  for (const fs::path& file : fs::directory_iterator{folder_ / "table"}) {
    if (file.extension() == logged::kSegmentExtension || file.filename() == "APPENDED") fs::copy(file, folder_ / "old");
  }
  put("B");
  disk_.reset();

  fs::copy(folder_ / "old", folder_ / "table", fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  const Disk::Opened opened = value_or_fail(try_to_open());
  test::expect_known_bug("store-old-disk-loses-override", opened.place != place || opened.lost_writes);
}

// `cp`, `rsync` and `tar` sync nothing.
TEST_F(RocksDiskTest, SyncsFilesThatWereCopiedOnceBeforeItOpens) {
  const auto syncs_to_open = [&](bool afresh) {
    const int before = syncs_of_file_systems;
    wait_for<Disk::Opened>([&](auto done) { disk_->open(afresh, std::move(done)); });
    return syncs_of_file_systems > before;
  };
  const auto copy_table = [&] {
    fs::remove_all(folder_ / "moved");
    fs::rename(folder_ / "table", folder_ / "moved");
    fs::copy(folder_ / "moved", folder_ / "table");
  };
  const int at_first = syncs_of_file_systems;
  open();
  EXPECT_EQ(syncs_of_file_systems, at_first);
  EXPECT_FALSE(syncs_to_open(true));
  wait_for<void>([&](auto done) { disk_->write_file("speeds", std::make_shared<std::string>("x"), std::move(done)); });
  EXPECT_FALSE(syncs_to_open(false));
  copy_table();
  EXPECT_TRUE(syncs_to_open(false));
  EXPECT_FALSE(syncs_to_open(false));
  copy_table();
  EXPECT_TRUE(syncs_to_open(true)) << "the blobs outlast a table that is set aside";
}

TEST_F(RocksDiskTest, SaysWhenItsFilesWereLastCopied) {
  const int64_t made = value_or_fail(try_to_open()).placed_unix_ms;
  if (made == 0) GTEST_SKIP() << "this file system keeps no times of birth";
  EXPECT_NEAR(made, unix_now_ms(), to_ms(10min));
  std::this_thread::sleep_for(50ms);
  put("A");
  EXPECT_EQ(value_or_fail(try_to_open()).placed_unix_ms, made);
  disk_.reset();
  fs::rename(folder_ / "table", folder_ / "moved");
  fs::copy(folder_ / "moved", folder_ / "table");
  EXPECT_GT(value_or_fail(try_to_open()).placed_unix_ms, made);
}

TEST_F(RocksDiskTest, SiftsOutOfAnOldTableOnlyTheSegmentsThatAreNotNeeded) {
  for (const char* key : {"Lcovered", "Lneeded"}) {
    open();
    put(key, 100);
  }
  const std::string left = sift([](std::string_view key) { return key.starts_with("Lneeded"); });
  EXPECT_EQ(left.find("Lcovered"), std::string::npos);
  EXPECT_NE(left.find("Lneeded"), std::string::npos);
}

TEST_F(RocksDiskTest, KeepsAWriteThatIsLargerThanItsBuffer) {
  open();
  put("L1", (9 << 20) + 1);
  put("L2", 0);
  EXPECT_FALSE(open());
  EXPECT_EQ(size_of("L1"), (9 << 20) + 1);
}

TEST_F(RocksDiskTest, TakesZerosOrOldRecordsAtTheEndOfASegmentForNoLoss) {
  for (const bool are_zeros : {false, true}) {
    open();
    put("A", 1);
    const fs::path segment = *files_named(".segment").rbegin();
    const std::string tail = are_zeros ? std::string(10'000, '\0') : contents_of(segment);
    put("A", 2);
    std::ofstream{segment, std::ios::binary | std::ios::app} << tail;
    EXPECT_FALSE(open());
    EXPECT_EQ(size_of("A"), 2);
  }
}

TEST_F(RocksDiskTest, NoticesThatASegmentIsShortOrGoneUntilItIsWrittenToAgain) {
  for (const bool is_gone : {false, true}) {
    open();
    put("A");
    const fs::path segment = *files_named(".segment").rbegin();
    put("B");
    fs::resize_file(segment, logged::kBlockBytes);  // One record.
    if (is_gone) fs::remove(segment);
    EXPECT_TRUE(open());
    fs::remove(folder_ / "table/APPENDED");
    EXPECT_TRUE(open());
    put("C");
    EXPECT_FALSE(open());
  }
}

TEST_F(RocksDiskTest, HasEveryRowOrAdmitsALossAfterHarmToAnyOneFile) {
  for (const std::string number : {"1", "2", "3"}) {
    open();
    put("A" + number);
    put("L" + number, 5000);
  }
  disk_.reset();
  fs::copy(folder_ / "table", folder_ / "sound");
  for (const fs::path& file : files_named("")) {
    const std::string whole = contents_of(folder_ / "sound" / file.filename());
    const size_t half = whole.size() / 2;
    const std::string garbled = std::string{whole}.replace(half, 7, "garbage");
    for (const auto& left : std::vector<std::optional<std::string>>{std::nullopt, "", whole.substr(0, half), garbled}) {
      SCOPED_TRACE(fmt::format("{} with {} bytes", file.filename().string(), left ? std::ssize(*left) : -1));
      disk_.reset();
      fs::remove_all(folder_ / "table");
      fs::copy(folder_ / "sound", folder_ / "table");
      fs::remove(file);
      if (left) std::ofstream{file, std::ios::binary} << *left;
      if (const Result<Disk::Opened> opened = try_to_open(); !opened || opened->lost_writes) continue;
      for (const std::string prefix : {"A", "L"}) {
        const auto rows = outcome_of<std::vector<Disk::Row>>(
            [&](auto done) { disk_->scan(prefix + "0", prefix + "9", SIZE_MAX, std::move(done)); });
        EXPECT_TRUE(rows ? rows->size() == 3 : rows.error().code == Code::kDataLoss) << prefix;
      }
    }
  }
}

// The database beneath the log, which was the whole table up to 0.8.0. RocksDB opens without complaint when writes are
// missing from the middle of its history. The table must notice.
class RocksTableTest : public RocksDiskTest {
 protected:
  // Whether it admits to a loss.
  bool open() {
    KESTREL_CHECK(table_.emplace().open(folder_ / "table").ok());
    return table_->lost_writes();
  }
  void put(const std::string& key, size_t bytes = 1) {
    KESTREL_CHECK(table_->write({{key, std::make_shared<const std::string>(bytes, 'x')}}).ok());
  }
  size_t size_of(const std::string& key) { return value_or_fail(table_->scan(key, key + "!", 1)).at(0).value.size(); }
  fs::path newest_log() const { return *files_named(".log").rbegin(); }

  // Leaves the table closed, with row "A" only in the older of two write-ahead logs, and returns that log.
  fs::path write_two_logs() {
    open();
    put("A");
    put("L1", 40 << 20);
    put("B");
    put("C");
    table_.reset();
    const std::set<fs::path> logs = files_named(".log");
    EXPECT_EQ(logs.size(), 2);
    return *logs.begin();
  }

  std::optional<rocks::Table> table_;
};

TEST_F(RocksTableTest, ReportsNoLossOnASoundDisk) {
  write_two_logs();
  EXPECT_FALSE(open());
  EXPECT_TRUE(table_->write({{.key = "L", .until = "L9"}}).ok());
  put("D");
  EXPECT_FALSE(open());
}

TEST_F(RocksTableTest, NoticesThatAnOlderLogIsGone) {
  fs::remove(write_two_logs());
  EXPECT_TRUE(open());
}

TEST_F(RocksTableTest, NoticesThatAnOlderLogIsEmptyUntilItIsWrittenToAgain) {
  fs::resize_file(write_two_logs(), 0);
  EXPECT_TRUE(open());
  EXPECT_TRUE(open());
  put("D");
  EXPECT_FALSE(open());
}

TEST_F(RocksTableTest, NoticesThatTheManifestHasForgottenAFlush) {
  open();
  const fs::path manifest = *files_named("MANIFEST").rbegin();
  const uintmax_t unflushed_bytes = fs::file_size(manifest);
  // The log's limit makes RocksDB flush both families, and delete the oldest logs.
  put("A");
  const fs::path first_log = *files_named(".log").begin();
  for (int write = 0; write < 50 && fs::exists(first_log); ++write) put("L1", 20 << 20);
  ASSERT_FALSE(fs::exists(first_log));
  put("B");
  table_.reset();
  fs::resize_file(manifest, unflushed_bytes);
  EXPECT_TRUE(open());
}

TEST_F(RocksTableTest, TrustsATableFromBeforeWritesWereChained) {
  rocksdb::Options options;
  options.create_if_missing = true;
  rocksdb::DB* old = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, folder_ / "table", &old).ok());
  EXPECT_TRUE(old->Put({}, "A", "x").ok());
  delete old;
  EXPECT_FALSE(open());
  put("B");
  EXPECT_FALSE(open());
}

// As a power cut leaves them on a file system with no journal. No synced write is missing, and all nodes may meet this
// at once.
TEST_F(RocksTableTest, PassesOverRecordsOfAnEarlierLog) {
  open();
  put("A", 1);
  const std::string stale = contents_of(newest_log());
  put("A", 2);
  for (const size_t writes_before : {0, 1, 3}) {
    open();
    for (size_t write = 0; write < writes_before; ++write) put("B");
    table_.reset();
    std::ofstream{newest_log(), std::ios::binary | std::ios::app} << stale;
    EXPECT_FALSE(open()) << writes_before;
    EXPECT_EQ(size_of("A"), 2);
  }
}

TEST_F(RocksTableTest, NoticesThatRecordsOfAnEarlierLogStandInPlaceOfSyncedOnes) {
  open();
  put("A");
  const std::string stale = contents_of(newest_log());
  open();
  put("B");
  const std::string kept = contents_of(newest_log());
  put("C");
  table_.reset();
  std::ofstream{newest_log(), std::ios::binary} << kept << stale;
  EXPECT_TRUE(open());
}

TEST_F(RocksTableTest, OpensALogWhoseRecordsAppearTwice) {
  open();
  put("A");
  put("B");
  table_.reset();
  const std::string records = contents_of(newest_log());
  std::ofstream{newest_log(), std::ios::binary | std::ios::app} << records;
  std::ofstream{folder_ / "table/000099.log", std::ios::binary} << records;
  EXPECT_FALSE(open());
  EXPECT_EQ(size_of("B"), 1);
}

TEST_F(RocksTableTest, SyncsItsMarkOnlyWhenThatGoesDown) {
  open();
  for (int write = 0; write < 9; ++write) put("A");
  table_.reset();
  fs::resize_file(newest_log(), 0);
  ASSERT_TRUE(open());
  syncs_of_the_mark = 0;
  put("B");
  EXPECT_EQ(syncs_of_the_mark, 1);
  put("C");
  EXPECT_EQ(syncs_of_the_mark, 1);
}

// Or else the repair after a power cut mends them in blocks that newer files have taken.
TEST_F(RocksDiskTest, SyncsTheInodesOfRemovedFilesIfThereIsNoJournal) {
  constexpr size_t kBytes = 1 << 20;
  open();
  put("A", kBytes);
  const fs::path segment = fs::canonical(*files_named(".segment").rbegin());
  wait_for<void>(
      [&](auto done) { disk_->write_file("speeds", std::make_shared<std::string>(kBytes, 'x'), std::move(done)); });
  const fs::path blob = fs::canonical(folder_ / "blobs/speeds");
  disk_->remove_file("speeds");
  wait_for<Disk::Opened>([&](auto done) { disk_->open(false, std::move(done)); });

  const std::lock_guard lock{removals_mutex};
  for (const fs::path& file : {segment, blob})
    EXPECT_EQ(synced_removals.contains(file), lacks_journal(blob.parent_path())) << file;
}

// Or else that repair drops an extent that passes the length on disk, with the synced writes in it.
TEST_F(RocksDiskTest, NoSyncedWriteMakesASegmentLongerIfThereIsNoJournal) {
  open();
  put("A");
  const fs::path segment = *files_named(".segment").rbegin();
  const uintmax_t length = fs::file_size(segment);
  put("L1", 1 << 20);
  EXPECT_EQ(fs::file_size(segment) == length, lacks_journal(segment));
}

// As a crash of 0.7.0 or 0.8.0 leaves it.
TEST_F(RocksTableTest, OpensALogThatEndsInZeros) {
  open();
  put("A");
  put("L1", 1 << 20);
  put("L2", 40 << 10);
  table_.reset();
  fs::resize_file(newest_log(), 16 << 20);
  EXPECT_FALSE(open());
  EXPECT_EQ(size_of("L2"), 40 << 10);
}

TEST_F(RocksTableTest, SiftsOutOfAnOldTableOnlyTheFilesThatAreNotNeeded) {
  open();
  put("Lcovered", 100);
  open();
  put("Lneeded-in-a-blob-file", 100);
  open();
  // This key lies across the end of the log's first block.
  const std::string long_key = "Lneeded" + std::string(40'000, 'k') + "!";
  put(long_key);
  table_.reset();
  const std::string left =
      sift([&](std::string_view key) { return key.starts_with("Lneeded-in") || key.starts_with(long_key); });
  EXPECT_EQ(left.find("Lcovered"), std::string::npos);
  EXPECT_NE(left.find("Lneeded-in-a-blob-file"), std::string::npos);
  EXPECT_NE(left.find("Lneededkkk"), std::string::npos);
}

TEST_F(RocksTableTest, TheLogAboveItReportsItsLossUntilThatIsWrittenToAgain) {
  fs::resize_file(write_two_logs(), 0);
  EXPECT_TRUE(RocksDiskTest::open());
  EXPECT_TRUE(RocksDiskTest::open());
  RocksDiskTest::put("D");
  EXPECT_FALSE(RocksDiskTest::open());
}

TEST_F(RocksTableTest, OpensWholeUnderALogAndItsErasedRowsLeaveTheFiles) {
  open();
  ASSERT_TRUE(table_->write({{"F", std::make_shared<const std::string>("kestrel store 1")}}).ok());
  put("L1", 5000);
  table_.reset();
  EXPECT_FALSE(RocksDiskTest::open());
  EXPECT_EQ(RocksDiskTest::size_of("L1"), 5000);
  ASSERT_FALSE(files_named(".blob").empty());
  wait_for<void>([&](auto done) { disk_->write({{.key = "L", .until = "L9"}}, {}, std::move(done)); });
  disk_->purge();
  while (!files_named(".blob").empty()) std::this_thread::sleep_for(10ms);
  disk_.reset();
  open();
  EXPECT_EQ(value_or_fail(table_->scan("F", "G", 1)).at(0).value, "kestrel store 2") << "or 0.8.0 would run on it";
}

}  // namespace
}  // namespace kestrel::store
