#pragma once

#include "import/copies.h"
#include "map/road_network.h"

namespace kestrel::import {

// Keeps through traffic off service roads, with no penalty in any travel time.
//
// A *zone* is a connected group of such roads, with any few public streets behind them. A car that enters one from the
// main network drives on copies, which have no turns back onto that network; a car that starts inside drives on the
// originals. A zone with one gate is no shortcut and gets no copies. Whatever could be reached before still can.
// A service road that saves a long way round is taken for a through road, and is in no zone.
// It leaves alone the turns that are not public, which are for no_through.h.
void block_rat_runs(map::RoadNetwork& network, Copies& copies);

}  // namespace kestrel::import
