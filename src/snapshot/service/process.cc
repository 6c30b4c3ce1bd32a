#include "snapshot/service/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <utility>
#include <vector>

#include "base/file_system.h"
#include "base/hash.h"

namespace kestrel::snapshot {
namespace {

// The lock file holds its mark, and then the last so many runs that ended in good order.
constexpr size_t kMostEndedRuns = 64;
constexpr size_t kNumberBytes = sizeof(uint64_t);

uint64_t random_number() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>{1}(device);
}

// Empty if it cannot be read.
std::string boot_id() {
  std::ifstream file{"/proc/sys/kernel/random/boot_id"};
  std::string line;
  std::getline(file, line);
  return line;
}

// The random number in the locked file, which is written if there is none. 0 if the disk fails.
uint64_t mark_in(int file) {
  uint64_t mark = 0;
  if (pread(file, &mark, sizeof mark, 0) == sizeof mark && mark != 0) return mark;
  mark = random_number();
  return pwrite(file, &mark, sizeof mark, 0) == sizeof mark && fsync(file) == 0 ? mark : 0;
}

std::vector<uint64_t> ended_runs_in(int file) {
  std::vector<uint64_t> runs(kMostEndedRuns);
  runs.resize(std::max<ssize_t>(0, pread(file, runs.data(), runs.size() * kNumberBytes, kNumberBytes)) / kNumberBytes);
  return runs;
}

}  // namespace

ThisVoter::ThisVoter(const std::string& name, const std::string& url, const std::filesystem::path& data,
                     const std::filesystem::path& anchor, bool keeps_vote, const std::filesystem::path& sysfs) {
  voter_.set_name(name);
  voter_.set_url(url);
  voter_.set_knows_seats(true);
  const uint64_t folder = claim_folder(data, sysfs);
  if (!voter_.has_process()) return;
  // No vote was saved under this run's number, so opening the files under it erases them.
  votes_ = std::make_unique<VoteFiles>(keeps_vote ? folder : voter_.process().run(), data, anchor);
  if (!keeps_vote) votes_.reset();
}

ThisVoter::~ThisVoter() {
  if (voter_.has_process() && !(votes_ && votes_->finish())) record_end();
  votes_.reset();
  close(lock_);
}

void ThisVoter::record_end() const {
  std::vector<uint64_t> runs{voter_.process().run()};
  std::ranges::copy(voter_.process().ended_runs(), std::back_inserter(runs));
  const size_t bytes = std::min(runs.size(), kMostEndedRuns) * kNumberBytes;
  if (std::cmp_not_equal(pwrite(lock_, runs.data(), bytes, kNumberBytes), bytes) || fsync(lock_) != 0) {
    spdlog::warn("the data folder cannot be written, so no copy of it will show that this node has ended");
  }
}

// A copy of the folder has another inode. A clone of the whole disk has not, so on another machine or after a boot the
// folder counts only together with the URL and the disk's serial number.
uint64_t ThisVoter::claim_folder(const std::filesystem::path& data, const std::filesystem::path& sysfs) {
  std::error_code unwritable;
  std::filesystem::create_directories(data, unwritable);
  lock_ = open((data / "node.lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  struct stat file{};
  const uint64_t mark = flock(lock_, LOCK_EX | LOCK_NB) == 0 && fstat(lock_, &file) == 0 ? mark_in(lock_) : 0;
  if (mark == 0) {
    spdlog::warn("{} is in use or cannot be written, so it will not show that this node has ended", data.string());
    return 0;
  }
  pb::Process& process = *voter_.mutable_process();
  process.set_run(random_number());
  for (const uint64_t run : ended_runs_in(lock_)) process.add_ended_runs(run);
  const uint64_t folder = hash64(fmt::format("{} {} {}", mark, file.st_ino, voter_.url()));
  process.add_claims(folder ^ device_serial(data, sysfs));
  const std::string boot = boot_id();
  if (!boot.empty()) process.add_claims(hash64(fmt::format("{} {} {} {}", mark, file.st_ino, file.st_dev, boot)));
  return folder;
}

bool has_ended(const pb::Voter& voter, const pb::Voter& witness) {
  const pb::Process& theirs = voter.process();
  const pb::Process& ours = witness.process();
  if (voter.life() == witness.life()) return false;
  if (std::ranges::find_first_of(theirs.claims(), ours.claims()) != theirs.claims().end()) return true;
  if (theirs.run() != 0 && std::ranges::count(ours.ended_runs(), theirs.run()) > 0) return true;
  // An upgrade from 0.5.0 stops every node.
  return theirs.pid() > 0 && theirs.claims().empty();
}

}  // namespace kestrel::snapshot
