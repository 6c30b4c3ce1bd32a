// How a week goes on without blobs that every ingest node has lost. journal/damaged-week.md gives the reasons.
//
// Its remains stay in use, marked, and no gap in them is ever filled from a file. An import begins the week anew
// instead, as a new cluster would. The mark ends once that week has all the old one's files, and a day of the live feed
// if any of that was lost.
#pragma once

#include "snapshot/week/week_format.h"

namespace kestrel::snapshot {

// Keeps all the rest, and notes the loss. Returns whether the week had any of those.
bool cut_out(std::span<const store::BlobHash> lost, pb::Week& week);
// Takes it that anything which the week has learned may be missing.
void note_loss(pb::Week& week);
// Adds a week's damage to that of one which is made from it.
void pass_on(const pb::WeekDamage& damage, pb::WeekDamage& heir);

// Those that it knows or awaits.
std::set<history::Source> files_of(const history::Week& index);
pb::WeekSummary summary_of(const pb::Week& week, const history::Week& index);
// For a week whose index release 0.9.0 has written.
void renew_summary(const history::Week& index, pb::Week& week);

// Remains with a day of the live feed cannot be replaced, so only a reset drops them.
bool import_begins_anew(const pb::Week& week);
// What is left of it then. It has no blobs.
pb::Week begun_anew(pb::Week week);
// That of the week which an import would add to.
Result<history::Week> index_for_imports(const map::Map& map, const pb::Week& week, const BlobSource& blobs);

// Strikes off what the week has got back, and the damage with the last of it.
void strike_off(const history::Week& index, pb::Week& week);

// A week that knows and lacks nothing. As an offer, it replaces that one if it is still damaged.
pb::Week reset_of(const pb::Week& week);

}  // namespace kestrel::snapshot
