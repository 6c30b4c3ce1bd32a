#include "query/metrics/metric_keeper.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "client/error_details.h"
#include "closures/survey.h"
#include "net/shared_fetches.h"
#include "query/metrics/metric_blobs.h"
#include "query/metrics/metric_cache.h"
#include "query/regions/across_regions.h"
#include "query/staging/yielding_arena.h"
#include "snapshot/barrier_format.h"
#include "snapshot/weights/forecast_seals.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::query {
namespace {

// How many parts may be made side by side. A plan takes one thread, and an index of each region that it comes to.
constexpr int kMostLanes = 8;
// A further metric would wait for longer than its caller does.
constexpr size_t kMostWaitingMetrics = 16;
constexpr size_t kMostUnfinishedBytes = size_t{256} << 20;
constexpr Duration kRoomPause = 5ms;
// The calls that hold dropped parts may themselves be waiting, here or on another node.
constexpr Duration kLongestWaitForRoom = 1s;
constexpr Duration kTidyingPeriod = 1s;
constexpr Duration kSurveysKeptFor = 10s;
constexpr Duration kRenewalPatience = 3s;
constexpr Duration kLongestHoldUp = 1s;
constexpr Duration kLongestHoldUpForKept = 3s;
constexpr Duration kHoldUpPause = 20ms;
// For kept metrics, and for parts that no switch waits for.
constexpr Duration kBackgroundPatience = 20s;
// From when the next is staged. Its parts make room as they go.
constexpr Duration kLastSnapshotLeavesWithin = 4s;
// After a part has had to wait for roads, those that have not go first for so long.
constexpr Duration kOthersGoFirstFor = 2s;
// For replicas that have yet to stage a snapshot.
constexpr Duration kStagingPause = 40ms;
// Customizing has every thread for at most one part in so many of the time, and otherwise a quarter of them.
constexpr int kRestsForAHaste = 4;
constexpr Duration kLongestHaste = 2s;

tl::unexpected<Error> too_busy() {
  return tl::unexpected{Error{Code::kResourceExhausted, "too many different metrics are asked of this node", 1s}};
}

tl::unexpected<Error> too_full() {
  return tl::unexpected{
      Error{Code::kResourceExhausted, "the metrics in use fill this node's memory for them (--metric-memory)", 1s}};
}

tl::unexpected<Error> too_wide() {
  return tl::unexpected{client::with_reason(
      client::pb::Refusal::NEVER_FITS,
      {Code::kResourceExhausted, "the call needs more regions than this node's --metric-memory holds; split it"})};
}

// The newest snapshot as it will be with its next forecasts, or null if it names none. No call may be answered from it.
StagedPtr with_next_forecasts(const Staged& newest) {
  std::optional<snapshot::pb::Manifest> manifest = snapshot::with_next_forecasts(newest.snapshot->manifest);
  if (!manifest) return nullptr;
  auto ahead = std::make_shared<Staged>(newest);
  ahead->snapshot = std::make_shared<const snapshot::Snapshot>(snapshot::Snapshot{.manifest = std::move(*manifest)});
  ahead->costs.labels.clear();
  return ahead;
}

}  // namespace

tl::unexpected<Error> metric_is_late() {
  return error(Code::kDeadlineExceeded, "its metric is still being customized; try again");
}

Duration hold_up_for_kept(const snapshot::Snapshot& in_service, Instant now) {
  const Instant switched = now + kLongestHoldUpForKept + timers::kRenewalPeriod + timers::kLease;
  for (const RegionId region : in_service.overdue.ids()) {
    if (in_service.is_overdue(region, switched)) return kLongestHoldUp;
  }
  return kLongestHoldUpForKept;
}

// All but the customizing is done on `thread_`.
class MetricKeeper::Workshop {
 public:
  Workshop(const Shelf& shelf, const cluster::ViewSource& views, const snapshot::Feed& feed,
           const MetricOptions& options)
      : shelf_(shelf),
        blobs_(shelf, feed),
        kept_(options.kept),
        memory_(options.memory),
        reserved_(memory_, MemoryBudget::Use::kMetrics),
        cache_(options.budget_bytes, options.most_bytes, options.kept, options.memory),
        all_(options.threads),
        few_((options.threads + 3) / 4),
        background_((options.threads + 3) / 4),
        for_views_((options.threads + 3) / 4),
        lanes_(std::min(options.threads, kMostLanes)),
        thread_("metrics", options.credentials),
        replicas_(thread_.loop(), views, {.detours = true}),
        scope_(thread_.loop()) {
    scope_.every(kTidyingPeriod, [this] {
      tidy();
      make_ahead();
      for (Lane& lane : lanes_) {
        if (!lane.is_busy() && scope_.now() - lane.surveyed_at > kSurveysKeptFor) lane.surveys = nullptr;
      }
    });
  }

  ~Workshop() {
    thread_.stop();
    for (Lane& lane : lanes_) lane.thread.stop();
  }

  // The first goes first. So calls of a metric in demand wait neither for its other regions nor for a flood of others.
  enum class Need : uint8_t { kUsualCall, kRenewal, kOtherCall, kBackground };

  struct Wish {
    bool is_of_call() const { return !unasked; }

    StagedPtr live;
    MetricId metric;
    std::vector<RegionId> regions;
    Instant deadline;
    // Set if no call asks yet.
    std::optional<Need> unasked;
    Instant made = BootClock::now();
  };

  MetricBlobs& blobs() { return blobs_; }
  const MetricCache& cache() const { return cache_; }
  bool keeps_metrics() const { return !kept_.empty(); }
  // A node that has served one map stays ready through a switch, as a few calls that wait do less harm than no node.
  bool has_kept_metrics(Home home) const {
    const std::scoped_lock lock{made_once_mutex_};
    if (!made_once_) return kept_.empty();
    return made_once_->first != home.map_key || std::ranges::binary_search(made_once_->second, home.region);
  }
  void start(Wish wish, Callback<void(Result<StagedPtr>)> done) {
    scope_.spawn(fulfil(std::move(wish), std::move(done)));
  }
  void start(pb::BorderRequest request, Instant deadline, Callback<void(Result<pb::BorderResponse>)> done) {
    scope_.spawn(send_border(std::move(request), deadline, std::move(done)));
  }
  // The first is ready once the kept metrics are, and the second once all are.
  std::pair<std::future<void>, std::future<void>> start_renewal() {
    std::promise<void> kept_ended, ended;
    std::pair futures{kept_ended.get_future(), ended.get_future()};
    scope_.spawn(renew(std::move(kept_ended), std::move(ended)));
    return futures;
  }

 private:
  using Key = MetricCache::Key;
  using ComingPart = net::Future<Result<MetricPartPtr>>;
  using Parts = IdVector<RegionId, MetricPartPtr>;
  // With the part's own key, and whether its region is held.
  using Version = std::tuple<Key, uint64_t, bool>;
  // A thread that makes one part at a time, with the help of an arena's.
  struct Lane {
    bool is_busy() const { return arena != nullptr; }

    net::LoopThread thread{"customizer"};
    std::shared_ptr<closures::Surveys> surveys;
    Instant surveyed_at;
    // Null while it is idle.
    YieldingArena* arena = nullptr;
    // What its part is likely to take.
    uint64_t reserved_bytes = 0;
  };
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
    if (wish.unasked) return *wish.unasked;
    return in_demand_.contains(wish.metric) ? Need::kUsualCall : Need::kOtherCall;
  }

  // Avoiding roads shares most costs with the live metric, so only a slot's size is known beforehand.
  bool can_never_fit(const Wish& wish) const {
    uint64_t bytes = 0;
    int held = 0;
    for (const RegionId region : wish.regions) {
      if (!wish.live->holds(region)) continue;
      const MetricPartPtr kept = cache_.part(*wish.live, {wish.metric, region});
      bytes += kept ? kept->bytes : cache_.order_for(wish.live, {wish.metric, region}).likely_bytes();
      ++held;
    }
    return wish.metric.slot && held > 1 && bytes > cache_.cap_for(wish.metric);
  }

  // Ends by the wish's deadline, and leaves nothing in the queue that no other wish waits for.
  net::Task<Result<Parts>> gather(const Wish& wish) {
    if (wish.is_of_call() && can_never_fit(wish)) co_return too_wide();
    const std::span<const RegionId> pinned{wish.regions.data(), wish.is_of_call() ? wish.regions.size() : 0};
    for (const RegionId region : pinned) cache_.pin({wish.metric, region});
    std::vector<ComingPart> coming;
    coming.reserve(wish.regions.size());
    for (const RegionId region : wish.regions) coming.push_back(part_for(wish, region));
    work_off_queue();
    const auto give_up = [coming] {
      for (const ComingPart& part : coming) part.set(metric_is_late());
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
      if (is_unwanted) finish(one.first, metric_is_late());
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
      waiting.is_for_call |= wish.is_of_call();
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
      const auto asked = ask_holders(replicas_, {wish.live->map_key, key.region}, kBorder, request, {}, deadline);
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
      if (!waiting.is_being_made && waiting.turn.first != Need::kBackground)
        metrics.insert(std::get<Key>(other).metric);
    }
    if (metrics.size() > kMostWaitingMetrics && need_of(wish) == Need::kOtherCall) return finish(version, too_busy());
    waiting_[version] = {wish.live, {need_of(wish), wish.made}, {}};
  }

  // A renewal is made beside the part in service, or not at all. A call's part may take that one's place.
  MetricCache::Room make_room(const Key& key, const Waiting& waiting,
                              std::shared_ptr<const overlay::RegionCosts>& salvage) {
    uint64_t bytes = cache_.order_for(waiting.live, key).likely_bytes();
    const Instant now = scope_.now();
    const bool can_wait = waiting.turn.first == Need::kBackground && now < ahead_since_ + kLastSnapshotLeavesWithin;
    const bool may_displace = waiting.is_for_call || (cache_.is_worth_room(key, now) && !can_wait);
    if (!may_displace && cache_.bytes_alive() + bytes > cache_.limit_for(key.metric)) return MetricCache::Room::kNone;
    if (is_making_parts()) {
      bytes += reserved_.bytes();
      // Nothing is dropped for a guess, as the parts that are being made may well take less.
      const bool has_room = cache_.bytes_alive() + bytes <= cache_.limit_for(key.metric);
      return has_room ? MetricCache::Room::kNow : MetricCache::Room::kOnceCallsHaveEnded;
    }
    const MetricCache::Room room = cache_.make_room(bytes, key, now, &salvage);
    const bool tries_again =
        room == MetricCache::Room::kNone && waiting.is_for_call && cache_.drop_doubles(bytes, key, waiting.live, now);
    return tries_again ? cache_.make_room(bytes, key, now, &salvage) : room;
  }

  // Labels that stand in the way go within moments, and their memory is free once the calls that use them have ended.
  MetricCache::Room reserve(uint64_t bytes) {
    using enum MetricCache::Room;
    if (reserved_.try_set(reserved_.bytes() + bytes)) return kNow;
    return bytes > memory_->share(MemoryBudget::Use::kMetrics) ? kNone : kOnceCallsHaveEnded;
  }

  bool is_making_parts() const { return std::ranges::any_of(lanes_, &Lane::is_busy); }

  // A part waits for any other version of itself that is being made, as it can share that one's cells. Of parts that
  // are equally urgent the largest goes first, so that the lanes end together.
  std::map<Version, Waiting>::iterator next_to_make() {
    std::set<Key> being_made;
    for (const auto& [version, waiting] : waiting_) {
      if (waiting.is_being_made) being_made.insert(std::get<Key>(version));
    }
    const bool is_background_busy = std::ranges::count(lanes_, &background_, &Lane::arena) > 0;
    const bool others_go_first = scope_.now() < lacked_roads_at_ + kOthersGoFirstFor;
    const auto is_held_up = [&](const auto& one) {
      return being_made.contains(std::get<Key>(one.first)) ||
             (one.second.turn.first == Need::kBackground && is_background_busy);
    };
    const auto next = std::ranges::min_element(waiting_, {}, [&](const auto& one) {
      return std::tuple{is_held_up(one), others_go_first && one.second.lacked_roads, one.second.turn,
                        -int64_t{one.second.live->costs.map().region(std::get<Key>(one.first).region).segments.size()}};
    });
    return next == waiting_.end() || is_held_up(*next) ? waiting_.end() : next;
  }

  // Starts as many parts as there are lanes and room for.
  void work_off_queue() {
    using enum MetricCache::Room;
    while (true) {
      const auto lane = std::ranges::find(lanes_, false, &Lane::is_busy);
      const auto next = next_to_make();
      if (lane == lanes_.end() || next == waiting_.end()) return lacks_room_since_.reset();
      const Version version = next->first;
      std::shared_ptr<const overlay::RegionCosts> salvage;
      MetricCache::Room room = make_room(std::get<Key>(version), next->second, salvage);
      PartOrder order = cache_.order_for(next->second.live, std::get<Key>(version));
      if (room == kNow) room = reserve(order.likely_bytes());
      if (room == kOnceCallsHaveEnded && (is_making_parts() || waits_for_room())) return;
      if (room != kNow) {
        waiting_.erase(next);
        finish(version, too_full());
        continue;
      }
      lacks_room_since_.reset();
      order.to_overwrite = std::move(salvage);
      order.surveys = surveys_of(*lane, order.live->costs.map());
      next->second.is_being_made = true;
      lane->arena = &arena_for(version, next->second);
      lane->reserved_bytes = order.likely_bytes();
      scope_.spawn(make(*lane, version, std::move(order)));
    }
  }

  // Returns false once it has waited for long enough.
  bool waits_for_room() {
    lacks_room_since_ = lacks_room_since_.value_or(scope_.now());
    if (scope_.now() >= *lacks_room_since_ + kLongestWaitForRoom) return false;
    scope_.cancel(room_timer_);
    room_timer_ = scope_.after(kRoomPause, [this] { work_off_queue(); });
    return true;
  }

  YieldingArena& arena_for(const Version& version, const Waiting& waiting) {
    if (waiting.turn.first == Need::kBackground) return background_;
    const bool is_rested = scope_.now() + kRestsForAHaste * kLongestHaste > rested_at_;
    return is_rested || kept_.contains(std::get<Key>(version).metric) ? all_ : few_;
  }

  // Time in which several lanes work counts once.
  void note_work_since(Instant start) {
    const Instant end = scope_.now();
    start = std::max(start, std::exchange(worked_until_, end));
    rested_at_ = std::min(std::max(rested_at_, start) + kRestsForAHaste * (end - start),
                          end + 2 * kRestsForAHaste * kLongestHaste);
  }

  net::Task<> make(Lane& lane, Version version, PartOrder order) {
    const Instant start = scope_.now();
    const net::Future<Result<std::unique_ptr<MetricPart>>> outcome;
    lane.thread.loop().post([this, outcome, &arena = *lane.arena, order = std::move(order)]() mutable {
      scope_.post([outcome, part = customize_in(arena, std::move(order))]() mutable { outcome.set(std::move(part)); });
    });
    Result<std::unique_ptr<MetricPart>> part = co_await outcome;
    if (!part || !*part || lane.surveys->are_large()) lane.surveys = nullptr;
    if (std::exchange(lane.arena, nullptr) != &background_) note_work_since(start);
    reserved_.set(reserved_.bytes() - std::exchange(lane.reserved_bytes, 0));
    Waiting& waiting = waiting_.at(version);
    if (part && !*part) {
      put_back(waiting);
    } else {
      waiting_.erase(version);
      finish(version, std::move(part));
    }
    work_off_queue();
  }

  void put_back(Waiting& waiting) {
    waiting.is_being_made = false;
    waiting.lacked_roads = true;
    waiting.turn.second = lacked_roads_at_ = scope_.now();
    drop_unwanted();
  }

  std::shared_ptr<closures::Surveys> surveys_of(Lane& lane, const map::Map& map) {
    if (!lane.surveys || lane.surveys->map().id() != map.id()) lane.surveys = std::make_shared<closures::Surveys>(map);
    lane.surveyed_at = scope_.now();
    return lane.surveys;
  }

  // This runs on a lane's thread.
  Result<std::unique_ptr<MetricPart>> customize_in(YieldingArena& arena, PartOrder order) const {
    try {
      return arena.execute([&] { return customize_part(std::move(order), blobs_); });
    } catch (const Failure& failure) {  // The barriers exceed the overlay's limits.
      return error(failure.code(), "{}", failure.what());
    } catch (const std::exception& problem) {
      return error(Code::kUnavailable, "customizing the call's metric failed: {}", problem.what());
    }
  }

  void finish(const Version& version, Result<std::unique_ptr<MetricPart>> part) {
    if (!part) return under_way_.finish(version, error_of(part));
    under_way_.finish(version, cache_.add(std::get<Key>(version), std::move(*part), scope_.now()));
  }

  void tidy() {
    const StagedPtr newest = shelf_.newest();
    if (cache_.bytes_alive() == 0) {
      ahead_ = nullptr;
    } else if (!ahead_ || ahead_->id() != newest->id() || ahead_->regions() != newest->regions()) {
      ahead_ = with_next_forecasts(*newest);
      ahead_since_ = scope_.now();
    }
    cache_.tidy(shelf_, scope_.now(), ahead_);
  }

  // A part that fails is left to the call that needs it.
  net::Task<> renew(std::promise<void> kept_ended, std::promise<void> ended) {
    tidy();
    const StagedPtr newest = shelf_.newest();
    std::map<MetricId, std::vector<RegionId>> wanted = cache_.in_demand(scope_.now());
    for (const MetricId& metric : kept_) {
      std::vector<RegionId>& regions = wanted[metric];
      std::erase_if(regions,
                    [&](RegionId id) { return newest->costs.regions.ids().contains(id) && newest->holds(id); });
      std::ranges::copy(newest->regions(), std::back_inserter(regions));
    }
    std::vector<std::pair<MetricId, net::Future<Result<>>>> renewals;
    in_demand_.clear();
    for (auto& [metric, regions] : wanted) {
      in_demand_.insert(metric);
      const net::Future<Result<>> renewal = renewals.emplace_back(metric, net::Future<Result<>>{}).second;
      if (const Result<> known = snapshot::check_metric(newest->costs.map(), newest->snapshot->manifest, metric);
          !known) {
        renewal.set(known);
        continue;
      }
      std::erase_if(regions, [&](RegionId region) { return !newest->costs.regions.ids().contains(region); });
      const Duration patience = kept_.contains(metric) ? kBackgroundPatience : kRenewalPatience;
      start({newest, metric, regions, scope_.now() + patience, Need::kRenewal},
            [renewal](const Result<StagedPtr>& view) { renewal.set(view.map([](const StagedPtr&) {})); });
    }
    for (const auto& [metric, renewal] : renewals) {
      if (!kept_.contains(metric)) continue;
      const Result<> renewed = co_await renewal;
      note_kept(metric, renewed);
    }
    if (!kept_.empty()) {
      const std::scoped_lock lock{made_once_mutex_};
      made_once_ = {newest->map_key, newest->regions()};
    }
    kept_ended.set_value();
    for (const auto& [metric, renewal] : renewals) {
      if (!kept_.contains(metric)) std::ignore = co_await renewal;
    }
    ended.set_value();
  }

  void note_kept(const MetricId& metric, const Result<>& renewed) {
    const std::string problem = renewed ? "" : renewed.error().message;
    if (std::exchange(problems_of_kept_[metric], problem) != problem && !renewed)
      spdlog::warn("metric {} cannot be kept, so its calls may fail: {}", metric.name(), problem);
  }

  // It is called again and again, as the room that it needs comes free only once the last snapshot has left service.
  void make_ahead() {
    if (cache_.bytes_alive() == 0) return;
    for (const auto& [metric, regions] : cache_.in_demand(scope_.now())) {
      if (metric.slot) make_in_background(ahead_, metric, regions);
    }
    for (const auto& [metric, regions] : cache_.soon_in_demand(scope_.now())) {
      for (const StagedPtr& live : {shelf_.newest(), ahead_}) make_in_background(live, metric, regions);
    }
  }

  // Each region is a wish of its own, so that one which finds no room does not end the others.
  void make_in_background(const StagedPtr& live, const MetricId& metric, std::span<const RegionId> regions) {
    for (const RegionId region : regions) {
      if (live && live->costs.regions.ids().contains(region) && live->holds(region) &&
          !cache_.part(*live, {metric, region})) {
        scope_.spawn(gather_unasked({live, metric, {region}, scope_.now() + kBackgroundPatience, Need::kBackground}));
      }
    }
  }
  net::Task<> gather_unasked(Wish wish) { std::ignore = co_await gather(wish); }

  const Shelf& shelf_;
  MetricBlobs blobs_;
  const std::set<MetricId> kept_;
  const std::shared_ptr<MemoryBudget> memory_;
  // This is what the parts that are being made are likely to take.
  MemoryBudget::Charge reserved_;
  MetricCache cache_;
  // See with_next_forecasts.
  StagedPtr ahead_;
  Instant ahead_since_;
  net::SharedFetches<Version, Result<MetricPartPtr>> under_way_;
  std::map<Version, Waiting> waiting_;
  // These metrics were in demand at the last renewal.
  std::set<MetricId> in_demand_;
  std::map<MetricId, std::string> problems_of_kept_;
  mutable std::mutex made_once_mutex_;
  std::optional<std::pair<MapKey, std::vector<RegionId>>> made_once_;
  Instant lacked_roads_at_;
  std::optional<Instant> lacks_room_since_;
  net::TimerId room_timer_{};
  Instant rested_at_;
  Instant worked_until_;
  YieldingArena all_;
  YieldingArena few_;
  YieldingArena background_;
  YieldingArena for_views_;
  std::deque<Lane> lanes_;
  net::LoopThread thread_;
  client::Balancer replicas_;
  net::Scope scope_;
};

MetricKeeper::MetricKeeper(const Shelf& shelf, const cluster::ViewSource& views, const snapshot::Feed& feed,
                           const MetricOptions& options)
    : shelf_(shelf),
      workshop_(std::make_unique<Workshop>(shelf, views, feed, options)),
      unfinished_answers_(kMostUnfinishedBytes, options.memory, MemoryBudget::Use::kAnswers) {}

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
  const bool keeps_metrics = workshop_->keeps_metrics();
  if (!keeps_metrics && bytes() == 0) return;
  const Instant start = BootClock::now();
  const auto [kept, all] = workshop_->start_renewal();
  all.wait_for(kLongestHoldUp);
  // A later snapshot may bring a closure meanwhile, which the one in service then learns that it lacks.
  const auto may_wait = [&] {
    const StagedPtr in_service = shelf_.choose(0);
    return in_service && BootClock::now() - start < hold_up_for_kept(*in_service->snapshot, start);
  };
  while (may_wait() && kept.wait_for(kHoldUpPause) == std::future_status::timeout) continue;
}

bool MetricKeeper::has_kept_metrics(Home region) const { return workshop_->has_kept_metrics(region); }

uint64_t MetricKeeper::bytes() const { return workshop_->cache().bytes_alive(); }

}  // namespace kestrel::query
