#pragma once

#include "api/osrm/writer.h"
#include "directions/steps.h"

namespace kestrel::api::osrm {

// As an array.
void write_steps(Writer& json, std::span<const directions::Step> steps, std::string_view geometry_format);

}  // namespace kestrel::api::osrm
