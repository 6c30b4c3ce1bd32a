#include "base/file_system.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <optional>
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

bool are_on_one_volume(const std::filesystem::path& file, const std::filesystem::path& other) {
  const std::optional<dev_t> volume = volume_of(file);
  return volume && volume == volume_of(other);
}

}  // namespace kestrel
