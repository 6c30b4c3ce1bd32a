// A call queue and its crowd of stock callers, in simulated time. The time passes only by the node's work.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <vector>

#include "base/random.h"
#include "query/engine/call_queue.h"

namespace kestrel::query {

class CrowdedNode final : public net::Loop {
 public:
  // A refusal with packets of its own costs 13 µs, and an answer 40.
  static constexpr Duration kReadCost = 4us;
  static constexpr Duration kWriteCost = 6us;
  static constexpr Duration kParseCost = 3us;
  static constexpr Duration kWorkCost = 27us;
  static constexpr Duration kAnswerCost = kReadCost + kWriteCost + kParseCost + kWorkCost;
  static constexpr Duration kPatience = 300ms;

  // Each keeps to so many calls in flight. Its other calls wait in order, until their deadline.
  struct Callers {
    size_t count;
    size_t most_in_flight;
    bool is_http2;
    // Whether the node can see a caller give up, and whether it is told the deadline beforehand.
    bool hangs_up = false;
    bool names_deadline = true;
    // A call that has timed out is made again so many times.
    int retries = 0;
    // When they hang up, if that is before the call's time is over.
    Duration hangs_up_after = kPatience;
    // They are other nodes.
    bool passes_calls_on = false;
  };
  static Callers pools(size_t count, size_t connections) { return {count, connections, false}; }
  static Callers channels(size_t count) { return {count, SIZE_MAX, true}; }
  static Callers nodes(size_t count) {
    return {.count = count, .most_in_flight = SIZE_MAX, .is_http2 = true, .passes_calls_on = true};
  }

  struct Call {
    Urgency urgency;
    Instant made;
    Instant sent = Instant::max();
    Instant ended = Instant::max();
    bool is_answered = false;
    size_t number = 0;
    net::Caller* caller = nullptr;

    bool is_served() const { return is_answered && ended <= made + kPatience; }
  };

  explicit CrowdedNode(Duration work_cost = kWorkCost, uint64_t seed = 1) : work_cost_(work_cost), random_(seed, 0) {}

  Duration answer_cost() const { return kAnswerCost - kWorkCost + work_cost_; }

  // Returns the number of this crowd.
  size_t add(const Callers& callers) {
    crowds_.emplace_back(callers.count, Client{callers});
    return crowds_.size() - 1;
  }

  // At random moments. A load of 1 is the node's capacity.
  void offer(size_t crowd, Urgency urgency, double load, Duration start, Duration end,
             net::Caller* caller = &net::Caller::unnamed()) {
    const double gap_s = to_seconds(answer_cost()) / load;
    for (Duration at = start; at < end; at += from_seconds(-std::log(1 - random_.uniform()) * gap_s)) {
      Client& client = crowds_[crowd][random_.below(crowds_[crowd].size())];
      make(client, urgency, kStart + at, client.kind.retries, caller);
    }
  }

  void stall(Duration at, Duration length) {
    events_.emplace(kStart + at, [this, length] { now_ += length; });
  }

  void run() {
    while (!events_.empty() || !posted_.empty() || !ready_.empty()) {
      if (posted_.empty() && ready_.empty()) now_ = std::max(now_, events_.begin()->first);
      while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
      is_round_over_ = ready_.size() <= kReadsInATurn;
      for (size_t left = std::min(ready_.size(), kReadsInATurn); left > 0; --left, ready_.pop_front()) {
        read(*ready_.front());
      }
      for (const auto& work : std::exchange(posted_, {})) work();
    }
  }

  std::vector<Call> made(Urgency urgency, Duration start, Duration end) const {
    std::vector<Call> chosen;
    std::ranges::copy_if(calls, std::back_inserter(chosen), [&](const Call& call) {
      return call.urgency == urgency && call.made >= kStart + start && call.made < kStart + end;
    });
    return chosen;
  }

  Instant now() const override { return now_; }
  void post(Callback<void()> work) override { posted_.push_back(std::move(work)); }
  std::optional<size_t> end_round() override {
    return is_round_over_ ? std::optional{std::exchange(reads_, 0)} : std::nullopt;
  }
  void flush() override {
    for (Connection* connection : std::exchange(writers_, {})) {
      now_ += kWriteCost;
      events_.emplace(now_, [this, connection, at = now_, ended = std::exchange(connection->unwritten, {})] {
        Client& client = connection->client;
        for (Call* call : ended) call->ended = at;
        client.in_flight -= ended.size();
        if (!client.kind.is_http2) client.free.push_back(connection);
        send_what_fits(client, at);
      });
    }
  }
  net::TimerId at(Instant due, Callback<void()> work) override {
    events_.emplace(due, std::move(work));
    return {};
  }
  void cancel(net::TimerId /*timer*/) override {}
  void send(std::string_view /*url*/, net::Request /*request*/, Duration /*timeout*/, net::Lane /*lane*/,
            Callback<void(Result<net::Response>)> /*done*/) override {}

  size_t connections() const { return connections_.size(); }

  std::deque<Call> calls;

 private:
  static constexpr Instant kStart{1h};
  static constexpr size_t kReadsInATurn = 128;

  struct Connection;
  struct Client {
    Callers kind;
    std::deque<Call*> unsent;
    std::vector<Connection*> free;
    size_t in_flight = 0;
  };
  struct Connection {
    explicit Connection(Client& of) : client(of) {
      session.is_http2 = of.kind.is_http2 && !of.kind.passes_calls_on;
      session.multiplexed = of.kind.passes_calls_on;
    }

    Client& client;
    net::Session session;
    std::vector<Call*> unread;
    std::vector<Call*> unwritten;
    bool is_shut = false;
  };

  void make(Client& client, Urgency urgency, Instant at, int retries, net::Caller* caller) {
    Call& call = calls.emplace_back(Call{.urgency = urgency, .made = at, .number = calls.size(), .caller = caller});
    events_.emplace(call.made, [this, &client, &call] {
      client.unsent.push_back(&call);
      send_what_fits(client, call.made);
    });
    if (retries == 0) return;
    events_.emplace(at + kPatience, [=, this, &client, &call] {
      if (call.ended > at + kPatience) make(client, urgency, at + kPatience, retries - 1, caller);
    });
  }

  Connection& connect(Client& client) {
    Connection& connection = connections_.emplace_back(client);
    connection.session.look_for_caller = [this, kind = client.kind](uint64_t call, bool /*prods*/) {
      if (!kind.hangs_up || now_ < calls[call].made + kind.hangs_up_after) return net::Presence::kWaiting;
      return kind.is_http2 ? net::Presence::kGone : net::Presence::kUnknown;
    };
    connection.session.restraints.shut = [this, &connection]() -> net::Restraints::Reopen {
      if (std::exchange(connection.is_shut, true)) return nullptr;
      return [this, &connection] {
        connection.is_shut = false;
        send_what_fits(connection.client, now_);
      };
    };
    return connection;
  }

  void send_what_fits(Client& client, Instant at) {
    for (; !client.unsent.empty() && client.in_flight < client.kind.most_in_flight; client.unsent.pop_front()) {
      Call& call = *client.unsent.front();
      if (at >= call.made + kPatience) continue;
      if (client.free.empty()) client.free.push_back(&connect(client));
      Connection& connection = *client.free.back();
      if (connection.is_shut) return;
      if (!client.kind.is_http2) client.free.pop_back();
      ++client.in_flight;
      call.sent = at;
      connection.unread.push_back(&call);
      if (connection.unread.size() > 1) continue;
      events_.emplace(std::max(at, connection.session.restraints.rests_until),
                      [this, &connection] { ready_.push_back(&connection); });
    }
  }

  void read(Connection& connection) {
    ++reads_;
    now_ += kReadCost;
    // The kernel knows only when a socket's last bytes came.
    const Instant arrived = std::min(now_, connection.unread.back()->sent);
    for (Call* call : std::exchange(connection.unread, {})) {
      now_ += kParseCost;
      Context context{{.deadline = arrived + (connection.client.kind.names_deadline ? kPatience : 1min)}};
      context.urgency = call->urgency;
      context.caller = call->caller;
      context.is_passed_on = connection.client.kind.passes_calls_on;
      context.arrived = arrived;
      context.session = &connection.session;
      context.call = call->number;
      queue_.add(context, [this, &connection, call](const Result<Instant>& start) {
        call->is_answered = start.has_value();
        if (start) now_ += work_cost_;
        if (connection.unwritten.empty()) writers_.push_back(&connection);
        connection.unwritten.push_back(call);
      });
    }
  }

  Instant now_ = kStart;
  Duration work_cost_;
  Random random_;
  std::deque<std::vector<Client>> crowds_;
  std::deque<Connection> connections_;
  std::multimap<Instant, Callback<void()>> events_;
  std::deque<Connection*> ready_;
  std::vector<Connection*> writers_;
  std::vector<Callback<void()>> posted_;
  bool is_round_over_ = true;
  size_t reads_ = 0;
  CallQueue queue_{*this};
};

}  // namespace kestrel::query
