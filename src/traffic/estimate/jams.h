#pragma once

#include <optional>
#include <span>
#include <vector>

#include "traffic/estimate/bounds.h"
#include "traffic/estimate/survey.h"
#include "traffic/estimate/tunnels.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

class Threads;

// Estimates the delay wherever several drivers are held up near one another. It surveys those roads, and asks the delay
// model about each cell, within what their cars have measured. It takes two drivers to make a queue and two to disprove
// one, so one device can do neither. Segments are counted from the region's first. Borrows the map.
class Jams {
 public:
  // A segment of which some part is at a crawl.
  struct Jammed {
    uint32_t index = 0;
    // Beyond free flow, with any wait at its end.
    float delay_s = 0;
    // This is the pace of its slowest cell.
    float worst_pace = 0;
    // Whether its cars are slower than ordinary traffic gets.
    bool is_deep = false;
    // For how long it has been found, less the time for which it has only been easing off.
    float lasted_s = 0;
    // The time of the newest fix behind it, on the clock of `now`.
    int32_t heard = INT32_MIN;
    // The evidence of ordinary traffic on the segment, which the jam's mark replaces in an estimate.
    uint8_t flow_evidence = 0;
  };

  Jams(const map::Map& map, RegionId region);

  // Takes observations on any segments, and keeps the region's. Returns the passages that cars made unheard in tunnels.
  std::vector<Passage> add(const Observations& observations) {
    tunnels_.add(observations);
    return spells_.add(observations);
  }
  // Where a gap began whose driver another owner last heard. Its segment is not valid if nothing tells.
  map::Position inherited_start(const Gap& gap);
  // Whether its driver is taken to queue on a ramp beside that road.
  bool is_on_ramp(const Passage& passage) const { return spells_.is_on_ramp(passage); }
  void pass_time(float elapsed_s) { spells_.pass_time(elapsed_s); }
  int32_t now() const { return spells_.now(); }
  std::set<Square> late_queues() const { return spells_.late_queues(); }
  const Corridors& corridors() const { return corridors_; }

  // Goes on from an earlier estimate. Call it first.
  void restore(const Estimate& estimate);
  // The jams that its cars make, whatever its speeds say. Some may be on the rim.
  std::vector<Jammed> restored_queues();

  // What another has found in the same state, if that is known. No queue is then surveyed.
  using Given = std::optional<std::span<const FoundJam>>;
  // Returns the region's jammed segments, each once.
  std::vector<Jammed> find(const Places& places, std::span<const Vanished> silent, Threads& threads, Given given = {});
  std::span<const FoundJam> found() const { return found_; }
  // Adds what `restore` needs, as of that call, which must have been given nothing. It leaves out the rim.
  void summarize(std::span<const Vanished> silent, Estimate& out) const;

  void serialize(auto& serializer) { serializer(spells_, tunnels_, last_, last_s_); }

 private:
  void add_blocked_tunnels(const Places& places, std::span<const Vanished> silent, std::vector<Jammed>& jammed);
  void ease_off(std::vector<Jammed>& jammed, std::span<const uint32_t> unheard, std::span<const uint32_t> lapsed) const;
  Square square_of(uint32_t index) const;
  float free_m_s(uint32_t index) const;
  float pace_of(const Survey::Cell& cell, const Survey::Description& description) const;
  const Jammed* last_at(uint32_t index) const;
  std::vector<Jammed> judge_queues(const Places& places, Threads& threads) const;
  bool lacks_feed(std::span<const Trace> queue, const Places& places) const;
  void limit_to_last(std::vector<Jammed>& jammed) const;
  // Adds its segments, if it is a jam.
  void judge(size_t queue, Survey::View& view, std::vector<Jammed>& jammed) const;
  void add_delays(std::span<const Survey::Cell> cells, const Survey::View& view, const Bounds& bounds,
                  std::vector<Jammed>& jammed) const;

  const map::Map& map_;
  Corridors corridors_;
  const WatchedSegments& segments_ = corridors_.segments();
  Spells spells_;
  Survey survey_;
  Tunnels tunnels_;
  std::vector<FoundJam> found_;
  // What `find` last returned, by index, and when.
  std::vector<Jammed> last_;
  int32_t last_s_ = 0;
};

}  // namespace kestrel::traffic
