// Batches whose fate can be seen in answers.
#pragma once

#include <atomic>
#include <memory>

#include "base/random.h"
#include "client/client.h"
#include "faults/recorder/history.h"
#include "map/map.h"

namespace kestrel::faults {

// Each batch has cars crawl along a few side streets in two regions. Nothing else makes these streets so slow, so an
// answer shows whether the batch has reached its snapshot, whatever the cluster says about the receipt.
//
// Writes "push", "receipt" and "look" events. Borrows the map and the history, which like itself must outlast the
// client's calls. For one thread.
class Planter {
 public:
  // It uses only streets that are the same in `next_map`.
  Planter(const map::Map& map, const map::Map& next_map, History& history, uint64_t seed);

  void plant(client::Client& client);
  // Asks after each batch that is not yet known to be covered and to show.
  void follow_up(client::Client& client);
  // Whether an acknowledged batch is still being followed.
  bool is_waiting() const;

 private:
  struct Batch;

  SegmentId next_street(RegionId region);
  void add_crawlers(SegmentId street, uint32_t batch, v1::PushProbesRequest& request) const;
  void check_receipt(client::Client& client, const std::shared_ptr<Batch>& batch);
  void look(client::Client& client, const std::shared_ptr<Batch>& batch);
  v1::Point point_at(SegmentId street, double metres) const;
  bool is_slow(SegmentId street, int32_t duration_ms) const;

  const map::Map& map_;
  History& history_;
  Random random_;
  // Each is used in turn, so that it has long recovered when its turn comes again.
  IdVector<RegionId, std::vector<SegmentId>> streets_;
  IdVector<RegionId, size_t> used_;
  std::vector<RegionId> regions_;
  std::vector<std::shared_ptr<Batch>> followed_;
  uint32_t batches_ = 0;
};

}  // namespace kestrel::faults
