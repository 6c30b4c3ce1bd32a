#include "traffic/census.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace kestrel::traffic {
namespace {

constexpr size_t kSample = SquareCensus::kSample;
constexpr int64_t kTags = int64_t{1} << SquareCensus::kTagBits;
constexpr int64_t kTicksPerMinute = 60 / SquareCensus::kTickS;

int64_t second_of(int64_t sighting) { return sighting >> SquareCensus::kTagBits; }

// Counts different drivers by their highest tags: the more drivers, the closer those lie to the top.
class Sample {
 public:
  bool rejects(int64_t sighting) const { return tags_.size() == kSample && (sighting & (kTags - 1)) <= tags_.back(); }
  // Returns whether that changed the sample.
  bool add(int64_t sighting) {
    const int64_t tag = sighting & (kTags - 1);
    if (rejects(sighting)) return false;
    const auto at = std::ranges::lower_bound(tags_, tag, std::greater{});
    if (at != tags_.end() && *at == tag) return false;
    tags_.insert(at, tag);
    if (tags_.size() > kSample) tags_.pop_back();
    return true;
  }

  size_t drivers() const {
    return tags_.size() < kSample ? tags_.size() : std::max(kSample, (kSample - 1) * kTags / (kTags - tags_.back()));
  }

 private:
  // Descending.
  boost::container::static_vector<int64_t, kSample + 1> tags_;
};

// From that tick on. An outage is left out of the minute, and so is a dip at its edge, where it cut legs short.
uint32_t least_in_a_minute(std::span<const uint32_t> by_tick, size_t first) {
  if (by_tick[first] == 0) return 0;
  boost::container::static_vector<size_t, kTicksPerMinute + 1> ticks;
  for (size_t tick = first; tick < by_tick.size() && std::ssize(ticks) <= kTicksPerMinute; ++tick) {
    if (by_tick[tick] != 0) ticks.push_back(tick);
  }
  if (std::ssize(ticks) <= kTicksPerMinute) return 0;
  uint32_t least = std::min(by_tick[first], by_tick[ticks.back()]);
  for (size_t at = 1; at + 1 < ticks.size(); ++at) {
    if (ticks[at + 1] == ticks[at - 1] + 2) least = std::min(least, by_tick[ticks[at]]);
  }
  return least;
}

}  // namespace

// In a busy square, the newest few seconds make nearly all of the rest needless before it is sorted.
void SquareCensus::sight(std::vector<int64_t> more) {
  constexpr int kNewestSeconds = 3;
  Sample sample;
  SquareCensus needed;
  needed.sightings.reserve(std::min(more.size(), kNewestSeconds * kSample));
  for (int pass = 0; pass < kNewestSeconds && more.size() > 2 * kSample; ++pass) {
    std::erase_if(more, [&, newest = second_of(std::ranges::max(more))](int64_t sighting) {
      if (sample.rejects(sighting)) return true;
      if (second_of(sighting) == newest && sample.add(sighting)) needed.sightings.push_back(sighting);
      return second_of(sighting) == newest;
    });
  }
  std::vector<int64_t>& all = needed.sightings;
  all.insert(all.end(), more.begin(), more.end());
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
  merge(needed);
}

void SquareCensus::merge(const SquareCensus& other) {
  std::vector<int64_t> both;
  both.reserve(sightings.size() + other.sightings.size());
  std::ranges::set_union(sightings, other.sightings, std::back_inserter(both));
  sightings = std::move(both);
  for (const auto& [key, drivers] : other.under_way) {
    uint32_t& known = under_way[key];
    known = std::max(known, drivers);
  }
}

void SquareCensus::forget_before(int64_t second, int64_t tick) {
  Sample sample;
  auto kept = sightings.rbegin();
  for (auto one = kept; one != sightings.rend() && second_of(*one) >= second; ++one) {
    if (sample.add(*one)) *kept++ = *one;
  }
  sightings.erase(sightings.begin(), kept.base());
  under_way.erase(under_way.begin(), under_way.lower_bound({tick, 0}));
}

void merge(const Census& from, Census& into) {
  for (const auto& [key, square] : from) into[key].merge(square);
}

std::optional<int64_t> time_of_quorum(std::span<const SquareCensus* const> squares, uint32_t quorum) {
  std::vector<std::span<const int64_t>> unread;
  unread.reserve(squares.size());
  for (const SquareCensus* square : squares) unread.emplace_back(square->sightings);
  Sample sample;
  while (true) {
    std::erase_if(unread, [](std::span<const int64_t> rest) { return rest.empty(); });
    if (unread.empty()) return std::nullopt;
    int64_t second = INT64_MIN;
    for (const std::span<const int64_t> rest : unread) second = std::max(second, second_of(rest.back()));
    for (std::span<const int64_t>& rest : unread) {
      for (; !rest.empty() && second_of(rest.back()) == second; rest = rest.first(rest.size() - 1))
        sample.add(rest.back());
    }
    if (sample.drivers() >= quorum) return second;
  }
}

std::vector<MinuteDrivers> drivers_by_minute(std::span<const SquareCensus* const> squares, int64_t first_minute,
                                             size_t minutes) {
  std::vector<uint32_t> by_tick((minutes + 1) * kTicksPerMinute);
  std::vector<uint32_t> history(by_tick.size());
  for (const SquareCensus* square : squares) {
    for (const auto& [key, drivers] : square->under_way) {
      const auto tick = static_cast<size_t>(key.first - first_minute * kTicksPerMinute);
      if (tick < by_tick.size()) ((key.second & SquareCensus::kHistory) != 0 ? history : by_tick)[tick] += drivers;
    }
  }
  std::vector<MinuteDrivers> by_minute(minutes);
  for (size_t tick = 0; tick < minutes * kTicksPerMinute; ++tick) {
    MinuteDrivers& most = by_minute[tick / kTicksPerMinute];
    most.feed = std::max(most.feed, least_in_a_minute(by_tick, tick));
    most.history = std::max(most.history, history[tick]);
  }
  return by_minute;
}

}  // namespace kestrel::traffic
