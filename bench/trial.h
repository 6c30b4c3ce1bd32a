// Timing an engine on calls, and checking its answers in the same run.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/workload.h"

namespace kestrel::bench {

// Answers a call with its times, a row a source.
using Engine = std::function<std::vector<uint32_t>(const Call&)>;

class Trials {
 public:
  Trials(const map::Map& map, const test::Weights& weights) : map_(map), weights_(weights) {}

  // Makes each call once on this thread, so that caches are as cold as in service. Prints "NAME_us mean p50 p99".
  void run(std::string_view name, const std::vector<Call>& calls, const Engine& engine);

  // Recomputes some answers of each run by Dijkstra, prints how many, and returns whether all were right.
  bool check() const;

 private:
  struct Sample {
    std::vector<map::Position> source;
    std::vector<map::Position> target;
    uint32_t time_ms = 0;
  };

  const map::Map& map_;
  const test::Weights& weights_;
  Random random_{0};
  std::vector<Sample> samples_;
};

}  // namespace kestrel::bench
