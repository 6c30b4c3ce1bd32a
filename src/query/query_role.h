#pragma once

#include <deque>

#include "client/methods.h"
#include "cluster/directory.h"
#include "net/loop_thread.h"
#include "query/engine/bulk_queue.h"
#include "query/engine/call_queue.h"
#include "query/engine/call_tasks.h"
#include "query/engine/costs.h"
#include "query/engine/engine.h"
#include "query/engine/load_meter.h"
#include "query/metrics/metric_keeper.h"
#include "query/staging/stager.h"
#include "snapshot/service/lease_holder.h"

namespace kestrel::query {

struct QueryOptions {
  // The node presents these when it calls other nodes.
  net::Credentials credentials;
  Duration degraded_after = snapshot::kDegradedAfter;
  snapshot::pb::Voter voter;
  snapshot::VoteDisk* votes = nullptr;
  snapshot::pb::Witnessed witnessed;
  snapshot::WitnessedOrders witnessed_orders;
  // Whether a call with no floor gets a marked answer, rather than a refusal, once the node's lease has lapsed.
  bool answers_without_lease = false;
  // For the metrics that are not live. 0 stands for an eighth of the node's memory.
  uint64_t metric_bytes = 0;
  // These metrics are made before any call asks for them, as MetricOptions describes.
  std::set<MetricId> kept_metrics;
};

// All that a query node does: it stages snapshots for the regions that it is given, and answers calls from them.
//
// Small calls are answered on the server's thread that read them, matching calls first. Large ones, and staging, have
// threads of their own that give way to those. Make it before the server starts, and destroy it after the server and
// the directory's loop have stopped.
class QueryRole {
 public:
  QueryRole(const map::Library& maps, std::span<net::Loop* const> server_loops, net::Router& router,
            cluster::Directory& directory, const QueryOptions& options);
  ~QueryRole();

  // Whether this node has the call's home region under a snapshot that is new enough.
  bool is_at_home(const Terms& terms) const { return shelf_.is_at_home(terms); }
  const snapshot::LeaseHolder& lease() const { return lease_; }
  snapshot::LeaseHolder& lease() { return lease_; }
  uint64_t metric_bytes() const { return metrics_.bytes(); }
  MemoryAccount memory() const { return stager_.memory(); }
  bool answers_without_lease() const { return answers_without_lease_; }
  // Null until one is heard of.
  snapshot::SnapshotPtr newest_heard() const { return feed_.newest(); }
  bool has_heard_of(SnapshotId id) const {
    const snapshot::SnapshotPtr newest = feed_.newest();
    return newest && newest->id() >= id;
  }
  // The one that it answers from. Null until it has one.
  snapshot::SnapshotPtr newest_snapshot() const {
    const StagedPtr answering = shelf_.choose(0);
    return answering ? answering->snapshot : nullptr;
  }

  Context context_of(const net::Exchange& exchange, Urgency urgency) const;
  void note_hop() { meter_.add_hop(); }

  // The one step of admission, for a call that has been read but not decoded. Calls `work(Result<Instant>)` on its
  // loop, with the present time or with the reason why the call is refused. See CallQueue. Here and below, the work
  // must keep the exchange alive.
  template <typename F>
  void admit(net::Exchange& exchange, const Context& context, F work) {
    Worker& here = worker_on(exchange.loop());
    here.queue.add(context, [this, &here, &exchange, arrived = context.arrived,
                             work = std::move(work)](const Result<Instant>& start) mutable {
      // Placement must see the demand. A refused call's region is unknown, and the last answer's is a fair sample.
      if (!start) meter_.add(here.last_region, here.usual_cost);
      exchange.note_wait((start ? *start : exchange.loop().now()) - arrived);
      work(start);
    });
  }

  // The rest is for a call that has been admitted, on the exchange's loop. `done` may be called on another thread.
  // See Engine::answer.
  template <typename In, typename Out>
  void answer(net::Exchange& exchange, const In& request, const Context& context, Done<Out> done) {
    if (!context.is_part && !client::is_bulk(request) && !client::is_long(request)) {
      Worker& here = worker_on(exchange.loop());
      return run_here(here, context, [&] { here.engine.answer(request, context, std::move(done)); });
    }
    run_in_bulk(exchange, context, workload_of(request),
                [&request, done = std::move(done)](const Result<Engine*>& engine, const Context& own) mutable {
                  if (!engine) {
                    done(error_of(engine));
                    return Begun{};
                  }
                  if constexpr (std::is_same_v<In, v1::BatchRequest>) {
                    return Begun{.rest = (*engine)->answer_in_steps(request, own, std::move(done))};
                  } else {
                    return Begun{.is_whole = (*engine)->answer(request, own, std::move(done))};
                  }
                });
  }

  // What a call's work on a thread for large calls has come to.
  struct Begun {
    // Whether it was all of the call's work, whose cost is then learned from.
    bool is_whole = false;
    // If there is one, the thread goes on with it.
    Engine::Step rest;
  };
  // Gets an engine on a thread for large calls, or the reason why the call is refused. The context is for that thread.
  using LargeWork = Callback<Begun(Result<Engine*>, const Context&)>;
  // For any large step of a call, such as decoding it or passing it on.
  void run_in_bulk(net::Exchange& exchange, Context context, const Workload& workload, LargeWork work);

 private:
  struct Worker {
    Worker(net::Loop& loop, QueryRole& role, const cluster::ViewSource& views, Duration degraded_after);

    Engine engine;
    CallQueue queue;
    // What a call has cost lately, which is what a refused one is counted as.
    Duration usual_cost = 0ms;
    RegionId last_region;
  };
  struct Pool {
    BulkQueue queue;
    std::vector<std::unique_ptr<Worker>> workers;
  };

  Worker& worker_on(const net::Loop& loop) const;
  // Dropping the call's `done` answers its caller if the work throws. Returns the time since it was admitted.
  Duration run(Worker& worker, const Context& context, std::invocable auto work) {
    try {
      work();
    } catch (const std::exception& problem) {
      recover_from(problem, worker.engine.search());
    }
    return note_work(worker, context);
  }
  // A serving thread gives way to no other, so the time that passes stands for its CPU time, which is dear to read.
  void run_here(Worker& worker, const Context& context, std::invocable auto work) {
    context.caller->add_work(run(worker, context, work));
  }
  // For a large call's work, or a step of that, which returns whether all is done. It adds its time to `spent`.
  void run_large(Worker& worker, const Context& context, const Workload& workload, Duration& spent,
                 std::invocable auto work);
  Duration note_work(Worker& worker, const Context& context);
  // Both kinds of work get an engine and a context. The first sees a small piece through on this thread. The second is
  // for a large piece, and returns a Begun.
  template <typename In, typename Out>
  void take_piece(const net::Call<In, Out>& call, Home home, const Workload& workload, auto small_work,
                  auto large_work);
  template <typename In, typename Out>
  void serve_peers(net::Router& router, const net::Method<In, Out>& method);
  void serve_shares(net::Router& router);
  void follow(const cluster::ClusterView& view, const std::string& self_name);
  void tell_staging(const std::string& machine);
  std::vector<RegionId> ready_regions(const std::string& map_id) const;
  void report_lease(cluster::pb::Report& report, Instant now);
  void report(const cluster::ClusterView& view, cluster::pb::Report& report);

  const bool answers_without_lease_;
  const std::shared_ptr<MemoryBudget> budget_;
  Shelf shelf_;
  LoadMeter meter_;
  client::WithdrawnCalls withdrawn_;
  net::LoopThread feed_thread_;
  snapshot::Feed feed_;
  Claims claims_;
  std::deque<net::LoopThread> bulk_threads_;
  MetricKeeper metrics_;
  std::vector<std::unique_ptr<Worker>> workers_;
  CostMeter costs_;
  // There is one pool for each BulkLane.
  std::array<Pool, kBulkLanes> pools_;
  // When it first had a lease.
  std::optional<Instant> leased_since_;
  net::LoopThread lease_thread_;
  snapshot::LeaseHolder lease_;
  Stager stager_;
};

}  // namespace kestrel::query
