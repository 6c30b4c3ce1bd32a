#pragma once

#include <string_view>

namespace kestrel::ingest {

// Whether a probe's `vehicle` names something that is known not to move as cars do. Fleets have any number of names for
// their cars, so an empty or unknown name is a car's. Letter case and punctuation do not matter.
bool is_other_than_car(std::string_view vehicle);

}  // namespace kestrel::ingest
