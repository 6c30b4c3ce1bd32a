#include "store/logged/folder_medium.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/file_system.h"
#include "base/remove_file.h"
#include "base/scope_exit.h"
#include "base/text.h"

namespace kestrel::store::logged {

namespace fs = std::filesystem;
using rocks::result_of;

FolderMedium::~FolderMedium() { close_written(); }

Result<> FolderMedium::open() {
  lacks_journal_ = lacks_journal(folder_.parent_path());
  return result_of(rows_.open(folder_)).and_then([this] { return result_of(mark_.open(folder_ / "APPENDED")); });
}

Result<> FolderMedium::write_rows(const std::vector<Disk::Change>& changes) { return result_of(rows_.write(changes)); }

Result<std::vector<Disk::Row>> FolderMedium::scan_rows(const std::string& from, const std::string& until,
                                                       size_t max_bytes) {
  return rows_.scan(from, until, max_bytes);
}

Result<std::vector<SegmentNumber>> FolderMedium::segments() {
  std::vector<SegmentNumber> numbers;
  std::error_code failure;
  for (fs::directory_iterator file{folder_, failure}; !failure && file != fs::end(file); file.increment(failure)) {
    const auto number = parse_number<SegmentNumber>(file->path().stem().native());
    if (number && file->path() == path_of(*number)) numbers.push_back(*number);
  }
  if (failure) return error(Code::kUnavailable, "{}: {}", folder_.string(), failure.message());
  std::ranges::sort(numbers);
  return numbers;
}

Result<> FolderMedium::create(SegmentNumber segment) {
  const int file = ::open(path_of(segment).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file < 0) return failure_of(segment);
  const ScopeExit close{[file] { ::close(file); }};
  if (::fsync(file) != 0) return failure_of(segment);
  return result_of(rocks::sync_folder(folder_));
}

Result<> FolderMedium::append(SegmentNumber segment, uint64_t offset, std::span<const std::string_view> pieces) {
  if (Result<> opened = open_to_write(segment); !opened) return opened;
  size_t filled = 0;
  for (std::string_view piece : pieces) {
    while (!piece.empty()) {
      const size_t count = piece.copy(buffer_->data() + filled, buffer_->size() - filled);
      piece.remove_prefix(count);
      filled += count;
      if (filled < buffer_->size()) break;
      if (Result<> written = write_buffer(offset, filled); !written) return written;
      offset += std::exchange(filled, 0);
    }
  }
  std::memset(buffer_->data() + filled, 0, in_whole_blocks(filled) - filled);
  return write_buffer(offset, in_whole_blocks(filled));
}

Result<> FolderMedium::sync(SegmentNumber segment) {
  if (Result<> opened = open_to_write(segment); !opened) return opened;
  if ((lacks_journal_ ? ::fsync : ::fdatasync)(written_file_) != 0) return failure_of(segment);
  return {};
}

Result<std::string> FolderMedium::read(SegmentNumber segment, uint64_t offset, uint64_t size) {
  const int file = ::open(path_of(segment).c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return failure_of(segment);
  const ScopeExit close{[file] { ::close(file); }};
  const off_t end = ::lseek(file, 0, SEEK_END);
  if (end < 0) return failure_of(segment);
  std::string bytes(std::min(size, end - std::min<uint64_t>(offset, end)), '\0');
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count = ::pread(file, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (count < 0) return failure_of(segment);
    if (count == 0) bytes.resize(done);
    done += count;
  }
  return bytes;
}

Result<uint64_t> FolderMedium::place_of(SegmentNumber segment) {
  const std::optional<rocks::FilePlace> found = rocks::FilePlace::of(path_of(segment));
  if (!found) return failure_of(segment);
  return found->hash;
}

// One that stays goes at the next checkpoint.
void FolderMedium::remove(SegmentNumber segment) { std::ignore = remove_file(path_of(segment)); }

fs::path FolderMedium::path_of(SegmentNumber segment) const {
  return folder_ / fmt::format("{:010}{}", segment, kSegmentExtension);
}

tl::unexpected<Error> FolderMedium::failure_of(SegmentNumber segment) const {
  const int cause = errno;
  return error(cause == ENOENT ? Code::kDataLoss : Code::kUnavailable, "{}: {}", path_of(segment).string(),
               std::generic_category().message(cause));
}

Result<> FolderMedium::open_to_write(SegmentNumber segment) {
  if (written_file_ >= 0 && segment == written_segment_) return {};
  close_written();
  written_segment_ = segment;
  written_file_ = ::open(path_of(segment).c_str(), O_WRONLY | O_CLOEXEC);
  if (written_file_ < 0) return failure_of(segment);
  ::fcntl(written_file_, F_SETFL, O_DIRECT);
  return {};
}

void FolderMedium::close_written() {
  if (written_file_ < 0) return;
  // Zeros that stay do no harm.
  if (std::exchange(length_, 0) != 0) std::ignore = ::ftruncate(written_file_, static_cast<off_t>(written_end_));
  ::close(std::exchange(written_file_, -1));
}

// As for the logs of rocks/safe_files.cc, the length goes ahead as a hole.
Result<> FolderMedium::make_room(uint64_t offset, uint64_t end) {
  constexpr uint64_t kStepBytes = 16 << 20;
  written_end_ = end;
  if (!lacks_journal_ || end <= length_) return {};
  length_ = (end / kStepBytes + 1) * kStepBytes;
  if (::ftruncate(written_file_, static_cast<off_t>(length_)) != 0 || (offset != 0 && ::fsync(written_file_) != 0))
    return failure_of(written_segment_);
  return {};
}

Result<> FolderMedium::write_buffer(uint64_t offset, size_t size) {
  if (Result<> made = make_room(offset, offset + size); !made) return made;
  for (size_t done = 0; done < size;) {
    const ssize_t count =
        ::pwrite(written_file_, buffer_->data() + done, size - done, static_cast<off_t>(offset + done));
    if (count < 0) return failure_of(written_segment_);
    done += count;
  }
  return {};
}

}  // namespace kestrel::store::logged
