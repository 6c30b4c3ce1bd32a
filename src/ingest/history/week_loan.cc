#include "ingest/history/week_loan.h"

#include "base/hash.h"
#include "history/carry_week.h"

namespace kestrel::ingest {
namespace {

using history::kLoansSlot;
using history::Week;
using Twin = traffic::BorrowedSpeeds::Twin;

// Adds to `lent` what one of the cars' regions knows of the region's roads, and of their patches.
void carry_over(const map::Map& map, RegionId lender, const Week& known, RegionId region, std::span<const Twin> twins,
                Week& lent) {
  const IdRange<SegmentId> cars = map.region(lender).segments;
  const IdRange<SegmentId> own = map.region(region).segments;
  Week more;
  for (const Twin& twin : twins) {
    if (!cars.contains(twin.car)) continue;
    const history::RoadMean road = known.roads[cars.index_of(twin.car)];
    if (road.passages_64ths == 0) continue;
    more.roads.resize(own.size());
    more.roads[twin.index].add({road.going().pace, twin.has_same_head ? road.going().wait_s / twin.share : 0},
                               road.passages() * twin.share);
  }
  history::copy_hours(map, lender, known, region, more);
  history::join_week(map, region, more, lent);
}

}  // namespace

void WeekLoan::add(RegionId lender, const snapshot::pb::Seal& seal) {
  if (snapshot::is_in_use(seal.week(), seal.made_unix_ms())) weeks_[lender] = seal.week();
  is_damaged_ |= seal.week().has_damage();
}

std::vector<store::BlobHash> WeekLoan::blobs() const {
  std::vector<store::BlobHash> all;
  for (const auto& [lender, week] : weeks_) std::ranges::copy(snapshot::blobs_of(week), std::back_inserter(all));
  return all;
}

history::Source WeekLoan::source() const {
  uint64_t mark = is_damaged_ ? 1 : 0;
  for (const store::BlobHash blob : blobs()) mark = mix64(mark + blob);
  return {kLoansSlot, {static_cast<uint32_t>(mark)}};
}

Result<bool> WeekLoan::pay_into(Week& week, Week ridden, const map::Map& map, RegionId region,
                                std::span<const Twin> twins, const snapshot::BlobSource& blobs) const {
  Week lent;
  for (const auto& [lender, stored] : weeks_) {
    const Result<Week> known = snapshot::load_week(map, lender, stored, blobs);
    if (!known) return error_of(known);
    carry_over(map, lender, *known, region, twins, lent);
    lent.rest_on(known->half_hours());
  }
  week.forget(kLoansSlot);
  history::take_week(map, region, lent, Week::Taking::kShortfall, ridden);
  history::take_week(map, region, std::move(ridden), Week::Taking::kAll, week);
  week.note(std::array{source()});
  return !lent.roads.empty();
}

Week WeekLoan::taken_out_of(const Week& week, Week ridden, const map::Map& map, RegionId region,
                            std::span<const Twin> twins) {
  Week own;
  own.roads = week.roads;
  own.roads.resize(map.region(region).segments.size());
  for (const Twin& twin : twins) own.roads[twin.index] = {};
  history::copy_hours(map, region, week, region, own);
  history::take_week(map, region, std::move(ridden), Week::Taking::kAll, own);
  own.note(week.sources());
  make_due(own);
  return own;
}

}  // namespace kestrel::ingest
