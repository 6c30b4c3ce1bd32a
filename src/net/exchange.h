// One request on its way to being answered.
#pragma once

#include <google/protobuf/arena.h>
#include <google/protobuf/message.h>

#include <array>
#include <atomic>
#include <memory>

#include "net/byte_budget.h"
#include "net/json.h"
#include "net/loop.h"
#include "net/session.h"

namespace kestrel::net {

class Caller;

// May be kept, and answered later from any thread. Only the first answer counts, and an exchange that is dropped
// unanswered answers `unavailable`.
class Exchange {
 public:
  // Made by a server or a simulation. `deliver` is called once, on the thread that answers. `call` is the
  // request's number in its session.
  Exchange(Loop& loop, Request request, std::shared_ptr<Session> session, Instant arrived,
           Callback<void(Response)> deliver, uint64_t call = 0);
  ~Exchange();

  // The loop that the request came in on.
  Loop& loop() const { return loop_; }
  const Request& request() const { return request_; }
  Session& session() const { return *session_; }
  uint64_t call() const { return call_; }
  // For a query, when its last byte reached this machine. For any other request, when that byte was read.
  Instant arrived() const { return arrived_; }
  // From Connect-Timeout-Ms, or a minute if that is absent.
  Instant deadline() const { return arrived_ + timeout_.value_or(0s); }
  // Fails if that header is malformed. No handler gets such a request.
  Result<> check_timeout() const;

  // The unnamed one, unless a server has set another.
  Caller& caller() const { return *caller_; }
  void set_caller(Caller& caller) { caller_ = &caller; }
  // Adds to the time that the call has spent in queues. Only for the thread that has the call in hand.
  void note_wait(Duration wait) { waited_ += wait; }
  // The rest of its time is another node's, and the way there and back.
  void note_passed_on() { passed_on_after_ = loop_.now() - arrived_; }

  void respond(Response response);
  void fail(const Error& error) { respond(error_response(error)); }

  // Calls `done` on loop(), with success if the caller was still waiting at some moment after this call. So whatever it
  // sends once it has given up comes later than all that was done before. Otherwise the error is `canceled`.
  // A server asks only an admin's call, and other callers count as waiting. Any thread may call it, once.
  using Confirmed = Callback<void(Result<>)>;
  void confirm_caller(Confirmed done);
  void confirm_caller_by(Callback<void(Confirmed)> ask) { ask_caller_ = std::move(ask); }

  // Gives a flag that is set soon after the caller has gone, for long work on another thread. Call it on loop(), which
  // then looks for the caller now and then for as long as the flag is kept.
  std::shared_ptr<const std::atomic<bool>> watch_caller() const;

  // Makes decode() refuse a request of more than kMostItems, or with a field that it does not know. Calls between nodes
  // are exempt, as the cluster's feature level says what they may rely on.
  void be_strict() { is_strict_ = true; }
  // A request can take fifty times its bytes once it is decoded. That counts against this share, if there is one, for
  // as long as the exchange lasts. decode() charges an estimate first and the message's arena afterwards, and fails
  // with `resource_exhausted` likewise.
  void charge_to(ByteBudget::Share share) { decoded_.emplace(std::move(share)); }
  Result<> charge_decoded(size_t bytes);
  // For Connect handlers: reads the body as its Content-Type says, and answers in the same encoding.
  Result<> decode(google::protobuf::Message& message, QuickParser quick = nullptr);
  void respond(const google::protobuf::Message& message, Headers headers);

 private:
  Result<> parse(google::protobuf::Message& message, QuickParser quick);

  Loop& loop_;
  Request request_;
  std::shared_ptr<Session> session_;
  uint64_t call_;
  Instant arrived_;
  std::optional<Duration> timeout_;
  Caller* caller_;
  Duration waited_{};
  std::optional<Duration> passed_on_after_;
  Callback<void(Response)> deliver_;
  Callback<void(Confirmed)> ask_caller_;
  std::optional<ByteBudget::Share> decoded_;
  std::atomic<bool> answered_{false};
  bool json_ = false;
  bool is_strict_ = false;
};

using ExchangePtr = std::shared_ptr<Exchange>;

// An Exchange with its decoded request. Cheap to copy, and copies share both.
template <typename In, typename Out>
class Call {
 public:
  explicit Call(ExchangePtr exchange) : state_(std::make_shared<State>(std::move(exchange))) {}

  // Lives as long as any copy of the call. It is on an arena, so moving a message out of it copies; strings do move.
  In& request() const { return *state_->request; }
  Exchange& exchange() const { return *state_->exchange; }
  Loop& loop() const { return exchange().loop(); }
  Instant deadline() const { return exchange().deadline(); }

  void reply(const Out& response, Headers headers = {}) const { exchange().respond(response, std::move(headers)); }
  void reply(const Result<Out>& result) const { result ? reply(*result) : exchange().fail(result.error()); }
  // `return call.reply(error(Code::kNotFound, "no blob {}", hash));`
  void reply(const tl::unexpected<Error>& failure) const { exchange().fail(failure.value()); }

 private:
  struct State {
    explicit State(ExchangePtr from) : exchange(std::move(from)) {}

    ExchangePtr exchange;
    alignas(8) std::array<char, 768> first_block;  // Enough for a single trip, and small enough for malloc's cache.
    google::protobuf::Arena arena{first_block.data(), first_block.size()};
    In* request = google::protobuf::Arena::CreateMessage<In>(&arena);
  };

  std::shared_ptr<State> state_;
};

}  // namespace kestrel::net
