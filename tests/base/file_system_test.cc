#include "base/file_system.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "support/temp_dir.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

TEST(FileSystem, LacksAJournalOnlyIfTheKernelSaysSo) {
  const test::TempDir sysfs;
  const fs::path& folder = sysfs.path();
  EXPECT_FALSE(lacks_journal(folder, sysfs.path())) << "it is on no block device";

  struct stat facts{};
  ASSERT_EQ(::stat(folder.c_str(), &facts), 0);
  fs::create_directories(sysfs / "dev/block");
  fs::create_symlink("../../devices/virtual/block/dm-3",
                     sysfs / fmt::format("dev/block/{}:{}", major(facts.st_dev), minor(facts.st_dev)));
  EXPECT_FALSE(lacks_journal(folder, sysfs.path())) << "it is of another kind";

  fs::create_directories(sysfs / "fs/ext4/dm-3");
  std::ofstream{sysfs / "fs/ext4/dm-3/journal_task"} << "412\n";
  EXPECT_FALSE(lacks_journal(folder, sysfs.path()));
  std::ofstream{sysfs / "fs/ext4/dm-3/journal_task"} << "<none>\n";
  EXPECT_TRUE(lacks_journal(folder, sysfs.path()));
}

TEST(FileSystem, ADevicesSerialIsThatOfTheWholeDisk) {
  const test::TempDir sysfs;
  const fs::path& folder = sysfs.path();
  EXPECT_EQ(device_serial(folder, sysfs.path()), 0) << "it is on no block device";

  struct stat facts{};
  ASSERT_EQ(::stat(folder.c_str(), &facts), 0);
  for (const char* made : {"dev/block", "devices/nvme1n1/nvme1n1p2"}) fs::create_directories(sysfs / made);
  fs::create_symlink("../../devices/nvme1n1/nvme1n1p2",
                     sysfs / fmt::format("dev/block/{}:{}", major(facts.st_dev), minor(facts.st_dev)));
  std::ofstream{sysfs / "devices/nvme1n1/nvme1n1p2/partition"} << "2\n";
  EXPECT_EQ(device_serial(folder, sysfs.path()), 0) << "it has none";

  std::ofstream{sysfs / "devices/nvme1n1/wwid"} << "nvme.first\n";
  const uint64_t first = device_serial(folder, sysfs.path());
  EXPECT_FALSE(are_different_devices(first, device_serial(folder, sysfs.path())));
  std::ofstream{sysfs / "devices/nvme1n1/wwid"} << "nvme.second\n";
  EXPECT_TRUE(are_different_devices(first, device_serial(folder, sysfs.path())));
  EXPECT_FALSE(are_different_devices(first, 0));
}

// The two files are on different file systems, and the made-up sysfs says what lies under each.
TEST(FileSystem, PartitionsAndLogicalVolumesShareTheirDisk) {
  const test::TempDir sysfs;
  const fs::path& folder = sysfs.path();
  const auto put = [&](const fs::path& file, const char* device) {
    struct stat facts{};
    ASSERT_EQ(::stat(file.c_str(), &facts), 0);
    const fs::path link = sysfs / fmt::format("dev/block/{}:{}", major(facts.st_dev), minor(facts.st_dev));
    fs::remove(link);
    fs::create_symlink(sysfs / device, link);
  };
  for (const char* made : {"dev/block", "sda/sda1", "sda/sda2", "sdb", "dm-0/slaves"})
    fs::create_directories(sysfs / made);
  for (const char* mark : {"sda/sda1/partition", "sda/sda2/partition"}) std::ofstream{sysfs / mark} << "1\n";
  fs::create_symlink("../../sda/sda2", sysfs / "dm-0/slaves/sda2");

  put("/proc", "sda/sda1");
  EXPECT_TRUE(may_share_a_disk("/proc", "/sys", folder)) << "the kernel names no disk for the second";
  for (const char* device : {"sda/sda2", "dm-0"}) {
    put("/sys", device);
    EXPECT_TRUE(may_share_a_disk("/proc", "/sys", folder)) << device;
  }
  put("/sys", "sdb");
  EXPECT_FALSE(may_share_a_disk("/proc", "/sys", folder));
  EXPECT_FALSE(may_share_a_disk("/dev/shm", "/proc", folder));
}

}  // namespace
}  // namespace kestrel
