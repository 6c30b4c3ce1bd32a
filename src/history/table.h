// What is stored of a region's driving: a sparse table of plain sums, for each road and half hour of the week.
//
// Sums add up in any order, and each belongs to one road or flow. So a lesson, a file, a loan and a new map are all
// operations on single rows, and no road can pass its pace on to another before the fit (fit.h) reads them together.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "history/week.h"

namespace kestrel::history {

struct RoadSum {
  // The hour of passages that have been folded: see `fold` in fit.h. They count as if driven at the road's mean.
  static constexpr uint16_t kAnyHour = kHours;

  static RoadSum of(const map::Segment& segment, const Lesson::Road& driven, uint16_t hour = kAnyHour);
  bool operator==(const RoadSum&) const = default;
  uint64_t key() const { return uint64_t{road} << 32 | uint32_t{hour} << 16 | is_lone; }
  float seconds() const { return moving_s + waiting_s; }
  void add(const RoadSum& more);
  RoadSum scaled(float share) const;

  // Counted from the region's first segment.
  uint32_t road = 0;
  uint16_t hour = kAnyHour;
  // One driver was alone there in each of those half hours. A region's stored tables have no such sum.
  uint8_t is_lone = 0;
  // As in Flow::of. A road's first sum decides.
  uint8_t is_apart = 0;
  float passages = 0;
  float moving_s = 0;
  float waiting_s = 0;
};

// How long a flow's roads took in one half hour of the week, beside what their means would have given.
struct FlowSum {
  bool operator==(const FlowSum&) const = default;
  std::pair<Flow, uint32_t> key() const { return {flow, hour}; }
  void add(const FlowSum& more);
  FlowSum scaled(float share) const { return {flow, hour, expected_s * share, seconds * share}; }

  Flow flow;
  uint32_t hour = 0;
  float expected_s = 0;
  float seconds = 0;
};

// A prior's half hour with less weight than this was only partly known: see Beat.
constexpr float kKnownPriorS = 180;

// Each list ascends by its keys, and has none twice.
struct Table {
  // The share of a road's sums, from its passages.
  using Share = std::function<float(uint32_t road, float passages)>;

  // However busy a half hour was, it counts for two passages at most, so that one incident does not become usual.
  static Table of(const map::Map& map, RegionId region, const Lesson& lesson);
  bool operator==(const Table&) const = default;
  bool empty() const { return roads.empty(); }

  // Restores the order of lists that have been appended to.
  void settle();
  void add(Table more);
  // Roads whose share is 0 are dropped.
  void scale_roads(const Share& share);
  // Keeps that share of the flows' sums, but never makes one so light that its half hour would be forgotten.
  void fade_flows(float share);
  // Likewise for the roads too.
  void fade(float share);

  // For each of so many segments.
  std::vector<float> passages(size_t segments) const;
  // What `other` lacks of this. A road or flow of which that has over `enough` of this table's weight lacks nothing,
  // and any other lacks the difference.
  Table shortfall_of(const Table& other, size_t segments, float enough) const;

  std::vector<RoadSum> roads;
  // The hours of the passages that have been folded.
  std::vector<FlowSum> flows;
  // The rhythms of a week that an earlier release has fitted. They are taken as they are, and not pooled again.
  std::vector<FlowSum> prior;
};

// Calls visit(sums) with all the sums of each road, in their order.
void for_each_road(std::span<const RoadSum> sums, const auto& visit) {
  for (size_t first = 0, end = 0; first < sums.size(); first = end) {
    while (end < sums.size() && sums[end].road == sums[first].road) ++end;
    visit(sums.subspan(first, end - first));
  }
}

float passages_in(std::span<const RoadSum> sums);

// Adds up many small tables, in time and memory that follow the size of the result.
class TableBuilder {
 public:
  void add(const Table& more);
  Table finish() &&;

 private:
  Table settled_;
  Table recent_;
};

}  // namespace kestrel::history
