#include "base/file_system.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <string>

namespace kestrel {

bool lacks_journal(const std::filesystem::path& folder, const std::filesystem::path& sysfs) {
  struct stat facts{};
  if (::stat(folder.c_str(), &facts) != 0) return false;
  std::error_code unknown;
  const std::filesystem::path device = std::filesystem::read_symlink(
      sysfs / fmt::format("dev/block/{}:{}", major(facts.st_dev), minor(facts.st_dev)), unknown);
  std::string task;
  std::ifstream{sysfs / "fs/ext4" / device.filename() / "journal_task"} >> task;
  return task == "<none>";
}

}  // namespace kestrel
