#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cluster/view.h"

namespace kestrel::snapshot {

// Seals of a map that is not served yet are under no promise, so a slow owner is simply waited for.
enum class Haste { kPromised, kCanWait };

// One node's work on one region.
struct Worker {
  // Empty if nobody has this place in the crew.
  std::string url;
  // Tells its replies from those of an earlier worker.
  uint64_t number = 0;
  bool asking = false;
  bool has_been_asked = false;
  // This is set if the last request failed.
  std::optional<Code> failure;
  // Whether its node has failed to answer even a call that needs no work, and has sent no reply since.
  bool is_out_of_reach = false;
  bool has_advanced = false;
  // It has once sealed all that there was.
  bool has_been_current = false;
  // It has done so again since. The first such seal may have been ordered long before it came.
  bool keeps_up = false;
  // It starts at its hiring.
  Instant advanced;
};

// Those who are asked for one region's seals.
struct Crew {
  std::array<Worker*, 3> workers() { return {&owner, &adopter, &former}; }

  // The traffic node that the view names.
  Worker owner;
  // An ingest node, for as long as the owner is missing or stuck.
  Worker adopter;
  // The owner before, until this one has caught up with it.
  Worker former;
  // Whether the owner's node was stopping at the last review.
  bool owner_was_leaving = false;
  // Adopters in a row that were given up on.
  int failed_adoptions = 0;
  Instant advanced;
  // When it last advanced or got an owner. Unlike the other instants, this is never put off.
  Instant stirred;
};

// The crews of one map's regions. This is the only judge of owners, and it goes by their seals. It has a region adopted
// itself, and its verdicts tell the controller when to give one to another traffic node. It does no I/O.
//
// An adopter replays the logs, and takes memory and cores from the node that acknowledges batches. So regions are taken
// only from owners that seal nothing at all, a few at a time, and faster as that is seen to help.
class Crews {
 public:
  explicit Crews(Duration period) : period_(period) {}

  void begin_round(MapKey map, size_t regions, Haste haste, Instant now);
  // Hires and dismisses a region's workers, as the view and their progress call for.
  void review(RegionId region, const cluster::ClusterView& view, Instant now);
  // Its workers are not asked for a seal in this round, and so cannot advance.
  void excuse(RegionId region) {
    crews_[region].advanced = round_began_;
    for (Worker* worker : crews_[region].workers()) worker->advanced = round_began_;
  }
  void reset() { crews_.clear(); }

  Crew& operator[](RegionId region) { return crews_[region]; }
  // Null if that worker has been dismissed.
  Worker* find(RegionId region, uint64_t number);
  // Returns whether the seal shows progress.
  bool note_seal(RegionId region, Worker& worker, bool covers_more, std::optional<Instant> complete_as_of,
                 Instant ordered, Instant now);

  // Whether the region's owner was not getting on when the round began.
  bool is_owner_slow(RegionId region) const;
  // Whether each region has just one worker, who keeps up.
  bool are_settled() const;
  // Whether seals take longer than a period, although every region is getting on. Asking more often would then only
  // take cores from the regions that are behind.
  bool lack_cores(Instant now) const;
  // The owners that were not getting on when the round began.
  std::vector<cluster::pb::SlowOwner> verdicts() const;

 private:
  void forgive(Duration time);
  Worker hire(std::string url, Instant now);
  void review_adopter(RegionId region, const cluster::ClusterView& view, Instant now);
  bool may_soon_have_owner(const Crew& crew, const cluster::ClusterView& view) const;
  bool is_owner_stuck(const Crew& crew) const;
  bool may_be_only_busy(const Crew& crew) const;
  bool can_start_adopter() const;
  bool has_adopter_failed(const Crew& crew) const;
  Duration idle_for(const Worker& worker) const { return round_began_ - worker.advanced - period_; }

  const Duration period_;
  MapKey map_;
  Haste haste_ = Haste::kPromised;
  Instant round_began_;
  IdVector<RegionId, Crew> crews_;
  // By URL: the nodes that have lately advanced any region, and when.
  std::map<std::string, Instant> nodes_advanced_;
  // The same, but never put off.
  std::map<std::string, Instant> nodes_stirred_;
  // When an owner that had sealed before last took over a period.
  std::optional<Instant> slow_seal_;
  uint64_t hired_ = 0;
};

}  // namespace kestrel::snapshot
