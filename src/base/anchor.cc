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

}  // namespace

AnchorFile::AnchorFile(const std::filesystem::path& file, const std::filesystem::path& data)
    : file_(resolved(file)), data_(data.empty() ? data : resolved(data)) {
  if (!data_.empty() && *file_.lexically_relative(data_).begin() != "..") {
    fail(Code::kInvalidArgument,
         "the anchor {} lies in the data folder, and would be restored with it; put it elsewhere", file.string());
  }
  std::error_code reported_by_open;
  std::filesystem::create_directories(file_.parent_path(), reported_by_open);
  descriptor_ = ::open(file_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  // A volume that has turned read-only must not keep a sound node down. Its mark still counts, and sync() reports it.
  if (descriptor_ < 0 && errno == EROFS && std::filesystem::exists(file_))
    descriptor_ = ::open(file_.c_str(), O_RDONLY | O_CLOEXEC);
  if (const Result<> claimed = claim(); !claimed) {
    ::close(descriptor_);
    throw Failure{claimed.error()};
  }
  device_ = device_serial(file_);
}

AnchorFile::~AnchorFile() {
  std::ignore = sync();
  ::close(descriptor_);
}

// A damaged anchor keeps its length, so only that can tell it from a file that was named by mistake.
Result<> AnchorFile::claim() const {
  struct stat facts{};
  if (descriptor_ < 0 || ::fstat(descriptor_, &facts) != 0) return anchor_error(file_, "open", errno);
  if (!S_ISREG(facts.st_mode) || (facts.st_size != 0 && facts.st_size != sizeof(AnchorSector)))
    return error(Code::kInvalidArgument, "{} is not an anchor; name a file that does not exist yet", file_.string());
  if (::flock(descriptor_, LOCK_EX | LOCK_NB) != 0)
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
  AnchorFacts facts{.shares_volume = !data_.empty() && are_on_one_volume(file_, data_)};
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
  const ssize_t written = ::pwrite(descriptor_, &sector, sizeof sector, 0);
  const int cause = written < 0 ? errno : ENOSPC;
  // The descriptor is bad for writing only if the volume was read-only at the start.
  write_failure_ = written == sizeof sector ? 0 : cause == EBADF ? EROFS : cause;
  is_unsynced_ = true;
}

Result<> AnchorFile::sync() {
  if (const int cause = write_failure_) return anchor_error(file_, "write", cause);
  if (!is_unsynced_.exchange(false) || ::fdatasync(descriptor_) == 0) return {};
  is_unsynced_ = true;
  return anchor_error(file_, "sync", errno);
}

}  // namespace kestrel
