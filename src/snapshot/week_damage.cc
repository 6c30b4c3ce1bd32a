#include "snapshot/week_damage.h"

#include "base/hash.h"

namespace kestrel::snapshot {
namespace {

using history::LostSource;
using Part = pb::WeekDamage::Part;
using Parts = google::protobuf::RepeatedPtrField<Part>;

bool has(const auto& all, uint64_t one) { return std::ranges::count(all, one) != 0; }

// 0 if never.
uint64_t lost_at(const Parts& parts, size_t place) {
  const auto found = std::ranges::find(parts, place, &Part::place);
  return found == parts.end() ? 0 : found->generation();
}

void note(uint32_t place, uint64_t generation, Parts& parts) {
  const auto found = std::ranges::find(parts, place, &Part::place);
  Part& part = found == parts.end() ? *parts.Add() : *found;
  part.set_place(place);
  part.set_generation(std::max(part.generation(), generation));
}

void blank(auto& blobs, const auto& is_lost, uint64_t generation, Parts& parts) {
  for (int part = 0; part < blobs.size(); ++part) {
    if (!is_lost(blobs[part])) continue;
    blobs[part] = 0;
    note(part, generation, parts);
  }
}

void blank(std::span<const store::BlobHash> lost, pb::Week& week) {
  const std::vector<store::BlobHash> before = blobs_of(week);
  pb::WeekDamage damage = week.damage();
  // A week's generations begin again on each map.
  damage.set_generation(std::max(week.generation(), damage.generation() + 1));
  const auto is_lost = [lost](store::BlobHash blob) { return has(lost, blob); };
  // Only the index says which places the hours are of.
  const auto is_void = [&](store::BlobHash blob) { return is_lost(blob) || is_lost(week.index()); };
  blank(*week.mutable_roads(), is_lost, damage.generation(), *damage.mutable_roads());
  blank(*week.mutable_hours(), is_void, damage.generation(), *damage.mutable_hours());
  if (is_lost(week.index())) {
    week.clear_index();
    if (damage.files() == 0 || damage.half_hours_owed() == 0) damage.set_files(week.files());
  }
  // A new week comes into use after as many.
  damage.set_half_hours_owed(history::kSlotsInDay);
  if (blobs_of(week) != before && !week.roads().empty()) *week.mutable_damage() = std::move(damage);
}

// Stands for those of a lost index.
bool is_unknown(const LostSource& lost) { return lost.source.slot == history::kMendsSlot; }
bool is_live(const LostSource& lost) { return lost.source.slot >= 0 && lost.source.marks.empty(); }

// Files that are imported together share one source, so some of them may come again without the others.
void strike_off(const history::Source& taught, std::vector<LostSource>& lost) {
  std::vector<uint32_t> unseen = taught.marks;
  std::vector<LostSource> rests;
  for (LostSource rest : lost) {
    if (!rest.source.overlaps(taught)) continue;
    std::erase_if(unseen, [&](uint32_t mark) { return has(rest.source.marks, mark); });
    std::erase_if(rest.source.marks, [&](uint32_t mark) { return has(taught.marks, mark); });
    if (!rest.source.marks.empty()) rests.push_back(std::move(rest));
  }
  std::erase_if(lost, [&](const LostSource& one) { return one.source.overlaps(taught); });
  // New marks have taken the place of those that went with the other files.
  if (!unseen.empty()) std::ranges::move(rests, std::back_inserter(lost));
}

}  // namespace

bool cut_out(std::span<const store::BlobHash> lost, pb::Week& week) {
  const auto is_hit = [lost](const pb::Week& one) {
    return std::ranges::find_first_of(lost, blobs_of(one)) != lost.end();
  };
  if (!is_hit(week)) return false;
  week.set_generation(week.generation() + 1);
  const bool loses_mixed_index = week.has_vendors() && has(lost, week.index());
  // Mixing anew would spread a side's loss to the whole. Without its index, the whole takes files that a side refuses.
  if (is_hit(week.probes()) || is_hit(week.vendors()) || has(lost, week.index())) week.clear_vendors();
  if (week.has_probes()) blank(lost, *week.mutable_probes());
  blank(lost, week);
  // Its files would not give the same mix again, so they cannot end the damage.
  if (loses_mixed_index && week.has_damage()) week.mutable_damage()->clear_files();
  return true;
}

void lose_sources(uint64_t taught_at, history::Week& week) {
  for (const history::Source& source : week.sources()) {
    if (source.slot >= history::kVendorsSlot) week.lost.push_back({source, taught_at});
  }
  std::ranges::sort(week.lost, {},
                    [](const LostSource& one) { return std::tie(one.source.slot, one.source.marks, one.taught_at); });
  week.lost.erase(std::ranges::unique(week.lost, {}, &LostSource::source).begin(), week.lost.end());
}

history::Week week_with_lost_index() {
  history::Week week;
  week.lost.push_back({{history::kMendsSlot, {}}});
  return week;
}

uint64_t hash_of_files(const history::Week& week) {
  uint64_t sum = 0;
  int live = 0;
  for (const history::Source& source : week.sources()) {
    if (source.slot < history::kVendorsSlot) continue;
    if (source.marks.empty()) ++live;
    for (const uint32_t mark : source.marks) sum += mix64(mix64(source.slot) + mark);
  }
  return live < history::kSlotsInDay ? sum : 0;
}

bool strike_off(const history::Week& offer, const pb::WeekDamage& damage, history::Week& week) {
  if (week.lost.empty()) return false;
  const bool lacked_files = !std::ranges::all_of(week.lost, is_live);
  for (const LostSource& taught : offer.lost) strike_off(taught.source, week.lost);
  for (const history::Source& source : offer.sources()) {
    if (source.slot >= history::kVendorsSlot) strike_off(source, week.lost);
  }
  if (std::ranges::any_of(week.lost, is_unknown)) {
    const auto is_known_file = [](const LostSource& one) { return !is_unknown(one) && !is_live(one); };
    return std::ranges::none_of(week.lost, is_known_file) && damage.files() != 0 &&
           damage.files() == hash_of_files(week) + hash_of_files(offer);
  }
  // Less than a day of the live feed makes no week.
  return week.lost.empty() ||
         (lacked_files && std::ranges::all_of(week.lost, is_live) && std::ssize(week.lost) < history::kSlotsInDay);
}

history::DayParts keep_lost(const pb::WeekDamage& damage, const history::Week& week, history::Week& offer) {
  const uint64_t taught_at = offer.lost.empty() ? history::Week::kNotLost : week.taught_at(offer.lost.front().source);
  for (size_t index = 0; index < offer.roads.size(); ++index) {
    if (lost_at(damage.roads(), index / kRoadsInBlob) <= taught_at) offer.roads[index] = {};
  }
  history::DayParts parts;
  for (size_t part = 0; part < offer.hours.size(); ++part) {
    parts[part] = lost_at(damage.hours(), part) > taught_at;
    if (!parts[part]) offer.hours[part].clear();
  }
  return parts;
}

void pass_on(const pb::WeekDamage& damage, pb::WeekDamage& heir) {
  for (const Part& part : damage.hours()) note(part.place(), part.generation(), *heir.mutable_hours());
  heir.set_generation(std::max(heir.generation(), damage.generation()));
  if (heir.files() == 0) heir.set_files(damage.files());
  heir.set_half_hours_owed(std::max(heir.half_hours_owed(), damage.half_hours_owed()));
}

}  // namespace kestrel::snapshot
