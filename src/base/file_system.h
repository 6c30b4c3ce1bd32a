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

// Whether both exist, and are on one file system.
bool are_on_one_volume(const std::filesystem::path& file, const std::filesystem::path& other);

}  // namespace kestrel
