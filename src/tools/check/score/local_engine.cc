#include "tools/check/score/local_engine.h"

#include <tbb/parallel_for.h>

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

LocalEngine::LocalEngine(const map::Map& map, Solver& solver, const traffic::MapTraffic::OnMatch& on_match)
    : map_(map), solver_(solver), traffic_(map, on_match), published_(traffic_.speeds()) {}

int64_t LocalEngine::start() { return kStartMs; }

void LocalEngine::push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) {
  std::vector<traffic::Fix> fixes;
  for (const std::vector<sim::Upload>& of_group : uploads) {
    for (const sim::Upload& upload : of_group) {
      if (const std::optional<traffic::Fix> fix = stored_fix(upload, now_ms)) fixes.push_back(*fix);
    }
  }
  traffic_.advance(fixes, now_ms);
  if (now_ms < next_snapshot_ms_) return;
  next_snapshot_ms_ = now_ms + kSnapshotPeriodMs;
  published_ = traffic_.speeds();
}

std::vector<Answer> LocalEngine::answer(std::span<const Question> questions) {
  const Weights weights = [&](SegmentId id) { return map_.weight(id, published_[id]); };
  std::vector<Answer> answers(questions.size());
  tbb::parallel_for(size_t{0}, answers.size(), [&](size_t i) { answers[i] = solver_.snapped(questions[i], weights); });
  return answers;
}

}  // namespace kestrel::check
