#pragma once

#include <functional>
#include <string_view>

namespace kestrel::evaluate {

// Is told of each step of a long run, and how much of it is done, from 0 to 1. It is called from one thread at a time.
using Progress = std::function<void(std::string_view step, double done)>;

}  // namespace kestrel::evaluate
