#pragma once

#include "import/extract.h"

namespace kestrel::import {

// Drops the ways that Vehicle::national_ban closes. A way that crosses a border goes by where it starts.
void apply_national_ban(Extract& extract, const Vehicle& vehicle, Report& report);

}  // namespace kestrel::import
