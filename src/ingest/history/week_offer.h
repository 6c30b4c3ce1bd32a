// How a command hands a table of files to a region's owner, and tells that it was taken.
#pragma once

#include "ingest/history/week_tables.h"

namespace kestrel::ingest {

// Each of these is only for a week with the losses of `known`.
snapshot::pb::Week offer_of(WeekTable files, bool is_repeat, const snapshot::pb::Week& known, snapshot::Blobs& blobs);
snapshot::pb::Week offer_to_reset(const snapshot::pb::Week& known);
// This one has tables from the lost side of a fork, for WeekTables::regain.
snapshot::pb::Week offer_to_regain(std::deque<WeekTable> lost, const snapshot::pb::Week& known, snapshot::Blobs& blobs);
// Only such an offer is part of a week, and so has a generation.
inline bool is_to_regain(const snapshot::pb::Week& offer) { return offer.generation() != 0; }

// Returns the mark by which Week.offers lists the offer.
uint64_t mark_of_offer(const snapshot::pb::Week& offer);
bool has_taken(const snapshot::pb::Week& week, const snapshot::pb::Week& offer);

}  // namespace kestrel::ingest
