#include "snapshot/service/switcher.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "snapshot/format.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kSilentAfter = Contacts::kSilentAfter;
constexpr Duration kUnansweredAfter = Contacts::kUnansweredAfter;
// Query nodes drop the last snapshot to stage the next, and pieces of calls may still be on their way under it.
constexpr Duration kAfterSwitch = 100ms;
// Time for two notes from a voter that cannot be dialed, each of which shows that it has heard a reply since.
constexpr Duration kRollCall = kLately + 2 * kRenewalPeriod;
constexpr Duration kVotersGivenUpAfter = 10s;
constexpr Duration kStalledAfter = 20s;
constexpr Duration kBetweenHurries = 1s;
// With no query node to take their place, the voters are retired after so long. New nodes then have less to wait.
constexpr Duration kRetiredAfter = 5s;
// The promise for a loss of every query node. It takes a manifest to retire them, and another to forget them.
static_assert(kUnansweredAfter + kRetiredAfter + at_most(kSeat) + 2 * timers::kSnapshotPeriod +
                  timers::kSpreadAllowance <=
              90s);

std::set<std::string> urls_in(const pb::Electorate& electorate) {
  std::set<std::string> urls;
  for (const pb::VoterGroup* group : groups_of(electorate)) {
    for (const pb::Voter& voter : group->voters()) urls.insert(voter.url());
  }
  return urls;
}

bool counts_on_a_query_node(const pb::Electorate& electorate) {
  const auto may_run = [&](const pb::Voter& voter) { return counts_on(electorate, voter.life()); };
  return std::ranges::any_of(groups_of(electorate), [&](const pb::VoterGroup* group) {
    return group->of_query_nodes() && std::ranges::any_of(group->voters(), may_run);
  });
}

tl::unexpected<Error> out_of_touch() {
  return tl::unexpected{Error{Code::kUnavailable, "this ingest node cannot tell who the voters are", 500ms}};
}

}  // namespace

Switcher::Switcher(net::Loop& loop, net::Router& router, const pb::Voter& self, const cluster::ViewSource& views,
                   Hooks hooks, VoteDisk* votes)
    : views_(views),
      hooks_(std::move(hooks)),
      started_(loop.now()),
      leases_(start_leases(self, false, votes, loop)),
      keeper_(loop, votes, leases_,
              [this] {
                contacts_.set_self(leases_.self());
                if (leases_.newest() != 0) send_notes(urls_in(leases_.switches().rbegin()->second));
              }),
      contacts_(leases_.self(), started_),
      wait_(started_),
      progressed_(started_),
      scope_(loop) {
  scope_.serve(router, kExchangeNotes, [this](const auto& call) {
    const pb::Note& note = call.request();
    // If the store has only just opened, this is 0, and what the note names may be passed over.
    const uint64_t cluster = hooks_.cluster();
    tell_store_of(note);
    contacts_.hear_request(note, scope_.now());
    if (note.has_staging()) {
      hooks_.hear_witness(note, cluster);
      query_nodes_.hear(note, scope_.now());
      query_node_heard_ = scope_.now();
    }
    wait_.hear(note, scope_.now());
    ask_store();
    pb::Note reply = leases_.reply_to(note, scope_.now());
    wait_.write(reply, scope_.now());
    const SnapshotPtr newest = hooks_.committed(0);
    reply.set_counts_on_you(newest && counts_on(newest->manifest.electorate(), note.sender().life()));
    // Rounded up, so that passing it back and forth never makes it younger.
    if (is_a_query_node_up()) reply.set_query_node_heard_ms(to_ms(scope_.now() - query_node_heard_) + 1);
    call.reply(reply);
    after_hearing();
  });
  scope_.serve(router, kForgetVoters, [this](const auto& call) { call.reply(forget_voters(call.request())); });
  scope_.serve(router, kHandOver, [this](const auto& call) { call.reply(hand_over(call.request())); });
  scope_.every(kTick, [this] { tick(); });
  scope_.every(kRenewalPeriod, [this] { look_around(); });
}

Switcher::Status Switcher::status() const {
  const std::lock_guard lock{mutex_};
  return status_;
}

void Switcher::resign() {
  scope_.post([this] {
    const bool stays = std::ranges::count(hooks_.members(), leases_.self().url()) > 0 && !hooks_.is_changing_members();
    // With no query voter, members can be replaced with no switch. The next one would then wait for this life.
    const SnapshotPtr newest = hooks_.committed(0);
    const bool is_needed = !newest || counts_on_a_query_node(newest->manifest.electorate());
    if (stays && is_needed && keeper_.is_kept()) return;
    has_resigned_ = true;
    keeper_.resign();
    look_around();
  });
}

void Switcher::ask_store() {
  // In this order, a node that was a member in an earlier epoch does not seem to be one in the next.
  Epochs epochs = hooks_.epochs();
  leases_.set_member(hooks_.is_member(), std::move(epochs), scope_.now());
  const SnapshotId missing = hooks_.missing();
  const bool may_switch = missing == 0 && hooks_.is_member() && !keeper_.is_failing();
  leases_.set_least_target(may_switch ? hooks_.least_target() : UINT64_MAX);
  leases_.set_store_stopped(missing, scope_.now());
  if (missing != 0 && !leases_.may_keep_vote()) held_back_until_ = scope_.now() + kNewsSpreadIn;
  const SnapshotPtr newest = hooks_.committed(0);
  if (newest && hooks_.is_up_to_date())
    keeper_.note_counted(hooks_.rebuilt_in(), counts_on(newest->manifest.electorate(), leases_.self().life()));
  keeper_.tend();
}

void Switcher::tick() {
  ask_store();
  if (scope_.now() < started_ + Contacts::kListenFirst) return;
  const Timetable table = leases_.timetable(scope_.now());
  choose_target(table);
  await_staging();
  update_status();
  // So that the ingest nodes' receipts agree.
  if (const Instant now = scope_.now(); table.next.from < now + kTick) {
    scope_.after(table.next.from - now, [this] { update_status(); });
  }
}

void Switcher::choose_target(const Timetable& table) {
  const Instant now = scope_.now();
  SnapshotId target = table.target;
  const bool is_served = table.current.snapshot == target && (target == 0 || now > table.current.from + kAfterSwitch);
  const SnapshotPtr newest = hooks_.committed(0);
  const SnapshotPtr aimed_at = committed(target);
  const bool awaits_expired_voters = newest && aimed_at && !can_switch_to(*aimed_at, now - kUnansweredAfter) &&
                                     can_switch_to(*newest, now - kUnansweredAfter);
  const bool is_void = target > leases_.newest() && target < hooks_.least_target();
  const bool gives_up = is_void || awaits_expired_voters || (target == wait_.target() && wait_.is_in_vain(now));
  // After a full stop, the newest on one node's disk may be older than the last that was in service.
  if (newest && newest->id() > foreign_ && !query_nodes_.empty() && (is_served || gives_up) &&
      hooks_.is_whole(newest->id()) && hooks_.is_up_to_date()) {
    target = std::max(target, newest->id());
    leases_.raise_target(newest->id(), newest->manifest.provenance().era());
  }
  if (target != wait_.target()) roll_call_.reset();
  wait_.aim_at(target, now);
  if (const SnapshotPtr known = committed(target)) targets_.emplace(target, known);
  std::erase_if(targets_,
                [&](const auto& entry) { return entry.first != target && !leases_.switches().contains(entry.first); });
}

void Switcher::await_staging() {
  const Instant now = scope_.now();
  if (wait_.target() <= leases_.newest()) return roll_call_.reset();
  if (roll_call_ && now < *roll_call_ + kRollCall) return;
  const SnapshotPtr target = committed(wait_.target());
  wait_.observe(target ? query_nodes_.spread_of(*target, *views_.view()) : Spread::kNowhere, query_nodes_, now);
  if (!wait_.is_over(now)) return roll_call_.reset();
  roll_call_ = now;
  send_notes(urls_in(target->manifest.electorate()));
  after_hearing();
}

// A switch cannot be undone, and ends the old leases. So it begins only when enough voters have just answered.
void Switcher::begin_if_enough_answer() {
  if (!roll_call_ || !hooks_.is_whole(wait_.target())) return;
  const Snapshot& target = *targets_.at(wait_.target());
  if (!can_switch_to(target, *roll_call_) || !do_members_allow(target.id(), *roll_call_)) return;
  if (scope_.now() < held_back_until_ || keeper_.is_failing()) return;
  pb::Switch to;
  to.set_snapshot(wait_.target());
  *to.mutable_electorate() = target.manifest.electorate();
  *to.mutable_era() = target.manifest.provenance().era();
  leases_.begin(to, scope_.now());
  roll_call_.reset();
}

void Switcher::send_notes(const std::set<std::string>& urls) {
  const Instant sent = scope_.now();
  pb::Note note = leases_.request(sent);
  wait_.write(note, sent);
  for (const std::string& url : urls) {
    if (url == leases_.self().url()) continue;
    scope_.call(url, kExchangeNotes, note, kLease,
                [this, sent, url, target = note.target()](const Result<pb::Note>& reply) {
                  if (!reply) return;
                  if (target >= reply->least_target()) {
                    auto& latest = allowed_.try_emplace(url, sent, target).first->second;
                    latest = std::max(latest, {sent, target});
                  }
                  tell_store_of(*reply);
                  contacts_.hear_reply(*reply, sent, scope_.now());
                  if (reply->has_query_node_heard_ms()) {
                    query_node_heard_ =
                        std::max(query_node_heard_, sent - std::chrono::milliseconds{reply->query_node_heard_ms()});
                  }
                  wait_.hear(*reply, scope_.now());
                  leases_.hear_reply(*reply, sent, scope_.now());
                  after_hearing();
                });
  }
}

void Switcher::tell_store_of(const pb::Note& note) {
  if (note.store_stopped_for() != 0) held_back_until_ = scope_.now() + kNewsSpreadIn;
  hooks_.hear_of(note.target(), note.target_era());
  hooks_.hear_of(note.newest().snapshot(), note.newest().era());
  const uint64_t cluster = hooks_.cluster();
  if (note.has_last_order() && note.last_order().cluster() == cluster) hooks_.hear_of_order(note.last_order());
  for (const pb::StoredOrder& order : note.earlier_orders()) {
    if (order.cluster() == cluster) hooks_.hear_of_order(order);
  }
  if (note.witnessed().cluster() != cluster) {
    foreign_ = std::max(foreign_, note.witnessed().snapshot());
    return;
  }
  hooks_.hear_of(note.witnessed().snapshot(), note.witnessed().era());
  leases_.note_witnessed(note.sender().url(), note.witnessed().snapshot());
}

// Voters that hear of a switch together end their grants together, which keeps the doubt about its instant short.
void Switcher::after_hearing() {
  begin_if_enough_answer();
  keeper_.tend();
  const std::pair news{leases_.newest(), leases_.awaits_query_nodes()};
  if (news <= told_) return;
  told_ = news;
  send_notes(urls_in(leases_.switches().rbegin()->second));
}

void Switcher::look_around() {
  const Instant now = scope_.now();
  query_nodes_.forget_silent(now - kSilentAfter);
  contacts_.forget_old(now);
  std::erase_if(allowed_, [&](const auto& entry) { return entry.second.first < now - kSilentAfter; });
  if (const SnapshotPtr newest = hooks_.committed(0)) {
    leases_.note_committed(newest->manifest.electorate(), now);
    if (query_nodes_.empty()) note_superseded(newest->manifest.electorate());
  }
  leases_.miss(silent_voters(), now);
  without_candidates_ = wanted_query_nodes({}).voters().empty() ? without_candidates_ + kRenewalPeriod : 0s;

  const std::vector<std::string> members = hooks_.members();
  std::set<std::string> urls{members.begin(), members.end()};
  std::vector<pb::VoterGroup> groups = known_groups();
  // Manifests forget these once their seats have expired.
  for (const auto& [id, electorate] : leases_.switches()) {
    std::ranges::copy_if(electorate.current(), std::back_inserter(groups), &pb::VoterGroup::of_query_nodes);
  }
  for (const pb::VoterGroup& group : groups) {
    // If a whole group is silent, its nodes may know only ingest nodes that have since been replaced.
    if (group.of_query_nodes() && !leases_.awaits_query_nodes() && can_stop(group, now - kUnansweredAfter)) continue;
    for (const pb::Voter& voter : group.voters()) urls.insert(voter.url());
  }
  send_notes(urls);
  hurry_if_out_of_date();
}

// A member speaks for earlier lives at its URL, as their grants make no lease any more (held_grants.h). With no query
// node, no switch ends their groups. So that must be on record before it is removed, or they would be awaited for ever.
void Switcher::note_superseded(const pb::Electorate& electorate) {
  const pb::VoterGroup& members = current_group(electorate, false);
  for (const pb::VoterGroup& group : electorate.former()) {
    for (const pb::Voter& voter : group.voters()) {
      if (group.of_query_nodes() || !is_silent(voter) || names(members, voter.life())) continue;
      const pb::Voter* successor = contacts_.voter_at(voter.url());
      if (successor == nullptr || (successor->life() == leases_.self().life() && !leases_.is_member())) continue;
      if (names(members, successor->life()) && contacts_.answered_for(voter) >= scope_.now() - kSilentAfter)
        leases_.add_gone(voter.life(), scope_.now());
    }
  }
}

// With no query node, no lease is needed, and all that matters is that no farewell is lost.
void Switcher::hurry_if_out_of_date() {
  const SnapshotPtr newest = hooks_.committed(0);
  if (!newest || scope_.now() < next_hurry_) return;
  const pb::Electorate& named = newest->manifest.electorate();
  const pb::Electorate wanted = next_electorate(newest->manifest, newest->id() + 1);
  const bool has_same_groups = std::ranges::equal(named.current(), wanted.current(), has_same_voters) &&
                               named.former_size() == wanted.former_size();
  if (std::ranges::equal(named.gone(), wanted.gone()) && (has_same_groups || query_nodes_.empty())) return;
  next_hurry_ = scope_.now() + kBetweenHurries;
  hooks_.hurry();
}

SnapshotPtr Switcher::committed(SnapshotId id) const {
  const auto kept = targets_.find(id);
  return id == 0 ? nullptr : kept != targets_.end() ? kept->second : hooks_.committed(id);
}

std::vector<pb::VoterGroup> Switcher::known_groups() const {
  pb::Electorate all;
  const SnapshotId in_service = leases_.timetable(scope_.now()).current.snapshot;
  for (const auto& [id, electorate] : leases_.switches()) {
    if (id > in_service) succeed(all, electorate, id);
  }
  const SnapshotPtr target = wait_.target() > leases_.newest() ? committed(wait_.target()) : nullptr;
  for (const SnapshotPtr& snapshot : {target, hooks_.committed(0)}) {
    if (snapshot) succeed(all, snapshot->manifest.electorate(), snapshot->id());
  }
  return {all.former().begin(), all.former().end()};
}

std::vector<pb::Voter> Switcher::silent_voters() const {
  std::vector<pb::Voter> silent;
  for (const pb::VoterGroup& group : known_groups()) {
    for (const pb::Voter& voter : group.voters()) {
      if (is_silent(voter) && std::ranges::count(silent, voter.life(), &pb::Voter::life) == 0) silent.push_back(voter);
    }
  }
  return silent;
}

bool Switcher::can_stop(const pb::VoterGroup& group, Instant since) const {
  const InstantOf stops = [&](const pb::Voter& voter) {
    return will_stop(voter, group, since) ? Instant::min() : Instant::max();
  };
  return deciding_instant(group, stops) == Instant::min();
}

bool Switcher::do_members_allow(SnapshotId target, Instant since) const {
  const std::vector<std::string> members = hooks_.members();
  const size_t allowing = std::ranges::count_if(members, [&](const std::string& url) {
    const auto said = allowed_.find(url);
    return url == leases_.self().url() ||
           (said != allowed_.end() && said->second.first >= since && said->second.second == target);
  });
  return target >= hooks_.least_target() && 2 * allowing > members.size();
}

bool Switcher::can_switch_to(const Snapshot& snapshot, Instant since) const {
  return std::ranges::all_of(groups_of(snapshot.manifest.electorate()),
                             [&](const pb::VoterGroup* group) { return can_stop(*group, since); });
}

bool Switcher::will_stop(const pb::Voter& voter, const pb::VoterGroup& group, Instant since) const {
  return voter.life() == 0 || leases_.is_gone(voter) ||
         (group.of_query_nodes() ? contacts_.answered(voter) : contacts_.answered_for(voter)) >= since;
}

// New query voters are seated only by a leader that can stop all earlier ones. Otherwise leaders that each reach other
// query nodes could seat those in turn, so that no group expires and no node can stop them all.
pb::Electorate Switcher::next_electorate(const pb::Manifest& manifest, SnapshotId id) const {
  const pb::VoterGroup& seated = current_group(manifest.electorate(), true);
  const pb::VoterGroup wanted = wanted_query_nodes(manifest.electorate());
  const bool is_too_soon =
      wanted.voters().empty() ? without_candidates_ < kRetiredAfter : scope_.now() < started_ + Contacts::kListenFirst;
  if (is_too_soon || has_same_voters(wanted, seated)) return electorate_with(seated, manifest, id);
  pb::Electorate next = electorate_with(wanted, manifest, id);
  const bool awaits_seats = std::ranges::any_of(next.former(), [this](const pb::VoterGroup& group) {
    return group.of_query_nodes() && !can_stop(group, scope_.now() - kUnansweredAfter);
  });
  return awaits_seats ? electorate_with({}, manifest, id) : next;
}

pb::Electorate Switcher::electorate_with(const pb::VoterGroup& query_nodes, const pb::Manifest& manifest,
                                         SnapshotId id) const {
  pb::Electorate electorate = manifest.electorate();
  std::vector groups{wanted_ingest_nodes(electorate), query_nodes};
  std::erase_if(groups, [](const pb::VoterGroup& group) { return group.voters().empty(); });
  renew(electorate, groups,
        {id, level_of(manifest), leases_.timetable(scope_.now()).current.snapshot, leases_.sitting()});
  forget_former(electorate, [&](const auto& group) { return leases_.is_spent(group, electorate, scope_.now()); });
  record_gone(electorate, std::bind_front(&Leases::is_gone, &leases_), std::bind_front(&Leases::has_left, &leases_));
  return electorate;
}

pb::VoterGroup Switcher::wanted_ingest_nodes(const pb::Electorate& before) const {
  return VoterChoice{*views_.view(), query_nodes_, contacts_, leases_, scope_.now()}.of_ingest_nodes(before,
                                                                                                     hooks_.members());
}

pb::VoterGroup Switcher::wanted_query_nodes(const pb::Electorate& before) const {
  return VoterChoice{*views_.view(), query_nodes_, contacts_, leases_, scope_.now()}.of_query_nodes(before);
}

Result<pb::ForgetVotersResponse> Switcher::forget_voters(const pb::ForgetVotersRequest& request) {
  const SnapshotPtr newest = hooks_.committed(0);
  if (!newest || !hooks_.is_member() || scope_.now() < started_ + kSilentAfter) return out_of_touch();
  const std::vector<std::string> members = hooks_.members();
  const Instant since = scope_.now() - kUnansweredAfter;
  pb::ForgetVotersResponse response;
  for (const pb::VoterGroup& group : known_groups()) {
    const bool is_stuck = group.sitting() == 0 && !can_stop(group, since);
    for (const pb::Voter& voter : group.voters()) {
      const bool was_removed = !group.of_query_nodes() && std::ranges::count(members, voter.url()) == 0;
      const bool is_given_up = request.after_salvage() && was_removed && voter.life() != 0;
      if (is_silent(voter) && (request.after_salvage() ? is_given_up : is_stuck && !will_stop(voter, group, since)))
        leases_.add_left(voter.life(), scope_.now());
      // One that has only just stopped is not silent yet, so the caller must ask again.
      const bool is_meant = is_given_up || (is_silent(voter) && leases_.has_left(voter));
      if (is_meant && counts_on(newest->manifest.electorate(), voter.life())) response.add_unsaved(voter.name());
    }
  }
  return response;
}

Result<pb::HandOverResponse> Switcher::hand_over(const pb::HandOverRequest& request) const {
  const SnapshotPtr newest = hooks_.committed(0);
  if (!newest || !hooks_.is_member()) return out_of_touch();
  const pb::Electorate& electorate = newest->manifest.electorate();
  pb::HandOverResponse response;
  const std::set<std::string> members{request.members().begin(), request.members().end()};
  response.set_can_switch(!query_nodes_.empty() || counts_on_a_query_node(electorate));
  for (const pb::VoterGroup* group : groups_of(electorate)) {
    if (group->of_query_nodes()) continue;
    std::set<std::string> urls;
    for (const pb::Voter& voter : group->voters()) urls.insert(voter.url());
    if (urls != members) response.set_needs_old_members(true);
  }
  return response;
}

// It outlasts `sure_until`, so a node that is cut off from all is unsure before it could take that for a stall.
bool Switcher::is_a_query_node_up() const { return query_node_heard_ >= scope_.now() - kUnansweredAfter; }

void Switcher::update_status() {
  const Instant now = scope_.now();
  const Timetable table = leases_.timetable(now);
  const SnapshotId id = table.current.snapshot;
  const SnapshotPtr newest = hooks_.committed(0);
  if (id != 0) progressed_ = std::max(progressed_, table.current.from);
  const bool is_served = is_a_query_node_up();
  if (!newest || newest->id() <= id || !is_served) progressed_ = now;

  Status next = status();
  if (id != 0 && (!last_served_ || last_served_->id() != id)) last_served_ = committed(id);
  next.in_service = is_served ? last_served_ : nullptr;
  next.in_use = last_served_ ? std::optional{last_served_} : std::nullopt;
  if (is_unused(id)) next.in_use = nullptr;
  next.last_in_service = id;
  // A node that is cut off misses voters that are well, and must not tell an operator that they are lost.
  const bool is_late = now > progressed_ + kVotersGivenUpAfter && hooks_.is_member() && !query_nodes_.empty();
  next.problem = is_late ? describe_lost_voters() : "";
  if (next.problem.empty() && now > progressed_ + kStalledAfter) {
    next.problem = "answers are getting older, because some region's replicas have not staged a newer snapshot";
  }
  next.is_stalled = !is_served || !next.problem.empty();
  // The others may take the query nodes for gone a little sooner, and learn of a stall's end a little later.
  if (next.is_stalled || query_node_heard_ < now - kSilentAfter) last_stalled_ = now;
  if (last_stalled_ >= now - kLease) next.given_in_stall = newest;
  if (next.in_service && next.given_in_stall && next.given_in_stall->id() <= id) next.given_in_stall = nullptr;
  if (leases_.is_gone(leases_.self()) && !has_resigned_) {
    next.problem = "an operator said that it had stopped, so it gives no leases until it is restarted";
  }
  // A switch takes a lease, and most of the runs that vote on the snapshot in service hear of it as it begins.
  const bool moves_on = next.in_service && !next.is_stalled;
  const pb::VoterGroup witnesses =
      moves_on ? current_group(next.in_service->manifest.electorate(), false) : wanted_ingest_nodes({});
  // Notes tell only of the newest switch, so a node that was out of touch may have missed the one before.
  const bool may_have_missed_one = now >= next.sure_until && leases_.newest() > id && !next.is_stalled;
  const bool is_behind = may_have_missed_one || (newest ? newest->id() : 0) < id || witnesses.voters().empty();
  next.sure_until = is_behind || !hooks_.is_member()
                        ? Instant::min()
                        : (moves_on ? majority_informed(witnesses) : majority_answered(witnesses)) + kLease;
  next.switching_to = table.switching_to;
  next.target = table.target;
  next.coming.clear();
  for (const auto& [target, snapshot] : targets_) {
    if (target > id) next.coming.push_back(snapshot);
  }
  next.foreign = foreign_;
  next.unswitched_until = table.switching_to > id ? std::min(next.unswitched_until, next.sure_until) : next.sure_until;
  const std::lock_guard lock{mutex_};
  status_ = std::move(next);
}

// Silence is no proof: a query node may be answering beyond a cut.
bool Switcher::is_unused(SnapshotId id) const {
  std::vector<pb::VoterGroup> groups = known_groups();
  std::erase_if(groups, [](const pb::VoterGroup& group) { return !group.of_query_nodes(); });
  if (id == 0) {
    // Those that answer would have told of a snapshot.
    const Instant since = scope_.now() - kUnansweredAfter;
    return std::ranges::all_of(groups, [&](const pb::VoterGroup& group) { return can_stop(group, since); });
  }
  const auto is_gone = [this](const pb::VoterGroup& group) {
    return std::ranges::all_of(group.voters(), std::bind_front(&Leases::is_gone, &leases_));
  };
  return query_nodes_.empty() && hooks_.committed(0) && std::ranges::all_of(groups, is_gone);
}

Instant Switcher::majority_answered(const pb::VoterGroup& ingest_nodes) const {
  const InstantOf answered = [this](const pb::Voter& voter) { return contacts_.answered(voter); };
  return std::min(scope_.now(), deciding_instant(ingest_nodes, answered));
}

Instant Switcher::majority_informed(const pb::VoterGroup& ingest_nodes) const {
  const InstantOf informed = [this](const pb::Voter& voter) {
    const bool is_self = voter.life() == leases_.self().life();
    return is_self && leases_.may_have_forgotten() ? Instant::min() : contacts_.informed(voter);
  };
  return std::min(scope_.now(), deciding_instant(ingest_nodes, informed));
}

std::string Switcher::describe_lost_voters() const {
  std::set<std::string> expiring;
  std::set<std::string> lasting;
  const Instant since = scope_.now() - kUnansweredAfter;
  // A switch that is stuck is given up for the newest snapshot.
  if (const SnapshotPtr newest = hooks_.committed(0); newest && can_switch_to(*newest, since)) return "";
  for (const pb::VoterGroup& group : known_groups()) {
    if (can_stop(group, since)) continue;
    for (const pb::Voter& voter : group.voters()) {
      if (!will_stop(voter, group, since)) (group.sitting() != 0 ? expiring : lasting).insert(voter.name());
    }
  }
  if (!lasting.empty()) {
    return fmt::format(
        "answers are getting older, because voters whose seats never expire do not answer ({}). Mend the cut, start "
        "them on their old data folders, or if they have stopped for good, run `kestrel members forget`",
        fmt::join(lasting, ", "));
  }
  if (expiring.empty()) return "";
  return fmt::format("answers are getting older until the seats of silent voters expire ({}), which takes {} s",
                     fmt::join(expiring, ", "), to_seconds(kSeat));
}

}  // namespace kestrel::snapshot
