#include "map/paging/page_store.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <utility>

namespace kestrel::map {
namespace {

// With less, an ingest node on the same disk gives up probes.
constexpr uint64_t kSpareBytes = uint64_t{1} << 30;

// Gives `look` the bytes, if all of them can be read. A whole run is cached as a huge page, which pread would not do.
bool look_aside(int descriptor, Extent extent, const std::function<bool(std::string_view)>& look) {
  void* const aside = mmap(nullptr, extent.size, PROT_READ, MAP_SHARED, descriptor, static_cast<off_t>(extent.offset));
  if (aside == MAP_FAILED) return false;
  if (extent.size == PageStore::kHugePageBytes) madvise(aside, extent.size, MADV_HUGEPAGE);
  madvise(aside, extent.size, MADV_RANDOM);
  const bool passes =
      madvise(aside, extent.size, MADV_POPULATE_READ) == 0 && look({static_cast<const char*>(aside), extent.size});
  munmap(aside, extent.size);
  return passes;
}

int open_store(const std::filesystem::path& file, PageStore::Kind kind) {
  if (kind == PageStore::kNameless) return ::open(file.parent_path().c_str(), O_RDWR | O_CLOEXEC | O_TMPFILE, 0600);
  const int descriptor = kind == PageStore::kPartial ? ::open(file.c_str(), O_RDWR | O_CLOEXEC | O_CREAT, 0644) : -1;
  return descriptor >= 0 ? descriptor : ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
}

}  // namespace

PageStore::PageStore(const std::filesystem::path& file, Kind kind)
    : path_(file), descriptor_(open_store(file, kind)), kind_(kind) {
  // Reading ahead would fill memory with the zeros of holes, and with pages that are not wanted.
  posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
}

PageStore::~PageStore() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

std::unique_ptr<FileLease> PageStore::lease(std::function<void()> let_go) const {
  if (descriptor_ < 0) return nullptr;
  auto lease = std::make_unique<FileLease>(descriptor_, std::move(let_go));
  return lease->was_granted() ? std::move(lease) : nullptr;
}

bool PageStore::lock(short type, Extent extent) const {
  struct flock range = {.l_type = type,
                        .l_whence = SEEK_SET,
                        .l_start = static_cast<off_t>(extent.offset),
                        .l_len = static_cast<off_t>(extent.size)};
  return fcntl(descriptor_, F_OFD_SETLK, &range) == 0;
}

bool PageStore::has_data_at(uint64_t offset) const {
  return std::cmp_equal(lseek(descriptor_, static_cast<off_t>(offset), SEEK_DATA), offset);
}

std::string PageStore::read(Extent extent) const {
  if (!lock(F_RDLCK, extent) || !has_data_at(extent.offset)) return {};
  if (extent.size == kHugePageBytes) look_aside(descriptor_, extent, [](std::string_view) { return true; });
  std::string bytes(extent.size, '\0');
  bytes.resize(std::max<ssize_t>(0, pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(extent.offset))));
  return bytes;
}

// A shorter run would be read from the disk page by page.
bool PageStore::check_in_place(Extent extent, const std::function<bool(std::string_view)>& is_sound) const {
  return extent.size == kHugePageBytes && lock(F_RDLCK, extent) && has_data_at(extent.offset) &&
         look_aside(descriptor_, extent, is_sound);
}

bool PageStore::write(uint64_t offset, std::string_view bytes) const {
  struct statvfs disk = {};
  const auto at = static_cast<off_t>(offset);
  if (fstatvfs(descriptor_, &disk) != 0 || disk.f_bavail * disk.f_frsize < kSpareBytes + bytes.size() ||
      !lock(F_RDLCK, {offset, bytes.size()}) ||
      pwrite(descriptor_, bytes.data(), bytes.size(), at) != std::ssize(bytes)) {
    return false;
  }
  // Gigabytes that are left to write would hold up the acknowledgements of an ingest node on the same disk.
  sync_file_range(descriptor_, at, std::ssize(bytes), SYNC_FILE_RANGE_WRITE);
  return true;
}

bool PageStore::map_at(char* address, Extent extent) const {
  return mmap(address, extent.size, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor_,
              static_cast<off_t>(extent.offset)) != MAP_FAILED;
}

void PageStore::release(Extent extent) const {
  if (kind_ != kWhole && has_data_at(extent.offset) && lock(F_WRLCK, extent)) {
    fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(extent.offset),
              static_cast<off_t>(extent.size));
  }
  lock(F_UNLCK, extent);
}

bool PageStore::sync() const { return descriptor_ < 0 || fdatasync(descriptor_) == 0; }

}  // namespace kestrel::map
