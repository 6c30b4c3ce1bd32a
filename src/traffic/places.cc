#include "traffic/places.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "traffic/known_driver.h"
#include "traffic/spell.h"

namespace kestrel::traffic {
namespace {

constexpr uint32_t kLeastQuorum = 3;
constexpr int kNearbyRows = 2;
constexpr int64_t kTickS = SquareCensus::kTickS;
constexpr int64_t kFreshS = to_ms(timers::kOldestUnmarked) / 1000;
constexpr int64_t kStarvedAfterS = to_ms(timers::kStarvedAfter) / 1000;
constexpr int64_t kOldJamS = to_ms(Places::kOldAfter) / 1000;
// A fix tells of the minute or two before it, and a minute's drivers depend on the next minute's ticks too.
constexpr int64_t kOpenMinutes = SquareCensus::kLatestS / 60 + 4;
constexpr int64_t kFedForS = 20;
constexpr int64_t kStillAfterS = 15;
constexpr size_t kFirstRoom = 32;
constexpr size_t kMostUncounted = 8192;
constexpr size_t kMostUnfiled = size_t{1} << 17;
// News is passed on, so a place with more neighbours tells only about so many, by lot, in each round.
constexpr uint64_t kMostTold = 16;

uint32_t quorum_of(uint32_t usual) { return std::max(quarter_of(usual), kLeastQuorum); }

// As far to the east and west as to the north and south.
std::vector<Square> squares_near(Square middle, int more_columns = 0, int rows = kNearbyRows) {
  const double width = std::max(std::cos(middle.centre().lat() * kRadiansPerDegree), 0.25);
  const int columns = static_cast<int>(std::lround(rows / width)) + more_columns;
  std::vector<Square> near;
  near.reserve(static_cast<size_t>(2 * columns + 1) * (2 * rows + 1));
  for (int row = -rows; row <= rows; ++row) {
    for (int column = -columns; column <= columns; ++column) near.push_back(middle.moved(row, column));
  }
  return near;
}

DriversByTick total_in(std::span<const Square> squares, const BySquare<DriversByTick>& ticks) {
  DriversByTick total;
  for (const Square square : squares) {
    if (const DriversByTick* const found = ticks.find(square)) total.add(*found);
  }
  return total;
}

// As UsualFixes were counted.
int64_t fixes_near(Square square, const BySquare<uint32_t>& counts) {
  const auto within = [&](int rows) {
    int64_t fixes = 0;
    for (const Square near : squares_near(square, 0, rows)) {
      if (const uint32_t* const found = counts.find(near)) fixes += *found;
    }
    return fixes;
  };
  return within(1) + (within(kNearbyRows) - within(1)) / UsualFixes::kFainter;
}

// The jams' clock makes no steps, so its times move with the calendar.
void shift_jams(int64_t step_s, std::map<Square, int64_t>& jam_heard, Places::Rises& rises) {
  for (auto& [square, heard] : jam_heard) heard += step_s;
  for (const auto& [at, rise_s] : std::exchange(rises, {})) rises[at + step_s] = rise_s;
}

// From any time on, these add up to the greater of the two sums. Owners notice one step at different times, so a union
// would count it twice.
Places::Rises greater_of(const Places::Rises& one, const Places::Rises& other) {
  std::map<int64_t, std::pair<int64_t, int64_t>, std::greater<>> latest_first;
  for (const auto& [at, rise_s] : one) latest_first[at].first = rise_s;
  for (const auto& [at, rise_s] : other) latest_first[at].second = rise_s;
  Places::Rises greater;
  int64_t ones_s = 0;
  int64_t others_s = 0;
  for (const auto& [at, rises_s] : latest_first) {
    const int64_t later_s = std::max(ones_s, others_s);
    ones_s += rises_s.first;
    others_s += rises_s.second;
    if (const int64_t rise_s = std::max(ones_s, others_s) - later_s; rise_s > 0) greater[at] = rise_s;
  }
  return greater;
}

std::optional<uint32_t> drivers_set_at(Square square, const UsualSettings& settings) {
  const UsualSetting* best = nullptr;
  for (const UsualSetting& one : settings) {
    if (square.distance_m(one.centre) <= one.within_m && (best == nullptr || one.within_m <= best->within_m))
      best = &one;
  }
  return best == nullptr ? std::nullopt : std::optional{best->drivers};
}

}  // namespace

void Places::Memory::merge(const Memory& other) {
  traffic::merge(other.census, census);
  for (const auto& [square, theirs] : other.usual) usual[square] = std::max(usual[square], theirs);
  for (const auto& [square, theirs] : other.arrivals) arrivals[square] = std::max(arrivals[square], theirs);
  for (const auto& [square, theirs] : other.usual_fixes) usual_fixes[square] = std::max(usual_fixes[square], theirs);
  for (const auto& [square, theirs] : other.jam_heard) {
    int64_t& heard = jam_heard.try_emplace(square, theirs).first->second;
    heard = std::min(heard, theirs);
  }
  rises = greater_of(rises, other.rises);
}

Places::Places(map::Map map, RegionId region, const UsualSettings& settings)
    : map_(std::move(map)),
      region_(region),
      counter_((static_cast<uint32_t>(hash64(map_.id()) + region.value) << 1) & ~SquareCensus::kJoined) {
  const std::map<Square, std::vector<RegionId>> regions = map_.region_grid().by_square();
  for (const auto& [square, there] : regions) {
    if (std::ranges::count(there, region) == 0) continue;
    std::set<RegionId> others;
    // The squares of another row may be narrower, so that its places reach a column further.
    for (const Square near : squares_near(square, 1)) {
      if (const auto found = regions.find(near); found != regions.end())
        others.insert(found->second.begin(), found->second.end());
    }
    others.erase(region);
    places_[square] = {drivers_set_at(square, settings), {others.begin(), others.end()}};
  }
}

void Places::restore(const Times& times, int64_t made_unix_ms, bool undated, int64_t set_back_ms) {
  now_unix_ms_ = made_unix_ms;
  forgotten_until_ = now();
  doubts_sightings_ = undated || set_back_ms > 0;
  newest_unix_ms_ = times.newest_unix_ms;
  const int64_t newest_ms = std::min(newest_unix_ms_ - set_back_ms, made_unix_ms);
  if (!undated && newest_unix_ms_ != 0) newest_ = newest_ms / 1000;
  for (const SquareFeed& entry : times.entries) {
    if (!places_.contains(entry.square)) continue;
    Place& place = places_[entry.square];
    if (newest_unix_ms_ != 0 && entry.lag_ms != SquareFeed::kNeverMs) {
      place.time = (newest_ms - entry.lag_ms) / 1000;
      place.undated = undated || entry.undated;
      place.fed = place.undated ? 0 : *place.time;
    }
    place.usual = entry.usual_drivers;
    place.can_starve = place.usual >= SquareFeed::kSeveralDrivers;
    // It stands for one minute if no memory follows.
    if (place.usual != 0) place.settled.hour = {place.usual};
    if (const auto fixes = times.usual_fixes.find(entry.square); fixes != times.usual_fixes.end()) {
      const bool was_starved = place.time < now() - kStarvedAfterS;
      place.usual_fixes = {fixes->second, now(), was_starved ? 0 : now() + UsualFixes::kTrustedForS};
      awaits_fixes_ = true;
    }
  }
}

void Places::restore(const Memory& memory) {
  if (memory == Memory{}) return;
  for (const auto& [key, square] : memory.census) census_[Square{key}] = square;
  jam_heard_ = memory.jam_heard;
  rises_ = memory.rises;
  for (auto& [square, place] : places_) {
    const auto found = memory.usual.find(square);
    place.settled = found == memory.usual.end() ? UsualDrivers{} : found->second;
    if (memory.arrivals.contains(square)) place.arrivals = memory.arrivals.at(square);
    if (memory.usual_fixes.contains(square)) place.usual_fixes = memory.usual_fixes.at(square);
    if (doubts_sightings_) place.usual_fixes.last_met = 0;
    awaits_fixes_ |= place.usual_fixes.are_awaited();
  }
  if (doubts_sightings_) {
    for (auto& [key, square] : census_) square.sightings.clear();
  } else {
    forgotten_until_ = 0;
  }
}

int64_t Places::first_open_minute() const { return now() / 60 - kOpenMinutes; }

void Places::pass_time(int64_t now_unix_ms) {
  // Less is the difference between two nodes' readings of the calendar.
  if (now_unix_ms <= now_unix_ms_ - 1000) skip_time(now_unix_ms - now_unix_ms_);
  if (const int64_t minutes = std::min(now_unix_ms / 60'000 - now() / 60, kOpenMinutes); minutes > 0) {
    file_reports();
    const BySquare<DriversByTick> ticks = open_ticks();
    fixes_by_minute_.erase(fixes_by_minute_.begin(),
                           fixes_by_minute_.lower_bound((now_unix_ms - UsualFixes::kTimelyMs) / 60'000));
    for (auto& [square, place] : places_) {
      if (place.usual_fixes.are_missed(now())) continue;
      int64_t minute = first_open_minute();
      for (const MinuteDrivers drivers : total_in(squares_near(square), ticks).by_minute() | std::views::take(minutes))
        place.settled.learn(minute++, drivers, place.set_drivers);
    }
  }
  now_unix_ms_ = std::max(now_unix_ms_, now_unix_ms);
}

void Places::skip_time(int64_t step_ms) {
  count_sightings();
  const int64_t step_s = std::chrono::floor<std::chrono::seconds>(step_ms * 1ms).count();
  now_unix_ms_ += step_ms;
  doubts_sightings_ |= step_ms < 0;
  forgotten_until_ += step_s;
  if (newest_) *newest_ += step_s;
  shift_jams(step_s, jam_heard_, rises_);
  fixes_by_minute_.clear();
  for (auto& [square, place] : places_) {
    if (place.time) *place.time += step_s;
    place.fed += step_s;
    place.arrivals.skip_time(step_s);
    place.usual_fixes.skip_time(step_s);
    place.settled.last_minute = std::min(place.settled.last_minute, first_open_minute() - 1);
  }
  for (auto& [key, square] : census_) {
    for (int64_t& sighting : square.sightings) sighting += step_s << SquareCensus::kTagBits;
    // These ticks will come again.
    square.under_way.erase(square.under_way.lower_bound({now() / kTickS + 1, 0}), square.under_way.end());
  }
}

void Places::note_rise(int64_t rise_ms) {
  pass_time(now_unix_ms_ + rise_ms);
  shift_jams(rise_ms / 1000, jam_heard_, rises_);
  rises_[now()] += (rise_ms + 999) / 1000;
}

int64_t Places::with_rises_s(int64_t jam_age_s) const {
  constexpr int64_t kRoundingS = 2;
  const int64_t heard = now() - jam_age_s;
  for (const auto& [at, rise_s] : rises_) jam_age_s += heard <= at + kRoundingS ? rise_s : 0;
  return jam_age_s;
}

void Places::add(const Fix& fix, int64_t received_unix_ms, Worth worth, UnderWay under_way) {
  if (std::max(sighted_.size(), ticked_.size()) >= kMostUnfiled) file_reports();
  const Square square = Square::at(fix.place);
  const int64_t latest_ms = std::min(received_unix_ms, now_unix_ms_);
  if (worth != Worth::kNone) {
    const int64_t sighting = SquareCensus::sighting_of(fix.driver, std::min(fix.unix_ms, latest_ms) / 1000);
    sighted_.push_back({square, worth == Worth::kFollowed ? sighting : Sighted::kOnlyHeard});
    if (awaits_fixes_ && now_unix_ms_ - fix.unix_ms <= UsualFixes::kTimelyMs)
      ++fixes_by_minute_[std::min(fix.unix_ms, latest_ms) / 60'000][square];
  }
  // A fix that comes a little early keeps its ticks. Moved back, it would count its driver twice in the tick before.
  const int64_t end_ms =
      std::min(fix.unix_ms + under_way.ended_after_fix_ms, latest_ms + to_ms(1s * FixTimes::kOnTimeS));
  for (int64_t tick = end_ms / 1000 / kTickS; tick * kTickS * 1000 > end_ms - under_way.lasted_ms; --tick) {
    if (map_.region_grid().at(fix.place) != region_) return;
    const uint32_t name =
        under_way.is_new ? name_of_new(square, tick, received_unix_ms / 1000, under_way.new_for_s) : counter_;
    ticked_.push_back({square, name, static_cast<int32_t>(tick)});
  }
}

uint32_t Places::name_of_new(Square square, int64_t tick, int64_t received_s, int64_t new_for_s) const {
  if (received_s - tick * kTickS >= 60) return counter_ | SquareCensus::kHistory;
  const Place& place = place_at(square);
  const bool joined = place.is_young() && place.arrivals.had_feed_before(received_s - new_for_s);
  return counter_ | (joined ? SquareCensus::kJoined : 0);
}

void Places::file_reports() {
  for (const auto& [square, sighting] : sighted_) {
    std::vector<int64_t>& sightings = heard_[square];
    if (sighting == Sighted::kOnlyHeard) continue;
    if (sightings.empty()) sightings.reserve(kFirstRoom);
    sightings.push_back(sighting);
    if (sightings.size() == kMostUncounted) census_[square].sight(std::exchange(sightings, {}));
  }
  for (const auto& [square, name, tick] : ticked_) census_[square].count_under_way(tick, name);
  sighted_.clear();
  ticked_.clear();
}

// News from before a step of the calendar could make a place younger.
void Places::add(const News& news) {
  if (doubts_sightings_ || news.unix_ms >= now_unix_ms_ + 1000) return;
  file_reports();
  for (const auto& [key, square] : news.census) census_[Square{key}].merge(square);
}

std::vector<const SquareCensus*> Places::census_of(std::span<const Square> squares) const {
  std::vector<const SquareCensus*> all;
  all.reserve(squares.size());
  for (const Square square : squares) {
    if (const SquareCensus* const found = census_.find(square)) all.push_back(found);
  }
  return all;
}

BySquare<DriversByTick> Places::open_ticks() const {
  BySquare<DriversByTick> ticks;
  for (const auto& [square, census] : census_) ticks[square] = {census, first_open_minute(), kOpenMinutes};
  return ticks;
}

void Places::note_fixes(Square square, UsualFixes& usual) const {
  for (const auto& [minute, fixes] : fixes_by_minute_) {
    if (usual.awaits(minute, now())) usual.note(minute, fixes_near(square, fixes), now());
  }
  if (now() > usual.sealed + UsualFixes::kKeptForS) usual = {};
}

// What may be a place's feed is taken for it, for as long as some of it is in the open minutes: the crowd or the
// history with which the place began, and history that keeps coming.
void Places::find_usual(const DriversByTick& under_way, Place& place) const {
  const std::vector<MinuteDrivers> open_minutes = under_way.by_minute();
  place.arrivals.note_history(first_open_minute(), open_minutes, now());
  UsualDrivers usual = place.settled;
  uint32_t in_doubt = 0;
  uint32_t late_drivers = 0;
  uint32_t late_minutes = 0;
  int64_t minute = first_open_minute();
  for (const MinuteDrivers drivers : open_minutes) {
    usual.learn(minute++, drivers, place.set_drivers);
    if (!drivers.is_history()) continue;
    if (usual.began_with_history() && !place.arrivals.history_joined_a_feed())
      in_doubt = std::max(in_doubt, drivers.feed + drivers.history);
    late_drivers += drivers.feed + drivers.history;
    ++late_minutes;
  }
  // Their mean, as each new owner counts a very late feed's last minutes again.
  if (late_minutes != 0 && place.arrivals.history_keeps_coming())
    in_doubt = std::max(in_doubt, late_drivers / late_minutes);
  const uint32_t learned = usual.at(now() / 60);
  place.can_starve = place.set_drivers.value_or(std::max(learned, in_doubt)) >= SquareFeed::kSeveralDrivers;
  if (place.is_young()) {
    const int64_t began = place.arrivals.first_quorum != 0 ? place.arrivals.first_quorum : now();
    in_doubt = std::max(in_doubt, under_way.at_opening(kLeastQuorum, (began - first_open_minute() * 60) / kTickS));
  }
  place.usual = place.set_drivers.value_or(std::max(learned, in_doubt));
  place.minutes = place.set_drivers ? SquareFeed::kSettledMinutes : std::max<size_t>(usual.hour.size(), in_doubt != 0);
}

void Places::count_sightings() {
  file_reports();
  for (auto& [key, sightings] : heard_) {
    if (!sightings.empty()) census_[key].sight(std::exchange(sightings, {}));
  }
}

void Places::close_round() {
  count_sightings();
  const BySquare<DriversByTick> ticks = open_ticks();
  std::optional<int64_t> newest;
  awaits_fixes_ = false;
  for (auto& [square, place] : places_) {
    date(square, ticks, place);
    awaits_fixes_ |= place.usual_fixes.are_awaited();
    if (!place.undated) newest = std::max(newest, place.time);
  }
  if (newest && std::exchange(newest_, newest) != newest) newest_unix_ms_ = *newest * 1000;

  heard_.clear();
  // Cars that are held up may yet make a jam.
  int64_t oldest_heard = now() - kFreshS;
  for (const auto& [square, heard] : jam_heard_) oldest_heard = std::min(oldest_heard, heard - kFreshS);
  rises_.erase(rises_.begin(), rises_.lower_bound(oldest_heard));
  doubts_sightings_ = false;
  forgotten_until_ = std::max(forgotten_until_, now() - kFreshS - 1);
  // A region that inherits this census may not have settled the last minute yet.
  for (auto& [key, square] : census_) square.forget_before(now() - kFreshS, (first_open_minute() - 1) * 60 / kTickS);
  census_.erase_if([](const SquareCensus& square) { return square == SquareCensus{}; });
}

// The usual drivers were under way at once, so a quorum must be too: over minutes, a few cars that take turns or change
// their ids add up to any number. Ticks tell that, and sightings tell the second.
std::optional<int64_t> Places::last_quorum(std::span<const SquareCensus* const> census, const DriversByTick& under_way,
                                           uint32_t usual) const {
  const uint32_t quarter = quarter_of(usual);
  const std::optional<int64_t> sighted = time_of_quorum(census, quorum_of(usual));
  if (!sighted) return std::nullopt;
  const int64_t first_s = first_open_minute() * 60;
  std::optional<int64_t> until;
  if (const auto tick = under_way.last_with(quarter, (now() - first_s) / kTickS + 1))
    until = first_s + (*tick + 1) * kTickS;
  if (sighted <= until) return sighted;
  // A feed that is just back, or new to this owner, may have had no tick. Those who were sighted within one tick's time
  // were under way at once too. It takes twice as many to outweigh a minute that had too few, or any earlier ticks if
  // they are estimated, as a sample's error lasts as long as the ids.
  const int64_t before = time_of_quorum(census, 1).value_or(now()) - kTickS;
  const bool has_ticks = under_way.last_with(1, (before - first_s) / kTickS + 1).has_value();
  const bool is_doubted =
      quarter > SquareCensus::kSample ? has_ticks : under_way.had_fewer_before(quarter, (before - first_s) / kTickS);
  const uint32_t enough = is_doubted ? 2 * quarter : quarter;
  return time_of_quorum(census, enough) > before ? sighted : until;
}

void Places::date(Square square, const BySquare<DriversByTick>& ticks, Place& place) {
  const std::vector<Square> near = squares_near(square);
  const DriversByTick under_way = total_in(near, ticks);
  const uint32_t quorum_before = quorum_of(place.usual);
  find_usual(under_way, place);
  if (place.set_drivers) place.usual_fixes = {};
  if (place.usual_fixes.are_awaited()) note_fixes(square, place.usual_fixes);

  const std::optional<int64_t> before = place.time;
  const bool lacks_fixes = place.usual_fixes.are_missed(now());
  if (lacks_fixes && place.usual_fixes.last_met != 0) {
    place.time = std::min(place.time, std::optional{place.usual_fixes.last_met});
    return;
  }
  place.undated |= lacks_fixes;
  const std::optional<int64_t> counted =
      lacks_fixes ? std::nullopt : last_quorum(census_of(near), under_way, place.usual);
  if (counted) place.arrivals.note_quorum(now());
  if (counted && std::exchange(place.undated, false)) place.time.reset();
  // Its last time stands only as far as the sightings that gave it are forgotten, and the quorum is still much the
  // same.
  const bool may_stand = place.undated || quorum_of(place.usual) <= 2 * quorum_before;
  if (place.time) place.time = std::min(*place.time, std::max(may_stand ? forgotten_until_ : 0, now() - kFreshS - 1));
  place.time = std::max(place.time, counted);

  const auto was_heard = [this](Square one) { return heard_.contains(one); };
  if (is_starved(square) ? place.time > before : std::ranges::any_of(near, was_heard)) place.fed = now();
}

const Places::Place& Places::place_at(Square square) const {
  static const Place none;
  const Place* const found = places_.find(square);
  return found == nullptr ? none : *found;
}

bool Places::is_left_to_vendor(Square square) const {
  if (!std::ranges::binary_search(vendor_squares_, square)) return false;
  const Place& place = place_at(square);
  return place.undated || place.time < now() - kOldJamS;
}

bool Places::is_fed(Square square) const { return place_at(square).fed >= now() - kFedForS; }

bool Places::is_starved(Square square) const { return was_still(square, kStarvedAfterS - kStillAfterS); }

bool Places::was_still(Square square, int64_t fix_age_s) const {
  const Place& place = place_at(square);
  return place.can_starve && place.time < now() - fix_age_s - kStillAfterS;
}

int64_t Places::lag_s(Square square) const {
  if (!is_starved(square)) return 0;
  const std::optional<int64_t> time = place_at(square).time;
  return time ? now() - *time : INT64_MAX;
}

bool Places::keeps_pace(Square square, int64_t lag_s) const {
  return place_at(square).time >= now() - lag_s - kStarvedAfterS;
}

bool Places::goes_on_after(Square square, int64_t fix_age_s) const {
  return is_fed(square) && place_at(square).time > now() - fix_age_s + kStillAfterS;
}

bool Places::has_outlived(Square square, int64_t jam_age_s) const {
  if (with_rises_s(jam_age_s) <= kOldJamS) return false;
  if (std::ranges::binary_search(vendor_squares_, square)) return true;
  const Place& place = place_at(square);
  return jam_age_s > kOldJamS && !place.undated && place.time > now() - jam_age_s + Spell::kStandsS;
}

void Places::note_jams(const std::map<Square, int64_t>& ages_s) {
  jam_heard_.clear();
  for (const auto& [square, age_s] : ages_s) jam_heard_[square] = now() - age_s;
}

int64_t Places::jam_age_s(Square square) const {
  const auto noted = jam_heard_.find(square);
  return now() - (noted != jam_heard_.end() ? noted->second : place_at(square).time.value_or(now()) - Spell::kStandsS);
}

Places::Times Places::times() const {
  Times times{newest_unix_ms_};
  for (const auto& [square, place] : places_) {
    const int64_t jam_s = jam_heard_.contains(square) ? with_rises_s(jam_age_s(square)) : 0;
    const bool has_old_jam = jam_s > kOldJamS;
    if (!has_old_jam) times.jam_age_ms = std::max(times.jam_age_ms, jam_s * 1000);
    const bool has_time = place.time || has_old_jam;
    if (!has_time && place.usual < SquareFeed::kSeveralDrivers) continue;
    const int64_t time = std::min(place.time.value_or(now()), has_old_jam ? now() - jam_s : now());
    const int64_t lag_s = std::max<int64_t>(newest_.value_or(newest_unix_ms_ / 1000) - time, 0);
    times.entries.push_back({.square = square,
                             .lag_ms = has_time ? lag_s * 1000 : SquareFeed::kNeverMs,
                             .undated = place.undated || !place.time,
                             .usual_drivers = place.usual,
                             .minutes = place.minutes,
                             .has_old_jam = has_old_jam});
  }
  return times;
}

Places::Memory Places::memory() const {
  Memory memory{.jam_heard = jam_heard_, .rises = rises_};
  for (const auto& [square, census] : census_) memory.census[square.key] = census;
  for (const auto& [square, name, tick] : ticked_) memory.census[square.key].count_under_way(tick, name);
  for (const auto& [square, place] : places_) {
    if (place.settled != UsualDrivers{}) memory.usual[square] = place.settled;
    if (place.arrivals != Arrivals{}) memory.arrivals[square] = place.arrivals;
    if (place.usual_fixes.are_awaited()) memory.usual_fixes[square] = place.usual_fixes;
  }
  return memory;
}

std::map<RegionId, Places::News> Places::news() const {
  std::map<RegionId, News> all;
  for (const auto& [square, census] : census_) {
    const std::vector<RegionId>& neighbours = place_at(square).neighbours;
    for (const RegionId neighbour : neighbours) {
      const uint64_t lot = mix64(mix64(now_unix_ms_ + counter_) + neighbour.value);
      if (lot / kMostTold <= UINT64_MAX / neighbours.size())
        all.try_emplace(neighbour, News{now_unix_ms_}).first->second.census[square.key] = census;
    }
  }
  return all;
}

}  // namespace kestrel::traffic
