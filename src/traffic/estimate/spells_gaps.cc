// What a car did while it was not heard, as in a tunnel.
#include <algorithm>
#include <utility>

#include "traffic/arithmetic.h"
#include "traffic/estimate/lines.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {
namespace {

// A gap is part of a spell above this pace, and a passage below the second.
constexpr float kSlowGapPace = 3;
constexpr float kFreeGapPace = 1.5F;
// A tunnel explains a gap if it has this share of the way. Then any that is not slow is a passage.
constexpr float kUndergroundShare = 0.25F;
// But unless it is free, it disproves no queue within this time of a slow car that such a one had overtaken.
constexpr int32_t kFasterLaneS = 100;
constexpr float kSamePlaceM = 30;
// On a longer way a car may have gone anywhere, unless most of it is underground.
constexpr float kLongestGapM = 5000;
constexpr float kLongestTunnelM = 25'000;
constexpr float kGapStandingSpeed = 0.25F;
constexpr float kHeadingSpeed = 1.5F;

}  // namespace

std::vector<Spell::Mark> Spells::way_across(const Gap& gap) const {
  const uint32_t last = segments_.index_of(gap.to.segment);
  uint32_t index = segments_.index_of(gap.from.segment);
  const float ahead_m = corridors_.metres_at(last, gap.to.offset) - corridors_.metres_at(index, gap.from.offset);
  if (corridors_[index].corridor != corridors_[last].corridor || ahead_m <= 0 || ahead_m > kLongestTunnelM) return {};
  std::vector<Spell::Mark> way{{index, gap.from.offset, map::Position::kEnd}};
  while (index != last) {
    index = corridors_[index].next[Corridors::kAhead];
    way.push_back({index, 0, map::Position::kEnd});
  }
  way.back().to = gap.to.offset;
  float underground_m = 0;
  for (const Spell::Mark& mark : way) {
    if (map_.segment(segments_[mark.index]).has(map::Segment::kTunnel)) underground_m += corridors_.metres_of(mark);
  }
  if (ahead_m > kLongestGapM && 2 * underground_m < ahead_m) return {};
  return way;
}

float Spells::free_flow_s(const Spell::Mark& mark) const {
  return corridors_.metres_of(mark) / metres_per_second(map_.segment(segments_[mark.index]).free_flow);
}

// A seal has only the places of cars that were held up. Any other is taken to have gone the way of those who came out
// of a gap at the same place, as out of a tunnel.
map::Position Spells::inherited_start(const Gap& gap) {
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  uint32_t key = gap.driver;
  const Entry* const entry = find(key, since);
  if (entry != nullptr && !entry->spell.marks.empty() && entry->spell.heard >= since - kSameSpellS)
    return last_position(entry->spell);
  for (const map::Position end : {gap.to, gap.to_m_s < kHeadingSpeed ? map::turned_round(map_, gap.to) : gap.to}) {
    if (!segments_.contains(end.segment)) continue;
    const uint32_t index = segments_.index_of(end.segment);
    const Place place{corridors_[index].corridor, corridors_.metres_at(index, end.offset)};
    for (const auto& marks : inherited_gaps_) {
      const Spell::Mark& first = marks.front();
      const Spell::Mark& last = marks.back();
      if (corridors_[first.index].corridor == place.first && corridors_[last.index].corridor == place.first &&
          place.second > corridors_.metres_at(first.index, first.from) &&
          place.second < corridors_.metres_at(last.index, last.to) + kNearM)
        return {segments_[first.index], first.from};
    }
  }
  return {};
}

// A car that is heard again further along the same road is taken to have kept to it.
void Spells::add(Gap gap) {
  if (!segments_.contains(gap.from.segment) || !segments_.contains(gap.to.segment)) return;
  if (gap.is_short) {
    if (gap.is_blind && metres_between(map_, gap.from, gap.to) < kSamePlaceM + gap.error_m) leave_out(gap);
    return;
  }
  if (gap.is_blind) blind_.push_back(segments_.index_of(gap.from.segment));
  // One fix does not tell which way a car that creeps is facing.
  if (gap.to_m_s < kHeadingSpeed && way_across(gap).empty()) {
    Gap turned = gap;
    turned.to = map::turned_round(map_, gap.to);
    if (segments_.contains(turned.to.segment) && !way_across(turned).empty()) gap = turned;
  }
  const uint32_t last = segments_.index_of(gap.to.segment);
  Hold hold{.segment = gap.to.segment,
            .to_head_m = corridors_[last].end_m() - corridors_.metres_at(last, gap.to.offset),
            .driver = gap.driver,
            .seconds = gap.seconds,
            .lasted_s = gap.seconds,
            .age_s = gap.age_s,
            .late_s = gap.late_s,
            .error_m = gap.error_m,
            .drove_in = true};
  const bool stands = gap.to_m_s >= 0 && gap.to_m_s < kGapStandingSpeed;
  const bool is_fast = gap.to_m_s * kSlowGapPace > metres_per_second(map_.segment(gap.to.segment).free_flow);
  if (metres_between(map_, gap.from, gap.to) < kSamePlaceM + gap.error_m) {
    if (!is_fast) gap.is_blind ? leave_out(gap) : add(hold);
    return;
  }

  const std::vector<Spell::Mark> way = way_across(gap);
  float free_s = 0;
  for (const Spell::Mark& mark : way) free_s += free_flow_s(mark);
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  // If two others have driven through meanwhile, the time was the driver's own business.
  const bool is_slow = !way.empty() && gap.seconds > kSlowGapPace * free_s &&
                       gates_[way[(way.size() - 1) / 2].index].passers[1].entered < since;
  uint32_t key = gap.driver;
  Entry* const entry = find(key, since);
  if (is_slow && gap.is_blind && !is_fast) return;
  // A car that had long stood, and now drives, has spent the time where it stood.
  const bool has_set_off = is_fast && entry != nullptr && entry->spell.heard - entry->spell.moved > Spell::kLongestRedS;
  if (is_slow && entry == nullptr && stands) {
    hold.seconds = hold.lasted_s = gap.seconds - free_s;
    add(hold);
  } else if (is_slow && !gap.is_blind && !has_set_off) {
    add_slow(hold, way, free_s, gap.was_as_late);
    if (is_fast) add(Getaway{gap.driver, gap.age_s});
  } else if (entry != nullptr && entry->spell.heard <= since + 1) {
    entry->spell.is_pulling_away |= !way.empty();
    close(*entry);
  }
  pass_through(gap, way, free_s);
}

void Spells::pass_through(const Gap& gap, std::span<const Spell::Mark> way, float free_s) {
  float underground_s = 0;
  for (const Spell::Mark& mark : way) {
    if (map_.segment(segments_[mark.index]).has(map::Segment::kTunnel)) underground_s += free_flow_s(mark);
  }
  const bool is_tunnel = !gap.is_blind && !gap.is_usual && underground_s > kUndergroundShare * free_s;
  const bool is_free = gap.seconds <= kFreeGapPace * free_s;
  if (!is_free && !is_tunnel) return;
  const int32_t time = seconds_ago(gap.age_s);
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  const bool is_slow = gap.seconds > kSlowGapPace * free_s;
  bool is_in_queue = false;
  for (const Spell::Mark& mark : way) {
    if (is_free) break;
    TunnelLanes& lanes = tunnel_lanes_[mark.index];
    if (!is_slow) lanes.faster_entered = std::max(lanes.faster_entered, since);
    if (is_slow && since < lanes.faster_entered) lanes.overtaken_left = time;
    is_in_queue |= lanes.overtaken_left > time - kFasterLaneS;
  }
  if (is_slow) return;
  float ago_s = gap.age_s + gap.seconds;
  for (const Spell::Mark& mark : way) {
    const float took_s = gap.seconds * free_flow_s(mark) / free_s;
    ago_s -= took_s;
    if (is_tunnel) {
      underground_.push_back({.segment = segments_[mark.index],
                              .driven_m = corridors_.metres_of(mark),
                              .moving_s = took_s,
                              .age_s = gap.age_s,
                              .driver = static_cast<DriverTag>(gap.driver)});
    }
    if (!is_in_queue && mark.to - mark.from == map::Position::kEnd)
      let_through(crossing_of({segments_[mark.index], gap.driver, took_s, ago_s, false}));
  }
}

// The car's wait goes on from where it had got to.
void Spells::leave_out(const Gap& gap) {
  const int32_t since = seconds_ago(gap.age_s + gap.seconds);
  const int32_t time = seconds_ago(gap.age_s);
  uint32_t key = gap.driver;
  Entry* const entry = find(key, since);
  if (entry == nullptr || entry->spell.heard > since + 1) return;
  Spell& spell = entry->spell;
  ended_.emplace(spell.driver, EndedSpell{spell.driver, spell.since, time});
  spell.shift(time - since);
  spell.received = std::min(spell.received, now());
}

// Nobody knows where on the way the time went, so each part gets its share. All of it is news.
void Spells::add_slow(Hold hold, std::span<const Spell::Mark> way, float free_s, bool was_as_late) {
  for (const Spell::Mark& mark : way) hold.gained_m += corridors_.metres_of(mark);
  hold.moved_up = 1;
  hold.has_moved = true;
  const int32_t time = seconds_ago(hold.age_s);
  uint32_t key = hold.driver;
  Entry* entry = find(key, time);
  auto marks = entry != nullptr ? entry->spell.marks : decltype(Spell::marks){};
  add(hold);
  entry = find(key = hold.driver, time);
  if (entry == nullptr || entry->spell.heard != time) return;
  entry->spell.marks = std::move(marks);
  entry->spell.passable = time;
  entry->spell.crossed_gap = true;
  if (was_as_late) {
    const int32_t went_in = entry->spell.received - static_cast<int32_t>(hold.seconds);
    entry->spell.first_received = std::min(entry->spell.first_received, went_in);
  }
  for (const Spell::Mark& mark : way) {
    const auto took_s = static_cast<int32_t>(hold.seconds * free_flow_s(mark) / free_s);
    auto& all = entry->spell.marks;
    const auto known = std::ranges::find(all, mark.index, &Spell::Mark::index);
    const int32_t spent_s = known == all.end() ? 0 : known->until - known->since;
    add_mark(entry->spell, {mark.index, mark.from, mark.to, time - took_s - spent_s, time});
    all.back().since = time - took_s - spent_s;
  }
}

}  // namespace kestrel::traffic
