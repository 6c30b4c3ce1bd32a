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

using Phones = Nearby<const RollCall::Phone*>;

// GPS error must not carry a whole phone into a count or out of it.
float weight_at(float apart_m) { return 1 - ramp(apart_m, kSamePlaceM, Phones::kWithinM); }

}  // namespace

// The phones around one car's place.
struct RollCall::Crowd {
  Crowd(const Phones& phones, Coordinate place) {
    phones.for_each(place, [this](const Phone* phone, float apart_m) {
      all += weight_at(apart_m);
      standing += phone->has_stood() ? weight_at(apart_m) : 0;
      if (apart_m >= reach_m(*phone)) return;
      has_any_beside = true;
      if (phone->has_stood() && (latest == nullptr || phone->heard > latest->heard)) latest = phone;
    });
  }

  float all = 0;
  float standing = 0;
  bool has_any_beside = false;
  // Of those that stand beside it.
  const Phone* latest = nullptr;
};

void RollCall::note_first_fix(uint32_t driver, const Phone& phone) {
  phones_.try_emplace(driver, phone);
  if (!first_answer_) first_answer_ = phone.received;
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
  // A car that stood may yet be heard there. One that crept has moved on, and its trail still tells of the queue.
  if (spell.outruns_a_rank()) {
    spell.got_away = true;
  } else {
    spell.silent_s = Spell::kStandsS + 1;
  }
}

void RollCall::call(std::span<Spell* const> named, std::span<Spell* const> sought, int32_t now) {
  std::erase_if(phones_, [=](const auto& phone) { return phone.second.received < now - kHeardEveryS; });
  std::vector<std::pair<Coordinate, const Phone*>> all;
  all.reserve(phones_.size());
  for (const auto& [driver, phone] : phones_) all.emplace_back(phone.place, &phone);
  const Phones phones{std::move(all)};

  // A new owner, or a feed that is back, takes a while to hear every parked phone.
  const auto is_heard = [=](const Spell* spell) { return now - spell->received < kOutageS; };
  if (std::ranges::none_of(named, is_heard)) unbroken_since_ = now;
  for (Spell* const spell : named) {
    if (!is_heard(spell)) continue;
    const Crowd crowd{phones, place_of(*spell)};
    const float parked = crowd.latest != nullptr ? crowd.standing : 0;
    spell->parked = now - unbroken_since_ > kHeardEveryS ? parked : std::max(parked, spell->parked);
  }

  std::vector<std::pair<Coordinate, const Spell*>> places;
  places.reserve(sought.size());
  for (const Spell* const spell : sought) places.emplace_back(place_of(*spell), spell);
  const Nearby<const Spell*> cars{std::move(places)};
  for (Spell* const spell : sought) {
    const Coordinate place = place_of(*spell);
    float expected = 0;
    cars.for_each(place, [&](const Spell*, float apart_m) { expected += weight_at(apart_m); });
    count_leavers(*spell);
    // A replay gives a later owner no first fixes.
    if (!first_answer_ && spell->leavers == kLeavers) first_answer_ = now;
    call(*spell, Crowd{phones, place}, expected, now);
  }
  gone_.clear();
}

}  // namespace kestrel::traffic
