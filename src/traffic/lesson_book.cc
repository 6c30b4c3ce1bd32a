#include "traffic/lesson_book.h"

#include "base/hot_path.h"
#include "history/week.h"

namespace kestrel::traffic {
namespace {

// An older passage may be of another half hour.
constexpr float kOldestS = 600;
// A stop in a jam counts for at most so long.
constexpr float kLongestQueueS = 120;
constexpr float kFastestPace = 0.4F;
constexpr float kSlowestPace = 10;
constexpr float kLeastPassages = 0.02F;

}  // namespace

// A stop is known only to within a leg.
float LessonBook::counted_stop_s(const Passage& passage) const {
  if (passage.stood_s <= kLongestGiveWayS + static_cast<float>(passage.leg_s)) return passage.stood_s;
  if (passage.was_held_up) return std::min(passage.stood_s, kLongestQueueS);
  const bool is_red = passage.stood_s <= kLongestRedS && map_.segment(passage.segment).has(map::Segment::kSignal);
  return is_red ? passage.stood_s : 0;
}

KESTREL_HOT_PATH void LessonBook::add(const std::vector<Passage>& passages) {
  sums_.for_each_on(segments_, passages, [this](const Passage& passage, uint32_t index) {
    if (passage.age_s > kOldestS) return;
    Sums& sums = sums_.edit(index);
    sums.driven_m += passage.trust * passage.driven_m;
    sums.moving_s += passage.trust * passage.moving_s;
    sums.waiting_s += passage.trust * (counted_stop_s(passage) - passage.turn_s);
    sums.turning_s += passage.trust * std::max(passage.turn_s - passage.stood_s, 0.F);
  });
}

std::vector<history::Lesson::Road> LessonBook::take() {
  std::vector<history::Lesson::Road> roads;
  sums_.for_each([&](uint32_t index, const Sums& sums) {
    const map::Segment& segment = map_.segment(segments_[index]);
    const float passages = 100 * sums.driven_m / static_cast<float>(std::max(segment.length_cm, 10U));
    if (passages < kLeastPassages) return;
    const float free_flow_s = passages * history::free_flow_s(segment);
    // As in Flow, which mixes its own paces with these waits.
    const float slowed_s =
        segment.has(map::Segment::kSignal) ? std::clamp(sums.moving_s - free_flow_s, 0.F, sums.turning_s) : 0;
    const float pace = (sums.moving_s - slowed_s) / free_flow_s;
    roads.push_back(
        {index, {std::clamp(pace, kFastestPace, kSlowestPace), (sums.waiting_s + slowed_s) / passages}, passages});
  });
  sums_.clear();
  return roads;
}

void LessonBook::pass_time(int64_t now_unix_ms) {
  constexpr size_t kMostEnded = 4;
  // Regions take turns, over five minutes, since each then stores its week.
  const int64_t lead_ms = 5000 * ((int64_t{region_.value} + 30) % 60 - 30);
  const history::Slot last = std::exchange(slot_, history::slot_at(now_unix_ms + lead_ms));
  if (last == slot_) return;
  if (history::Lesson lesson{{last}, take()}; !lesson.roads.empty()) ended_.push_back(std::move(lesson));
  if (ended_.size() > kMostEnded) ended_.erase(ended_.begin());
}

}  // namespace kestrel::traffic
