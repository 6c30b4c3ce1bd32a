#pragma once

#include <cstdio>
#include <string_view>

#include "base/printable.h"

namespace kestrel {

// One line on standard error, which may quote somebody else's text. It is lost if it cannot be written.
inline void tell(std::string_view line) { std::ignore = std::fputs((printable(line) + '\n').c_str(), stderr); }

}  // namespace kestrel
