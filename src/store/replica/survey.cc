#include "store/replica/survey.h"

#include "store/hello.h"

namespace kestrel::store {
namespace {

// The nodes that answered for one cluster.
struct Camp {
  MemberSet members;
  MemberSet trusted;
  bool works = false;
  const pb::Roster* newest = nullptr;
  Progress remembered;
};

std::map<uint64_t, Camp> camps_in(const std::vector<Result<pb::HelloReply>>& replies, const Roster& own) {
  const MemberId self = own.self().id;
  std::map<uint64_t, Camp> camps;
  for (const Result<pb::HelloReply>& reply : replies) {
    if (!reply) continue;
    const pb::Roster& roster = reply->roster();
    if (roster.cluster() == 0 || member_at(roster.url()) == self || own.is_of_rival(roster)) continue;
    Camp& camp = camps[roster.cluster()];
    camp.members.insert(member_at(roster.url()));
    if (roster.trusted()) camp.trusted.insert(member_at(roster.url()));
    camp.works |= reply->counts();
    camp.remembered = std::max(camp.remembered, progress_in(roster, self));
    if (!camp.newest ||
        Membership::version_of(roster.membership()) > Membership::version_of(camp.newest->membership())) {
      camp.newest = &roster;
    }
  }
  return camps;
}

}  // namespace

Verdict judge(const Roster& own, const std::vector<Result<pb::HelloReply>>& replies, bool is_cautious) {
  const MemberId self = own.self().id;
  std::map<uint64_t, Camp> camps = camps_in(replies, own);
  for (const auto& [cluster, camp] : camps) {
    const Membership membership = Membership::from(camp.newest->membership());
    // It takes a whole quorum to outvote a disk that holds a cluster.
    const bool convincing =
        own.cluster() == 0 ? membership.meets_every_quorum(camp.members) : membership.is_quorum(camp.members);
    if (cluster != own.cluster() && membership.lists(self) && convincing) {
      return {.kind = Verdict::Kind::kOtherCluster, .roster = *camp.newest};
    }
  }
  if (own.cluster() == 0) return {};

  Camp& camp = camps[own.cluster()];
  const MemberSet peers = camp.members;
  camp.members.insert(self);
  Verdict verdict{.remembered = camp.remembered};
  if (camp.newest) verdict.roster = *camp.newest;
  const Membership theirs = Membership::from(verdict.roster.membership());
  const Membership& newest = theirs.version > own.membership().version ? theirs : own.membership();
  // An unsound disk may have forgotten how far this node got, and who the members are. No node could count with fewer
  // witnesses than these anyway: see Recovery.
  camp.trusted.insert(self);
  const bool has_all_voters =
      std::ranges::all_of(newest.all_voters(), [&](const Member& voter) { return camp.members.contains(voter.id); });
  const bool has_witnesses = !own.trusted() || newest.meets_every_quorum(camp.trusted) || has_all_voters;
  const bool has_heard_enough = !is_cautious || newest.meets_every_quorum(peers) || has_all_voters;
  if (newest.is_quorum(camp.members) && has_witnesses && has_heard_enough) verdict.kind = Verdict::Kind::kOwnCluster;
  return verdict;
}

bool are_seeds_accounted_for(const Roster& own, const std::vector<std::string>& seeds,
                             const std::map<std::string, pb::Roster>& answers, bool is_cautious) {
  pb::Roster stored;
  own.describe(stored);
  // A disk that may be old may have forgotten that the cluster grew, perhaps by the learners that it names.
  const bool is_current = own.trusted() && !is_cautious;
  std::set<std::string> urls{seeds.begin(), seeds.end()};
  for (const Member& learner : own.membership().learners) {
    if (!is_current) urls.insert(learner.url);
  }
  const size_t accounted_for = std::ranges::count_if(urls, [&](const std::string& url) {
    if (is_current ? has_known(stored, url) : std::ranges::count(own.membership().voters, Member{url}) > 0) return true;
    const auto answer = answers.find(url);
    return answer != answers.end() && (answer->second.cluster() == own.cluster() ||
                                       !Membership::from(answer->second.membership()).lists(own.self().id));
  });
  return 2 * accounted_for > urls.size() || urls.empty();
}

bool is_majority_up(const Roster& own, bool is_vouched_for, const std::vector<Result<pb::HelloReply>>& replies) {
  for (auto& [cluster, camp] : camps_in(replies, own)) {
    Membership membership = Membership::from(camp.newest->membership());
    if (cluster == own.cluster()) {
      if (own.membership().version > membership.version) membership = own.membership();
      if (own.trusted() && is_vouched_for) camp.trusted.insert(own.self().id);
    } else if (!membership.lists(own.self().id)) {
      continue;
    }
    if (camp.works || membership.is_quorum(camp.trusted)) return true;
  }
  return false;
}

std::set<uint64_t> find_working_rivals(const Roster& own, const std::vector<Result<pb::HelloReply>>& replies) {
  std::set<uint64_t> eras;
  for (const Result<pb::HelloReply>& reply : replies) {
    if (!reply || !reply->counts() || reply->is_stopped() || !own.is_of_rival(reply->roster())) continue;
    Eras theirs;
    theirs.merge(reply->roster().eras());
    eras.insert(theirs.current());
  }
  return eras;
}

std::optional<std::string> find_node_ahead(const Roster& own, Coverage covered,
                                           const std::vector<Result<pb::HelloReply>>& replies) {
  std::optional<std::string> url;
  for (const Result<pb::HelloReply>& reply : replies) {
    if (!reply) continue;
    const pb::Roster& roster = reply->roster();
    const bool is_half_rebuilt =
        reply->lacks_newest_blobs() && !roster.trusted() && !roster.copied() && !roster.outdated();
    if (roster.cluster() != own.cluster() || is_half_rebuilt) continue;
    Coverage theirs{reply->covered()};
    if (!theirs.covers(covered) || covered.covers(theirs)) continue;
    covered = std::move(theirs);
    url = roster.url();
  }
  return url;
}

}  // namespace kestrel::store
