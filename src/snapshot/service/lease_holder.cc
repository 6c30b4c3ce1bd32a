#include "snapshot/service/lease_holder.h"

#include <algorithm>
#include <set>

namespace kestrel::snapshot {
namespace {

constexpr Duration kVotersLostAfter = 2 * kLease;

}  // namespace

LeaseHolder::LeaseHolder(net::Loop& loop, net::Router& router, const pb::Voter& self,
                         std::function<std::vector<std::string>()> ingest_urls, pb::Witnessed witnessed,
                         WitnessedOrders orders, VoteDisk* votes, const std::string& machine)
    : ingest_urls_(std::move(ingest_urls)),
      witnessed_(std::move(witnessed)),
      leases_(start_leases(self, true, votes, loop)),
      keeper_(loop, votes, leases_, [this] { renew(); }),
      orders_(std::move(orders)),
      voters_seen_(loop.now()),
      counted_on_(loop.now()),
      scope_(loop) {
  staging_.set_machine(machine);
  scope_.serve(router, kExchangeNotes, [this](const auto& call) {
    call.reply(with_witnessed(leases_.reply_to(call.request(), scope_.now())));
    if (call.request().is_member()) called_[call.request().sender().url()] = scope_.now();
    if (!call.request().wants_grant()) publish();
  });
  scope_.every(kRenewalPeriod, [this] { renew(); });
}

Timetable LeaseHolder::timetable() const {
  const std::lock_guard lock{mutex_};
  return timetable_;
}

pb::Witnessed LeaseHolder::target() const {
  const std::lock_guard lock{mutex_};
  pb::Witnessed target;
  target.set_cluster(target_era_.cluster());
  target.set_snapshot(timetable_.target);
  *target.mutable_era() = target_era_;
  return target;
}

std::vector<std::string> LeaseHolder::calling_members() const {
  const std::lock_guard lock{mutex_};
  return calling_members_;
}

void LeaseHolder::set_staging(pb::Staging staging) {
  scope_.post([this, staging = std::move(staging)]() mutable {
    staging.set_failed(staging_.failed());
    staging_ = std::move(staging);
    renew();
  });
}

void LeaseHolder::set_failed(SnapshotId id) {
  scope_.post([this, id] { staging_.set_failed(id); });
}

void LeaseHolder::set_orders(WitnessedOrders orders) {
  scope_.post([this, orders = std::move(orders)] { orders_ = orders; });
}

void LeaseHolder::resign() {
  scope_.post([this] {
    keeper_.resign();
    renew();
  });
}

void LeaseHolder::resign_when_spared() {
  scope_.post([this] {
    is_leaving_ = true;
    renew();
  });
}

void LeaseHolder::renew() {
  const Instant now = scope_.now();
  const bool needs_query_nodes = leases_.needs_query_nodes(now);
  if (!leases_.is_gone(leases_.self())) counted_on_ = now;
  if (is_leaving_ && !needs_query_nodes) keeper_.resign();
  keeper_.tend();
  has_left_ = now > counted_on_ + kLately;
  if (!has_joined_) try_to_join();
  std::erase_if(replied_, [&](const auto& entry) { return entry.second < now - kLately; });
  std::erase_if(called_, [&](const auto& entry) { return entry.second < now - 2 * kLease; });
  {
    const std::lock_guard lock{mutex_};
    calling_members_.clear();
    for (const auto& [url, when] : called_) {
      if (needs_query_nodes) calling_members_.push_back(url);
    }
  }

  const std::vector<std::string> known = ingest_urls_();
  std::set<std::string> urls{known.begin(), known.end()};
  for (const auto& [id, electorate] : leases_.switches()) {
    for (const pb::VoterGroup* group : groups_of(electorate)) {
      if (group->of_query_nodes() && !needs_query_nodes && has_joined_) continue;
      for (const pb::Voter& voter : group->voters()) urls.insert(voter.url());
    }
  }
  pb::Note note = with_witnessed(leases_.request(now));
  *note.mutable_staging() = staging_;
  for (const std::string& url : urls) ask(url, note);
}

void LeaseHolder::ask(const std::string& url, pb::Note& note) {
  note.set_hears_you(replied_.contains(url));
  const auto hear = [this, url, sent = scope_.now()](const Result<pb::Note>& reply) {
    if (!reply) return;
    replied_[url] = scope_.now();
    if (reply->counts_on_you()) counted_on_ = scope_.now();
    leases_.hear_reply(*reply, sent, scope_.now());
    if (!has_joined_ && names(query_voters(), reply->sender().life())) voters_seen_ = scope_.now();
    publish();
  };
  if (url == leases_.self().url()) return hear(leases_.reply_to(note, scope_.now()));
  scope_.call(url, kExchangeNotes, note, kLease, hear);
}

pb::Note LeaseHolder::with_witnessed(pb::Note note) const {
  if (timetable().current.snapshot < witnessed_.snapshot()) *note.mutable_witnessed() = witnessed_;
  if (orders_.empty()) return note;
  *note.mutable_last_order() = orders_.front();
  note.mutable_earlier_orders()->Add(orders_.begin() + 1, orders_.end());
  return note;
}

void LeaseHolder::publish() {
  const Timetable table = leases_.timetable(scope_.now());
  {
    const std::lock_guard lock{mutex_};
    timetable_ = table;
    target_era_ = leases_.target_era();
  }
  generation_.fetch_add(1, std::memory_order_release);
  if (!has_joined_) try_to_join();
  scope_.cancel(next_slot_);
  if (table.next.snapshot != 0) next_slot_ = scope_.after(table.next.from - scope_.now(), [this] { publish(); });
  on_change_(table);
}

const pb::VoterGroup& LeaseHolder::query_voters() const {
  const auto known = leases_.switches().find(leases_.timetable(scope_.now()).current.snapshot);
  return known == leases_.switches().end() ? pb::VoterGroup::default_instance() : current_group(known->second, true);
}

void LeaseHolder::try_to_join() {
  const pb::VoterGroup& group = query_voters();
  if (group.voters().empty() || std::ranges::any_of(group.voters(), std::bind_front(&Leases::is_gone, &leases_)))
    voters_seen_ = scope_.now();
  has_joined_ = group.voters_size() == kMostQueryVoters || names(group, leases_.self().life()) ||
                scope_.now() > voters_seen_ + kVotersLostAfter;
}

}  // namespace kestrel::snapshot
