// How a week goes on without blobs that every ingest node has lost. journal/damaged-week.md gives the reasons.
//
// A loss touches only its own table, whose remains stay in use while the week is marked. Files are imported again into
// a sound table, and the broken one is dropped once that has them all. The live feed's loss is made up by another day
// of it. The usual speeds and a loan are simply made again.
#pragma once

#include "snapshot/week/week_format.h"

namespace kestrel::snapshot {

// As Week.loan, it names no weeks of the cars, so the loan is made again.
constexpr uint64_t kStaleLoan = 1;
// As WeekTable.unlisted_files, no files add up to it, so only a reset ends the damage.
constexpr uint64_t kUnknownFiles = 1;

// Keeps all the rest, and notes the loss. Returns whether the week had any of those.
bool cut_out(std::span<const store::BlobHash> lost, pb::Week& week);

}  // namespace kestrel::snapshot
