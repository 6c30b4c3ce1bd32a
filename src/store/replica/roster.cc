#include "store/replica/roster.h"

namespace kestrel::store {

Progress progress_in(const pb::Roster& roster, MemberId member) {
  for (const pb::Progress& seen : roster.seen()) {
    if (seen.member() == member.value) return {seen.epoch(), seen.sequence()};
  }
  return {};
}

net::Task<> Roster::load() {
  const Storage::Rows rows = co_await storage_.scan_all(keys::kRoster);
  if (rows.empty()) co_return;
  pb::Roster stored;
  if (!stored.ParseFromString(rows[0].value)) {
    storage_.fail({Code::kDataLoss, "the list of members is malformed"});
  } else if (stored.url() != self_.url) {
    other_owner_ = stored.url();
  } else {
    adopt(stored);
  }
}

void Roster::create(const pb::Roster& roster) {
  adopt(roster);
  save();
}

void Roster::describe(pb::Roster& roster) const {
  roster.set_cluster(cluster_);
  roster.set_url(self_.url);
  roster.set_trusted(trusted_);
  membership_.save(*roster.mutable_membership());
  roster.set_highest_ballot(highest_ballot_);
  for (const auto& [member, stored] : seen_) {
    const Progress progress = seen(member);
    pb::Progress& described = *roster.add_seen();
    described.set_member(member.value);
    described.set_epoch(progress.epoch);
    described.set_sequence(progress.sequence);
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

Cutoff Roster::cutoff(MemberId writer) const {
  const auto found = cutoffs_.find(writer);
  return found == cutoffs_.end() ? Cutoff{} : found->second;
}

Position Roster::cut_off(const Receipt& end) const {
  const Cutoff latest = cutoff(end.writer);
  return end.position.epoch < latest.epoch ? std::min(end.position, latest.last) : end.position;
}

void Roster::trust() {
  trusted_ = true;
  save();
}

void Roster::begin_epoch(uint64_t epoch) {
  seen_[self_.id].epoch = epoch;
  save();
}

void Roster::set_cutoff(Position last) {
  cutoffs_[self_.id] = {epoch(), last};
  save();
}

void Roster::forget_cutoffs() {
  cutoffs_.clear();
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
    if (member == self_.id || theirs <= seen(member)) continue;
    must_save |= theirs.epoch > seen(member).epoch;
    has_unsaved_sequences_ = true;
    seen_[member] = theirs;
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
  membership_ = Membership::from(roster.membership());
  highest_ballot_ = roster.highest_ballot();
  for (const pb::Progress& entry : roster.seen()) seen_[MemberId{entry.member()}] = {entry.epoch(), entry.sequence()};
  merge_cutoffs(roster);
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
  return roster.SerializeAsString();
}

void Roster::save() { storage_.put(keys::make(keys::kRoster), serialize()); }

}  // namespace kestrel::store
