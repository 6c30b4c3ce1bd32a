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

// Cuts a tracker's reads into the steps that another one took.
class Replay {
 public:
  struct Turn {
    pb::Step step;
    // The blobs of its parcel, if it has one.
    std::vector<std::string> parcel;
    std::vector<store::RegionRead::Item> items;
    // This keeps the items' bytes alive.
    std::vector<store::Bytes> storage;
  };

  // `start` is what had been read before the first step.
  explicit Replay(store::Coverage start) : read_(std::move(start)) {}

  void add(pb::Step step, std::vector<std::string> parcel = {}) {
    turns_.push_back({std::move(step), std::move(parcel)});
  }
  void add(std::span<const store::RegionRead> reads);
  // Nothing until all of the next step has been read.
  std::optional<Turn> next();
  size_t steps_left() const { return turns_.size(); }
  // The reads, less what the steps took.
  std::span<const store::RegionRead> rest() const { return reads_; }

 private:
  std::deque<Turn> turns_;
  store::Coverage read_;
  std::vector<store::RegionRead> reads_;
};

}  // namespace kestrel::ingest
