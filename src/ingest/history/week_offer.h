// How a command hands a table of files to a region's owner, and tells that it was taken.
#pragma once

#include "ingest/history/week_tables.h"

namespace kestrel::ingest {

// Each of these is only for a week with the losses of `known`.
snapshot::pb::Week offer_of(WeekTable files, bool is_repeat, const snapshot::pb::Week& known, snapshot::Blobs& blobs);
snapshot::pb::Week offer_to_reset(const snapshot::pb::Week& known);

// Returns the mark by which Week.offers lists the offer.
uint64_t mark_of_offer(const snapshot::pb::Week& offer);
bool has_taken(const snapshot::pb::Week& week, const snapshot::pb::Week& offer);

}  // namespace kestrel::ingest
