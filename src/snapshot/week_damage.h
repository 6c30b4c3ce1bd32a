// How a week goes on without blobs that every ingest node has lost, and gets their contents back.
#pragma once

#include "snapshot/week_format.h"

namespace kestrel::snapshot {

// Keeps all the rest, and notes the damage. Returns whether the week had any of those.
bool cut_out(std::span<const store::BlobHash> lost, pb::Week& week);

// What an index from before the latest loss stands for, and one that was itself lost.
void lose_sources(uint64_t taught_at, history::Week& week);
history::Week week_with_lost_index();

// Outlasts the index, as Week.files.
uint64_t hash_of_files(const history::Week& week);

// Strikes what an offer teaches off the week's lost sources, before it is added. Returns whether that ends the damage.
bool strike_off(const history::Week& offer, const pb::WeekDamage& damage, history::Week& week);

// Blanks all of an offer but what the week has lost of its `lost` sources, which must be the same for each. Returns the
// parts of the day that it has lost.
history::DayParts keep_lost(const pb::WeekDamage& damage, const history::Week& week, history::Week& offer);

// Adds what holds on any map: roads have other places there.
void pass_on(const pb::WeekDamage& damage, pb::WeekDamage& heir);

}  // namespace kestrel::snapshot
