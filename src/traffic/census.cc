#include "traffic/census.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

constexpr size_t kSample = SquareCensus::kSample;
constexpr int64_t kTags = int64_t{1} << SquareCensus::kTagBits;
constexpr int64_t kTicksPerMinute = 60 / SquareCensus::kTickS;

// A late count's name has its slots in the seven bits below kLate, and then this byte. Earlier releases filled those
// bits with the counter's hash, and they take the whole for just another counter.
constexpr uint32_t kHasSlots = 0xA5;
constexpr int64_t kMostLateSlots = 127;

int64_t second_of(int64_t sighting) { return sighting >> SquareCensus::kTagBits; }

// Counts different drivers by their highest tags: the more drivers, the closer those lie to the top.
class Sample {
 public:
  Sample() {
    tags_.fill(kNone);
    tags_[0] = kTags;
  }

  bool rejects(int64_t sighting) const { return tag_of(sighting) <= tags_.back(); }
  // Returns whether that changed the sample. It works in lanes, as a search's branches would be guessed wrong.
  bool add(int64_t sighting) {
    const int32_t tag = tag_of(sighting);
    if (rejects(sighting) || count(tag) != 0) return false;
    const auto before = tags_;
    for (size_t at = 1; at <= kSample; ++at) {
      const int32_t above = before[at - 1], own = before[at];
      const int32_t least = tag < above ? tag : above;
      tags_[at] = least > own ? least : own;
    }
    return true;
  }

  size_t drivers() const {
    if (tags_.back() == kNone) return kSample - count(kNone);
    return std::max(kSample, (kSample - 1) * kTags / (kTags - tags_.back()));
  }

 private:
  static constexpr int32_t kNone = -1;

  static int32_t tag_of(int64_t sighting) { return static_cast<int32_t>(sighting & (kTags - 1)); }
  uint32_t count(int32_t tag) const {
    uint32_t found = 0;
    for (size_t at = 1; at <= kSample; ++at) found += static_cast<uint32_t>(tags_[at] == tag);
    return found;
  }

  // Descending, after one that is higher than any.
  std::array<int32_t, kSample + 1> tags_;
};

// The minute starts at the tick `first`. An outage is left out of the minute, and so is a dip at its edge, where it cut
// legs short.
uint32_t least_in_a_minute(std::span<const uint32_t> by_tick, size_t first) {
  if (by_tick[first] == 0) return 0;
  if (const uint32_t least = std::ranges::min(by_tick.subspan(first, kTicksPerMinute + 1)); least != 0) return least;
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

std::vector<uint32_t> minutes_of(std::span<const uint32_t> by_tick) {
  if (by_tick.empty()) return {};
  std::vector<uint32_t> minutes(by_tick.size() / kTicksPerMinute - 1);
  for (size_t tick = 0; tick < minutes.size() * kTicksPerMinute; ++tick) {
    uint32_t& most = minutes[tick / kTicksPerMinute];
    if (by_tick[tick] > most) most = std::max(most, least_in_a_minute(by_tick, tick));
  }
  return minutes;
}

std::vector<uint32_t> without(std::span<const uint32_t> some, std::vector<uint32_t> all) {
  for (size_t tick = 0; tick < some.size(); ++tick) all[tick] -= some[tick];
  return all;
}

}  // namespace

uint32_t SquareCensus::name_of(uint32_t counter, int64_t tick, int64_t came_ms, int64_t late_ms) {
  if (late_ms <= kLateAfterS * 1000) return counter;
  const int64_t slots = came_ms / 1000 / kTickS / kTicksPerSlot - tick / kTicksPerSlot;
  return (late_ms <= kOverdueAfterS * 1000 ? kLate : kOverdue) |
         static_cast<uint32_t>(std::clamp<int64_t>(slots, 1, kMostLateSlots)) << 24 | kHasSlots << 16 |
         (counter & 0xFFFF);
}

int64_t SquareCensus::late_slots_in(uint32_t name) {
  return (name & (kLate | kOverdue)) != 0 && (name >> 16 & 0xFF) == kHasSlots ? name >> 24 & kMostLateSlots : 0;
}

// In a busy square, the newest few seconds make nearly all of the rest needless before it is sorted.
KESTREL_HOT_PATH void SquareCensus::sight(std::vector<int64_t> more) {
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

int32_t SquareCensus::merge(const SquareCensus& other) {
  std::vector<int64_t> both;
  both.reserve(sightings.size() + other.sightings.size());
  std::ranges::set_union(sightings, other.sightings, std::back_inserter(both));
  sightings = std::move(both);
  int32_t earliest = INT32_MAX;
  for (const auto& [key, drivers] : other.under_way) {
    uint32_t& known = under_way[key];
    if (drivers > known) earliest = std::min(earliest, key.first);
    known = std::max(known, drivers);
  }
  return earliest;
}

KESTREL_HOT_PATH void SquareCensus::forget_before(int64_t second, int64_t tick) {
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

KESTREL_HOT_PATH std::optional<int64_t> time_of_quorum(std::span<const SquareCensus* const> squares, uint32_t quorum) {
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

DriversByTick::DriversByTick(const SquareCensus& square, int64_t first_minute, size_t minutes,
                             const IsLeftOut& is_left_out) {
  const size_t ticks = (minutes + 1) * kTicksPerMinute;
  const auto first = square.under_way.lower_bound({first_minute * kTicksPerMinute, 0});
  for (const auto& [key, drivers] : std::ranges::subrange{first, square.under_way.end()}) {
    const auto tick = static_cast<size_t>(key.first - first_minute * kTicksPerMinute);
    if (tick >= ticks) break;
    if (is_left_out && is_left_out(key.first, key.second)) continue;
    const auto count_in = [&](std::vector<uint32_t>& counts) {
      if (counts.empty()) counts.resize(ticks);
      counts[tick] += drivers;
    };
    count_in(all_);
    if ((key.second & SquareCensus::kOverdue) != 0) {
      count_in(overdue_);
    } else if ((key.second & SquareCensus::kLate) != 0) {
      count_in(late_);
    }
  }
}

KESTREL_HOT_PATH void DriversByTick::add(const DriversByTick& other) {
  const auto add = [](const std::vector<uint32_t>& more, std::vector<uint32_t>& total) {
    if (total.empty()) total.resize(more.size());
    std::transform(more.begin(), more.end(), total.begin(), total.begin(), std::plus{});
  };
  add(other.all_, all_);
  add(other.late_, late_);
  add(other.overdue_, overdue_);
}

uint32_t DriversByTick::most_overdue() const {
  uint32_t most = 0;
  for (size_t tick = 0; tick < overdue_.size(); ++tick)
    most = std::max(most, is_much(overdue_[tick], all_[tick]) ? all_[tick] : 0);
  return most;
}

uint32_t DriversByTick::late_drivers() const {
  if (late_.empty() && overdue_.empty()) return 0;
  uint64_t sum = 0;
  uint64_t squares = 0;
  for (size_t tick = 0; tick < all_.size(); ++tick) {
    const uint64_t drivers = all_[tick];
    const bool is_late = !late_.empty() && 2 * uint64_t{late_[tick]} > drivers;
    if (!is_late && (overdue_.empty() || !is_much(overdue_[tick], all_[tick]))) continue;
    sum += drivers;
    squares += drivers * drivers;
  }
  return sum == 0 ? 0 : squares / sum;
}

uint32_t DriversByTick::at_opening(uint32_t least_feed) const {
  const auto first = std::ranges::find_if(all_, [=](uint32_t drivers) { return drivers >= least_feed; });
  const auto ticks_before = std::count_if(all_.begin(), first, std::identity{});
  const int64_t tick = first - all_.begin();
  if (tick == 0 || ticks_before > kTicksPerMinute) return 0;
  const auto for_three_ticks = [this](int64_t from) {
    return std::min({all_at(from), all_at(from + 1), all_at(from + 2)});
  };
  // Phones take their first fixes at different times, so the first tick has only some of them.
  return std::max(for_three_ticks(tick), for_three_ticks(tick + 1));
}

uint32_t DriversByTick::all_at(int64_t tick) const { return tick >= 0 && tick < std::ssize(all_) ? all_[tick] : 0; }

std::optional<int64_t> DriversByTick::last_with(uint32_t drivers, int64_t ticks) const {
  for (int64_t tick = ticks - 1; tick >= 0; --tick) {
    if (all_at(tick) < drivers) continue;
    if (drivers > kSample || all_at(tick) >= 2 * drivers || !had_fewer_before(drivers, tick)) return tick;
  }
  return std::nullopt;
}

// As in least_in_a_minute, an outage and its edges are left out.
bool DriversByTick::had_fewer_before(uint32_t drivers, int64_t tick) const {
  for (int64_t earlier = tick - kTicksPerMinute; earlier < tick; ++earlier) {
    if (all_at(earlier) < drivers && std::min({all_at(earlier - 1), all_at(earlier), all_at(earlier + 1)}) != 0)
      return true;
  }
  return false;
}

std::vector<uint32_t> DriversByTick::by_minute() const { return minutes_of(all_); }

std::vector<MinuteDrivers> DriversByTick::by_minute_and_lateness() const {
  const std::vector<uint32_t> timely_ticks = without(overdue_, all_);
  const std::vector<uint32_t> all = by_minute();
  const std::vector<uint32_t> timely = overdue_.empty() ? all : minutes_of(timely_ticks);
  const std::vector<uint32_t> prompt = late_.empty() ? timely : minutes_of(without(late_, timely_ticks));
  std::vector<MinuteDrivers> minutes(all.size());
  for (size_t minute = 0; minute < all.size(); ++minute)
    minutes[minute] = {all[minute], timely[minute], prompt[minute]};
  return minutes;
}

}  // namespace kestrel::traffic
