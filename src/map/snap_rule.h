// The penalties that snapping adds to a road's distance from a pin, in metres.
#pragma once

namespace kestrel::map {

// For a segment with Segment::kIsland. A pin further than this from connected roads stays on its island.
constexpr float kIslandM = 500;

// With a heading: for a road at right angles to it. It goes with 1 - cos(angle), so the opposite way costs twice this.
constexpr float kCrosswiseM = 30;
constexpr float kMovingInTunnelM = 5;

// Without a heading the pin is likely an address, which is neither under the ground nor on a motorway or a ferry.
constexpr float kStandingInTunnelM = 40;
constexpr float kNoStoppingM = 15;

// The best road's other direction is kept too if it scores at most this much more: for a heading within 20 degrees of
// crosswise, or for none.
constexpr float kBothWaysM = 20;

// A pin this close to a road's centre line is on neither kerb.
constexpr float kCentreLineM = 0.5;

}  // namespace kestrel::map
