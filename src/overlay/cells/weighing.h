#pragma once

#include <span>

#include "map/roads.h"

namespace kestrel::overlay::kernels {

// Writes the bits of map::weight_of(), with any wait, for each of `segments`. `waits` is null if there are none.
void weigh(uint32_t* out, std::span<const map::Segment> segments, const map::Speed* speeds, const map::Wait* waits);

}  // namespace kestrel::overlay::kernels
