// How spells age, and when they are dropped.
#include <algorithm>
#include <utility>

#include "traffic/estimate/spells.h"

namespace kestrel::traffic {
namespace {

// A longer step of time is an outage, in which nobody could have seen a jam. An owner that catches up takes short
// steps, however seldom it reviews.
constexpr int32_t kLongestRoundS = 15;

// A car that lags is believed over those who seem to have passed after it, once it has gone on reporting for this long
// and nobody else has come.
constexpr int32_t kOutlastsPassersS = 90;

}  // namespace

void Spells::pass_time(float elapsed_s) {
  const int32_t before = now();
  now_s_ += elapsed_s;
  reviewed_s_ += std::max(now() - before - kLongestRoundS, 0);
}

// A feed that has failed, wholly or mostly, says nothing of the cars that it no longer has.
bool Spells::count_silence(Spell& spell, const Places& places, bool is_in_jam) const {
  const auto elapsed_s = static_cast<float>(std::max(now() - std::max(reviewed_s_, spell.received), 0));
  float share = 1;
  bool has_feed_failed = false;
  if (std::max(spell.silent_s, elapsed_s) > kLongestRoundS && !spell.marks.empty()) {
    const Square square = Square::at(map_.junction(map_.segment(segments_[spell.marks.back().index]).tail));
    // One that is only doubted is kept, though its jam is left out, as its car may yet be heard again.
    const bool is_old = 1s * (now() - spell.heard) > Places::kOldAfter && spell.received < now() - spell.awaited_s();
    if (is_old && places.has_outlived(square, now() - spell.heard))
      spell.silent_s = std::max<float>(spell.silent_s, Spell::kStandsS + 1);
    if (places.is_starved(square)) {
      share = 0;
      has_feed_failed = !places.keeps_pace(square, spell.received - spell.heard);
    }
    // But a driver's place is not kept all night for that.
    if (!is_in_jam) share = std::max(share, Spell::kStandsS / kRememberedS);
  }
  spell.silent_s += share * elapsed_s;
  return has_feed_failed;
}

// The jam's tail may have no probe car on it yet.
void Spells::note_unheard_jam(uint32_t index, const WasJammed& was_jammed) {
  for (; index != Corridors::kEnd && was_jammed(index); index = corridors_[index].next[Corridors::kBehind]) {
    if (std::exchange(unheard_jams_[index], now()) == now()) return;
  }
}

bool Spells::review(Spell& spell, const Places& places, const WasJammed& was_jammed) {
  count_overtakers(spell);
  const int32_t oldest = (spell.got_away ? now() - spell.lag_s() : spell.heard) - Spell::kStandsS;
  const auto is_void = [&](const Spell::Mark& mark) {
    const auto& [later, earlier] = gates_[mark.index].passers;
    const bool outlasts_passers = !spell.got_away && spell.lag_s() != 0 && later.entered > spell.heard &&
                                  later.entered < spell.first_received &&
                                  spell.received - spell.first_received > kOutlastsPassersS;
    return mark.until < oldest || (mark.until < earlier.entered && !outlasts_passers);
  };
  if (!spell.marks.empty()) spell.lead = gates_[spell.marks.back().index].lead;
  spell.marks.erase(std::remove_if(spell.marks.begin(), spell.marks.end(), is_void), spell.marks.end());
  if (spell.got_away) return !spell.marks.empty() && !spell.is_aside();

  const bool is_in_jam = spell.silent_s > kLongestRoundS && spell.drove_in && !spell.marks.empty() &&
                         (spell.has_lapsed() || was_jammed(spell.marks.back().index));
  if (count_silence(spell, places, is_in_jam) && is_in_jam && !spell.has_lapsed())
    note_unheard_jam(spell.marks.back().index, was_jammed);
  // A late feed's next batch may yet make a jam of it, and would have to guess the way that a forgotten car faces.
  if (!is_in_jam && now() - spell.received < Spell::kStandsS && now() - spell.heard < kOverdueS)
    spell.silent_s = std::min<float>(spell.silent_s, Spell::kStandsS);
  if (!spell.has_lapsed()) return true;
  // Where a driver has parked is not worth keeping.
  if (is_in_jam && spell.silent_s < kRememberedS) return true;
  if (spell.drove_in) ended_.emplace(spell.driver, EndedSpell{spell.driver, spell.since, spell.heard});
  return false;
}

std::vector<EndedSpell> Spells::ended() const {
  std::vector<EndedSpell> all;
  for (const auto& [driver, ended] : ended_) {
    if (!is_forgotten(ended)) all.push_back({driver, ended.since - now(), ended.until - now()});
  }
  std::ranges::sort(all);
  return all;
}

// Of a driver's two spells, the present one comes first.
std::vector<Spell> Spells::all() const {
  std::vector<Spell> present;
  std::vector<Spell> earlier;
  present.reserve(entries_.size());
  for (const Entry& entry : entries_)
    (entry.key == entry.spell.driver ? present : earlier).emplace_back(entry.spell).shift(-now());
  present.insert(present.end(), earlier.begin(), earlier.end());
  return present;
}

void Spells::Reviewed::add(const Spell& spell) {
  if (spell.marks.empty()) return;
  if (spell.crossed_gap) across_gaps.push_back(&spell);
  if (spell.has_lapsed()) return lapsed.push_back(&spell);
  if (!spell.is_parked() && !spell.is_off_road) on_road.push_back(&spell);
}

Spells::Reviewed Spells::reviewed() const {
  Reviewed reviewed;
  for (const Entry& entry : entries_) reviewed.add(entry.spell);
  return reviewed;
}

std::set<Square> Spells::late_queues() const {
  std::set<Square> squares;
  for (const Entry& entry : entries_) {
    const Spell& spell = entry.spell;
    if (1s * (now() - spell.heard) <= Places::kOldAfter || spell.got_away) continue;
    if (spell.lag_s() == 0 || spell.received < now() - spell.awaited_s()) continue;
    for (const Spell::Mark& mark : spell.marks)
      squares.insert(Square::at(map_.junction(map_.segment(segments_[mark.index]).tail)));
  }
  return squares;
}

Spells::Reviewed Spells::review(const Places& places, const WasJammed& was_jammed) {
  for (const uint32_t index : std::exchange(blind_, {})) note_unheard_jam(index, was_jammed);
  find_ramp_queues();
  weigh_doubted();
  forget_few_overtakers();
  constexpr size_t kAhead = 8;
  Reviewed reviewed;
  for (size_t number = 0; number < entries_.size();) {
    const auto later = [&](size_t steps) -> auto& {
      return entries_[std::min(number + steps * kAhead, entries_.size() - 1)];
    };
    prefetch_all(later(4));
    prefetch(later(3).spell.marks.data());
    for (const Spell::Mark& mark : later(2).spell.marks) gates_.load_block_ahead(mark.index);
    for (const Spell::Mark& mark : later(1).spell.marks) gates_.load_ahead(mark.index);
    if (review(entries_[number].spell, places, was_jammed)) {
      reviewed.add(entries_[number++].spell);
    } else {
      std::swap(entries_[number], entries_.back());
      entries_.pop_back();
    }
  }
  rebuild_index();
  if (now() / 60 != reviewed_s_ / 60)
    std::erase_if(ended_, [this](const auto& ended) { return is_forgotten(ended.second); });
  std::erase_if(unheard_jams_, [this](const auto& jam) { return jam.second < now() - Spell::kStandsS; });
  std::erase_if(tunnel_lanes_,
                [this](const auto& lanes) { return lanes.second.faster_entered < now() - 2 * kOverdueS; });
  reviewed_s_ = now();
  return reviewed;
}

}  // namespace kestrel::traffic
