#include "traffic/estimate/lanes.h"

#include <algorithm>
#include <utility>

namespace kestrel::traffic {
namespace {

// The next car on a line is overdue after so many of the longest recent gap, and between two times.
constexpr float kOverdueGaps = 3;
constexpr float kSoonestOverdueS = 100;
constexpr float kLatestOverdueS = 1800;
// One car alone shows no gap. Each further car leaves this share of an old one.
constexpr float kPresumedGapS = 90;
constexpr float kGapKept = 0.85F;

// Fewer may be vehicles that got by on the shoulder.
constexpr int kRunOfOvertakers = 3;

}  // namespace

void Lanes::note_on_line(uint32_t index, int32_t time) {
  auto& [latest, gap_s] = on_line_[index];
  if (time < latest) return;
  const auto since_s = static_cast<float>(time - std::exchange(latest, time));
  gap_s = since_s > kLatestOverdueS ? kPresumedGapS : std::max(since_s, kGapKept * gap_s);
}

bool Lanes::is_line_in_use(uint32_t index, int32_t time) const {
  const auto& [latest, gap_s] = on_line_[index];
  return static_cast<float>(time - latest) < std::clamp(kOverdueGaps * gap_s, kSoonestOverdueS, kLatestOverdueS);
}

void Lanes::note_overtaker(uint32_t index, const Gate::Passer& passer) {
  auto& [latest, count] = overtakers_[index];
  if (count != 0 && (passer.entered <= latest.entered || passer.driver == latest.driver)) return;
  count = passer.entered - latest.entered <= kRarePasserS ? count + 1 : 1;
  latest = passer;
}

bool Lanes::has_run_of_overtakers(uint32_t index) const { return overtakers(index) >= kRunOfOvertakers; }

int Lanes::overtakers(uint32_t index) const {
  const auto found = overtakers_.find(index);
  return found == overtakers_.end() ? 0 : found->second.count;
}

void Lanes::forget_old_overtakers(int32_t now) {
  std::erase_if(overtakers_, [now](const auto& run) {
    return now - run.second.latest.entered - run.second.latest.took_s > 2 * kRarePasserS;
  });
}

}  // namespace kestrel::traffic
