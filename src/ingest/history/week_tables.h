// All that a region has learned of its week: a table for the live feed, one for files of probes, one for each vendor's
// file, and perhaps an earlier release's week and the cars'. They are weighed against each other only on the way into
// the fit, and never stored blended. Each lists what it was learned from, so nothing counts twice.
#pragma once

#include <deque>
#include <set>

#include "history/fit.h"
#include "snapshot/week/week_format.h"

namespace kestrel::ingest {

struct WeekTable {
  using Origin = snapshot::pb::WeekTable::Origin;

  // What one command has learned from files of probes, or from a vendor's file.
  static WeekTable of_files(std::set<history::Source> sources, history::Table sums);

  Origin origin() const { return about.origin(); }
  // Whether the two would be one table, if both were learned on the same map.
  bool is_like(const WeekTable& other) const;
  // Whether it has learned from any of the other's probes.
  bool overlaps(const WeekTable& other) const;
  // Adds a table of the same region. The older of the two first fades to the other's age.
  void add(WeekTable more);
  // Adds the blobs, and returns `about` with their names.
  const snapshot::pb::WeekTable& save(snapshot::Blobs& blobs);

  snapshot::pb::WeekTable about;
  std::set<history::Source> sources;
  history::Table sums;
  // Whether the blobs that `about` names are out of date.
  bool is_changed = true;
};

// Works in the caller's TBB arena.
class WeekTables {
 public:
  enum class Depth : uint8_t { kSources, kSums };
  // This is what the fit reads.
  struct Weighed {
    history::Table sums;
    float weeks = 0;
  };

  WeekTables(map::Map map, RegionId region) : map_(std::move(map)), region_(region) {}
  // An earlier release's week becomes a prior. `is_apart` is as in history::Flow::of, for each segment or for none.
  static Result<WeekTables> load(const map::Map& map, RegionId region, const snapshot::pb::Week& stored,
                                 const snapshot::BlobSource& blobs, Depth depth = Depth::kSums,
                                 const std::vector<bool>& is_apart = {});

  // Whether it has learned from that very source, and whether from any of its probes. A broken table's files do not
  // count, and are awaited instead.
  bool has_learned(const history::Source& source) const;
  bool knows(const history::Source& source) const;
  bool knows_any_of(const WeekTable& table) const;
  bool awaits(const history::Source& source) const;
  // The sums of files that it knows, on the roads that have come since with a new map.
  history::Table lacking(const WeekTable& repeated) const;

  // Whether a table from the lost side of a fork has something to give it.
  bool misses(const WeekTable& lost) const;
  // Takes such a table in place of those that it has grown from. If both sides have added files to one table, their
  // sums cannot be parted. The lost one is then used as a broken table, until its files are imported again.
  void regain(WeekTable lost);

  // These need sources that it does not know.
  void learn(const history::Lesson& lesson);
  void add(WeekTable table);
  // Adds what is `lacking`.
  void top_up(WeekTable repeated);
  // The loan replaces any earlier one.
  void set_loan(Weighed lent);
  // Ends all damage. What the broken tables' files taught is dropped.
  void reset();

  Weighed weigh() const;
  // Fits the usual speeds, and stores them in `stored` with the tables that have changed. Needs Depth::kSums.
  // `watch` follows the live feed.
  void save(const std::vector<bool>& is_apart, snapshot::pb::Week& stored, snapshot::Blobs& blobs,
            history::ChangeWatch* watch = nullptr);

  std::deque<WeekTable> tables;
  // The half hours of the live feed that must come before a loss is made up.
  uint32_t half_hours_owed = 0;

 private:
  Result<> load_old(const snapshot::pb::Week& stored, const snapshot::BlobSource& blobs, Depth depth,
                    const std::vector<bool>& is_apart);
  // Drops the broken tables that `is_due`.
  void drop_broken(const std::function<bool(const WeekTable&)>& is_due);
  // Counts the sources that it would lose if that table took the place of those which it overlaps.
  size_t sources_displaced_by(const WeekTable& lost) const;
  bool is_mended(const WeekTable& broken) const;
  uint32_t name_for(const WeekTable& file) const;
  void fold_tables(const history::UsualWeek& usual, history::ChangeWatch* watch);
  size_t segments() const { return map_.region(region_).segments.size(); }

  map::Map map_;
  RegionId region_;
};

}  // namespace kestrel::ingest
