#include "store/membership.h"

#include "net/http.h"
#include "store/wire.pb.h"

namespace kestrel::store {
namespace {

using Urls = google::protobuf::RepeatedPtrField<std::string>;

Members members_in(const Urls& urls) { return {urls.begin(), urls.begin() + std::min<int>(urls.size(), kMaxVoters)}; }

void save_urls(const Members& members, Urls& urls) {
  for (const Member& member : members) *urls.Add() = member.url;
}

size_t count_among(const Members& group, const MemberSet& members) {
  return std::ranges::count_if(group, [&](const Member& member) { return members.contains(member.id); });
}

}  // namespace

Result<Members> parse_members(const std::vector<std::string>& urls) {
  if (urls.empty() || urls.size() > kMaxVoters) {
    return error(Code::kInvalidArgument, "{} ingest nodes were named; name 1 to {}, usually 3 or 5", urls.size(),
                 kMaxVoters);
  }
  Members members;
  MemberSet ids;
  for (const std::string& url : urls) {
    const Result<net::Address> address = net::Address::parse(url);
    if (!address) return error_of(address);
    if (!ids.insert(members.emplace_back(address->url()).id).second) {
      return error(Code::kInvalidArgument, "the ingest node {} was named twice", url);
    }
  }
  std::ranges::sort(members, {}, &Member::url);
  return members;
}

std::vector<std::string> urls_of(const Members& members) {
  std::vector<std::string> urls(members.size());
  std::ranges::transform(members, urls.begin(), &Member::url);
  return urls;
}

Membership Membership::from(const pb::Membership& stored) {
  return {version_of(stored), members_in(stored.voters()), members_in(stored.next_voters()),
          members_in(stored.learners())};
}

Membership::Version Membership::version_of(const pb::Membership& stored) { return {stored.ballot(), stored.step()}; }

void Membership::save(pb::Membership& stored) const {
  stored.Clear();
  stored.set_ballot(version.ballot);
  stored.set_step(version.step);
  save_urls(voters, *stored.mutable_voters());
  save_urls(next_voters, *stored.mutable_next_voters());
  save_urls(learners, *stored.mutable_learners());
}

Members Membership::everyone() const {
  Members all = voters;
  all.insert(all.end(), next_voters.begin(), next_voters.end());
  all.insert(all.end(), learners.begin(), learners.end());
  std::ranges::sort(all, {}, &Member::url);
  all.erase(std::unique(all.begin(), all.end()), all.end());
  return all;
}

Members Membership::all_voters() const { return Membership{.voters = voters, .next_voters = next_voters}.everyone(); }

bool Membership::lists(MemberId member) const {
  const auto in = [member](const Members& group) { return std::ranges::count(group, member, &Member::id) > 0; };
  return in(voters) || in(next_voters) || in(learners);
}

bool Membership::is_quorum(const MemberSet& members) const {
  return reached_by_quorum<bool>([&](MemberId member) { return members.contains(member); });
}

bool Membership::meets_every_quorum(const MemberSet& members) const {
  const auto meets = [&](const Members& group) { return 2 * count_among(group, members) >= group.size(); };
  return !voters.empty() && meets(voters) && meets(next_voters);
}

}  // namespace kestrel::store
