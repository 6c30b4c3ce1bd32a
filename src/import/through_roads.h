#pragma once

#include <vector>

#include "map/road_network.h"

namespace kestrel::import {

// What a segment is to a car that only passes through.
enum class Passage : uint8_t { kBarred, kService, kMain };

// Finds the service roads that are really through roads: those that save a car on the main network a long way round.
// It takes as few as will do, so the car parks beside them stay closed to through traffic.
std::vector<SegmentId> find_through_roads(const map::RoadNetwork& network, IdVector<SegmentId, Passage> passages);

}  // namespace kestrel::import
