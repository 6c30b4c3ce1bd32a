#include "base/memory.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <cmath>
#include <fstream>
#include <map>

#include "base/cgroup.h"
#include "support/temp_dir.h"

namespace kestrel {
namespace {

// On a system that has these files, by their paths under /sys/fs/cgroup.
uint64_t usable_in(const std::string& groups, const std::map<std::string, std::string>& files,
                   uint64_t (*read)(const std::filesystem::path&) = usable_memory_bytes) {
  const test::TempDir root;
  const auto write = [&](const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream{root / name} << text << '\n';
  };
  write("proc/self/cgroup", groups);
  for (const auto& [name, text] : files) write("sys/fs/cgroup/" + name, text);
  return read(root.path());
}

TEST(UsableMemory, IsTheLeastLimitOfTheGroupAndThoseAboveIt) {
  EXPECT_EQ(usable_in("0::/a/b", {{"a/b/memory.max", "max"}, {"a/memory.max", "5000"}}), 5000);
  EXPECT_EQ(usable_in("0::/a/b:c", {{"a/b:c/memory.max", "4000"}, {"a/memory.max", "5000"}}), 4000);
  EXPECT_EQ(usable_in("0::/", {{"memory.max", "3000"}}), 3000);
  EXPECT_EQ(usable_in("0::/", {{"memory.max", "3000"}, {"memory.high", "2000"}}), 2000);
  EXPECT_EQ(usable_in("0::/", {{"memory.max", "3000"}, {"memory.high", "max"}}), 3000);
}

TEST(UsableMemory, ObeysVersion1) {
  const std::string groups = "5:cpu,cpuacct:/other\n4:memory:/docker/a\n0::/";
  EXPECT_EQ(usable_in(groups, {{"memory/docker/a/memory.limit_in_bytes", "4000"},
                               {"memory/other/memory.limit_in_bytes", "1000"}}),
            4000);
  // A container sees its own group as the root.
  EXPECT_EQ(usable_in(groups, {{"memory/memory.limit_in_bytes", "3000"}}), 3000);
}

TEST(UsableMemory, IsTheMachinesWithoutALimit) {
  const uint64_t machine = usable_in("", {});
  EXPECT_GT(machine, 1 << 20);
  EXPECT_EQ(usable_in("0::/a", {{"a/memory.max", "max"}}), machine);
  EXPECT_EQ(usable_in("4:memory:/", {{"memory/memory.limit_in_bytes", "9223372036854771712"}}), machine);
}

TEST(MemoryUse, LeavesToOthersInTheGroupWhatTheyHaveAllocated) {
  const auto limit = [](const std::filesystem::path& root) { return memory_use(root).limit; };
  EXPECT_EQ(usable_in("0::/", {{"memory.max", "3000"}, {"memory.stat", "anon_thp 9\nanon 1000\nfile 500"}}, limit),
            2000);
  EXPECT_EQ(usable_in("4:memory:/", {{"memory/memory.limit_in_bytes", "3000"}, {"memory/memory.stat", "total_rss 500"}},
                      limit),
            2500);
}

// A machine of 64,000 KiB, on which this process has allocated 8,000.
class SpareMemory : public testing::Test {
 protected:
  SpareMemory() {
    write("proc/self/status", "RssAnon: 8000 kB");
    set_machine(8000, 0);
  }

  void write(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream{root_ / name} << text << '\n';
  }
  void set_machine(int allocated, int mapped) const {
    write("proc/meminfo", fmt::format("MemTotal: 64000 kB\nMemAvailable: {} kB\nAnonPages: {} kB\nMapped: {} kB",
                                      64'000 - allocated, allocated, mapped));
  }
  int64_t spare_kib() const { return std::lround(static_cast<double>(spare_memory_bytes(root_.path())) / 1024); }

 private:
  const test::TempDir root_;
};

TEST_F(SpareMemory, IsAllThatIsNeitherAllocatedNorMappedForALoneProcess) {
  EXPECT_EQ(spare_kib(), 64'000 - 8000);
  set_machine(8000, 30'000);
  EXPECT_EQ(spare_kib(), 34'000 - 8000);
}

TEST_F(SpareMemory, IsDividedBetweenProcessesAndLeavesThemRoomToGrow) {
  set_machine(32'000, 0);
  EXPECT_EQ(spare_kib(), (64'000 - 32'000 - 24'000 / 4) / 4);
  set_machine(56'000, 6000);
  EXPECT_EQ(spare_kib(), std::lround((2000 - 48'000 / 4.0) / 7));
}

TEST_F(SpareMemory, ObeysEachLimitedGroupOfEitherVersion) {
  write("proc/self/cgroup", "0::/a/b");
  write("sys/fs/cgroup/a/memory.max", "16384000");
  write("sys/fs/cgroup/a/memory.stat", "anon 8192000\nfile 8000000\nshmem 1024000\nfile_mapped 2048000");
  EXPECT_EQ(spare_kib(), 16'000 - 11'000);
  write("proc/self/cgroup", "4:memory:/a");
  write("sys/fs/cgroup/memory/a/memory.limit_in_bytes", "16384000");
  write("sys/fs/cgroup/memory/a/memory.stat",
        "shmem 0\ntotal_rss 8192000\ntotal_shmem 1024000\ntotal_mapped_file 1024000");
  EXPECT_EQ(spare_kib(), 16'000 - 10'000);
}

TEST(MemoryUse, CountsWhatTheProcessFills) {
  const MemoryUse before = memory_use();
  const std::string block(size_t{64} << 20, 'x');
  EXPECT_GT(memory_use().allocated, before.allocated + block.size() / 2) << block.back();
  EXPECT_GT(before.available, 0);
}

TEST(UsableCores, FollowTheLeastQuotaOfEitherVersion) {
  const auto of_16 = [](const std::filesystem::path& root) -> uint64_t { return usable_cores(16, root); };
  EXPECT_EQ(usable_in("0::/a/b", {{"a/b/cpu.max", "max 100000"}, {"a/cpu.max", "250000 100000"}}, of_16), 3);
  EXPECT_EQ(usable_in("0::/", {{"cpu.max", "6400000 100000"}}, of_16), 16);
  const auto in_version_1 = [&](const std::string& quota) {
    return usable_in("5:cpu,cpuacct:/",
                     {{"cpu,cpuacct/cpu.cfs_quota_us", quota}, {"cpu,cpuacct/cpu.cfs_period_us", "100000"}}, of_16);
  };
  EXPECT_EQ(in_version_1("50000"), 1);
  EXPECT_EQ(in_version_1("-1"), 16);
}

TEST(Memory, LargeBlocksGoBackToTheSystemAtOnce) {
  return_large_blocks_at_once();
  const size_t before = mallinfo2().arena;
  // By default the first teaches the C library to keep the second.
  for (int round = 0; round < 2; ++round) {
    void* volatile block = operator new(size_t{16} << 20);
    operator delete(block);
  }
  EXPECT_LT(mallinfo2().arena, before + (size_t{8} << 20));
}

}  // namespace
}  // namespace kestrel
