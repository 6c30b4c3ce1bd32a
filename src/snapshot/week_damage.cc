#include "snapshot/week_damage.h"

namespace kestrel::snapshot {
namespace {

using Parts = google::protobuf::RepeatedField<uint32_t>;

bool has(const auto& all, uint64_t one) { return std::ranges::count(all, one) != 0; }

void note(uint32_t part, Parts& parts) {
  if (!has(parts, part)) parts.Add(part);
}

void blank(auto& blobs, const auto& is_lost, Parts& parts) {
  for (int part = 0; part < blobs.size(); ++part) {
    if (!is_lost(blobs[part])) continue;
    blobs[part] = 0;
    note(part, parts);
  }
}

bool blank(std::span<const store::BlobHash> lost, pb::Week& week, pb::WeekDamage& damage) {
  const std::vector<store::BlobHash> before = blobs_of(week);
  const auto is_lost = [lost](store::BlobHash blob) { return has(lost, blob); };
  // Only the index says which places the hours are of.
  const auto is_void = [&](store::BlobHash blob) { return is_lost(blob) || is_lost(week.index()); };
  blank(*week.mutable_roads(), is_lost, *damage.mutable_roads());
  blank(*week.mutable_hours(), is_void, *damage.mutable_hours());
  if (is_lost(week.index())) week.clear_index();
  return blobs_of(week) != before;
}

}  // namespace

bool cut_out(std::span<const store::BlobHash> lost, pb::Week& week) {
  if (std::ranges::find_first_of(lost, blobs_of(week)) == lost.end()) return false;
  week.set_generation(week.generation() + 1);
  if (pb::WeekDamage unseen; week.has_probes()) blank(lost, *week.mutable_probes(), unseen);
  if (pb::WeekDamage damage = week.damage(); blank(lost, week, damage)) {
    damage.set_generation(week.generation());
    // A new week comes into use after as many.
    damage.set_half_hours_owed(history::kSlotsInDay);
    *week.mutable_damage() = std::move(damage);
  }
  return true;
}

void keep_only(const pb::WeekDamage& damage, history::Week& week) {
  for (size_t index = 0; index < week.roads.size(); ++index) {
    if (!has(damage.roads(), index / kRoadsInBlob)) week.roads[index] = {};
  }
  for (size_t part = 0; part < week.hours.size(); ++part) {
    if (!has(damage.hours(), part)) week.hours[part].clear();
  }
}

void pass_on(const pb::WeekDamage& damage, pb::WeekDamage& heir) {
  for (const uint32_t part : damage.hours()) note(part, *heir.mutable_hours());
  heir.set_generation(std::max(heir.generation(), damage.generation()));
  heir.set_half_hours_owed(std::max(heir.half_hours_owed(), damage.half_hours_owed()));
}

}  // namespace kestrel::snapshot
