#include "base/remove_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/file_system.h"
#include "base/scope_exit.h"

namespace kestrel {
namespace {

template <typename TakeName>
std::error_code sync_once_nameless(const std::filesystem::path& file, TakeName take_name) {
  // The inode itself has room for the extents of so many blocks.
  constexpr off_t kBlocksInInode = 4;
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  const ScopeExit close{[descriptor] { ::close(descriptor); }};
  std::error_code failure;
  take_name(failure);
  struct stat facts{};
  if (!failure && ::fstat(descriptor, &facts) == 0 && facts.st_size > kBlocksInInode * facts.st_blksize &&
      lacks_journal(file.parent_path()))
    ::fsync(descriptor);  // The file is gone whatever this says.
  return failure;
}

}  // namespace

std::error_code remove_file(const std::filesystem::path& file) {
  return sync_once_nameless(file, [&](std::error_code& failure) { std::filesystem::remove(file, failure); });
}

void remove_or_throw(const std::filesystem::path& file) {
  if (const std::error_code failure = remove_file(file))
    throw std::filesystem::filesystem_error{"cannot remove", file, failure};
}

std::error_code replace_file(const std::filesystem::path& file, const std::filesystem::path& by) {
  return sync_once_nameless(file, [&](std::error_code& failure) { std::filesystem::rename(by, file, failure); });
}

}  // namespace kestrel
