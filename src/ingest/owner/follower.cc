#include "ingest/owner/follower.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/scope_exit.h"
#include "base/timers.h"
#include "snapshot/dates.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kFollowTimeout = 10s;
constexpr Duration kFollowPause = 200ms;
// How long a new owner goes on repeating the last one's steps.
constexpr Duration kLastStepsWithin = 1500ms;
// How long it waits for a copy from a live node. One that is stuck refuses. One that is only busy would make the copy
// in vain, and outrun a start from its checkpoint.
constexpr Duration kSourcePatience = 45s;
// Meanwhile it checks so often that the node can be called.
constexpr Duration kReachCheckPause = 1s;
constexpr uint32_t kPartsAtOnce = 4;
// A takeover waits for the job under way, so that stays short.
constexpr size_t kMostTurnsInJob = 4;
// The store would soon drop the batches that it has yet to read.
constexpr Duration kMostBehind = 30s;
constexpr Duration kWorthNewCopy = 10s;
// Each copy pauses the owner, so a follower that keeps losing track asks less and less often.
constexpr Duration kLeastCopyPause = 2s;
constexpr Duration kMostCopyPause = 2min;

// A node stays in the view while its heartbeats get out, even if no call gets in. The request names no region, so a
// node that is in reach refuses it at once.
net::Task<> watch_reach(net::Scope& scope, std::string url, net::Future<std::monostate> out_of_reach) {
  const pb::GetPartRequest request;
  while (true) {
    const Result<pb::GetPartReply> reply = co_await scope.call(url, kGetPart, request, snapshot::kInReachWithin);
    if (!reply && reply.error().code == Code::kDeadlineExceeded) break;
    co_await scope.sleep(kReachCheckPause);
  }
  out_of_reach.set({});
}

}  // namespace

// A thread that yields may wait long for a core. So a takeover has a second thread finish the job, and waits for at
// most the step that is under way.
struct Follower::Job {
  Job(std::shared_ptr<Tracker> state, std::vector<Replay::Turn> steps, bool makes_copy)
      : tracker(std::move(state)), turns(std::move(steps)), copies(makes_copy) {}

  Result<> go_on(bool hurries) {
    const std::lock_guard lock{mutex};
    const auto is_wanted = [&] { return outcome && hurries == is_hurried; };
    while (is_wanted() && next < turns.size()) {
      // This stays if the step throws.
      outcome = error(Code::kUnavailable, "a step was left half done");
      outcome = tracker->repeat(turns[next++]);
    }
    if (is_wanted() && copies) tracker->record_copy();
    return outcome;
  }

  const std::shared_ptr<Tracker> tracker;
  const std::vector<Replay::Turn> turns;
  // Such a job is hurried from its start.
  const bool copies;
  std::atomic<bool> is_hurried = false;
  std::mutex mutex;
  size_t next = 0;
  Result<> outcome;
};

Follower::Follower(Workshop& shop, map::Map map, RegionId region)
    : shop_(shop), map_(std::move(map)), region_(region) {}

void Follower::follow(const std::string& url) {
  if (std::exchange(url_, url) == url) return;
  copy_pause_ = {};
  listening_.emplace(shop_.loop);
  if (!url.empty()) listening_->spawn(listen(url));
}

void Follower::add_to(cluster::pb::Report& all) {
  const Duration elapsed = scope_.now() - std::exchange(last_report_, scope_.now());
  cluster::pb::FollowerReport& report = *all.add_followed();
  report.set_map(key_of_map(map_.id()).value);
  report.set_region(region_.value);
  report.set_load(static_cast<float>(busy_s_->exchange(0) / std::max(to_seconds(elapsed), 0.1)));
  if (tracker_) report.set_lag_ms(to_ms(scope_.now() - as_of_));
  report.set_copies(copies_);
}

net::Task<> Follower::listen(std::string url) {
  while (true) {
    Result<> going = error(Code::kUnavailable, "it waits for its turn to copy");
    if (lineage_ != 0) {
      going = co_await fetch_steps(url);
      if (!going && going.error().code == Code::kOutOfRange) lose_track(going.error());
    } else if (shop_.can_take_copy() && scope_.now() >= copied_ + copy_pause_) {
      // A copy is in both nodes' memory twice for a moment, so a node takes one at a time.
      shop_.is_copying = true;
      const ScopeExit done{[&shop = shop_] { shop.is_copying = false; }};
      going = co_await copy_from(url, kFollowTimeout);
    }
    if (!going) co_await listening_->sleep(kFollowPause);
  }
}

pb::FollowRequest Follower::request_for(uint64_t lineage) const {
  pb::FollowRequest request;
  request.set_map(map_.id());
  request.set_region(region_.value);
  request.set_state_format(shop_.state_format);
  request.set_lineage(lineage);
  request.set_next(next_);
  request.set_to_own(is_handing_over_);
  return request;
}

net::Task<Result<>> Follower::copy_from(std::string url, Duration patience) {
  const pb::FollowRequest request = request_for(0);
  const Result<pb::FollowReply> reply = co_await listening_->call(url, kFollow, request, patience);
  if (!reply) co_return error_of(reply);
  if (reply->steps().empty()) co_return error(Code::kInternal, "its reply has no copy");
  const Instant copied = scope_.now();
  const bool is_soon = copied - copied_ < 2 * kMostCopyPause;
  copy_pause_ = is_soon ? std::clamp(2 * copy_pause_, kLeastCopyPause, kMostCopyPause) : kLeastCopyPause;
  copied_ = copied;
  Result<Parcel> parcel = co_await fetch_parcel(url, reply->lineage(), reply->first(), reply->steps(0).copy_parts());
  if (!parcel) co_return error_of(parcel);

  // The node has room for only one state of the region beside a parcel. Until now it could go on from the old one.
  repeating_.reset();
  reader_.reset();
  job_.reset();
  tracker_.reset();
  hear(*reply, copied);
  const auto loaded = std::make_shared<std::optional<Tracker>>();
  auto job = [loaded, map = map_, region = region_, threads = shop_.workers.threads(), usual = shop_.usual,
              turn = Replay::Turn{reply->steps(0), std::move(*parcel)}] {
    return loaded->emplace(map, region, threads, snapshot::pb::Seal{}, Timeline{}, usual).repeat(turn);
  };
  is_loading_ = true;
  const ScopeExit done{[this] { is_loading_ = false; }};
  const Workers::Pace pace = is_handing_over_ ? Workers::Pace::kStarting : Workers::Pace::kFollowing;
  const Result<> loading = co_await shop_.workers.run(shop_.loop, std::move(job), pace);
  if (!loading) co_return loading;
  tracker_ = {loaded, &**loaded};
  as_of_ = copied;
  ++copies_;
  spdlog::info("region {} is copied from {} in {:.1f} s", region_, url, to_seconds(scope_.now() - copied));
  if (is_handing_over_) co_return Result<>{};

  lineage_ = reply->lineage();
  next_ = reply->first() + 1;
  replay_.emplace(tracker_->taken());
  heard_.clear();
  has_caught_up_ = false;
  reader_.emplace(shop_.loop, shop_.lanes, region_, start_after(tracker_->taken(), {}));
  repeating_.emplace(shop_.loop).spawn(repeat_steps());
  co_return Result<>{};
}

net::Task<Result<>> Follower::fetch_steps(const std::string& url) {
  const pb::FollowRequest request = request_for(lineage_);
  const Result<pb::FollowReply> reply = co_await listening_->call(url, kFollow, request, kFollowTimeout);
  if (!reply) co_return error_of(reply);
  if (lineage_ == 0) co_return Result<>{};
  hear(*reply, scope_.now());
  reader_->select(reply->present().selection());
  if (heard_.empty() && reply->steps().empty()) as_of_ = scope_.now();
  if (!heard_.empty() && scope_.now() - heard_.front() > kMostBehind)
    co_return error(Code::kOutOfRange, "it has fallen too far behind");
  const Result<> taken = co_await take_steps(url, *reply);
  has_work_.set({});
  co_return taken;
}

net::Task<Result<>> Follower::take_steps(const std::string& url, const pb::FollowReply& reply) {
  const Instant heard = scope_.now();
  for (const pb::Step& step : reply.steps()) {
    // Another node's copy changes nothing.
    if (!step.has_copy_parts()) {
      const uint32_t parts = step.timeline_parts() + step.expected_parts();
      Result<Parcel> parcel = co_await fetch_parcel(url, reply.lineage(), next_, parts);
      if (!parcel) co_return error_of(parcel);
      replay_->add(step, std::move(*parcel));
      heard_.push_back(heard);
    }
    ++next_;
  }
  co_return Result<>{};
}

net::Task<Result<Follower::Parcel>> Follower::fetch_parcel(const std::string& url, uint64_t lineage, uint64_t step,
                                                           uint32_t parts) {
  pb::GetPartRequest request;
  request.set_map(map_.id());
  request.set_region(region_.value);
  request.set_lineage(lineage);
  request.set_step(step);
  std::deque<net::Future<Result<pb::GetPartReply>>> gets;
  Parcel parcel;
  while (parcel.size() < parts) {
    for (; request.part() < parts && gets.size() < kPartsAtOnce; request.set_part(request.part() + 1))
      gets.push_back(listening_->call(url, kGetPart, request, kFollowTimeout));
    const net::Future<Result<pb::GetPartReply>> get = gets.front();
    gets.pop_front();
    Result<pb::GetPartReply> part = co_await get;
    if (!part) co_return error_of(part);
    parcel.push_back(std::move(*part->mutable_blob()));
  }
  co_return parcel;
}

void Follower::hear(const pb::FollowReply& reply, Instant arrived) {
  clock_.emplace(reply.present(), arrived);
  log_.set_present(reply.present(), arrived);
}

void Follower::serve(const FollowCall& call) {
  if (!tracker_ || !call.request().to_own()) return call.reply(error(Code::kNotFound, "the node is not the owner"));
  log_.follow(call);
  hurry_job();
  has_work_.set({});
}

net::Task<> Follower::repeat_steps() {
  while (tracker_) {
    // A low priority is not enough, as followers would still take the caches and the cores' other threads. One that
    // stands still for long has to copy again, but answers need the owners now.
    while (shop_.is_owner_behind && !is_handing_over_ && !log_.wants_copy()) co_await repeating_->sleep(kFollowPause);
    std::vector<Replay::Turn> turns;
    for (std::optional<Replay::Turn> turn; lineage_ != 0 && turns.size() < kMostTurnsInJob && (turn = replay_->next());)
      turns.push_back(std::move(*turn));
    const bool copies = turns.empty() && log_.wants_copy() && tracker_->can_copy();
    if (!turns.empty() || copies) {
      co_await run_job(std::move(turns), copies);
    } else if (lineage_ != 0 && replay_->steps_left() > 0) {
      co_await read_on();
    } else {
      has_work_ = {};
      co_await has_work_;
    }
  }
}

net::Task<> Follower::read_on() {
  const Result<> read = co_await reader_->read(log_.wants_copy());
  if (!read || reader_->has_gap()) co_return lose_track({Code::kOutOfRange, "the probes that it needs are trimmed"});
  replay_->add(reader_->take_reads(SIZE_MAX));
}

net::Task<> Follower::run_job(std::vector<Replay::Turn> turns, bool copies) {
  const auto count = std::ssize(turns);
  job_ = std::make_shared<Job>(tracker_, std::move(turns), copies);
  job_done_ = {};
  is_handing_over_ || log_.wants_copy() ? hurry_job() : scope_.spawn(work_on(job_, job_done_, false));
  const Result<> outcome = co_await job_done_;
  note_outcome(outcome);
  if (!outcome) co_return;
  shop_.last_matched = scope_.now();
  log_.add(tracker_->take_recorded());
  if (count > 0) as_of_ = heard_[count - 1];
  heard_.erase(heard_.begin(), heard_.begin() + count);
  has_caught_up_ |= heard_.empty();
}

void Follower::hurry_job() {
  if (job_ && !job_->is_hurried.exchange(true)) scope_.spawn(work_on(job_, job_done_, true));
}

net::Task<> Follower::work_on(std::shared_ptr<Job> job, net::Future<Result<>> done, bool hurries) {
  auto timed = [&workers = shop_.workers, busy_s = busy_s_, job, hurries] {
    const ScopeExit charge{
        [&, began = workers.thread_time()] { *busy_s += to_seconds(workers.thread_time() - began); }};
    return job->go_on(hurries);
  };
  const Workers::Pace pace = hurries ? Workers::Pace::kStarting : Workers::Pace::kFollowing;
  const Result<> outcome = co_await shop_.workers.run(shop_.loop, std::move(timed), pace);
  // Not from here, as a takeover that has waited for it goes on to destroy this follower.
  if (hurries == job->is_hurried) shop_.loop.post([done, outcome] { done.set(outcome); });
}

void Follower::note_outcome(const Result<>& outcome) {
  job_.reset();
  if (outcome) return;
  if (outcome.error().code != Code::kAborted) tracker_.reset();
  lose_track(outcome.error());
}

void Follower::lose_track(const Error& why) {
  const auto level = tracker_ ? spdlog::level::info : spdlog::level::warn;
  spdlog::log(level, "the follower of region {} needs a new copy: {}", region_, why.message);
  lineage_ = 0;
}

net::Task<std::shared_ptr<Tracker>> Follower::hand_over(snapshot::pb::SealRequest request, Instant arrived,
                                                        std::vector<std::string> urls) {
  is_handing_over_ = true;
  listening_.reset();
  hurry_job();
  // The last owner may have sealed a round that this has yet to repeat.
  const auto is_catching_up = [this] { return tracker_ && lineage_ != 0 && !heard_.empty(); };
  for (const Instant until = scope_.now() + kLastStepsWithin; is_catching_up() && scope_.now() < until;) {
    shop_.lanes.live.hurry();
    co_await scope_.sleep(timers::kLeaderTick);
  }
  repeating_.reset();
  if (job_) {
    const Result<> outcome = co_await job_done_;
    note_outcome(outcome);
  }
  // A follower that has stood still would have to match again all that the last owner has matched since.
  bool is_far_behind = scope_.now() - as_of_ > kWorthNewCopy;
  for (auto url = urls.begin(); (is_far_behind || !can_meet(request, arrived)) && url != urls.end(); ++url) {
    is_far_behind = false;
    const net::Future<Result<>> done;
    const net::Future<std::monostate> out_of_reach;
    const Instant last_copied = copied_;
    listening_.emplace(shop_.loop).spawn(copy_to_own(*url, done));
    listening_->spawn(watch_reach(*listening_, *url, out_of_reach));
    const auto is_alive = [&] {
      // Once the copy is on its way, a check may queue behind its parts, which have time-outs of their own.
      if (out_of_reach.ready() && copied_ == last_copied) return false;
      const cluster::ViewPtr view = shop_.views.view();
      return std::ranges::count(view->nodes(), *url, &cluster::pb::Node::url) != 0;
    };
    while (!done.ready() && (is_loading_ || is_alive())) co_await scope_.sleep(timers::kLeaderTick);
    if (!done.ready()) spdlog::info("region {} gets no copy from {}: it is out of reach", region_, *url);
    listening_.reset();
  }
  co_return can_meet(request, arrived) ? std::move(tracker_) : nullptr;
}

net::Task<> Follower::copy_to_own(std::string url, net::Future<Result<>> done) {
  const Result<> copied = co_await copy_from(url, kSourcePatience);
  if (!copied) spdlog::info("region {} gets no copy from {}: {}", region_, url, copied.error().message);
  done.set(copied);
}

// The state's dates must be of the request's time. And while it was cut off, others may have sealed for long.
bool Follower::can_meet(const snapshot::pb::SealRequest& request, Instant arrived) {
  return tracker_ && clock_->hear(request, arrived) &&
         tracker_->reached() + kMostBehind >= checked_at(request.previous()).stamp;
}

}  // namespace kestrel::ingest
