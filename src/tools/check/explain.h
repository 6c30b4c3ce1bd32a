// An archived answer, recomputed and taken apart road by road.
#pragma once

#include <string>

#include "snapshot/archive/archive.h"
#include "tools/check/results.pb.h"

namespace kestrel::check {

// The time is the one that the cluster gave for these points under that snapshot. Where several paths take that time,
// this may show another than its route did. Fails with `not_found` for a point off the map, or with no way between.
Result<pb::Explanation> explain(const snapshot::Archived& archived, const v1::Point& from, const v1::Point& to,
                                Profile profile = Profile::kCar);

// A table with a row for each step.
std::string explanation_text(const pb::Explanation& explanation);

}  // namespace kestrel::check
