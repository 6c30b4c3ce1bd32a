// Latency percentiles, window by window.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "tools/sim/report.pb.h"

namespace kestrel::sim {

// Durations, each rounded up by at most 1.6%, and failures, which rank above them all.
class Histogram {
 public:
  void add(Duration duration, uint64_t events = 1);
  void add_failure(const Error& error, uint64_t events = 1);
  void merge(const Histogram& other);

  uint64_t count() const { return count_; }
  // The least time within which `share` of the events succeeded: infinite if too many failed, and 0 with no events.
  double percentile_ms(double share) const;
  pb::Timing timing(const std::string& name, double seconds) const;

 private:
  struct Failures {
    uint64_t count = 0;
    std::string first_message;
  };

  static constexpr int kFineBits = 6;
  std::array<uint64_t, (64 - kFineBits + 1) << kFineBits> buckets_{};
  uint64_t count_ = 0;
  std::map<Code, Failures> failures_;
};

// One kind of event. Safe to share between threads.
class Gauge {
 public:
  explicit Gauge(std::string name) : name_(std::move(name)) {}

  void add(Duration duration, uint64_t events = 1);
  void add_failure(const Error& error, uint64_t events = 1);

 private:
  friend class Meter;

  // Threads count apart, so that one that loses its core with the lock held stalls no other.
  struct Tally {
    std::mutex mutex;
    Histogram window;
  };
  static constexpr size_t kTallies = 16;

  Tally& tally_of_this_thread();
  Histogram take_window();

  std::string name_;
  std::vector<Tally> tallies_{kTallies};
  Histogram total_;
  double worst_p99_ms_ = 0;
  double worst_second_ = 0;
};

// A run's gauges. An event counts in the window in which it ends.
class Meter {
 public:
  // `tolerable_lateness` is how far behind its schedule the tool may be, at p99, before it calls itself the limit.
  explicit Meter(Duration tolerable_lateness) : tolerable_lateness_(tolerable_lateness) {}

  // Not while another thread uses the meter. The reference lasts as long as the meter.
  Gauge& add_gauge(std::string name) { return gauges_.emplace_back(std::move(name)); }
  // How long after its intended time the tool began each piece of work.
  Gauge& lateness() { return lateness_; }
  void count_items(uint64_t count) { items_.fetch_add(count, std::memory_order_relaxed); }
  void count_went_back() { went_back_.fetch_add(1, std::memory_order_relaxed); }
  // The reason is empty unless the answer is degraded.
  void count_age(uint64_t age_ms, const std::string& degraded_reason);

  // These are for one thread. The run's clock starts at `start`.
  void start();
  // `addition` completes each report from now on.
  void add_to_reports(std::function<void(pb::Report&)> addition) { addition_ = std::move(addition); }
  pb::Report close_window();
  // Closes the last window, whose length is the time that calls were sent for and not the wait for their replies.
  pb::Report summary(Duration sent_for);

 private:
  struct Mark {
    Instant time;
    double cpu_s = 0;
    uint64_t items = 0;
    uint64_t went_back = 0;
    uint64_t degraded = 0;
  };
  Mark mark() const;
  pb::Report report_since(const Mark& since, double seconds) const;

  Duration tolerable_lateness_;
  std::deque<Gauge> gauges_;
  Gauge lateness_{"own lateness"};
  std::atomic<uint64_t> items_ = 0;
  std::atomic<uint64_t> went_back_ = 0;
  std::atomic<uint64_t> degraded_ = 0;
  mutable std::mutex reason_mutex_;
  std::string degraded_reason_;
  std::atomic<uint64_t> window_oldest_ms_ = 0;
  double run_oldest_s_ = 0;
  Mark run_start_;
  Mark window_start_;
  bool ever_late_ = false;
  std::function<void(pb::Report&)> addition_;
};

// A table for people. `items` says what the report's items are.
std::string to_text(const pb::Report& report, std::string_view items);

// Whether anything failed.
bool has_failures(const pb::Report& report);

}  // namespace kestrel::sim
