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
// Fixes are accepted for an hour. Each tells of the minute or two before it, and a minute's drivers depend on the next
// minute's ticks too.
constexpr int64_t kOpenMinutes = 60 + 4;
// Only overdue fixes add to minutes that are half as old, so neighbours have long been told the rest. The crowd with
// which a feed began is taken for that feed for as long.
constexpr int64_t kRecentMinutes = 2 * SquareCensus::kOverdueAfterS / 60;
constexpr int64_t kEarlierMinutes = kOpenMinutes - kRecentMinutes;
// A feed that comes in batches may be silent for so long.
constexpr int64_t kFeedGoesOnForS = 300;
constexpr int64_t kFixesOfOldDriver = 30;
constexpr int64_t kDoubtedJamStandsS = 30;
constexpr int64_t kFedForS = 20;
constexpr int64_t kStillAfterS = 15;
// The jams' own clock is rounded apart from this one.
constexpr auto kJamRounding = 2s;
constexpr size_t kMostLeads = 1024;
constexpr size_t kFirstRoom = 32;
constexpr size_t kMostUncounted = 8192;
constexpr size_t kMostUnfiled = size_t{1} << 17;
// News is passed on, so a place with more neighbours tells only about so many, by lot, in each round.
constexpr uint64_t kMostTold = 16;

int64_t slot_at(int64_t second) { return second * SquareCensus::kSlotsPerMinute / 60; }

uint32_t quorum_of(uint32_t usual) { return std::max(quarter_of(usual), kLeastQuorum); }

SquareCensus news_in(const SquareCensus& census, int64_t since_tick) {
  SquareCensus news{census.sightings};
  for (const auto& count : census.under_way) {
    const auto [tick, name] = count.first;
    if (tick >= since_tick || (name & SquareCensus::kOverdue) != 0) news.under_way.insert(news.under_way.end(), count);
  }
  return news;
}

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

void learn_open_minutes(const DriversByTick& under_way, int64_t minute, std::optional<uint32_t> set,
                        UsualDrivers& usual) {
  for (const uint32_t drivers : under_way.by_minute()) usual.learn(minute++, drivers, set);
}

// The latest second since which a quarter of all sighted drivers or more have been sighted, if they are a crowd.
std::optional<int64_t> time_of_crowd(std::span<const SquareCensus* const> census) {
  std::optional<int64_t> time;
  for (uint32_t drivers = 4 * kLeastQuorum; const auto since = time_of_quorum(census, drivers); drivers *= 4)
    time = since;
  return time;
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
  for (const auto& [square, theirs] : other.jam_heard) {
    int64_t& heard = jam_heard.try_emplace(square, theirs).first->second;
    heard = std::min(heard, theirs);
  }
  senders_lead_ms = std::max(senders_lead_ms, other.senders_lead_ms);
}

Places::Places(map::Map map, RegionId region, const UsualSettings& settings)
    : map_(std::move(map)),
      region_(region),
      counter_((static_cast<uint32_t>(hash64(map_.id()) + region.value) << 1) & ~SquareCensus::kLate) {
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

void Places::restore(const Times& times, Stamp made) {
  now_ = made;
  forgotten_until_ = now();
  newest_ = times.newest;
  const int64_t newest_ms = to_ms(std::min(newest_, made));
  for (const SquareFeed& entry : times.entries) {
    if (!places_.contains(entry.square)) continue;
    Place& place = places_[entry.square];
    if (newest_ms != 0 && entry.lag_ms != SquareFeed::kNeverMs) {
      place.time = (newest_ms - entry.lag_ms) / 1000;
      place.undated = entry.undated;
      place.fed = place.undated ? 0 : *place.time;
    }
    place.usual = entry.usual_drivers;
    place.can_starve = place.usual >= SquareFeed::kSeveralDrivers;
    // It stands for one minute if no memory follows.
    if (place.usual != 0) place.settled.hour = {place.usual};
    if (times.counts_fixes && place.time < now() - kStarvedAfterS) {
      place.settled.old_fixes = place.usual * kFixesOfOldDriver;
      fix_rate_.is_wanted = true;
    }
  }
}

void Places::restore(const Memory& memory) {
  if (memory == Memory{}) return;
  for (const auto& [key, square] : memory.census) census_[Square{key}] = square;
  jam_heard_ = memory.jam_heard;
  senders_lead_ms_ = memory.senders_lead_ms;
  for (auto& [square, place] : places_) {
    const auto found = memory.usual.find(square);
    place.settled = found == memory.usual.end() ? UsualDrivers{} : found->second;
    fix_rate_.is_wanted |= place.settled.old_fixes != 0;
  }
  forgotten_until_ = 0;
}

void Places::undate() {
  count_sightings();
  for (auto& [key, square] : census_) square.sightings.clear();
  for (auto& [square, place] : places_) {
    place.undated = place.time.has_value();
    place.fed = 0;
  }
  forgotten_until_ = now();
  senders_lead_ms_.reset();
}

int64_t Places::first_open_minute() const { return now() / 60 - kOpenMinutes; }
int64_t Places::first_recent_minute() const { return now() / 60 - kRecentMinutes; }

void Places::note_change_at(int64_t tick) {
  // A minute's drivers depend on the next minute's ticks too.
  if (tick < (first_recent_minute() + 1) * 60 / kTickS) has_learned_earlier_ = false;
}

void Places::pass_time(Stamp now) {
  if (const int64_t minutes = std::min(to_ms(now) / 60'000 - to_ms(now_) / 60'000, kOpenMinutes); minutes > 0) {
    file_reports();
    has_learned_earlier_ = false;
    const BySquare<DriversByTick> ticks = ticks_in(first_open_minute(), kOpenMinutes);
    for (auto& [square, place] : places_) {
      const std::vector<Square> near = squares_near(square);
      DriversByTick under_way = total_in(near, ticks);
      if (under_way.late_drivers() != 0) {
        const auto upload = arrivals_in(near).upload(place.settled.overdue_minutes_before(first_open_minute()));
        if (upload && upload->is_brief()) under_way = ticks_without(*upload, near, first_open_minute(), kOpenMinutes);
      }
      const std::vector<MinuteDrivers> open = under_way.by_minute_and_lateness();
      for (int64_t at = 0; at < std::min(minutes, std::ssize(open)); ++at)
        place.settled.settle(first_open_minute() + at, std::span{open}.subspan(at), place.set_drivers);
    }
    arrivals_.clear();
  }
  now_ = std::max(now_, now);
}

int64_t Places::doubted_s(int64_t jam_age_s) const {
  const Stamp heard = now_ - std::chrono::seconds{jam_age_s} - kJamRounding;
  const bool has_witness = heard < timeline_.resumed && senders_lead_ms_;
  const Stamp earliest = has_witness ? timeline_.earliest(heard, *senders_lead_ms_) : timeline_.earliest(heard);
  return jam_age_s + std::chrono::floor<std::chrono::seconds>(heard - earliest).count();
}

void Places::note_senders_lead() {
  if (senders_leads_ms_.size() < kLeastQuorum) return;
  const auto middle = senders_leads_ms_.begin() + std::ssize(senders_leads_ms_) / 2;
  std::ranges::nth_element(senders_leads_ms_, middle);
  senders_lead_ms_ = std::max(senders_lead_ms_, std::optional{*middle});
  senders_leads_ms_ = {};
}

void Places::add(const Fix& fix, Moment received, Worth worth, UnderWay under_way) {
  if (fix.is_backfill) return;
  if (std::max(sighted_.size(), ticked_.size()) >= kMostUnfiled) file_reports();
  const Square square = Square::at(fix.place);
  const int64_t date_ms = to_ms(received.date_of(fix.unix_ms));
  const int64_t latest_ms = to_ms(std::min(received.stamp, now_));
  if (worth != Worth::kNone) {
    const int64_t sighting = SquareCensus::sighting_of(fix.driver, std::min(date_ms, latest_ms) / 1000);
    sighted_.push_back({square, worth == Worth::kFollowed ? sighting : Sighted::kOnlyHeard});
  }
  if (fix_rate_.is_wanted && worth != Worth::kNone) [[unlikely]] {
    ++fix_rate_.fixes;
    fix_rate_.under_way_ms += under_way.lasted_ms;
  }
  // A fix that comes a little early keeps its ticks. Moved back, it would count its driver twice in the tick before.
  const int64_t end_ms = std::min(date_ms + under_way.ended_after_fix_ms, latest_ms + to_ms(1s * FixTimes::kOnTimeS));
  for (int64_t tick = end_ms / 1000 / kTickS; tick * kTickS * 1000 > end_ms - under_way.lasted_ms; --tick) {
    if (map_.region_grid().at(fix.place) != region_) return;
    const uint32_t name = SquareCensus::name_of(counter_, tick, to_ms(received.stamp), to_ms(received.stamp) - date_ms);
    ticked_.push_back({square, name, static_cast<int32_t>(tick)});
  }
}

void Places::note_lead(int64_t senders_lead_ms) {
  // By then, all that is from before the restart is old by any clock.
  if (now_ < timeline_.resumed + timers::kOldestUnmarked && senders_leads_ms_.size() < kMostLeads)
    senders_leads_ms_.push_back(senders_lead_ms);
}

void Places::file_reports() {
  for (const auto& [square, sighting] : sighted_) {
    std::vector<int64_t>& sightings = heard_[square];
    if (sighting == Sighted::kOnlyHeard) continue;
    if (sightings.empty()) sightings.reserve(kFirstRoom);
    sightings.push_back(sighting);
    if (sightings.size() == kMostUncounted) census_[square].sight(std::exchange(sightings, {}));
  }
  int32_t earliest = INT32_MAX;
  for (const auto& [square, name, tick] : ticked_) {
    census_[square].count_under_way(tick, name);
    earliest = std::min(earliest, tick);
  }
  note_change_at(earliest);
  sighted_.clear();
  ticked_.clear();
}

// News from an earlier run, or from a neighbour that is further through a backlog, could make a place too young.
void Places::add(const News& news) {
  if (news.made < timeline_.resumed || news.made >= now_ + 1s) return;
  file_reports();
  for (const auto& [key, square] : news.census) note_change_at(census_[Square{key}].merge(square));
}

std::vector<const SquareCensus*> Places::census_of(std::span<const Square> squares) const {
  std::vector<const SquareCensus*> all;
  all.reserve(squares.size());
  for (const Square square : squares) {
    if (const SquareCensus* const found = census_.find(square)) all.push_back(found);
  }
  return all;
}

BySquare<DriversByTick> Places::ticks_in(int64_t first_minute, int64_t minutes) const {
  BySquare<DriversByTick> ticks;
  for (const auto& [square, census] : census_) ticks[square] = {census, first_minute, static_cast<size_t>(minutes)};
  return ticks;
}

// The remains of a failed feed show how many fixes one driver sends, and so how many drivers the whole of it had.
void Places::convert_old_fixes() {
  constexpr int64_t kEnoughMs = 300'000;
  if (fix_rate_.under_way_ms < kEnoughMs) return;
  for (auto& [square, place] : places_) {
    UsualDrivers& usual = place.settled;
    if (usual.old_fixes == 0) continue;
    const int64_t drivers = std::exchange(usual.old_fixes, 0) * fix_rate_.under_way_ms / 60'000 / fix_rate_.fixes;
    usual.hour = {std::max(usual.at(now() / 60), static_cast<uint32_t>(drivers))};
  }
  fix_rate_ = {};
  has_learned_earlier_ = false;
}

Arrivals Places::arrivals_in(std::span<const Square> squares) {
  Arrivals total;
  for (const Square square : squares) {
    const SquareCensus* const census = census_.find(square);
    if (census == nullptr) continue;
    std::shared_ptr<const Arrivals>& arrivals = arrivals_[square];
    if (arrivals == nullptr) arrivals = std::make_shared<Arrivals>(*census, slot_at(now()));
    total.add(*arrivals);
  }
  return total;
}

DriversByTick Places::ticks_without(const LateCrowd& crowd, std::span<const Square> squares, int64_t first_minute,
                                    int64_t minutes) const {
  const DriversByTick::IsLeftOut is_left_out = std::bind_front(&LateCrowd::brought, &crowd);
  DriversByTick total;
  for (const SquareCensus* census : census_of(squares))
    total.add({*census, first_minute, static_cast<size_t>(minutes), is_left_out});
  return total;
}

Places::Earlier Places::learn_earlier(const Place& place, const DriversByTick& under_way) const {
  Earlier earlier{place.settled, under_way.most_overdue(), under_way.late_drivers()};
  learn_open_minutes(under_way, first_open_minute(), place.set_drivers, earlier.usual);
  return earlier;
}

void Places::learn_earlier_minutes() {
  if (std::exchange(has_learned_earlier_, true)) return;
  const BySquare<DriversByTick> ticks = ticks_in(first_open_minute(), kEarlierMinutes);
  for (auto& [square, place] : places_) place.earlier = learn_earlier(place, total_in(squares_near(square), ticks));
}

// Two kinds of drivers are usual before the median has them. A feed that began under a minute ago has no median yet.
// And an overdue sender is always missing from the latest minutes, which could outvote its own for good.
Places::Usual Places::learn_recent(const Place& place, const Earlier& earlier, const DriversByTick& under_way) const {
  UsualDrivers usual = earlier.usual;
  learn_open_minutes(under_way, first_recent_minute(), place.set_drivers, usual);
  const uint32_t sure = std::max({usual.at(now() / 60), earlier.most_overdue, under_way.most_overdue()});
  const uint32_t opening = earlier.usual.minutes_learned == 0 ? under_way.at_opening(kLeastQuorum) : 0;
  return {sure, std::max(sure, opening), static_cast<uint32_t>(usual.hour.size())};
}

// A late crowd is left out if it looks like a backfill, and the feed that was there before it goes on. Otherwise it is
// in doubt, and the usual drivers are the most that there can be, with it or without.
Places::Usual Places::find_usual(std::span<const Square> near, const DriversByTick& under_way, const Place& place) {
  Usual usual = learn_recent(place, place.earlier, under_way);
  const uint32_t late_drivers = under_way.late_drivers();
  if (late_drivers == 0 && place.earlier.late_drivers == 0) return usual;
  const Arrivals arrivals = arrivals_in(near);
  const int64_t earlier_minutes = place.settled.overdue_minutes_before(first_open_minute());
  const int64_t ticks = (now() - first_recent_minute() * 60) / kTickS + 1;

  const std::optional<LateCrowd> upload = arrivals.upload(earlier_minutes);
  if (upload && (upload->is_brief() || upload->was_backfill(slot_at(now())))) {
    DriversByTick rest = ticks_without(*upload, near, first_recent_minute(), kRecentMinutes);
    DriversByTick earlier = ticks_without(*upload, near, first_open_minute(), kEarlierMinutes);
    Usual without = learn_recent(place, learn_earlier(place, earlier), rest);
    // What may be another sender's counts only if it raises the usual drivers, as a few strays could outvote a young
    // feed.
    if (const SquareCensus others = upload->others_in(census_of(near)); !others.under_way.empty()) {
      DriversByTick more{others, first_recent_minute(), kRecentMinutes};
      more.add(rest);
      earlier.add({others, first_open_minute(), kEarlierMinutes});
      if (const Usual with = learn_recent(place, learn_earlier(place, earlier), more); with.drivers > without.drivers) {
        without = with;
        rest = std::move(more);
      }
    }
    // A feed that has just turned late leaves fewer prompt drivers than there lately were, whatever is usual.
    uint32_t half = std::max(without.drivers / 2, kLeastQuorum);
    for (const uint32_t drivers : rest.by_minute()) half = std::max(half, drivers / 2);
    const bool goes_on = rest.last_with(half, ticks) >= ticks - kFeedGoesOnForS / kTickS && without.drivers != 0;
    if (upload->has_history && upload->follows_feed && goes_on) return without;
    // A few stragglers change the median a little either way.
    if (5 * without.drivers > 6 * std::max(usual.drivers, 4 * kLeastQuorum)) usual = without;
  }

  const std::optional<LateCrowd> crowd = arrivals.late_crowd(earlier_minutes);
  // Batches that were held up for a few minutes change nothing.
  if (!crowd || (crowd->follows_feed && crowd->is_brief() && !crowd->has_history)) return usual;
  // The median may not have it yet, and a few phones that are less late must not date the place meanwhile.
  const bool is_outrun =
      under_way.last_with(quarter_of(late_drivers), ticks).value_or(ticks) + 1 < under_way.last_with(1, ticks);
  if (crowd->is_most && crowd->came_lately(slot_at(now())) && is_outrun && late_drivers > 2 * usual.drivers)
    usual.drivers = late_drivers;
  return usual;
}

void Places::count_sightings() {
  file_reports();
  for (auto& [key, sightings] : heard_) {
    if (!sightings.empty()) census_[key].sight(std::exchange(sightings, {}));
  }
}

// Those in which a driver has been sighted over a minute late in this round.
std::set<Square> Places::squares_heard_late() {
  file_reports();
  const int64_t late = (now() - kStarvedAfterS) << SquareCensus::kTagBits;
  std::set<Square> squares;
  for (const auto& [square, sightings] : heard_) {
    if (!sightings.empty() && std::ranges::min(sightings) < late) squares.insert(square);
  }
  return squares;
}

void Places::close_round() {
  const std::set<Square> heard_late = squares_heard_late();
  count_sightings();
  convert_old_fixes();
  learn_earlier_minutes();
  const BySquare<DriversByTick> ticks = ticks_in(first_recent_minute(), kRecentMinutes);
  std::optional<int64_t> newest;
  for (auto& [square, place] : places_) {
    date(square, ticks, heard_late, place);
    if (!place.undated) newest = std::max(newest, place.time);
  }
  if (newest) newest_ = stamp_from_ms(*newest * 1000);
  note_senders_lead();

  heard_.clear();
  forgotten_until_ = std::max(forgotten_until_, now() - kFreshS - 1);
  arrivals_.clear();
  for (auto& [key, square] : census_)
    square.forget_before(now() - kFreshS, (now() / 60 - Arrivals::kMinutes) * 60 / kTickS);
  census_.erase_if([](const SquareCensus& square) { return square == SquareCensus{}; });
}

// The usual drivers were under way at once, so a quorum must be too: over minutes, a few cars that take turns or change
// their ids add up to any number. Ticks tell that, and sightings tell the second.
std::optional<int64_t> Places::last_quorum(std::span<const SquareCensus* const> census, const DriversByTick& under_way,
                                           uint32_t usual) const {
  const uint32_t quarter = quarter_of(usual);
  const std::optional<int64_t> sighted = time_of_quorum(census, quorum_of(usual));
  if (!sighted) return std::nullopt;
  const int64_t first_s = first_recent_minute() * 60;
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

void Places::date(Square square, const BySquare<DriversByTick>& ticks, const std::set<Square>& heard_late,
                  Place& place) {
  const std::vector<Square> near = squares_near(square);
  const DriversByTick under_way = total_in(near, ticks);
  const uint32_t quorum_before = quorum_of(place.usual);
  const std::vector<const SquareCensus*> census = census_of(near);
  const Usual usual = find_usual(near, under_way, place);
  place.can_starve = place.set_drivers.value_or(usual.sure) >= SquareFeed::kSeveralDrivers;
  place.usual = place.set_drivers.value_or(usual.drivers);
  place.minutes =
      place.set_drivers ? SquareFeed::kSettledMinutes : std::max<uint32_t>(usual.minutes, usual.drivers != 0);

  const std::optional<int64_t> before = place.time;
  const bool knows_usual = place.set_drivers || place.settled.old_fixes == 0;
  auto counted = knows_usual ? last_quorum(census, under_way, place.usual) : std::nullopt;
  // Until a late crowd's first ticks are in, only its sightings tell that a few phones must not date the place.
  const auto is_late = [&](Square one) { return heard_late.contains(one); };
  if (usual.minutes == 0 && !place.set_drivers && std::ranges::any_of(near, is_late)) {
    if (const auto crowd = time_of_crowd(census); crowd && *crowd < now() - kStarvedAfterS)
      counted = std::min(counted, std::max(crowd, before));
  }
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
  return place_at(square).time < now() - kOldJamS;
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

bool Places::may_be_old(int64_t age_s) const { return doubted_s(age_s) > kOldJamS; }

// While its fixes keep coming, it stays and dates its place. One that only a step of the clocks has made old goes
// sooner than others, as its place is marked meanwhile. Cars that still stood in it would have been heard by then.
bool Places::has_outlived(Square square, int64_t jam_age_s) const {
  if (!may_be_old(jam_age_s)) return false;
  if (std::ranges::binary_search(vendor_squares_, square)) return true;
  const Place& place = place_at(square);
  const int64_t stands_s = jam_age_s > kOldJamS ? Spell::kStandsS : kDoubtedJamStandsS;
  return !late_queues_.contains(square) && !place.undated && place.time > now() - jam_age_s + stands_s;
}

void Places::note_jams(const std::map<Square, int64_t>& ages_s) {
  jam_heard_.clear();
  for (const auto& [square, age_s] : ages_s) jam_heard_[square] = now() - age_s;
}

int64_t Places::jam_age_s(Square square) const {
  const auto noted = jam_heard_.find(square);
  return now() - (noted != jam_heard_.end() ? noted->second : place_at(square).time.value_or(now()) - Spell::kStandsS);
}

// Those who read a seal add the timeline's doubt themselves, but know nothing of the senders' clocks.
int64_t Places::date_of_old_jam(Square square) const {
  const int64_t age_s = jam_age_s(square);
  const Stamp heard = now_ - std::chrono::seconds{age_s} - kJamRounding;
  return now() - doubted_s(age_s) + std::chrono::floor<std::chrono::seconds>(heard - timeline_.earliest(heard)).count();
}

Places::Times Places::times() const {
  Times times{newest_};
  for (const auto& [square, place] : places_) {
    const int64_t jam_s = jam_heard_.contains(square) ? doubted_s(jam_age_s(square)) : 0;
    const bool has_old_jam = jam_s > kOldJamS;
    if (!has_old_jam) times.jam_age_ms = std::max(times.jam_age_ms, jam_s * 1000);
    const bool has_time = place.time || has_old_jam;
    if (!has_time && place.usual < SquareFeed::kSeveralDrivers) continue;
    const int64_t time = std::min(place.time.value_or(now()), has_old_jam ? date_of_old_jam(square) : now());
    const int64_t lag_s = std::max<int64_t>(to_ms(newest_) / 1000 - time, 0);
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
  Memory memory{.jam_heard = jam_heard_, .senders_lead_ms = senders_lead_ms_};
  for (const auto& [square, census] : census_) memory.census[square.key] = census;
  for (const auto& [square, name, tick] : ticked_) memory.census[square.key].count_under_way(tick, name);
  for (const auto& [square, place] : places_) {
    if (place.settled != UsualDrivers{}) memory.usual[square] = place.settled;
  }
  return memory;
}

std::map<RegionId, Places::News> Places::news() const {
  std::map<RegionId, News> all;
  for (const auto& [square, census] : census_) {
    const std::vector<RegionId>& neighbours = place_at(square).neighbours;
    for (const RegionId neighbour : neighbours) {
      const uint64_t lot = mix64(mix64(to_ms(now_) + counter_) + neighbour.value);
      if (lot / kMostTold > UINT64_MAX / neighbours.size()) continue;
      all.try_emplace(neighbour, News{now_}).first->second.census[square.key] =
          news_in(census, first_recent_minute() * 60 / kTickS);
    }
  }
  return all;
}

}  // namespace kestrel::traffic
