// What is being scored: something that takes uploads and answers questions.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "client/client.h"
#include "tools/check/score/questions.h"
#include "tools/sim/fleet.h"

namespace kestrel::check {

class Engine {
 public:
  virtual ~Engine() = default;

  // Called once, when the drivers are ready. Returns the Unix time at which the run starts.
  virtual int64_t start() = 0;
  // Hands over what reached the network up to `now_ms`, one list for each group of drivers, and returns once that time
  // has come.
  virtual void push(std::span<const std::vector<sim::Upload>> uploads, int64_t now_ms) = 0;
  // An answer is empty if its call failed.
  virtual std::vector<Answer> answer(std::span<const Question> questions) = 0;
  // The time along each stretch, or kNoAnswer.
  virtual std::vector<int64_t> times_along(std::span<const sim::Stretch> stretches) = 0;
  virtual uint32_t batches_failed() const = 0;
};

// A running cluster, in real time. Throws a Failure if it does not answer within a few seconds. Borrows the map.
std::unique_ptr<Engine> cluster_engine(const map::Map& map, const client::Options& options);

}  // namespace kestrel::check
