#include "probes/pusher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/profile.h"

namespace kestrel::probes {
namespace {

constexpr int kBatchesInFlight = 4;
// With one more line, of any length, a batch is still below a request's limit.
constexpr size_t kFullBatchBytes = 1 << 20;
constexpr Duration kLeastPause = 200ms;
constexpr Duration kLongestTry = 1min;
constexpr int64_t kHarmlessExcess = 10;

// A reply names only the first labels that it ignored, and cuts long ones. If they do not account for all, then only
// labels that came before the last of them are known to be stored.
std::vector<size_t> surely_stored(const v1::PushProbesRequest& request, const v1::PushProbesResponse& reply,
                                  std::span<const size_t> lines) {
  constexpr size_t kLongestName = 40;
  std::set<size_t> rejected;
  for (const v1::Rejected& one : reply.rejected()) rejected.insert(one.index());
  const auto& names = reply.ignored_vehicles();
  bool has_met_all = names.empty();
  std::set<std::string_view> known;
  std::vector<size_t> unnamed, of_known;
  for (int i = 0; i < request.probes_size(); ++i) {
    if (rejected.contains(i)) continue;
    const std::string& label = request.probes(i).vehicle();
    const auto name = std::find_if(names.begin(), names.end(), [&](const std::string& one) {
      return label.size() > kLongestName ? label.starts_with(one) : label == one;
    });
    if (name != names.end()) {
      has_met_all |= name + 1 == names.end();
      continue;
    }
    if (!has_met_all) known.insert(label);
    unnamed.push_back(lines[i]);
    if (known.contains(label)) of_known.push_back(lines[i]);
  }
  return unnamed.size() == reply.accepted() - reply.ignored() ? unnamed : of_known;
}

// An empty label is among none, as it may come from a variable that is not set.
bool is_among(std::string_view label, std::span<const std::string> labels) {
  return !label.empty() && std::ranges::any_of(labels, [&](const std::string& other) {
    return !other.empty() && folded_label(other) == folded_label(label);
  });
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
  if (is_among(probe.vehicle(), options_.unwanted)) {
    ++totals_.accepted;
    ++totals_.ignored;
    ++totals_.unwanted;
    open_.unwanted_lines.push_back(line);
  } else {
    open_.bytes += probe.ByteSizeLong();
    open_.request->add_probes()->MergeFrom(probe);
    open_.lines.push_back(line);
  }
  if (open_.size() == 1) open_.due = std::chrono::steady_clock::now() + options_.flush_after;
  if (open_.size() == 1 || is_full()) has_work_.notify_one();
  return true;
}

void Pusher::add_unreadable() {
  const std::lock_guard lock{mutex_};
  ++open_.unreadable;
}

bool Pusher::is_full() const { return open_.size() == options_.batch_probes || open_.bytes >= kFullBatchBytes; }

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
  while (!failure_ && !(is_finishing_ && open_.size() == 0)) {
    if (open_.size() == 0) {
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
  if (batch.lines.empty()) return v1::PushProbesResponse{};
  const Instant give_up = BootClock::now() + options_.patience;
  Result<v1::PushProbesResponse> reply =
      error(Code::kDeadlineExceeded, "no majority of ingest nodes has confirmed a batch in time");
  while (true) {
    auto outcome = options_.declarer.send(*batch.request,
                                          options_.patience > 0s ? give_up - BootClock::now() : kLongestTry, send_);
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
  unreported_[batch.number - reported_] =
      Outcome{surely_stored(*batch.request, reply, batch.lines), batch.unwanted_lines, batch.unreadable,
              reply.ignored(), reply.rejected_size()};
  for (; !unreported_.empty() && unreported_.front(); unreported_.pop_front(), ++reported_) {
    auto& [lines, unwanted, unreadable, unknown, rejected] = *unreported_.front();
    is_in_doubt_ = lines.empty() && (is_in_doubt_ || unreadable + unknown + rejected > 0);
    const bool was_held = excess_ > kHarmlessExcess;
    const int64_t made_up = std::min(rejected, unreadable_excess_ + unreadable);
    excess_ = std::max<int64_t>(excess_ + unreadable + unknown - made_up - std::ssize(lines) - std::ssize(unwanted), 0);
    unreadable_excess_ = std::min(unreadable_excess_ + unreadable - made_up, excess_);
    if (excess_ > kHarmlessExcess) {
      if (!was_held && options_.on_stored)
        spdlog::warn("most probes are unreadable or of an unknown vehicle, so nothing is committed until that ends");
      continue;
    }
    if (!is_in_doubt_) lines.insert(lines.end(), unwanted.begin(), unwanted.end());
    if (options_.on_stored && !lines.empty()) options_.on_stored(lines);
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
