#include "traffic/match/drivers.h"

#include <algorithm>

#include "base/memory.h"

namespace kestrel::traffic {

Drivers::Drivers(const map::Map& map, RegionId region, bool lists_matches) : graph_(map, region) {
  constexpr size_t kSegmentsPerShard = 40'000;
  const size_t shards = std::min(map.region(region).segments.size() / kSegmentsPerShard + 2, kMaxShards);
  shards_.reserve(shards);
  for (size_t i = 0; i < shards; ++i) shards_.emplace_back(graph_, lists_matches);
  // The graph's draft was as large as it is.
  if (shards == kMaxShards) release_free_memory();
}

void Drivers::add(std::span<const Fix> fixes, Moment received, Use use) {
  for (const Fix& fix : fixes) {
    shards_[arrivals_.emplace_back(shard_of(fix.driver))].add(fix, received, use);
    has_named_fixes_ |= fix.sender != 0;
  }
}

void Drivers::advance(Moment now, bool drops_silent_tracks, Threads& threads) {
  if (std::exchange(has_named_fixes_, false)) watch_senders(threads);
  constexpr size_t kNsPerFix = 800;
  threads.share(shards_.size(), queued() * kNsPerFix, [&](size_t first, size_t end) {
    for (Shard& shard : shards().subspan(first, end - first)) {
      shard.advance(now.stamp, senders_);
      if (drops_silent_tracks) shard.drop_silent_tracks(now.unix_ms);
      shard.drop_spare_room();
    }
  });
}

void Drivers::watch_senders(Threads& threads) {
  constexpr size_t kNsPerFix = 100;
  std::vector<std::vector<Senders::Report>> by_shard(shards_.size());
  threads.share(shards_.size(), queued() * kNsPerFix, [&](size_t first, size_t end) {
    for (size_t shard = first; shard < end; ++shard) by_shard[shard] = shards_[shard].report_senders();
  });
  std::vector<Senders::Report> reports;
  for (const auto& some : by_shard) reports.insert(reports.end(), some.begin(), some.end());
  senders_.add(std::move(reports));
}

void Drivers::clear_queue() {
  arrivals_.clear();
  std::ranges::for_each(shards_, &Shard::clear_queue);
}

Observations Drivers::review_silence(Stamp now) {
  std::vector<SilentCar> halted;
  for (const Shard& shard : shards_) shard.list_halted(now, halted);
  return silent_lines_.review(halted);
}

std::vector<KnownDriver> Drivers::list(int64_t now_unix_ms) const {
  size_t most = 0;
  for (const Shard& shard : shards_) most += shard.most_drivers();
  std::vector<KnownDriver> all;
  all.reserve(most);
  for (const Shard& shard : shards_) shard.list_drivers(now_unix_ms, all);
  return all;
}

void Drivers::serialize(Serializer& serializer, Stamp now) {
  for (Shard& shard : shards_) shard.serialize(serializer, now);
  serializer(silent_lines_, senders_);
}

Whereabouts Drivers::whereabouts(Stamp now) const {
  Whereabouts all;
  for (const Shard& shard : shards_) shard.list_whereabouts(now, all);
  std::ranges::sort(all);
  return all;
}

}  // namespace kestrel::traffic
