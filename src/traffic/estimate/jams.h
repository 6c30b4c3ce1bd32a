#pragma once

#include <span>
#include <vector>

#include "traffic/estimate/corridors.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {

// Finds jams as queues: drivers who are held up one behind another along a corridor, and whom nobody gets past. A
// queue's speed is the distance that its cars gain over the time that they spend in it, standing included.
// It takes several drivers to make a queue and two to disprove one, so one device can do neither.
// Segments are counted from the region's first.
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

  // Goes on from the spells of an earlier estimate. Call it first.
  void restore(std::span<const Spell> spells);

  // Returns the jammed segments, ascending and each once. Replaces `saved` with all that `restore` needs.
  std::vector<Jammed> find(std::vector<Spell>& saved);

 private:
  // A spell's mark, measured along its corridor.
  struct Trace {
    uint32_t corridor = 0;
    float from_m = 0;
    float to_m = 0;
    float weight = 0;
    const Spell::Mark* mark = nullptr;
    const Spell* spell = nullptr;
  };
  struct Queue;

  std::vector<Trace> traces_of(std::span<const Spell> spells) const;
  bool is_joined(const Trace& behind, const Trace& ahead) const;
  static float weight_in_order(std::span<Trace> standing);
  Queue pool(std::span<const Trace> traces);
  float reach(const Trace& from, Corridors::Way way, float most_m, int32_t since) const;
  void cover(const Queue& queue, std::vector<Jammed>& jammed) const;

  Corridors corridors_;
  Spells spells_;
  std::vector<Trace> members_;
  std::vector<Trace> standing_;
};

}  // namespace kestrel::traffic
