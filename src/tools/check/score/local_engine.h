// The product's matcher and estimator in this process, with plain searches in place of the rest of the cluster.
#pragma once

#include <optional>

#include "tools/check/score/engine.h"
#include "traffic/map_traffic.h"

namespace kestrel::check {

// An upload as a traffic node would get it, rounded as stored. Nothing if it would be rejected on the way.
std::optional<traffic::Fix> stored_fix(const sim::Upload& upload, int64_t received_ms);

// Never waits, starts at a fixed time and publishes every 5 s, so the same input gives the same answers.
class LocalEngine final : public Engine {
 public:
  // Borrows the map and the solver.
  LocalEngine(const map::Map& map, Solver& solver, const traffic::MapTraffic::OnMatch& on_match);

  int64_t start() override;
  void push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) override;
  std::vector<Answer> answer(std::span<const Question> questions) override;
  uint32_t batches_failed() const override { return 0; }

 private:
  const map::Map& map_;
  Solver& solver_;
  traffic::MapTraffic traffic_;
  IdVector<SegmentId, map::Speed> published_;
  int64_t next_snapshot_ms_ = 0;
};

}  // namespace kestrel::check
