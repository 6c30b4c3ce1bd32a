// RocksDB opens without complaint when writes are missing from the middle of its history. The disk must notice.
#include "store/rocks_disk.h"

#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include <set>

#include "net/loop_thread.h"
#include "support/temp_dir.h"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

class RocksDiskTest : public testing::Test {
 protected:
  template <typename T>
  T wait_for(const std::function<void(Disk::Done<T>)>& start) {
    const auto outcome = std::make_shared<std::promise<Result<T>>>();
    thread_.run([&] { start([outcome](Result<T> result) { outcome->set_value(std::move(result)); }); });
    return value_or_fail(outcome->get_future().get());
  }

  // Whether it admits to a loss.
  bool open() {
    disk_.reset();
    disk_ = make_rocks_disk(thread_.loop(), folder_.path());
    return wait_for<Disk::Opened>([&](auto done) { disk_->open(false, std::move(done)); }).lost_writes;
  }

  void put(const std::string& key, size_t bytes = 1) {
    const Bytes value = std::make_shared<const std::string>(bytes, 'x');
    wait_for<void>([&](auto done) { disk_->write({{key, value}}, std::move(done)); });
  }

  // Leaves the disk closed, with row "A" only in the older of two write-ahead logs, and returns that log.
  fs::path write_two_logs() {
    open();
    put("A");
    put("L1", 40 << 20);
    put("B");
    put("C");
    disk_.reset();
    const std::set<fs::path> logs = files_named(".log");
    EXPECT_EQ(logs.size(), 2);
    return *logs.begin();
  }

  std::set<fs::path> files_named(std::string_view part) const {
    std::set<fs::path> found;
    for (const fs::directory_entry& file : fs::directory_iterator{folder_ / "table"}) {
      if (file.path().filename().string().find(part) != std::string::npos) found.insert(file);
    }
    return found;
  }

  test::TempDir folder_;
  net::LoopThread thread_{"disk"};
  std::unique_ptr<Disk> disk_;
};

TEST_F(RocksDiskTest, ReportsNoLossOnASoundDisk) {
  write_two_logs();
  EXPECT_FALSE(open());
  wait_for<void>([&](auto done) { disk_->write({{.key = "L", .until = "L9"}}, std::move(done)); });
  put("D");
  EXPECT_FALSE(open());
}

TEST_F(RocksDiskTest, NoticesThatAnOlderLogIsGone) {
  fs::remove(write_two_logs());
  EXPECT_TRUE(open());
}

TEST_F(RocksDiskTest, NoticesThatAnOlderLogIsEmptyUntilItIsWrittenToAgain) {
  fs::resize_file(write_two_logs(), 0);
  EXPECT_TRUE(open());
  EXPECT_TRUE(open());
  put("D");
  EXPECT_FALSE(open());
}

TEST_F(RocksDiskTest, NoticesThatTheManifestHasForgottenAFlush) {
  open();
  const fs::path manifest = *files_named("MANIFEST").rbegin();
  const uintmax_t unflushed_bytes = fs::file_size(manifest);
  // The log's limit makes RocksDB flush both families, and delete the oldest logs.
  put("A");
  const fs::path first_log = *files_named(".log").begin();
  for (int write = 0; write < 50 && fs::exists(first_log); ++write) put("L1", 20 << 20);
  ASSERT_FALSE(fs::exists(first_log));
  put("B");
  disk_.reset();
  fs::resize_file(manifest, unflushed_bytes);
  EXPECT_TRUE(open());
}

TEST_F(RocksDiskTest, TrustsATableFromBeforeWritesWereChained) {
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

}  // namespace
}  // namespace kestrel::store
