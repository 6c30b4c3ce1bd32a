// The legs of one tour under one snapshot: when each leaves, and the calls that answer it.
#pragma once

#include "query/engine/attempt.h"
#include "query/tour/leg_calls.h"

namespace kestrel::query {

// The outer error is that of a piece, and the inner one is the call's answer.
template <typename Out>
using Solved = Result<Result<Out>>;

bool has_answer(const auto& solved) { return solved && *solved; }

template <typename Out>
Solved<Out> failure_of(const auto& solved) {
  return solved ? Solved<Out>{tl::in_place, error_of(*solved)} : Solved<Out>{tl::unexpect, solved.error()};
}

// Borrows its arguments.
class Itinerary {
 public:
  // The legs' times count from `start_ms`.
  Itinerary(const StagedPtr& staged, const v1::RouteRequest& request, int64_t start_ms, const JobTools& tools,
            const Context& context)
      : staged_(staged), request_(request), start_ms_(start_ms), tools_(tools), context_(context) {}

  const v1::RouteRequest& request() const { return request_; }
  const map::Map& map() const { return staged_->costs.map().of(profile_in(request_)); }
  int64_t start_ms() const { return start_ms_; }
  bool has_level_4() const { return rule_of(*staged_).version >= 7; }

  // As a request has it. A vehicle that leaves at once does so under the live metric.
  int64_t departure(int leg, int64_t leaves_ms) const {
    return leg == 0 && leaves_ms == 0 ? request_.depart_unix_ms() : start_ms_ + leaves_ms;
  }
  // From the point of that index to the next, with positions.
  LegCall leg_call(int leg, int64_t leaves_ms) const;

  template <typename Call>
  net::Task<Solved<typename Attempt<Call>::Out>> answer(const Call& call) const {
    using Own = Solved<typename Attempt<Call>::Out>;
    if (context_.has_caller_gone()) co_return Own{tl::in_place, abandoned()};
    if (tools_.scope.now() >= context_.deadline)
      co_return Own{tl::in_place, error(Code::kDeadlineExceeded, "the legs took too long; try again")};
    Attempt<Call> attempt{staged_, call, tools_, context_};
    co_return co_await attempt.solve();
  }

  // Times and checks the legs that NavigateJob has left untimed. `segments` end with theirs, the first of them follows
  // on `arrived`, and the reply's `best` is complete.
  net::Task<Solved<void>> time_current(std::span<const uint32_t> segments, map::Position arrived,
                                       v1::NavigateResponse& reply) const;

  // `named` has the name of the leg's metric.
  static void date(v1::Leg& leg, int64_t leaves_ms, const auto& named) {
    leg.set_arrival_ms(std::min<int64_t>(leaves_ms + leg.duration_ms(), overlay::kNoPath));
    leg.set_metric(named.metric());
  }

  // Has the error of a leg name the tour's points, and not its own two.
  static Error as_error_of_tour(Error failure, int leg);

 private:
  LegCall leaving_at(int64_t depart_unix_ms) const;

  const StagedPtr& staged_;
  const v1::RouteRequest& request_;
  const int64_t start_ms_;
  const JobTools& tools_;
  const Context& context_;
};

}  // namespace kestrel::query
