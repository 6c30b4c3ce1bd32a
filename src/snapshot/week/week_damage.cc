#include "snapshot/week/week_damage.h"

#include "base/hash.h"

namespace kestrel::snapshot {
namespace {

using history::Source;

// A hash that no files match.
constexpr uint64_t kUnknownFiles = 1;

// Two hashes do not give that of their files together, which may overlap.
void add_unlisted(uint64_t files, pb::WeekDamage& damage) {
  if (files == 0 || files == damage.unlisted_files()) return;
  damage.set_unlisted_files(damage.unlisted_files() == 0 ? files : kUnknownFiles);
}

pb::WeekSummary summary_or_worst(const pb::Week& week) {
  if (week.summary().index() == week.index()) return week.summary();
  pb::WeekSummary worst;
  worst.set_files(kUnknownFiles);
  worst.set_live_half_hours(history::kSlotsInDay);
  return worst;
}

bool lacks_nothing(const pb::WeekDamage& damage) { return !damage.lacks_files() && damage.half_hours_owed() == 0; }

void blank(const auto& is_lost, pb::Week& side) {
  std::ranges::replace_if(*side.mutable_roads(), is_lost, 0);
  std::ranges::replace_if(*side.mutable_hours(), is_lost, 0);
  if (!is_lost(side.index())) return;
  // Only the index says which places the hours are of.
  std::ranges::fill(*side.mutable_hours(), 0);
  side.clear_index();
  side.clear_summary();
}

}  // namespace

bool cut_out(std::span<const store::BlobHash> lost, pb::Week& week) {
  const auto is_lost = [lost](store::BlobHash blob) { return std::ranges::count(lost, blob) != 0; };
  const auto is_hit = [&](const pb::Week& side) { return std::ranges::any_of(blobs_of(side), is_lost); };
  if (!is_hit(week)) return false;
  week.set_generation(week.generation() + 1);
  week.set_losses(week.losses() + 1);
  note_loss(week);
  if (std::ranges::any_of(week.roads(), is_lost)) week.mutable_damage()->set_lacks_roads(true);
  if (is_lost(week.index())) add_unlisted(summary_or_worst(week).files(), *week.mutable_damage());
  // Mixing anew would spread a side's loss to the whole. Without its index, the whole takes files that a side refuses.
  if (is_hit(week.probes()) || is_hit(week.vendors()) || is_lost(week.index())) week.clear_vendors();
  if (week.has_probes()) blank(is_lost, *week.mutable_probes());
  blank(is_lost, week);
  // It had only a loan, and takes that again.
  if (lacks_nothing(week.damage())) week = reset_of(week);
  return true;
}

void note_loss(pb::Week& week) {
  const pb::WeekSummary had = summary_or_worst(week);
  pb::WeekDamage& damage = *week.mutable_damage();
  damage.set_has_gaps(true);
  if (had.files() != 0) damage.set_lacks_files(true);
  // A new week comes into use after as many.
  if (had.live_half_hours() != 0) damage.set_half_hours_owed(history::kSlotsInDay);
}

void pass_on(const pb::WeekDamage& damage, pb::WeekDamage& heir) {
  // Even if that week had begun anew, the heir may know from another what those roads still lack.
  heir.set_has_gaps(true);
  if (damage.lacks_files()) heir.set_lacks_files(true);
  add_unlisted(damage.unlisted_files(), heir);
  heir.set_half_hours_owed(std::max(heir.half_hours_owed(), damage.half_hours_owed()));
}

std::set<Source> files_of(const history::Week& index) {
  std::set<Source> files = index.awaited;
  std::ranges::copy_if(index.sources(), std::inserter(files, files.end()), &Source::is_of_file);
  return files;
}

pb::WeekSummary summary_of(const pb::Week& week, const history::Week& index) {
  pb::WeekSummary summary;
  summary.set_index(week.index());
  for (const Source& source : files_of(index)) {
    for (const uint32_t mark : source.marks) summary.set_files(mix64(summary.files() + mix64(source.slot) + mark));
  }
  summary.set_live_half_hours(std::ranges::count_if(index.sources(), &Source::is_live));
  return summary;
}

void renew_summary(const history::Week& index, pb::Week& week) {
  const pb::WeekSummary before = std::exchange(*week.mutable_summary(), summary_of(week, index));
  // That release drops the list of those that are awaited.
  if (week.damage().lacks_files() && before.files() != week.summary().files())
    add_unlisted(before.files(), *week.mutable_damage());
  week.set_generation(week.generation() + 1);
}

bool import_begins_anew(const pb::Week& week) {
  return week.unreadable() ||
         (week.damage().has_gaps() && summary_or_worst(week).live_half_hours() < history::kSlotsInDay);
}

pb::Week begun_anew(pb::Week week) {
  pb::Week next = reset_of(week);
  if (week.unreadable()) return next;
  note_loss(week);
  *next.mutable_damage() = week.damage();
  next.mutable_damage()->clear_has_gaps();
  next.mutable_damage()->clear_lacks_roads();
  return next;
}

Result<history::Week> index_for_imports(const map::Map& map, const pb::Week& week, const BlobSource& blobs) {
  if (week.unreadable()) return history::Week{};
  Result<history::Week> index = load_week_index(map, week, blobs);
  if (!index || !import_begins_anew(week)) return index;
  history::Week empty;
  empty.awaited = files_of(*index);
  return empty;
}

void strike_off(const history::Week& index, pb::Week& week) {
  pb::WeekDamage& damage = *week.mutable_damage();
  const bool has_files = damage.lacks_files() && !damage.has_gaps() && index.awaited.empty() &&
                         (damage.unlisted_files() == 0 || damage.unlisted_files() == week.summary().files());
  if (!has_files && !lacks_nothing(damage)) return;
  week.set_generation(week.generation() + 1);
  damage.clear_lacks_files();
  damage.clear_unlisted_files();
  if (lacks_nothing(damage)) week.clear_damage();
}

pb::Week reset_of(const pb::Week& week) {
  pb::Week next;
  next.set_generation(week.generation());
  next.set_losses(week.losses());
  next.set_began_anew(true);
  return next;
}

}  // namespace kestrel::snapshot
