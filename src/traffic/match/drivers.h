#pragma once

#include <span>
#include <vector>

#include "base/prefetch.h"
#include "traffic/match/shard.h"
#include "traffic/threads.h"

namespace kestrel::traffic {

// All of a region's drivers, in shards. Their number follows from the region alone, so that the order in which evidence
// is summed does not depend on the number of threads.
class Drivers {
 public:
  Drivers(const map::Map& map, RegionId region, bool lists_matches);

  void add(std::span<const Fix> fixes, Moment received, Use use);
  size_t queued() const { return arrivals_.size(); }
  // Matches the queued fixes. They stay until the queue is cleared.
  void advance(Moment now, bool drops_silent_tracks, Threads& threads);
  // Calls `take` with each Shard::Queued, in the order in which they were added.
  void for_each_arrival(auto take) const;
  void clear_queue();
  const PieceGraph& graph() const { return graph_; }
  std::span<Shard> shards() { return shards_; }
  std::span<const Shard> shards() const { return shards_; }

  // The standing that silent cars have borne out since the last call.
  Observations review_silence(Stamp now);

  // Lists the drivers of all the shards, for a summary.
  std::vector<KnownDriver> list(int64_t now_unix_ms) const;
  Senders& senders() { return senders_; }
  void restore(const KnownDriver& known) { shards_[shard_of(known.driver)].restore(known); }
  void serialize(Serializer& serializer, Stamp now);
  // The result is sorted.
  Whereabouts whereabouts(Stamp now) const;

 private:
  static constexpr size_t kMaxShards = 16;

  // The shard depends only on the low bits, which a driver's spare tracks share.
  uint8_t shard_of(DriverHash driver) const {
    return (mix64(static_cast<uint32_t>(driver)) >> 32) * shards_.size() >> 32;
  }

  // Finds the senders that are frozen, so that the same step can leave out their repeats.
  void watch_senders(Threads& threads);

  PieceGraph graph_;
  std::vector<Shard> shards_;
  SilentLines silent_lines_{graph_};
  Senders senders_;
  // The shard of each queued fix.
  std::vector<uint8_t> arrivals_;
  bool has_named_fixes_ = false;
};

void Drivers::for_each_arrival(auto take) const {
  constexpr size_t kAhead = 4;
  std::array<size_t, kMaxShards> taken{};
  for (const uint8_t shard : arrivals_) {
    const std::span<const Shard::Queued> queue = shards_[shard].queue();
    prefetch(&queue[std::min(taken[shard] + kAhead, queue.size() - 1)]);
    take(queue[taken[shard]++]);
  }
}

}  // namespace kestrel::traffic
