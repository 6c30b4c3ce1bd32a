#include "traffic/match/rewind.h"

#include <algorithm>
#include <span>

#include "traffic/match/fix_ledger.h"

namespace kestrel::traffic {
namespace {

// Fixes that are closer together are not all followed again, which bounds the work for each second of driving.
constexpr int64_t kLeastLegMs = 3500;
constexpr double kCloseM = 150;

int64_t time_of(const Track& track) { return track.times.seen_unix_ms; }

// Whether a car that came by those places, in order, has been at another place and has driven on from there.
bool has_left(std::span<const Coordinate> way, Coordinate place) {
  constexpr double kErrorM = 12;
  const auto is_between = [](Coordinate from, Coordinate middle, Coordinate to) {
    return distance_m(from, to) > 2 * kErrorM &&
           distance_m(from, middle) + distance_m(middle, to) < distance_m(from, to) + kErrorM;
  };
  if (way.size() < 2 || distance_m(way.back(), place) < kErrorM) return false;
  const auto leads_past = [=](Coordinate from, Coordinate to) { return is_between(from, place, to); };
  // A driver's first fix lies before the way.
  return std::ranges::adjacent_find(way, leads_past) != way.end() ||
         (way.size() == 2 && is_between(place, way[0], way[1]));
}

}  // namespace

[[gnu::flatten]] Worth Rewind::follow(Matcher& matcher, Track& track, const Fix& fix, bool leaves_gap, Moment received,
                                      Stamp now) {
  const bool starts = !track.is_on_road() || !track.has_recalled || !track.trace.reaches(fix.unix_ms);
  if (leaves_gap) {
    if (starts) *this = Rewind{pool()};
    has_start_ |= starts;
    if (!starts) save(track);
    gap_until_unix_ms_ = fix.unix_ms;
  }
  FixLog::Entry entry;
  entry.fix = fix;
  const Worth worth = follow_once(matcher, track, entry, received, now, {});
  if (fixes_.empty()) had_driven_ = track.holds.has_driven();
  fixes_.add(entry);
  if (!saved_.empty()) drop_old();
  return worth;
}

void Rewind::save(const Track& track) {
  // Tracks are large, so there is no room to spare.
  saved_.reserve(saved_.size() + 1);
  saved_.push_back(track);
}

void Rewind::drop_old() {
  const int64_t oldest_unix_ms = fixes_.last_unix_ms() - kReachMs;
  const auto is_old = [=](const Track& track) { return time_of(track) <= oldest_unix_ms; };
  const auto later = std::ranges::find_if_not(saved_, is_old);
  if (later == saved_.begin()) return;
  saved_.erase(saved_.begin(), later - 1);
  has_start_ = false;
  const int64_t first_unix_ms = time_of(saved_.front());
  if (fixes_.first_unix_ms() > first_unix_ms) return;
  std::vector<FixLog::Entry> all = fixes_.entries(saved_.front().driver);
  std::erase_if(all, [=](const FixLog::Entry& kept) { return kept.fix.unix_ms <= first_unix_ms; });
  fixes_.assign(all);
}

bool Rewind::reaches(int64_t unix_ms, int64_t before_unix_ms) const {
  if (fixes_.empty() || unix_ms < fixes_.last_unix_ms() - kReachMs) return false;
  if (!has_start_) return !saved_.empty() && before_unix_ms >= time_of(saved_.front());
  return before_unix_ms >= fixes_.first_unix_ms() || unix_ms - before_unix_ms > FixLedger::kLongestLegMs;
}

bool Rewind::add_late(const Fix& fix) {
  std::vector<FixLog::Entry> all = fixes_.entries(fix.driver);
  const auto time_in = [](const FixLog::Entry& kept) { return kept.fix.unix_ms; };
  const auto next = std::ranges::lower_bound(all, fix.unix_ms - kLeastLegMs, {}, time_in);
  if (next != all.end() && next->fix.unix_ms < fix.unix_ms + kLeastLegMs) return false;
  const bool is_lone = all.end() - next == 1;
  all.insert(next, {fix, true});
  // A lone fix whose place the car had already left has overtaken nothing, and was stamped too far ahead.
  if (is_lone) {
    std::vector<Coordinate> way;
    if (!has_start_) way.push_back(saved_.front().trace.motion().place());
    for (const FixLog::Entry& kept : std::span{all}.first(all.size() - 1)) way.push_back(kept.fix.place);
    if (has_left(way, all.back().fix.place)) all.pop_back();
  }
  fixes_.assign(all);
  return true;
}

void Rewind::follow_again(Matcher& matcher, Track& track, Moment received, Stamp now) {
  std::vector<FixLog::Entry> all = fixes_.entries(track.driver);
  const auto first_late = std::ranges::find_if(all, &FixLog::Entry::is_late);
  awaits_next_ = false;
  if (first_late == all.end()) return;
  // Two first fixes that are close together may be a slow car's, or one has a wrong stamp. The next will tell.
  if (has_start_ && all.size() == 2 && all.front().is_late && all.back().fix.unix_ms == time_of(track) &&
      distance_m(all.front().fix.place, all.back().fix.place) < kCloseM) {
    awaits_next_ = true;
    return;
  }
  std::erase_if(saved_, [&](const Track& one) { return time_of(one) >= first_late->fix.unix_ms; });
  const Track before = std::exchange(track, saved_.empty() ? Track{.driver = track.driver} : saved_.back());
  track.has_recalled = true;
  track.times.lead_s = before.times.lead_s;
  if (saved_.empty()) track.trace.set_trust(before.trace.trust());

  Matcher::Output& out = matcher.output();
  std::vector<FixLog::Report> known;
  for (const FixLog::Entry& kept : all) known.insert(known.end(), kept.reports.begin(), kept.reports.end());
  const size_t first_fixes = out.observations.first_fixes.size();
  for (FixLog::Entry& kept : all) {
    const int64_t leg_ms = kept.fix.unix_ms - time_of(track);
    const bool is_late = std::exchange(kept.is_late, false);
    if (!is_late && leg_ms < (&kept == &all.back() ? 1 : kLeastLegMs)) continue;
    const bool is_first = time_of(track) == 0;
    if (!is_first && leg_ms > FixLedger::kLongestLegMs && (saved_.empty() || time_of(saved_.back()) < time_of(track)))
      save(track);
    const auto [counts, listed] = std::pair{out.counts, out.matches.size()};
    // A fix that overtook others looks like a jump of its clock, which they now disprove.
    track.clock = {};
    follow_once(matcher, track, kept, received, now, known);
    if (is_first && had_driven_) track.holds.resume(true);
    if (is_late) continue;
    // It was counted and listed when it came.
    out.counts = counts;
    out.matches.resize(listed);
  }
  fixes_.assign(all);
  out.observations.first_fixes.resize(first_fixes);
  // These two tell how the fixes came, and not how the car went.
  track.clock = before.clock;
  if (has_start_) track.times = before.times;
  if (const int64_t last_unix_ms = all.back().fix.unix_ms; last_unix_ms < time_of(before)) {
    track.times.seen_unix_ms = last_unix_ms;
    track.clock = SenderClock{static_cast<float>(to_ms(received.stamp) - last_unix_ms) * 1e-3F};
  }
}

Worth Rewind::follow_once(Matcher& matcher, Track& track, FixLog::Entry& entry, Moment received, Stamp now,
                          std::span<const FixLog::Report> known) {
  const Fix& fix = entry.fix;
  Observations& seen = matcher.output().observations;
  const auto [passages, passes, losses] = std::array{seen.passages.size(), seen.passes.size(), seen.losses.size()};
  const Worth worth = matcher.follow(track, fix, received, Use::kEvidence, now);
  const auto keep_new = [&](auto& reports, size_t first, bool is_pass) {
    const auto is_known = [&](const auto& report) {
      return std::ranges::find(known, FixLog::Report{report.segment, is_pass}) != known.end();
    };
    if (!known.empty())
      reports.erase(std::remove_if(reports.begin() + static_cast<ptrdiff_t>(first), reports.end(), is_known),
                    reports.end());
    for (const auto& report : std::span{reports}.subspan(first)) entry.reports.push_back({report.segment, is_pass});
  };
  keep_new(seen.passages, passages, false);
  keep_new(seen.passes, passes, true);
  // A loss is a state, which only a later one replaces. Spells passes over the holds that it has had.
  if (fix.unix_ms < loss_unix_ms_) seen.losses.resize(losses);
  if (seen.losses.size() != losses) loss_unix_ms_ = fix.unix_ms;
  return worth;
}

}  // namespace kestrel::traffic
