// Block labels: an optional companion of a region's costs, which makes its searches several times as fast.
//
//   auto blocks = std::make_shared<LabelLayout>(layout);  // Once for each layout.
//   costs.labels[region] = make_labels(blocks, costs.regions[region]);
//
// Answers are identical with and without. Building them takes about half as long as customizing every cell, and they
// are two thirds as large as the costs. docs/overlay.md describes them.
#pragma once

#include <memory>

#include "overlay/costs.h"

namespace kestrel::overlay {

// Whether lengths may serve a matrix of this shape, by a fan to each target. Larger ones are searched as tables.
constexpr bool is_for_fans(size_t pairs, size_t ends) { return pairs <= 16 * ends; }

// Safe to share between threads. Keeps its layout.
class LabelLayout {
 public:
  // A block is a cell of at most this many segments, or else one of the smallest that are customized alone.
  static constexpr uint32_t kBlockSegments = 2048;

  // Lengths make distances cheap, but for large tables. They double the memory, and the work on each block that has
  // changed.
  explicit LabelLayout(std::shared_ptr<const RegionLayout> layout, uint32_t block_segments = kBlockSegments,
                       bool with_lengths = true);
  ~LabelLayout();

  const std::shared_ptr<const RegionLayout>& layout() const { return layout_; }
  // False if the cuts are so wide that labels would be slower than the search that they replace, or too large to index.
  bool is_worth_labelling() const;
  bool has_lengths() const;
  // These give the size of this object, the most that one snapshot's labels can take without lengths, and what lengths
  // would add.
  size_t bytes() const;
  size_t most_label_bytes() const;
  size_t length_bytes() const;

  const struct BlockPlan& plan() const { return *plan_; }

 private:
  std::shared_ptr<const RegionLayout> layout_;
  std::unique_ptr<const BlockPlan> plan_;
};

// `costs` must be of the same RegionLayout. Runs in parallel, in the caller's TBB arena. The result keeps both.
// What lies within a block is shared with `previous`, if that has the same layout and the same weights there.
std::shared_ptr<const RegionLabels> make_labels(std::shared_ptr<const LabelLayout> layout,
                                                std::shared_ptr<const RegionCosts> costs,
                                                const RegionLabels* previous = nullptr);

// The size includes what the labels share with other snapshots.
size_t bytes_of(const RegionLabels& labels);
bool has_lengths(const RegionLabels& labels);

}  // namespace kestrel::overlay
