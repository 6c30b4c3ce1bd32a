#pragma once

#include "client/balancer.h"
#include "kestrel/v1/kestrel.pb.h"
#include "query/job.h"
#include "query/shelf.h"

namespace kestrel::query {

template <typename Response>
using Done = Callback<void(Result<Response>)>;

// Answers calls on one loop, each under one pinned snapshot. A call that needs only held regions is answered at once;
// any other waits for the replicas of the regions that it lacks, and starts again whole if they lack its snapshot.
class Engine {
 public:
  Engine(net::Loop& loop, const Shelf& shelf, const cluster::ViewSource& views, Duration degraded_after);

  // For Matrix, Route and Navigate. The request has passed check_request, and lives as long as `done` does.
  template <typename In, typename Out>
  void answer(const In& request, const Terms& terms, Done<Out> done);

  net::Loop& loop() const { return scope_.loop(); }
  overlay::Search& search() { return search_; }
  client::Balancer& replicas() { return replicas_; }

 private:
  template <Job J>
  struct PinnedJob {
    StagedPtr staged;
    std::optional<J> job;
  };

  template <Job J>
  net::Task<Result<>> solve_under_newest(const typename J::Request& request, PinnedJob<J>& work, const Terms& terms);
  // `first` was made for the map of `pinned`.
  template <Job J>
  net::Task<> run_across_regions(const typename J::Request& request, J first, StagedPtr pinned, Terms terms,
                                 Done<typename J::Response> done);
  template <Job J>
  Result<typename J::Response> reply(J& job, const Staged& staged, bool refuse_degraded);

  const Shelf& shelf_;
  const Duration degraded_after_;
  overlay::Search search_;
  // Scratch space.
  std::vector<Coordinate> places_;
  uint32_t replies_ = 0;
  client::Balancer replicas_;
  net::Scope scope_;
};

}  // namespace kestrel::query
