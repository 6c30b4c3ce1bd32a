#include "base/draft_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <random>
#include <regex>
#include <system_error>

#include "base/error.h"
#include "base/remove_file.h"
#include "base/scope_exit.h"

namespace kestrel {
namespace {

bool sync(const std::filesystem::path& file) {
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const ScopeExit close{[descriptor] { ::close(descriptor); }};
  return ::fsync(descriptor) == 0;
}

// Containers that share a folder may well have the same process id.
std::filesystem::path draft_name(const std::filesystem::path& file) {
  std::random_device random;
  return fmt::format("{}.{}-{}.partial", file.string(), random(), random());
}

}  // namespace

void DraftFile::remove_abandoned(const std::filesystem::path& folder, std::string_view start) {
  static const std::regex kDraftName{R"(.*\.\d+-\d+\.partial)"};
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator{folder, unreadable}) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(start) || !name.ends_with(".partial") || !std::regex_match(name, kDraftName)) continue;
    const int descriptor = ::open(entry.path().c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC);
    if (descriptor < 0) continue;
    if (::flock(descriptor, LOCK_EX | LOCK_NB) == 0) std::ignore = remove_file(entry.path());
    ::close(descriptor);
  }
}

DraftFile::DraftFile(const std::filesystem::path& file)
    : file_(std::filesystem::absolute(file)), draft_(draft_name(file_)) {
  remove_abandoned(file_.parent_path(), file_.filename().string() + ".");
  // Another program may take it for abandoned before it is locked. The lock needs no descriptor for writing, which
  // would keep whoever checks the draft from getting a lease on it.
  do {
    if (lock_ >= 0) ::close(lock_);
    lock_ = ::open(draft_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0666);
  } while (lock_ >= 0 && ::flock(lock_, LOCK_SH) == 0 && ::access(draft_.c_str(), F_OK) != 0);
}

DraftFile::~DraftFile() {
  std::ignore = remove_file(draft_);
  if (lock_ >= 0) ::close(lock_);
}

void DraftFile::put_in_place(Durability durability) const {
  if (std::error_code missing; std::filesystem::file_size(draft_, missing) == 0) {
    fail(Code::kFailedPrecondition, "cannot write {}: its draft is empty", file_.string());
  }
  if (durability == kSynced && !sync(draft_)) fail_to_write();
  if (const std::error_code failure = replace_file(file_, draft_)) fail_to_write(failure);
  if (durability == kSynced && !sync(file_.parent_path())) fail_to_write();
}

void DraftFile::remove_earlier() const {
  if (::unlink(file_.c_str()) != 0 && errno != ENOENT) fail_to_write();
}

void DraftFile::fail_to_write(std::error_code cause) const {
  fail(Code::kFailedPrecondition, "cannot write {}: {}", file_.string(), cause.message());
}

}  // namespace kestrel
