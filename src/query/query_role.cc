#include "query/query_role.h"

#include "base/priority.h"
#include "query/engine/call_tasks.h"
#include "query/regions/region_work.h"

namespace kestrel::query {
namespace {

// Reading and answering a request, which the meter cannot time.
constexpr Duration kTransportCost = 6us;
// How long other batches give way to those of matching calls.
constexpr Duration kBatchesGiveWayFor = 200ms;
// How long a node that has started is not ready, while it waits to become one of the query nodes that vote.
constexpr Duration kLongestJoining = 15s;

std::vector<std::string> ingest_urls_of(const cluster::Directory& directory) {
  std::vector<std::string> urls = directory.view()->urls_of(cluster::pb::INGEST);
  urls.insert(urls.end(), directory.ingest_urls().begin(), directory.ingest_urls().end());
  return urls;
}

uint64_t metric_budget(const QueryOptions& options, const cluster::Directory& directory) {
  constexpr uint64_t kLeastBytes = 256 << 20;
  if (options.metric_bytes != 0) return options.metric_bytes;
  return std::max(kLeastBytes, directory.self().max_segments() * kBytesForEachSegment / 8);
}

tl::unexpected<Error> lacks(SnapshotId id) { return error(Code::kAborted, "a replica lacks snapshot {}", id); }

}  // namespace

struct QueryRole::Worker {
  Worker(net::Loop& loop, QueryRole& role, const cluster::ViewSource& views, Duration degraded_after)
      : engine(loop, role.shelf_, views, degraded_after, &role.metrics_, &role.claims_), queue(loop) {}

  Engine engine;
  CallQueue queue;
  // What a call has cost lately, which is what a refused one is counted as.
  Duration usual_cost = 0ms;
};

QueryRole::QueryRole(const map::Library& maps, std::span<net::Loop* const> server_loops, net::Router& router,
                     cluster::Directory& directory, const QueryOptions& options)
    : answers_without_lease_(options.answers_without_lease),
      shelf_(directory.self().max_segments()),
      feed_thread_("feed", options.credentials),
      feed_(feed_thread_.loop(), {directory.ingest_urls(), &directory, directory.self().name()}),
      claims_(feed_thread_.loop(), router, shelf_, directory),
      metrics_(shelf_, directory, feed_,
               {options.credentials, static_cast<int>(server_loops.size()), metric_budget(options, directory)}),
      lease_thread_("lease", options.credentials),
      lease_(
          lease_thread_.loop(), router, options.voter, [&directory] { return ingest_urls_of(directory); },
          options.witnessed),
      stager_(
          maps, feed_, shelf_, static_cast<int>(server_loops.size()), directory.self().max_segments(),
          [this, &directory] {
            metrics_.renew();
            tell_staging(directory.self().machine());
            directory.report_now();
          },
          [this](SnapshotId id) { lease_.set_failed(id); }) {
  directory.learn_members_from([this] { return lease_.calling_members(); });
  lease_.on_change([this, &directory, told = SnapshotId{0}](const snapshot::Timetable& timetable) mutable {
    shelf_.set_in_service(timetable.current.snapshot);
    stager_.follow(timetable);
    if (std::exchange(told, timetable.current.snapshot) != timetable.current.snapshot) directory.report_now();
  });
  const auto add_thread = [&](Pool& pool, const std::string& name, void (*give_way)()) {
    net::Loop& loop = bulk_threads_.emplace_back(name, options.credentials).loop();
    loop.post(give_way);
    pool.queue.add_thread(loop);
    pool.workers.push_back(std::make_unique<Worker>(loop, *this, directory, options.degraded_after));
  };
  for (net::Loop* loop : server_loops) {
    workers_.push_back(std::make_unique<Worker>(*loop, *this, directory, options.degraded_after));
    loop->post([] { ask_for_slice(Slice::kShortest); });
    add_thread(for_batches_, "batch", yield_to_calls);
    add_thread(for_long_calls_, "bulk", yield_to_all);
  }
  serve_peers(router, kLabel);
  serve_peers(router, kBlock);
  serve_peers(router, kLeg);
  serve_peers(router, kFill);
  serve_peers(router, kWeigh);
  serve_peers(router, kPlateaus);
  serve_peers(router, kDraw);
  router.handle(kBorder, [this](const net::Call<pb::BorderRequest, pb::BorderResponse>& call) {
    metrics_.provide_border(call.request(), call.deadline(), [call](const auto& border) { call.reply(border); });
  });
  serve_shares(router);
  feed_.serve(router);

  feed_.on_newest([this](const snapshot::SnapshotPtr&) { stager_.wake(); });
  stager_.wake();
  directory.on_change(
      [this, &directory](const cluster::ViewPtr&) { follow(*directory.view(), directory.self().name()); });
  follow(*directory.view(), directory.self().name());
  directory.add_reporter([this, &directory](cluster::pb::Report& into) { report(*directory.view(), into); });
}

QueryRole::~QueryRole() {
  feed_.cancel();
  feed_thread_.stop();
  lease_thread_.stop();
  for (net::LoopThread& thread : bulk_threads_) thread.stop();
}

void QueryRole::schedule(const net::Exchange& exchange, Rank rank, const Terms& terms, Work work) {
  const net::Loop& loop = exchange.loop();
  Worker& here = **std::ranges::find(workers_, &loop, [](const auto& worker) { return &worker->engine.loop(); });
  here.queue.add(exchange.session(), rank.urgency, terms.deadline,
                 [this, &here, rank, terms, work = std::move(work)](const Result<Instant>& start) mutable {
                   if (!start) {
                     meter_.add(terms.home.region, here.usual_cost);
                     return work(error_of(start));
                   }
                   if (rank.urgency == Urgency::kBulk) return run_in_bulk(rank.if_bulk, terms, std::move(work));
                   run(here, terms.home.region, work, *start);
                 });
}

void QueryRole::run_in_bulk(BulkKind kind, const Terms& terms, Work work) {
  Pool& pool = kind == BulkKind::kLong ? for_long_calls_ : for_batches_;
  const Duration gives_way_for = kind == BulkKind::kBatch ? kBatchesGiveWayFor : 0s;
  pool.queue.add(gives_way_for, [this, &pool, terms, work = std::move(work)](const Result<size_t>& thread) {
    if (!thread) return work(error_of(thread));
    const Instant now = BootClock::now();
    if (now < terms.deadline) return run(*pool.workers[*thread], terms.home.region, work, now);
    work(error(Code::kDeadlineExceeded, "the call waited behind other large calls until its deadline"));
  });
}

void QueryRole::run(Worker& worker, RegionId region, const Work& work, Instant start) {
  try {
    work(&worker.engine);
  } catch (const std::exception& problem) {  // Dropping its work answers the caller.
    recover_from(problem, worker.engine.search());
  }
  const Duration cost = BootClock::now() - start + kTransportCost;
  worker.usual_cost += (cost - worker.usual_cost) / 64;
  meter_.add(region, cost);
}

// A piece of another node's call has been admitted there, and may be a matching call's, so it is the last to be shed.
template <typename In, typename Out>
void QueryRole::serve_peers(net::Router& router, const net::Method<In, Out>& method) {
  router.handle(method, [this](net::Call<In, Out> call) {
    const StagedPtr staged = shelf_.find(call.request().snapshot());
    if (!staged) return call.reply(lacks(call.request().snapshot()));
    const Terms terms{0, {staged->map_key, region_of(staged->costs.map(), call.request())}, call.deadline()};
    const Urgency urgency = is_bulk(call.request()) ? Urgency::kBulk : Urgency::kMatching;
    schedule(call.exchange(), {urgency, BulkKind::kLong}, terms, [call, staged](const Result<Engine*>& engine) {
      if (!engine) return call.reply(error_of(engine));
      if (call.request().metric().empty()) return call.reply(work_on(call.request(), *staged, (*engine)->search()));
      const JobTools tools = (*engine)->tools();
      spawn_for_call(tools, work_under_metric<In, Out>(call.request(), staged, tools, call.deadline(),
                                                       [call](const Result<Out>& reply) { call.reply(reply); }));
    });
  });
}

void QueryRole::serve_shares(net::Router& router) {
  router.handle(kShare, [this](const net::Call<pb::ShareRequest, v1::BatchResponse>& call) {
    const pb::ShareRequest& share = call.request();
    const StagedPtr staged = shelf_.find(share.snapshot());
    if (!staged) return call.reply(lacks(share.snapshot()));
    // Its work counts for its first call's region, which is a fair sample.
    const map::RegionGrid& grid = client::grid_for(staged->costs.map().region_grids(), share.batch());
    const Terms terms{0, {staged->map_key, client::home_region(grid, share.batch())}, call.deadline()};
    const Urgency urgency = share.bulk() ? Urgency::kBulk : Urgency::kMatching;
    schedule(call.exchange(), rank_of(urgency, share.batch()), terms, [call, staged](const Result<Engine*>& engine) {
      if (!engine) return call.reply(error_of(engine));
      (*engine)->answer_share(call.request(), staged, call.deadline(),
                              [call](const Result<v1::BatchResponse>& results) { call.reply(results); });
    });
  });
}

void QueryRole::follow(const cluster::ClusterView& view, const std::string& self_name) {
  Holdings holdings;
  for (const std::string& map_id : view.placed_maps())
    holdings[map_id] = view.regions_of(self_name, key_of_map(map_id));
  stager_.hold(std::move(holdings));
}

void QueryRole::tell_staging(const std::string& machine) {
  const StagedPtr newest = shelf_.newest();
  snapshot::pb::Staging staging;
  staging.set_snapshot(newest->id());
  for (const RegionId region : newest->regions()) staging.add_regions(region.value);
  staging.set_machine(machine);
  lease_.set_staging(std::move(staging));
}

void QueryRole::report(const cluster::ClusterView& view, cluster::pb::Report& report) {
  const Instant now = BootClock::now();
  const MapKey served = key_of_map(view.layout().map());
  const IdVector<RegionId, double>& loads = meter_.sample(served, view.region_count(), now);
  for (const std::string& map_id : view.placed_maps()) {
    const MapKey map = key_of_map(map_id);
    for (const RegionId region : ready_regions(map_id)) {
      cluster::pb::RegionReport& held = *report.add_regions();
      held.set_map(map.value);
      held.set_region(region.value);
      if (map == served && loads.ids().contains(region)) held.set_load(static_cast<float>(loads[region]));
    }
  }
  report_lease(report, now);
  const StagedPtr newest = shelf_.newest();
  if (!newest) return;
  report.set_snapshot(newest->id());
  if (const std::optional<Instant> as_of = newest->snapshot->as_of()) report.set_snapshot_age_ms(to_ms(now - *as_of));
}

void QueryRole::report_lease(cluster::pb::Report& report, Instant now) {
  const snapshot::Timetable::Slot slot = lease_.timetable().at(now);
  report.set_in_service(slot.snapshot);
  if (slot.snapshot == 0) return report.set_problem("it knows of no snapshot in service");
  if (slot.has_lapsed(now)) {
    const std::string reason = "it has no lease from most ingest nodes, or from all voting query nodes";
    return answers_without_lease_ ? report.set_warning(reason + ", so its answers may go back")
                                  : report.set_problem(reason);
  }
  leased_since_ = leased_since_.value_or(now);
  if (!lease_.has_joined() && now < *leased_since_ + kLongestJoining) report.set_problem("it is joining the voters");
}

// Of a map that is yet to be served, or no longer is, a region is ready once its layout is.
std::vector<RegionId> QueryRole::ready_regions(const std::string& map_id) const {
  const StagedPtr answering = shelf_.choose(0);
  const StagedPtr staged = answering ? answering : shelf_.newest();
  const snapshot::SnapshotPtr current = staged ? staged->snapshot : feed_.newest();
  if (current && current->manifest.map() != map_id) return stager_.prepared(map_id);
  std::vector<RegionId> regions = staged ? staged->regions() : std::vector<RegionId>{};
  std::erase_if(regions, [&](RegionId region) { return !shelf_.is_ready_for({staged->map_key, region}); });
  return regions;
}

}  // namespace kestrel::query
