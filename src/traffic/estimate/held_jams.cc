#include "traffic/estimate/held_jams.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>
#include <utility>

#include "map/road_squares.h"
#include "traffic/steady_speeds.h"

namespace kestrel::traffic {
namespace {

constexpr int32_t kGraceS = 100;
constexpr int32_t kLongestHeldS = 120;
// The `since` of a speed that may have come of a vendor or a week which no longer gives it.
constexpr int32_t kWithdrawn = INT32_MIN;

}  // namespace

void HeldJams::remember(const Estimate& estimate, int32_t now, const auto& news_at) {
  const std::vector<Jam> before = std::exchange(jams_, {});
  for (const uint32_t index : jammed_in(estimate)) {
    if (estimate.speeds[index].is_closed()) continue;
    const auto old = std::ranges::lower_bound(before, index, {}, &Jam::index);
    const bool is_same =
        old != before.end() && old->index == index && old->speed == estimate.speeds[index] && old->since != kWithdrawn;
    const News news = news_at(index);
    jams_.push_back({index, estimate.speeds[index], estimate.waits.empty() ? map::Wait{} : estimate.waits[index],
                     is_same ? old->since : now, news.heard, news.earlier_evidence});
  }
}

void HeldJams::restore(const Estimate& estimate, int32_t now) {
  remember(estimate, now,
           [&](uint32_t index) { return News{now - static_cast<int32_t>(places_.jam_age_s(square_of(index)))}; });
  if (estimate.spells.empty()) bridged_until_ = kNotBegun;
}

void HeldJams::bridge_gap(const Places::Times& sealed, int32_t sealed_at) {
  bridged_until_ = kNotBegun;
  std::set<Square> with_old_jam;
  for (const SquareFeed& place : sealed.entries) {
    if (place.has_old_jam) with_old_jam.insert(place.square);
  }
  for (Jam& jam : jams_) {
    if (!with_old_jam.contains(square_of(jam.index)))
      jam.heard = std::max(jam.heard, sealed_at - static_cast<int32_t>(sealed.jam_age_ms / 1000));
  }
}

bool HeldJams::awaits_drivers(SegmentId segment, int32_t now) const {
  return now < bridged_until_ && segments_.contains(segment) &&
         std::ranges::binary_search(jams_, segments_.index_of(segment), {}, &Jam::index);
}

void HeldJams::note_change(const Expected& before, const Expected& after, int32_t now) {
  for (Jam& jam : jams_) {
    const auto pace_in = [&](const Expected& one) { return one.roads.empty() ? 1 : one.roads[jam.index].pace; };
    if (pace_in(before) == pace_in(after) || jam.since == kWithdrawn) continue;
    // The roads around may have made what was expected up to about twice as slow.
    const double beneath_kmh = map_.segment(segments_[jam.index]).free_flow.kmh() / pace_in(before) / 2;
    const bool is_withdrawn = pace_in(after) < pace_in(before) && beneath_kmh < jam.speed.kmh();
    jam.since = is_withdrawn ? kWithdrawn : now - kLongestHeldS - 1;
  }
}

bool HeldJams::is_from_before_renaming(int32_t heard, int32_t now) const {
  // By then its cars would count as parked under any name.
  constexpr int32_t kLongestRenamedS = 2 * 3600;
  constexpr int32_t kRenamingTakesS = 30;
  return renamed_ago_s_ < kLongestRenamedS && heard != INT32_MIN && heard < now - renamed_ago_s_ + kRenamingTakesS;
}

// An old jam dates every place that its segment touches, so it must give way to a vendor in any of them.
bool HeldJams::has_outlived(uint32_t index, int64_t age_s) const {
  if (!places_.may_be_old(age_s)) return false;
  if (places_.has_outlived(square_of(index), age_s)) return true;
  std::set<Square> squares;
  map::add_squares_of(map_, segments_[index], squares);
  return std::ranges::any_of(squares, [this](Square square) { return places_.is_left_to_vendor(square); });
}

bool HeldJams::stands(const Jam& jam, int32_t heard, int32_t now, const Estimate& estimate) const {
  // A quarter of a passage.
  constexpr uint8_t kDrivenEvidence = 4;
  constexpr double kSlowerRatio = 0.87;
  constexpr double kFasterRatio = 1.35;
  constexpr double kSameRatio = 0.04;
  const Square square = square_of(jam.index);
  const bool is_renamed = is_from_before_renaming(heard, now);
  if (!is_renamed && has_outlived(jam.index, now - heard)) return false;
  const bool is_starved = places_.is_starved(square) && !places_.goes_on_after(square, int64_t{now} - heard);
  const bool is_unheard = is_renamed || now < bridged_until_ || (heard == jam.heard && is_starved);
  if (estimate.evidence[jam.index] != kJamEvidence)
    return is_unheard && estimate.evidence[jam.index] < jam.earlier_evidence + kDrivenEvidence;
  if (jam.since == kWithdrawn) return false;
  const double ratio = estimate.speeds[jam.index].kmh() / jam.speed.kmh();
  const bool is_due = now - jam.since > kLongestHeldS && std::abs(ratio - 1) > kSameRatio;
  return ratio >= kSlowerRatio && (is_unheard || (ratio <= kFasterRatio && !is_due));
}

void HeldJams::apply(std::span<const Jams::Jammed> found, int32_t now, Estimate& estimate) {
  if (bridged_until_ == kNotBegun) bridged_until_ = now + kGraceS;
  std::unordered_map<uint32_t, News> news;
  for (const Jams::Jammed& jam : found) news[jam.index] = {jam.heard, jam.flow_evidence};
  for (const Jam& jam : jams_) {
    auto& [newest, earlier_evidence] =
        news.try_emplace(jam.index, jam.heard, estimate.evidence[jam.index]).first->second;
    // A restored one that is found only as it fades has no fix.
    if (newest == INT32_MIN || now < bridged_until_ || is_from_before_renaming(jam.heard, now))
      newest = std::max(newest, jam.heard);
    if (newest <= jam.heard) earlier_evidence = std::min(earlier_evidence, jam.earlier_evidence);
    if (!stands(jam, newest, now, estimate)) continue;
    estimate.speeds[jam.index] = jam.speed;
    estimate.waits[jam.index] = jam.wait;
    estimate.evidence[jam.index] = kJamEvidence;
  }
  remember(estimate, now, [&](uint32_t index) { return news.at(index); });
}

std::map<Square, int64_t> HeldJams::ages_s(int32_t now) const {
  std::map<Square, int64_t> ages_s;
  for (const Jam& jam : jams_) {
    // A trip can use part of a segment that begins in another place.
    std::set<Square> squares;
    map::add_squares_of(map_, segments_[jam.index], squares);
    for (const Square square : squares) {
      int64_t& age_s = ages_s[square];
      age_s = std::max<int64_t>(age_s, now - jam.heard);
    }
  }
  return ages_s;
}

}  // namespace kestrel::traffic
