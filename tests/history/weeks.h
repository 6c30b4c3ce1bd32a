// Makes and reads weeks as commands, owners and answers do.
#pragma once

#include "base/hash.h"
#include "ingest/history/week_keeper.h"
#include "ingest/history/week_offer.h"
#include "snapshot/week/usual_reader.h"

namespace kestrel::history {

constexpr Slot kSlotsInWeek = Slot{7} * kSlotsInDay;

// What one command learns of a region.
struct Files {
  void learn(const map::Map& map, RegionId region, const Lesson& lesson) {
    sources.insert(lesson.source);
    sums.add(Table::of(map, region, lesson));
  }
  void drive(const map::Map& map, RegionId region, const Lesson::Road& road, Hour hour) {
    sums.add({{RoadSum::of(map.segment(map.region(region).segments[road.index]), road, hour.number())}});
  }
  snapshot::pb::Week offer(snapshot::Blobs& store, const snapshot::pb::Week& known = {}, bool is_repeat = false) const {
    return ingest::offer_of(ingest::WeekTable::of_files(sources, sums), is_repeat, known, store);
  }

  std::set<Source> sources;
  Table sums;
};

// One seal, with a store that has lost whatever it lacks.
inline ingest::WeekKeeper::Update seal_week(ingest::WeekKeeper& keeper, const snapshot::pb::SealRequest& request,
                                            const std::vector<Lesson>& lessons, int64_t unix_ms,
                                            snapshot::Blobs& store) {
  for (const store::BlobHash hash : keeper.wanted(request))
    store.contains(hash) ? keeper.supply(hash, *store[hash]) : keeper.note_lost(hash);
  ingest::WeekKeeper::Update update = keeper.update(request, lessons, unix_ms);
  for (const std::string& blob : update.new_blobs) store[hash64(blob)] = std::make_shared<const std::string>(blob);
  return update;
}

inline std::vector<Going> usual_in(const map::Map& map, RegionId region, const snapshot::pb::Week& week, Slot slot,
                                   const snapshot::Blobs& store) {
  const snapshot::Usual usual =
      value_or_fail(snapshot::read_usual(map, region, week, kOwnFeatureLevel, {&slot, 1}, snapshot::source_of(store)));
  return usual.roads->at(map, region, usual.beats.front());
}

}  // namespace kestrel::history
