// Sends uploads to a cluster in batches, and times their acknowledgement and their way into a snapshot.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "client/client.h"
#include "tools/sim/fleet.h"
#include "tools/sim/meter.h"

namespace kestrel::sim {

// The promise: an acknowledged batch is in a snapshot within this time.
constexpr Duration kFreshnessPromise = 120s;

// Safe to share between threads. It must outlive the calls that it makes, so destroy the client first.
class Uploader {
 public:
  static constexpr size_t kBatchProbes = 1000;

  // Adds two gauges to the meter, whose names start with `name`.
  Uploader(Meter& meter, const std::string& name, Profile profile = Profile::kCar);

  // Does not wait. `scratch` is reused from call to call, to save allocations.
  void send(client::Client& client, std::span<const Upload> batch, v1::PushProbesRequest& scratch);

  // Asks about the sampled receipts that no snapshot has covered yet. Does not wait.
  void check_receipts(client::Client& client);

  // Whether every batch is answered and every sampled receipt is settled.
  bool idle() const { return unanswered_ == 0 && unsettled_ == 0; }

 private:
  struct Sample {
    std::string receipt;
    Instant acknowledged;
  };

  void on_reply(Instant sent, const Result<v1::PushProbesResponse>& reply);
  void on_check(Sample sample, const Result<v1::CheckReceiptResponse>& reply);

  Profile profile_;
  Meter& meter_;
  Gauge& acknowledgement_;
  Gauge& to_snapshot_;
  std::atomic<size_t> unanswered_ = 0;
  std::atomic<size_t> unsettled_ = 0;
  std::mutex mutex_;
  Instant next_sample_;
  std::vector<Sample> waiting_;
};

}  // namespace kestrel::sim
