#include "base/remove_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/scope_exit.h"

namespace kestrel {

std::error_code remove_file(const std::filesystem::path& file) {
  // The inode itself has room for the extents of so many blocks.
  constexpr off_t kBlocksInInode = 4;
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  const ScopeExit close{[descriptor] { ::close(descriptor); }};
  std::error_code failure;
  std::filesystem::remove(file, failure);
  struct stat facts{};
  if (!failure && ::fstat(descriptor, &facts) == 0 && facts.st_size > kBlocksInInode * facts.st_blksize)
    ::fsync(descriptor);  // The file is gone whatever this says.
  return failure;
}

}  // namespace kestrel
