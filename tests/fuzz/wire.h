// Targets whose bytes come from the network, and so may come in any pieces.
#pragma once

#include "fuzz/parsers.h"

namespace kestrel::fuzz {

std::vector<Parser> wire_parsers();

}  // namespace kestrel::fuzz
