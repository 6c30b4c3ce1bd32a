#pragma once

#include <array>
#include <atomic>

#include "net/loop_thread.h"
#include "tools/sim/record.h"
#include "tools/sim/service.h"

namespace kestrel::sim {

enum Stream { kMatching, kTravelTime, kRoute, kDispatch, kBurst, kBatchedTrip, kStreams };

// Where all callers put their times and their recorded calls. Safe to share between threads.
class Results {
 public:
  // With no `record`, none is kept, and likewise for `phases`. `recorded_per_second` is for each stream.
  Results(Meter& meter, RecordWriter* record, double recorded_per_second, PhaseLog* phases);

  Meter& meter() const { return meter_; }
  PhaseLog* phases() const { return phases_; }
  Gauge& gauge(Stream stream) const { return *gauges_[stream]; }
  // Between two of a stream's recorded calls, if there are any.
  std::optional<Duration> sampling_period() const { return sampling_period_; }
  void record(pb::RecordLine line);
  void wait_for_record() const {
    recorder_.run([] {});
  }

 private:
  Meter& meter_;
  std::array<Gauge*, kStreams> gauges_{};
  RecordWriter* record_;
  PhaseLog* phases_;
  std::optional<Duration> sampling_period_;
  std::atomic<size_t> unrecorded_ = 0;
  // A write to a busy disk can block for longer than a call may take.
  net::LoopThread recorder_{"record"};
};

// What every call asks for.
struct AskedMetric {
  std::vector<std::string> avoid;
  int64_t depart_unix_ms = 0;
};

// Makes the calls of one of the service's threads, times each from when it was due, and records some. A call in a batch
// is timed and recorded like any other. All but idle() belongs to that thread.
class Caller {
 public:
  // `peers` is how many callers share its streams, itself included.
  Caller(Service& service, unsigned thread, unsigned peers, Results& results, AskedMetric metric)
      : service_(service), thread_(thread), peers_(peers), results_(results), metric_(std::move(metric)) {}

  net::Loop& loop() const { return service_.loop(thread_); }
  bool idle() const { return in_flight_ == 0; }

  // For a matrix, a route or a batch. `then` follows the reply, unless it is empty.
  template <typename Request>
  void call(Stream stream, Request request, Instant due, std::function<void()> then = {});

 private:
  struct Sent;

  void note(Sent& sent, int index, auto& request);
  void time_phases(Stream stream, Instant due);
  bool takes_sample(Stream stream, Instant now);
  template <typename Response>
  void count(const Sent& sent, const Result<Response>& reply);
  void count(const Sent& sent, const Result<v1::BatchResponse>& reply);
  void count_age(Stream stream, const v1::Snapshot& cited);
  void record(pb::RecordLine line, const v1::BatchResult& result);

  Service& service_;
  const unsigned thread_;
  const unsigned peers_;
  Results& results_;
  const AskedMetric metric_;
  std::array<Instant, kStreams> next_sample_{};
  std::array<uint64_t, kStreams> calls_{};
  std::atomic<size_t> in_flight_ = 0;
};

}  // namespace kestrel::sim
