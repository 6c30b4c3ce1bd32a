#include "traffic/steady_speeds.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

// A change is large if it doubles or halves a segment's time, and by more than this.
constexpr uint32_t kLargeMs = 10'000;

// Needs no look at the map, and is false for nearly all segments. A large change moves the speed by over a half, and so
// its code by over a quarter, or the wait by over 4 s.
bool may_be_large(map::Speed old_speed, map::Speed speed, map::Wait old_wait, map::Wait wait) {
  const auto step = [](uint8_t a, uint8_t b) { return static_cast<uint8_t>(a > b ? a - b : b - a); };
  const uint8_t slower = old_speed.code < speed.code ? old_speed.code : speed.code;
  const bool has_moved = step(old_speed.code, speed.code) > static_cast<uint8_t>(slower / 4);
  const bool has_waited = step(old_wait.seconds, wait.seconds) > 4;
  return has_moved || has_waited;
}

// Bytes may alias anything, so the compiler uses lanes only if it is told that these do not.
KESTREL_HOT_PATH void mark_suspects(const map::Speed* old_speeds, const map::Speed* speeds, const map::Wait* old_waits,
                                    const map::Wait* waits, size_t count, uint8_t* __restrict marks) {
  for (size_t at = 0; at < count; ++at)
    marks[at] = may_be_large(old_speeds[at], speeds[at], old_waits[at], waits[at]) ? 1 : 0;
}

// A search of text is done in lanes.
void for_each_place_of(uint8_t rare, std::span<const uint8_t> bytes, auto take) {
  const std::string_view text{reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  for (size_t at = 0; (at = text.find(static_cast<char>(rare), at)) != std::string_view::npos; ++at) take(at);
}

int64_t phase_of(int64_t ms) { return std::max<int64_t>(ms, 0) % SteadySpeeds::kRefreshMs; }

}  // namespace

void SteadySpeeds::resume(const std::vector<map::Speed>& speeds, const std::vector<map::Wait>& waits,
                          int64_t made_unix_ms) {
  if (speeds.size() < kLeastSegments || waits.empty()) return;
  speeds_ = speeds;
  waits_ = waits;
  last_unix_ms_ = made_unix_ms;
  for (uint32_t index = 0; index < speeds_.size(); ++index) {
    if (speeds_[index].is_closed()) jammed_.push_back(index);
  }
}

void SteadySpeeds::apply(Estimate& estimate, int64_t unix_ms) {
  if (estimate.speeds.size() < kLeastSegments) return;
  const int64_t step_ms = last_unix_ms_ ? unix_ms - *last_unix_ms_ : kRefreshMs;
  if (step_ms < 0 || step_ms >= kRefreshMs) {
    speeds_ = estimate.speeds;
    waits_ = estimate.waits;
  } else {
    refresh(estimate, *last_unix_ms_, unix_ms);
    pass_urgent(estimate);
    estimate.speeds = speeds_;
    estimate.waits = waits_;
  }
  last_unix_ms_ = unix_ms;
  jammed_ = jammed_in(estimate);
}

std::vector<uint32_t> jammed_in(const Estimate& estimate) {
  std::vector<uint32_t> jammed;
  for_each_place_of(kJamEvidence, estimate.evidence, [&](uint32_t index) { jammed.push_back(index); });
  return jammed;
}

void SteadySpeeds::refresh(const Estimate& estimate, int64_t since_unix_ms, int64_t unix_ms) {
  const auto index_at = [&](int64_t ms) { return phase_of(ms) * std::ssize(speeds_) / kRefreshMs; };
  const auto pass = [&](int64_t first, int64_t end) {
    std::copy(estimate.speeds.begin() + first, estimate.speeds.begin() + end, speeds_.begin() + first);
    std::copy(estimate.waits.begin() + first, estimate.waits.begin() + end, waits_.begin() + first);
  };
  const int64_t first = index_at(since_unix_ms);
  const int64_t end = index_at(unix_ms);
  if (first <= end) return pass(first, end);
  pass(first, std::ssize(speeds_));
  pass(0, end);
}

void SteadySpeeds::pass_urgent(const Estimate& estimate) {
  const auto pass = [&](uint32_t index) {
    speeds_[index] = estimate.speeds[index];
    waits_[index] = estimate.waits[index];
  };
  std::ranges::for_each(jammed_, pass);
  for_each_place_of(kJamEvidence, estimate.evidence, pass);
  std::array<uint8_t, 4096> is_suspect;
  for (size_t first = 0; first < speeds_.size(); first += is_suspect.size()) {
    const size_t count = std::min(is_suspect.size(), speeds_.size() - first);
    mark_suspects(&speeds_[first], &estimate.speeds[first], &waits_[first], &estimate.waits[first], count,
                  is_suspect.data());
    for_each_place_of(1, {is_suspect.data(), count}, [&](size_t at) {
      if (is_large_change(estimate, first + at)) pass(first + at);
    });
  }
}

bool SteadySpeeds::is_large_change(const Estimate& estimate, uint32_t index) const {
  const SegmentId id = map_.region(region_).segments[index];
  const uint64_t old_ms = map_.weight(id, speeds_[index]).with(waits_[index]).ms();
  const uint64_t new_ms = map_.weight(id, estimate.speeds[index]).with(estimate.waits[index]).ms();
  const auto [less, more] = std::minmax(old_ms, new_ms);
  return more - less > std::max<uint64_t>(kLargeMs, less);
}

}  // namespace kestrel::traffic
