#include "tools/check/score/local_engine.h"

#include <tbb/parallel_for.h>

#include "tools/check/score/true_drive.h"

namespace kestrel::check {
namespace {

constexpr int64_t kStartMs = 1'800'000'017'000;
constexpr int64_t kSnapshotPeriodMs = 5000;
constexpr int64_t kLossPeriodMs = 100'000;
constexpr int64_t kOutageMs = 15'000;
constexpr int64_t kReplayMs = 30'000;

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

LocalEngine::LocalEngine(const map::Map& map, Solver& solver, const traffic::MapTraffic::OnMatch& on_match,
                         const traffic::MakeJamEstimator& jam_estimator)
    : map_(map), solver_(solver), traffic_(map, on_match, jam_estimator), published_(traffic_.weights()) {}

int64_t LocalEngine::start() { return kStartMs; }

void LocalEngine::push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) {
  std::vector<traffic::Fix> fixes;
  for (const std::vector<sim::Upload>& of_group : uploads) {
    for (const sim::Upload& upload : of_group) {
      if (const std::optional<traffic::Fix> fix = stored_fix(upload, now_ms)) fixes.push_back(*fix);
    }
  }
  traffic_.advance(fixes, now_ms);
  recent_.emplace_back(now_ms, std::move(fixes));
  while (recent_.front().first < now_ms - kReplayMs) recent_.pop_front();

  const int64_t since_loss_ms = (now_ms - kStartMs) % kLossPeriodMs;
  if (since_loss_ms % kSnapshotPeriodMs != 0 || (loses_owners_ && since_loss_ms > 0 && since_loss_ms < kOutageMs))
    return;
  published_ = traffic_.weights();
  if (loses_owners_ && since_loss_ms == 0) restart(now_ms);
}

void LocalEngine::restart(int64_t now_ms) {
  std::vector<traffic::Fix> replayed;
  for (const auto& [received_ms, fixes] : recent_) replayed.insert(replayed.end(), fixes.begin(), fixes.end());
  std::erase_if(replayed,
                [&](const auto& fix) { return std::abs(fix.unix_ms - now_ms) >= traffic::kPackedTimeRangeMs; });
  traffic_.restart_from_seals(now_ms);
  traffic_.advance(replayed, now_ms, traffic::Use::kTracksOnly);
}

Weights LocalEngine::weights() const {
  return [this](SegmentId id) { return published_[id]; };
}

std::vector<int64_t> LocalEngine::times_along(std::span<const sim::Stretch> stretches) {
  std::vector<int64_t> times;
  for (const sim::Stretch& stretch : stretches) times.push_back(time_along(map_, weights(), stretch));
  return times;
}

std::vector<Answer> LocalEngine::answer(std::span<const Question> questions) {
  std::vector<Answer> answers(questions.size());
  tbb::parallel_for(size_t{0}, answers.size(),
                    [&](size_t i) { answers[i] = solver_.snapped(questions[i], weights()); });
  return answers;
}

}  // namespace kestrel::check
