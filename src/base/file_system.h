#pragma once

#include <filesystem>

namespace kestrel {

// Whether the kernel says that the folder is on ext2, ext3 or ext4 with no journal. The repair after a power cut can
// then take synced writes out of files.
bool lacks_journal(const std::filesystem::path& folder, const std::filesystem::path& sysfs = "/sys");

}  // namespace kestrel
