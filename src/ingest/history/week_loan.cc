#include "ingest/history/week_loan.h"

#include "base/hash.h"
#include "history/carry_week.h"

namespace kestrel::ingest {

void WeekLoan::add(RegionId lender, const snapshot::pb::Seal& seal) {
  if (snapshot::is_in_use(seal.week(), seal.made_unix_ms())) weeks_[lender] = seal.week();
  has_lenders_ = true;
  is_damaged_ |= seal.week().has_damage();
}

std::vector<store::BlobHash> WeekLoan::blobs() const {
  std::vector<store::BlobHash> all;
  for (const auto& [lender, week] : weeks_) {
    snapshot::pb::Week learned = week;
    learned.clear_fit();
    std::ranges::copy(snapshot::blobs_of(learned), std::back_inserter(all));
  }
  return all;
}

uint64_t WeekLoan::mark() const {
  uint64_t mark = is_damaged_ ? 2 : 0;
  for (const store::BlobHash blob : blobs()) mark = mix64(mark + blob);
  return mark;
}

bool WeekLoan::is_due(const snapshot::pb::Week& borrower) const {
  return has_lenders_ && (borrower.loan() != mark() || borrower.borrows_damage() != is_damaged_);
}

Result<WeekTables::Weighed> WeekLoan::sums(const map::Map& map, RegionId region,
                                           std::span<const traffic::BorrowedSpeeds::Twin> twins,
                                           const snapshot::BlobSource& blobs) const {
  using Twin = traffic::BorrowedSpeeds::Twin;
  std::vector<Twin> by_car{twins.begin(), twins.end()};
  std::ranges::stable_sort(by_car, {}, &Twin::car);
  const auto find = [&](SegmentId car) {
    std::vector<history::SameRoad> parts;
    for (const Twin& twin : std::ranges::equal_range(by_car, car, {}, &Twin::car))
      parts.push_back({.index = twin.index, .share = twin.share, .has_end = twin.has_same_head});
    return parts;
  };
  history::Carrier carrier{map, region};
  float weeks = 0;
  for (const auto& [lender, stored] : weeks_) {
    const Result<WeekTables> known = WeekTables::load(map, lender, stored, blobs);
    if (!known) return error_of(known);
    const WeekTables::Weighed lent = known->weigh();
    if (carrier.add(map, lender, lent.sums, find, std::nullopt)) weeks = std::max(weeks, lent.weeks);
  }
  return WeekTables::Weighed{std::move(carrier).finish(), weeks};
}

}  // namespace kestrel::ingest
