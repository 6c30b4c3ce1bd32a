// The drivers' TrackSummaries, as columns of a seal's evidence.
#pragma once

#include <span>

#include "base/error.h"
#include "ingest/owner/evidence.pb.h"
#include "traffic/known_driver.h"

namespace kestrel::ingest {

// Both take the drivers in the order of the other columns.
void encode_tracks(std::span<const traffic::KnownDriver> drivers, pb::KnownDrivers& out);
// Fails if the columns do not fit the drivers. It leaves them as they are if there are no such columns.
Result<> decode_tracks(const pb::KnownDrivers& in, std::span<traffic::KnownDriver> drivers);

}  // namespace kestrel::ingest
