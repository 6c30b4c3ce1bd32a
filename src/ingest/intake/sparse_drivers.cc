#include "ingest/intake/sparse_drivers.h"

#include <algorithm>
#include <bit>

namespace kestrel::ingest {
namespace {

// Fixes that lie 300 m off their roads took 13 µs after 30 s, and 45 µs after 70 s.
constexpr float kWorkForEachSecondOfGapS = 0.8e-6F;
// Shorter gaps cost no more than Throughput's first guess allows for, and the matcher searches across no longer one.
constexpr int kLeastGapS = 16;
constexpr int kLongestGapS = 75;

}  // namespace

float SparseDrivers::sample(const traffic::Fix& fix) {
  const uint64_t hash = mix64(fix.driver);
  std::atomic<uint64_t>& slot = seen_[hash % seen_.size()];
  const auto last = std::bit_cast<Seen>(slot.load(std::memory_order_relaxed));
  Seen now{.tag = static_cast<uint16_t>(hash >> 48 | 1), .at_s = static_cast<uint16_t>(fix.unix_ms / 1000)};
  if (last.tag == now.tag) {
    const int gap_s = std::min(std::abs(static_cast<int16_t>(now.at_s - last.at_s)), kLongestGapS);
    now.gaps_s = {static_cast<uint8_t>(gap_s), last.gaps_s[0], last.gaps_s[1], last.gaps_s[2]};
  }
  slot.store(std::bit_cast<uint64_t>(now), std::memory_order_relaxed);
  const int gap_s = std::ranges::min(now.gaps_s);
  return gap_s < kLeastGapS ? 0 : kOneIn * kWorkForEachSecondOfGapS * static_cast<float>(gap_s);
}

}  // namespace kestrel::ingest
