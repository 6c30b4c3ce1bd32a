#include "probes/pusher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

namespace kestrel::probes {
namespace {

constexpr int kBatchesInFlight = 4;
// With one more line, of any length, a batch is still below a request's limit.
constexpr size_t kFullBatchBytes = 1 << 20;
constexpr Duration kLeastPause = 200ms;
constexpr Duration kLongestTry = 1min;

// A reply names only some of the labels that it ignored. If they do not account for all, no probe is surely stored.
std::vector<size_t> surely_stored(const v1::PushProbesRequest& request, const v1::PushProbesResponse& reply,
                                  std::span<const size_t> lines) {
  std::set<size_t> rejected;
  for (const v1::Rejected& one : reply.rejected()) rejected.insert(one.index());
  const auto& labels = reply.ignored_vehicles();
  std::vector<size_t> stored;
  for (int i = 0; i < request.probes_size(); ++i) {
    const bool is_ignored = std::find(labels.begin(), labels.end(), request.probes(i).vehicle()) != labels.end();
    if (!rejected.contains(i) && !is_ignored) stored.push_back(lines[i]);
  }
  if (stored.size() != reply.accepted() - reply.ignored()) stored.clear();
  return stored;
}

}  // namespace

Pusher::Pusher(Send send, OnRejected on_rejected, Options options)
    : send_(std::move(send)), on_rejected_(std::move(on_rejected)), options_(std::move(options)) {
  for (int i = 0; i < kBatchesInFlight; ++i) senders_.emplace_back([this] { send_batches(); });
}

Pusher::~Pusher() { stop(); }

bool Pusher::add(const v1::Probe& probe, size_t line) {
  std::unique_lock lock{mutex_};
  changed_.wait(lock, [&] { return failure_ || !is_full(); });
  if (failure_) return false;
  if (std::ranges::count(options_.unwanted, probe.vehicle()) != 0) {
    ++totals_.accepted;
    ++totals_.ignored;
    ++totals_.unwanted;
    return true;
  }
  open_.bytes += probe.ByteSizeLong();
  open_.request->add_probes()->MergeFrom(probe);
  open_.lines.push_back(line);
  if (open_.lines.size() == 1) open_.due = std::chrono::steady_clock::now() + options_.flush_after;
  if (open_.lines.size() == 1 || is_full()) has_work_.notify_one();
  return true;
}

bool Pusher::is_full() const { return open_.lines.size() == options_.batch_probes || open_.bytes >= kFullBatchBytes; }

void Pusher::stop() {
  {
    const std::lock_guard lock{mutex_};
    is_finishing_ = true;
  }
  has_work_.notify_all();
  senders_.clear();
}

Pusher::Totals Pusher::totals() {
  const std::lock_guard lock{mutex_};
  return totals_;
}

Result<Pusher::Totals> Pusher::finish() {
  stop();
  if (!failure_) return totals_;
  return tl::unexpected{failure_with_line()};
}

Error Pusher::failure_with_line() const {
  return {failure_->code,
          fmt::format("{}; {}; repeats do no harm", failure_->message,
                      fmt::format(fmt::runtime(options_.remedy), options_.name_line(first_failed_line_)))};
}

void Pusher::send_batches() {
  while (std::optional<Batch> batch = take_batch()) record(*batch, send_patiently(*batch));
}

std::optional<Pusher::Batch> Pusher::take_batch() {
  std::unique_lock lock{mutex_};
  while (!failure_ && !(is_finishing_ && open_.lines.empty())) {
    if (open_.lines.empty()) {
      has_work_.wait(lock);
    } else if (is_finishing_ || is_full() || std::chrono::steady_clock::now() >= open_.due) {
      changed_.notify_all();
      ++batches_under_way_;
      open_.number = reported_ + unreported_.size();
      unreported_.emplace_back();
      return std::exchange(open_, {});
    } else {
      has_work_.wait_until(lock, std::chrono::steady_clock::time_point{open_.due});
    }
  }
  return std::nullopt;
}

Result<v1::PushProbesResponse> Pusher::send_patiently(const Batch& batch) {
  const Instant give_up = BootClock::now() + options_.patience;
  Result<v1::PushProbesResponse> reply =
      error(Code::kDeadlineExceeded, "no majority of ingest nodes has confirmed a batch in time");
  while (true) {
    auto outcome = send_(*batch.request, options_.patience > 0s ? give_up - BootClock::now() : kLongestTry);
    if (!outcome) return reply;
    reply = std::move(*outcome);
    if (reply || !is_transient(reply.error().code)) return reply;
    const Duration pause = std::max<Duration>(reply.error().retry_after, kLeastPause);
    if (BootClock::now() + pause > give_up) return reply;
    spdlog::warn("trying again from {}: {}", options_.name_line(batch.lines.front()), reply.error().message);
    std::unique_lock lock{mutex_};
    if (changed_.wait_for(lock, pause, [&] { return failure_.has_value(); })) return reply;
  }
}

void Pusher::report_in_order(const Batch& batch, const v1::PushProbesResponse& reply) {
  unreported_[batch.number - reported_] = surely_stored(*batch.request, reply, batch.lines);
  for (; !unreported_.empty() && unreported_.front(); unreported_.pop_front(), ++reported_) {
    if (options_.on_stored) options_.on_stored(*unreported_.front());
  }
}

void Pusher::record(const Batch& batch, const Result<v1::PushProbesResponse>& reply) {
  const std::lock_guard lock{mutex_};
  --batches_under_way_;
  if (reply) {
    count(batch, *reply);
    report_in_order(batch, *reply);
  } else {
    if (!failure_) failure_ = reply.error();
    first_failed_line_ = std::min(first_failed_line_, batch.lines.front());
    changed_.notify_all();
    has_work_.notify_all();
  }
  if (failure_ && batches_under_way_ == 0 && options_.on_failed) options_.on_failed(failure_with_line());
}

void Pusher::count(const Batch& batch, const v1::PushProbesResponse& reply) {
  totals_.accepted += reply.accepted();
  totals_.ignored += reply.ignored();
  totals_.rejected += reply.rejected_size();
  if (!reply.receipt().empty()) totals_.receipt = reply.receipt();
  for (const v1::Rejected& rejected : reply.rejected()) {
    if (rejected.index() < batch.lines.size()) on_rejected_(batch.lines[rejected.index()], rejected.reason());
  }
}

}  // namespace kestrel::probes
