#include "base/file_system.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <set>
#include <string>

#include "base/hash.h"

namespace kestrel {
namespace {

std::optional<dev_t> volume_of(const std::filesystem::path& file) {
  struct stat facts{};
  return ::stat(file.c_str(), &facts) == 0 ? std::optional{facts.st_dev} : std::nullopt;
}

std::filesystem::path block_device_link(dev_t volume, const std::filesystem::path& sysfs) {
  return sysfs / fmt::format("dev/block/{}:{}", major(volume), minor(volume));
}

using Disks = std::set<std::filesystem::path>;

// Gives the folders in sysfs of the whole disks that a block device lies on, or none if there is no such device.
Disks disks_under(const std::filesystem::path& link) {
  std::error_code unknown;
  std::filesystem::path device = std::filesystem::canonical(link, unknown);
  if (unknown) return {};
  if (std::filesystem::exists(device / "partition", unknown)) device = device.parent_path();
  Disks disks;
  for (const auto& below : std::filesystem::directory_iterator{device / "slaves", unknown})
    disks.merge(disks_under(below.path()));
  return disks.empty() ? Disks{device} : disks;
}

}  // namespace

bool lacks_journal(const std::filesystem::path& folder, const std::filesystem::path& sysfs) {
  const std::optional<dev_t> volume = volume_of(folder);
  if (!volume) return false;
  std::error_code unknown;
  const std::filesystem::path device = std::filesystem::read_symlink(block_device_link(*volume, sysfs), unknown);
  std::string task;
  std::ifstream{sysfs / "fs/ext4" / device.filename() / "journal_task"} >> task;
  return task == "<none>";
}

uint64_t device_serial(const std::filesystem::path& file, const std::filesystem::path& sysfs) {
  const std::optional<dev_t> volume = volume_of(file);
  if (!volume) return 0;
  std::filesystem::path device = block_device_link(*volume, sysfs);
  if (std::error_code unknown; std::filesystem::exists(device / "partition", unknown)) device /= "..";
  // NVMe, SCSI, virtio and the device mapper each have a file of their own.
  for (const char* name : {"wwid", "device/wwid", "serial", "dm/uuid"}) {
    std::string serial;
    if (std::getline(std::ifstream{device / name}, serial) && !serial.empty()) return hash64(serial) | 1;
  }
  return 0;
}

bool is_in_memory(const std::filesystem::path& file) {
  struct statfs facts{};
  return ::statfs(file.c_str(), &facts) == 0 && (facts.f_type == TMPFS_MAGIC || facts.f_type == RAMFS_MAGIC);
}

bool may_share_a_disk(const std::filesystem::path& file, const std::filesystem::path& other,
                      const std::filesystem::path& sysfs) {
  if (is_in_memory(file) || is_in_memory(other)) return false;
  const Disks ours = disks_under(block_device_link(volume_of(file).value_or(0), sysfs));
  const Disks theirs = disks_under(block_device_link(volume_of(other).value_or(0), sysfs));
  return ours.empty() || theirs.empty() || std::ranges::find_first_of(ours, theirs) != ours.end();
}

}  // namespace kestrel
