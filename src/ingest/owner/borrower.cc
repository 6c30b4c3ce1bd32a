#include "ingest/owner/borrower.h"

#include <spdlog/spdlog.h>

#include "base/timers.h"
#include "ingest/owner/evidence_format.h"

namespace kestrel::ingest {
namespace {

// Evidence does not fade where its feed is away. So a place goes by one side alone if the other is this much older.
constexpr int64_t kMostLagMs = to_ms(timers::kStarvedAfter);

struct DatedPlace {
  SquareFeed place;
  // 0 if it is not known.
  int64_t unix_ms = 0;
};

using DatedPlaces = std::map<Square, DatedPlace>;

// Of two entries for one square, an old jam prevails, and else the newer.
void add(const DatedPlace& one, DatedPlaces& all) {
  DatedPlace& kept = all.try_emplace(one.place.square, one).first->second;
  const auto rank = [](const DatedPlace& of) {
    return std::pair{of.place.has_old_jam, of.place.has_old_jam ? -of.unix_ms : of.unix_ms};
  };
  if (rank(one) > rank(kept)) kept = one;
}

void add_places_of(const snapshot::pb::Seal& seal, bool is_undated, DatedPlaces& all) {
  for (const SquareFeed& place : snapshot::places_of(seal))
    add({place, is_undated || place.undated ? 0 : seal.fixes_unix_ms() - place.lag_ms}, all);
}

void set_places(const DatedPlaces& all, snapshot::pb::Seal& seal) {
  int64_t newest_ms = 0;
  for (const auto& [square, one] : all) newest_ms = std::max(newest_ms, std::min(one.unix_ms, seal.made_unix_ms()));
  std::vector<SquareFeed> places;
  for (const auto& [square, one] : all) {
    SquareFeed& place = places.emplace_back(one.place);
    place.undated = one.unix_ms == 0;
    place.lag_ms = place.undated ? 0 : std::max<int64_t>(newest_ms - one.unix_ms, 0);
  }
  seal.set_fixes_unix_ms(newest_ms);
  snapshot::set_places(places, seal);
}

}  // namespace

Result<std::vector<snapshot::SetSpeed>> decode_for_seals(const map::Map& map, std::string_view blob) {
  Result<std::vector<snapshot::SetSpeed>> speeds = snapshot::decode_override(blob);
  if (!speeds || speeds->empty() || map.profile_of(speeds->front().segment) != Profile::kCar) return speeds;
  std::erase_if(*speeds, [&](const snapshot::SetSpeed& set) {
    return set.yields_to_jams && !set.speed.is_closed() && traffic::borrows_from_cars(map.profile_of(set.segment));
  });
  return speeds;
}

std::vector<store::BlobHash> Borrower::lacking(const snapshot::pb::Lender& lender) {
  return loans_[RegionId{lender.region()}].speeds.lacking(snapshot::speed_blobs(lender.seal()));
}

void Borrower::prepare() {
  twins_.emplace(map_, region_);
  for (const auto& [square, regions] : map_.of(region_).region_grid().by_square()) {
    if (std::ranges::count(regions, region_) != 0) own_squares_.insert(square);
  }
}

std::span<const traffic::BorrowedSpeeds::Twin> Borrower::twins() {
  if (!twins_) prepare();
  return twins_->twins();
}

Result<> Borrower::take(const Delivery& delivery) {
  const RegionId region{delivery.lender.region()};
  Loan& loan = loans_[region];
  for (const std::string& blob : delivery.blobs) {
    if (Result<> added = loan.speeds.add(map_, region, blob); !added) return added;
  }
  loan.lender = delivery.lender;
  const IdRange<SegmentId> segments = map_.region(region).segments;
  loan.is_set.assign(segments.size(), false);
  loan.filed.assign(segments.size(), map::Speed::closed());
  for (const OverrideSpeeds& speeds : delivery.overrides) {
    for (const snapshot::SetSpeed& set : *speeds) {
      if (set.lies_beneath || !segments.contains(set.segment)) continue;
      if (set.yields_to_jams) {
        loan.filed[segments.index_of(set.segment)] = set.speed;
      } else {
        loan.is_set[segments.index_of(set.segment)] = true;
      }
    }
  }
  return {};
}

Borrower::Outdated Borrower::merge_places(snapshot::pb::Seal& seal) const {
  DatedPlaces all;
  DatedPlaces of_cars;
  add_places_of(seal, false, all);
  int64_t jam_age_ms = seal.places().jam_age_ms();
  for (const auto& [region, loan] : loans_) {
    const snapshot::pb::Seal& lent = loan.lender.seal();
    add_places_of(lent, loan.lender.undated(), of_cars);
    if (lent.places().jam_age_ms() > 0)
      jam_age_ms = std::max(jam_age_ms, lent.places().jam_age_ms() + seal.made_unix_ms() - lent.made_unix_ms());
  }
  for (const auto& [square, own] : all) of_cars.try_emplace(square, DatedPlace{{square}});
  Outdated outdated;
  for (const auto& [square, cars] : of_cars) {
    if (!own_squares_.contains(square)) continue;
    const auto own = all.find(square);
    const int64_t own_ms = own == all.end() ? 0 : own->second.unix_ms;
    if (own_ms > cars.unix_ms + kMostLagMs) {
      outdated.cars.push_back(square);
    } else if (cars.unix_ms > own_ms + kMostLagMs) {
      outdated.own.push_back(square);
      all[square] = cars;
    } else {
      add(cars, all);
    }
  }
  set_places(all, seal);
  seal.mutable_places()->set_jam_age_ms(std::min<int64_t>(jam_age_ms, UINT32_MAX));
  return outdated;
}

bool Borrower::lies_in(std::span<const Square> squares, SegmentId id) const {
  return !squares.empty() && std::ranges::binary_search(squares, Square::at(map_.junction(map_.segment(id).tail)));
}

void Borrower::drop_evidence(std::span<const Square> squares, traffic::Estimate& estimate) const {
  const IdRange<SegmentId> segments = map_.region(region_).segments;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    if (estimate.evidence[index] == 0 || !lies_in(squares, segments[index])) continue;
    if (std::exchange(estimate.evidence[index], 0) == traffic::kJamEvidence)
      estimate.speeds[index] = map_.segment(segments[index]).free_flow;
  }
}

traffic::CarSpeed Borrower::speed_of(SegmentId car, bool is_outdated) const {
  for (const auto& [region, loan] : loans_) {
    const uint32_t index = map_.region(region).segments.index_of(car);
    if (index >= loan.is_set.size() || loan.is_set[index]) continue;
    if (is_outdated) return {loan.filed[index]};
    const auto& [speeds, waits] = loan.speeds.values();
    return {speeds[index], waits.empty() ? map::Wait{} : waits[index]};
  }
  return {};
}

void Borrower::apply(const std::vector<Delivery>& deliveries, Draft& draft) {
  for (const Delivery& delivery : deliveries) {
    if (const Result<> taken = take(delivery); !taken)
      spdlog::error("region {} passes over the cars' speeds: {}", region_, taken.error().message);
  }
  if (!twins_) prepare();
  if (draft.is_checkpoint) draft.unborrowed = replaceable_part(draft.estimate);
  const Outdated outdated = merge_places(draft.seal);
  drop_evidence(outdated.own, draft.estimate);
  draft.is_lent =
      twins_->apply([&](SegmentId car) { return speed_of(car, lies_in(outdated.cars, car)); }, draft.estimate);
}

}  // namespace kestrel::ingest
