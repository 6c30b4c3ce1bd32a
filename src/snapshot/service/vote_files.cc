#include "snapshot/service/vote_files.h"

#include <spdlog/spdlog.h>

namespace kestrel::snapshot {

VoteFiles::VoteFiles(uint64_t claim, const std::filesystem::path& data, const std::filesystem::path& anchor)
    : claim_(anchor.empty() ? claim : ~claim) {
  std::vector paths{data / "vote"};
  if (!anchor.empty()) paths.emplace_back(anchor.string() + ".vote");
  for (const std::filesystem::path& path : paths) {
    std::error_code is_missing;
    if (std::filesystem::file_size(path, is_missing) != AnchorFile::kBytes) std::filesystem::remove(path, is_missing);
    try {
      files_.push_back(std::make_unique<AnchorFile>(path));
    } catch (const Failure& failure) {
      has_all_files_ = false;
      spdlog::warn("a restart will lose this node's vote: {}", failure.what());
    }
  }
  if (has_all_files_) found_ = vote_in_both(read(*files_.front()), read(*files_.back()));
  life_ = found_.life;
  if (found_.life == 0) write({});
}

Vote VoteFiles::read(const AnchorFile& file) const {
  const AnchorFacts facts = file.read();
  if (!facts.mark || facts.has_moved || facts.mark->cluster != claim_) return {};
  return {facts.mark->node, facts.mark->sequence, facts.mark->epoch, facts.mark->detail};
}

// One file is enough, as the next process needs both, and takes the greater promises. So a volume that has turned
// read-only holds up no switch.
bool VoteFiles::write(const Vote& vote) {
  const Vote kept = has_all_files_ ? vote : Vote{};
  for (const auto& file : files_) file->write({claim_, kept.life, kept.sitting, kept.snapshot, kept.rebuilt_in});
  bool is_saved = files_.empty();
  for (auto file = files_.rbegin(); file != files_.rend() && !(is_saved && life_ == kept.life); ++file) {
    const Result<> synced = (*file)->sync();
    if (!synced && life_) spdlog::warn("this node's vote is not saved: {}", synced.error().message);
    is_saved = is_saved || synced;
  }
  life_ = is_saved ? std::optional{kept.life} : std::nullopt;
  return is_saved;
}

void VoteFiles::save(const Vote& vote, net::Loop& loop, Callback<void(bool)> done) {
  thread_.loop().post([this, vote, &loop, done = std::move(done)]() mutable {
    loop.post([is_saved = write(vote), done = std::move(done)]() mutable { done(is_saved); });
  });
}

bool VoteFiles::finish() {
  thread_.stop();
  return life_ != 0;
}

}  // namespace kestrel::snapshot
