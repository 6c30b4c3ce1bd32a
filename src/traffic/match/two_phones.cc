#include "traffic/match/two_phones.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

constexpr double kLeapM = 200;
constexpr double kLeapMPerMs = 0.05;
// A phone has moved once it is this far from its first place, plus twice its accuracy. Two strays that happen to lie
// near each other are no drive, so that also takes a few fixes.
constexpr double kPhoneMovedM = 60;
constexpr uint8_t kFixesOfMove = 3;
// The guarantee for jams is for fixes at most 15 s apart, and one may be lost.
constexpr int64_t kPhoneHeardMs = 35'000;

bool is_away_from(Coordinate place, const Fix& fix) {
  return distance_m(place, fix.place) > kPhoneMovedM + 2 * std::max(fix.accuracy_m, 0.F);
}

}  // namespace

bool TwoPhones::is_out_of_reach(Coordinate from, int64_t from_unix_ms, const Fix& to) {
  return distance_m(from, to.place) > kLeapM + kLeapMPerMs * static_cast<double>(std::abs(to.unix_ms - from_unix_ms));
}

TwoPhones::TwoPhones(Coordinate place, int64_t unix_ms, bool has_driven, bool is_held)
    : is_first_there_(has_driven && is_held) {
  phones_[0] = {place, place, unix_ms, 1, has_driven ? Moved::kByTrack : Moved::kNever};
}

// The car may drive close by the phone that lies still.
size_t TwoPhones::sender_of(const Fix& fix) const {
  const size_t nearer = distance_m(phones_[1].last, fix.place) < distance_m(phones_[0].last, fix.place) ? 1 : 0;
  const Phone& further = phones_[1 - nearer];
  const bool is_passing = further.moved > phones_[nearer].moved && is_away_from(phones_[nearer].first, fix) &&
                          !is_leap(further.last, further.last_unix_ms, fix);
  return is_passing ? 1 - nearer : nearer;
}

bool TwoPhones::is_from_idle_one(const Fix& fix) {
  if (phones_[1].fixes == 0) phones_[1] = {fix.place, fix.place, fix.unix_ms};
  const size_t sender = sender_of(fix);
  Phone& own = phones_[sender];
  const Phone& other = phones_[1 - sender];
  // A fix that fits neither is a stray, or the id has more than two phones.
  is_over_ = is_leap(own.last, own.last_unix_ms, fix) || std::abs(fix.unix_ms - other.last_unix_ms) > kPhoneHeardMs;
  if (is_over_) return false;
  own.last = fix.place;
  own.last_unix_ms = fix.unix_ms;
  is_first_there_ |= sender == 0;
  own.fixes = std::min<uint8_t>(own.fixes + 1, kFixesOfMove);
  if (own.fixes == kFixesOfMove && is_away_from(own.first, fix)) own.moved = Moved::kSurely;
  // Both seem to have moved if a car's fix was once taken for the other phone's. Its next leap starts anew.
  is_over_ = own.moved == Moved::kSurely && other.moved == Moved::kSurely;
  return own.moved < other.moved && is_first_there_;
}

}  // namespace kestrel::traffic
