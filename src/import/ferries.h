#pragma once

#include "import/extract.h"

namespace kestrel::import {

// Gives ferry ways what only their lines' relations say: the duration, or that no line on the way takes cars.
void apply_ferry_relations(Extract& extract, Report& report);

}  // namespace kestrel::import
