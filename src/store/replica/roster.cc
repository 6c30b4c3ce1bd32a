#include "store/replica/roster.h"

#include <spdlog/spdlog.h>

#include "store/origin.h"

namespace kestrel::store {
namespace {

// Every message between members carries them.
constexpr size_t kMostLosses = 64;

Progress progress_of(const pb::Progress& entry) { return {entry.epoch(), entry.sequence()}; }

void save_progress(Progress progress, pb::Progress& entry) {
  entry.set_epoch(progress.epoch);
  entry.set_sequence(progress.sequence);
}

Progress trusted_part_of(const pb::Progress& entry) {
  return progress_of(entry.has_while_trusted() ? entry.while_trusted() : entry);
}

// True if there was news.
bool merge_read_back(const pb::Missing& theirs, pb::Missing& ours) {
  std::set<Gap> before;
  for (const pb::Loss& stretch : ours.read_back()) before.insert(wire::gap_in(stretch));
  std::set<Gap> all = before;
  for (const pb::Loss& stretch : theirs.read_back()) all.insert(wire::gap_in(stretch));
  while (all.size() > kMostLosses) all.erase(all.begin());
  if (all == before) return false;
  ours.clear_read_back();
  for (const Gap& stretch : all) wire::save(stretch, *ours.add_read_back());
  return true;
}

}  // namespace

Progress progress_in(const pb::Roster& roster, MemberId member) {
  for (const pb::Progress& seen : roster.seen()) {
    if (seen.member() == member.value) return progress_of(seen);
  }
  return {};
}

net::Task<> Roster::load(const Disk::Opened& opened) {
  opened_ = opened;
  opened_.files.clear();
  footing_.set_device(opened.device);
  const Storage::Rows rows = co_await storage_.scan_all(keys::kRoster);
  if (rows.empty()) co_return;
  pb::Roster stored;
  if (!stored.ParseFromString(rows[0].value))
    co_return storage_.fail({Code::kDataLoss, "the list of members is malformed"});

  const bool is_own = stored.url() == self_.url;
  const Progress progress{progress_in(stored, member_at(stored.url())).epoch, storage_.sequence()};
  if (check_disk(opened, progress, is_own, stored))
    storage_.put_hint(keys::make(keys::kRoster), stored.SerializeAsString());
  if (is_own) {
    adopt(stored);
    outdated_ = stored.outdated();
    footing_ = stored.footing();
    for (const pb::Progress& fork : stored.forks()) forks_[MemberId{fork.member()}] = fork.epoch();
  } else {
    other_owner_ = stored.url();
  }
}

void Roster::note_vouched_for(bool is_vouched_for) {
  if (footing_.is_unvouched() != is_vouched_for) return;
  footing_.set_is_unvouched(!is_vouched_for);
  save();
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
  roster.set_outdated(outdated_);
  if (copied_ && copied_at_) save_progress(*copied_at_, *roster.mutable_copied_at());
  membership_.save(*roster.mutable_membership());
  roster.set_highest_ballot(highest_ballot_);
  for (const auto& [member, stored] : seen_) {
    const Progress progress = seen(member);
    pb::Progress& described = *roster.add_seen();
    described.set_member(member.value);
    save_progress(progress, described);
    if (const Progress trusted = seen_trusted(member); trusted != progress)
      save_progress(trusted, *described.mutable_while_trusted());
    if (starts_.contains(member)) starts_.at(member).describe(described);
    if (salvaged_in_.contains(member)) described.set_salvaged_in(salvaged_in_.at(member));
  }
  roster.set_salvaged_after(salvaged_after_);
  if (missing_.ByteSizeLong() != 0) *roster.mutable_missing() = missing_;
  rescues_.describe(roster);
  eras_.describe(roster);
  for (const Gap& loss : losses_) wire::save(loss, *roster.add_losses());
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
  if (starts_.contains(writer)) recent = starts_.at(writer).cutoffs_before(latest.epoch);
  if (latest.epoch != 0) recent.push_back(latest);
  return recent;
}

Position Roster::cut_off(const Receipt& end) const {
  const Cutoff latest = cutoff(end.writer);
  return end.position.epoch < latest.epoch ? std::min(end.position, latest.last) : end.position;
}

bool Roster::is_unrefuted_copy(const pb::Roster& theirs) const {
  const MemberId member = member_at(theirs.url());
  if (member == self_.id) return copied_;
  return theirs.copied() && (!theirs.has_copied_at() || seen_trusted(member) <= progress_of(theirs.copied_at()));
}

void Roster::distrust() {
  trusted_ = copied_ = false;
  save();
}

void Roster::trust() {
  trusted_ = true;
  copied_ = outdated_ = false;
  save();
}

void Roster::note_anchor_synced(bool has_synced) {
  if (footing_.has_anchor() == has_synced) return;
  footing_.set_has_anchor(has_synced);
  save();
}

void Roster::forget_fork(MemberId member) {
  forks_.erase(member);
  save();
}

void Roster::note_loss(const Gap& loss) {
  if (add_loss(loss)) save();
}

void Roster::note_rescue(const Rescue& rescue) {
  if (rescues_.add(rescue)) save();
}

void Roster::note_missing(const pb::Missing& missing) {
  if (merge_missing(missing)) save();
}

bool Roster::excuses(Era era) const {
  if (era.cluster != 0) return era.cluster != cluster_ || eras_.is_given_up(era.id);
  // Release 0.10.0 began no era when it gave data up. A start from copies sets `salvaged_after_`, but settles nothing.
  return !eras_.is_first() || (missing_.settled() != 0 && may_have_forgotten_writers());
}

void Roster::begin_era(uint64_t era, SnapshotId after) {
  eras_.merge(eras_.begin(era, after));
  missing_.set_settled(std::max(missing_.settled(), after));
  missing_.clear_order();
  save();
  on_news();
}

void Roster::note_rival(uint64_t era) {
  pb::Eras news;
  news.add_rivals(era);
  if (!eras_.knows(era) && eras_.merge(news)) save();
}

// Members part too if a loss is accepted on two of them at once, but they still list each other.
bool Roster::is_of_rival(const pb::Roster& theirs) const {
  return theirs.cluster() == cluster_ && eras_.has_parted_from(theirs.eras()) &&
         !(membership_.lists(member_at(theirs.url())) && Membership::from(theirs.membership()).lists(self_.id));
}

bool Roster::has_seen_restart() const {
  return std::ranges::any_of(starts_, [](const auto& member) { return member.second.size() > 1; });
}

void Roster::begin_epoch(uint64_t epoch) {
  starts_[self_.id].begin(epoch, trusted_ ? std::optional{seen(self_.id)} : std::nullopt);
  seen_[self_.id].epoch = epoch;
  save();
}

void Roster::set_cutoff(Position last) {
  const bool was_salvaged =
      salvaged_in_[self_.id] != 0 || (may_have_forgotten_writers() && cutoff(self_.id).epoch == 0);
  starts_[self_.id].set_cutoff(cutoffs_[self_.id] = {epoch(), last});
  const auto is_own = [this](const Gap& loss) { return loss.writer == self_.id && is_since_salvage(loss); };
  if (was_salvaged && std::ranges::none_of(losses_, is_own)) add_loss({{epoch(), 0}, last, self_.id});
  save();
}

void Roster::note_salvage(SnapshotId newest) {
  salvaged_after_ = std::max(salvaged_after_, newest);
  outdated_ = false;
  save_progress(anchored(), *footing_.mutable_excused());
  cutoffs_.clear();
  for (const auto& [member, progress] : seen_) salvaged_in_[member] = progress.epoch;
  save();
}

void Roster::note_restore(SnapshotId newest) {
  salvaged_after_ = std::max(salvaged_after_, newest);
  const Members voters = membership_.all_voters();
  for (const auto& [member, progress] : seen_) {
    // The voters' present starts are since.
    const bool has_started = progress.epoch != 0 && std::ranges::count(voters, member, &Member::id) > 0;
    salvaged_in_[member] = progress.epoch - (has_started ? 1 : 0);
  }
  save();
}

std::optional<MemberSet> Roster::open_logs() const {
  if (!may_have_forgotten_writers()) return std::nullopt;
  MemberSet writers;
  for (const auto& [member, progress] : seen_) {
    if (salvaged_after_ == 0) writers.insert(member);
  }
  for (const Member& member : membership_.everyone()) writers.insert(member.id);
  for (const Gap& loss : losses_) {
    if (is_since_salvage(loss)) writers.insert(loss.writer);
  }
  return writers;
}

uint64_t Roster::least_epoch() const {
  uint64_t least = 0;
  for (const Gap& loss : losses_) {
    if (loss.writer == self_.id) least = std::max(least, loss.before.epoch);
  }
  return least;
}

bool Roster::may_have_forgotten_writers() const {
  return salvaged_after_ != 0 || missing_.accepted() || origin_of(cluster_) == Origin::kBackup;
}

bool Roster::is_since_salvage(const Gap& loss) const {
  return !salvaged_in_.contains(loss.writer) || loss.before.epoch > salvaged_in_.at(loss.writer);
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
  for (const pb::Progress& entry : other.seen()) must_save |= merge_member(entry);
  must_save |= merge_cutoffs(other);
  must_save |= merge_losses(other);
  if (is_refuted_by(other)) {
    spdlog::warn("store: the disk is an old copy: {} knows that this node got further", other.url());
    copied_ = false;
    must_save = true;
  }
  if (!must_save) return;
  save();
  on_news();
}

void Roster::save_sequences() {
  if (std::exchange(has_unsaved_sequences_, false)) storage_.put_hint(keys::make(keys::kRoster), serialize());
}

void Roster::adopt(const pb::Roster& roster) {
  cluster_ = roster.cluster();
  trusted_ = roster.trusted();
  copied_ = roster.copied();
  if (roster.has_copied_at()) copied_at_ = progress_of(roster.copied_at());
  membership_ = Membership::from(roster.membership());
  highest_ballot_ = roster.highest_ballot();
  for (const pb::Progress& entry : roster.seen()) {
    const MemberId member{entry.member()};
    seen_[member] = progress_of(entry);
    seen_trusted_[member] = trusted_part_of(entry);
    starts_[member].merge(entry);
    salvaged_in_[member] = entry.salvaged_in();
  }
  merge_cutoffs(roster);
  merge_losses(roster);
}

// The survey hears only the peers that are up by then.
bool Roster::is_refuted_by(const pb::Roster& other) const {
  if (!copied_ || !copied_at_) return false;
  const auto own = std::ranges::find(other.seen(), self_.id.value, &pb::Progress::member);
  return own != other.seen().end() && trusted_part_of(*own) > *copied_at_;
}

// A node takes in its own starts too. Once its disk was emptied, it may be the only way by which they reach a peer.
bool Roster::merge_member(const pb::Progress& entry) {
  const MemberId member{entry.member()};
  const Starts::News news = starts_[member].merge(entry, seen_trusted(member));
  bool must_save = news.any || entry.salvaged_in() > salvaged_in_[member];
  salvaged_in_[member] = std::max(salvaged_in_[member], entry.salvaged_in());
  if (member == self_.id) return must_save;

  if (news.fork && forks_.try_emplace(member, *news.fork).second) on_fork(member);
  const auto raise = [&](std::map<MemberId, Progress>& all, Progress ours, Progress theirs) {
    if (theirs <= ours) return;
    must_save |= theirs.epoch > ours.epoch;
    has_unsaved_sequences_ = true;
    all[member] = theirs;
  };
  raise(seen_trusted_, seen_trusted(member), trusted_part_of(entry));
  raise(seen_, seen(member), progress_of(entry));
  return must_save;
}

bool Roster::merge_losses(const pb::Roster& other) {
  bool has_news = other.salvaged_after() > salvaged_after_;
  salvaged_after_ = std::max(salvaged_after_, other.salvaged_after());
  has_news |= eras_.merge(other.eras());
  has_news |= merge_missing(other.missing());
  has_news |= rescues_.merge(other);
  for (const pb::Loss& loss : other.losses()) has_news |= add_loss(wire::gap_in(loss));
  return has_news;
}

bool Roster::merge_missing(const pb::Missing& other) {
  const auto rank = [](const pb::MissingOrder& order) {
    return std::tuple{order.snapshot(), wire::receipt_in(order.receipt()), order.back_in()};
  };
  if (missing_.has_order() && eras_.is_given_up(missing_.order().era())) missing_.clear_order();
  const bool has_later_order = !eras_.is_given_up(other.order().era()) && rank(other.order()) > rank(missing_.order());
  if (has_later_order) *missing_.mutable_order() = other.order();
  Coverage brought_back{missing_.brought_back()};
  const bool has_more_back = !brought_back.covers(Coverage{other.brought_back()});
  if (has_more_back) {
    brought_back.extend(Coverage{other.brought_back()});
    missing_.clear_brought_back();
    brought_back.save(*missing_.mutable_brought_back());
  }
  const bool has_more_read = merge_read_back(other, missing_);
  const bool has_news = has_later_order || has_more_back || has_more_read || other.ahead() > missing_.ahead() ||
                        other.passed_over() > missing_.passed_over() || other.settled() > missing_.settled() ||
                        (other.accepted() && !missing_.accepted()) || other.skipped() > missing_.skipped() ||
                        other.least_target() > missing_.least_target() || other.before_init() > missing_.before_init();
  missing_.set_before_init(std::max(missing_.before_init(), other.before_init()));
  missing_.set_skipped(std::max(missing_.skipped(), other.skipped()));
  missing_.set_least_target(std::max(missing_.least_target(), other.least_target()));
  missing_.set_accepted(missing_.accepted() || other.accepted());
  missing_.set_ahead(std::max(missing_.ahead(), other.ahead()));
  missing_.set_passed_over(std::max(missing_.passed_over(), other.passed_over()));
  missing_.set_settled(std::max(missing_.settled(), other.settled()));
  return has_news;
}

bool Roster::add_loss(const Gap& loss) {
  const bool is_new = losses_.insert(loss).second;
  if (losses_.size() > kMostLosses) losses_.erase(losses_.begin());
  return is_new && losses_.contains(loss);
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
  roster.set_place(opened_.place);
  *roster.mutable_footing() = footing_;
  for (const auto& [member, epoch] : forks_) {
    pb::Progress& fork = *roster.add_forks();
    fork.set_member(member.value);
    fork.set_epoch(epoch);
  }
  return roster.SerializeAsString();
}

void Roster::save() { storage_.put(keys::make(keys::kRoster), serialize()); }

}  // namespace kestrel::store
