#include "check/score/local_engine.h"

#include <tbb/parallel_for.h>

#include "map/region_grid.h"

namespace kestrel::check {
namespace {

constexpr int64_t kStartMs = 1'800'000'017'000;
constexpr int64_t kSnapshotPeriodMs = 5000;

}  // namespace

std::optional<traffic::Fix> stored_fix(const sim::Upload& upload, int64_t received_ms) {
  const sim::Reading& reading = upload.reading;
  if (reading.place == Coordinate{} || std::abs(reading.unix_ms - received_ms) >= traffic::kPackedTimeRangeMs) {
    return std::nullopt;
  }
  constexpr float kUnknown = traffic::Fix::kUnknown;
  const traffic::Fix fix{upload.driver >> (64 - traffic::kDriverBits),
                         reading.unix_ms,
                         reading.place,
                         reading.heading.value_or(kUnknown),
                         reading.speed_mps.value_or(kUnknown),
                         reading.accuracy_m.value_or(kUnknown)};
  std::string part;
  traffic::pack_fix(fix, received_ms, part);
  std::vector<traffic::Fix> unpacked;
  value_or_fail(traffic::unpack_fixes(part, unpacked));
  return unpacked.front();
}

LocalEngine::LocalEngine(const map::Map& map, Solver& solver, const OnMatch& on_match) : map_(map), solver_(solver) {
  const int threads = std::max<int>(1, 4 * tbb::this_task_arena::max_concurrency() / map.regions().size());
  for (const RegionId region : map.regions()) {
    regions_.emplace_back(
        map, region,
        traffic::RegionTraffic::Options{.threads = std::min(threads, tbb::this_task_arena::max_concurrency()),
                                        .on_match = std::bind_front(on_match, region)});
  }
  for (const SegmentId id : map.segments()) published_.push_back(map.segment(id).free_flow);
}

int64_t LocalEngine::start() { return kStartMs; }

LocalEngine::FixesByRegion LocalEngine::sort_by_region(std::span<const sim::Upload> uploads, int64_t now_ms) const {
  FixesByRegion sorted(regions_.size());
  for (const sim::Upload& upload : uploads) {
    const std::optional<traffic::Fix> fix = stored_fix(upload, now_ms);
    if (!fix) continue;
    for (const RegionId region : map_.region_grid().near(fix->place)) sorted[region].push_back(*fix);
  }
  return sorted;
}

void LocalEngine::push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) {
  std::vector<FixesByRegion> groups(uploads.size());
  tbb::parallel_for(size_t{0}, groups.size(),
                    [&](size_t group) { groups[group] = sort_by_region(uploads[group], now_ms); });
  const bool publishes = now_ms >= next_snapshot_ms_;
  if (publishes) next_snapshot_ms_ = now_ms + kSnapshotPeriodMs;
  ++mark_;
  tbb::parallel_for(size_t{0}, regions_.size(), [&](size_t index) {
    const RegionId region{index};
    traffic::RegionTraffic& traffic = regions_[index];
    for (const FixesByRegion& group : groups) traffic.add(group[region], now_ms);
    traffic.advance(now_ms, mark_);
    if (publishes)
      std::ranges::copy(traffic.estimate().speeds, published_.data() + map_.region(region).segments.first.value);
  });
}

std::vector<Answer> LocalEngine::answer(std::span<const Question> questions) {
  const Weights weights = [&](SegmentId id) { return map_.weight(id, published_[id]); };
  std::vector<Answer> answers(questions.size());
  tbb::parallel_for(size_t{0}, answers.size(), [&](size_t i) { answers[i] = solver_.snapped(questions[i], weights); });
  return answers;
}

}  // namespace kestrel::check
