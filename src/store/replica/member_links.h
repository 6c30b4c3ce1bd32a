#pragma once

#include <functional>
#include <map>

#include "store/replica/logs.h"
#include "store/replica/roster.h"

namespace kestrel::store {

// A peer that has not answered for this long is taken to be down.
constexpr Duration kSilence = 1500ms;

// Calls between members, and what their headers have told this node about each.
class MemberLinks {
 public:
  struct Peer {
    uint64_t epoch = 0;
    uint64_t serial = 0;
    bool counts = false;
    Coverage ends;
    // When the latest call that it answered was sent. What it says is at least this fresh.
    Instant asked = Instant::min();
  };

  template <typename Out>
  using Replies = std::vector<Out>;

  // Whether the members that have replied are enough.
  using Goal = std::function<bool(const std::vector<const pb::Header*>&)>;

  MemberLinks(net::Scope& scope, Roster& roster, const Logs& logs) : scope_(scope), roster_(roster), logs_(logs) {}

  // Runs after every header that was taken in, and after note_received().
  std::function<void()> on_news;
  // Runs if a peer knows of a later start of this node, or calls this one's batches lost. It must then confirm no more.
  std::function<void()> on_superseded;

  bool counts() const { return counts_; }
  void start_counting() { counts_ = true; }

  void stamp(pb::Header& header);
  Result<> take_in(const pb::Header& header);

  // What is known of a member's present start; nothing, if it has restarted since it last spoke. Works for this node.
  Peer view_of(MemberId member) const;
  bool is_up(MemberId member) const { return view_of(member).asked > scope_.now() - kSilence; }
  // Until it next answers. Batches are then refused at once, and do not wait for an unknown outcome.
  void mark_down(MemberId member) { peers_[member].asked = Instant::min(); }
  Members others() const;
  Members others_up() const;

  // The latest time since which a whole quorum has spoken.
  Instant quorum_heard() const;
  bool hears_quorum() const { return quorum_heard() > scope_.now() - kSilence; }
  bool hears_all_voters() const;
  // The highest position in one epoch of a log that a quorum has synced. A copy that has moved on to a later epoch may
  // have left the end of this one out, so it is not counted.
  Position held_by_quorum(MemberId writer, uint64_t epoch) const;

  // How much of this node's own log a member has, synced or not. This only paces the writing, and confirms nothing.
  Position received_by(MemberId member) const;
  Position received_by_quorum() const;
  void note_received(MemberId member, Position end);

  // False once the sender is known to have restarted. It may have lost its disk, so its earlier replies prove nothing.
  bool still_stands(const pb::Header& header) const;
  // The usual goal: replies from a quorum of nodes that have caught up.
  Goal quorum() const;

  template <typename In, typename Out>
  net::Future<Result<Out>> call(const Member& member, const net::Method<In, Out>& method, In& request,
                                Duration timeout) {
    net::Future<Result<Out>> reply;
    send(member, method, request, timeout, [reply](Result<Out> result) { reply.set(std::move(result)); });
    return reply;
  }

  // Calls every member, this one too, and finishes once the goal is met or all have answered, or most have refused. It
  // first waits up to `patience` for the slower ones.
  template <typename In, typename Out>
  net::Future<Result<Replies<Out>>> poll(const net::Method<In, Out>& method, In& request, Duration timeout, Goal goal,
                                         Duration patience = {}) {
    const Members members = roster_.membership().everyone();
    const auto poll = std::make_shared<Poll<Out>>(std::move(goal), members.size(), patience > Duration{});
    for (const Member& member : members) {
      send(member, method, request, timeout, [poll](Result<Out> reply) { poll->add(std::move(reply)); });
    }
    if (patience > Duration{}) scope_.after(patience, [poll] { poll->lose_patience(); });
    return poll->result;
  }

 private:
  template <typename Out>
  struct Poll {
    Poll(Goal wanted, size_t asked, bool waits)
        : goal(std::move(wanted)), members(asked), unanswered(asked), patient(waits) {}

    void add(Result<Out> reply) {
      --unanswered;
      if (reply) replies.push_back(std::move(*reply));
      if (!reply) failure = more_telling(std::move(failure), reply.error());
      if (!reply && reply.error().code == Code::kAborted) ++refusals;
      decide();
    }
    void lose_patience() {
      patient = false;
      decide();
    }
    void decide() {
      if (result.ready() || (patient && unanswered > 0)) return;
      std::vector<const pb::Header*> headers;
      for (const Out& reply : replies) headers.push_back(&reply.header());
      const bool met = goal(headers);
      // Once most have refused, a silent member would only keep the caller from trying again.
      if (!met && unanswered > 0 && 2 * refusals <= members) return;
      Result<Replies<Out>> outcome{std::move(replies)};
      if (!met) outcome = tl::unexpected{failure};
      result.set(std::move(outcome));
    }

    Goal goal;
    size_t members;
    size_t unanswered;
    size_t refusals = 0;
    bool patient;
    Replies<Out> replies;
    Error failure{Code::kUnavailable, "too few ingest nodes are up and caught up"};
    net::Future<Result<Replies<Out>>> result;
  };

  template <typename In, typename Out, typename Done>
  void send(const Member& member, const net::Method<In, Out>& method, In& request, Duration timeout, Done done) {
    stamp(*request.mutable_header());
    scope_.call(member.url, method, request, timeout,
                [this, id = member.id, asked = scope_.now(), done = std::move(done)](Result<Out> reply) {
                  if (reply) {
                    if (const Result<> taken = take_reply(reply->header(), id, asked); !taken) reply = error_of(taken);
                  }
                  done(std::move(reply));
                });
  }

  // A node's refusal says more than its absence.
  static Error more_telling(Error so_far, const Error& next);
  Result<> take_reply(const pb::Header& header, MemberId asked_of, Instant asked);

  net::Scope& scope_;
  Roster& roster_;
  const Logs& logs_;
  bool counts_ = false;
  uint64_t serial_ = 0;
  std::map<MemberId, Peer> peers_;
  std::map<MemberId, Position> received_;
};

inline MemberId sender_of(const pb::Header& header) { return member_at(header.roster().url()); }

}  // namespace kestrel::store
