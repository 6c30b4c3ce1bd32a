// The copies that there must be at any load: one in each team, and three in all.
#pragma once

#include "cluster/control/copies/ledger.h"

namespace kestrel::cluster {

// Gives the team each region that it lacks.
void cover(Ledger& ledger);

// Where teams are few, or share zones or machines, regions get further copies wherever there is room. In the team
// that the ledger is turned to, third copies give way to second ones.
void add_spare_copies(Ledger& ledger);

// Nodes come one by one, and the first are given the regions of the rest. They need not go on loading those, nor keep
// what a node that has come back serves again.
void dismiss_stand_ins(Ledger& ledger);

// Counts the nodes that are to keep the region, and those that will have room once their outgoing regions have gone.
size_t replicas_due(const Ledger& ledger, const ReplicaSet& set);

}  // namespace kestrel::cluster
