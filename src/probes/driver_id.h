#pragma once

#include <string_view>

namespace kestrel::probes {

// Why the text is no one driver's id, but what an export has left in the place of many. Empty if it may be one.
std::string_view fault_in_driver_id(std::string_view id);

}  // namespace kestrel::probes
