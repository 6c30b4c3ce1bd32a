#pragma once

#include <cstdint>
#include <filesystem>

namespace kestrel {

// Whether the kernel says that the folder is on ext2, ext3 or ext4 with no journal. The repair after a power cut can
// then take synced writes out of files.
bool lacks_journal(const std::filesystem::path& folder, const std::filesystem::path& sysfs = "/sys");

// A hash of the serial number of the block device that holds the file. A volume that is made from a snapshot has
// another. 0 if the kernel gives none.
uint64_t device_serial(const std::filesystem::path& file, const std::filesystem::path& sysfs = "/sys");
constexpr bool are_different_devices(uint64_t serial, uint64_t other) {
  return serial != 0 && other != 0 && serial != other;
}

// Whether the file system that holds the file lives in memory, as tmpfs does.
bool is_in_memory(const std::filesystem::path& file);

// Whether a snapshot of the disk under one file may hold the other too. Partitions, logical volumes and arrays count as
// the disks that they lie on. If the kernel names no disk for a file, as on btrfs, ZFS or NFS, it may be on any.
bool may_share_a_disk(const std::filesystem::path& file, const std::filesystem::path& other,
                      const std::filesystem::path& sysfs = "/sys");

}  // namespace kestrel
