// When the fixes of some squares came. An upload, a late feed and a feed that was lost can all have the same fixes, by
// their own times. They differ in that an upload comes all at once, while a feed keeps coming.
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "traffic/census.h"

namespace kestrel::traffic {

// The largest of the latest arrivals of late fixes, taken together. Times are slots, as in SquareCensus.
struct LateCrowd {
  static constexpr int64_t kBriefSlots = 10 * SquareCensus::kSlotsPerMinute;

  // Whether it came within ten minutes, and does not keep pace. Such a feed cannot yet be told from a backfill.
  bool is_brief() const;
  bool came_lately(int64_t now_slot) const;
  // Whether it has been silent for clearly longer than between any two of its batches.
  bool has_ended(int64_t now_slot) const;
  // Whether it was overdue, lasted no longer than a backfill can, and has ended.
  bool was_backfill(int64_t now_slot) const;
  bool has_part(int64_t slot) const;
  // The last slot of the part that came at about that time, or else of the next one.
  int64_t end_of_part(int64_t slot) const;
  // Whether the fixes behind a census's count came with it.
  bool brought(int32_t tick, uint32_t name) const;
  // Those of the counts that came with it in some squares which its history does not explain.
  SquareCensus others_in(std::span<const SquareCensus* const> squares) const;

  int64_t first = 0;
  int64_t last = 0;
  int64_t longest_pause = 0;
  // This includes what it sent before the census begins.
  int64_t lasted = 0;
  // The slots in which the parts of an upload came, counted back from the last.
  std::bitset<kBriefSlots> parts;
  // Whether its fixes have for some minutes kept coming as fast as they were taken, as a feed's do.
  bool keeps_pace = false;
  // Each is set if that holds for much of all that came late with it.
  bool has_history = false;
  bool is_overdue = false;
  // Whether it has brought three quarters of all that has come since it began to.
  bool is_most = false;
  // Whether several other drivers had been heard before it began to come.
  bool follows_feed = false;
};

// Borrows its squares, which must not change meanwhile.
class Arrivals {
 public:
  // A census must keep its ticks for so long. That covers an upload's history until all the rest of it is settled.
  static constexpr int64_t kMinutes = 71;

  Arrivals() = default;
  Arrivals(const SquareCensus& square, int64_t now_slot);

  // Takes other squares at the same time.
  void add(const Arrivals& other);
  // The second goes by *history* alone, which is fixes that are later than ordinary delays make them. Both take for how
  // long overdue drivers had kept coming before the open minutes.
  std::optional<LateCrowd> late_crowd(int64_t earlier_minutes) const { return crowd_by(&Slot::late, earlier_minutes); }
  std::optional<LateCrowd> upload(int64_t earlier_minutes) const;

 private:
  // The sums of the counts that came in one slot. Each includes those after it.
  struct Slot {
    uint32_t all = 0;
    uint32_t late = 0;
    uint32_t history = 0;
    uint32_t overdue = 0;
  };

  std::optional<LateCrowd> crowd_by(uint32_t Slot::* size, int64_t earlier_minutes) const;
  // Whether the fixes that came with a crowd differ in lateness by five minutes or more.
  bool reaches_back(const LateCrowd& crowd) const;

  std::vector<const SquareCensus*> squares_;
  int64_t first_slot_ = 0;
  std::array<Slot, (kMinutes + 1) * SquareCensus::kSlotsPerMinute> slots_;
  // The slots before this one are empty.
  int64_t first_used_ = std::ssize(slots_) - 1;
};

}  // namespace kestrel::traffic
