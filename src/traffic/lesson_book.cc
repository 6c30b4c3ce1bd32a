#include "traffic/lesson_book.h"

#include "base/hot_path.h"
#include "history/week.h"
#include "match/arithmetic.h"

namespace kestrel::traffic {
namespace {

// An older passage may be of another half hour.
constexpr float kOldestS = 600;
// A stop in a jam counts for at most so long.
constexpr float kLongestQueueS = 120;
constexpr float kFastestPace = 0.4F;
constexpr float kSlowestPace = 10;
// Flow uses the same limit.
constexpr float kSlowestAlonePace = 2.5F;
constexpr float kLeastPassages = 0.02F;

}  // namespace

// A stop is known only to within a leg.
float LessonBook::usual_stop_s(const Passage& passage) const {
  if (passage.stood_s <= kLongestGiveWayS + static_cast<float>(passage.leg_s)) return passage.stood_s;
  const bool is_red = passage.stood_s <= kLongestRedS && map_.segment(passage.segment).has(map::Segment::kSignal);
  return is_red ? passage.stood_s : 0;
}

void LessonBook::add_crawl(const Passage& passage, float queued_s, Crawl& crawl) const {
  const map::Segment& segment = map_.segment(passage.segment);
  // At lights, a crawl may be a wait that fell between two fixes.
  const bool may_have_waited = segment.has(map::Segment::kSignal) && passage.left;
  const float unseen_s = may_have_waited ? std::min(static_cast<float>(passage.leg_s), kLongestRedS) : 0;
  const float credible_s = kSlowestAlonePace * passage.driven_m / match::metres_per_second(segment.free_flow) +
                           std::max(std::max(passage.turn_s, unseen_s) - passage.stood_s, 0.F);
  const float beyond_s = passage.moving_s + queued_s - credible_s;
  if (beyond_s <= 0) return;
  crawl.is_borne_out |= crawl.moving_s + crawl.waiting_s > 0 && crawl.driver != passage.driver;
  crawl.driver = passage.driver;
  crawl.waiting_s += passage.trust * std::min(beyond_s, queued_s);
  crawl.moving_s += passage.trust * std::max(beyond_s - queued_s, 0.F);
}

KESTREL_HOT_PATH void LessonBook::add(const std::vector<Passage>& passages) {
  sums_.for_each_on(segments_, passages, [this](const Passage& passage, uint32_t index) {
    if (passage.age_s > kOldestS) return;
    Sums& sums = sums_.edit(index);
    if (sums.drivers == 0 || (sums.drivers == 1 && sums.driver != passage.driver)) ++sums.drivers;
    sums.driver = sums.drivers == 1 ? passage.driver : kNameless;
    sums.driven_m += passage.trust * passage.driven_m;
    sums.moving_s += passage.trust * passage.moving_s;
    const float stop_s = usual_stop_s(passage);
    const float queued_s = passage.was_held_up ? std::max(std::min(passage.stood_s, kLongestQueueS) - stop_s, 0.F) : 0;
    sums.waiting_s += passage.trust * (stop_s + queued_s - passage.turn_s);
    add_crawl(passage, queued_s, sums.crawl);
    sums.turning_s += passage.trust * std::max(passage.turn_s - passage.stood_s, 0.F);
  });
}

KESTREL_HOT_PATH std::vector<history::Lesson::Road> LessonBook::roads() const {
  std::vector<history::Lesson::Road> roads;
  sums_.for_each([&](uint32_t index, Sums sums) {
    if (!sums.crawl.is_borne_out) {
      sums.moving_s -= sums.crawl.moving_s;
      sums.waiting_s -= sums.crawl.waiting_s;
    }
    const map::Segment& segment = map_.segment(segments_[index]);
    const float passages = 100 * sums.driven_m / static_cast<float>(std::max(segment.length_cm, 10U));
    if (passages < kLeastPassages) return;
    const float free_flow_s = passages * history::free_flow_s(segment);
    // As in Flow, which mixes its own paces with these waits.
    const float slowed_s =
        segment.has(map::Segment::kSignal) ? std::clamp(sums.moving_s - free_flow_s, 0.F, sums.turning_s) : 0;
    const float pace = (sums.moving_s - slowed_s) / free_flow_s;
    const history::Going going{std::clamp(pace, kFastestPace, kSlowestPace), (sums.waiting_s + slowed_s) / passages};
    roads.push_back({index, going, passages, sums.drivers < 2 ? 1U : 0U});
  });
  return roads;
}

std::vector<history::Lesson::Road> LessonBook::take() {
  std::vector<history::Lesson::Road> all = roads();
  sums_.clear();
  return all;
}

// Regions take turns, over five minutes, since each then stores its week.
history::Slot LessonBook::slot_at(int64_t unix_ms) const {
  return history::slot_at(unix_ms + 5000 * ((int64_t{region_.value} + 30) % 60 - 30));
}

void LessonBook::pass_time(int64_t now_unix_ms) {
  constexpr size_t kMostEnded = 4;
  const history::Slot last = std::exchange(slot_, slot_at(now_unix_ms));
  if (last == slot_) return;
  has_had_round_ = false;
  if (history::Lesson lesson{{last}, take()}; !lesson.roads.empty()) ended_.push_back(std::move(lesson));
  if (ended_.size() > kMostEnded) ended_.erase(ended_.begin());
}

void LessonBook::end_round(int64_t now_unix_ms) {
  constexpr int64_t kEndedKeptMs = 180'000;
  if (std::exchange(has_had_round_, true) && slot_at(now_unix_ms - kEndedKeptMs) == slot_) ended_.clear();
}

std::vector<history::Lesson> LessonBook::memory() const {
  std::vector<history::Lesson> lessons = ended_;
  if (history::Lesson lesson{{slot_}, roads()}; !lesson.roads.empty()) lessons.push_back(std::move(lesson));
  return lessons;
}

void LessonBook::add(const history::Lesson::Road& road) {
  const map::Segment& segment = map_.segment(segments_[road.index]);
  Sums& sums = sums_.edit(road.index);
  sums.driven_m += road.passages * static_cast<float>(std::max(segment.length_cm, 10U)) / 100;
  sums.moving_s += road.passages * road.going.pace * history::free_flow_s(segment);
  sums.waiting_s += road.passages * road.going.wait_s;
  if (road.is_lone == 0) sums.drivers = 2;
}

void LessonBook::restore(std::span<const history::Lesson> lessons, int64_t now_unix_ms) {
  slot_ = slot_at(now_unix_ms);
  for (const history::Lesson& lesson : lessons) {
    // Another region's turn may have come a little sooner.
    if (lesson.source.slot >= slot_) {
      for (const history::Lesson::Road& road : lesson.roads) add(road);
    } else if (const auto same = std::ranges::find(ended_, lesson.source, &history::Lesson::source);
               same != ended_.end()) {
      same->roads.insert(same->roads.end(), lesson.roads.begin(), lesson.roads.end());
    } else {
      ended_.push_back(lesson);
    }
  }
}

void LessonBook::Sums::serialize(Serializer& serializer) {
  bool has_crawl = crawl != Crawl{};
  serializer(driven_m, moving_s, waiting_s, turning_s, drivers, driver, has_crawl);
  if (has_crawl) serializer(crawl);
}

void LessonBook::serialize(Serializer& serializer, const Whereabouts& present) {
  sums_.serialize(serializer, [&](uint32_t index, Sums& sums) {
    const auto has_left = [&](DriverTag driver) {
      return !std::ranges::binary_search(present, std::pair{segments_[index], driver});
    };
    if (sums.crawl != Crawl{} && has_left(sums.crawl.driver)) sums.crawl.driver = kNameless;
    if (sums.driver != kNameless && has_left(sums.driver)) sums.driver = kNameless;
  });
  serializer(slot_, ended_, has_had_round_);
}

}  // namespace kestrel::traffic
