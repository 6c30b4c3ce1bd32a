#include "tools/sim/meter.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <ctime>
#include <limits>
#include <utility>

namespace kestrel::sim {
namespace {

std::string milliseconds(double ms) { return std::isinf(ms) ? "miss" : fmt::format("{:.{}f}", ms, ms < 100 ? 2 : 0); }

}  // namespace

void Histogram::add(Duration duration, uint64_t events) {
  const auto ns = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 0));
  const int dropped = std::max(0, static_cast<int>(std::bit_width(ns)) - kFineBits - 1);
  buckets_[(static_cast<size_t>(dropped) << kFineBits) + (ns >> dropped)] += events;
  count_ += events;
}

void Histogram::add_failure(const Error& error, uint64_t events) {
  Failures& failures = failures_[error.code];
  if (failures.count == 0) failures.first_message = error.message;
  failures.count += events;
  count_ += events;
}

void Histogram::merge(const Histogram& other) {
  std::ranges::transform(buckets_, other.buckets_, buckets_.begin(), std::plus{});
  count_ += other.count_;
  for (const auto& [code, more] : other.failures_) {
    failures_.try_emplace(code, Failures{0, more.first_message}).first->second.count += more.count;
  }
}

double Histogram::percentile_ms(double share) const {
  if (count_ == 0) return 0;
  const double wanted = std::max(1.0, std::ceil(share * count_));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen < wanted) continue;
    const size_t dropped = std::max<size_t>(bucket >> kFineBits, 1) - 1;
    return std::ldexp(bucket - (dropped << kFineBits) + 1, dropped) / 1e6;
  }
  return std::numeric_limits<double>::infinity();
}

pb::Timing Histogram::timing(const std::string& name, double seconds) const {
  pb::Timing timing;
  timing.set_name(name);
  timing.set_count(count_);
  timing.set_failed(0);
  for (const auto& [code, failures] : failures_) {
    timing.set_failed(timing.failed() + failures.count);
    timing.add_errors(fmt::format("{} x {}: {}", failures.count, code_name(code), failures.first_message));
  }
  timing.set_per_second((count_ - timing.failed()) / seconds);
  timing.set_p50_ms(percentile_ms(0.5));
  timing.set_p99_ms(percentile_ms(0.99));
  timing.set_p999_ms(percentile_ms(0.999));
  timing.set_max_ms(percentile_ms(1));
  return timing;
}

Gauge::Tally& Gauge::tally_of_this_thread() {
  static std::atomic<size_t> threads_seen = 0;
  thread_local const size_t thread = threads_seen++;
  return tallies_[thread % kTallies];
}

void Gauge::add(Duration duration, uint64_t events) {
  Tally& tally = tally_of_this_thread();
  const std::lock_guard lock{tally.mutex};
  tally.window.add(duration, events);
}

void Gauge::add_failure(const Error& error, uint64_t events) {
  Tally& tally = tally_of_this_thread();
  const std::lock_guard lock{tally.mutex};
  tally.window.add_failure(error, events);
}

Histogram Gauge::take_window() {
  Histogram window;
  for (Tally& tally : tallies_) {
    const std::lock_guard lock{tally.mutex};
    if (tally.window.count() > 0) window.merge(std::exchange(tally.window, {}));
  }
  return window;
}

void Meter::count_age(uint64_t age_ms, const std::string& degraded_reason) {
  if (!degraded_reason.empty()) {
    const std::lock_guard lock{reason_mutex_};
    degraded_reason_ = degraded_reason;
    ++degraded_;
  }
  uint64_t oldest = window_oldest_ms_;
  while (oldest < age_ms && !window_oldest_ms_.compare_exchange_weak(oldest, age_ms)) continue;
}

Meter::Mark Meter::mark() const {
  return {BootClock::now(), static_cast<double>(std::clock()) / CLOCKS_PER_SEC, items_, went_back_, degraded_};
}

void Meter::start() { run_start_ = window_start_ = mark(); }

pb::Report Meter::report_since(const Mark& since, double seconds) const {
  const Mark now = mark();
  pb::Report report;
  report.set_second(to_seconds(since.time - run_start_.time) + seconds);
  report.set_unix_ms(unix_now_ms());
  report.set_busy_cores((now.cpu_s - since.cpu_s) / seconds);
  report.set_items_per_second((now.items - since.items) / seconds);
  report.set_went_back(now.went_back - since.went_back);
  report.set_degraded(now.degraded - since.degraded);
  const std::lock_guard lock{reason_mutex_};
  if (report.degraded() > 0) report.set_last_degraded_reason(degraded_reason_);
  return report;
}

pb::Report Meter::close_window() {
  const double seconds = to_seconds(BootClock::now() - window_start_.time);
  pb::Report report = report_since(window_start_, seconds);
  window_start_ = mark();
  report.set_oldest_age_s(window_oldest_ms_.exchange(0) / 1000.0);
  run_oldest_s_ = std::max(run_oldest_s_, report.oldest_age_s());
  const auto close = [&](Gauge& gauge) {
    const Histogram window = gauge.take_window();
    gauge.total_.merge(window);
    const double p99_ms = window.percentile_ms(0.99);
    if (p99_ms > gauge.worst_p99_ms_)
      std::tie(gauge.worst_p99_ms_, gauge.worst_second_) = std::pair{p99_ms, report.second()};
    if (gauge.total_.count() > 0) *report.add_timings() = window.timing(gauge.name_, seconds);
    return p99_ms;
  };
  for (Gauge& gauge : gauges_) close(gauge);
  report.set_tool_is_limit(close(lateness_) > to_seconds(tolerable_lateness_) * 1000);
  ever_late_ |= report.tool_is_limit();
  if (addition_) addition_(report);
  return report;
}

pb::Report Meter::summary(Duration sent_for) {
  close_window();
  pb::Report report = report_since(run_start_, to_seconds(sent_for));
  report.set_summary(true);
  report.set_oldest_age_s(run_oldest_s_);
  report.set_tool_is_limit(ever_late_);
  const auto sum_up = [&](const Gauge& gauge) {
    if (gauge.total_.count() == 0) return;
    pb::Timing& timing = *report.add_timings() = gauge.total_.timing(gauge.name_, to_seconds(sent_for));
    timing.set_worst_window_p99_ms(gauge.worst_p99_ms_);
    timing.set_worst_window_second(gauge.worst_second_);
  };
  std::ranges::for_each(gauges_, sum_up);
  sum_up(lateness_);
  if (addition_) addition_(report);
  return report;
}

std::string to_text(const pb::Report& report, std::string_view items) {
  std::string text =
      fmt::format("{} {:.0f} s: {:.0f} {}/s, using {:.2f} cores here{}\n", report.summary() ? "Whole run of" : "At",
                  report.second(), report.items_per_second(), items, report.busy_cores(),
                  report.tool_is_limit() ? ". THIS TOOL FELL BEHIND: give it more threads or cores" : "");
  size_t width = 16;
  for (const pb::Timing& timing : report.timings()) width = std::max(width, timing.name().size());
  for (const pb::Timing& timing : report.timings()) {
    text += fmt::format("  {:<{}}{:>9.0f}/s {:>6.0f} failed   p50 {:>6}  p99 {:>6}  p99.9 {:>6}  max {:>6} ms",
                        timing.name(), width, timing.per_second(), timing.failed(), milliseconds(timing.p50_ms()),
                        milliseconds(timing.p99_ms()), milliseconds(timing.p999_ms()), milliseconds(timing.max_ms()));
    if (report.summary()) {
      text += fmt::format("   worst window: p99 {} at {:.0f} s", milliseconds(timing.worst_window_p99_ms()),
                          timing.worst_window_second());
    }
    text += '\n';
    for (const std::string& error : timing.errors()) text += fmt::format("    {}\n", error);
  }
  if (const pb::PlatformReport& platform = report.platform(); report.has_platform()) {
    text += fmt::format(
        "  {:.0f} probes/s. {:.0f}% of candidates' fixes were used, {:.2f} times each. A call had {:.1f} drivers, of "
        "whom {:.0f}% were finishing\n",
        platform.probes_per_second(), 100 * platform.used_share(), platform.uses_per_fix(), platform.drivers_per_call(),
        100 * platform.finishing_share());
  }
  if (report.platform().has_placed_per_second()) {
    text += fmt::format("  {:.0f} fixes/s were placed, and {:.0f}% of the drivers in calls had a hint\n",
                        report.platform().placed_per_second(), 100 * report.platform().hinted_share());
  }
  if (report.went_back() > 0) {
    text += fmt::format("  {:.0f} answers had an older snapshot than their client had seen\n", report.went_back());
  }
  if (report.degraded() > 0)
    text +=
        fmt::format("  {:.0f} matching calls were degraded: {}\n", report.degraded(), report.last_degraded_reason());
  for (const pb::JamTiming& jam : report.jams()) {
    text += fmt::format("  jam of {:.0f} m at {:.5f},{:.5f}, costing {:.0f} s: {}\n", jam.length_m(), jam.lon(),
                        jam.lat(), jam.true_delay_s(),
                        jam.has_shown_after_s() ? fmt::format("in answers after {:.1f} s", jam.shown_after_s())
                                                : "NOT SEEN in answers");
  }
  return text;
}

bool has_failures(const pb::Report& report) {
  return std::ranges::any_of(report.timings(), [](const pb::Timing& timing) { return timing.failed() > 0; }) ||
         !std::ranges::all_of(report.jams(), &pb::JamTiming::has_shown_after_s);
}

}  // namespace kestrel::sim
