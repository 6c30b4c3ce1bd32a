#include "ingest/history/week_tables.h"

#include <cmath>

#include "base/hash.h"
#include "history/old/prior.h"
#include "map/road_squares.h"
#include "snapshot/places.h"
#include "snapshot/week/old_format.h"
#include "snapshot/week/week_damage.h"

namespace kestrel::ingest {
namespace {

using history::Source;
using history::Table;
using About = snapshot::pb::WeekTable;

constexpr float kSlotsInWeek = 7 * history::kSlotsInDay;
// A table loses half its weight while the region hears so many half hours live.
constexpr float kHalfLife = 3 * kSlotsInWeek;
// A vendor's week is a mean of many, so what sets its days apart is no chance. No table counts for more.
constexpr float kVendorsWeeks = 12;
// A week that is learned live comes into use once its first half hour is about to come round again.
constexpr int64_t kUnusedForMs = int64_t{23} * 3'600'000;
// Any further files share a table, which has the name 0.
constexpr size_t kMostVendors = 8;

// A vendor's speeds are not the fleet's own, so they give way twice as fast.
float share_left(const About& table, uint32_t age) {
  return std::exp2(-static_cast<float>(table.origin() == About::VENDOR ? 2 * age : age) / kHalfLife);
}

bool is_file(const Source& source) { return !source.is_live(); }

uint64_t hash_of_files(const std::set<Source>& sources) {
  uint64_t sum = 0;
  for (const Source& source : sources) {
    uint64_t hash = mix64(source.slot);
    for (const uint32_t mark : source.marks) hash = mix64(hash + mark);
    if (is_file(source)) sum += hash;
  }
  return sum;
}

bool lists_overlap_of(const WeekTable& table, const Source& source) {
  for (auto one = table.sources.lower_bound({source.slot}); one != table.sources.end() && one->slot == source.slot;
       ++one) {
    if (one->overlaps(source) && !(table.about.is_broken() && is_file(*one))) return true;
  }
  return false;
}

// Files and priors fade only on the roads that the live feed has driven, as nothing takes their place elsewhere.
Table faded_beside(const WeekTable& table, std::span<const float> heard_live) {
  constexpr float kPassagesToDoubt = 4;
  Table sums = table.sums;
  const float left = share_left(table.about, table.about.age());
  if (table.origin() == About::LIVE_FEED) {
    sums.fade(left);
  } else if (left < 1) {
    sums.fade_flows(left);
    sums.scale_roads([&](uint32_t road, float) {
      const float doubt = 1 + heard_live[road] / kPassagesToDoubt;
      return std::max(left, 1 / (doubt * doubt));
    });
  }
  return sums;
}

// Motorbikes take only as much of the cars' week as their own falls short of it.
Table lent_to_motorbikes(const Table& lent, const Table& ridden, size_t segments) {
  constexpr float kPassagesToStandAlone = 256;
  Table taken = lent.shortfall_of(ridden, segments, 1);
  taken.roads = lent.roads;
  taken.scale_roads([own = ridden.passages(segments)](uint32_t road, float passages) {
    return 1 - own[road] / std::fmin(passages, kPassagesToStandAlone);
  });
  return taken;
}

}  // namespace

WeekTable WeekTable::of_files(std::set<Source> sources, Table sums) {
  WeekTable table{.sources = std::move(sources), .sums = std::move(sums)};
  const bool is_vendors = !table.sources.empty() && table.sources.begin()->slot == history::kVendorsSlot;
  table.about.set_origin(is_vendors ? About::VENDOR : About::PROBE_FILES);
  table.about.set_weeks(is_vendors ? kVendorsWeeks : static_cast<float>(table.sources.size()) / kSlotsInWeek);
  return table;
}

bool WeekTable::is_like(const WeekTable& other) const {
  return origin() == other.origin() && about.name() == other.about.name() &&
         about.is_broken() == other.about.is_broken();
}

bool WeekTable::overlaps(const WeekTable& other) const {
  return std::ranges::any_of(other.sources, [this](const Source& source) { return lists_overlap_of(*this, source); });
}

void WeekTable::add(WeekTable more) {
  const uint32_t age = std::min(about.age(), more.about.age());
  for (WeekTable* table : {this, &more}) {
    const float left = share_left(table->about, table->about.age() - age);
    table->sums.fade(left);
    table->about.set_weeks(left * table->about.weeks());
  }
  about.set_age(age);
  about.set_weeks(about.weeks() + more.about.weeks());
  about.set_used_from_unix_ms(std::min(about.used_from_unix_ms(), more.about.used_from_unix_ms()));
  if (const uint64_t unlisted = more.about.unlisted_files(); unlisted != 0 && unlisted != about.unlisted_files())
    about.set_unlisted_files(about.unlisted_files() == 0 ? unlisted : snapshot::kUnknownFiles);
  sources.merge(more.sources);
  sums.add(std::move(more.sums));
  is_changed = true;
}

const About& WeekTable::save(snapshot::Blobs& blobs) {
  if (!std::exchange(is_changed, false)) return about;
  snapshot::save_sources(sources, about, blobs);
  snapshot::save_sums(sums, about, blobs);
  if (about.unlisted_files() == 0) about.set_files(hash_of_files(sources));
  if (std::ranges::any_of(sources, &Source::is_live)) about.set_has_live_feed(true);
  return about;
}

Result<WeekTables> WeekTables::load(const map::Map& map, RegionId region, const snapshot::pb::Week& stored,
                                    const snapshot::BlobSource& blobs, Depth depth, const std::vector<bool>& is_apart) {
  if (const Result<> fits = snapshot::check_fits(map, region, stored); !fits) return error_of(fits);
  WeekTables week{map, region};
  week.half_hours_owed = stored.damage().half_hours_owed();
  if (snapshot::is_of_old_release(stored))
    return week.load_old(stored, blobs, depth, is_apart).map([&] { return std::move(week); });
  for (const About& about : stored.tables()) {
    const Result<std::vector<Source>> sources = snapshot::load_index(about.sources(), blobs).map(snapshot::sources_in);
    if (!sources) return error_of(sources);
    Result<Table> sums = depth == Depth::kSums ? snapshot::load_sums(map, region, about, blobs) : Table{};
    if (!sums) return error_of(sums);
    week.tables.push_back({about, {sources->begin(), sources->end()}, std::move(*sums), false});
  }
  return week;
}

Result<> WeekTables::load_old(const snapshot::pb::Week& stored, const snapshot::BlobSource& blobs, Depth depth,
                              const std::vector<bool>& is_apart) {
  const auto load_side = [&](const snapshot::pb::Week& side) {
    if (depth == Depth::kSums) return snapshot::load_old_week(map_, region_, side, blobs);
    return snapshot::load_old_week(map_, region_, side, blobs, {}, snapshot::WeekRoads::kLeftOut);
  };
  const Result<history::old::Week> whole = load_side(stored);
  if (!whole) return error_of(whole);
  WeekTable prior{.sums = history::old::prior_of(map_, region_, *whole, is_apart)};
  prior.about.set_used_from_unix_ms(stored.used_from_unix_ms());
  // Those releases remembered about four weeks.
  prior.about.set_weeks(std::min(static_cast<float>(whole->half_hours) / kSlotsInWeek, 4.F));
  // Motorbikes' own probes were kept beside their mix with the cars' week. That mix stands in until the next loan.
  if (row_of(map_.profile_of(region_)).has_say_beside_cars() && stored.has_probes() &&
      std::ranges::count(whole->sources, history::old::Week::kLoansSlot, &Source::slot) != 0) {
    const Result<history::old::Week> ridden = load_side(stored.probes());
    if (!ridden) return error_of(ridden);
    tables.push_back(prior);
    tables.back().about.set_origin(About::LOAN);
    prior.sums = history::old::prior_of(map_, region_, *ridden, is_apart);
  }
  prior.about.set_origin(About::PRIOR);
  prior.about.set_is_broken(stored.damage().lacks_files());
  prior.about.set_unlisted_files(stored.damage().unlisted_files());
  prior.sources.insert(whole->sources.begin(), whole->sources.end());
  prior.sources.insert(whole->awaited.begin(), whole->awaited.end());
  std::erase_if(prior.sources, [](const Source& source) { return source.slot < history::kVendorsSlot; });
  tables.push_back(std::move(prior));
  return {};
}

bool WeekTables::has_learned(const Source& source) const {
  return std::ranges::any_of(
      tables, [&](const WeekTable& table) { return !table.about.is_broken() && table.sources.contains(source); });
}

bool WeekTables::knows(const Source& source) const {
  return std::ranges::any_of(tables, [&](const WeekTable& table) { return lists_overlap_of(table, source); });
}

bool WeekTables::knows_any_of(const WeekTable& table) const {
  return std::ranges::any_of(table.sources, [this](const Source& source) { return knows(source); });
}

bool WeekTables::awaits(const Source& source) const {
  return !knows(source) &&
         std::ranges::any_of(tables, [&](const WeekTable& table) { return table.sources.contains(source); });
}

// The table that has a vendor's file already, or else one of its own while there is room.
uint32_t WeekTables::name_for(const WeekTable& file) const {
  if (file.origin() != About::VENDOR || file.sources.empty() || file.sources.begin()->is_live()) return 0;
  std::set<uint32_t> names;
  for (const WeekTable& table : tables) {
    if (table.origin() != About::VENDOR) continue;
    if (table.sources.contains(*file.sources.begin())) return table.about.name();
    names.insert(table.about.name());
  }
  return names.size() < kMostVendors ? file.sources.begin()->marks.front() : 0;
}

Table WeekTables::lacking(const WeekTable& repeated) const {
  // A road whose ends a new map has moved keeps a little less than all of its passages.
  constexpr float kEnough = 0.9F;
  // Earlier releases counted no more for a vendor's week.
  constexpr float kMostOfPrior = 32;
  const uint32_t name = name_for(repeated);
  Table had;
  std::vector<float> of_prior(segments());
  for (const WeekTable& table : tables) {
    if (table.about.is_broken()) continue;
    if (table.origin() == repeated.origin() && table.about.name() == name) had.add(table.sums);
    if (table.origin() == About::PRIOR &&
        std::ranges::any_of(repeated.sources, [&](const Source& source) { return table.sources.contains(source); }))
      of_prior = table.sums.passages(segments());
  }
  Table wanted = repeated.sums;
  wanted.scale_roads([&](uint32_t road, float passages) {
    return of_prior[road] > kEnough * std::min(passages, kMostOfPrior) ? 0.F : 1.F;
  });
  return wanted.shortfall_of(had, segments(), kEnough);
}

size_t WeekTables::sources_displaced_by(const WeekTable& lost) const {
  size_t count = 0;
  for (const WeekTable& table : tables) {
    if (!table.overlaps(lost)) continue;
    if (table.origin() != lost.origin()) return SIZE_MAX;
    count += std::ranges::count_if(table.sources, [&](const Source& one) { return !lost.sources.contains(one); });
  }
  return count;
}

// Nothing can teach the live feed's half hours again, so the side that has heard more of them is kept.
bool WeekTables::misses(const WeekTable& lost) const {
  const size_t news =
      std::ranges::count_if(lost.sources, [this](const Source& one) { return !knows(one) && !awaits(one); });
  return lost.origin() != About::LOAN && news > (lost.origin() == About::LIVE_FEED ? sources_displaced_by(lost) : 0);
}

void WeekTables::regain(WeekTable lost) {
  if (!misses(lost)) return;
  if (lost.origin() != About::LIVE_FEED && sources_displaced_by(lost) != 0) lost.about.set_is_broken(true);
  if (!lost.about.is_broken()) std::erase_if(tables, [&](const WeekTable& own) { return own.overlaps(lost); });
  // The week of the map before may lack these files too, so a roll-back must carry them.
  if (lost.origin() == About::PROBE_FILES || lost.origin() == About::VENDOR) lost.about.clear_is_inherited();
  add(std::move(lost));
}

void WeekTables::learn(const history::Lesson& lesson) {
  for (WeekTable& table : tables) {
    if (table.origin() != About::LOAN) table.about.set_age(table.about.age() + 1);
  }
  WeekTable heard{.sources = {lesson.source}, .sums = Table::of(map_, region_, lesson)};
  heard.about.set_weeks(1 / kSlotsInWeek);
  heard.about.set_used_from_unix_ms(lesson.source.slot * history::kSlotMs + kUnusedForMs);
  add(std::move(heard));
  half_hours_owed -= std::min(half_hours_owed, 1U);
}

void WeekTables::add(WeekTable table) {
  if (!table.about.is_inherited()) table.about.set_name(name_for(table));
  table.is_changed = true;
  const auto same = std::ranges::find_if(tables, [&](const WeekTable& own) {
    return own.is_like(table) && own.about.is_inherited() == table.about.is_inherited();
  });
  same == tables.end() ? tables.push_back(std::move(table)) : same->add(std::move(table));
}

// The map before knows these files too, so a roll-back must not carry them there again.
void WeekTables::top_up(WeekTable repeated) {
  repeated.sums = lacking(repeated);
  if (repeated.sums.empty()) return;
  repeated.about.set_name(name_for(repeated));
  repeated.about.set_is_inherited(true);
  repeated.about.clear_weeks();
  const auto has_source = [&](const WeekTable& table) { return table.sources.contains(*repeated.sources.begin()); };
  if (const auto first = std::ranges::find_if(tables, has_source); first != tables.end())
    repeated.about.set_age(first->about.age());
  repeated.sources.clear();
  add(std::move(repeated));
}

void WeekTables::set_loan(Weighed lent) {
  std::erase_if(tables, [](const WeekTable& table) { return table.origin() == About::LOAN; });
  if (lent.sums.empty()) return;
  tables.push_back({.sums = std::move(lent.sums)});
  tables.back().about.set_origin(About::LOAN);
  tables.back().about.set_weeks(lent.weeks);
}

bool WeekTables::is_mended(const WeekTable& broken) const {
  if (const uint64_t unlisted = broken.about.unlisted_files(); unlisted != 0) {
    uint64_t files = 0;
    std::set<Source> all;
    for (const WeekTable& table : tables) {
      if (table.about.is_broken()) continue;
      files += hash_of_files(table.sources);
      all.insert(table.sources.begin(), table.sources.end());
    }
    if (unlisted != files && unlisted != snapshot::old_hash_of_files(all)) return false;
  }
  return std::ranges::all_of(broken.sources, [this](const Source& one) { return one.is_live() || has_learned(one); });
}

void WeekTables::drop_broken(const std::function<bool(const WeekTable&)>& is_due) {
  for (size_t at = tables.size(); at-- > 0;) {
    WeekTable& table = tables[at];
    if (!table.about.is_broken() || !is_due(table)) continue;
    std::erase_if(table.sources, is_file);
    // A prior may also have days of the live feed, which nothing can replace.
    if (table.sources.size() < history::kSlotsInDay) {
      tables.erase(tables.begin() + static_cast<ptrdiff_t>(at));
      continue;
    }
    table.about.clear_is_broken();
    table.about.clear_unlisted_files();
    table.is_changed = true;
  }
}

void WeekTables::reset() {
  drop_broken([](const WeekTable&) { return true; });
  half_hours_owed = 0;
}

WeekTables::Weighed WeekTables::weigh() const {
  std::vector<float> heard_live(segments());
  for (const WeekTable& table : tables) {
    if (table.origin() != About::LIVE_FEED) continue;
    for (const history::RoadSum& sum : table.sums.roads) heard_live[sum.road] += sum.passages;
  }
  const auto loan = std::ranges::find(tables, About::LOAN, &WeekTable::origin);
  // Taxis' probes and the vendors' files are among the cars' too, so they count only where the cars have nothing.
  const bool has_own_say = row_of(map_.profile_of(region_)).has_say_beside_cars();
  Weighed all;
  Table shared_with_cars;
  for (const WeekTable& table : tables) {
    if (table.origin() == About::LOAN) continue;
    const bool yields = loan != tables.end() && (!has_own_say || table.origin() == About::VENDOR);
    (yields ? shared_with_cars : all.sums).add(faded_beside(table, heard_live));
    if (!yields) all.weeks += table.about.weeks() * share_left(table.about, table.about.age());
  }
  if (loan != tables.end()) {
    all.sums.add(lent_to_motorbikes(loan->sums, all.sums, segments()));
    all.sums.add(shared_with_cars.shortfall_of(all.sums, segments(), 0));
    all.weeks = std::max(all.weeks, loan->about.weeks());
  }
  all.weeks = std::min(all.weeks, kVendorsWeeks);
  return all;
}

void WeekTables::fold_tables(const history::UsualWeek& usual, history::ChangeWatch* watch) {
  const auto vendors = static_cast<size_t>(std::ranges::count(tables, About::VENDOR, &WeekTable::origin));
  for (WeekTable& table : tables) {
    const size_t most = history::most_timed_sums(segments()) / (table.origin() == About::VENDOR ? vendors : 1);
    if (history::fold(map_, region_, usual, most, table.sums, table.origin() == About::LIVE_FEED ? watch : nullptr))
      table.is_changed = true;
  }
}

void WeekTables::save(const std::vector<bool>& is_apart, snapshot::pb::Week& stored, snapshot::Blobs& blobs,
                      history::ChangeWatch* watch) {
  drop_broken([this](const WeekTable& table) { return is_mended(table); });
  for (WeekTable& table : tables) {
    if (is_apart.empty()) break;
    for (history::RoadSum& sum : table.sums.roads) sum.is_apart = is_apart[sum.road] ? 1 : 0;
  }
  snapshot::pb::Week next;
  next.set_generation(stored.generation() + 1);
  next.set_map(map_.id());
  next.set_losses(stored.losses());
  next.set_borrows_damage(stored.borrows_damage());
  next.set_loan(stored.loan());
  *next.mutable_offers() = stored.offers();
  if (const Weighed all = weigh(); !all.sums.empty()) {
    const history::UsualWeek usual = history::fit_week(map_, region_, all.sums, all.weeks);
    snapshot::save_usual(usual, *next.mutable_fit(), blobs);
    fold_tables(usual, watch);
    std::set<Square> squares;
    history::for_each_road(all.sums.roads, [&](std::span<const history::RoadSum> sums) {
      map::add_squares_of(map_, map_.region(region_).segments[sums.front().road], squares);
    });
    snapshot::set_squares(squares, *next.mutable_square_steps());
  }
  next.set_used_from_unix_ms(INT64_MAX);
  for (WeekTable& table : tables) {
    *next.add_tables() = table.save(blobs);
    if (table.about.is_broken()) next.mutable_damage()->set_lacks_files(true);
    if (!table.sums.empty())
      next.set_used_from_unix_ms(std::min(next.used_from_unix_ms(), table.about.used_from_unix_ms()));
  }
  if (half_hours_owed != 0) next.mutable_damage()->set_half_hours_owed(half_hours_owed);
  stored = std::move(next);
}

}  // namespace kestrel::ingest
