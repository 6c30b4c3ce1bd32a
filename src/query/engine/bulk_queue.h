#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "kestrel/v1/kestrel.pb.h"
#include "net/loop.h"

namespace kestrel::query {

// Kinds of large work, the most urgent first. See journal/bursts.md.
enum class BulkKind {
  // A batch of matching calls, or the decoding of what may be one.
  kMatching,
  // Any other batch of small calls.
  kBatch,
  kLong,
};
BulkKind bulk_kind_of(const v1::BatchRequest& request);
BulkKind bulk_kind_of(const auto& /*request*/) { return BulkKind::kLong; }

// One line of large calls for several threads, so that none waits while a thread is free. A thread turns its loop
// between two calls. Safe to share between threads. It must outlive the loops' runs.
class BulkQueue {
 public:
  // Gets the index of the loop that it runs on, or the reason why it is refused.
  using Work = Callback<void(Result<size_t>)>;

  // For each thread. A line that moves quickly may be the longer one, as dispatch sends a tick's calls all at once.
  static constexpr size_t kMostInSlowLine = 64;
  static constexpr size_t kMostInQuickLine = 512;
  static constexpr Duration kSlowAfter = 500ms;

  // Not once calls come.
  void add_thread(net::Loop& loop);
  // Calls `work` once. Calls that come within `gives_way_for` go before it.
  void add(Duration gives_way_for, Work work);

 private:
  void run_next(size_t thread);

  std::vector<net::Loop*> loops_;
  std::mutex mutex_;
  std::multimap<Instant, Work> line_;
  // The last has the warmest cache.
  std::vector<size_t> idle_;
};

}  // namespace kestrel::query
