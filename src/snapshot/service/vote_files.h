#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/anchor.h"
#include "net/loop_thread.h"
#include "snapshot/service/vote.h"

namespace kestrel::snapshot {

// A node's vote, in the file `vote` of its data folder, and in a second file beside its anchor if it has one. So
// restoring the data's volume takes back no promise. Each is an AnchorFile whose mark has the claim, the life, the
// sitting, the snapshot and `rebuilt_in`.
//
// A switch syncs only the second file. The first gets the same bytes, which the kernel writes out in its own time.
class VoteFiles final : public VoteDisk {
 public:
  // `claim` stands for the locked folder and the node's URL. A vote that was saved under another is erased, as it is a
  // copy. `anchor` may be empty.
  VoteFiles(uint64_t claim, const std::filesystem::path& data, const std::filesystem::path& anchor);
  ~VoteFiles() override { thread_.stop(); }

  Vote found() const override { return found_; }
  void save(const Vote& vote, net::Loop& loop, Callback<void(bool)> done) override;
  // Waits for the save that is under way, and ends the saving. Says whether a later process may go on with the life.
  bool finish();

 private:
  Vote read(const AnchorFile& file) const;
  bool write(const Vote& vote);

  // It differs with an anchor, beside which the first file may lag, and must never be read alone.
  const uint64_t claim_;
  // The last outlasts a restore of the data. Any that cannot be opened is left out, and no vote is then kept.
  std::vector<std::unique_ptr<AnchorFile>> files_;
  bool has_all_files_ = true;
  Vote found_;
  // The life that the files are known to have. Empty if a write has failed.
  std::optional<uint64_t> life_;
  net::LoopThread thread_{"votes"};
};

}  // namespace kestrel::snapshot
