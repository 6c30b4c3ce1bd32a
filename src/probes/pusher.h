#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"
#include "probes/declarer.h"

namespace kestrel::probes {

// Gathers probes into batches, and sends each when it is full or has waited long enough. A few batches travel at once,
// and beyond those `add` waits, so a slow cluster slows the source down and memory stays flat.
class Pusher {
 public:
  // Called from several threads.
  using Send = probes::Send;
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
    // Told the lines whose probes are surely stored, once their batch and all earlier ones are acknowledged. The
    // unwanted are among them, unless nothing has been stored since a bad probe. None is told while most probes are
    // unusable. From any thread, one call at a time.
    std::function<void(std::span<const size_t> lines)> on_stored;
    // A source that has no lines may give any number as one, and says here what it stands for.
    std::function<std::string(size_t)> name_line = [](size_t line) { return fmt::format("line {}", line); };
    // What to do after a failure, given the first line that may not be stored.
    std::string remedy = "push again from {}, under the same header if there is one";
    // Labels of vehicles whose probes are not sent.
    std::vector<std::string> unwanted;
    Declarer declarer;
  };
  struct Totals {
    uint64_t accepted = 0;
    uint64_t rejected = 0;
    // Those of the accepted that are not stored because of their vehicle, and those of them that were unwanted.
    uint64_t ignored = 0;
    uint64_t unwanted = 0;
    // Of the batch that was acknowledged last.
    std::string receipt;
  };

  Pusher(Send send, OnRejected on_rejected, Options options);
  // Sends what is left.
  ~Pusher();

  // False once a batch has failed for good; `finish` then says why.
  bool add(const v1::Probe& probe, size_t line);
  // The source had a row that is no probe.
  void add_unreadable();
  Totals totals();
  // Waits until every batch is answered. An error names the first line that may not be stored.
  Result<Totals> finish();

 private:
  struct Batch {
    // Or a sender would free, one by one, what the source's thread has allocated.
    std::unique_ptr<google::protobuf::Arena> arena = std::make_unique<google::protobuf::Arena>();
    v1::PushProbesRequest* request = google::protobuf::Arena::CreateMessage<v1::PushProbesRequest>(arena.get());
    std::vector<size_t> lines;
    std::vector<size_t> unwanted_lines;
    int64_t unreadable = 0;
    size_t bytes = 0;
    uint64_t number = 0;
    std::chrono::steady_clock::time_point due;

    size_t size() const { return lines.size() + unwanted_lines.size(); }
  };
  struct Outcome {
    std::vector<size_t> stored;
    std::vector<size_t> unwanted;
    int64_t unreadable = 0;
    int64_t of_unknown_vehicles = 0;
    int64_t rejected = 0;
  };

  bool is_full() const;
  Error failure_with_line() const;
  void send_batches();
  std::optional<Batch> take_batch();
  Result<v1::PushProbesResponse> send_patiently(const Batch& batch);
  void report_in_order(const Batch& batch, const v1::PushProbesResponse& reply);
  void record(const Batch& batch, const Result<v1::PushProbesResponse>& reply);
  void count(const Batch& batch, const v1::PushProbesResponse& reply);
  void stop();

  Send send_;
  OnRejected on_rejected_;
  Options options_;

  std::mutex mutex_;
  // For idle senders alone, so that a batch wakes just one of them.
  std::condition_variable has_work_;
  // A batch was taken, or has failed for good.
  std::condition_variable changed_;
  Batch open_;
  int batches_under_way_ = 0;
  // One entry for each batch taken after the first `reported_`: its outcome, once it is acknowledged.
  std::deque<std::optional<Outcome>> unreported_;
  uint64_t reported_ = 0;
  // Nothing has been stored since a bad probe, so the settings may be wrong.
  bool is_in_doubt_ = false;
  // By how many unreadable probes and unknown vehicles have lately outnumbered the stored and the unwanted.
  int64_t excess_ = 0;
  // The unreadable ones' part of that. A rejected probe was readable, and so makes up for one of these.
  int64_t unreadable_excess_ = 0;
  bool is_finishing_ = false;
  Totals totals_;
  std::optional<Error> failure_;
  size_t first_failed_line_ = SIZE_MAX;
  std::vector<std::jthread> senders_;
};

}  // namespace kestrel::probes
