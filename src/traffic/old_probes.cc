#include "traffic/old_probes.h"

#include <bit>
#include <set>

#include "traffic/lesson_book.h"
#include "traffic/match/drivers.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kStepMs = 10'000;
static_assert(history::kSlotMs % kStepMs == 0 && KnownDriver::kSweepMs % kStepMs == 0);

std::span<const Fix> between(std::span<const Fix> fixes, int64_t from_unix_ms, int64_t until_unix_ms) {
  return {std::ranges::lower_bound(fixes, from_unix_ms, {}, &Fix::unix_ms),
          std::ranges::lower_bound(fixes, until_unix_ms, {}, &Fix::unix_ms)};
}

}  // namespace

std::vector<history::Source> sources_of(std::span<const Fix> fixes) {
  std::vector<history::Source> sources;
  while (!fixes.empty()) {
    const history::Slot slot = history::slot_at(fixes.front().unix_ms);
    const std::span<const Fix> own = between(fixes, slot * history::kSlotMs, (slot + 1) * history::kSlotMs);
    std::set<uint64_t> least;
    for (const Fix& fix : own) {
      least.insert(mix64(mix64(fix.unix_ms) ^ std::bit_cast<uint64_t>(fix.place)));
      if (least.size() > history::Source::kMostMarks) least.erase(std::prev(least.end()));
    }
    sources.push_back({slot, {least.begin(), least.end()}});
    fixes = fixes.subspan(own.size());
  }
  return sources;
}

void for_each_lesson(const map::Map& map, RegionId region, std::span<const Fix> fixes,
                     std::span<const history::Source> sources,
                     const std::function<void(const history::Lesson&)>& take) {
  Threads threads{tbb::this_task_arena::max_concurrency()};
  Drivers drivers{map, region, false};
  LessonBook book{map, region};
  for (const history::Source& source : sources) {
    for (int64_t into_ms = 0; into_ms < history::kSlotMs; into_ms += kStepMs) {
      const int64_t now_unix_ms = source.slot * history::kSlotMs + into_ms + kStepMs;
      for (const Fix& fix : between(fixes, now_unix_ms - kStepMs, now_unix_ms))
        drivers.add({&fix, 1}, fix.unix_ms, Use::kEvidence);
      drivers.advance(now_unix_ms, now_unix_ms % KnownDriver::kSweepMs == 0, threads);
      drivers.clear_queue();
      for (Shard& shard : drivers.shards()) {
        book.add(shard.output().observations.passages);
        shard.output().observations.clear();
      }
    }
    if (const history::Lesson lesson{source, book.take()}; !lesson.roads.empty()) take(lesson);
  }
}

}  // namespace kestrel::traffic
