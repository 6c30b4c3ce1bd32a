#include "store/hello.h"

namespace kestrel::store {

net::Task<std::vector<Result<pb::HelloReply>>> say_hello(const net::Scope& scope, std::vector<std::string> urls,
                                                         net::Method<pb::Nothing, pb::HelloReply> method,
                                                         std::vector<Duration>* took) {
  constexpr Duration kTimeout = 1s;
  std::vector<net::Future<Result<pb::HelloReply>>> calls;
  calls.reserve(urls.size());
  const auto times = std::make_shared<std::vector<Duration>>(urls.size());
  for (size_t index = 0; index < urls.size(); ++index) {
    auto done = [&scope, times, index, asked = scope.now(), call = calls.emplace_back()](Result<pb::HelloReply> reply) {
      (*times)[index] = scope.now() - asked;
      call.set(std::move(reply));
    };
    scope.call(urls[index], method, pb::Nothing{}, kTimeout, std::move(done));
  }
  std::vector<Result<pb::HelloReply>> replies(calls.size());
  for (size_t index = 0; index < calls.size(); ++index) {
    replies[index] = co_await calls[index];
    if (!replies[index] && replies[index].error().code == Code::kUnimplemented) {
      replies[index] = error(Code::kInvalidArgument, "{} is not an ingest node", urls[index]);
    }
  }
  if (took != nullptr) *took = *times;
  co_return replies;
}

bool has_known(const pb::Roster& roster, const std::string& url) {
  const Result<net::Address> address = net::Address::parse(url);
  const MemberId member = member_at(address ? address->url() : url);
  return Membership::from(roster.membership()).lists(member) ||
         std::ranges::count(roster.seen(), member.value, &pb::Progress::member) > 0;
}

Membership newest_membership_in(const std::vector<Result<pb::HelloReply>>& replies) {
  Membership newest;
  for (const Result<pb::HelloReply>& reply : replies) {
    if (reply && Membership::version_of(reply->roster().membership()) > newest.version) {
      newest = Membership::from(reply->roster().membership());
    }
  }
  return newest;
}

}  // namespace kestrel::store
