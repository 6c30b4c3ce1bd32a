#include "ingest/owner/owner.h"

#include <spdlog/spdlog.h>

#include <future>
#include <stdexcept>

#include "base/hash.h"
#include "base/scope_exit.h"
#include "base/timers.h"
#include "snapshot/format.h"
#include "snapshot/week/week_format.h"

namespace kestrel::ingest {
namespace {

// How long a seal waits for the owner to catch up. The first waits longer, for the replay.
constexpr Duration kCatchUp = 300ms;
constexpr Duration kFirstCatchUp = 1500ms;
// This counts from the end of that replay.
constexpr Duration kFirstNewsWithin = 5s;
// After a restart, so much of the feed has two fixes of most drivers, which date their places.
constexpr Duration kFeedToDate = 8s;
// With nothing left to read, an owner is complete to within a second or so while a majority of the store is up.
constexpr Duration kOutageAfter = 10s;
// How long an owner of the next map puts off its start for the blobs of the weeks that it inherits.
constexpr Duration kWeekPatience = 15s;
constexpr Duration kWeekPause = 500ms;
constexpr uint64_t kFewFixes = 5'000;
// What a starting owner may read ahead. That is over a minute of a platform's probes, and a tenth of an owner's memory.
constexpr size_t kReplayBytesPerSegment = 24;

template <typename T>
net::Task<> fulfil(net::Task<T> task, net::Future<T> done) {
  T result = co_await task;
  done.set(std::move(result));
}

// Lets it run beside others.
template <typename T>
net::Future<T> start(net::Scope& scope, net::Task<T> task) {
  const net::Future<T> done;
  scope.spawn(fulfil(std::move(task), done));
  return done;
}

// A request can wait for minutes in the socket of a paused node, and its seal's blobs are then gone without being lost.
net::Task<Result<>> check_is_named(store::StoreClient& store, store::BlobHash blob) {
  const Result<store::Accepted> accepted = co_await store.accepted();
  if (!accepted) co_return error_of(accepted);
  const store::ManifestPtr& newest = accepted->newest_committed;
  if (!newest || std::ranges::count(newest->blobs, blob) + std::ranges::count(newest->recent_blobs, blob) > 0)
    co_return Result<>{};
  co_return error(Code::kAborted, "the seal to go on from has been replaced");
}

// A fit takes about two CPU seconds for a million segments, so only a small region's seal can wait for it.
WeekKeeper::Beside beside_seals(Workers& workers, const map::Map& map, RegionId region) {
  constexpr size_t kMostSegmentsWithinSeal = 200'000;
  if (map.region(region).segments.size() < kMostSegmentsWithinSeal) return {};
  return [&workers](std::function<void()> job) { workers.start(std::move(job), Workers::Pace::kCatchingUp); };
}

}  // namespace

Owner::Owner(Workshop& shop, map::Map map, const SealCall& first, std::unique_ptr<Follower> follower)
    : shop_(shop),
      map_(std::move(map)),
      region_(first.request().region()),
      sealer_(std::make_shared<Sealer>(map_, region_)),
      week_(std::make_shared<WeekKeeper>(map_, region_, std::bind_front(&CarsSeals::twins, cars_), &shop.maps,
                                         beside_seals(shop.workers, map_, region_))),
      follower_(std::move(follower)),
      clock_(first.request(), first.exchange().arrived()),
      last_report_(shop.loop.now()),
      scope_(shop.loop, [this](const std::exception& problem) { break_off({Code::kUnavailable, problem.what()}); }) {
  read_from(first.request());
  ask(first);
  scope_.spawn(run(first.request(), first.exchange().arrived()));
}

void Owner::read_from(const snapshot::pb::SealRequest& first) {
  reader_.emplace(shop_.loop, shop_.lanes, region_, start_at(first.previous(), snapshot::moment_of(first).stamp));
  reader_->select(first.selection());
}

bool Owner::can_go_on(const SealCall& call) {
  return !is_finished() && clock_.hear(call.request(), call.exchange().arrived());
}

void Owner::ask(const SealCall& call) {
  if (waiting_) waiting_->reply(error(Code::kAborted, "a later request has taken its place"));
  waiting_ = call;
  is_undated_ = call.request().undated();
  reader_->select(call.request().selection());
  log_.set_present(call.request(), call.exchange().arrived());
  hold_ = std::chrono::milliseconds{call.request().hold_ms()};
  asked_ = scope_.now();
  // The leader waits nearly a whole hold for an answer before it asks again, and a start can take longer.
  wanted_until_ = asked_ + hold_ * (call.request().has_inheritance() || !tracker_ ? 2 : 1);
  shop_.lanes.live.hurry();
}

void Owner::serve(const FollowCall& call) {
  if (!has_sealed_ || gave_up_) return call.reply(error(Code::kUnavailable, "the region's owner is starting"));
  // The pause for a copy would put the node further behind. A new owner's copy relieves it.
  if (!shop_.has_time_for_copies() && call.request().lineage() == 0 && !call.request().to_own())
    return call.reply(error(Code::kUnavailable, "the owner's node has a backlog, or is taking over regions"));
  log_.follow(call);
  if (call.request().to_own()) shop_.lanes.live.hurry();
}

// The leader does not ask again while it waits for an answer, so the time that a busy node takes over one must not
// count.
bool Owner::is_finished() const {
  if (gave_up_) return true;
  const bool is_at_work = waiting_ || sealing_ || log_.is_handing_over();
  const Instant next_request = answered_ + timers::leader_patience(hold_ - timers::kOwnersHold);
  return scope_.now() > (is_at_work && tracker_ ? asked_ + 2 * hold_ : next_request) && scope_.now() > wanted_until_;
}

bool Owner::has_been_passed_over() const {
  const Duration period = hold_ - timers::kOwnersHold;
  return !waiting_ && !sealing_ && !log_.is_handing_over() &&
         scope_.now() - answered_ > timers::leader_patience(period);
}

void Owner::add_to(cluster::pb::Report& all) {
  const Duration elapsed = scope_.now() - std::exchange(last_report_, scope_.now());
  cluster::pb::RegionReport& report = *all.add_regions();
  report.set_map(key_of_map(map_.id()).value);
  report.set_region(region_.value);
  report.set_load(static_cast<float>(busy_s_->exchange(0) / std::max(to_seconds(elapsed), 0.1)));
  report.set_backlog(reader_->backlog());
  if (complete_as_of_) report.set_age_ms(to_ms(scope_.now() - *complete_as_of_));
  report.set_is_copied(is_copied_);
  report.set_matched(counts_.matched);
  report.set_unmatched(counts_.unmatched);
  if (const auto percent = unmatched_.look(counts_.matched, counts_.unmatched, scope_.now())) {
    all.add_feed_problems(fmt::format("{}% of region {}'s probes fit no road", *percent, region_));
  }
}

template <typename Job>
net::Future<std::invoke_result_t<Job&>> Owner::work(Job job, bool is_urgent) {
  // A node's regions seal at once, and their waits for cores would move them for nothing. Those count only once the
  // node is behind, as other programs may have its cores.
  auto clock = [&loop = shop_.loop, &workers = shop_.workers, counts_waits = shop_.is_owner_behind] {
    return counts_waits ? loop.now().time_since_epoch() : workers.thread_time();
  };
  auto timed = [clock, busy_s = busy_s_, life = std::weak_ptr{life_}, job = std::move(job)]() mutable {
    // After a restart a job can queue for many seconds, in which its region may go to another node. Nobody hears this.
    if (life.expired()) throw std::runtime_error{"its owner has ended"};
    const ScopeExit charge{[&, began = clock()] { *busy_s += to_seconds(clock() - began); }};
    return job();
  };
  // An undated region's answers are degraded until it has sealed. So it yields to no region that has, and that seal
  // waits behind no other's replay.
  const bool is_live = has_sealed_ ? !has_backlog_ : is_undated_ && sealing_;
  const bool is_new = is_undated_ || scope_.now() - started_ < timers::kLostOwnersProbesInSnapshotWithin;
  const Workers::Pace behind = Workers::pace_at(scope_.now() - complete_as_of_.value_or(started_));
  using enum Workers::Pace;
  const Workers::Pace pace = is_live ? kLive : is_new ? kStarting : behind;
  const net::Future<std::invoke_result_t<Job&>> done;
  shop_.workers.run(shop_.loop, std::move(timed), is_urgent ? kUrgent : pace, done,
                    scope_.guard([this](const Error& why) { break_off(why); }));
  return done;
}

// What an exception has left half done must reach no seal. Coroutines that wait for that work stay until the next owner
// takes this one's place.
void Owner::break_off(const Error& why) {
  spdlog::error("region {} starts again from its checkpoint: {}", region_, why.message);
  broken_by_ = why;
  gave_up_ = true;
  if (const std::optional<SealCall> call = std::exchange(waiting_, std::nullopt)) call->reply(tl::unexpected{why});
}

net::Task<> Owner::run(snapshot::pb::SealRequest first, Instant arrived) {
  std::shared_ptr<Tracker> copied = co_await take_copy(first, arrived);
  traffic::Expected expected;
  // Carrying a week over can take longer than probes are kept, so the traffic is inherited afterwards.
  const bool inherits_week = !copied && !snapshot::blobs_of_weeks_to_inherit(first).empty();
  if (inherits_week) expected = co_await inherit_week(first);
  // The last owner may have sealed for long while this one waited for a copy, too.
  if (inherits_week || (!copied && asked_ - started_ > timers::kSnapshotPeriod)) {
    first = waiting_->request();
    read_from(first);
  }
  Result<> going = co_await start_from(first, std::move(expected), std::move(copied));
  while (going) {
    going = co_await match_next();
    log_.add(tracker_->take_recorded());
    if (going && can_seal()) co_await start_seal();
    if (going && log_.wants_copy() && !waiting_ && tracker_->can_copy()) co_await give_copy();
  }
  spdlog::info("region {} starts again at the next request: {}", region_, going.error().message);
  if (waiting_) waiting_->reply(error_of(going));
  gave_up_ = true;
}

// From this node's follower, or else from the node that made the last seal, or from the follower on another. If there
// is a copy, the reader has then begun where its reads ended.
net::Task<std::shared_ptr<Tracker>> Owner::take_copy(const snapshot::pb::SealRequest& first, Instant arrived) {
  const std::unique_ptr<Follower> follower =
      follower_ ? std::move(follower_) : std::make_unique<Follower>(shop_, map_, region_);
  if (first.level() < cluster::kFollowersLevel || snapshot::is_blank(first.previous())) co_return nullptr;
  // A node that has just been restarted may be asked before its first heartbeat has been answered.
  while (shop_.views.view()->empty() && scope_.now() - started_ < timers::kHeartbeatRound)
    co_await scope_.sleep(timers::kLeaderTick);
  std::vector<std::string> urls;
  const cluster::ViewPtr view = shop_.views.view();
  for (const cluster::pb::Node& node : view->nodes()) {
    if (snapshot::owner_at(node.url()) == first.previous().owner()) urls.push_back(node.url());
  }
  if (const auto* other = view->follower(region_, key_of_map(map_.id()))) urls.push_back(other->url());
  std::erase_if(urls, [this](const std::string& url) { return snapshot::owner_at(url) == shop_.node_hash; });
  urls.erase(std::ranges::unique(urls).begin(), urls.end());
  const std::shared_ptr<Tracker> copied = co_await follower->hand_over(first, arrived, std::move(urls));
  if (!copied) co_return nullptr;

  reader_.emplace(shop_.loop, shop_.lanes, region_, start_after(copied->taken(), first.previous()));
  reader_->select(first.selection());
  const Result<> reading = co_await reader_->read(true);
  if (reading && !reader_->has_gap()) {
    is_copied_ = true;
    spdlog::info("region {} goes on from its last owner's state in memory", region_);
    co_return copied;
  }
  read_from(first);
  co_return nullptr;
}

// Matching stops while the state is copied in memory, and not while that is packed and sent.
net::Task<> Owner::give_copy() {
  // On a busy node, the job may wait for its turn for longer than the caller does.
  auto job = [&loop = shop_.loop, tracker = tracker_, wanted_until = log_.copy_wanted_until()]() -> Result<> {
    if (loop.now() >= wanted_until) return error(Code::kDeadlineExceeded, "the node that asked has stopped waiting");
    tracker->record_copy();
    return {};
  };
  const Instant paused = scope_.now();
  // A new owner's copy relieves the node, so it does not queue behind the other regions' work.
  const Workers::Pace pace = log_.is_next_copy_for_owner() ? Workers::Pace::kStarting : Workers::Pace::kLive;
  const Result<> made = co_await shop_.workers.run(shop_.loop, std::move(job), pace);
  if (made) spdlog::info("region {} paused for {:.2f} s to be copied", region_, to_seconds(scope_.now() - paused));
  if (!made) spdlog::warn("region {} cannot be copied: {}", region_, made.error().message);
  log_.add(tracker_->take_recorded());
}

net::Task<traffic::Expected> Owner::inherit_week(const snapshot::pb::SealRequest& request) {
  while (true) {
    co_await week_fetcher_.supply(*week_, request);
    if (week_->wanted(request).empty() || scope_.now() - started_ >= kWeekPatience) break;
    co_await scope_.sleep(kWeekPause);
  }
  auto job = [week = week_, request] {
    return week->update(request, {}, request.unix_ms()).expected.value_or(traffic::Expected{});
  };
  co_return co_await work(std::move(job));
}

// The blobs are fetched before any work, which may have to queue: evidence is kept for only a few snapshots.
net::Task<Result<>> Owner::start_from(const snapshot::pb::SealRequest& first, traffic::Expected expected,
                                      std::shared_ptr<Tracker> copied) {
  const bool inherits = snapshot::is_blank(first.previous()) && first.has_inheritance();
  const Result<map::Map> from = inherits ? shop_.maps.find(first.inheritance().map()) : map_;
  if (!from) co_return error_of(from);
  // The largest region is the last to be ready, so it takes more than its share of the threads.
  Succession succession{first, map_, *from, shop_.workers.threads(), shop_.usual};
  succession.timeline = clock_.timeline();
  succession.copied = std::move(copied);
  std::map<store::BlobHash, net::Future<Result<std::string>>> gets;
  for (const store::BlobHash hash : succession.wanted()) {
    if (!gets.contains(hash)) gets[hash] = start(scope_, shop_.store.get_blob(hash));
  }
  for (const auto& [hash, get] : gets) {
    Result<std::string> blob = co_await get;
    if (blob) {
      succession.blobs[hash] = std::move(*blob);
      continue;
    }
    if (inherits || is_silence(blob.error().code)) co_return error_of(blob);
    const Result<> is_named = co_await check_is_named(shop_.store, hash);
    if (!is_named) co_return is_named;
  }
  // A region's age is unknown until it has got as far as the logs reached at its first read. After an outage they grow
  // fast, so that read does not wait for the restore.
  const Result<> reading = co_await reader_->read(true);
  if (!reading) co_return reading;
  if (reader_->has_gap() && succession.copied) co_return error(Code::kAborted, "the probes since its copy are trimmed");
  if (reader_->has_gap() && inherits) co_return error(Code::kAborted, "the probes since its inheritance are trimmed");
  if (reader_->has_gap() && !snapshot::is_blank(first.previous())) {
    const Result<> bridged = co_await bridge_gap(succession);
    if (!bridged) co_return bridged;
  }

  co_await week_fetcher_.supply(*week_, first);
  succession.expected = std::move(expected);
  auto job = [succession = std::move(succession), sealer = sealer_, week = week_]() mutable {
    if (succession.copied) {
      week->forget_expected();
      return succession.start(*sealer);
    }
    const int64_t checked_unix_ms = checked_at(succession.request.previous()).unix_ms;
    WeekKeeper::Update update = week->update(succession.request, {}, checked_unix_ms);
    if (update.expected) succession.expected = std::move(*update.expected);
    return succession.start(*sealer);
  };
  const auto starting = work(std::move(job));
  // The store scans all regions' probes for each call. Regions that start together share those calls only if they read
  // now, as each is then restored and matched in its own time.
  Result<> going;
  while (going && !starting.ready() && can_read_ahead()) going = co_await reader_->read(true);
  tracker_ = co_await starting;
  restored_ = replayed_ = scope_.now();
  if (!going) co_return going;
  co_return co_await reader_->read(can_seal() || can_read_ahead());
}

bool Owner::can_read_ahead() const {
  return reader_->can_read_ahead(has_sealed_ ? 0 : kReplayBytesPerSegment * map_.region(region_).segments.size());
}

// A later checkpoint has all of the trimmed probes, so this is only for the newest.
net::Task<Result<>> Owner::bridge_gap(Succession& succession) {
  const snapshot::pb::Seal& previous = succession.request.previous();
  const std::array parts{previous.evidence(), previous.checkpoint().private_evidence()};
  for (const store::BlobHash part : parts) {
    if (part == 0) continue;
    const Result<> is_newest = co_await check_is_named(shop_.store, part);
    if (!is_newest) co_return is_newest;
  }
  std::vector<store::BlobHash> hashes{previous.overrides().begin(), previous.overrides().end()};
  Result<std::vector<OverrideSpeeds>> overrides = co_await load_overrides(std::move(hashes));
  if (!overrides && is_silence(overrides.error().code)) co_return error_of(overrides);
  spdlog::warn("region {} lacks probes since its checkpoint, and takes the last seal's speeds in their place", region_);
  succession.gap = {std::move(overrides).value_or(std::vector<OverrideSpeeds>{})};
  co_return Result<>{};
}

net::Task<Result<>> Owner::match_next() {
  Result<> going;
  while (going && !reader_->has_reads()) going = co_await reader_->read(can_seal());
  if (!going) co_return going;

  const uint64_t backlog = reader_->backlog();
  std::vector<store::RegionRead> reads = reader_->take_reads(slice_.fixes());
  const uint64_t taken = backlog - reader_->backlog();
  has_backlog_ = reader_->behind_since() && backlog > kFewFixes;
  slice_began_ = scope_.now();
  const auto matching = work(
      [&loop = shop_.loop, tracker = tracker_, reads = std::move(reads), now = now(), timeline = clock_.timeline()] {
        const Instant started = loop.now();
        tracker->set_timeline(timeline);
        const size_t fixes = tracker->take(reads, now);
        return std::pair<size_t, Duration>{fixes, loop.now() - started};
      });
  while (going && !matching.ready() && can_read_ahead()) going = co_await reader_->read(true);
  const auto [fixes, took] = co_await matching;
  last_slice_took_ = scope_.now() - *std::exchange(slice_began_, std::nullopt);
  slice_.learn(taken, took);
  shop_.last_matched = scope_.now();
  shop_.throughput.count(fixes);
  if (!complete_as_of_ && tracker_->complete_as_of() && scope_.now() - started_ > timers::kOwnerStartAllowance) {
    spdlog::info("region {} took {:.1f} s to restore, and {:.1f} s to catch up", region_,
                 to_seconds(restored_ - started_), to_seconds(scope_.now() - restored_));
  }
  complete_as_of_ = tracker_->complete_as_of();
  if (!tracker_->covered().covers(reader_->sealed())) replayed_ = scope_.now();
  counts_ = tracker_->counts();
  co_return going;
}

void Owner::wait_out_outage() {
  const bool store_is_down =
      reader_->backlog() == 0 && complete_as_of_ && scope_.now() - *complete_as_of_ > kOutageAfter;
  if (store_is_down && !is_finished()) wanted_until_ = scope_.now() + hold_;
}

bool Owner::can_seal() const {
  if (!waiting_ || sealing_) return false;
  const Duration waited = scope_.now() - waiting_->exchange().arrived();
  // A seal that only repeats the last owner's would take time from one that makes answers younger. After
  // a restart, only the newest batches do that.
  const snapshot::pb::SealRequest& request = waiting_->request();
  const bool has_news = (complete_as_of_ && (has_sealed_ || !is_undated_)) ||
                        complete_as_of_ >= started_ + kFeedToDate ||
                        !std::ranges::equal(request.overrides(), request.previous().overrides());
  if (!has_news && reader_->behind_since() && scope_.now() - replayed_ < kFirstNewsWithin) return false;
  // The leader asks a new owner again at once, but each seal puts off the one that will be complete.
  if (!has_news && reader_->behind_since() && has_sealed_ && scope_.now() - answered_ < timers::kSnapshotPeriod)
    return false;
  // After a restart, one batch more lets the first seal be dated.
  const bool is_behind =
      reader_->behind_since() || reader_->has_reads() || (!has_sealed_ && tracker_->awaits_new_batch());
  if (is_behind && waited < (has_sealed_ ? kCatchUp : kFirstCatchUp)) return false;
  return tracker_->covered().covers(store::Coverage{request.at_least()});
}

// Matching stops only for the draft. The rest, which takes several times as long, goes on beside it. But after a
// restart all regions lack cores, and none needs more probes as much as it needs its first seal.
net::Task<> Owner::start_seal() {
  SealCall call = *std::exchange(waiting_, std::nullopt);
  sealing_ = true;
  co_await week_fetcher_.supply(*week_, call.request());
  auto job = [tracker = tracker_, sealer = sealer_, week = week_, now = now(), timeline = clock_.timeline(),
              request = call.request()] {
    tracker->set_timeline(timeline);
    if (tracker->has_new_batch()) week->note_new_probes();
    WeekKeeper::Update update = week->update(request, tracker->ended_lessons(), now.unix_ms);
    if (update.expected) tracker->expect(std::move(*update.expected));
    const std::vector<std::string> news{request.news().begin(), request.news().end()};
    return std::pair{tracker->draft(now, news, sealer->keeping_for(request)), std::move(update)};
  };
  std::pair<Draft, WeekKeeper::Update> made = co_await work(std::move(job));
  shop_.last_matched = scope_.now();
  log_.add(tracker_->take_recorded());
  net::Task<> finishing = finish_seal(std::move(call), std::move(made.first), std::move(made.second));
  // It pauses only once, or it would hardly match while its seals failed.
  if (!std::exchange(has_drafted_, true) && is_undated_) co_return co_await finishing;
  scope_.spawn(std::move(finishing));
}

net::Task<> Owner::finish_seal(SealCall call, Draft draft, WeekKeeper::Update week) {
  const net::Future<Result<>> storing_week = start(scope_, store_blobs(call.request(), std::move(week.new_blobs)));
  sealing_overrides_.emplace(call.request().overrides().begin(), call.request().overrides().end());
  snapshot::set_vendors(week.vendors, std::move(week.yielded), draft.seal);
  draft.needs_no_loan = std::move(week.needs_no_loan);
  if (!std::ranges::equal(week.week.offers(), call.request().previous().week().offers())) sealer_->note_import();
  std::map<RegionId, std::string> news = std::move(draft.news);
  if (!call.request().lenders().empty() || traffic::is_lender(map_, region_)) {
    draft.seal.set_complete_stamp_ms(draft.complete_as_of
                                         ? to_ms(now().stamp) - to_ms(scope_.now() - *draft.complete_as_of)
                                         : call.request().previous().complete_stamp_ms());
  }
  if (!call.request().lenders().empty()) draft = co_await compose_with_cars(call.request(), std::move(draft));
  Result<snapshot::pb::SealReply> reply = co_await store_seal(call, std::move(draft));
  const Result<> stored_week = co_await storing_week;
  sealing_overrides_.reset();
  sealing_ = false;
  answered_ = scope_.now();
  if (!reply) co_return call.reply(error_of(reply));
  if (!stored_week) co_return call.reply(error_of(stored_week));
  if (week.week.generation() != 0) *reply->mutable_seal()->mutable_week() = std::move(week.week);
  reply->set_weeks_inherited(week.weeks_inherited);
  reply->set_week_problem(std::move(week.problem));
  has_sealed_ = true;
  for (auto& [neighbour, bytes] : news) (*reply->mutable_news())[neighbour.value] = std::move(bytes);
  call.reply(*reply);
}

// A region goes on sealing without a lender, whose places then grow old in it.
net::Task<std::vector<CarsSeals::Delivery>> Owner::fetch_cars_seals(const snapshot::pb::SealRequest& request) {
  std::vector<CarsSeals::Delivery> deliveries;
  for (const snapshot::pb::Lender& lender : request.lenders()) {
    if (snapshot::is_blank(lender.seal()) || !map_.regions().contains(RegionId{lender.region()})) continue;
    Result<CarsSeals::Delivery> delivery = co_await fetch_cars_seal(lender);
    if (delivery) deliveries.push_back(std::move(*delivery));
    if (!delivery) spdlog::info("region {} lacks the cars' latest speeds: {}", region_, delivery.error().message);
  }
  co_return deliveries;
}

net::Task<Draft> Owner::compose_with_cars(const snapshot::pb::SealRequest& request, Draft draft) {
  std::vector<CarsSeals::Delivery> deliveries = co_await fetch_cars_seals(request);
  std::vector<store::BlobHash> hashes;
  for (const snapshot::pb::Override& file : request.vendors()) {
    // A file with a time is listed if it is used.
    const bool is_listed =
        std::ranges::count(draft.seal.vendors(), file.about().name(), &snapshot::pb::VendorPlaces::vendor) != 0;
    if (is_listed || file.about().measured_unix_ms() == 0) hashes.push_back(file.blob());
  }
  Result<std::vector<OverrideSpeeds>> vendors = co_await load_overrides(std::move(hashes));
  auto job = [cars = cars_, deliveries = std::move(deliveries), draft = std::move(draft),
              vendors = std::move(vendors).value_or(std::vector<OverrideSpeeds>{})]() mutable {
    cars->compose_into(draft, deliveries, vendors);
    return std::move(draft);
  };
  co_return co_await work(std::move(job));
}

net::Task<Result<CarsSeals::Delivery>> Owner::fetch_cars_seal(const snapshot::pb::Lender& lender) {
  std::vector<net::Future<Result<std::string>>> gets;
  for (const store::BlobHash hash : cars_->lacking(lender)) gets.push_back(start(scope_, shop_.store.get_blob(hash)));
  std::vector<store::BlobHash> hashes{lender.seal().overrides().begin(), lender.seal().overrides().end()};
  Result<std::vector<OverrideSpeeds>> overrides = co_await load_overrides(std::move(hashes));
  if (!overrides) co_return error_of(overrides);
  CarsSeals::Delivery delivery{.lender = lender, .overrides = std::move(*overrides)};
  for (const auto& get : gets) {
    Result<std::string> blob = co_await get;
    if (!blob) co_return error_of(blob);
    delivery.blobs.push_back(std::move(*blob));
  }
  co_return delivery;
}

void Owner::reseal(const SealCall& call) {
  if (!has_sealed_) return call.reply(error(Code::kAborted, "the region has no seal from this node yet"));
  // At the end of a map switch, the leader asks for nothing else.
  wanted_until_ = std::max(wanted_until_, scope_.now() + hold_);
  answered_ = scope_.now();
  if (sealing_overrides_ && std::ranges::equal(*sealing_overrides_, call.request().overrides()))
    return call.reply(error(Code::kAborted, "a seal with these overrides is nearly done"));
  scope_.spawn(finish_reseal(call));
}

net::Task<> Owner::finish_reseal(SealCall call) {
  const Result<snapshot::pb::SealReply> reply = co_await store_seal(call, std::nullopt);
  reply ? call.reply(*reply) : call.reply(error_of(reply));
}

// With no draft, it seals the last one again.
net::Task<Result<snapshot::pb::SealReply>> Owner::store_seal(const SealCall& call, std::optional<Draft> draft) {
  const snapshot::pb::SealRequest& request = call.request();
  std::vector<store::BlobHash> hashes{request.overrides().begin(), request.overrides().end()};
  hashes.insert(hashes.end(), request.far_closures().begin(), request.far_closures().end());
  Result<std::vector<OverrideSpeeds>> loaded = co_await load_overrides(std::move(hashes));
  if (!loaded) co_return error_of(loaded);
  hashes.assign(request.speed_files().begin(), request.speed_files().end());
  Result<std::vector<OverrideSpeeds>> files = co_await load_overrides(std::move(hashes));
  if (!files) co_return error_of(files);
  std::vector<OverrideSpeeds> vendors = vendors_among(*loaded);
  if (!draft && vendors != sealed_vendors_)
    co_return error(Code::kAborted, "a vendor's speeds have changed, which takes a new estimate");
  const bool is_urgent = !draft;
  sealer_->set_level(request.level());
  auto job = [sealer = sealer_, draft = std::move(draft), overrides = std::move(*loaded), files = std::move(*files),
              previous = request.rewrite() ? snapshot::pb::Seal{} : request.previous()]() mutable {
    sealer->set_speed_files(std::move(files));
    return draft ? sealer->seal(std::move(*draft), overrides, previous) : sealer->reseal(overrides, previous);
  };
  Sealed sealed = co_await work(std::move(job), is_urgent);
  if (!is_urgent) shop_.last_matched = scope_.now();
  if (!is_urgent) sealed_vendors_ = std::move(vendors);
  const Result<> stored = co_await store_blobs(request, std::move(sealed.new_blobs));
  if (!stored) co_return error_of(stored);
  if (broken_by_) co_return error(Code::kAborted, "the region's owner is starting again");

  snapshot::pb::SealReply reply;
  *reply.mutable_ages() = snapshot::to_ages({.complete_as_of = sealed.complete_as_of}, call.exchange().arrived());
  snapshot::pb::Seal& seal = *reply.mutable_seal() = std::move(sealed.seal);
  *seal.mutable_overrides() = request.overrides();
  *seal.mutable_speed_files() = request.speed_files();
  if (request.previous().has_week()) *seal.mutable_week() = request.previous().week();
  seal.set_owner(shop_.node_hash);
  seal.set_fixes_per_s(shop_.throughput.fixes_per_s());
  co_return reply;
}

net::Task<Result<std::vector<OverrideSpeeds>>> Owner::load_overrides(std::vector<store::BlobHash> hashes) {
  std::vector<OverrideSpeeds> wanted;
  for (const store::BlobHash hash : hashes) {
    OverrideSpeeds held = shop_.overrides[hash].lock();
    if (!held) {
      const Result<std::string> blob = co_await shop_.store.get_blob(hash);
      Result<std::vector<snapshot::SetSpeed>> speeds = blob.and_then(snapshot::decode_override);
      if (!speeds) co_return error_of(speeds);
      // Another region may have loaded it meanwhile.
      held = shop_.overrides[hash].lock();
      if (!held) held = std::make_shared<const std::vector<snapshot::SetSpeed>>(std::move(*speeds));
      shop_.overrides[hash] = held;
    }
    wanted.push_back(std::move(held));
  }
  std::erase_if(shop_.overrides, [](const auto& entry) { return entry.second.expired(); });
  co_return wanted;
}

net::Task<Result<>> Owner::store_blobs(const snapshot::pb::SealRequest& request, std::vector<std::string> blobs) {
  const Instant began = scope_.now();
  if (request.has_inheritance() && !request.rewrite())
    std::erase_if(blobs, [&](const std::string& blob) { return recent_puts_.has(hash64(blob), began); });
  std::vector<net::Future<Result<store::BlobHash>>> puts;
  puts.reserve(blobs.size());
  for (std::string& blob : blobs) puts.push_back(start(scope_, shop_.store.put_blob(std::move(blob))));
  for (const auto& put : puts) {
    const Result<store::BlobHash> stored = co_await put;
    if (!stored) co_return error_of(stored);
    recent_puts_.note(*stored, began);
  }
  co_return Result<>{};
}

}  // namespace kestrel::ingest
