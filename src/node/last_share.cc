#include "node/last_share.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/draft_file.h"
#include "cluster/share.h"

namespace kestrel::node {
namespace {

constexpr std::string_view kShareFile = "share";

}  // namespace

cluster::pb::Share read_last_share(const std::filesystem::path& folder) {
  cluster::pb::Share share;
  std::ifstream in{folder / kShareFile, std::ios::binary};
  if (!share.ParseFromIstream(&in)) return {};
  return share;
}

ShareWriter::ShareWriter(const std::filesystem::path& folder, cluster::Directory& directory)
    : file_(folder / kShareFile),
      name_(directory.self().name()),
      written_(read_last_share(folder).SerializeAsString()) {
  DraftFile::remove_abandoned(folder, kShareFile);
  directory.on_change([this, &directory](const cluster::ViewPtr&) {
    thread_.loop().post([this, &directory] { follow(*directory.view()); });
  });
}

void ShareWriter::follow(const cluster::ClusterView& view) {
  const std::optional<cluster::pb::Share> share = cluster::share_to_keep(view, name_);
  if (!share) return;
  const std::string bytes = share->SerializeAsString();
  if (std::exchange(written_, bytes) == bytes) return;
  try {
    const DraftFile draft{file_};
    if (!(std::ofstream{draft.path(), std::ios::binary} << bytes << std::flush)) draft.fail_to_write();
    draft.put_in_place(DraftFile::kSynced);
  } catch (const std::exception& failure) {
    spdlog::warn("{}", failure.what());
  }
}

}  // namespace kestrel::node
