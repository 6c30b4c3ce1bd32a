#include "tools/check/verify.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "tools/check/snapshot_checker.h"
#include "tools/sim/record.h"

namespace kestrel::check {
namespace {

constexpr Duration kLongestSilence = 60s;
constexpr Duration kPollPeriod = 100ms;
constexpr Duration kProgressPeriod = 10s;
constexpr int kMostDifferencesListed = 10;
constexpr size_t kSnapshotsKept = 16;

// A record runs through snapshots in order, so the oldest are dropped.
class SnapshotCache {
 public:
  SnapshotCache(const SnapshotSource& source, Duration patience) : source_(source), patience_(patience) {}

  using Whole = std::shared_ptr<const snapshot::WholeSnapshot>;

  Result<Whole> get(SnapshotId id, const MetricId& metric) {
    std::unique_lock lock{mutex_};
    if (!kept_.contains({id, metric})) {
      if (kept_.size() == kSnapshotsKept) kept_.erase(kept_.begin());
      kept_[{id, metric}] = std::async(std::launch::deferred, &SnapshotCache::fetch, this, id, metric);
    }
    const std::shared_future<Result<Whole>> fetched = kept_.at({id, metric});
    lock.unlock();
    return fetched.get();
  }

 private:
  Result<Whole> read(SnapshotId id, const MetricId& metric) {
    const auto under_metric = [&](const Whole& live) { return live->under(metric); };
    Result<snapshot::WholeSnapshot> whole = metric.has_live_costs() ? source_(id) : get(id, {}).and_then(under_metric);
    if (!whole) return error_of(whole);
    return std::make_shared<const snapshot::WholeSnapshot>(std::move(*whole));
  }

  // The patience is for a whole outage, and not for each snapshot in it.
  Result<Whole> fetch(SnapshotId id, const MetricId& metric) {
    for (;; std::this_thread::sleep_for(kPollPeriod)) {
      Result<Whole> snapshot = read(id, metric);
      if (snapshot || !is_transient(snapshot.error().code)) {
        away_since_ = Instant::max();
        return snapshot;
      }
      const Instant now = BootClock::now();
      if (Instant never = Instant::max(); away_since_.compare_exchange_strong(never, now)) {
        spdlog::warn("trying again: {}", snapshot.error().message);
      }
      if (now - away_since_.load() >= patience_) return snapshot;
    }
  }

  const SnapshotSource& source_;
  const Duration patience_;
  std::atomic<Instant> away_since_{Instant::max()};
  std::mutex mutex_;
  std::map<std::pair<SnapshotId, MetricId>, std::shared_future<Result<Whole>>> kept_;
};

struct NumberedCall {
  sim::pb::RecordLine call;
  size_t line_number = 0;
};

class Verifier {
 public:
  Verifier(const SnapshotSource& source, const VerifyOptions& options)
      : follow_(options.follow), record_(options.record), cache_(source, options.patience) {
    verdict_.set_checked(0);
    verdict_.set_different(0);
    verdict_.set_unchecked(0);
    verdict_.set_cross_region(0);
  }

  void work() {
    SnapshotChecker checker{arrivals_};
    while (const std::optional<NumberedCall> next = next_call()) {
      const SnapshotId id = snapshot_of(next->call);
      if (id == 0) {
        note_checked(*next, error(Code::kDataLoss, "the answer names no snapshot"));
        continue;
      }
      const auto under = [&](const MetricId& metric) { return value_or_fail(cache_.get(id, metric)); };
      try {
        note_checked(*next, checker.check(under, next->call));
      } catch (const Failure& failure) {
        note_unchecked({failure.code(), failure.what()});
      }
    }
  }

  const pb::Verdict& verdict() const { return verdict_; }

 private:
  // A Failure goes to one worker, and the others find the record at its end.
  std::optional<NumberedCall> next_call() {
    const std::lock_guard lock{record_mutex_};
    if (std::exchange(finished_, true)) return std::nullopt;
    std::optional<NumberedCall> call = await_call();
    finished_ = !call;
    return call;
  }

  std::optional<NumberedCall> await_call() {
    for (;; std::this_thread::sleep_for(kPollPeriod)) {
      if (std::optional<sim::pb::RecordLine> call = record_.next()) {
        last_line_ = BootClock::now();
        return NumberedCall{std::move(*call), record_.line_number()};
      }
      if (!follow_ || record_.ended() || BootClock::now() - last_line_ > kLongestSilence) return std::nullopt;
    }
  }

  void note_unchecked(const Error& reason) {
    const std::lock_guard lock{verdict_mutex_};
    if (verdict_.unchecked() == 0) verdict_.set_unchecked_reason(reason.message);
    verdict_.set_unchecked(verdict_.unchecked() + 1);
  }

  void note_checked(const NumberedCall& numbered, const Result<Coverage>& found) {
    const std::lock_guard lock{verdict_mutex_};
    snapshots_.insert(snapshot_of(numbered.call));
    verdict_.set_snapshots(snapshots_.size());
    verdict_.set_checked(verdict_.checked() + 1);
    if (found) {
      verdict_.set_routes(verdict_.routes() + (numbered.call.has_route() ? 1 : 0));
      verdict_.set_cross_region(verdict_.cross_region() + (found->crosses_regions ? 1 : 0));
      verdict_.set_pairs(verdict_.pairs() + found->pairs);
      verdict_.set_pairs_without_answer(verdict_.pairs_without_answer() + found->pairs_without_answer);
      verdict_.set_distances(verdict_.distances() + found->distances);
      verdict_.set_pairs_by_via(verdict_.pairs_by_via() + found->pairs_by_via);
    } else {
      verdict_.set_different(verdict_.different() + 1);
      if (verdict_.differences_size() < kMostDifferencesListed) {
        verdict_.add_differences(fmt::format("line {}, snapshot {}: {}", numbered.line_number,
                                             snapshot_of(numbered.call), found.error().message));
      }
    }
    if (BootClock::now() < next_progress_) return;
    next_progress_ = BootClock::now() + kProgressPeriod;
    spdlog::info("{} calls checked, {} different", verdict_.checked(), verdict_.different());
  }

  bool follow_;
  std::mutex record_mutex_;
  sim::RecordReader record_;
  bool finished_ = false;
  SharedArrivals arrivals_;
  SnapshotCache cache_;
  Instant last_line_ = BootClock::now();

  std::mutex verdict_mutex_;
  pb::Verdict verdict_;
  std::set<SnapshotId> snapshots_;
  Instant next_progress_ = BootClock::now() + kProgressPeriod;
};

}  // namespace

pb::Verdict verify(const SnapshotSource& source, const VerifyOptions& options) {
  const Instant give_up = BootClock::now() + kLongestSilence;
  while (options.follow && !exists(options.record) && BootClock::now() < give_up)
    std::this_thread::sleep_for(kPollPeriod);
  Verifier verifier{source, options};
  std::vector<std::future<void>> workers(options.threads);
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, [&] { verifier.work(); });
  for (std::future<void>& worker : workers) worker.get();
  return verifier.verdict();
}

std::string to_text(const pb::Verdict& verdict) {
  std::string text;
  for (const std::string& difference : verdict.differences()) text += difference + '\n';
  if (verdict.unchecked() > 0) {
    text += fmt::format("{} calls could not be checked: {}\n", verdict.unchecked(), verdict.unchecked_reason());
  }
  if (verdict.checked() == 0) return text + "FAILED: nothing could be checked\n";
  return text + fmt::format(
                    "{}: {} of {} calls differ from Dijkstra, under {} snapshots\n"
                    "Right: {} travel times ({} with no answer), {} routes, {} calls across regions\n"
                    "Of the matrices' times, {} had a distance and {} a via\n",
                    passed(verdict) ? "OK" : "FAILED", verdict.different(), verdict.checked(), verdict.snapshots(),
                    verdict.pairs(), verdict.pairs_without_answer(), verdict.routes(), verdict.cross_region(),
                    verdict.distances(), verdict.pairs_by_via());
}

}  // namespace kestrel::check
