#include "store/replica/copier.h"

namespace kestrel::store {
namespace {

constexpr Duration kPushSilence = 200ms;
constexpr Duration kRetryPause = 50ms;
constexpr Duration kPullTimeout = 3s;

// Short for a heartbeat, so that a link that heals is soon used again, but long enough for a page on a slow one.
Duration push_timeout(size_t bytes) {
  constexpr double kSlowLinkBytesPerS = 2e6;
  return 1s + from_seconds(bytes / kSlowLinkBytesPerS);
}

}  // namespace

Copier::Copier(net::Scope& scope, Storage& storage, const Roster& roster, MemberLinks& peers, Logs& logs)
    : scope_(scope), storage_(storage), roster_(roster), peers_(peers), logs_(logs) {}

void Copier::tick() {
  Coverage furthest;
  for (const Member& member : peers_.others()) {
    if (wakers_.try_emplace(member.id).second) scope_.spawn(push_to(member));
    furthest.extend(peers_.view_of(member.id).ends);
  }
  for (const Receipt& end : furthest.ends()) {
    if (end.position > logs_.of(end.writer).end() && !std::exchange(sources_[end.writer].pulling, true)) {
      scope_.spawn(pull(end.writer));
    }
  }
  push_now();
}

void Copier::push_now() {
  if (std::exchange(waking_, true)) return;
  // After the batches that are already waiting on the loop, so that they share a page.
  scope_.post([this] {
    waking_ = false;
    for (const auto& [member, waker] : std::map{wakers_}) waker.set({});
  });
}

net::Task<Result<pb::PeerReply>> Copier::on_push(pb::PushRequest& request) {
  if (request.has_page()) {
    sources_[sender_of(request.header())].last_pushed = scope_.now();
    logs_.take(*request.mutable_page());
  }
  co_await storage_.synced();
  co_return pb::PeerReply{};
}

net::Task<Result<pb::PullReply>> Copier::on_pull(pb::PullRequest& request) {
  pb::PullReply reply;
  *reply.mutable_page() = co_await logs_.page_for_peer(MemberId{request.writer()}, wire::position_in(request.after()));
  co_return reply;
}

net::Task<> Copier::push_to(Member member) {
  const MemberId self = roster_.self().id;
  const auto their_end = [&] { return peers_.view_of(member.id).ends.of(self); };
  bool answering = false;
  while (roster_.membership().lists(member.id)) {
    const Position from = their_end();
    pb::PushRequest request;
    if (answering && from < logs_.of(self).end()) *request.mutable_page() = co_await logs_.page_for_peer(self, from);
    const auto reply = co_await peers_.call(member, wire::kPush, request, push_timeout(request.ByteSizeLong()));
    answering = reply.has_value();
    if (!answering) peers_.mark_down(member.id);
    if (!answering || (request.has_page() && their_end() == from)) {
      co_await scope_.sleep(kRetryPause);
    } else if (their_end() >= logs_.of(self).end()) {
      const net::Future<std::monostate> woken;
      wakers_[member.id] = woken;
      co_await woken;
    }
  }
  wakers_.erase(member.id);
}

net::Task<> Copier::pull(MemberId writer) {
  Source& source = sources_[writer];
  for (Members ahead; !(ahead = peers_to_pull_from(writer)).empty();) {
    const Position from = logs_.of(writer).end();
    pb::PullRequest request;
    request.set_writer(writer.value);
    wire::save(from, *request.mutable_after());
    auto reply = co_await peers_.call(ahead[source.turn % ahead.size()], wire::kPull, request, kPullTimeout);
    if (reply) logs_.take(*reply->mutable_page());
    if (logs_.of(writer).end() == from) {
      ++source.turn;
      break;
    }
  }
  source.pulling = false;
}

Members Copier::peers_to_pull_from(MemberId writer) {
  if (sources_[writer].last_pushed > scope_.now() - kPushSilence) return {};
  const auto end_at = [&](const Member& member) { return peers_.view_of(member.id).ends.of(writer); };
  Members ahead = peers_.others_up();
  uint64_t newest_epoch = 0;
  for (const Member& member : ahead) newest_epoch = std::max(newest_epoch, end_at(member).epoch);
  std::erase_if(ahead, [&](const Member& member) {
    return end_at(member) <= logs_.of(writer).end() || end_at(member).epoch < newest_epoch;
  });
  return ahead;
}

}  // namespace kestrel::store
