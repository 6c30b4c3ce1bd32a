#include "node/map_folder.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

#include "base/scope_exit.h"
#include "node/map_neighbours.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;

// A node that has started with one map, and has another in its folder from before.
class MapFolderTest : public testing::Test {
 protected:
  fs::path build(std::string_view name, uint32_t columns) const {
    prepare::build_map(test::grid_network(columns, 2), {}, data_ / name);
    return data_ / name;
  }
  void SetUp() override { fs::rename(data_ / "later.map", folder_.place_for(later_)); }

  const test::TempDir data_;
  MapFolder folder_{build("first.map", 2), data_ / "maps"};
  const std::string later_ = map::Map::open(build("later.map", 3)).id();
};

TEST_F(MapFolderTest, ServesTheFirstMapFromACopyThatOutlastsItsFile) {
  const map::Map first = folder_.library().initial();
  fs::resize_file(data_ / "first.map", 0);
  ASSERT_TRUE(folder_.reader_of(first.id())->read(0));

  MapFolder restarted{build("first.map", 5), data_ / "maps"};
  EXPECT_TRUE(restarted.reopen(first.id()));
}

TEST_F(MapFolderTest, GivesOutTheFileOfAMapWithSnapshotsUntilTheyAreGoneOrRoomIsWanted) {
  const fs::path file = folder_.place_for(later_);
  fs::last_write_time(file, fs::file_time_type::clock::now() - 1h);
  fs::create_hard_link(file, data_ / "later.map");
  for (const bool wants_room : {false, true}) {
    folder_.keep_only({}, [](const std::string&) { return true; });
    EXPECT_FALSE(folder_.library().find(later_));
    ASSERT_NE(folder_.reader_of(later_), nullptr);
    if (wants_room) folder_.note_want({"no room", 1});
    folder_.keep_only({}, [&](const std::string&) { return wants_room; });
    EXPECT_EQ(folder_.reader_of(later_), nullptr);
    ASSERT_FALSE(fs::exists(file));
    fs::create_hard_link(data_ / "later.map", file);
  }
}

TEST_F(MapFolderTest, WaitsForANeighboursTurnButNotForTheLauncherThatLocksTheirFolder) {
  const int launcher = open((data_ / "").c_str(), O_RDONLY | O_CLOEXEC);
  const ScopeExit unlock{[&] { close(launcher); }};
  ASSERT_EQ(flock(launcher, LOCK_EX), 0);
  int waits = 0;
  const auto give_up = [&] { return ++waits == 0; };
  const TurnAmongNeighbours first{data_ / "a/maps", give_up};
  EXPECT_EQ(waits, 0);
  const TurnAmongNeighbours second{data_ / "b/maps", give_up};
  EXPECT_EQ(waits, 1);
}

TEST_F(MapFolderTest, CopiesTheFirstMapAgainIfTheCopyIsDamaged) {
  const fs::path copy = MapFolder{data_ / "first.map", data_ / "other"}.place_for(folder_.library().initial().id());
  fs::resize_file(copy, 100);
  const MapFolder restarted{data_ / "first.map", data_ / "other"};
  EXPECT_EQ(fs::file_size(copy), fs::file_size(data_ / "first.map"));
}

TEST_F(MapFolderTest, StartsFromItsOwnCopyIfTheFirstMapsFileIsDamaged) {
  fs::remove(folder_.place_for(later_));
  for (const uint64_t bytes : {fs::file_size(data_ / "first.map") - 1, uint64_t{0}}) {
    fs::resize_file(data_ / "first.map", bytes);
    const MapFolder restarted{data_ / "first.map", data_ / "maps"};
    EXPECT_EQ(restarted.library().initial().id(), folder_.library().initial().id());
    EXPECT_TRUE(restarted.reader_of(folder_.library().initial().id())->read(0));
    EXPECT_THROW(MapFolder(data_ / "first.map", data_ / "blank"), Failure);
  }
}

TEST_F(MapFolderTest, MakesNoCopyInTheReserve) {
  const MapFolder tight{data_ / "first.map", data_ / "other", fs::space(data_.path()).capacity};
  const std::string& id = tight.library().initial().id();
  EXPECT_FALSE(fs::exists(tight.place_for(id)));
  EXPECT_TRUE(tight.reader_of(id)->read(0));
}

TEST_F(MapFolderTest, RemovesADamagedMap) {
  fs::resize_file(folder_.place_for(later_), 100);
  EXPECT_FALSE(folder_.reopen(later_));
  EXPECT_FALSE(fs::exists(folder_.place_for(later_)));
}

TEST_F(MapFolderTest, RemovesAMapUnderAnotherOnesName) {
  fs::rename(build("third.map", 4), folder_.place_for(later_));
  EXPECT_FALSE(folder_.reopen(later_));
  EXPECT_FALSE(fs::exists(folder_.place_for(later_)));
}

TEST_F(MapFolderTest, KeepsAMapThatItMayNotRead) {
  const fs::path file = folder_.place_for(later_);
  for (const fs::path& folder : {data_.path(), file.parent_path()}) fs::permissions(folder, fs::perms::all);
  fs::permissions(file, fs::perms::none);
  {
    constexpr uid_t kNobody = 65534;
    const uid_t user = geteuid();
    if (user == 0 && seteuid(kNobody) != 0) GTEST_SKIP() << "root may read anything, and there is no other user";
    const ScopeExit restore{[user] { EXPECT_EQ(seteuid(user), 0); }};
    EXPECT_THROW(folder_.reopen(later_), Failure);
  }
  fs::permissions(file, fs::perms::owner_read);
  EXPECT_TRUE(folder_.reopen(later_));
}

TEST_F(MapFolderTest, KeepsItsMapAsItWasWhenTheFileIsOverwritten) {
  const MapFolder with_no_copy{build("given.map", 4), data_ / "full", uint64_t{1} << 60};
  for (const auto& [folder, file] : {std::pair<const MapFolder*, fs::path>{&with_no_copy, data_ / "given.map"},
                                     {&folder_, folder_.place_for(folder_.library().initial().id())}}) {
    const std::string before{folder->library().initial().file_bytes()};
    ASSERT_TRUE(std::fstream{file}.seekp(-8, std::ios::end) << "overlaid" << std::flush);
    EXPECT_TRUE(folder->library().initial().file_bytes() == before) << file;
  }
}

}  // namespace
}  // namespace kestrel::node
