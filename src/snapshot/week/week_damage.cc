#include "snapshot/week/week_damage.h"

#include "snapshot/week/old_format.h"

namespace kestrel::snapshot {
namespace {

void note_loss(bool had_files, bool had_live_feed, pb::Week& week) {
  week.set_losses(week.losses() + 1);
  week.clear_offers();
  if (had_files) week.mutable_damage()->set_lacks_files(true);
  // A new week comes into use after as many.
  if (had_live_feed) week.mutable_damage()->set_half_hours_owed(history::kSlotsInDay);
}

void drop_lost(const auto& is_lost, google::protobuf::RepeatedField<uint64_t>& hashes) {
  hashes.erase(std::remove_if(hashes.begin(), hashes.end(), is_lost), hashes.end());
}

void cut_out_of_tables(const auto& is_lost, pb::Week& week) {
  const pb::WeekFit& fit = week.fit();
  if (is_lost(fit.rhythms()) || std::ranges::any_of(fit.roads(), is_lost) || std::ranges::any_of(fit.ratios(), is_lost))
    week.clear_fit();
  uint64_t all_files = 0;
  for (const pb::WeekTable& table : week.tables()) all_files += table.files();
  for (pb::WeekTable& table : *week.mutable_tables()) {
    if (std::ranges::none_of(blobs_of(table), is_lost)) continue;
    for (auto* list : {table.mutable_roads(), table.mutable_flows(), table.mutable_prior()}) drop_lost(is_lost, *list);
    if (table.origin() == pb::WeekTable::LOAN) {
      week.set_loan(kStaleLoan);
      week.set_borrows_damage(true);
      continue;
    }
    note_loss(table.files() != 0, table.has_live_feed(), week);
    if (table.files() != 0) table.set_is_broken(true);
    if (!is_lost(table.sources())) continue;
    table.clear_sources();
    if (table.files() != 0) table.set_unlisted_files(table.unlisted_files() == 0 ? all_files : kUnknownFiles);
  }
}

void blank(const auto& is_lost, pb::Week& side) {
  std::ranges::replace_if(*side.mutable_roads(), is_lost, 0);
  std::ranges::replace_if(*side.mutable_hours(), is_lost, 0);
  if (!is_lost(side.index())) return;
  // Only the index says which places the hours are of.
  std::ranges::fill(*side.mutable_hours(), 0);
  side.clear_index();
  side.clear_summary();
}

// Leaves it as release 0.10.0 expects, whose owners may get it next.
void cut_out_of_old_week(const auto& is_lost, pb::Week& week) {
  const bool has_summary = week.summary().index() == week.index();
  const bool had_files = !has_summary || week.summary().files() != 0;
  const bool had_live_feed = !has_summary || week.summary().live_half_hours() != 0;
  note_loss(had_files, had_live_feed, week);
  if (had_files || had_live_feed) {
    pb::WeekDamage& damage = *week.mutable_damage();
    damage.set_has_gaps(true);
    if (std::ranges::any_of(week.roads(), is_lost)) damage.set_lacks_roads(true);
    if (had_files && is_lost(week.index())) {
      // Two hashes do not give that of their files together.
      const bool is_known =
          has_summary && (damage.unlisted_files() == 0 || damage.unlisted_files() == week.summary().files());
      damage.set_unlisted_files(is_known ? week.summary().files() : kUnknownFiles);
    }
  } else {
    week.set_borrows_damage(true);
  }
  week.clear_vendors();
  if (week.has_probes()) blank(is_lost, *week.mutable_probes());
  blank(is_lost, week);
}

}  // namespace

bool cut_out(std::span<const store::BlobHash> lost, pb::Week& week) {
  const auto is_lost = [lost](store::BlobHash blob) { return std::ranges::count(lost, blob) != 0; };
  if (std::ranges::none_of(blobs_of(week), is_lost)) return false;
  week.set_generation(week.generation() + 1);
  is_of_old_release(week) ? cut_out_of_old_week(is_lost, week) : cut_out_of_tables(is_lost, week);
  return true;
}

}  // namespace kestrel::snapshot
