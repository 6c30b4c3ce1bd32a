// Whether others get past a slow car, which then stands at a kerb and in no queue.
#include <algorithm>
#include <ranges>

#include "traffic/estimate/lines.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {
namespace {

// In a standstill, the next lane may run on for this long. It has filled once nobody has got past for that long again,
// plus so many of the gaps between those who did.
constexpr int32_t kLaneFillsS = 60;
constexpr int32_t kQuietGaps = 6;

// Nor do a few vehicles that get by together, as on the shoulder, make a rank of a standstill. That takes a motorway,
// or so many cars in one line that had stood for longer than at any light.
constexpr int kFewOvertakers = 4;
constexpr int32_t kFewQuietGaps = 4;
constexpr ptrdiff_t kLongOvertakenLine = 8;
// However many got by, the road is shut once so many later cars have drawn up behind, and nobody gets past those.
constexpr ptrdiff_t kJoiners = 2;

bool has_lane_filled(const Spell& spell) {
  const int32_t ran_s = spell.overtaken - spell.since;
  return spell.is_aside() && ran_s < kLaneFillsS &&
         spell.heard - spell.overtaken > kLaneFillsS + kQuietGaps * ran_s / spell.overtakers;
}

// Whether a car has stood still since before its overtakers came, and no more have come for long.
bool have_overtakers_ceased(const Spell& spell) {
  return spell.is_aside() && !spell.got_away && spell.moved <= spell.overtaken - spell.overtaking_s &&
         spell.heard - spell.overtaken > kLaneFillsS + kFewQuietGaps * spell.overtaking_s / (spell.overtakers - 1);
}

bool stands_unpassed(const Spell& spell) {
  return spell.drove_in && !spell.got_away && !spell.is_off_road && spell.overtakers == 0 &&
         spell.heard - spell.moved > Spell::kLongestRedS;
}

void forget_overtakers(Spell& spell) {
  spell.overtakers = 0;
  spell.overtaken = spell.overtaking_s = 0;
  for (Spell::Mark& mark : spell.marks) mark.since = mark.until;
}

}  // namespace

// Under a clock that is behind, those who went by before the car stopped seem to have come after.
void Spells::count_overtakers(Spell& spell) {
  for (const Spell::Mark& mark : spell.marks) {
    for (const Passer& passer : gates_[mark.index].passers | std::views::reverse) {
      if (spell.lag_s() != 0 && passer.entered > spell.heard)
        spell.passable = std::max(spell.passable, spell.first_received);
      const int32_t since = std::max(spell.began(mark), spell.passable);
      const bool got_past = passer.entered > since && passer.entered + passer.took_s < mark.until;
      if (!got_past ||
          (spell.overtakers != 0 && (passer.entered <= spell.overtaken || passer.driver == spell.overtaker)))
        continue;
      if (spell.overtakers == 1 && passer.entered - spell.overtaken > kRarePasserS && spell.outruns_a_rank())
        spell.overtakers = 0;
      if (spell.overtakers++ != 0) spell.overtaking_s += passer.entered - spell.overtaken;
      spell.overtaker = passer.driver;
      spell.overtaken = passer.entered;
      if (spell.outruns_a_rank()) gates_.edit(mark.index).overtaking = Gate::kOvertakingPassers;
    }
  }
  if (has_lane_filled(spell)) forget_overtakers(spell);
}

void Spells::forget_few_overtakers() {
  std::vector<std::pair<Place, Spell*>> passed;
  std::vector<std::pair<Place, const Spell*>> stood_long;
  std::vector<std::pair<Place, const Spell*>> unpassed;
  for (Entry& entry : entries_) {
    Spell& spell = entry.spell;
    if (spell.marks.empty()) continue;
    if (stands_unpassed(spell)) unpassed.emplace_back(place_of(corridors_, spell), &spell);
    if (!have_overtakers_ceased(spell)) continue;
    if (is_motorway(spell.marks.back().index)) {
      forget_overtakers(spell);
      continue;
    }
    passed.emplace_back(place_of(corridors_, spell), &spell);
    if (spell.overtakers <= kFewOvertakers && spell.overtaken - spell.overtaking_s - spell.since > Spell::kLongestRedS)
      stood_long.emplace_back(passed.back());
  }
  std::ranges::sort(stood_long);
  std::ranges::sort(unpassed);
  for (const auto& [place, spell] : passed) {
    const auto came_later = [&](const auto& car) { return car.second->since > spell->overtaken; };
    const auto has_joined = [&](const auto& car) { return came_later(car) && car.first < place; };
    // Cars that park do so in no order, whereas each one in a queue stops behind the last.
    const auto line = in_line(unpassed, place);
    const ptrdiff_t joiners = std::ranges::count_if(line, has_joined);
    auto later = line | std::views::filter(came_later);
    const bool is_in_order =
        std::ranges::is_sorted(later, std::greater{}, [](const auto& car) { return car.second->since; });
    if ((joiners >= kJoiners && (is_in_order || joiners > kJoiners)) ||
        (spell->overtakers <= kFewOvertakers && std::ssize(in_line(stood_long, place)) >= kLongOvertakenLine))
      forget_overtakers(*spell);
  }
}

}  // namespace kestrel::traffic
