// Whether slow cars and passers are on a road or on the ramp beside it.
#include <algorithm>
#include <ranges>

#include "traffic/estimate/lines.h"
#include "traffic/estimate/silent_places.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {
namespace {

// So many cars are a line of their own, if the others have moved up this much later than they.
constexpr int kStandstillCars = 3;
constexpr int32_t kStandsApartS = 150;

}  // namespace

bool Spells::is_on_ramp(const Passage& passage) const {
  return std::ranges::binary_search(on_ramps_, std::pair{passage.segment, passage.driver});
}

// One car's fixes seldom tell a road from its ramp, but those of a line of cars do. But if the road's own
// traffic has stopped coming through, some of the line must be that.
void Spells::find_ramp_queues() {
  std::vector<std::pair<Place, Entry*>> cars;
  for (Entry& entry : entries_) {
    const auto [road, offset] = entry.side.on_road;
    if (!segments_.contains(road) || entry.spell.got_away || entry.spell.marks.empty()) continue;
    const uint32_t index = segments_.index_of(road);
    cars.emplace_back(Place{corridors_[index].corridor, corridors_.metres_at(index, offset)}, &entry);
  }
  std::ranges::sort(cars);
  on_ramps_.clear();
  for (const auto& [place, entry] : cars) {
    if (corridors_[entry->spell.marks.back().index].halts != Corridors::kNever) continue;
    const Spell& spell = entry->spell;
    Ramps::Line all;
    Ramps::Line standing;
    int cars_standing = 0;
    for (const Entry* other : in_line(cars, place) | std::views::values) {
      all.add(other->side);
      if (other->spell.moved >= spell.moved + kStandsApartS) continue;
      standing.add(other->side);
      ++cars_standing;
    }
    const Ramps::Line& line = cars_standing >= kStandstillCars ? standing : all;
    entry->is_on_ramp = line.is_on_ramp(entry->side) && !have_passers_ceased(entry->spell.marks.back().index);
    if (!entry->is_on_ramp) continue;
    entry->spell.is_off_road = true;
    on_ramps_.emplace_back(segments_[entry->spell.marks.back().index], static_cast<DriverTag>(entry->spell.driver));
  }
  std::ranges::sort(on_ramps_);
}

void Spells::weigh_doubted() {
  if (doubted_.empty()) return;
  const auto is_partial = [](const Doubted& one) { return one.pass.is_partial(); };
  std::vector<uint32_t> indexes;
  for (const Doubted& one : doubted_ | std::views::filter(is_partial)) indexes.push_back(one.crossing.index);
  SilentPlaces places{corridors_, indexes};
  for (const Entry& entry : entries_) places.add(entry.spell, now());
  for (const auto& [pass, crossing] : doubted_ | std::views::filter(is_partial)) {
    const std::optional<Passer> passer = places.passer_through(pass, crossing.index, crossing.passer);
    // A driver reports again and again on its way along the segment.
    const auto is_known = [&](const Passer& one) {
      return one.driver == passer->driver && one.entered >= passer->entered - kSameSpellS;
    };
    if (passer && std::ranges::none_of(gates_[crossing.index].passers, is_known))
      let_through({crossing.index, *passer});
  }
  std::erase_if(doubted_, is_partial);
  if (doubted_.empty()) return;

  std::vector<SegmentId> held;
  for (const Entry& entry : entries_) {
    const Spell& spell = entry.spell;
    if (spell.got_away || spell.is_pulling_away || spell.marks.empty() || spell.is_parked() || spell.has_lapsed() ||
        entry.is_on_ramp)
      continue;
    const SegmentId segment = segments_[spell.marks.back().index];
    if (map_.segment(segment).road_class <= map::RoadClass::kTrunk || map_.segment(segment).has(map::Segment::kLink))
      held.push_back(segment);
  }
  std::ranges::sort(held);
  const auto held_on = [&](SegmentId segment) {
    return static_cast<int>(std::ranges::equal_range(held, segment).size());
  };
  std::ranges::stable_sort(doubted_, {}, [](const Doubted& one) { return one.crossing.passer.entered; });
  for (const auto& [pass, crossing] : doubted_) {
    const SegmentId ramp = ramps_.ramp_beside(pass.segment);
    const float passers = segments_.contains(ramp) ? gate(segments_.index_of(ramp)).lately : 0;
    if (ramps_.weigh(pass, crossing.passer.entered, {held_on(pass.segment), held_on(ramp), passers}))
      let_through(crossing);
  }
  doubted_.clear();
}

void Spells::note_side(Entry& entry, const Hold& hold) const {
  ramps_.note_side(hold, position_of(hold), entry.side);
  entry.is_on_ramp &=
      entry.side.on_road.segment.valid() && corridors_[entry.spell.marks.back().index].halts == Corridors::kNever;
  entry.spell.is_off_road |= entry.is_on_ramp;
}

}  // namespace kestrel::traffic
