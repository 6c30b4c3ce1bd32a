// Which segments are joined to the main network. It is found near the segments asked about, and yet depends on the map
// alone, so neighbouring regions agree on it.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "map/barriers.h"

namespace kestrel::map {

// A group of streets that is cut off whole and is this large counts as a network of its own, like a town beyond a
// closed bridge. Trips within it go on, and its drivers are let out only beside where cars can still come in.
constexpr uint32_t kOwnNetworkSegments = 1000;

// A few bits for every segment of a map, which take memory only where they are used.
class SegmentMarks {
 public:
  explicit SegmentMarks(const Map& map) : pages_(map.segments().size() / kPageSize + 1) {}

  uint8_t& operator[](SegmentId id) {
    std::unique_ptr<Page>& page = pages_[id.value / kPageSize];
    if (!page) page = std::make_unique<Page>();
    return (*page)[id.value % kPageSize];
  }

 private:
  static constexpr size_t kPageSize = 4096;
  using Page = std::array<uint8_t, kPageSize>;

  std::vector<std::unique_ptr<Page>> pages_;
};

// The map's turns backwards. It indexes a region when first asked about it, and borrows the map.
class Predecessors {
 public:
  explicit Predecessors(const Map& map) : map_(map) {}

  std::span<const SegmentId> of(SegmentId id);

 private:
  struct Index {
    std::vector<uint32_t> first;
    std::vector<SegmentId> from;
  };
  Index index_of(RegionId region) const;

  const Map& map_;
  std::map<RegionId, Index> indexes_;
};

// A segment is joined if steps from it lead to the core, or to kOwnNetworkSegments segments. Steps may go with the
// turns or against them. Verdicts are remembered, so asking about a whole region takes about one pass over it.
class Reach {
 public:
  // Appends the segments that are one step from the given one.
  using Steps = std::function<void(SegmentId, std::vector<SegmentId>&)>;

  Reach(const Map& map, std::span<const SegmentId> core, Steps steps);

  bool is_joined(SegmentId id);

 private:
  enum Mark : uint8_t { kJoined = 1, kApart = 2, kSeen = 4 };
  struct Visit {
    SegmentId segment;
    uint32_t parent = 0;
  };

  // The index of a visit that is joined, if any is.
  std::optional<uint32_t> search();

  const Steps steps_;
  SegmentMarks marks_;
  std::vector<Visit> visits_;
  std::vector<SegmentId> next_;
};

// On a map so small that its streets may all be fewer than a network of its own: the largest strong component by the
// allowed turns. Otherwise nothing.
std::vector<SegmentId> core_of(const Map& map, const std::function<bool(TurnKey)>& is_allowed);

// The region itself, its neighbours, and those beyond a neighbour that is small, ascending. The relation holds both
// ways.
std::vector<RegionId> regions_near(const Map& map, RegionId region);

}  // namespace kestrel::map
