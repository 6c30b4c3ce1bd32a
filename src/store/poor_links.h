// What a client of the store does about links that work, but badly. Neither class does I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"

namespace kestrel::store {

// The ingest nodes that answer roll calls far later than most do, as they lose packets or their links are full. Calls
// through such a node succeed, but late, so it would cost more than one that is lost.
class PoorLinks {
 public:
  // Takes the time of each node that has answered and counts.
  void note_roll_call(const std::map<std::string, Duration>& took, Instant now) {
    for (const auto& [url, time] : took) {
      const auto is_far_quicker = [time = time](const auto& other) { return kTimesSlower * other.second < time; };
      const bool are_most_quicker = 2 * std::ranges::count_if(took, is_far_quicker) > std::ssize(took);
      if (time < kLeastDelay || !are_most_quicker) continue;
      const auto last = lapses_.find(url);
      const bool is_again = last != lapses_.end() && now - last->second.at < kPoorFor;
      lapses_[url] = {now, now + (is_again ? kPoorFor : kDoubtedFor)};
    }
    // Nodes that are late in turn are only busy.
    if (2 * std::ranges::count_if(took, [&](const auto& one) { return is_poor(one.first, now); }) > std::ssize(took))
      lapses_.clear();
  }
  bool is_poor(const std::string& url, Instant now) const {
    const auto found = lapses_.find(url);
    return found != lapses_.end() && now < found->second.poor_until;
  }

 private:
  struct Lapse {
    Instant at;
    Instant poor_until;
  };

  // TCP sends a lost packet again after 200 ms.
  static constexpr Duration kLeastDelay = 190ms;
  static constexpr int kTimesSlower = 4;
  // The first is for a single lapse. The second is long, as many roll calls get through a lossy link in time.
  static constexpr Duration kDoubtedFor = 5s;
  static constexpr Duration kPoorFor = 30s;

  std::map<std::string, Lapse> lapses_;
};

// How much a read may return, so that it crosses the client's own link before it times out.
class ReadSize {
 public:
  // There is no limit if it is 0.
  uint64_t most_bytes() const { return most_bytes_; }
  // For a read that had the limit `asked`. `bytes` is empty if it failed.
  void note(uint64_t asked, std::optional<uint64_t> bytes, Duration took) {
    if (asked != most_bytes_) return;
    if (!bytes && took > kSlow) most_bytes_ = asked == 0 ? kFirstLimit : std::max(asked / 4, kLeastLimit);
    if (bytes && took < kQuick && (*bytes >= asked / 4 || took < kQuick / 8))
      most_bytes_ = asked < kGreatestLimit ? 2 * asked : 0;
  }

 private:
  static constexpr Duration kSlow = 1500ms;
  // One of twice the size would still be well in time.
  static constexpr Duration kQuick = 400ms;
  static constexpr uint64_t kLeastLimit = 16 << 10;
  static constexpr uint64_t kFirstLimit = 512 << 10;
  static constexpr uint64_t kGreatestLimit = 32 << 20;

  uint64_t most_bytes_ = 0;
};

}  // namespace kestrel::store
