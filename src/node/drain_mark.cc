#include "node/drain_mark.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/draft_file.h"

namespace kestrel::node {
namespace {

constexpr std::string_view kFile = "drained";

std::string name_in(const std::filesystem::path& file) {
  std::string name;
  std::getline(std::ifstream{file}, name);
  return name;
}

}  // namespace

DrainMark::DrainMark(const std::filesystem::path& folder, cluster::Directory& directory)
    : file_(folder / kFile), name_(directory.self().name()), is_drained_(name_in(file_) == name_) {
  DraftFile::remove_abandoned(folder, kFile);
  directory.add_reporter([this](cluster::pb::Report& report) {
    if (is_drained_) report.add_drained(name_);
  });
  const auto look = [this, &directory] { thread_.loop().post([this, &directory] { follow(*directory.view()); }); };
  directory.on_change([look](const cluster::ViewPtr&) { look(); });
  look();
}

void DrainMark::follow(const cluster::ClusterView& view) {
  // Such a view was planned without this node's word.
  if (view.find(name_) == nullptr) return;
  const bool is_drained = std::ranges::count(view.layout().drained(), name_) != 0;
  if (is_drained_.exchange(is_drained) == is_drained) return;
  try {
    if (is_drained) {
      const DraftFile draft{file_};
      if (!(std::ofstream{draft.path()} << name_ << std::flush)) draft.fail_to_write();
      draft.put_in_place(DraftFile::kSynced);
    } else {
      std::filesystem::remove(file_);
    }
  } catch (const std::exception& failure) {
    spdlog::warn("{}", failure.what());
  }
}

}  // namespace kestrel::node
