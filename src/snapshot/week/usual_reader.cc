#include "snapshot/week/usual_reader.h"

#include "history/old/usual.h"
#include "snapshot/week/old_format.h"

namespace kestrel::snapshot {

Result<Usual> read_usual(const map::Map& map, RegionId region, const pb::Week& week, FeatureLevel level,
                         std::span<const history::Slot> slots, const BlobSource& blobs,
                         std::shared_ptr<const history::UsualRoads> known) {
  if (const Result<> fits = check_fits(map, region, week); !fits) return error_of(fits);
  const WeekRoads roads = known ? WeekRoads::kLeftOut : WeekRoads::kLoaded;
  history::DayParts parts;
  for (const history::Slot slot : slots)
    parts |= week.has_fit() ? history::UsualWeek::parts_for(map, slot) : history::old::Week::parts_for(map, slot);
  Usual usual{std::move(known)};

  if (week.has_fit()) {
    return load_usual(map, region, week.fit(), blobs, parts, roads).map([&](const history::UsualWeek& fit) {
      if (!usual.roads) usual.roads = std::make_shared<const history::UsualRoads>(fit.means(map, region));
      for (const history::Slot slot : slots) usual.beats.push_back(fit.beats(map, slot));
      return std::move(usual);
    });
  }
  return load_old_week(map, region, week, blobs, parts, roads).map([&](const history::old::Week& old) {
    if (!usual.roads) usual.roads = std::make_shared<const history::old::UsualTraffic>(map, region, old, level);
    const auto& traffic = static_cast<const history::old::UsualTraffic&>(*usual.roads);
    for (const history::Slot slot : slots) {
      const auto hour_in = [&](map::LocaleId locale) { return history::Hour::of(map, locale, slot); };
      usual.beats.push_back(traffic.beats(map, old, hour_in));
    }
    return std::move(usual);
  });
}

}  // namespace kestrel::snapshot
