#pragma once

#include <span>
#include <vector>

#include "traffic/estimate/corridors.h"
#include "traffic/estimate/queue.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {

// Finds jams as queues: drivers who are held up one behind another along a corridor, and whom nobody gets past. A
// queue's speed is the distance that its cars gain over the time that they spend in it, standing included.
// It takes several drivers to make a queue and two to disprove one, so one device can do neither.
// Segments are counted from the region's first. Borrows the map.
class Jams {
 public:
  // The part of a segment that is in a queue.
  struct Jammed {
    uint32_t index = 0;
    float share = 0;
    float speed_m_s = 0;
  };

  Jams(const map::Map& map, RegionId region);

  // Takes observations on any segments, and keeps the region's.
  void add(const Observations& observations) { spells_.add(observations); }
  void pass_time(float elapsed_s) { spells_.pass_time(elapsed_s); }

  // Goes on from the spells and the evidence of an earlier estimate. Call it first.
  void restore(std::span<const Spell> spells, std::span<const uint8_t> evidence);

  // Returns the jammed segments, ascending and each once. Replaces `saved` with all that `restore` needs.
  std::vector<Jammed> find(std::vector<Spell>& saved);

 private:
  // A way from one queue's head to the next queue, which is on another corridor.
  struct Way {
    size_t from = 0;
    size_t to = 0;
    // The segments in between.
    std::vector<uint32_t> path;
  };

  std::vector<Trace> traces_of(std::span<const Spell> spells) const;
  bool are_joined(const Trace& behind, const Trace& ahead) const;
  std::vector<Queue> queues_of(std::span<const Trace> traces) const;
  void set_owner(const Queue& queue, uint32_t owner);
  void find_ways(size_t from, const Queue& queue, std::vector<Way>& ways) const;
  static std::vector<bool> prove(std::span<const Queue> queues, std::span<const Way> ways);
  bool is_passed(uint32_t index, int32_t since) const { return spells_.passed(index) > spells_.now() + since; }
  float reach(const Trace& from, Corridors::Way way, float most_m, int32_t since) const;
  void cover(const Queue& queue, std::vector<Jammed>& jammed) const;

  const map::Map& map_;
  IdRange<SegmentId> segments_;
  Corridors corridors_;
  Spells spells_;
  // The number of the queue on each segment, plus one. All 0 between calls.
  std::vector<uint32_t> owners_;
};

}  // namespace kestrel::traffic
