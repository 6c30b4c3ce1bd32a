#include "base/draft_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <system_error>

#include "base/error.h"
#include "base/scope_exit.h"

namespace kestrel {
namespace {

bool sync(const std::filesystem::path& file) {
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const ScopeExit close{[descriptor] { ::close(descriptor); }};
  return ::fsync(descriptor) == 0;
}

std::filesystem::path draft_name(const std::filesystem::path& file) {
  static std::atomic<uint64_t> drafts{0};
  return fmt::format("{}.{}-{}.partial", file.string(), ::getpid(), ++drafts);
}

}  // namespace

DraftFile::DraftFile(const std::filesystem::path& file)
    : file_(std::filesystem::absolute(file)), draft_(draft_name(file_)) {}

DraftFile::~DraftFile() { ::unlink(draft_.c_str()); }

void DraftFile::put_in_place(Durability durability) const {
  if (durability == kSynced && !sync(draft_)) fail_to_write();
  if (std::rename(draft_.c_str(), file_.c_str()) != 0) fail_to_write();
  if (durability == kSynced && !sync(file_.parent_path())) fail_to_write();
}

void DraftFile::remove_earlier() const {
  if (::unlink(file_.c_str()) != 0 && errno != ENOENT) fail_to_write();
}

void DraftFile::fail_to_write() const {
  fail(Code::kFailedPrecondition, "cannot write {}: {}", file_.string(), std::generic_category().message(errno));
}

}  // namespace kestrel
