#include "query/metrics/metric_keeper.h"

#include <set>

#include "client/error_details.h"
#include "closures/survey.h"
#include "net/shared_fetches.h"
#include "query/metrics/metric_blobs.h"
#include "query/metrics/metric_cache.h"
#include "query/regions/across_regions.h"
#include "query/staging/yielding_arena.h"
#include "snapshot/barrier_format.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::query {
namespace {

// A further metric would wait for longer than its caller does.
constexpr size_t kMostWaitingMetrics = 16;
constexpr Duration kRoomPause = 5ms;
// The calls that hold dropped parts may themselves be waiting, here or on another node.
constexpr Duration kLongestWaitForRoom = 1s;
constexpr Duration kTidyingPeriod = 1s;
constexpr Duration kSurveysKeptFor = 10s;
constexpr Duration kRenewalPatience = 3s;
constexpr Duration kLongestHoldUp = 1s;
// After a part has had to wait for roads, those that have not go first for so long.
constexpr Duration kOthersGoFirstFor = 2s;
// For replicas that have yet to stage a snapshot.
constexpr Duration kStagingPause = 40ms;
// Customizing has every thread for at most one part in so many of the time, and otherwise a quarter of them.
constexpr int kRestsForAHaste = 4;
constexpr Duration kLongestHaste = 1s;

tl::unexpected<Error> too_busy() {
  return tl::unexpected{Error{Code::kResourceExhausted, "too many different metrics are asked of this node", 1s}};
}

tl::unexpected<Error> too_full() {
  return tl::unexpected{Error{Code::kResourceExhausted, "the metrics in use fill this node's --metric-memory", 1s}};
}

tl::unexpected<Error> too_wide() {
  return tl::unexpected{client::with_reason(
      client::pb::Refusal::NEVER_FITS,
      {Code::kResourceExhausted, "the call needs more regions than this node's --metric-memory holds; split it"})};
}

uint64_t likely_bytes(const PartOrder& order) {
  if (order.earlier && order.earlier->costs) return order.earlier->bytes;
  return order.live->costs.regions[order.region]->bytes() + order.groundwork.bytes();
}

}  // namespace

// All but the customizing is done on `thread_`.
class MetricKeeper::Workshop {
 public:
  Workshop(const Shelf& shelf, const cluster::ViewSource& views, const snapshot::Feed& feed,
           const MetricOptions& options)
      : shelf_(shelf),
        blobs_(shelf, feed),
        cache_(options.budget_bytes),
        all_(options.threads),
        few_((options.threads + 3) / 4),
        for_views_((options.threads + 3) / 4),
        thread_("metrics", options.credentials),
        replicas_(thread_.loop(), views, {.detours = true}),
        scope_(thread_.loop()) {
    scope_.every(kTidyingPeriod, [this] {
      cache_.tidy(shelf_, scope_.now());
      if (scope_.now() - surveyed_at_ > kSurveysKeptFor) surveys_ = nullptr;
    });
  }

  ~Workshop() {
    thread_.stop();
    customizer_.stop();
  }

  struct Wish {
    StagedPtr live;
    MetricId metric;
    std::vector<RegionId> regions;
    Instant deadline;
    // No call asks yet.
    bool is_renewal = false;
  };

  MetricBlobs& blobs() { return blobs_; }
  const MetricCache& cache() const { return cache_; }
  void start(Wish wish, Callback<void(Result<StagedPtr>)> done) {
    scope_.spawn(fulfil(std::move(wish), std::move(done)));
  }
  void start(pb::BorderRequest request, Instant deadline, Callback<void(Result<pb::BorderResponse>)> done) {
    scope_.spawn(send_border(std::move(request), deadline, std::move(done)));
  }
  std::future<void> start_renewal() {
    std::promise<void> ended;
    std::future<void> future = ended.get_future();
    scope_.spawn(renew(std::move(ended)));
    return future;
  }

 private:
  using Key = MetricCache::Key;
  using ComingPart = net::Future<Result<MetricPartPtr>>;
  using Parts = IdVector<RegionId, MetricPartPtr>;
  // With the part's own key, and whether its region is held.
  using Version = std::tuple<Key, uint64_t, bool>;
  // The first goes first. So calls of a metric in demand wait neither for its other regions nor for a flood of others.
  enum class Need : uint8_t { kUsualCall, kRenewal, kOtherCall };
  struct Waiting {
    StagedPtr live;
    std::pair<Need, Instant> turn;
    // That of a wish which has ended is ready.
    std::vector<ComingPart> outcomes;
    bool is_for_call = false;
    bool lacked_roads = false;
    bool is_being_made = false;
  };

  Need need_of(const Wish& wish) const {
    if (wish.is_renewal) return Need::kRenewal;
    return in_demand_.contains(wish.metric) ? Need::kUsualCall : Need::kOtherCall;
  }

  // Avoiding roads shares most costs with the live metric, so only a slot's size is known beforehand.
  bool can_never_fit(const Wish& wish) const {
    uint64_t bytes = 0;
    int held = 0;
    for (const RegionId region : wish.regions) {
      if (!wish.live->holds(region)) continue;
      const MetricPartPtr kept = cache_.part(*wish.live, {wish.metric, region});
      bytes += kept ? kept->bytes : likely_bytes(cache_.order_for(wish.live, {wish.metric, region}));
      ++held;
    }
    return wish.metric.slot && held > 1 && bytes > cache_.budget_bytes();
  }

  // Ends by the wish's deadline, and leaves nothing in the queue that no other wish waits for.
  net::Task<Result<Parts>> gather(const Wish& wish) {
    if (!wish.is_renewal && can_never_fit(wish)) co_return too_wide();
    const std::span<const RegionId> pinned{wish.regions.data(), wish.is_renewal ? 0 : wish.regions.size()};
    for (const RegionId region : pinned) cache_.pin({wish.metric, region});
    std::vector<ComingPart> coming;
    coming.reserve(wish.regions.size());
    for (const RegionId region : wish.regions) coming.push_back(part_for(wish, region));
    const auto give_up = [coming] {
      for (const ComingPart& part : coming) part.set(too_busy());
    };
    const net::TimerId timer = scope_.after(wish.deadline - scope_.now(), give_up);
    Result<Parts> parts = Parts(wish.live->costs.regions.size());
    for (size_t i = 0; parts && i < coming.size(); ++i) {
      const Result<MetricPartPtr> part = co_await coming[i];
      if (part) (*parts)[wish.regions[i]] = *part;
      if (!part) parts = error_of(part);
    }
    scope_.cancel(timer);
    for (const RegionId region : pinned) cache_.unpin({wish.metric, region});
    if (!parts) {
      give_up();
      drop_unwanted();
    }
    co_return parts;
  }

  void drop_unwanted() {
    std::erase_if(waiting_, [this](const auto& one) {
      const bool is_unwanted =
          !one.second.is_being_made && std::ranges::all_of(one.second.outcomes, &ComingPart::ready);
      if (is_unwanted) finish(one.first, too_busy());
      return is_unwanted;
    });
  }

  net::Task<> fulfil(Wish wish, Callback<void(Result<StagedPtr>)> done) {
    Result<Parts> parts = co_await gather(wish);
    if (!parts) co_return done(error_of(parts));
    done(for_views_.execute([&] { return cache_.view_with(*wish.live, wish.metric, std::move(*parts)); }));
  }

  net::Task<> send_border(pb::BorderRequest request, Instant deadline,
                          Callback<void(Result<pb::BorderResponse>)> done) {
    const Result<MetricId> metric = MetricId::parse(request.metric());
    if (!metric) co_return done(error_of(metric));
    const RegionId region{request.region()};
    const Wish wish{shelf_.find(request.snapshot()), *metric, {region}, deadline};
    if (!wish.live || !wish.live->holds(Home{wish.live->map_key, region}))
      co_return done(error(Code::kAborted, "a replica lacks region {} under snapshot {}", region, request.snapshot()));
    const Result<Parts> parts = co_await gather(wish);
    if (!parts) co_return done(error_of(parts));
    const MetricPart& part = *(*parts)[region];
    part.note_use(scope_.now());
    pb::BorderResponse response;
    response.set_border(part.border->to_bytes());
    if (part.barriers) response.set_barriers(snapshot::encode_barriers(*part.barriers));
    done(std::move(response));
  }

  ComingPart part_for(const Wish& wish, RegionId region) {
    const Key key{wish.metric, region};
    if (const MetricPartPtr kept = cache_.part(*wish.live, key)) {
      const ComingPart ready;
      ready.set(kept);
      return ready;
    }
    const bool is_held = wish.live->holds(region);
    const Version version{key, snapshot::metric_key(wish.live->snapshot->manifest, region, wish.metric), is_held};
    const auto [outcome, is_first] = under_way_.join(version);
    if (is_first) is_held ? enqueue(wish, version) : scope_.spawn(fetch(wish, version));
    if (const auto found = waiting_.find(version); found != waiting_.end()) {
      Waiting& waiting = found->second;
      if (wish.live->id() > waiting.live->id()) waiting.live = wish.live;
      waiting.turn.first = std::min(waiting.turn.first, need_of(wish));
      waiting.outcomes.push_back(outcome);
      waiting.is_for_call |= !wish.is_renewal;
    }
    return outcome;
  }

  // Calls with more time may join this one.
  net::Task<> fetch(Wish wish, Version version) {
    const Key key = std::get<Key>(version);
    pb::BorderRequest request;
    request.set_snapshot(wish.live->id());
    request.set_metric(key.metric.name());
    request.set_region(key.region.value);
    const Instant deadline = std::max(wish.deadline, scope_.now() + kRenewalPatience);
    Result<pb::BorderResponse> reply;
    while (true) {
      const auto asked = ask_holders(replicas_, {wish.live->map_key, key.region}, kBorder, request, deadline);
      reply = co_await asked;
      const bool is_ahead = !shelf_.choose(wish.live->id()) && scope_.now() + kStagingPause < deadline;
      if (reply || reply.error().code != Code::kAborted || !is_ahead) break;
      co_await scope_.sleep(kStagingPause);
    }
    finish(version, reply.and_then([&](const pb::BorderResponse& sent) {
      return read_part({wish.live, key.metric, key.region}, sent.border(), sent.barriers());
    }));
  }

  void enqueue(const Wish& wish, const Version& version) {
    std::set<MetricId> metrics{wish.metric};
    for (const auto& [other, waiting] : waiting_) {
      if (!waiting.is_being_made) metrics.insert(std::get<Key>(other).metric);
    }
    if (metrics.size() > kMostWaitingMetrics && need_of(wish) == Need::kOtherCall) return finish(version, too_busy());
    waiting_[version] = {wish.live, {need_of(wish), scope_.now()}, {}};
    if (!std::exchange(is_customizing_, true)) scope_.spawn(work_off_queue());
  }

  // A renewal is made beside the part in service, or not at all. A call's part may take that one's place.
  MetricCache::Room make_room(const Key& key, const Waiting& waiting,
                              std::shared_ptr<const overlay::RegionCosts>& salvage) {
    const uint64_t bytes = likely_bytes(cache_.order_for(waiting.live, key));
    const Instant now = scope_.now();
    const MetricCache::Room room = cache_.make_room(bytes, key, now, &salvage);
    const bool tries_again =
        room == MetricCache::Room::kNone && waiting.is_for_call && cache_.drop_doubles(bytes, key, waiting.live, now);
    return tries_again ? cache_.make_room(bytes, key, now, &salvage) : room;
  }

  net::Task<> work_off_queue() {
    using enum MetricCache::Room;
    Instant had_room = scope_.now();
    while (!waiting_.empty()) {
      const bool others_go_first = scope_.now() < lacked_roads_at_ + kOthersGoFirstFor;
      const auto next = std::ranges::min_element(waiting_, {}, [&](const auto& one) {
        return std::pair{others_go_first && one.second.lacked_roads, one.second.turn};
      });
      const Version version = next->first;
      const Key key = std::get<Key>(version);
      std::shared_ptr<const overlay::RegionCosts> salvage;
      const MetricCache::Room room = make_room(key, next->second, salvage);
      if (room == kOnceCallsHaveEnded && scope_.now() < had_room + kLongestWaitForRoom) {
        co_await scope_.sleep(kRoomPause);
        continue;
      }
      const StagedPtr live = next->second.live;
      if (room != kNow) {
        waiting_.erase(next);
        finish(version, too_full());
        continue;
      }
      PartOrder order = cache_.order_for(live, key);
      order.to_overwrite = std::move(salvage);
      order.surveys = surveys_of(live->costs.map());
      const auto customized = customize(std::move(order));
      next->second.is_being_made = true;
      Result<std::unique_ptr<MetricPart>> part = co_await customized;
      if (!part || !*part || (surveys_ && surveys_->are_large())) surveys_ = nullptr;
      if (part && !*part) {
        put_back(next->second);
      } else {
        waiting_.erase(next);
        finish(version, std::move(part));
      }
      had_room = scope_.now();
    }
    is_customizing_ = false;
  }

  void put_back(Waiting& waiting) {
    waiting.is_being_made = false;
    waiting.lacked_roads = true;
    waiting.turn.second = lacked_roads_at_ = scope_.now();
    drop_unwanted();
  }

  std::shared_ptr<closures::Surveys> surveys_of(const map::Map& map) {
    if (!surveys_ || surveys_->map().id() != map.id()) surveys_ = std::make_shared<closures::Surveys>(map);
    surveyed_at_ = scope_.now();
    return surveys_;
  }

  net::Future<Result<std::unique_ptr<MetricPart>>> customize(PartOrder order) {
    const net::Future<Result<std::unique_ptr<MetricPart>>> outcome;
    customizer_.loop().post([this, outcome, order = std::move(order)]() mutable {
      scope_.post([outcome, part = customize_now(std::move(order))]() mutable { outcome.set(std::move(part)); });
    });
    return outcome;
  }

  Result<std::unique_ptr<MetricPart>> customize_now(PartOrder order) {
    const Instant start = BootClock::now();
    try {
      auto part = (start + kRestsForAHaste * kLongestHaste > rested_at_ ? all_ : few_).execute([&] {
        return customize_part(std::move(order), std::bind_front(&MetricBlobs::get, &blobs_));
      });
      const Instant end = BootClock::now();
      rested_at_ = std::min(std::max(rested_at_, start) + kRestsForAHaste * (end - start),
                            end + 2 * kRestsForAHaste * kLongestHaste);
      return part;
    } catch (const Failure& failure) {  // Of barriers that pass the overlay's limits.
      return error(failure.code(), "{}", failure.what());
    } catch (const std::exception& problem) {
      return error(Code::kUnavailable, "customizing the call's metric failed: {}", problem.what());
    }
  }

  void finish(const Version& version, Result<std::unique_ptr<MetricPart>> part) {
    if (!part) return under_way_.finish(version, error_of(part));
    under_way_.finish(version, cache_.add(std::get<Key>(version), std::move(*part), scope_.now()));
  }

  // A part that fails is left to the call that needs it.
  net::Task<> renew(std::promise<void> ended) {
    cache_.tidy(shelf_, scope_.now());
    const StagedPtr newest = shelf_.newest();
    std::vector<net::Future<std::monostate>> renewals;
    in_demand_.clear();
    for (auto& [metric, regions] : cache_.in_demand(scope_.now())) {
      in_demand_.insert(metric);
      if (!snapshot::check_metric(newest->costs.map(), newest->snapshot->manifest, metric)) continue;
      std::erase_if(regions, [&](RegionId region) { return !newest->costs.regions.ids().contains(region); });
      start({newest, metric, std::move(regions), scope_.now() + kRenewalPatience, true},
            [renewal = renewals.emplace_back()](const auto&) { renewal.set({}); });
    }
    for (const auto& renewal : renewals) co_await renewal;
    ended.set_value();
  }

  const Shelf& shelf_;
  MetricBlobs blobs_;
  MetricCache cache_;
  net::SharedFetches<Version, Result<MetricPartPtr>> under_way_;
  std::map<Version, Waiting> waiting_;
  bool is_customizing_ = false;
  // At the last renewal.
  std::set<MetricId> in_demand_;
  std::shared_ptr<closures::Surveys> surveys_;
  Instant surveyed_at_;
  Instant lacked_roads_at_;
  // Only the customizer touches these three.
  YieldingArena all_;
  YieldingArena few_;
  Instant rested_at_;
  YieldingArena for_views_;
  net::LoopThread thread_;
  net::LoopThread customizer_{"customizer"};
  client::Balancer replicas_;
  net::Scope scope_;
};

MetricKeeper::MetricKeeper(const Shelf& shelf, const cluster::ViewSource& views, const snapshot::Feed& feed,
                           const MetricOptions& options)
    : workshop_(std::make_unique<Workshop>(shelf, views, feed, options)) {}

MetricKeeper::~MetricKeeper() = default;

StagedPtr MetricKeeper::find(SnapshotId snapshot, const MetricId& metric) const {
  return workshop_->cache().find(snapshot, metric);
}

void MetricKeeper::provide(StagedPtr live, const MetricId& metric, std::vector<RegionId> regions, Instant deadline,
                           Callback<void(Result<StagedPtr>)> done) {
  workshop_->start({std::move(live), metric, std::move(regions), deadline}, std::move(done));
}

void MetricKeeper::provide_border(const pb::BorderRequest& request, Instant deadline,
                                  Callback<void(Result<pb::BorderResponse>)> done) {
  workshop_->start(request, deadline, std::move(done));
}

void MetricKeeper::renew() {
  workshop_->blobs().follow_shelf();
  if (bytes() != 0) workshop_->start_renewal().wait_for(kLongestHoldUp);
}

uint64_t MetricKeeper::bytes() const { return workshop_->cache().bytes_alive(); }

}  // namespace kestrel::query
