// A label's lengths take a route to each place on its region's border, yet a call's paths use only a few of them.
//
// So a node that sends a label of its own *owes* the lengths. In place of each it puts a mark that names the place, in
// bits that no length uses. Paths are chosen by their times alone, so the other node adds a mark as it would a length.
// The sum that comes back then tells which length is due. See journal/calls-near-borders.md.
#pragma once

#include "query/points.h"

namespace kestrel::query {

// Gives a label that has no lengths the marks.
void owe_lengths(overlay::Label& label);

// Replaces the marks in a matrix of parts with the lengths that they stand for. `side` has travelled, and only its held
// parts owe any. False if a mark names a place that its label has no path to.
bool pay_lengths(const overlay::Costs& costs, overlay::Search& search, const Side& side, overlay::Matrix& matrix);

}  // namespace kestrel::query
