#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <csignal>
#include <fstream>

#include "base/hash.h"
#include "map/file_lease.h"
#include "map/hours/local_time.h"
#include "map/hours/timed_rules.h"
#include "map/placing/waypoints.h"
#include "prepare/build_map.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::map {
namespace {

using testing::HasSubstr;

class MapFile : public testing::Test {
 protected:
  MapFile() {
    prepare::build_map(test::grid_network(3, 3), {}, folder_ / "good.map");
    std::ifstream in{folder_ / "good.map", std::ios::binary};
    good_.assign(std::istreambuf_iterator<char>{in}, {});
  }

  static std::string complaint_about(const std::filesystem::path& file) {
    try {
      return "opened " + Map::open(file).id();
    } catch (const Failure& failure) {
      return failure.what();
    }
  }

  std::string complaint_about_bytes(const std::string& bytes) {
    std::filesystem::remove(folder_ / "bad.map");
    std::ofstream{folder_ / "bad.map", std::ios::binary} << bytes;
    return complaint_about(folder_ / "bad.map");
  }

  test::TempDir folder_;
  std::string good_;
};

TEST_F(MapFile, NoticesAChangeToAnyByte) {
  ASSERT_THAT(complaint_about_bytes(good_), HasSubstr("opened"));
  for (size_t index = 0; index < good_.size(); ++index) {
    std::string bytes = good_;
    bytes[index] ^= 0x10;
    const char* cause = index < 8 ? "not a Kestrel map" : index < 12 ? "format version" : "damaged";
    ASSERT_THAT(complaint_about_bytes(bytes), HasSubstr(cause)) << "byte " << index;
  }
}

TEST_F(MapFile, NamesTheCause) {
  EXPECT_THAT(complaint_about_bytes(good_.substr(0, good_.size() - 1)), HasSubstr("truncated"));
  EXPECT_THAT(complaint_about_bytes(good_.substr(0, 20)), HasSubstr("truncated"));
  EXPECT_THAT(complaint_about_bytes(good_ + "x"), HasSubstr("damaged"));
  EXPECT_THAT(complaint_about_bytes(""), HasSubstr("empty"));
  EXPECT_THAT(complaint_about_bytes("<osm></osm>"), HasSubstr("kestrel map build"));
  EXPECT_THAT(complaint_about(folder_ / "missing.map"), HasSubstr("No such file"));
  EXPECT_THAT(complaint_about(folder_.path()), HasSubstr("not a file"));
}

TEST_F(MapFile, IsUnsoundOnlyIfItCouldBeRead) {
  for (const std::string& bytes : {std::string{}, std::string{"<osm/>"}, good_.substr(0, 20), good_ + "x"}) {
    std::ofstream{folder_ / "bad.map", std::ios::binary} << bytes;
    EXPECT_THROW(Map::open(folder_ / "bad.map"), UnsoundFile) << bytes.size();
  }
  const auto unreadable = [](const Failure& failure) { return dynamic_cast<const UnsoundFile*>(&failure) == nullptr; };
  EXPECT_THAT([&] { Map::open(folder_ / "missing.map"); }, testing::Throws<Failure>(testing::Truly(unreadable)));
}

TEST_F(MapFile, ARebuildLeavesAnOpenMapAlone) {
  const Map old_map = Map::open(folder_ / "good.map");
  prepare::build_map(test::grid_network(2, 2), {}, folder_ / "good.map");
  EXPECT_NE(Map::open(folder_ / "good.map").id(), old_map.id());
  EXPECT_EQ(old_map.point_nodes(RoadId{11}).size(), 2);
}

// Written by release 0.3.0: a street, with a bend that a destination-only road cuts off.
TEST(MapFileOfVersion1, OpensWithItsIdAndItsZone) {
  const Map map = Map::open(KESTREL_MAP_TEST_DATA "/version1.map");
  EXPECT_EQ(map.id(), "7d76af1717984555");
  EXPECT_EQ(map.version(), 1);
  EXPECT_EQ(map.segments().size(), 10);
  EXPECT_EQ(rules_in_force(map, 0), InForce{});
  int copies = 0;
  for (const SegmentId id : map.segments()) {
    copies += map.segment(id).has(Segment::kCopy) ? 1 : 0;
    EXPECT_EQ(segment_after_stop(map, id), map.original_of(id));
  }
  EXPECT_EQ(copies, 2);
}

// Written by release 0.8.0 with `--driving-side left`: two one-way streets in Vigo, where it could not tell Lisbon's
// clock from Madrid's. One is closed at 08:00-09:00, and the other at "12:00-13:00; PH off".
TEST(MapFileOfVersion3, KeepsItsSideItsHolidaysAndEveryClockThatItMayHave) {
  using namespace std::chrono;
  const Map map = Map::open(KESTREL_MAP_TEST_DATA "/version3.map");
  EXPECT_EQ(map.version(), 3);
  EXPECT_TRUE(map.drives_on_left(SegmentId{0}));
  const auto closed_at = [&](sys_days day, seconds utc) {
    return rules_in_force(map, (day + utc).time_since_epoch().count() * 1000).closed.size();
  };
  for (const auto utc : {7h + 30min, 8h + 30min}) EXPECT_EQ(closed_at(2027y / 1 / 4, utc), 1);
  EXPECT_EQ(closed_at(2027y / 1 / 4, 10h + 30min), 0);
  EXPECT_EQ(closed_at(2027y / 1 / 6, 12h), 1);
  EXPECT_EQ(closed_at(2027y / 1 / 1, 12h), 0);
  EXPECT_EQ(local_time(map, map.locale_of(SegmentId{0}), 1'800'000'000).seconds, 1'800'000'000);
}

TEST_F(MapFile, IsRefusedIfItHasSectionsThatAreNotKnown) {
  constexpr uint64_t kSections = 200;
  constexpr uint64_t kSize = (3 + 3 * kSections + 1) * 8;
  std::string bytes = "KESTRMAP";
  const auto add = [&](uint64_t word) { bytes.append(reinterpret_cast<const char*>(&word), sizeof word); };
  add(kSections << 32 | 4);
  add(kSize);
  for (uint64_t section = 0; section < kSections; ++section)
    std::ranges::for_each(std::array{kSize, 0UL, hash64("")}, add);
  add(hash64(bytes));
  EXPECT_THAT(complaint_about_bytes(bytes), HasSubstr("is from a newer release"));
}

TEST_F(MapFile, ThatIsOverwrittenOrCutChangesNoByteOfAnOpenMap) {
  const std::string truth{Map::open(folder_ / "good.map").file_bytes()};
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const std::filesystem::path file = folder_ / "used.map";
    std::ofstream{file} << truth;
    // A file that is open for writing gets no lease.
    std::fstream early_writer;
    if (seed % 4 == 0) early_writer.open(file);
    const std::array maps{Map::open(file), Map::open(file)};
    const std::jthread reader{[&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_TRUE(maps[0].file_bytes() == truth) << "seed " << seed;
    }};
    const size_t offset = mix64(seed) % truth.size();
    if (seed % 3 == 0) {
      std::filesystem::resize_file(file, offset);
    } else {
      ASSERT_TRUE(std::fstream{file}.seekp(offset) << "overlaid" << std::flush);
    }
    for (const Map& map : maps) EXPECT_TRUE(map.file_bytes() == truth) << "seed " << seed;
  }
}

// With no lease the map is a copy, so the test can do to it what a bad disk does to a page that was evicted.
TEST_F(MapFile, WhoseBytesChangeInMemoryEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto damage = [&](double share) {
    const std::fstream writer{folder_ / "good.map"};
    const Map map = Map::open(folder_ / "good.map");
    std::filesystem::remove_all(folder_.path());
    const std::span bytes{const_cast<char*>(map.file_bytes().data()), map.file_bytes().size()};
    mprotect(bytes.data(), bytes.size(), PROT_READ | PROT_WRITE);
    bytes[static_cast<size_t>(share * static_cast<double>(bytes.size() - 1))] ^= 1;
    std::this_thread::sleep_for(std::chrono::minutes{2});
  };
  for (const double share : {0.0, 0.5, 1.0})
    EXPECT_EXIT(damage(share), testing::ExitedWithCode(EXIT_FAILURE), "damaged bytes") << share;
}

// A lease does not keep a file's time from being set, as `touch` and tools that copy attributes do.
TEST_F(MapFile, WhoseTimeWasSetEndsNoProcess) {
  const std::filesystem::path file = folder_ / "good.map";
  const Map map = Map::open(file);
  const std::string truth{map.file_bytes()};
  std::filesystem::last_write_time(file, std::filesystem::last_write_time(file) + std::chrono::seconds{1});
  ASSERT_TRUE(std::fstream{file} << "overlaid" << std::flush);
  EXPECT_TRUE(map.file_bytes() == truth);
}

// The kernel lists what each address is mapped from.
TEST_F(MapFile, IsSharedWithOtherProcessesUntilItIsWrittenTo) {
  const auto is_mapped = [&] {
    std::ifstream mappings{"/proc/self/maps"};
    return std::string{std::istreambuf_iterator{mappings}, {}}.find(folder_ / "good.map") != std::string::npos;
  };
  const Map map = Map::open(folder_ / "good.map");
  EXPECT_TRUE(is_mapped());
  std::fstream{folder_ / "good.map"} << "overlaid";
  EXPECT_FALSE(is_mapped());
}

// Giving the lease up behind its holder's back leaves it as the kernel does after waiting in vain.
TEST_F(MapFile, EndsTheProcessIfItsLeaseWasTakenAway) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (const bool is_during_copy : {false, true}) {
    const auto lose_lease = [&] {
      const int descriptor = ::open((folder_ / "good.map").c_str(), O_RDONLY);
      const auto take_away = [descriptor] { ::fcntl(descriptor, F_SETLEASE, F_UNLCK); };
      // Before the copy, the process must end without making one.
      const FileLease lease{descriptor, [&] { is_during_copy ? take_away() : std::abort(); }};
      f_owner_ex holder{};
      ::fcntl(descriptor, F_GETOWN_EX, &holder);
      std::filesystem::remove_all(folder_.path());  // This process will run no destructor.
      if (!is_during_copy) take_away();
      ::tgkill(::getpid(), holder.pid, SIGIO);
      std::this_thread::sleep_for(std::chrono::seconds{30});
    };
    EXPECT_EXIT(lose_lease(), testing::ExitedWithCode{1}, "good.map.* before this process could copy it");
  }
}

TEST_F(MapFile, AFailedWriteLeavesNothingBehind) {
  std::filesystem::create_directory(folder_ / "taken");
  EXPECT_THROW(prepare::build_map(test::grid_network(2, 2), {}, folder_ / "taken"), Failure);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator{folder_.path()}, {}), 2);
}

TEST(RegionGrid, RefusesCutBytes) {
  const std::string bytes = test::random_map(1).region_grid().to_bytes();
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(RegionGrid::from_bytes(bytes.substr(0, size))) << size;
  EXPECT_FALSE(RegionGrid::from_bytes(RegionGrid{}.to_bytes()).value().at({}).valid());
}

}  // namespace
}  // namespace kestrel::map
