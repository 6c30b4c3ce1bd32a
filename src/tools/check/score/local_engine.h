// The product's matcher and estimator in this process, with plain searches in place of the rest of the cluster.
#pragma once

#include <deque>
#include <optional>

#include "tools/check/score/engine.h"
#include "traffic/map_traffic.h"

namespace kestrel::check {

// An upload as a traffic node would get it, rounded as stored. Nothing if it would be rejected on the way.
std::optional<traffic::Fix> stored_fix(const sim::Upload& upload, int64_t received_ms);

// Never waits, starts at a fixed time and publishes every 5 s, so the same input gives the same answers. It must be
// pushed to on every whole second from its start.
class LocalEngine final : public Engine {
 public:
  // Borrows the map and the solver.
  LocalEngine(
      const map::Map& map, Solver& solver, const traffic::MapTraffic::OnMatch& on_match = [](RegionId, const auto&) {},
      const traffic::MakeJamEstimator& jam_estimator = nullptr);

  // From now on every region loses its owner every 100 s, and publishes again 15 s later, having started from its seal.
  void keep_losing_owners() { loses_owners_ = true; }
  // As last published. Borrows this.
  Weights weights() const;
  traffic::MapTraffic& traffic() { return traffic_; }

  int64_t start() override;
  void push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) override;
  std::vector<Answer> answer(std::span<const Question> questions) override;
  std::vector<int64_t> times_along(std::span<const sim::Stretch> stretches) override;
  uint32_t batches_failed() const override { return 0; }

 private:
  void restart(int64_t now_ms);

  const map::Map& map_;
  Solver& solver_;
  traffic::MapTraffic traffic_;
  IdVector<SegmentId, map::Weight> published_;
  bool loses_owners_ = false;
  // What a new owner would replay, with the times at which it was received.
  std::deque<std::pair<int64_t, std::vector<traffic::Fix>>> recent_;
};

}  // namespace kestrel::check
