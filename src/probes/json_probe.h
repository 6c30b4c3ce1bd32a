#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::probes {

// Reads one JSON object, whose keys are those of probe_columns() in any spelling. Of several keys for one field the
// API's own counts, or else the one that is listed first. Appends the keys that did not count to `ignored`, if given.
Result<v1::Probe> probe_in_json(std::string_view json, std::vector<std::string>* ignored = nullptr);

}  // namespace kestrel::probes
