#pragma once

#include "net/byte_budget.h"
#include "query/job_tools.h"

namespace kestrel::query {

// The calls of a Batch under one snapshot. Each is answered by the job that would answer it alone, but a few dozen at a
// time are placed together, so that their cache misses overlap. A call is *open* until it has its result.
//
// Call start(), and unless that leaves none open, finish(). After `aborted` both may be called again. Borrows the
// request and the tools.
class BatchJob {
 public:
  // It stops at `deadline`, at any failure that a retry could mend, or once its results are too large to be sent. Its
  // reply is then that error.
  BatchJob(StagedPtr staged, const v1::BatchRequest& request, const JobTools& tools, Instant deadline);

  SnapshotId snapshot() const { return staged_->id(); }
  bool has_open_calls() const { return !stopped_ && (!shares_.empty() || !crossing_.empty()); }

  // Answers the open calls that need only held regions.
  void start();
  // The same, but the calls that belong to a region which is not held first go to its replicas, as a *share*. A large
  // batch sends one share for each node, since each costs four wake-ups. See journal/bursts.md.
  void start_with_shares(Instant deadline);
  // Waits for the shares, and works on the other open calls with the replicas that they need. A call whose region
  // cannot answer gets that error. Fails with `aborted` if replicas lack the snapshot.
  net::Task<Result<>> finish(Instant deadline);

  // Any call that is still open gets `failure`.
  Result<v1::BatchResponse> take_reply(const Error& failure = {});

 private:
  // Of calls.
  using Indexes = std::vector<int>;
  using ByRegion = std::map<RegionId, Indexes>;
  struct Share {
    ByRegion parts;
    // Those of all its parts, ascending.
    Indexes calls;
    net::Future<Result<v1::BatchResponse>> reply;
  };

  v1::BatchResult& result(int call) { return *response_.mutable_results(call); }
  void settle(int call, auto answer);
  void count_result(int call);
  void stop(Error failure);
  void give_up(const std::exception& problem);
  bool goes_on();
  bool may_wait();
  void reserve_room();
  Indexes check_open_calls();
  void send_shares_by_node(ByRegion away, Instant deadline);
  void send_shares_by_region(const ByRegion& away, Instant deadline);
  void send_share(ByRegion parts, Instant deadline);
  void accept(const Share& share, Result<v1::BatchResponse> reply, Instant deadline);
  void solve_here(Indexes all);
  void solve_here_under_metric(int call);
  void solve_together(std::span<const int> calls);
  void expect_trips(std::span<const int> calls, std::span<const Snapped> snapped);
  net::Task<> work_off_crossing_calls(Instant deadline, net::Future<std::monostate> ended);
  template <typename Request>
  net::Task<> solve_across_regions(int call, Request request, Instant deadline);
  template <typename Request>
  net::Task<> solve_under_metric(int call, const Request& request, Instant deadline);
  void note_failure(const Error& piece);

  StagedPtr staged_;
  const v1::BatchRequest& request_;
  JobTools tools_;
  Instant deadline_;
  v1::BatchResponse response_;
  size_t bytes_of_routes_ = 0;
  size_t bytes_of_matrices_ = 0;
  // For its results, once it has waited or its routes are large.
  std::optional<net::ByteBudget::Share> room_;
  std::optional<Error> stopped_;
  std::vector<Share> shares_;
  // Open calls that need a region which is not held or not customized, and that are in no share.
  Indexes crossing_;
  // Calls that wait together hold their metrics together. Once one has found no room, the rest go one by one.
  enum class Pace : uint8_t { kTogether, kWindingDown, kOneByOne };
  Pace pace_ = Pace::kTogether;
  Result<> outcome_;
};

}  // namespace kestrel::query
