#include "ingest/intake/sparse_drivers.h"

#include <algorithm>
#include <bit>
#include <span>

namespace kestrel::ingest {
namespace {

// Fixes that lie 300 m off their roads took 13 µs after 30 s, and 45 µs after 70 s.
constexpr float kWorkForEachSecondOfGapS = 0.8e-6F;
// Shorter gaps cost no more than Throughput's first guess allows for, and the matcher searches across no longer one.
// The fewer gaps are known, the longer they must be, as a driver's other fixes may have gone to other nodes.
constexpr std::array kLeastGapS{64, 40, 28, 16};
// That is unlikely if two fixes come within this time.
constexpr int kTogetherS = 2;
constexpr int kLongestGapS = 75;

}  // namespace

float SparseDrivers::sample(const traffic::Fix& fix, int64_t now_unix_ms) {
  const uint64_t hash = mix64(fix.driver);
  std::atomic<uint64_t>& slot = seen_[hash % seen_.size()];
  const auto last = std::bit_cast<Seen>(slot.load(std::memory_order_relaxed));
  Seen now{.tag = static_cast<uint8_t>(hash >> 56 | 1),
           .received_s = static_cast<uint8_t>(now_unix_ms / 1000),
           .at_s = static_cast<uint16_t>(fix.unix_ms / 1000)};
  if (last.tag == now.tag) {
    const int gap_s = std::clamp(std::abs(static_cast<int16_t>(now.at_s - last.at_s)), 1, kLongestGapS);
    now.gaps_s = {static_cast<uint8_t>(gap_s), last.gaps_s[0], last.gaps_s[1], last.gaps_s[2]};
  }
  slot.store(std::bit_cast<uint64_t>(now), std::memory_order_relaxed);
  const std::span<const uint8_t> known{now.gaps_s.begin(), std::ranges::find(now.gaps_s, 0)};
  if (known.empty()) return 0;
  const int gap_s = std::ranges::min(known);
  const bool came_together = static_cast<uint8_t>(now.received_s - last.received_s) <= kTogetherS;
  const int least_gap_s = came_together ? kLeastGapS.back() : kLeastGapS[known.size() - 1];
  return gap_s < least_gap_s ? 0 : kOneIn * kWorkForEachSecondOfGapS * static_cast<float>(gap_s);
}

}  // namespace kestrel::ingest
