#include "snapshot/service/vote_keeper.h"

#include "base/hash.h"

namespace kestrel::snapshot {
namespace {

uint64_t new_life(const pb::Voter& node, const net::Loop& loop) {
  return hash64(node.url(), mix64(loop.now().time_since_epoch().count()) ^ loop.unix_ms()) | 1;
}

Vote found_on(const VoteDisk* disk) { return disk == nullptr ? Vote{} : disk->found(); }

}  // namespace

Leases start_leases(pb::Voter node, bool is_query_node, const VoteDisk* disk, const net::Loop& loop) {
  const Vote found = found_on(disk);
  node.set_life(found.life != 0 ? found.life : new_life(node, loop));
  Leases leases{std::move(node), is_query_node, loop.now()};
  if (found.life != 0) leases.resume(found, loop.now());
  return leases;
}

VoteKeeper::VoteKeeper(net::Loop& loop, VoteDisk* disk, Leases& leases, std::function<void()> on_saved)
    : disk_(disk),
      leases_(leases),
      on_saved_(std::move(on_saved)),
      saved_(found_on(disk)),
      life_(saved_.life),
      scope_(loop) {
  if (is_kept() || leases_.is_query_node()) rebuilt_in_ = saved_.rebuilt_in;
}

void VoteKeeper::tend() {
  if (is_saving_ || (failed_ && scope_.now() < *failed_ + timers::kRenewalPeriod)) return;
  if (life_ == 0 && disk_ != nullptr && rebuilt_in_ && leases_.may_keep_vote() && !is_resigning_) {
    // The first vote to reach the disk will have all that is promised so far.
    life_ = leases_.self().life();
    leases_.promise_up_to(leases_.vote(), scope_.now());
  }
  if (life_ != 0 && leases_.is_gone(leases_.self())) replace_life();
  const Vote vote = wanted();
  if (vote == saved_ && !failed_) {
    if (is_resigning_) leases_.add_left(leases_.self().life(), scope_.now());
    return;
  }
  is_saving_ = true;
  disk_->save(vote, scope_.loop(), scope_.guard([this, vote](bool is_saved) {
    is_saving_ = false;
    failed_ = is_saved ? std::nullopt : std::optional{scope_.now()};
    if (is_saved) note_saved(vote);
  }));
}

Vote VoteKeeper::wanted() const {
  if (life_ == 0) return {};
  Vote vote = leases_.vote();
  vote.life = life_;
  vote.rebuilt_in = *rebuilt_in_;
  return vote;
}

void VoteKeeper::note_saved(const Vote& vote) {
  saved_ = vote;
  if (vote.life != 0 && vote.life != leases_.self().life()) leases_.begin_life(vote.life, scope_.now());
  leases_.promise_up_to(vote.life != 0 ? vote : Leases::kAnyPromise, scope_.now());
  tend();
  on_saved_();
}

void VoteKeeper::note_counted(uint64_t rebuilt_in, bool is_named) {
  if (leases_.is_resuming() && life_ == leases_.self().life()) {
    is_named&& rebuilt_in == rebuilt_in_ ? leases_.end_resuming() : replace_life();
  }
  if (!is_resigning_) rebuilt_in_ = rebuilt_in;
}

void VoteKeeper::replace_life() {
  if (life_ == leases_.self().life()) life_ = new_life(leases_.self(), scope_.loop());
}

void VoteKeeper::resign() {
  is_resigning_ = true;
  life_ = 0;
  tend();
}

}  // namespace kestrel::snapshot
