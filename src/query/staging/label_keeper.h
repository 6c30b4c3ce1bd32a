#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/clock.h"
#include "base/memory_budget.h"
#include "overlay/labels.h"
#include "query/staging/label_choice.h"
#include "query/staging/label_demand.h"

namespace kestrel::query {

// Makes block labels for the regions that choose_labels() picks, within their share of memory. It keeps count of what
// each region's would save and take. Use it from one thread at a time.
class LabelKeeper {
 public:
  // `threads` are those that answer calls.
  explicit LabelKeeper(const std::shared_ptr<MemoryBudget>& memory, int threads = 1)
      : memory_(memory), threads_(threads), charge_(memory, MemoryBudget::Use::kLabels) {}

  // Labels that have been given up stay charged until this is told that their heaps have shrunk. Returns how much of
  // the charge is in memory. Any thread may call it.
  uint64_t note_heaps(uint64_t bytes);
  // Whether the labels are so far beyond their share that they cannot wait for the next snapshot. Any thread may ask.
  bool must_make_way() const;
  // If they are, this gives up the least rewarding and returns true. The caller then drops all but those of chosen().
  bool make_way();
  // Whether more memory would have been put to use.
  bool lacks_room() const { return without_room_ > 0; }
  const std::string& map_id() const { return map_id_; }

  // Chooses regions, and fills in `costs.labels` for those that have had labels before. `last` may be null, or else is
  // of the same map. Calls under these costs are to be counted in what it returns. It works in the caller's TBB arena,
  // and begins no more regions once the snapshot `is_late`. `rest` is the snapshot's.
  std::shared_ptr<LabelDemand> label(overlay::Costs& costs, const overlay::Costs* last, Instant now,
                                     const std::function<bool()>& is_late = {}, Duration rest = 0s);

  // The most rewarding first.
  const std::vector<RegionId>& chosen() const { return chosen_; }
  // Returns those that label() left unfinished. They can take seconds, so the caller labels them once the snapshot is
  // staged.
  std::vector<RegionId> unfinished(const overlay::Costs& costs) const;
  void label_region(overlay::Costs& costs, RegionId id, const overlay::RegionLabels* previous = nullptr);

 private:
  // A region's sizes, in bytes. They hardly depend on its barriers, so they outlast its layouts.
  struct Sizes {
    uint64_t layout = 0;
    uint64_t most_labels = 0;
    // One snapshot's labels, without lengths, as they were last made.
    std::optional<uint64_t> labels;
    uint64_t lengths = 0;
  };

  struct Region {
    // These two are for the snapshot in service together with the one that is being staged.
    uint64_t label_bytes() const;
    uint64_t length_bytes() const;
    LabelOffer offer(RegionId id) const;
    // Keeps the layout that it has, if that is right.
    void lay_out(const std::shared_ptr<const overlay::RegionLayout>& cells, bool with_lengths);

    // These two are for each snapshot.
    LabelOffer::Seconds saved_by_labels{};
    LabelOffer::Seconds saved_by_lengths{};
    // The share of its costs that a snapshot has lately changed. Lengths are made anew only there.
    double changed = 0;
    // In how many stagings in a row its costs have not changed.
    int still_for = 0;
    // It is empty until the region has had calls.
    std::optional<Sizes> sizes;
    // Null unless it is labelled.
    std::shared_ptr<const overlay::LabelLayout> layout;
    // Whether labels have been made with that layout, so that their memory has been faulted in.
    bool is_warm = false;
    // What its labels and lengths were charged when they were last chosen.
    uint64_t charged = 0;
    bool is_unfit = false;
  };

  uint64_t planned_bytes() const;
  bool try_charge();
  void weigh(const overlay::Costs& costs, const overlay::Costs* last, Instant now, Duration period);
  std::vector<LabelOffer> offers(const overlay::Costs& costs);
  // Returns the bytes of the layouts that it gives up.
  uint64_t choose(const overlay::Costs& costs, Duration period);

  const std::shared_ptr<MemoryBudget> memory_;
  const int threads_;
  std::string map_id_;
  IdVector<RegionId, Region> regions_;
  std::vector<RegionId> chosen_;
  size_t with_lengths_ = 0;
  size_t without_room_ = 0;
  std::shared_ptr<LabelDemand> demand_;
  Instant weighed_;

  mutable std::mutex mutex_;
  // This is what the chosen labels will take, and the part of it that is in no heap.
  uint64_t planned_bytes_ = 0;
  uint64_t layout_bytes_ = 0;
  // These labels were not chosen again, and go with the snapshot in service.
  uint64_t leaving_bytes_ = 0;
  MemoryBudget::Charge charge_;
};

}  // namespace kestrel::query
