// Recomputes answers while their snapshots can still be exported.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "faults/recorder/history.h"
#include "net/security.h"
#include "tools/check/snapshot_checker.h"

namespace kestrel::faults {

// Writes an "exact" event for each answer that it is given. It exports each of their snapshots twice, a while apart and
// through different nodes, and writes an "export" event each time. Borrows the history.
class Auditor {
 public:
  Auditor(std::vector<map::Map> maps, std::vector<std::string> urls, net::Credentials credentials, History& history);
  // Works off what is left. An answer whose snapshot cannot be had in time is written with that error.
  ~Auditor() = default;

  // From any thread.
  void add(sim::pb::RecordLine call);

 private:
  struct Exported {
    SnapshotId id = 0;
    Instant at;
  };

  void run(const std::stop_token& stop);
  // Returns false if no answer waits.
  bool audit_waiting(bool is_last_try);
  void audit(const std::vector<sim::pb::RecordLine>& calls, const Result<snapshot::WholeSnapshot>& whole);
  void export_again();
  Result<map::Map> find_map(const std::string& id) const;
  Result<snapshot::WholeSnapshot> export_through_next_node(SnapshotId id);

  std::vector<map::Map> maps_;
  std::vector<std::string> urls_;
  net::Credentials credentials_;
  History& history_;
  check::SharedArrivals arrivals_;
  check::SnapshotChecker checker_{arrivals_};
  std::deque<Exported> exported_once_;

  std::mutex mutex_;
  std::map<SnapshotId, std::vector<sim::pb::RecordLine>> waiting_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace kestrel::faults
