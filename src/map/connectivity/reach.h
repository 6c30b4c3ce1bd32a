// What can be reached from a segment. It is found near the segments asked about, and yet depends on the map alone, and
// not on the order of the questions, so neighbouring regions agree on it.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "map/map.h"

namespace kestrel::map {

// A value for every segment of a map, which takes memory only where it is used. References to values stay good.
template <typename T>
class SegmentTable {
 public:
  explicit SegmentTable(const Map& map) : pages_(map.segments().size() / kPageSize + 1) {}

  T& operator[](SegmentId id) {
    std::unique_ptr<Page>& page = pages_[id.value / kPageSize];
    if (!page) page = std::make_unique<Page>();
    return (*page)[id.value % kPageSize];
  }

 private:
  static constexpr size_t kPageSize = 1024;
  using Page = std::array<T, kPageSize>;

  std::vector<std::unique_ptr<Page>> pages_;
};

// A segment is joined if steps from it lead to a goal, or to a strong component that is large enough. Steps may go with
// the turns or against them. Verdicts are remembered, so all questions together look at each segment at most once.
class Reach {
 public:
  // Appends the segments that are one step from the given one.
  using Steps = std::function<void(SegmentId, std::vector<SegmentId>&)>;
  struct Rule {
    Steps steps;
    uint32_t enough_size = UINT32_MAX;
    std::function<bool(SegmentId)> is_goal = [](SegmentId) { return false; };
    // If given, a component is large enough only with a member that this accepts.
    std::function<bool(SegmentId)> is_anchor;
    // Whether a search heads for the nearest place that is known to be joined, if any is near. It changes no answer.
    // Many questions along a road then cost a few steps each, where each would else look for a component of its own.
    bool heads_for_joined = false;
  };
  // A strong component. Sizes count no copies.
  struct Piece {
    uint32_t size = 0;
    // The size of the largest with an anchor that it leads to, which may be itself.
    uint32_t largest_ahead = 0;
    uint32_t first_member = 0;
    uint32_t end_member = 0;
    bool has_anchor = false;
  };

  // Borrows the map. The rule's functions must not ask this object.
  Reach(const Map& map, Rule rule) : map_(map), rule_(std::move(rule)), states_(map) {}

  bool is_joined(SegmentId id) {
    if (states_[id] == kUnseen) search(id);
    return states_[id] == kJoined;
  }
  // These are for a segment that is not joined.
  Piece piece_of(SegmentId id);
  std::vector<SegmentId> members_of(Piece piece) const;

 private:
  // Other states are kFirstPiece plus the index of a piece, or kOpenBit with a place in `open_`.
  static constexpr uint32_t kUnseen = 0;
  static constexpr uint32_t kJoined = 1;
  static constexpr uint32_t kFirstPiece = 2;
  static constexpr uint32_t kOpenBit = 1U << 31;

  struct Visit {
    uint32_t place = 0;
    // Its steps that are yet to be taken are those of `steps_` from here on.
    size_t first_step = 0;
  };
  // The segments of `open_` from one place up to the next group's, which are known to lead to one another.
  struct Group {
    uint32_t first_place = 0;
    uint32_t size = 0;
    uint32_t largest_ahead = 0;
    bool has_anchor = false;
  };

  void search(SegmentId start);
  // Both return whether the search has found that it is joined.
  bool enter(SegmentId id);
  bool step_to(SegmentId id);
  void leave();

  const Map& map_;
  const Rule rule_;
  SegmentTable<uint32_t> states_;
  std::deque<Piece> pieces_;
  std::deque<SegmentId> members_;

  // Where searches started that were joined. Of those that lie close together, only the latest.
  std::vector<Coordinate> joined_places_;
  // Of the search that is under way.
  std::optional<Coordinate> heading_for_;
  std::vector<Visit> path_;
  std::vector<SegmentId> steps_;
  std::vector<SegmentId> open_;
  std::vector<Group> groups_;
};

}  // namespace kestrel::map
