// The owner of a map's only region, with a store of its own.
#pragma once

#include "history/weeks.h"

namespace kestrel::history::one_owner {

namespace pb = snapshot::pb;

constexpr RegionId kRegion{0};
constexpr Slot kMonday = 1'799'020'800'000 / kSlotMs;

class Owner {
 public:
  explicit Owner(map::Map map, pb::Week first = {}, snapshot::Blobs blobs = {})
      : week(std::move(first)), store(std::move(blobs)), map_(std::move(map)) {}

  void seal(const std::vector<Lesson>& lessons, const Files* files = nullptr, FeatureLevel level = 3) {
    pb::SealRequest request;
    request.set_level(level);
    *request.mutable_previous()->mutable_week() = week;
    if (files != nullptr) *request.add_offered_weeks() = files->offer(store, week);
    week = seal_week(keeper_, request, lessons, 0, store).week;
  }
  std::vector<Going> usual(Slot slot) const { return usual_in(map_, kRegion, week, kMonday + slot, store); }

  pb::Week week;
  snapshot::Blobs store;

 private:
  map::Map map_;
  ingest::WeekKeeper keeper_{map_, kRegion};
};

}  // namespace kestrel::history::one_owner
