#pragma once

#include <deque>

#include "client/batches.h"
#include "cluster/directory.h"
#include "net/loop_thread.h"
#include "query/engine/bulk_queue.h"
#include "query/engine/call_queue.h"
#include "query/engine/engine.h"
#include "query/engine/load_meter.h"
#include "query/metrics/metric_keeper.h"
#include "query/staging/stager.h"
#include "snapshot/service/lease_holder.h"

namespace kestrel::query {

struct QueryOptions {
  // For calls to other nodes.
  net::Credentials credentials;
  Duration degraded_after = snapshot::kDegradedAfter;
  snapshot::pb::Voter voter;
  snapshot::pb::Witnessed witnessed;
  // Whether a call with no floor gets a marked answer, rather than a refusal, once the node's lease has lapsed.
  bool answers_without_lease = false;
  // For the metrics that are not live. 0 stands for an eighth of the node's memory.
  uint64_t metric_bytes = 0;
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

  // Call it on the exchange's loop. `done` may be called on another thread. See Engine::answer.
  template <typename In, typename Out>
  void answer(const net::Exchange& exchange, const In& request, const std::derived_from<Terms> auto& terms,
              Done<Out> done) {
    const bool is_part = std::is_same_v<In, v1::BatchRequest> && exchange.request().headers.find(client::kPartHeader);
    schedule(exchange, rank_of(is_part ? Urgency::kBulk : client::urgency_of(request), request), terms,
             [&request, terms, done = std::move(done)](const Result<Engine*>& engine) mutable {
               if (!engine) return done(error_of(engine));
               (*engine)->answer(request, terms, std::move(done));
             });
  }

  // Has a node at home answer a large call. Reading and writing out a million pairs takes about as long as finding
  // them, so this too is done on a thread for large calls. Otherwise like `answer`.
  template <typename In, typename Out>
  void pass_on(const net::Exchange& exchange, const net::Method<In, Out>& method, const In& request, const Terms& terms,
               Done<Out> done) {
    schedule(exchange, rank_of(Urgency::kBulk, request), terms,
             [&method, &request, terms, done = std::move(done)](const Result<Engine*>& engine) mutable {
               if (!engine) return done(error_of(engine));
               (*engine)->replicas().call(terms.home.replicas(), method, request, client::Effort::bulk(terms.deadline),
                                          std::move(done));
             });
  }

  // Runs `work` when and where a call of this urgency would run, or has it refused. Otherwise like `answer`.
  template <std::invocable<Result<>> F>
  void run_in_turn(const net::Exchange& exchange, Urgency urgency, Instant deadline, F work) {
    schedule(
        exchange, {urgency}, {.deadline = deadline},
        [work = std::move(work)](const Result<Engine*>& engine) mutable { work(engine.map([](const Engine*) {})); });
  }

 private:
  struct Worker;
  // Gets an engine to work with, or the reason why the call is refused.
  using Work = Callback<void(Result<Engine*>)>;
  struct Rank {
    Urgency urgency;
    BulkKind if_bulk = BulkKind::kMatching;
  };
  struct Pool {
    BulkQueue queue;
    std::vector<std::unique_ptr<Worker>> workers;
  };

  static Rank rank_of(Urgency urgency, const auto& request) {
    return urgency == Urgency::kBulk ? Rank{urgency, bulk_kind_of(request)} : Rank{urgency};
  }
  void schedule(const net::Exchange& exchange, Rank rank, const Terms& terms, Work work);
  void run_in_bulk(BulkKind kind, const Terms& terms, Work work);
  void run(Worker& worker, RegionId region, const Work& work, Instant start);
  template <typename In, typename Out>
  void serve_peers(net::Router& router, const net::Method<In, Out>& method);
  void serve_shares(net::Router& router);
  void follow(const cluster::ClusterView& view, const std::string& self_name);
  void tell_staging(const std::string& machine);
  std::vector<RegionId> ready_regions(const std::string& map_id) const;
  void report_lease(cluster::pb::Report& report, Instant now);
  void report(const cluster::ClusterView& view, cluster::pb::Report& report);

  const bool answers_without_lease_;
  Shelf shelf_;
  LoadMeter meter_;
  net::LoopThread feed_thread_;
  snapshot::Feed feed_;
  Claims claims_;
  std::deque<net::LoopThread> bulk_threads_;
  MetricKeeper metrics_;
  std::vector<std::unique_ptr<Worker>> workers_;
  // A batch of small calls goes on in many short steps, and none of them should wait for a table to end.
  Pool for_batches_;
  Pool for_long_calls_;
  // When it first had a lease.
  std::optional<Instant> leased_since_;
  net::LoopThread lease_thread_;
  snapshot::LeaseHolder lease_;
  Stager stager_;
};

}  // namespace kestrel::query
