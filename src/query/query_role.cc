#include "query/query_role.h"

#include <ctime>

#include "base/memory.h"
#include "base/priority.h"
#include "cluster/share.h"
#include "query/hint_key.h"
#include "query/kept_placings.h"
#include "query/metrics/metric_view.h"
#include "query/regions/region_work.h"

namespace kestrel::query {
namespace {

// Reading and answering a request, which the meter cannot time.
constexpr Duration kTransportCost = 6us;
// How long a node that has started is not ready, while it waits to become one of the query nodes that vote.
constexpr Duration kLongestJoining = 15s;

std::vector<std::string> ingest_urls_of(const cluster::Directory& directory) {
  std::vector<std::string> urls = directory.view()->urls_of(cluster::pb::INGEST);
  urls.insert(urls.end(), directory.ingest_urls().begin(), directory.ingest_urls().end());
  return urls;
}

MetricOptions metric_options(const QueryOptions& options, size_t threads, const std::shared_ptr<MemoryBudget>& budget) {
  constexpr uint64_t kLeastBytes = 256 << 20;
  const uint64_t memory = budget->limit();
  const bool is_set = options.metric_bytes != 0;
  return {.credentials = options.credentials,
          .threads = static_cast<int>(threads),
          .budget_bytes = is_set ? options.metric_bytes : std::max(kLeastBytes, memory / 8),
          .most_bytes = is_set ? options.metric_bytes : memory / 2,
          .kept = options.kept_metrics,
          .memory = budget};
}

tl::unexpected<Error> lacks(SnapshotId id) { return error(Code::kAborted, "a replica lacks snapshot {}", id); }

Duration processor_time_of_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

}  // namespace

QueryRole::Worker::Worker(net::Loop& loop, QueryRole& role, const cluster::ViewSource& views, Duration degraded_after)
    : engine(loop, role.shelf_, views, degraded_after, &role.metrics_, &role.claims_), queue(loop) {}

QueryRole::QueryRole(const map::Library& maps, std::span<net::Loop* const> server_loops, net::Router& router,
                     cluster::Directory& directory, const QueryOptions& options)
    : answers_without_lease_(options.answers_without_lease),
      budget_(std::make_shared<MemoryBudget>(memory_limit_for(usable_memory_bytes(), directory.self().max_segments()))),
      shelf_(budget_),
      withdrawn_(router),
      feed_thread_("feed", options.credentials),
      feed_(feed_thread_.loop(), {directory.ingest_urls(), &directory, directory.self().name()}),
      claims_(feed_thread_.loop(), router, shelf_, directory),
      metrics_(shelf_, directory, feed_, metric_options(options, server_loops.size(), budget_)),
      lease_thread_("lease", options.credentials),
      lease_(
          lease_thread_.loop(), router, options.voter, [&directory] { return ingest_urls_of(directory); },
          options.witnessed, options.witnessed_orders, options.votes, directory.self().machine()),
      stager_(
          maps, feed_, shelf_, static_cast<int>(server_loops.size()), budget_,
          [this, &directory] {
            metrics_.renew();
            tell_staging(directory.self().machine());
            directory.report_now();
            KeptPlacings::of_process().take_pages_if_wanted();
          },
          [this](SnapshotId id) { lease_.set_failed(id); }) {
  router.charge_calls_to(budget_);
  directory.learn_members_from([this] { return lease_.calling_members(); });
  lease_.on_change([this, &directory, told = SnapshotId{0}](const snapshot::Timetable& timetable) mutable {
    shelf_.set_in_service(timetable.current.snapshot);
    stager_.follow(timetable);
    if (std::exchange(told, timetable.current.snapshot) != timetable.current.snapshot) directory.report_now();
  });
  const auto add_thread = [&](BulkLane lane, const std::string& name, void (*give_way)()) {
    Pool& pool = pools_.at(static_cast<size_t>(lane));
    net::Loop& loop = bulk_threads_.emplace_back(name, options.credentials).loop();
    loop.post(give_way);
    pool.queue.add_thread(loop);
    pool.workers.push_back(std::make_unique<Worker>(loop, *this, directory, options.degraded_after));
  };
  for (net::Loop* loop : server_loops) {
    workers_.push_back(std::make_unique<Worker>(*loop, *this, directory, options.degraded_after));
    loop->post([] { ask_for_slice(Slice::kShortest); });
    add_thread(BulkLane::kSmallCalls, "batch", yield_to_calls);
    add_thread(BulkLane::kShort, "short", yield_to_calls);
    add_thread(BulkLane::kMedium, "medium", yield_to_all);
    add_thread(BulkLane::kLong, "bulk", yield_to_all);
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

  feed_.on_newest([this](const snapshot::SnapshotPtr& newest) {
    adopt_hint_key(newest->manifest.hint_key());
    stager_.wake();
  });
  stager_.wake();
  directory.on_change(
      [this, &directory](const cluster::ViewPtr&) { follow(*directory.view(), directory.self().name()); });
  // The leader will give those back, so the node can begin on them while it waits for a view.
  if (const Result<map::Map> map = maps.find(directory.last_share().map()))
    stager_.hold({{map->id(), cluster::regions_in(directory.last_share(), map->regions().size())}});
  if (const cluster::ViewPtr view = directory.view(); !view->empty()) follow(*view, directory.self().name());
  directory.add_reporter([this, &directory](cluster::pb::Report& into) { report(*directory.view(), into); });
}

QueryRole::~QueryRole() {
  feed_.cancel();
  feed_thread_.stop();
  lease_thread_.stop();
  for (net::LoopThread& thread : bulk_threads_) thread.stop();
}

QueryRole::Worker& QueryRole::worker_on(const net::Loop& loop) const {
  return **std::ranges::find(workers_, &loop, [](const auto& worker) { return &worker->engine.loop(); });
}

Context QueryRole::context_of(const net::Exchange& exchange, Urgency urgency) const {
  Context context = Context::of(exchange, urgency);
  context.withdrawal = withdrawn_.watch(exchange.request());
  context.is_passed_on = context.withdrawal.has_tag() && exchange.session().multiplexed;
  return context;
}

Duration QueryRole::note_work(Worker& worker, const Context& context) {
  const Duration cost = BootClock::now() - context.admitted + kTransportCost;
  worker.usual_cost += (cost - worker.usual_cost) / 64;
  worker.last_region = context.home.region;
  meter_.add(context.home.region, cost);
  return cost;
}

void QueryRole::run_in_bulk(net::Exchange& exchange, Context context, const Workload& workload, LargeWork work) {
  const BulkLane lane = costs_.lane_of(workload);
  const bool is_urgent = context.urgency >= Urgency::kMatching;
  // Their threads would take a third of the cores from the small calls.
  if (!is_urgent && lane != BulkLane::kShort && worker_on(exchange.loop()).queue.is_overloaded_for(*context.caller)) {
    work(CallLine::overloaded(), context);
    return;
  }
  const Duration gives_way_for = costs_.gives_way_for(workload);
  context.is_large = true;
  const bool may_have_age = exchange.session().multiplexed;
  context.came = may_have_age ? Origin::came_by(exchange.request().headers, exchange.arrived()) : exchange.arrived();
  if (!context.caller_gone) context.caller_gone = exchange.watch_caller();
  Pool& pool = pools_.at(static_cast<size_t>(lane));
  pool.queue.add(context, gives_way_for,
                 [this, &pool, &exchange, since = BootClock::now(), context, workload,
                  work = std::move(work)](const Result<size_t>& thread) mutable {
                   context.admitted = BootClock::now();
                   exchange.note_wait(context.admitted - since);
                   if (!thread) return void(work(error_of(thread), context));
                   Worker& worker = *pool.workers[*thread];
                   Duration spent{};
                   Begun begun;
                   run_large(worker, context, workload, spent,
                             [&] { return (begun = work(&worker.engine, context)).is_whole; });
                   if (!begun.rest) return;
                   pool.queue.go_on_in_steps(
                       *thread, [this, &worker, context, workload, spent, step = std::move(begun.rest)]() mutable {
                         context.admitted = BootClock::now();
                         // A step that throws is the last.
                         Engine::Progress progress = Engine::Progress::kAwaitsOthers;
                         run_large(worker, context, workload, spent,
                                   [&] { return (progress = step()) == Engine::Progress::kAnswered; });
                         return progress == Engine::Progress::kGoesOn;
                       });
                 });
}

void QueryRole::run_large(Worker& worker, const Context& context, const Workload& workload, Duration& spent,
                          std::invocable auto work) {
  run(worker, context, [&] {
    const Duration start = processor_time_of_thread();
    const bool is_whole = work();
    const Duration took = processor_time_of_thread() - start;
    context.caller->add_work(took);
    spent += took;
    if (is_whole) costs_.note(workload, spent);
  });
}

// A piece of another node's call has been admitted there, so it is refused only from a line that is far behind.
template <typename In, typename Out>
void QueryRole::take_piece(const net::Call<In, Out>& call, Home home, const Workload& workload, auto small_work,
                           auto large_work) {
  Context context = context_of(call.exchange(), Urgency::kExempt);
  if (!is_bulk(call.request())) {
    if (context.caller->is_greedy(context.arrived)) context.urgency = Urgency::kMatching;
    if (Origin::yields_in(*context.headers)) context.urgency = Urgency::kPiece;
  }
  context.home = home;
  admit(call.exchange(), context,
        [this, call, context, workload, small_work, large_work](const Result<Instant>& start) mutable {
          if (!start) return call.reply(error_of(start));
          context.admitted = *start;
          if (!is_bulk(call.request())) {
            Worker& here = worker_on(call.loop());
            return run_here(here, context, [&] { small_work(here.engine, context); });
          }
          run_in_bulk(call.exchange(), context, workload,
                      [call, large_work](const Result<Engine*>& engine, const Context& own) {
                        if (engine) return large_work(**engine, own);
                        call.reply(error_of(engine));
                        return Begun{};
                      });
        });
}

template <typename In, typename Out>
void QueryRole::serve_peers(net::Router& router, const net::Method<In, Out>& method) {
  router.handle(method, [this](const net::Call<In, Out>& call) {
    const StagedPtr staged = shelf_.find(call.request().snapshot());
    if (!staged) return call.reply(lacks(call.request().snapshot()));
    const Home home{staged->map_key, region_of(staged->costs.map(), call.request())};
    const auto work = [call, staged](Engine& engine, const Context& context) {
      if (call.request().metric().empty()) return call.reply(work_on(call.request(), *staged, engine.search()));
      const JobTools tools = engine.tools().for_call(context.origin());
      spawn_for_call(tools, work_under_metric<In, Out>(call.request(), staged, tools, context.deadline,
                                                       [call](const Result<Out>& reply) { call.reply(reply); }));
    };
    take_piece(call, home, workload_of(call.request()), work, [work](Engine& engine, const Context& context) {
      work(engine, context);
      return Begun{};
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
    const Home home{staged->map_key, client::home_region(grid, share.batch())};
    const Workload workload = share.bulk() ? workload_of(share.batch()) : Workload{};
    const auto done = [call](const Result<v1::BatchResponse>& results) { call.reply(results); };
    take_piece(
        call, home, workload,
        [&share, staged, done](Engine& engine, const Context& own) { engine.answer_share(share, staged, own, done); },
        [&share, staged, done](Engine& engine, const Context& own) {
          return Begun{.rest = engine.answer_share_in_steps(share, staged, own, done)};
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
  report.set_hops_per_second(static_cast<float>(meter_.hops_per_second()));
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

// If a map is yet to be served, or no longer is, a region of it is ready once its layout is.
std::vector<RegionId> QueryRole::ready_regions(const std::string& map_id) const {
  const StagedPtr answering = shelf_.choose(0);
  const StagedPtr staged = answering ? answering : shelf_.newest();
  const snapshot::SnapshotPtr current = staged ? staged->snapshot : feed_.newest();
  if (current && current->manifest.map() != map_id) return stager_.prepared(map_id);
  std::vector<RegionId> regions = staged ? staged->regions() : std::vector<RegionId>{};
  std::erase_if(regions, [&](RegionId region) {
    return !shelf_.is_ready_for({staged->map_key, region}) || !metrics_.has_kept_metrics({staged->map_key, region});
  });
  return regions;
}

}  // namespace kestrel::query
