#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"
#include "probes/fields.h"

namespace kestrel::probes {

// For each Field, a JSON pointer to where it lies in an object. Empty for a field that is found by its name.
using FieldMap = std::array<std::string, kFieldCount>;

// Each entry is like "lon=location.coordinates.0" or "lon=/location/coordinates/0".
Result<FieldMap> parse_field_map(std::span<const std::string> entries);

// A schema registry's serializer puts a zero byte and the schema's id before the JSON, which needs neither to be read.
// No JSON begins with a zero byte.
inline std::string_view without_schema_id(std::string_view message) {
  constexpr size_t kPrefixBytes = 5;
  return message.size() > kPrefixBytes && message.front() == '\0' ? message.substr(kPrefixBytes) : message;
}

// Reads one JSON object, whose keys are those of probe_columns() in any spelling. Of several keys for one field the
// API's own counts, or else the one that is listed first. A key that `fields` leads into gives no other field.
// Adds to `ignored`, if given, the keys that did not count and the optional fields' paths that lead nowhere, each once.
Result<v1::Probe> probe_in_json(std::string_view json, const FieldMap& fields,
                                std::vector<std::string>* ignored = nullptr);

}  // namespace kestrel::probes
