// Other good routes beside the fastest. See journal/alternatives.md.
#pragma once

#include "query/regions/across_regions.h"

namespace kestrel::query {

// Each one is at most 1.3 times as slow as the fastest, shares at most 70% of its length and of the other's with any
// other, and makes no loop. Any stretch of it that takes under a quarter of the fastest time is itself the fastest.
// Borrows all that it is given.
class Alternatives {
 public:
  static constexpr uint32_t kMost = 3;

  // `tail_cm` is what all of them will have in common beyond the target.
  Alternatives(const map::Map& map, const Side& source, const Side& target, const overlay::Route& fastest,
               uint64_t tail_cm, uint32_t wanted);

  // These two work as a Job's do, but only one of them may be called, and only once.
  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);

  // Those that solve_here() has looked at.
  std::span<const RegionId> regions() const { return regions_; }
  // Hands over the alternatives that were found, with the fastest first.
  std::vector<overlay::Route> take();

 private:
  // The originals of a route, ascending.
  struct Roads {
    std::vector<SegmentId> segments;
    uint64_t length_cm = 0;
  };
  // A stretch of the candidate.
  struct Stretch {
    Side from;
    Side to;
    uint32_t time_ms = 0;
  };

  // One for each region that is looked into.
  std::vector<overlay::Detours> searches() const;
  void add(std::span<const overlay::Plateau> plateaus);
  // The start of the next plateau to try.
  std::optional<map::Position> next_via();
  Side side_at(map::Position at, overlay::Direction direction) const;
  // Makes the candidate, and returns whether it is fast enough, different enough and free of loops.
  bool join(std::optional<overlay::Route> there, const std::optional<overlay::Route>& onward);
  bool shares_too_much(const Roads& other) const;
  // A detour would hold the whole plateau, so a long one rules it out. Else this stretch must be the fastest way.
  bool may_have_detour() const { return plateau_.to_last_ms - plateau_.to_first_ms < straight_ms_; }
  Stretch around_plateau(std::span<const map::Weight> weights) const;
  void accept();
  Roads roads_of(const overlay::Route& route) const;

  const map::Map& map_;
  // The parts of the ends that the fastest uses.
  const Side source_;
  const Side target_;
  const overlay::Route& fastest_;
  const uint64_t tail_cm_;
  const uint32_t wanted_;
  const uint32_t limit_ms_;
  const uint32_t straight_ms_;
  // The most promising plateau comes last.
  std::vector<overlay::Plateau> untried_;
  int tries_ = 0;
  overlay::Plateau plateau_;
  overlay::Route candidate_;
  std::vector<overlay::Route> found_;
  std::vector<RegionId> regions_;
  // These are the roads of the fastest route, and of each alternative found so far.
  std::vector<Roads> taken_;
};

}  // namespace kestrel::query
