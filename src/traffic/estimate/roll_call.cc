#include "traffic/estimate/roll_call.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "map/geometry.h"
#include "traffic/arithmetic.h"
#include "traffic/estimate/nearby.h"

namespace kestrel::traffic {
namespace {

// A phone is at a car's place within this distance and its GPS error.
constexpr float kSamePlaceM = 30;
// A phone that is followed is heard again within this time. A longer silence than the second may be an outage.
constexpr int32_t kHeardEveryS = 75;
constexpr int32_t kOutageS = 40;
// A line is there while it has this share of its cars, beyond the parked phones.
constexpr float kLeastShare = 0.5F;
// It has left if so many phones have driven off ahead of it, and it has not answered this long after the feed is back.
constexpr uint8_t kLeavers = 2;
constexpr int32_t kAnswersWithinS = 25;
// They may have gone at this multiple of free flow.
constexpr float kMostHaste = 1.3F;
// It is all there if fewer phones than this are missing.
constexpr float kMostMissing = 0.5F;
// A count of parked phones stays above 0, as the next to come on may be one of them.
constexpr float kFewestParked = 0.01F;

using Phones = Nearby<const RollCall::Phone*>;

// GPS error must not carry a whole phone into a count or out of it.
float weight_at(float apart_m) { return 1 - ramp(apart_m, kSamePlaceM, Phones::kWithinM); }

// A phone that is missed there next may be a car that has crept away.
void note_movement(Spell& spell) {
  if (spell.parked != 0 && spell.leavers == 0) spell.leavers = 1;
}

bool is_off(const RollCall::Phone& phone, int32_t now) { return phone.received < now - kHeardEveryS; }

}  // namespace

// The phones around one car's place.
struct RollCall::Crowd {
  Crowd(const Phones& phones, Coordinate place, int32_t now, int32_t on_by = INT32_MAX) {
    phones.for_each(place, [&](const Phone* phone, float apart_m) {
      if (phone->since > on_by) return;
      has_any_moved |= phone->has_moved;
      if (is_off(*phone, now)) {
        gone_off += phone->has_stood() ? weight_at(apart_m) : 0;
        return;
      }
      all += weight_at(apart_m);
      standing += phone->has_stood() ? weight_at(apart_m) : 0;
      if (apart_m >= reach_m(*phone)) return;
      has_any_beside = true;
      first_on = std::min(first_on, phone->since);
      if (phone->has_stood() && (latest == nullptr || phone->heard > latest->heard)) latest = phone;
    });
  }

  // Whether they have stood in for the car for a while.
  bool has_answered(const Spell& spell) const { return first_on < spell.heard - kHeardEveryS; }

  float all = 0;
  float standing = 0;
  // Those that stood there until they fell silent, and have just been given up.
  float gone_off = 0;
  bool has_any_beside = false;
  bool has_any_moved = false;
  // Of those that stand beside it.
  const Phone* latest = nullptr;
  int32_t first_on = INT32_MAX;
};

void RollCall::note_first_fix(uint32_t driver, const Phone& phone) {
  phones_.try_emplace(driver, phone);
  if (!first_answer_) first_answer_ = phone.received;
}

void RollCall::note_pulling_away(uint32_t driver) {
  if (const auto found = phones_.find(driver); found != phones_.end()) found->second.has_moved = true;
}

void RollCall::note_getaway(uint32_t driver) {
  const auto found = phones_.extract(driver);
  if (!found) return;
  Phone phone = found.mapped();
  const auto add = [&] {
    if (segments_.contains(phone.position.segment))
      gone_.emplace(corridors_[segments_.index_of(phone.position.segment)].corridor, phone);
  };
  add();
  phone.position = map::turned_round(map_, phone.position);
  if (phone.may_face_back && phone.position.segment != found.mapped().position.segment) add();
}

Coordinate RollCall::place_of(const Spell& spell) const {
  return map::pose_at(map_, {segments_[spell.marks.back().index], spell.marks.back().to}).place;
}

float RollCall::reach_m(const Phone& phone) { return kSamePlaceM + phone.error_m; }

void RollCall::skip_outage(Spell& spell, const Phone& phone) {
  if (phone.since - spell.heard > kOutageS) spell.shift(phone.since - spell.heard);
}

void RollCall::count_leavers(Spell& spell) const {
  const Spell::Mark& mark = spell.marks.back();
  const float free_m_s = metres_per_second(map_.segment(segments_[mark.index]).free_flow);
  for (auto [gone, end] = gone_.equal_range(corridors_[mark.index].corridor); gone != end; ++gone) {
    const Phone& phone = gone->second;
    const float ahead_m = corridors_.metres_at(segments_.index_of(phone.position.segment), phone.position.offset) -
                          corridors_.metres_at(mark.index, mark.to);
    const auto unheard_s = static_cast<float>(std::max(phone.heard - spell.heard, 0));
    const bool could_be_it = ahead_m > -reach_m(phone) && ahead_m < kMostHaste * free_m_s * unheard_s + reach_m(phone);
    spell.leavers += could_be_it && spell.leavers < kLeavers;
  }
}

// Phones come on and go off in parked cars, while those of a line leave it by driving.
void RollCall::recount_parked(Spell& spell, const Crowd& crowd, float expected, int32_t renamed, int32_t now) {
  // Phones that are parked nearby have kept this car from taking a name too.
  if (spell.parked == 0 && crowd.has_answered(spell)) spell.parked = kFewestParked;
  if (spell.parked == 0) return;
  const float spare = crowd.standing - expected;
  if (crowd.has_any_moved) note_movement(spell);
  spell.parked = std::max({spell.parked - (spell.leavers == 0 ? crowd.gone_off : 0), spare, kFewestParked});
  if (spare > spell.parked - kMostMissing && !spell.has_lapsed()) spell.leavers = 0;
  if (crowd.latest == nullptr || spell.leavers != 0 || now - spell.received < kOutageS ||
      crowd.latest->heard - crowd.first_on < kOutageS)
    return;
  // Some went off with their old names. They were parked ones, if this car stood and was heard to the last, and has had
  // no time to leave unheard.
  const int32_t unheard_s = crowd.latest->since - spell.heard;
  if (spell.heard - spell.moved > Spell::kLongestRedS && spell.received > renamed - Spell::kUnreportedS &&
      unheard_s > -kHeardEveryS && unheard_s < kOutageS)
    spell.parked = std::clamp(spare, kFewestParked, spell.parked);
}

// Nobody can tell which of the phones are the parked ones, so none becomes the spell's driver.
void RollCall::call(Spell& spell, const Crowd& crowd, float expected, int32_t now) const {
  const float needed = spell.parked + kLeastShare * expected;
  if (crowd.latest != nullptr && crowd.standing > needed) {
    if (crowd.latest->heard <= spell.heard) return;
    skip_outage(spell, *crowd.latest);
    spell.marks.back().until = spell.heard = crowd.latest->heard;
    spell.received = crowd.latest->received;
    spell.silent_s = spell.volume = 0;
    return;
  }
  const bool may_answer = crowd.has_any_beside && (spell.parked == 0 || crowd.all > needed);
  if (may_answer || spell.leavers < kLeavers || spell.has_lapsed() ||
      now - first_answer_.value_or(now) < kAnswersWithinS)
    return;
  // A line that has answered and then left is sought no more.
  if (crowd.has_answered(spell)) spell.has_old_name = false;
  // A car that stood may yet be heard there. One that crept has moved on, and its trail still tells of the queue.
  if (spell.outruns_a_rank()) {
    spell.got_away = true;
  } else {
    spell.silent_s = Spell::kStandsS + 1;
  }
}

void RollCall::call(std::span<Spell* const> named, std::span<Spell* const> sought, int32_t renamed, int32_t now) {
  std::vector<std::pair<Coordinate, const Phone*>> all;
  all.reserve(phones_.size());
  for (const auto& [driver, phone] : phones_) all.emplace_back(phone.place, &phone);
  const Phones phones{std::move(all)};

  // A new owner, or a feed that is back, takes a while to hear every parked phone.
  const auto is_heard = [=](const Spell* spell) { return now - spell->received < kOutageS; };
  if (std::ranges::none_of(named, is_heard)) unbroken_since_ = now;
  for (Spell* const spell : named) {
    if (!is_heard(spell)) continue;
    const Crowd crowd{phones, place_of(*spell), now};
    const float parked = crowd.latest != nullptr ? crowd.standing : 0;
    spell->parked = now - unbroken_since_ > kHeardEveryS ? parked : std::max(parked, spell->parked);
  }

  std::vector<std::pair<Coordinate, Spell*>> places;
  places.reserve(sought.size());
  for (Spell* const spell : sought) places.emplace_back(place_of(*spell), spell);
  const Nearby<Spell*> cars{std::move(places)};
  // A car that moves up soon has a spell of its own.
  for (const Spell* const mover : named) {
    if (sought.empty() || now - mover->moved > kOutageS) continue;
    cars.for_each(place_of(*mover), [](Spell* spell, float) { note_movement(*spell); });
  }
  for (Spell* const spell : sought) {
    const Coordinate place = place_of(*spell);
    float expected = 0;
    cars.for_each(place, [&](const Spell*, float apart_m) { expected += weight_at(apart_m); });
    count_leavers(*spell);
    // A replay gives a later owner no first fixes.
    if (!first_answer_ && spell->leavers == kLeavers) first_answer_ = now;
    Crowd crowd{phones, place, now};
    // Phones that come on as a line drives off do not make up for its cars.
    if (spell->parked != 0 && spell->leavers != 0 && crowd.has_answered(*spell))
      crowd = {phones, place, now, std::max(spell->heard - kOutageS, crowd.first_on + kHeardEveryS)};
    recount_parked(*spell, crowd, expected, renamed, now);
    call(*spell, crowd, expected, now);
  }
  std::erase_if(phones_, [=](const auto& phone) { return is_off(phone.second, now); });
  gone_.clear();
}

}  // namespace kestrel::traffic
