#pragma once

#include "net/byte_budget.h"
#include "query/engine/context.h"
#include "query/job_tools.h"

namespace kestrel::query {

// The calls of a Batch under one snapshot. Each is answered by the job that would answer it alone, but a few dozen at a
// time are placed together, so that their cache misses overlap. A call is *open* until it has its result.
//
// Borrows the request and the tools.
class BatchJob {
 public:
  using Out = v1::BatchResponse;

  // It stops at the context's deadline, when its caller has gone, at any failure that a retry could mend, or once its
  // results are too large to be sent. Its reply is then that error.
  BatchJob(StagedPtr staged, const v1::BatchRequest& request, const JobTools& tools, const Context& context);

  // These four are as in Attempt. The calls that belong to a region which is not held go to its replicas, as a *share*.
  // A large batch sends one share for each node, since each costs four wake-ups. See journal/bursts.md.
  SnapshotId snapshot() const { return staged_->id(); }
  Instant deadline() const { return for_pieces_.deadline; }
  bool try_here(const Callback<void(Result<Out>)>& deliver);
  net::Task<Result<Result<Out>>> solve();

  // These are the three parts of try_here(). The second answers calls that need only held regions, at least one, and
  // returns whether all of those are done. If it returns false, calls across regions go on meanwhile, so the job must
  // then be neither moved nor dropped while it has open calls, unless its scope has ended.
  void begin();
  bool work_until(Instant end);
  bool deliver_if_done(const Callback<void(Result<Out>)>& deliver);

  // A share is never shared out again.
  void begin_as_share() { line_up(check_open_calls()); }
  bool has_open_calls() const {
    return !lanes_ended_.empty() || (!stopped_ && (!shares_.empty() || !crossing_.empty()));
  }
  // Any call that is still open gets `failure`.
  Result<Out> take_reply(const Error& failure = {});

 private:
  // The places of some calls in the request.
  using Indexes = std::vector<int>;
  using ByRegion = std::map<RegionId, Indexes>;
  struct Share {
    ByRegion parts;
    // This lists the calls of all its parts, in ascending order.
    Indexes calls;
    net::Future<Result<v1::BatchResponse>> reply;
  };

  v1::BatchResult& result(int call) { return *response_.mutable_results(call); }
  void settle(int call, auto answer);
  void count_bytes(int call);
  void stop(Error failure);
  void give_up(const std::exception& problem);
  bool goes_on();
  bool may_wait();
  void reserve_room();
  Indexes check_open_calls();
  void begin_with_shares();
  void send_shares_by_node(ByRegion away, Instant deadline);
  void send_shares_by_region(const ByRegion& away, Instant deadline);
  void send_share(ByRegion parts, Instant deadline);
  void accept(const Share& share, Result<v1::BatchResponse> reply, Instant deadline);
  void line_up(const Indexes& calls);
  bool seems_to_cross(const v1::BatchCall& call) const;
  void solve_next();
  void solve_here_alone(int call);
  void solve_together(std::span<const int> calls);
  void expect_trips(std::span<const int> calls, std::span<const Snapped> snapped);
  void add_lanes();
  net::Task<> work_off_crossing_calls(Instant deadline, net::Future<std::monostate> ended);
  // Gives false if it has handed the call back.
  template <template <typename> class Way, typename Request>
  net::Task<bool> solve_crossing_call(int call, const Request& request);
  void note_failure(const Error& piece);

  StagedPtr staged_;
  const v1::BatchRequest& request_;
  JobTools tools_;
  Instant deadline_;
  // The batch's context, with an earlier deadline, as the error that tells of a silent region needs time to travel.
  Context for_pieces_;
  v1::BatchResponse response_;
  size_t bytes_of_routes_ = 0;
  size_t bytes_of_matrices_ = 0;
  // For its results, once it has waited or its routes are large.
  std::optional<net::ByteBudget::Share> room_;
  std::optional<Error> stopped_;
  std::vector<Share> shares_;
  // The open calls that may need only held regions. The first kind is answered one by one, and the second in groups.
  Indexes alone_;
  Indexes plain_;
  size_t alone_done_ = 0;
  size_t plain_done_ = 0;
  // Open calls that need a region which is not held or not customized, and that are in no share.
  Indexes crossing_;
  // The tasks that are working those off. Calls that wait together hold their metrics together, so a lane whose call
  // finds no room hands it back and ends. Only a lane that is alone waits for room.
  size_t lanes_ = 0;
  // There is one for each lane that has not been awaited.
  std::vector<net::Future<std::monostate>> lanes_ended_;
  Result<> outcome_;
};

}  // namespace kestrel::query
