#pragma once

namespace kestrel::traffic {

constexpr float square(float value) { return value * value; }

// A falling curve close to exp(-ratio), and cheaper.
constexpr float faded(float ratio) { return 1 / (1 + ratio * (1 + ratio * (0.5F + ratio * 0.25F))); }

}  // namespace kestrel::traffic
