#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::probes {

// Gathers probes into batches, and sends each when it is full or has waited long enough. A few batches travel at once,
// and beyond those `add` waits, so a slow cluster slows the source down and memory stays flat.
class Pusher {
 public:
  // Waits for the reply, and gives nothing if that has not come in the time. Called from several threads.
  using Send = std::function<std::optional<Result<v1::PushProbesResponse>>(const v1::PushProbesRequest&, Duration)>;
  // Called from any thread, one call at a time.
  using OnRejected = std::function<void(size_t line, std::string_view reason)>;

  struct Options {
    size_t batch_probes = 1000;
    Duration flush_after = 500ms;
    // How long a batch is tried while the cluster is away or asks for a pause. With 0 it gets one whole try.
    Duration patience = 60s;
    // Told what `finish` will return, as soon as a batch has failed for good and no other is under way. The source may
    // be silent for ever by then. Called from any thread.
    std::function<void(const Error&)> on_failed;
  };
  struct Totals {
    uint64_t accepted = 0;
    uint64_t rejected = 0;
    // Those of the accepted that are not cars'.
    uint64_t ignored = 0;
    // Of the batch that was acknowledged last.
    std::string receipt;
  };

  Pusher(Send send, OnRejected on_rejected, Options options);
  // Sends what is left.
  ~Pusher();

  // False once a batch has failed for good; `finish` then says why.
  bool add(v1::Probe probe, size_t line);
  // Waits until every batch is answered. An error names the first line that may not be stored.
  Result<Totals> finish();

 private:
  struct Batch {
    v1::PushProbesRequest request;
    std::vector<size_t> lines;
    size_t bytes = 0;
    std::chrono::steady_clock::time_point due;
  };

  bool is_full() const;
  Error failure_with_line() const;
  void send_batches();
  std::optional<Batch> take_batch();
  Result<v1::PushProbesResponse> send_patiently(const Batch& batch);
  void record(const Batch& batch, const Result<v1::PushProbesResponse>& reply);
  void count(const Batch& batch, const v1::PushProbesResponse& reply);
  void stop();

  Send send_;
  OnRejected on_rejected_;
  Options options_;

  std::mutex mutex_;
  std::condition_variable changed_;
  Batch open_;
  int batches_under_way_ = 0;
  bool is_finishing_ = false;
  Totals totals_;
  std::optional<Error> failure_;
  size_t first_failed_line_ = SIZE_MAX;
  std::vector<std::jthread> senders_;
};

}  // namespace kestrel::probes
