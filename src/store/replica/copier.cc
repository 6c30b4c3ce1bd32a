#include "store/replica/copier.h"

namespace kestrel::store {
namespace {

constexpr Duration kPushSilence = 200ms;
// Longer than a push that times out, and the heartbeat after it.
constexpr Duration kSlowPushSilence = 5s;
constexpr Duration kSlownessRemembered = 20s;
constexpr Duration kRetryPause = 50ms;
constexpr Duration kSlowLinkTimeout = 3s;
constexpr Duration kEarlyReplyAfter = 50ms;
// A node whose disk takes longer confirms no batch in time, so it falls silent, and peers refuse batches at once.
constexpr Duration kSlowestUsefulSync = 2s;

// Short for a heartbeat, so that a link that heals is soon used again, but long enough for a page on a slow one.
Duration push_timeout(const pb::PushRequest& request, const PagePace& pace) {
  constexpr double kSlowLinkBytesPerS = 2e6;
  if (request.has_page() && pace.is_slow()) return kSlowLinkTimeout;
  return std::clamp<Duration>(4 * pace.round_trip(), 1s, kSlowLinkTimeout) +
         from_seconds(request.ByteSizeLong() / kSlowLinkBytesPerS);
}

// Pages come seldom over a full link, and a pull would only fetch the one that is on its way.
Duration push_silence(const PagePace& to_writer) {
  return std::clamp<Duration>(10 * to_writer.round_trip(), kPushSilence, kSlowLinkTimeout);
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
    Source& source = sources_[sender_of(request.header())];
    source.last_pushed = scope_.now();
    if (source.awaits_pulled_page) source.last_pulled_in_vain = scope_.now();
    take(*request.mutable_page());
  }
  // A piece that completes no entry has written nothing.
  if (!request.page().has_piece() || !request.page().entries().empty()) {
    const net::Future<std::monostate> due = request.takes_early_reply() ? synced_or_slow() : storage_.synced();
    co_await due;
  }
  const MemberId sender = sender_of(request.header());
  pb::PeerReply reply;
  *reply.mutable_held() = sources_[sender].pieces.held();
  if (request.takes_early_reply()) wire::save(logs_.of(sender).end(), *reply.mutable_received());
  co_return reply;
}

net::Future<std::monostate> Copier::synced_or_slow() {
  net::Future<std::monostate> due;
  const net::TimerId timer = scope_.after(kEarlyReplyAfter, [this, due] {
    if (storage_.busy_for() < kSlowestUsefulSync) due.set({});
  });
  storage_.after_sync([this, due, timer] {
    scope_.cancel(timer);
    due.set({});
  });
  return due;
}

net::Task<Result<pb::PullReply>> Copier::on_pull(pb::PullRequest& request) {
  pb::PullReply reply;
  const size_t bytes = request.max_bytes() == 0 ? PagePace::kMostBytes : request.max_bytes();
  *reply.mutable_page() =
      co_await logs_.page_for_peer(MemberId{request.writer()}, wire::position_in(request.after()), bytes);
  if (request.has_held()) cut_to_size(*reply.mutable_page(), bytes, request.held());
  co_return reply;
}

void Copier::take(pb::Page& page) {
  sources_[MemberId{page.writer()}].pieces.join(page);
  logs_.take(page);
}

net::Task<> Copier::push_to(Member member) {
  const MemberId self = roster_.self().id;
  const auto their_end = [&] { return peers_.received_by(member.id); };
  PagePace& pace = paces_[member.id];
  bool answering = false;
  // A peer whose disk is full takes nothing for a long time, so it is tried with one entry and not a page.
  bool was_in_vain = false;
  std::optional<pb::Piece> held;
  Cutting cutting;
  while (roster_.membership().lists(member.id)) {
    const Position from = their_end();
    pb::PushRequest request;
    request.set_takes_early_reply(true);
    if (answering && from < logs_.of(self).end()) {
      *request.mutable_page() = co_await logs_.page_for_peer(self, from, was_in_vain ? 1 : pace.bytes());
      if (held && cutting.is_due(from, scope_.now())) cut_to_size(*request.mutable_page(), pace.bytes(), *held);
      if (request.page().has_piece()) cutting.note_piece(from);
    }
    const Instant sent = scope_.now();
    const auto reply = co_await peers_.call(member, wire::kPush, request, push_timeout(request, pace));
    answering = reply.has_value();
    peers_.note_received(member.id, answering ? wire::position_in(reply->received()) : Position{});
    answering ? pace.note_answer(request.page().ByteSizeLong(), scope_.now() - sent) : pace.note_failure();
    if (!answering) peers_.mark_down(member.id);
    if (!answering && request.has_page()) cutting.note_failure(scope_.now());
    held = answering && reply->has_held() ? std::optional{reply->held()} : std::nullopt;
    const bool took_piece = held && request.page().has_piece() && held->offset() > request.page().piece().offset();
    was_in_vain = answering && request.has_page() && their_end() == from && !took_piece;
    if (!answering || was_in_vain) {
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
    request.set_max_bytes(logs_.has_room() ? source.pace.bytes() : 1);
    if (source.cutting.is_due(from, scope_.now())) *request.mutable_held() = source.pieces.held();
    const Instant sent = scope_.now();
    source.awaits_pulled_page = true;
    auto reply = co_await peers_.call(ahead[source.turn % ahead.size()], wire::kPull, request, kSlowLinkTimeout);
    source.awaits_pulled_page = false;
    reply ? source.pace.note_answer(reply->page().ByteSizeLong(), scope_.now() - sent) : source.pace.note_failure();
    if (!reply) source.cutting.note_failure(scope_.now());
    const bool got_piece = reply && reply->page().has_piece();
    if (got_piece) source.cutting.note_piece(from);
    if (reply) take(*reply->mutable_page());
    if (logs_.of(writer).end() == from && !(got_piece && source.pieces.held().offset() > request.held().offset())) {
      ++source.turn;
      break;
    }
  }
  source.pulling = false;
}

Members Copier::peers_to_pull_from(MemberId writer) {
  const Source& source = sources_[writer];
  const bool is_pushed_slowly = source.last_pulled_in_vain > scope_.now() - kSlownessRemembered;
  const Duration silence = is_pushed_slowly ? kSlowPushSilence : push_silence(paces_[writer]);
  if (source.last_pushed > scope_.now() - silence) return {};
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
