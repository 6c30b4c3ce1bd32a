#include "ingest/history/week_heir.h"

#include <spdlog/spdlog.h>

#include "history/carry_week.h"
#include "snapshot/week/old_format.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

// One table of the heir, while those of the regions that it overlaps are added.
struct Bequest {
  // Its sums are still in the carrier.
  WeekTable table;
  history::Carrier carrier;
};

// Joins each inherited table with the one that was learned after it.
void inherit_all(WeekTables& week) {
  for (WeekTable& table : std::exchange(week.tables, {})) {
    table.about.set_is_inherited(true);
    week.add(std::move(table));
  }
}

// A vendor's file gives local hours, whatever the clock. Probes were heard at moments.
bool keeps_moments(const WeekTable& table) {
  return table.sources.empty() ? table.origin() != pb::WeekTable::VENDOR : table.sources.rbegin()->slot >= 0;
}

class Heir {
 public:
  Heir(const pb::SealRequest& request, const map::Map& map, RegionId region)
      : request_(request), map_(map), region_(region), week_(map, region) {}

  void take(const map::Map& from, RegionId source, WeekTables known) {
    inherit_all(known);
    std::optional<bool> shares;
    const auto shares_a_road = [&] {
      return shares ? *shares : shares.emplace(history::shares_a_road(from, source, map_, region_));
    };
    if (known.half_hours_owed > week_.half_hours_owed && shares_a_road()) week_.half_hours_owed = known.half_hours_owed;
    const auto find = [&](SegmentId id) { return history::find_same_roads(from, id, map_, region_); };
    for (WeekTable& table : known.tables) {
      const history::Table sums = std::exchange(table.sums, {});
      const std::optional clocks_at =
          keeps_moments(table) ? std::optional{history::slot_at(request_.unix_ms())} : std::nullopt;
      const auto like = std::ranges::find_if(bequests_, [&](const Bequest& one) { return one.table.is_like(table); });
      Bequest fresh{table, {map_, region_}};
      const bool has_roads = (like == bequests_.end() ? fresh : *like).carrier.add(from, source, sums, find, clocks_at);
      // A broken table may have lost just the roads that come here.
      if (!has_roads && !(table.about.is_broken() && shares_a_road())) continue;
      like == bequests_.end() ? bequests_.push_back(std::move(fresh)) : join(std::move(table), like->table);
    }
  }

  WeekTables finish() && {
    for (Bequest& bequest : bequests_) {
      bequest.table.sums = std::move(bequest.carrier).finish();
      // One region's files say nothing of the roads that another has lost.
      if (std::ranges::any_of(bequest.table.sources, [this](const auto& one) { return is_awaited(one); }))
        bequest.table.about.set_is_broken(true);
    }
    for (Bequest& bequest : bequests_) week_.add(std::move(bequest.table));
    return std::move(week_);
  }

 private:
  // Two regions have learned side by side, so their weeks do not add up.
  static void join(WeekTable more, WeekTable& table) {
    const float weeks = std::max(table.about.weeks(), more.about.weeks());
    table.add(std::move(more));
    table.about.set_weeks(weeks);
  }

  bool is_awaited(const history::Source& source) const {
    return !source.is_live() && std::ranges::any_of(bequests_, [&](const Bequest& one) {
      return one.table.about.is_broken() &&
             (one.table.about.unlisted_files() != 0 || one.table.sources.contains(source));
    });
  }

  const pb::SealRequest& request_;
  const map::Map& map_;
  RegionId region_;
  std::vector<Bequest> bequests_;
  WeekTables week_;
};

// Whether the former week has learned from some of the table's files on some of its roads. The files alone do not show
// that, as a region which was cut from this one learns them anew if they had none of its roads before.
bool repeats_files(const WeekTable& carried, const WeekTables& former, size_t segments) {
  const std::vector<float> passages = carried.sums.passages(segments);
  const auto is_driven = [&](const history::RoadSum& sum) { return passages[sum.road] > 0; };
  return std::ranges::any_of(former.tables, [&](const WeekTable& own) {
    return own.overlaps(carried) && std::ranges::any_of(own.sums.roads, is_driven);
  });
}

// Adds what was learned on the other map to the week that the region had before.
WeekTables rolled_back(WeekTables former, WeekTables learned) {
  uint32_t half_hours = 0;
  for (const WeekTable& table : learned.tables)
    half_hours += table.origin() == pb::WeekTable::LIVE_FEED ? table.sources.size() : 0;
  for (WeekTable& table : former.tables) table.about.set_age(table.about.age() + half_hours);
  inherit_all(former);
  for (WeekTable& table : learned.tables) former.add(std::move(table));
  former.half_hours_owed = std::max(former.half_hours_owed, learned.half_hours_owed);
  return former;
}

// An earlier release did not keep apart what it learned after the switch, so its former week only fills the gaps.
void fill_gaps(WeekTables former, size_t segments, WeekTables& week) {
  const history::Table known = week.weigh().sums;
  inherit_all(former);
  for (WeekTable& table : former.tables) {
    table.sums = table.sums.shortfall_of(known, segments, 0);
    table.about.clear_weeks();
    if (!table.sums.empty()) week.add(std::move(table));
  }
}

}  // namespace

Result<WeekTables> inherit_tables(const pb::SealRequest& request, const map::Library& maps, const map::Map& map,
                                  RegionId region, const snapshot::BlobSource& blobs) {
  const auto load = [&](const map::Map& from, RegionId source, const pb::Week& stored) -> Result<WeekTables> {
    Result<WeekTables> week = WeekTables::load(from, source, stored, blobs);
    if (week) return week;
    if (!request.may_leave_weeks())
      return error(Code::kDataLoss, "{}; to go on without it, repeat the command with --force", week.error().message);
    spdlog::error("region {} leaves a week behind, as ordered: {}", region, week.error().message);
    return WeekTables{from, source};
  };
  Result<WeekTables> former = load(map, region, request.former_week());
  if (!former) return former;
  const bool is_roll_back = !former->tables.empty() && !snapshot::is_of_old_release(request.former_week());

  Heir heir{request, map, region};
  for (const auto& source : request.inheritance().sources()) {
    const Result<map::Map> from = maps.find(request.inheritance().map());
    if (!from) return error_of(from);
    Result<WeekTables> known = load(*from, RegionId{source.region()}, source.week());
    if (!known) return known;
    std::erase_if(known->tables, [&](const WeekTable& table) {
      return is_roll_back && (table.about.is_inherited() || table.origin() == pb::WeekTable::LOAN);
    });
    for (WeekTable& table : known->tables) {
      if (!is_roll_back || table.origin() == pb::WeekTable::LIVE_FEED || !former->knows_any_of(table)) continue;
      WeekTables one{*from, RegionId{source.region()}};
      one.tables.push_back(table);
      Heir trial{request, map, region};
      trial.take(*from, RegionId{source.region()}, std::move(one));
      // Such files were imported again after a loss on the other map. The table is dropped if it has no others.
      for (const WeekTables carried = std::move(trial).finish(); const WeekTable& there : carried.tables) {
        if (repeats_files(there, *former, map.region(region).segments.size())) table.about.set_is_broken(true);
      }
    }
    heir.take(*from, RegionId{source.region()}, std::move(*known));
  }
  WeekTables week = std::move(heir).finish();
  if (is_roll_back) return rolled_back(std::move(*former), std::move(week));
  if (!former->tables.empty()) fill_gaps(std::move(*former), map.region(region).segments.size(), week);
  return week;
}

}  // namespace kestrel::ingest
