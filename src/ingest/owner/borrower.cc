#include "ingest/owner/borrower.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/timers.h"
#include "ingest/owner/evidence_format.h"
#include "map/road_squares.h"
#include "snapshot/vendor_cover.h"

namespace kestrel::ingest {
namespace {

// Evidence does not fade where its feed is away. So a side that is this much older gives way to the other.
constexpr int64_t kMostLagMs = to_ms(timers::kStarvedAfter);
constexpr double kSameSpeedRatio = 1.25;

struct DatedPlace {
  SquareFeed place;
  // 0 if it is not known.
  int64_t stamp_ms = 0;
  // Even if it is from an earlier run, and so may be older by any time.
  int64_t claimed_ms = 0;
};

int64_t made_ms(const snapshot::pb::Seal& seal) { return to_ms(snapshot::made_at(seal)); }

using DatedPlaces = std::map<Square, DatedPlace>;

// Of two entries for one square, an old jam prevails, and else the newer. It is as busy as the busier.
void add(const DatedPlace& one, DatedPlaces& all) {
  DatedPlace& kept = all.try_emplace(one.place.square, one).first->second;
  const auto rank = [](const DatedPlace& of) {
    return std::pair{of.place.has_old_jam, of.place.has_old_jam ? -of.stamp_ms : of.stamp_ms};
  };
  const SquareFeed busier = std::ranges::max(kept.place, one.place, {}, &SquareFeed::usual_drivers);
  if (rank(one) > rank(kept)) kept = one;
  kept.place.usual_drivers = busier.usual_drivers;
  kept.place.minutes = busier.minutes;
}

void add_places_of(const snapshot::pb::Seal& seal, bool is_undated, DatedPlaces& all) {
  for (const SquareFeed& place : snapshot::places_of(seal)) {
    const int64_t claimed_ms = seal.fixes_stamp_ms() - place.lag_ms;
    add({place, is_undated || place.undated ? 0 : claimed_ms, claimed_ms}, all);
  }
}

void set_places(const DatedPlaces& all, int64_t jam_age_ms, snapshot::pb::Seal& seal) {
  int64_t newest_ms = 0;
  for (const auto& [square, one] : all) newest_ms = std::max(newest_ms, std::min(one.stamp_ms, made_ms(seal)));
  std::vector<SquareFeed> places;
  for (const auto& [square, one] : all) {
    SquareFeed& place = places.emplace_back(one.place);
    place.undated = one.stamp_ms == 0;
    place.lag_ms = place.undated ? 0 : std::max<int64_t>(newest_ms - one.stamp_ms, 0);
  }
  seal.set_fixes_stamp_ms(newest_ms);
  snapshot::set_places(places, seal);
  seal.mutable_places()->set_jam_age_ms(std::min<int64_t>(jam_age_ms, UINT32_MAX));
}

// See SetSpeed::is_lent.
void apply_lent_files(std::vector<std::span<const snapshot::SetSpeed>> files, IdRange<SegmentId> segments,
                      snapshot::Measured& lent) {
  std::erase_if(files, [](const auto& speeds) { return speeds.empty() || !speeds.front().is_lent; });
  if (files.empty()) return;
  const snapshot::Measured measured = lent;
  for (const std::span<const snapshot::SetSpeed> file : files) {
    for (const snapshot::SetSpeed& set : snapshot::speeds_within(file, segments)) {
      // Such a file lists its closures for each profile. Here a closed speed is one that is not known.
      if (set.speed.is_closed()) continue;
      const uint32_t index = segments.index_of(set.segment);
      lent.speeds[index] = set.speed;
      lent.evidence[index] = measured.evidence[index];
      snapshot::apply_override({&set, 1}, segments, measured, lent);
      if (lent.speeds[index] == set.speed) lent.evidence[index] = 0;
    }
  }
}

std::vector<bool> covered_by(const std::vector<OverrideSpeeds>& files, IdRange<SegmentId> segments) {
  std::vector<bool> covered(segments.size());
  for (const OverrideSpeeds& file : files) {
    auto row = std::ranges::lower_bound(*file, segments.first, {}, &snapshot::SetSpeed::segment);
    for (; row != file->end() && segments.contains(row->segment); ++row)
      covered[segments.index_of(row->segment)] = true;
  }
  return covered;
}

}  // namespace

std::vector<store::BlobHash> Borrower::lacking(const snapshot::pb::Lender& lender) {
  const snapshot::pb::Seal& seal = lender.seal();
  std::vector<store::BlobHash> blobs = loans_[RegionId{lender.region()}].speeds.lacking(snapshot::speed_blobs(seal));
  if (seal.measured() != 0) blobs.push_back(seal.measured());
  return blobs;
}

void Borrower::prepare() {
  twins_.emplace(map_, region_);
  for (const auto& [square, regions] : map_.of(region_).region_grid().by_square()) {
    if (std::ranges::count(regions, region_) != 0) own_squares_.insert(square);
  }
  for (const auto& [square, regions] : map_.of(Profile::kCar).region_grid().by_square()) {
    if (own_squares_.contains(square)) shared_squares_.insert(square);
  }
}

std::span<const traffic::BorrowedSpeeds::Twin> Borrower::twins() {
  if (!twins_) prepare();
  return twins_->twins();
}

Result<> Borrower::take(const Delivery& delivery) {
  const RegionId region{delivery.lender.region()};
  Loan& loan = loans_[region];
  const size_t of_speeds = delivery.blobs.size() - (delivery.lender.seal().measured() != 0 ? 1 : 0);
  for (const std::string& blob : std::span{delivery.blobs}.first(of_speeds)) {
    if (Result<> added = loan.speeds.add(map_, region, blob); !added) return added;
  }
  return measured_in(delivery, loan.speeds.values()).map([&](snapshot::Measured measured) {
    loan.lender = delivery.lender;
    // Nothing shows how long ago a seal of an earlier run was made, so its vendors' dates say no more than its places'.
    if (loan.lender.undated()) loan.lender.mutable_seal()->clear_vendors();
    loan.measured = std::move(measured);
    loan.vendors = vendors_among(delivery.overrides);
    loan.lent_files = delivery.overrides;
    std::erase_if(loan.lent_files, [](const OverrideSpeeds& file) { return file->empty() || !file->front().is_lent; });
  });
}

Result<snapshot::Measured> Borrower::measured_in(const Delivery& delivery, const snapshot::RegionSpeeds& sealed) const {
  const IdRange<SegmentId> segments = map_.region(RegionId{delivery.lender.region()}).segments;
  std::vector<std::span<const snapshot::SetSpeed>> overrides;
  overrides.reserve(delivery.overrides.size());
  for (const OverrideSpeeds& speeds : delivery.overrides) overrides.emplace_back(*speeds);
  Result<snapshot::Measured> measured = delivery.lender.seal().measured() != 0
                                            ? snapshot::decode_measured(delivery.blobs.back(), sealed)
                                            : snapshot::infer_measured(sealed, segments, overrides);
  if (measured) apply_lent_files(std::move(overrides), segments, *measured);
  return measured;
}

Borrower::Lags Borrower::merge_places(snapshot::pb::Seal& seal) const {
  DatedPlaces all;
  DatedPlaces of_cars;
  add_places_of(seal, false, all);
  int64_t jam_age_ms = seal.places().jam_age_ms();
  for (const auto& [region, loan] : loans_) {
    const snapshot::pb::Seal& lent = loan.lender.seal();
    add_places_of(lent, loan.lender.undated(), of_cars);
    if (lent.places().jam_age_ms() > 0)
      jam_age_ms = std::max(jam_age_ms, lent.places().jam_age_ms() + made_ms(seal) - made_ms(lent));
  }
  for (const auto& [square, own] : all) of_cars.try_emplace(square, DatedPlace{{square}});
  Lags lags;
  for (auto& [square, cars] : of_cars) {
    if (!own_squares_.contains(square)) continue;
    DatedPlace& own = all.try_emplace(square, DatedPlace{{square}}).first->second;
    if (std::abs(own.stamp_ms - cars.stamp_ms) > kMostLagMs) {
      DatedPlace& older = own.stamp_ms < cars.stamp_ms ? own : cars;
      Lag& lag = lags[square] = {&older == &own ? traffic::Lagging::kOwn : traffic::Lagging::kCars};
      lag.has_old_speeds = made_ms(seal) - older.claimed_ms > to_ms(timers::kOldestUnmarked);
      lag.has_undated_speeds = older.stamp_ms == 0 && !lag.has_old_speeds;
      // Vehicles that stand date no place, so their jam may be much newer than that.
      if (lag.has_old_speeds) lag.has_old_jams = std::exchange(older.place.has_old_jam, false);
    }
    add(cars, all);
  }
  set_places(all, jam_age_ms, seal);
  return lags;
}

void Borrower::undate_places(const Lags& lags, snapshot::pb::Seal& seal) {
  if (std::ranges::none_of(lags | std::views::values, &Lag::has_undated_speeds)) return;
  DatedPlaces all;
  add_places_of(seal, false, all);
  for (const auto& [square, lag] : lags) {
    if (lag.has_undated_speeds) all.at(square).stamp_ms = 0;
  }
  set_places(all, seal.places().jam_age_ms(), seal);
}

// The region's own speeds of unknown age would degrade their place. They are left out where the cars' are much the
// same.
Borrower::Lags Borrower::without_needless_speeds(const Lags& lags, const traffic::Estimate& own) const {
  Lags fewer = lags;
  for (auto& [square, lag] : fewer) {
    if (lag.side == traffic::Lagging::kOwn && lag.has_undated_speeds)
      lag = {.side = lag.side, .has_old_speeds = true, .has_old_jams = true};
  }
  if (fewer == lags) return fewer;
  traffic::Estimate with{.speeds = own.speeds, .evidence = own.evidence, .waits = own.waits};
  traffic::Estimate without = with;
  mix(lags, with);
  mix(fewer, without);
  const IdRange<SegmentId> segments = map_.region(region_).segments;
  std::set<Square> differing;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    const double ratio = with.speeds[index].kmh() / without.speeds[index].kmh();
    if (std::max(ratio, 1 / ratio) > kSameSpeedRatio) map::add_squares_of(map_, segments[index], differing);
  }
  for (auto& [square, lag] : fewer) {
    if (differing.contains(square)) lag = lags.at(square);
  }
  return fewer;
}

uint32_t Borrower::loan_lag_ms(const snapshot::pb::Seal& seal) const {
  const auto complete_stamp_ms = [](const snapshot::pb::Seal& of) {
    return of.complete_stamp_ms() != 0 ? of.complete_stamp_ms() : made_ms(of);
  };
  int64_t lag_ms = 0;
  for (const auto& [region, loan] : loans_)
    lag_ms = std::max(lag_ms, complete_stamp_ms(seal) - complete_stamp_ms(loan.lender.seal()));
  return std::min<int64_t>(lag_ms, UINT32_MAX);
}

void Borrower::merge_vendors(Draft& draft) const {
  std::vector<const snapshot::pb::Seal*> lenders;
  lenders.reserve(loans_.size());
  for (const auto& [region, loan] : loans_) lenders.push_back(&loan.lender.seal());
  const auto is_shared = [this](Square square) { return shared_squares_.contains(square); };
  snapshot::borrow_vendors(lenders, is_shared, draft.needs_no_loan, draft.seal);
}

Borrower::Lag Borrower::lag_at(const Lags& lags, SegmentId id) const {
  const auto found = lags.find(Square::at(map_.junction(map_.segment(id).tail)));
  return found == lags.end() ? Lag{} : found->second;
}

void Borrower::drop_old_evidence(const Lags& lags, traffic::Estimate& estimate) const {
  const IdRange<SegmentId> segments = map_.region(region_).segments;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    uint8_t& evidence = estimate.evidence[index];
    if (evidence == 0 || !lag_at(lags, segments[index]).outdates(traffic::Lagging::kOwn, evidence)) continue;
    if (std::exchange(evidence, 0) == traffic::kJamEvidence)
      estimate.speeds[index] = map_.segment(segments[index]).free_flow;
  }
}

traffic::CarSpeed Borrower::speed_of(SegmentId car, const Lags& lags) const {
  for (const auto& [region, loan] : loans_) {
    const uint32_t index = map_.region(region).segments.index_of(car);
    const auto& [speeds, waits, evidence] = loan.measured;
    if (index < speeds.size() && !lag_at(lags, car).outdates(traffic::Lagging::kCars, evidence[index]))
      return {speeds[index], waits[index], evidence[index]};
  }
  return {};
}

std::vector<traffic::Lent> Borrower::mix(const Lags& lags, traffic::Estimate& estimate) const {
  drop_old_evidence(lags, estimate);
  return twins_->apply({.of_cars = [&](SegmentId car) { return speed_of(car, lags); },
                        .lagging = [&](SegmentId own) { return lag_at(lags, own).side; }},
                       estimate);
}

std::vector<uint32_t> Borrower::awaiting(const std::vector<OverrideSpeeds>& vendors,
                                         const traffic::Estimate& own) const {
  std::vector<uint32_t> indexes;
  for (const auto& [region, loan] : loans_) {
    if (vendors.empty() || vendors == loan.vendors) continue;
    const IdRange<SegmentId> cars = map_.region(region).segments;
    const std::vector<bool> is_given = covered_by(vendors, cars);
    const std::vector<bool> was_given = covered_by(loan.vendors, cars);
    const std::vector<bool> is_outranked = covered_by(loan.lent_files, cars);
    for (const traffic::BorrowedSpeeds::Twin& twin : twins_->twins()) {
      const uint32_t car = cars.index_of(twin.car);
      if (car >= loan.measured.evidence.size() || !is_given[car] || was_given[car] || is_outranked[car]) continue;
      if (loan.measured.evidence[car] == 0 && own.evidence[twin.index] == 0) indexes.push_back(twin.index);
    }
  }
  return indexes;
}

void Borrower::slow_to(map::Speed speed, uint32_t original, Draft& draft) const {
  const IdRange<SegmentId> segments = map_.region(region_).segments;
  if (speed.half_kmh() >= draft.estimate.speeds[original].half_kmh()) return;
  for (uint32_t index = original; index < segments.size() && map_.original_of(segments[index]) == segments[original];
       ++index)
    draft.estimate.speeds[index] = speed;
}

void Borrower::apply(const std::vector<Delivery>& deliveries, Draft& draft,
                     const std::vector<OverrideSpeeds>& vendors) {
  for (const Delivery& delivery : deliveries) {
    if (const Result<> taken = take(delivery); !taken)
      spdlog::error("region {} passes over the cars' speeds: {}", region_, taken.error().message);
  }
  if (!twins_) prepare();
  if (draft.is_checkpoint) draft.unborrowed = replaceable_part(draft.estimate);
  const Lags lags = without_needless_speeds(merge_places(draft.seal), draft.estimate);
  undate_places(lags, draft.seal);
  merge_vendors(draft);
  // Such a file may have replaced an override, whose road would else be free for one snapshot.
  std::vector<std::pair<uint32_t, map::Speed>> of_vendors;
  for (const uint32_t index : awaiting(vendors, draft.estimate))
    of_vendors.emplace_back(index, draft.estimate.speeds[index]);
  draft.lent = mix(lags, draft.estimate);
  for (const auto& [index, speed] : of_vendors) slow_to(speed, index, draft);
  draft.seal.set_loan_lag_ms(loan_lag_ms(draft.seal));
}

}  // namespace kestrel::ingest
