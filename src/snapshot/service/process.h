// The proof, from a node's data folder, that its earlier process has ended.
#pragma once

#include <filesystem>
#include <string>

#include "snapshot/service/service.pb.h"
#include "snapshot/service/vote_files.h"

namespace kestrel::snapshot {

// This process as a voter. It locks the node's data folder while it lives, so that the next process to use that folder
// can resume its life, or else prove that it has ended. Unless the vote is kept, its destructor writes there that it
// has, which holds in any copy of the folder too. So it must outlive all that grants.
class ThisVoter {
 public:
  // `anchor` is the path of the node's anchor, or empty. Unless it `keeps_vote`, an earlier process's vote is erased.
  // The kernel tells in `sysfs` which disk the folder is on.
  ThisVoter(const std::string& name, const std::string& url, const std::filesystem::path& data,
            const std::filesystem::path& anchor = {}, bool keeps_vote = false,
            const std::filesystem::path& sysfs = "/sys");
  ThisVoter(const ThisVoter&) = delete;
  ~ThisVoter();

  // Its `life` is not set yet.
  const pb::Voter& voter() const { return voter_; }
  // Null if the vote is not kept, or the folder could not be locked.
  VoteFiles* votes() const { return votes_.get(); }

 private:
  // Gives what stands for the folder and the URL in a saved vote, which notes its disk by itself.
  uint64_t claim_folder(const std::filesystem::path& data, const std::filesystem::path& sysfs);
  void record_end() const;

  pb::Voter voter_;
  int lock_ = -1;
  std::unique_ptr<VoteFiles> votes_;
};

// Whether `witness`, a voter in this process that holds all that it claims, can see for certain that the
// other's process has ended.
bool has_ended(const pb::Voter& voter, const pb::Voter& witness);

}  // namespace kestrel::snapshot
