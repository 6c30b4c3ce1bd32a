#pragma once

#include <map>
#include <set>

#include "simulation/world/world.h"
#include "store/store_client.h"

namespace kestrel::simulation {

constexpr size_t kRegions = 3;

// What the store's users sent and got back, and the checks of its promises on that. Times are true times.
class History {
 public:
  enum class Outcome { kUnknown, kAcknowledged, kRefused };

  struct Batch {
    std::set<RegionId> regions;
    Outcome outcome = Outcome::kUnknown;
    // From its acknowledgement or from a reader.
    std::optional<store::Receipt> receipt;
    Instant acknowledged;
  };

  explicit History(World& world) : world_(world) {}

  // Gives the batch's number, with which each of its parts must start.
  size_t sent(std::set<RegionId> regions);
  void answered(size_t batch, const Result<store::Receipt>& outcome);
  // `reader` names one cursor.
  void read(const std::string& reader, const store::Coverage& from, const store::RegionRead& read,
            std::optional<Instant> complete_as_of);
  void saw_committed(const store::Manifest& manifest);
  // A publisher asked what was accepted at a time when `newest_before` had been seen committed.
  void saw_accepted(const store::Accepted& accepted, SnapshotId newest_before);

  // The checks that need the whole history, since a batch can be read before it is acknowledged.
  void check_reads();
  // Snapshots from after a fork need not cover what those from before it did.
  void allow_a_fork() { may_fork_ = true; }
  void expect(bool condition, const std::string& violation);

  const std::vector<std::string>& violations() const { return violations_; }
  const std::vector<Batch>& batches() const { return batches_; }
  size_t count(Outcome outcome) const;
  size_t backlog_refusals() const { return backlog_refusals_; }
  // The newest acknowledged batch of each log.
  const store::Coverage& acknowledged() const { return acknowledged_; }
  Instant last_acknowledged() const { return last_acknowledged_; }
  const std::map<SnapshotId, store::Manifest>& committed() const { return committed_; }
  SnapshotId newest_committed() const { return committed_.empty() ? 0 : committed_.rbegin()->first; }
  // True if the newest committed manifest has the batches in every region.
  bool is_in_snapshot(const store::Coverage& batches) const;
  size_t skips() const { return skips_; }

 private:
  struct Reader {
    RegionId region;

    store::Coverage reached;
    std::set<size_t> batches;
    // Stretches that it was told it had skipped, and what was committed by then.
    struct Skip {
      store::Coverage from, to, committed;
    };
    std::vector<Skip> skips;
  };

  bool has_passed_over(const Reader& reader, size_t batch) const;
  void name(size_t batch, const store::Receipt& receipt);

  World& world_;
  std::vector<std::string> violations_;
  std::vector<Batch> batches_;
  std::map<store::Receipt, size_t> batch_at_;
  store::Coverage acknowledged_;
  Instant last_acknowledged_;
  // `acknowledged_` just after each acknowledgement.
  std::map<Instant, store::Coverage> acknowledged_by_;
  std::map<std::string, Reader> readers_;
  std::map<SnapshotId, store::Manifest> committed_;
  size_t skips_ = 0;
  size_t backlog_refusals_ = 0;
  bool may_fork_ = false;
};

}  // namespace kestrel::simulation
