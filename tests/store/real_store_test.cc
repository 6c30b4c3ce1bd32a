// The store on RocksDB and real sockets. tests/simulation covers the protocol under faults.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "store/local_store.h"
#include "store/rocks/table.h"
#include "support/temp_dir.h"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

constexpr RegionId kNorth{0};
constexpr RegionId kSouth{1};

class RealStore : public testing::Test {
 protected:
  // A status may lag a little, and must not be one from before the test.
  void SetUp() override {
    for (size_t node = 0; node < 3; ++node) ASSERT_TRUE(comes_to_say(node, "serving"));
  }

  // Tries again only after a refusal, which stores nothing.
  Receipt append(size_t node, const std::vector<Part>& parts) {
    Result<Receipt> receipt;
    LocalStore::eventually(
        [&] { return (receipt = store_.append(node, parts)) || receipt.error().code == Code::kDeadlineExceeded; });
    return value_or_fail(receipt);
  }

  // Everything that was acknowledged for the region before this call.
  std::vector<std::string> read_all(RegionId region) {
    std::vector<std::string> parts;
    Cursor cursor{region, {}};
    const Instant started = BootClock::now();
    EXPECT_TRUE(LocalStore::eventually([&] {
      const auto reads = store_.run(store_.client().read({cursor}));
      if (!reads) return false;
      for (const RegionRead::Item& item : reads->front().items) parts.emplace_back(item.bytes);
      cursor.from = reads->front().coverage;
      return reads->front().complete_as_of >= started;
    }));
    return parts;
  }

  bool comes_to_say(size_t node, const std::string& words) {
    return LocalStore::eventually(
        [&] { return store_.replica(node).status()->state.find(words) != std::string::npos; });
  }

  // Leaves a batch on nodes 0 and 1 alone, and all three stopped.
  void acknowledge_without_node_2() {
    store_.stop(2);
    append(0, {{kNorth, std::string(100'000, 'x')}});
    store_.stop(0);
    store_.stop(1);
  }

  // Node 1 has forgotten that batch, so it must wait for node 0, and then be able to do without it.
  void expect_node_1_rebuilds() {
    store_.start(1);
    store_.start(2);
    EXPECT_TRUE(LocalStore::eventually([&] {
      return store_.replica(1).status()->state.starts_with("blank") ||
             store_.replica(1).status()->state.starts_with("rebuilding");
    }));
    EXPECT_EQ(store_.append(2, {{kNorth, "refused"}}).error().code, Code::kUnavailable);
    store_.start(0);
    ASSERT_TRUE(comes_to_say(1, "serving"));
    store_.stop(0);
    EXPECT_THAT(read_all(kNorth), ElementsAre(std::string(100'000, 'x')));
  }

  fs::path largest_segment(size_t node) const {
    std::map<uintmax_t, fs::path> by_size;
    for (const auto& file : fs::directory_iterator{store_.folder(node) / "table"}) {
      if (file.path().extension() == ".segment") by_size[file.file_size()] = file;
    }
    return by_size.rbegin()->second;
  }

  static void garble(const fs::path& file) {
    std::fstream stream{file, std::ios::in | std::ios::out | std::ios::binary};
    stream.seekp(fs::file_size(file) / 2) << "garbage";
  }

  test::TempDir folder_;
  LocalStore store_{folder_.path(), 3};
};

TEST_F(RealStore, GivesEachRegionItsParts) {
  append(0, {{kSouth, "s1"}, {kNorth, "n1"}});
  append(1, {{kSouth, "s2"}});
  EXPECT_THAT(read_all(kNorth), ElementsAre("n1"));
  EXPECT_THAT(read_all(kSouth), UnorderedElementsAre("s1", "s2"));
}

TEST_F(RealStore, IsClosedToTheMachinesOtherUsers) {
  EXPECT_EQ(fs::status(store_.folder(0)).permissions(), fs::perms::owner_all);
}

TEST_F(RealStore, KeepsEverythingThroughARestartOfAll) {
  const Receipt receipt = append(0, {{kNorth, "n1"}});
  Manifest manifest{.id = 7, .blobs = {value_or_fail(store_.run(store_.client().put_blob("speeds")))}, .payload = "p"};
  manifest.coverage.resize(2);
  value_or_fail(store_.run(store_.client().commit(manifest)));
  for (size_t node = 0; node < 3; ++node) store_.stop(node);
  for (size_t node = 0; node < 3; ++node) store_.start(node);

  EXPECT_GT(append(0, {{kNorth, "n2"}}), receipt);
  EXPECT_THAT(read_all(kNorth), ElementsAre("n1", "n2"));
  EXPECT_EQ(*value_or_fail(store_.run(store_.client().committed(7))), manifest);
  EXPECT_EQ(value_or_fail(store_.run(store_.client().get_blob(manifest.blobs[0]))), "speeds");
  EXPECT_FALSE(value_or_fail(store_.run(init(store_.scope(), store_.urls(), 10s))));
}

TEST_F(RealStore, AStartKeepsOnlyTheProbesThatMayBeNeeded) {
  Manifest manifest;
  manifest.coverage.resize(2);
  for (manifest.id = 1; manifest.id <= 9; ++manifest.id) {
    const Receipt receipt = append(0, {{kNorth, std::to_string(manifest.id)}});
    for (Coverage& region : manifest.coverage) region.extend(receipt);
    value_or_fail(store_.run(store_.client().commit(manifest)));
  }
  append(0, {{kNorth, "in no snapshot"}});
  for (size_t node = 0; node < 3; ++node) store_.stop(node);
  for (size_t node = 0; node < 3; ++node) store_.start(node);

  append(0, {{kNorth, "new"}});
  const std::vector<std::string> kept = read_all(kNorth);
  EXPECT_THAT(kept, testing::IsSupersetOf({"in no snapshot", "new"}));
  EXPECT_THAT(kept, testing::Not(testing::Contains("7")));
}

TEST_F(RealStore, RefusesWithoutAMajority) {
  store_.stop(1);
  store_.stop(2);
  ASSERT_TRUE(comes_to_say(0, "cut off"));
  const Error refusal = store_.append(0, {{kNorth, "n1"}}).error();
  EXPECT_EQ(refusal.code, Code::kUnavailable);
  EXPECT_THAT(refusal.message, HasSubstr("majority"));
  EXPECT_GT(refusal.retry_after, 0ms);
}

TEST_F(RealStore, RebuildsAnEmptyDisk) {
  acknowledge_without_node_2();
  fs::remove_all(store_.folder(1));
  expect_node_1_rebuilds();
}

TEST_F(RealStore, RebuildsADiskWhoseLogIsGarbled) {
  acknowledge_without_node_2();
  garble(largest_segment(1));
  expect_node_1_rebuilds();
}

TEST_F(RealStore, RebuildsADiskWhoseLogIsCutShort) {
  acknowledge_without_node_2();
  fs::resize_file(largest_segment(1), 50'000);
  expect_node_1_rebuilds();
}

TEST_F(RealStore, RebuildsADiskWhoseProbesAreGarbled) {
  acknowledge_without_node_2();
  store_.start(1);  // After the checkpoint of this opening, the segment is not replayed.
  ASSERT_TRUE(comes_to_say(1, "waiting for a majority"));
  store_.stop(1);
  garble(largest_segment(1));
  expect_node_1_rebuilds();
}

TEST_F(RealStore, LeavesDataInAnotherFormatAlone) {
  append(0, {{kNorth, "n1"}});
  store_.stop(0);
  const auto rows_after = [&](const std::vector<Disk::Change>& changes) {
    rocks::Table table;
    KESTREL_CHECK(table.open(store_.folder(0) / "table").ok() && table.write(changes).ok());
    std::map<std::string, std::string> rows;
    for (const Disk::Row& row : value_or_fail(table.scan("%", "z", SIZE_MAX))) rows[row.key] = row.value;
    return rows;
  };
  const auto before = rows_after({{"F", std::make_shared<const std::string>("kestrel store 3")}});
  store_.start(0);
  EXPECT_TRUE(comes_to_say(0, "'kestrel store 3'"));
  EXPECT_THAT(store_.append(0, {{kNorth, "refused"}}).error().message, HasSubstr("'kestrel store 3'"));
  store_.stop(0);
  EXPECT_EQ(rows_after({}), before);
}

TEST_F(RealStore, GetsOverHarmToAnyOneFile) {
  append(0, {{kNorth, "flushed"}});
  store_.stop(1);
  store_.start(1);
  append(1, {{kNorth, "logged"}});
  ASSERT_THAT(read_all(kNorth), UnorderedElementsAre("flushed", "logged"));
  store_.stop(1);
  const fs::path sound = folder_ / "sound";
  fs::copy(store_.folder(1), sound, fs::copy_options::recursive);

  const std::map<std::string, std::function<void(const fs::path&)>> harms{
      {"garbled", garble},
      {"halved", [](const fs::path& file) { fs::resize_file(file, fs::file_size(file) / 2); }},
      {"removed", [](const fs::path& file) { fs::remove(file); }}};
  for (const fs::directory_entry& file : fs::directory_iterator{sound / "table"}) {
    for (const auto& [name, harm] : harms) {
      SCOPED_TRACE(file.path().filename().string() + " " + name);
      fs::remove_all(store_.folder(1));
      fs::copy(sound, store_.folder(1), fs::copy_options::recursive);
      harm(store_.folder(1) / "table" / file.path().filename());
      store_.start(1);
      ASSERT_TRUE(comes_to_say(1, "serving"));
      store_.stop(1);
    }
  }
  store_.start(1);
  ASSERT_TRUE(comes_to_say(1, "serving"));
  store_.stop(0);
  EXPECT_THAT(read_all(kNorth), UnorderedElementsAre("flushed", "logged"));
}

TEST_F(RealStore, LosesNothingWhenEveryNodesWriteFailsHalfway) {
  append(0, {{kNorth, "before"}});
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{1 << 20, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const Result<Receipt> torn = store_.append(0, {{kSouth, std::string(2 << 20, 'x')}});
  setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_FALSE(torn);
  append(0, {{kNorth, "after"}});
  EXPECT_THAT(read_all(kNorth), ElementsAre("before", "after"));
}

// Nodes reopen their tables every second, and now every write of that fails too.
TEST_F(RealStore, OutlivesADiskThatStaysFull) {
  append(0, {{kNorth, "before"}});
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit none{0, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &none);
  const Result<Receipt> refused = store_.append(0, {{kSouth, "lost"}});
  std::this_thread::sleep_for(3s);
  setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_FALSE(refused);
  append(0, {{kNorth, "after"}});
  EXPECT_THAT(read_all(kNorth), ElementsAre("before", "after"));
}

TEST_F(RealStore, RebuildsAnotherNodesDisk) {
  acknowledge_without_node_2();
  fs::remove_all(store_.folder(1));
  fs::copy(store_.folder(2), store_.folder(1), fs::copy_options::recursive);
  for (size_t node = 0; node < 3; ++node) store_.start(node);
  ASSERT_TRUE(comes_to_say(1, "serving"));
  store_.stop(0);
  EXPECT_THAT(read_all(kNorth), ElementsAre(std::string(100'000, 'x')));
  EXPECT_TRUE(LocalStore::eventually([&] { return !fs::exists(store_.folder(1) / "set-aside"); }));
}

TEST_F(RealStore, ServesAGarbledBlobFromAnotherNode) {
  const BlobHash hash = value_or_fail(store_.run(store_.client().put_blob("the speeds of a region")));
  // The others may have made the majority.
  ASSERT_TRUE(LocalStore::eventually([&] { return !fs::is_empty(store_.folder(0) / "blobs"); }));
  garble(fs::directory_iterator{store_.folder(0) / "blobs"} -> path());
  EXPECT_EQ(value_or_fail(store_.run(store_.client().get_blob(hash))), "the speeds of a region");
}

TEST_F(RealStore, GrowsToFiveAndLosesTwoOfTheFirst) {
  append(0, {{kNorth, "n1"}});
  store_.add_node();
  store_.add_node();
  value_or_fail(store_.run(change_members(store_.scope(), {store_.urls()[0]}, store_.urls(), LocalStore::kPatience)));
  store_.stop(0);
  store_.stop(1);
  append(4, {{kNorth, "n2"}});
  EXPECT_THAT(read_all(kNorth), UnorderedElementsAre("n1", "n2"));
}

TEST_F(RealStore, RefusesToBeSalvagedWhileAMajorityIsUp) {
  EXPECT_EQ(store_.run(salvage(store_.scope(), store_.urls()[0])).error().code, Code::kFailedPrecondition);
}

TEST_F(RealStore, IsSalvagedFromItsLastDisk) {
  append(0, {{kNorth, "n1"}});
  EXPECT_THAT(read_all(kNorth), ElementsAre("n1"));
  for (const size_t node : {1, 2}) {
    store_.stop(node);
    fs::remove_all(store_.folder(node));
    store_.start(node);
  }
  ASSERT_TRUE(comes_to_say(0, "cut off"));
  value_or_fail(store_.run(salvage(store_.scope(), store_.urls()[0])));
  value_or_fail(store_.run(change_members(store_.scope(), {store_.urls()[0]}, store_.urls(), LocalStore::kPatience)));
  store_.stop(0);
  EXPECT_THAT(read_all(kNorth), ElementsAre("n1"));
}

}  // namespace
}  // namespace kestrel::store
