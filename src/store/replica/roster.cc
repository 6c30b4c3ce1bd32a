#include "store/replica/roster.h"

#include <spdlog/spdlog.h>

namespace kestrel::store {
namespace {

constexpr int kRememberedStarts = 6;

bool is_copied(const pb::Roster& stored, const Disk::Opened& opened) {
  if (stored.place() != 0) return stored.place() != opened.place;
  // Releases up to 0.5.0 stored no place. Files that are younger than their last start have been copied since.
  return epoch_at(opened.placed_unix_ms) > progress_in(stored, member_at(stored.url())).epoch;
}

Progress trusted_part_of(const pb::Progress& entry) {
  const pb::Progress& part = entry.has_while_trusted() ? entry.while_trusted() : entry;
  return {part.epoch(), part.sequence()};
}

}  // namespace

Progress progress_in(const pb::Roster& roster, MemberId member) {
  for (const pb::Progress& seen : roster.seen()) {
    if (seen.member() == member.value) return {seen.epoch(), seen.sequence()};
  }
  return {};
}

net::Task<> Roster::load(const Disk::Opened& opened) {
  place_ = opened.place;
  const Storage::Rows rows = co_await storage_.scan_all(keys::kRoster);
  if (rows.empty()) co_return;
  pb::Roster stored;
  if (!stored.ParseFromString(rows[0].value))
    co_return storage_.fail({Code::kDataLoss, "the list of members is malformed"});

  const bool is_copy = is_copied(stored, opened);
  if (opened.lost_writes) spdlog::warn("store: the disk has lost writes that were synced");
  if (is_copy) spdlog::warn("store: the data folder is a copy, and may be an old one");
  if (opened.lost_writes || is_copy) {
    stored.set_copied(!opened.lost_writes && (stored.trusted() || stored.copied()));
    stored.set_trusted(false);
  }
  if (opened.lost_writes || stored.place() != place_) {
    stored.set_place(place_);
    storage_.put_hint(keys::make(keys::kRoster), stored.SerializeAsString());
  }
  if (stored.url() == self_.url) {
    adopt(stored);
    for (const pb::Progress& fork : stored.forks()) forks_[MemberId{fork.member()}] = fork.epoch();
  } else {
    other_owner_ = stored.url();
  }
}

void Roster::create(const pb::Roster& roster) {
  adopt(roster);
  copied_ = false;
  save();
}

void Roster::describe(pb::Roster& roster) const {
  roster.set_cluster(cluster_);
  roster.set_url(self_.url);
  roster.set_trusted(trusted_);
  roster.set_copied(copied_);
  membership_.save(*roster.mutable_membership());
  roster.set_highest_ballot(highest_ballot_);
  for (const auto& [member, stored] : seen_) {
    const Progress progress = seen(member);
    pb::Progress& described = *roster.add_seen();
    described.set_member(member.value);
    described.set_epoch(progress.epoch);
    described.set_sequence(progress.sequence);
    if (const Progress trusted = seen_trusted(member); trusted != progress) {
      described.mutable_while_trusted()->set_epoch(trusted.epoch);
      described.mutable_while_trusted()->set_sequence(trusted.sequence);
    }
    if (starts_.contains(member)) *described.mutable_starts() = starts_.at(member);
  }
  for (const auto& [writer, cutoff] : cutoffs_) {
    pb::Cutoff& described = *roster.add_cutoffs();
    described.set_writer(writer.value);
    described.set_epoch(cutoff.epoch);
    wire::save(cutoff.last, *described.mutable_last());
  }
}

Progress Roster::seen(MemberId member) const {
  const auto found = seen_.find(member);
  if (found == seen_.end()) return {};
  return member == self_.id ? Progress{found->second.epoch, storage_.sequence()} : found->second;
}

Progress Roster::seen_trusted(MemberId member) const {
  if (member == self_.id) return trusted_ ? seen(member) : Progress{};
  const auto found = seen_trusted_.find(member);
  return found == seen_trusted_.end() ? Progress{} : found->second;
}

Cutoff Roster::cutoff(MemberId writer) const {
  const auto found = cutoffs_.find(writer);
  return found == cutoffs_.end() ? Cutoff{} : found->second;
}

std::vector<Cutoff> Roster::recent_cutoffs(MemberId writer) const {
  std::vector<Cutoff> recent;
  const Cutoff latest = cutoff(writer);
  if (const auto starts = starts_.find(writer); starts != starts_.end()) {
    for (const pb::Start& start : starts->second) {
      if (start.has_last() && start.epoch() < latest.epoch)
        recent.push_back({start.epoch(), wire::position_in(start.last())});
    }
  }
  if (latest.epoch != 0) recent.push_back(latest);
  return recent;
}

Position Roster::cut_off(const Receipt& end) const {
  const Cutoff latest = cutoff(end.writer);
  return end.position.epoch < latest.epoch ? std::min(end.position, latest.last) : end.position;
}

void Roster::distrust() {
  trusted_ = copied_ = false;
  save();
}

void Roster::trust() {
  trusted_ = true;
  copied_ = false;
  save();
}

void Roster::forget_fork(MemberId member) {
  forks_.erase(member);
  save();
}

void Roster::begin_epoch(uint64_t epoch) {
  auto& starts = starts_[self_.id];
  if (starts.size() >= kRememberedStarts) starts.erase(starts.begin());
  pb::Start& start = *starts.Add();
  start.set_epoch(epoch);
  if (trusted_) {
    start.set_from_epoch(seen(self_.id).epoch);
    start.set_from_sequence(storage_.sequence());
  }
  seen_[self_.id].epoch = epoch;
  save();
}

void Roster::set_cutoff(Position last) {
  cutoffs_[self_.id] = {epoch(), last};
  wire::save(last, *starts_[self_.id].rbegin()->mutable_last());
  save();
}

void Roster::forget_cutoffs() {
  cutoffs_.clear();
  save();
}

void Roster::note_known(const std::string& url) {
  seen_.try_emplace(member_at(url));
  save();
}

void Roster::raise_ballot(uint64_t ballot) {
  highest_ballot_ = std::max(highest_ballot_, ballot);
  save();
}

void Roster::set_membership(Membership membership) {
  KESTREL_CHECK(membership.version > membership_.version);
  membership_ = std::move(membership);
  save();
}

void Roster::merge(const pb::Roster& other) {
  bool must_save = other.highest_ballot() > highest_ballot_;
  highest_ballot_ = std::max(highest_ballot_, other.highest_ballot());
  if (Membership::version_of(other.membership()) > membership_.version) {
    membership_ = Membership::from(other.membership());
    must_save = true;
  }
  for (const pb::Progress& entry : other.seen()) {
    const MemberId member{entry.member()};
    const Progress theirs{entry.epoch(), entry.sequence()};
    if (member == self_.id) continue;
    if (const Progress trusted = trusted_part_of(entry); trusted > seen_trusted(member)) {
      must_save |= trusted.epoch > seen_trusted(member).epoch;
      has_unsaved_sequences_ = true;
      look_for_fork(entry);
      seen_trusted_[member] = trusted;
    }
    if (theirs <= seen(member)) continue;
    must_save |= theirs.epoch > seen(member).epoch;
    has_unsaved_sequences_ = true;
    seen_[member] = theirs;
    starts_[member] = entry.starts();
  }
  must_save |= merge_cutoffs(other);
  if (must_save) save();
}

void Roster::save_sequences() {
  if (std::exchange(has_unsaved_sequences_, false)) storage_.put_hint(keys::make(keys::kRoster), serialize());
}

void Roster::adopt(const pb::Roster& roster) {
  cluster_ = roster.cluster();
  trusted_ = roster.trusted();
  copied_ = roster.copied();
  membership_ = Membership::from(roster.membership());
  highest_ballot_ = roster.highest_ballot();
  for (const pb::Progress& entry : roster.seen()) {
    seen_[MemberId{entry.member()}] = {entry.epoch(), entry.sequence()};
    seen_trusted_[MemberId{entry.member()}] = trusted_part_of(entry);
    starts_[MemberId{entry.member()}] = entry.starts();
  }
  merge_cutoffs(roster);
}

void Roster::look_for_fork(const pb::Progress& theirs) {
  const MemberId member{theirs.member()};
  const Progress remembered = seen_trusted(member);
  const auto fork = std::ranges::find_if(theirs.starts(), [&](const pb::Start& start) {
    return start.epoch() > remembered.epoch && start.has_from_epoch() &&
           Progress{start.from_epoch(), start.from_sequence()} < remembered;
  });
  if (fork != theirs.starts().end() && forks_.try_emplace(member, fork->epoch()).second) on_fork(member);
}

bool Roster::merge_cutoffs(const pb::Roster& other) {
  bool has_news = false;
  for (const pb::Cutoff& theirs : other.cutoffs()) {
    Cutoff& ours = cutoffs_[MemberId{theirs.writer()}];
    if (theirs.epoch() <= ours.epoch) continue;
    ours = {theirs.epoch(), wire::position_in(theirs.last())};
    has_news = true;
  }
  return has_news;
}

std::string Roster::serialize() const {
  pb::Roster roster;
  describe(roster);
  roster.set_place(place_);
  for (const auto& [member, epoch] : forks_) {
    pb::Progress& fork = *roster.add_forks();
    fork.set_member(member.value);
    fork.set_epoch(epoch);
  }
  return roster.SerializeAsString();
}

void Roster::save() { storage_.put(keys::make(keys::kRoster), serialize()); }

}  // namespace kestrel::store
