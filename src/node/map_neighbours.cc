#include "node/map_neighbours.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <thread>

#include "base/clock.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestTurn = 60s;

fs::path above_data(const fs::path& folder) {
  std::error_code missing;
  return fs::weakly_canonical(fs::absolute(folder), missing).parent_path().parent_path();
}

// `kestrel up` locks the folder itself, for as long as it runs.
int open_lock_file(const fs::path& folder) {
  std::error_code failed;
  fs::create_directories(folder, failed);
  return failed ? -1
                : open((above_data(folder) / "maps.lock").c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600);
}

}  // namespace

uint64_t inode_of(const fs::path& file) {
  struct stat status = {};
  return lstat(file.c_str(), &status) == 0 ? status.st_ino : 0;
}

// All choose the lowest inode, so they agree without a word.
bool share_with_neighbours(const fs::path& file) {
  std::map<uint64_t, fs::path> by_inode;
  std::error_code failed;
  for (const fs::directory_entry& data : fs::directory_iterator{above_data(file.parent_path()), failed}) {
    const fs::path theirs = data.path() / file.parent_path().filename() / file.filename();
    struct stat status = {};
    if (lstat(theirs.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid()) {
      by_inode[status.st_ino] = theirs;
    }
  }
  const fs::path link = file.string() + ".link.partial";
  for (const auto& [inode, theirs] : by_inode) {
    if (inode == inode_of(file)) break;
    fs::create_hard_link(theirs, link, failed);
    if (!failed) fs::rename(link, file, failed);
    if (!failed) break;
  }
  return inode_of(file) != 0;
}

TurnAmongNeighbours::TurnAmongNeighbours(const fs::path& folder, const std::function<bool()>& go_on)
    : descriptor_(open_lock_file(folder)) {
  const Instant deadline = BootClock::now() + kLongestTurn;
  while (flock(descriptor_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK && BootClock::now() < deadline && go_on()) {
    std::this_thread::sleep_for(20ms);
  }
}

TurnAmongNeighbours::~TurnAmongNeighbours() {
  if (descriptor_ >= 0) close(descriptor_);
}

}  // namespace kestrel::node
