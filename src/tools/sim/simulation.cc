#include "tools/sim/simulation.h"

#include <spdlog/spdlog.h>
#include <tbb/parallel_for_each.h>

#include <algorithm>
#include <cmath>

namespace kestrel::sim {
namespace {

constexpr double kFixesPerThread = 500'000;
constexpr int64_t kTickMs = 5;
constexpr int64_t kLongestBatchingMs = 100;
constexpr Duration kWatchPeriod = 250ms;
constexpr int64_t kCrowdHistoryMs = 60'000;
// A jam's own cars drive on for so long after it, so that the road is seen to clear.
constexpr int64_t kAfterJamMs = 120'000;
constexpr unsigned kMostCrowdThreads = 8;

unsigned threads_for(double fixes_per_second) {
  return std::max(1U, static_cast<unsigned>(std::ceil(fixes_per_second / kFixesPerThread)));
}

// Holds uploads until they fill a batch.
class Outbox {
 public:
  Outbox(Uploader& uploader, client::Client& client) : uploader_(uploader), client_(client) {}

  std::vector<Upload>& uploads() { return uploads_; }

  void send(bool short_batch_too) {
    std::span<const Upload> left = uploads_;
    while (left.size() >= (short_batch_too ? 1 : Uploader::kBatchProbes)) {
      const size_t size = std::min(left.size(), Uploader::kBatchProbes);
      uploader_.send(client_, left.first(size), scratch_);
      left = left.subspan(size);
    }
    uploads_.erase(uploads_.begin(), uploads_.end() - left.size());
  }

 private:
  Uploader& uploader_;
  client::Client& client_;
  std::vector<Upload> uploads_;
  v1::PushProbesRequest scratch_;
};

}  // namespace

std::vector<std::vector<FleetOptions>> split_into_fleets(const PopulationOptions& options) {
  const auto intervals = static_cast<uint32_t>(options.fix_intervals_s.size());
  double fixes_per_second = 0;
  for (const double interval_s : options.fix_intervals_s) {
    fixes_per_second += options.drivers / interval_s / intervals / options.shards;
  }
  std::vector<std::vector<FleetOptions>> split(options.threads > 0 ? options.threads : threads_for(fixes_per_second));
  const auto shares = static_cast<uint32_t>(options.shards * intervals * split.size());
  uint32_t share = options.shard;
  for (std::vector<FleetOptions>& fleets : split) {
    for (const double interval_s : options.fix_intervals_s) {
      fleets.push_back({options.drivers, share, shares, static_cast<int64_t>(interval_s * 1000)});
      fleets.back().quirks = options.quirks;
      fleets.back().territory = options.territory;
      share += options.shards;
    }
  }
  return split;
}

Simulation::Simulation(World& world, client::Options client, const PopulationOptions& population)
    : world_(world), population_(population), client_(std::move(client)) {
  std::vector<std::vector<Fleet>> fleets;
  for (const std::vector<FleetOptions>& of_thread : split_into_fleets(population)) {
    fleets.emplace_back();
    for (const FleetOptions& options : of_thread) fleets.back().emplace_back(world, options, 0);
  }
  if (population.lead_in_ms > 0) {
    tbb::parallel_for_each(fleets, [this, now_ms = unix_now_ms()](std::vector<Fleet>& of_thread) {
      for (Fleet& fleet : of_thread) lead_in(fleet, now_ms);
    });
  }
  meter_.start();
  for (std::vector<Fleet>& of_thread : fleets) {
    fleet_threads_.emplace_back(std::bind_front(&Simulation::drive, this), std::move(of_thread));
  }
  watcher_ = std::jthread{std::bind_front(&Simulation::watch, this)};
}

Simulation::~Simulation() = default;

// Leaves the fleet with its next fix due at time 0, like a new one.
void Simulation::lead_in(Fleet& fleet, int64_t until_ms) const {
  const int64_t from_ms = until_ms - population_.lead_in_ms;
  fleet.skip(from_ms);
  std::vector<Upload> uploads;
  for (int64_t ms = from_ms; ms < until_ms; uploads.clear()) {
    ms = std::min(ms + kLongestBatchingMs, until_ms);
    fleet.advance(ms, uploads);
    population_.listener(fleet, uploads);
  }
  fleet.skip(-until_ms);
}

void Simulation::drive(const std::stop_token& stop, std::vector<Fleet> fleets) {
  const Instant start = BootClock::now();
  const int64_t start_ms = unix_now_ms();
  for (Fleet& fleet : fleets) fleet.skip(start_ms);
  Outbox outbox{steady_, client_};
  for (int64_t ms = kTickMs; !stop.stop_requested(); ms += kTickMs) {
    const Instant due = start + std::chrono::milliseconds{ms};
    std::this_thread::sleep_until(due);
    meter_.lateness().add(BootClock::now() - due);
    for (Fleet& fleet : fleets) {
      const size_t earlier = outbox.uploads().size();
      fleet.advance(start_ms + ms, outbox.uploads());
      if (population_.listener) population_.listener(fleet, std::span{outbox.uploads()}.subspan(earlier));
    }
    outbox.send(ms % kLongestBatchingMs == 0);
  }
}

Result<size_t> Simulation::jam(const JamOptions& options) {
  const int64_t now_ms = unix_now_ms();
  const Metro& largest = world_.places().metros().front();
  const std::lock_guard lock{jam_mutex_};
  Random random{world_.seed(), jam_watches_.size()};
  const Coordinate place = options.near.value_or(scatter(largest.centre, 1.5 * largest.downtown_radius_m, random));
  std::optional<Stretch> stretch = options.near ? stretch_around(world_.map(), place, options.heading, options.length_m)
                                                : main_road_near(world_.places(), place, options.length_m, random);
  if (!stretch) return error(Code::kNotFound, "no road to jam near {:.5f},{:.5f}", place.lon(), place.lat());
  Jam jam{std::move(*stretch), now_ms, now_ms + to_ms(options.lasts), options.speed_share, options.stand_s};
  // Cars that reach a standstill must have room to join its tail.
  if (jam.speed_share == 0) jam.grows_for_ms = to_ms(options.lasts);
  const size_t number = world_.add_jam(jam);
  jam_watches_.emplace_back(world_, jam, client_);
  const FleetOptions cars{.drivers = options.cars,
                          .share = population_.shard,
                          .shares = population_.shards,
                          .crowd_number = mix64(now_ms + number),
                          .crowd_along = jam.stretch};
  if (cars.drivers > 0) jam_cars_.push_back({number, now_ms, {world_, cars, now_ms}});
  return number;
}

void Simulation::drive_through_jams() {
  const int64_t now_ms = unix_now_ms();
  const std::map<size_t, Jam> running = world_.running_jams(now_ms);
  Outbox outbox{steady_, client_};
  for (JamCars& cars : jam_cars_) {
    if (running.contains(cars.jam)) cars.last_jammed_ms = now_ms;
    cars.fleet.advance(now_ms, outbox.uploads());
  }
  outbox.send(true);
  jam_cars_.remove_if([&](const JamCars& cars) { return now_ms > cars.last_jammed_ms + kAfterJamMs; });
}

Result<> Simulation::burst(const BurstOptions& options) {
  const std::lock_guard lock{thread_mutex_};
  if (crowd_threads_busy_ > 0) return error(Code::kFailedPrecondition, "the last burst is still being sent");
  const double probes_here = static_cast<double>(options.probes) / population_.shards;
  const unsigned threads = std::min(threads_for(probes_here / to_seconds(options.within)), kMostCrowdThreads);
  FleetOptions crowd{.shares = threads * population_.shards,
                     .crowd_at = options.at.value_or(world_.places().metros().front().centre),
                     .crowd_number = static_cast<uint64_t>(unix_now_ms())};
  // A few uploads are lost or still delayed when the burst ends.
  constexpr double kArrivingShare = 0.98;
  crowd.drivers = std::ceil(options.probes / kArrivingShare * crowd.fix_interval_ms / kCrowdHistoryMs);
  if (Random random{0}; !world_.places().around(*crowd.crowd_at, 0, kCrowdRadiusM, random)) {
    return error(Code::kInvalidArgument, "the map has no roads near {},{}", crowd.crowd_at->lon(),
                 crowd.crowd_at->lat());
  }
  crowd_threads_.clear();
  crowd_threads_busy_ = threads;
  for (unsigned thread = 0; thread < threads; ++thread) {
    crowd.share = population_.shard + thread * population_.shards;
    crowd_threads_.emplace_back(std::bind_front(&Simulation::send_crowd, this), crowd, options.within);
  }
  return {};
}

void Simulation::send_crowd(const std::stop_token& stop, const FleetOptions& crowd, Duration within) {
  constexpr int64_t kStepMs = 100;
  const int64_t first_ms = unix_now_ms() - kCrowdHistoryMs;
  Fleet fleet{world_, crowd, first_ms};
  Outbox outbox{bursts_, client_};
  const Instant start = BootClock::now();
  for (int64_t ms = kStepMs; ms <= kCrowdHistoryMs && !stop.stop_requested(); ms += kStepMs) {
    std::this_thread::sleep_until(start + within * (ms - kStepMs) / kCrowdHistoryMs);
    fleet.advance(first_ms + ms, outbox.uploads());
    outbox.send(ms == kCrowdHistoryMs);
  }
  if (--crowd_threads_busy_ == 0) spdlog::info("sent the burst in {:.1f} s", to_seconds(BootClock::now() - start));
}

void Simulation::watch(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kWatchPeriod)) {
    steady_.check_receipts(client_);
    bursts_.check_receipts(client_);
    const std::lock_guard lock{jam_mutex_};
    drive_through_jams();
    for (JamWatch& jam : jam_watches_) jam.poll(client_);
  }
}

void Simulation::stop_drivers() {
  const std::lock_guard lock{thread_mutex_};
  fleet_threads_.clear();
  crowd_threads_.clear();
}

void Simulation::finish(const std::function<bool()>& give_up) {
  stop_drivers();
  // Bounded, as every call has a deadline and a receipt is given up after kFreshnessPromise.
  while (!(steady_.idle() && bursts_.idle()) && !give_up()) std::this_thread::sleep_for(20ms);
}

std::vector<pb::JamTiming> Simulation::jam_timings() {
  const std::lock_guard lock{jam_mutex_};
  std::vector<pb::JamTiming> timings;
  for (const JamWatch& jam : jam_watches_) timings.push_back(jam.timing());
  return timings;
}

}  // namespace kestrel::sim
