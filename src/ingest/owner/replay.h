#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "ingest/owner/steps.pb.h"
#include "store/store_client.h"

namespace kestrel::ingest {

// In an order that does not depend on where the reads ended. They borrow the reads' storage.
std::vector<store::RegionRead::Item> items_by_receipt(std::span<const store::RegionRead> reads);

// Cuts a new owner's reads into the steps that the last one took.
class Replay {
 public:
  struct Turn {
    pb::Step step;
    // They last as long as the replay.
    std::vector<store::RegionRead::Item> items;
  };

  // `start` is the coverage before the first step.
  Replay(const pb::Steps& steps, store::Coverage start)
      : steps_(steps.steps().begin(), steps.steps().end()), read_(std::move(start)) {}

  void add(std::span<const store::RegionRead> reads);
  // Nothing until all of the next step has been read.
  std::optional<Turn> next();
  void give_up() { steps_.clear(); }
  bool is_over() const { return steps_.empty(); }
  // The reads, less what the steps took.
  std::span<const store::RegionRead> rest() const { return reads_; }

 private:
  std::deque<pb::Step> steps_;
  store::Coverage read_;
  std::vector<store::RegionRead> reads_;
};

}  // namespace kestrel::ingest
