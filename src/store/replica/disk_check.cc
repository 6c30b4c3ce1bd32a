#include "store/replica/disk_check.h"

#include <spdlog/spdlog.h>

#include "base/file_system.h"
#include "store/replica/roster.h"

namespace kestrel::store {
namespace {

bool are_files_copied(const Disk::Opened& opened, Progress progress, const pb::Roster& stored) {
  if (stored.place() != 0) return stored.place() != opened.place;
  // Releases up to 0.5.0 stored no place. Files that are younger than their last start have been copied since.
  return epoch_at(opened.placed_unix_ms) > progress.epoch;
}

// Empty if nothing suggests that the volume is another than it was.
std::string_view sign_of_another_volume(const Disk::Opened& opened, bool has_mark, const pb::Roster& stored) {
  if (opened.anchor && !has_mark && stored.footing().has_anchor()) return "the data folder's anchor is gone";
  const bool is_vouched_for = has_mark && !opened.anchor->has_moved;
  if (!is_vouched_for && are_different_devices(stored.footing().device(), opened.device))
    return "the data folder is on another device";
  return "";
}

std::optional<Progress> progress_in(const std::optional<AnchorFacts>& anchor, uint64_t cluster, MemberId node) {
  const std::optional<AnchorMark> mark = anchor ? anchor->mark : std::nullopt;
  if (!mark || mark->cluster != cluster || mark->node != node.value) return std::nullopt;
  return Progress{mark->epoch, mark->sequence};
}

}  // namespace

std::optional<Progress> anchored_progress(const Disk::Opened& opened, uint64_t cluster, MemberId node) {
  return std::max(progress_in(opened.anchor, cluster, node), progress_in(opened.anchor_in_memory, cluster, node));
}

bool has_vouching_anchor(const Disk::Opened& opened, uint64_t cluster, MemberId node, uint64_t served_in,
                         const pb::Footing& footing) {
  const auto vouches = [&](const std::optional<AnchorFacts>& anchor) {
    const std::optional<Progress> mark = progress_in(anchor, cluster, node);
    return mark && mark->epoch >= served_in && !anchor->has_moved && !anchor->shares_volume;
  };
  if (footing.is_unvouched()) return false;
  return vouches(opened.anchor_in_memory) || (footing.has_anchor() && vouches(opened.anchor));
}

bool check_disk(const Disk::Opened& opened, Progress progress, bool is_own, pb::Roster& stored) {
  const std::string before = stored.SerializeAsString();
  const std::optional<Progress> anchored = anchored_progress(opened, stored.cluster(), member_at(stored.url()));
  const bool has_mark = progress_in(opened.anchor, stored.cluster(), member_at(stored.url())).has_value();
  const Progress excused{stored.footing().excused().epoch(), stored.footing().excused().sequence()};
  const bool was_whole = stored.trusted() || stored.copied();
  const bool is_behind = anchored > std::max(progress, excused);
  const std::string_view sign_of_copy = are_files_copied(opened, progress, stored) ? "the data folder is a copy"
                                        : is_own ? sign_of_another_volume(opened, has_mark, stored)
                                                 : "";

  if (opened.lost_writes) spdlog::warn("store: the disk has lost writes that were synced");
  if (is_behind && was_whole) spdlog::warn("store: the disk is an old copy: its anchor has seen this node get further");
  if (!sign_of_copy.empty()) spdlog::warn("store: {}, and it may be an old one", sign_of_copy);
  if (opened.lost_writes || is_behind || !sign_of_copy.empty()) {
    if (stored.trusted()) {
      stored.mutable_copied_at()->set_epoch(progress.epoch);
      stored.mutable_copied_at()->set_sequence(progress.sequence);
    }
    // A disk that is being rebuilt is behind too, but one that was salvaged has since been taken to be whole.
    if ((is_behind || opened.lost_writes) && (was_whole || stored.footing().has_excused())) stored.set_outdated(true);
    stored.set_copied(was_whole && !opened.lost_writes && !is_behind);
    stored.set_trusted(false);
  }
  stored.set_place(opened.place);
  if (is_own) {
    stored.mutable_footing()->set_device(opened.device);
    if (!has_mark) stored.mutable_footing()->clear_has_anchor();
  }
  return stored.SerializeAsString() != before;
}

}  // namespace kestrel::store
