#include "snapshot/service/switcher.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace kestrel::snapshot {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kSilentAfter = kLease;
// After a start, until every node that is up has sent a note.
constexpr Duration kListenFirst = 2 * kRenewalPeriod;
// Query nodes drop the last snapshot to stage the next, and pieces of calls may still be on their way under it.
constexpr Duration kAfterSwitch = 100ms;
// A target is given up for a newer snapshot after this long. The time doubles while query nodes are too slow for it.
constexpr Duration kLeastPatience = 10s;
constexpr Duration kMostPatience = 80s;
constexpr Duration kStalledAfter = 20s;
constexpr Duration kBetweenHurries = 1s;

// How long the rest are waited for once a snapshot has spread so far. No region that has a replica is left without it.
constexpr std::pair<Spread, Duration> kWaits[] = {
    {Spread::kAllReplicas, 0s}, {Spread::kMostReplicas, 1s}, {Spread::kOneReplica, 4s}, {Spread::kWhereServed, 6s}};

std::set<std::string> urls_in(const pb::Electorate& electorate) {
  std::set<std::string> urls;
  for (const pb::VoterGroup* group : groups_of(electorate)) {
    for (const pb::Voter& voter : group->voters()) urls.insert(voter.url());
  }
  return urls;
}

pb::VoterGroup current_group(const pb::Electorate& electorate, bool of_query_nodes) {
  const auto found = std::ranges::find(electorate.current(), of_query_nodes, &pb::VoterGroup::of_query_nodes);
  return found == electorate.current().end() ? pb::VoterGroup{} : *found;
}

}  // namespace

Switcher::Switcher(net::Loop& loop, net::Router& router, const pb::Voter& self, const cluster::ViewSource& views,
                   Hooks hooks)
    : views_(views),
      hooks_(std::move(hooks)),
      started_(loop.now()),
      leases_(new_life(self, loop), false, started_),
      patience_(kLeastPatience),
      progressed_(started_),
      scope_(loop) {
  peers_[self.url()] = {leases_.self(), Instant::max()};
  scope_.serve(router, kExchangeNotes, [this](const auto& call) {
    const pb::Note& note = call.request();
    if (note.has_staging()) query_nodes_.hear(note, scope_.now());
    call.reply(leases_.reply_to(note, scope_.now()));
    after_hearing();
  });
  scope_.every(kTick, [this] { tick(); });
  scope_.every(kRenewalPeriod, [this] { look_around(); });
}

Switcher::Status Switcher::status() const {
  const std::lock_guard lock{mutex_};
  return status_;
}

void Switcher::tick() {
  if (scope_.now() < started_ + kListenFirst) return;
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
  if (table.target != wait_.target) wait_ = {table.target, now};
  const SnapshotPtr newest = hooks_.committed(0);
  if (!newest || newest->id() <= table.target || query_nodes_.empty()) return;
  if (table.current.snapshot == table.target && (table.target == 0 || now > table.current.from + kAfterSwitch)) {
    patience_ = std::max(kLeastPatience, patience_ * 9 / 10);
  } else if (now > wait_.since + patience_) {
    if (!wait_.reached.contains(Spread::kOneReplica)) patience_ = std::min(kMostPatience, 2 * patience_);
  } else {
    return;
  }
  leases_.raise_target(newest->id());
  wait_ = {newest->id(), now};
}

void Switcher::await_staging() {
  const Instant now = scope_.now();
  const SnapshotPtr target = wait_.target > leases_.newest() ? hooks_.committed(wait_.target) : nullptr;
  if (!target || (wait_.roll_call && now < *wait_.roll_call + kLease / 2)) return;
  const Spread spread = query_nodes_.spread_of(*target, *views_.view());
  wait_.roll_call.reset();
  for (const auto& [needed, wait] : kWaits) {
    if (spread >= needed && now >= wait_.reached.try_emplace(needed, now).first->second + wait) wait_.roll_call = now;
  }
  if (!wait_.roll_call) return;
  send_notes(urls_in(target->manifest.electorate()));
  after_hearing();
}

// A switch cannot be undone, and ends the old leases. So it begins only when enough voters have just answered.
void Switcher::begin_if_all_answer() {
  const SnapshotPtr target = wait_.roll_call ? hooks_.committed(wait_.target) : nullptr;
  if (!target) return;
  const InstantOf answered = [this](const pb::Voter& voter) {
    const auto peer = peers_.find(voter.url());
    const bool did = leases_.is_gone(voter) || (peer != peers_.end() && peer->second.asked >= *wait_.roll_call);
    return did ? Instant::min() : Instant::max();
  };
  const auto has_answered = [&](const pb::VoterGroup* group) { return median_of(*group, answered) == Instant::min(); };
  if (!std::ranges::all_of(groups_of(target->manifest.electorate()), has_answered)) return;
  pb::Switch to;
  to.set_snapshot(target->id());
  *to.mutable_electorate() = target->manifest.electorate();
  leases_.begin(to, scope_.now());
  wait_.roll_call.reset();
}

void Switcher::send_notes(const std::set<std::string>& urls) {
  const Instant sent = scope_.now();
  const pb::Note note = leases_.request(sent);
  for (const std::string& url : urls) {
    if (url == leases_.self().url()) continue;
    scope_.call(url, kExchangeNotes, note, kLease, [this, url, sent](const Result<pb::Note>& reply) {
      if (!reply) return;
      if (Peer& peer = peers_[url]; sent >= peer.asked) peer = {reply->sender(), sent};
      leases_.hear_reply(*reply, sent, scope_.now());
      after_hearing();
    });
  }
}

// Voters that hear of a switch together end their grants together, which keeps the doubt about its instant short.
void Switcher::after_hearing() {
  begin_if_all_answer();
  const std::pair news{leases_.newest(), leases_.awaits_query_nodes()};
  if (news <= told_) return;
  told_ = news;
  send_notes(urls_in(leases_.switches().rbegin()->second));
}

void Switcher::look_around() {
  const Instant now = scope_.now();
  query_nodes_.forget_silent(now - kSilentAfter);
  find_gone();
  const std::vector<std::string> members = hooks_.members();
  std::set<std::string> urls{members.begin(), members.end()};
  if (leases_.awaits_query_nodes()) urls.merge(urls_in(leases_.switches().rbegin()->second));
  send_notes(urls);

  const SnapshotPtr newest = hooks_.committed(0);
  if (!newest || query_nodes_.empty() || now < next_hurry_) return;
  const pb::Electorate& named = newest->manifest.electorate();
  if (std::ranges::equal(named.current(), wanted_groups(named), has_same_voters)) return;
  next_hurry_ = now + kBetweenHurries;
  hooks_.hurry();
}

bool Switcher::is_silent(const std::string& url) const {
  const auto peer = peers_.find(url);
  return !query_nodes_.hears(url) && (peer == peers_.end() || peer->second.asked < scope_.now() - kSilentAfter);
}

// Silence alone proves nothing: the voter may be giving grants beyond a cut. An operator's word does.
void Switcher::find_gone() {
  const cluster::ViewPtr view = views_.view();
  const std::vector<std::string> members = hooks_.members();
  const auto was_removed = [&](const pb::VoterGroup& group, const pb::Voter& voter) {
    return group.of_query_nodes() ? std::ranges::count(view->layout().drained(), voter.name()) > 0
                                  : !members.empty() && std::ranges::count(members, voter.url()) == 0;
  };
  std::map<uint64_t, Instant> gone;
  const auto look_among = [&](const pb::Electorate& electorate) {
    for (const pb::VoterGroup* group : groups_of(electorate)) {
      for (const pb::Voter& voter : group->voters()) {
        if (!is_silent(voter.url()) || !(was_removed(*group, voter) || has_ended(voter, leases_.self()))) continue;
        gone.emplace(voter.life(), gone_.contains(voter.life()) ? gone_.at(voter.life()) : scope_.now());
      }
    }
  };
  if (scope_.now() < started_ + kListenFirst) return;
  for (const auto& [id, electorate] : leases_.switches()) look_among(electorate);
  if (const SnapshotPtr target = hooks_.committed(wait_.target)) look_among(target->manifest.electorate());
  gone_ = gone;
  leases_.set_gone(std::move(gone), scope_.now());
}

std::vector<pb::VoterGroup> Switcher::wanted_groups(const pb::Electorate& before) const {
  const pb::VoterGroup ingest_before = current_group(before, false);
  pb::VoterGroup ingest;
  for (const std::string& url : hooks_.members()) {
    const auto named = std::ranges::find(ingest_before.voters(), url, &pb::Voter::url);
    pb::Voter& voter = *ingest.add_voters();
    if (named != ingest_before.voters().end()) voter = *named;
    if (peers_.contains(url) && (!is_silent(url) || voter.life() == 0)) voter = peers_.at(url).voter;
    voter.set_url(url);
  }
  const pb::VoterGroup query_before = current_group(before, true);
  const pb::VoterGroup query = query_nodes_.choose_voters(query_before, *views_.view());
  const bool knows_query_nodes = !query.voters().empty() && scope_.now() >= started_ + kListenFirst;
  std::vector groups{ingest.voters().empty() ? ingest_before : ingest, knows_query_nodes ? query : query_before};
  std::erase_if(groups, [](const pb::VoterGroup& group) { return group.voters().empty(); });
  return groups;
}

void Switcher::enrol(pb::Manifest& manifest) const {
  pb::Electorate& electorate = *manifest.mutable_electorate();
  renew(electorate, wanted_groups(electorate), manifest.id(), leases_.timetable(scope_.now()).current.snapshot);
}

void Switcher::update_status() {
  const Instant now = scope_.now();
  const Timetable table = leases_.timetable(now);
  const SnapshotId id = table.current.snapshot;
  const SnapshotPtr newest = hooks_.committed(0);
  if (id != 0) progressed_ = std::max(progressed_, table.current.from);
  if (!newest || newest->id() <= id || query_nodes_.empty()) progressed_ = now;

  Status next = status();
  if (id != 0 && (!next.in_service || next.in_service->id() != id)) next.in_service = hooks_.committed(id);
  if (query_nodes_.empty()) next.in_service = nullptr;
  const bool is_late = newest && now > progressed_ + kLeastPatience;
  next.lost_voters = is_late ? lost_majority(newest->manifest.electorate()) : std::vector<std::string>{};
  next.problem.clear();
  if (!next.lost_voters.empty()) {
    next.problem = fmt::format(
        "answers are getting older, because most query nodes are silent: {}. Start them, or if they have stopped for "
        "good, run `kestrel drain` for each",
        fmt::join(next.lost_voters, ", "));
  } else if (now > progressed_ + kStalledAfter) {
    next.problem = "answers are getting older, because some region's replicas have not staged a newer snapshot";
  }
  next.is_stalled = query_nodes_.empty() || !next.problem.empty();
  const std::lock_guard lock{mutex_};
  status_ = std::move(next);
}

std::vector<std::string> Switcher::lost_majority(const pb::Electorate& electorate) const {
  for (const pb::VoterGroup* group : groups_of(electorate)) {
    std::vector<std::string> lost;
    for (const pb::Voter& voter : group->voters()) {
      if (is_silent(voter.url()) && !leases_.is_gone(voter)) lost.push_back(voter.name());
    }
    if (group->of_query_nodes() && 2 * std::ssize(lost) > group->voters_size()) return lost;
  }
  return {};
}

}  // namespace kestrel::snapshot
