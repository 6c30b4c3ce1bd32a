#include "base/anchor.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/scope_exit.h"

namespace kestrel {
namespace {

struct AnchorSector {
  static constexpr std::array kMagic{'K', 'A', 'N', 'C', 'H', 'O', 'R', '1'};

  uint64_t hash() const { return hash64({reinterpret_cast<const char*>(this), offsetof(AnchorSector, checksum)}); }

  std::array<char, 8> magic{};
  AnchorMark mark;
  uint64_t device = 0;
  uint64_t checksum = 0;
  std::array<uint64_t, 56> zeros{};
};
static_assert(sizeof(AnchorSector) == AnchorFile::kBytes);

std::filesystem::path resolved(const std::filesystem::path& path) {
  std::error_code unreadable;
  const std::filesystem::path absolute = std::filesystem::absolute(path);
  const std::filesystem::path real = std::filesystem::weakly_canonical(absolute, unreadable);
  return unreadable ? absolute : real;
}

tl::unexpected<Error> anchor_error(const std::filesystem::path& file, std::string_view doing, int cause) {
  return error(Code::kFailedPrecondition, "cannot {} the anchor {}: {}", doing, file.string(),
               std::generic_category().message(cause));
}

// Any user may have put a folder or a link of that name in /dev/shm.
bool make_private_folder(const std::filesystem::path& folder) {
  ::mkdir(folder.c_str(), 0700);
  struct stat facts{};
  return ::lstat(folder.c_str(), &facts) == 0 && S_ISDIR(facts.st_mode) && facts.st_uid == ::geteuid();
}

}  // namespace

AnchorFile::AnchorFile(const std::filesystem::path& file, const std::filesystem::path& data,
                       std::filesystem::path private_folder)
    : file_(private_folder.empty() ? resolved(file) : file),
      data_(data.empty() ? data : resolved(data)),
      private_folder_(std::move(private_folder)) {
  if (!data_.empty() && *file_.lexically_relative(data_).begin() != "..") {
    fail(Code::kInvalidArgument,
         "the anchor {} lies in the data folder, and would be restored with it; put it elsewhere", file.string());
  }
  descriptor_ = value_or_fail(open());
  device_ = device_serial(file_);
}

AnchorFile::~AnchorFile() {
  if (is_unsynced_) ::fdatasync(descriptor_);
  ::close(descriptor_);
}

Result<int> AnchorFile::open() const {
  if (!private_folder_.empty() && !make_private_folder(private_folder_))
    return error(Code::kFailedPrecondition, "{} cannot be made, or is another user's", private_folder_.string());
  std::error_code reported_by_open;
  std::filesystem::create_directories(file_.parent_path(), reported_by_open);
  int descriptor = ::open(file_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  // A volume that has turned read-only must not keep a sound node down. Its mark still counts, and sync() reports it.
  if (descriptor < 0 && errno == EROFS && std::filesystem::exists(file_))
    descriptor = ::open(file_.c_str(), O_RDONLY | O_CLOEXEC);
  const Result<> claimed = claim(descriptor);
  if (!claimed) ::close(descriptor);
  return claimed.map([descriptor] { return descriptor; });
}

// The descriptor keeps its number, so that other threads may go on using it.
Result<> AnchorFile::make_again() {
  const Result<int> fresh = open();
  if (!fresh) return error_of(fresh);
  const ScopeExit close{[&] { ::close(*fresh); }};
  const std::lock_guard lock{writing_};
  AnchorSector sector;
  const bool has_mark = ::pread(descriptor_, &sector, sizeof sector, 0) == sizeof sector;
  if ((has_mark && ::pwrite(*fresh, &sector, sizeof sector, 0) < 0) || ::dup3(*fresh, descriptor_, O_CLOEXEC) < 0)
    return anchor_error(file_, "write", errno);
  is_unsynced_ = true;
  return {};
}

// A damaged anchor keeps its length, so only that can tell it from a file that was named by mistake.
Result<> AnchorFile::claim(int descriptor) const {
  struct stat facts{};
  if (descriptor < 0 || ::fstat(descriptor, &facts) != 0) return anchor_error(file_, "open", errno);
  if (!S_ISREG(facts.st_mode) || (facts.st_size != 0 && facts.st_size != sizeof(AnchorSector)))
    return error(Code::kInvalidArgument, "{} is not an anchor; name a file that does not exist yet", file_.string());
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0)
    return error(Code::kFailedPrecondition, "the anchor {} is in use; give each node its own", file_.string());
  // The names of a new file and of its folders must outlast a power cut too.
  for (std::filesystem::path below = file_; facts.st_size == 0 && below.has_relative_path();
       below = below.parent_path()) {
    const int folder = ::open(below.parent_path().c_str(), O_RDONLY | O_CLOEXEC);
    const ScopeExit close{[folder] { ::close(folder); }};
    ::fsync(folder);
  }
  return {};
}

AnchorFacts AnchorFile::read() const {
  AnchorFacts facts{.shares_volume = !data_.empty() && may_share_a_disk(file_, data_)};
  AnchorSector sector;
  if (::pread(descriptor_, &sector, sizeof sector, 0) != sizeof sector || sector.magic != AnchorSector::kMagic ||
      sector.checksum != sector.hash()) {
    return facts;
  }
  facts.mark = sector.mark;
  facts.has_moved = are_different_devices(sector.device, device_);
  return facts;
}

void AnchorFile::write(const AnchorMark& mark) {
  AnchorSector sector{.magic = AnchorSector::kMagic, .mark = mark, .device = device_};
  sector.checksum = sector.hash();
  const std::lock_guard lock{writing_};
  const ssize_t written = ::pwrite(descriptor_, &sector, sizeof sector, 0);
  const int cause = written < 0 ? errno : ENOSPC;
  // The descriptor is bad for writing only if the volume was read-only at the start.
  write_failure_ = written == sizeof sector ? 0 : cause == EBADF ? EROFS : cause;
  is_unsynced_ = true;
}

Result<> AnchorFile::sync() {
  if (struct stat facts{}; ::fstat(descriptor_, &facts) == 0 && facts.st_nlink == 0) {
    if (const Result<> made = make_again(); !made) return made;
  }
  if (const int cause = write_failure_) return anchor_error(file_, "write", cause);
  if (!is_unsynced_.exchange(false) || ::fdatasync(descriptor_) == 0) return {};
  is_unsynced_ = true;
  return anchor_error(file_, "sync", errno);
}

Result<std::unique_ptr<AnchorFile>> open_anchor_in_memory(const std::filesystem::path& data,
                                                          const std::filesystem::path& memory) {
  const std::filesystem::path own = resolved(memory) / fmt::format("kestrel-{}", ::geteuid());
  try {
    return std::make_unique<AnchorFile>(own / resolved(data).relative_path() / "anchor", data, own);
  } catch (const Failure& failure) {
    return tl::unexpected{Error{failure.code(), failure.what()}};
  }
}

}  // namespace kestrel
