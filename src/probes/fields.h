// The fields of a probe, and what a file may call them.
#pragma once

#include <cstdint>
#include <vector>

#include "base/text.h"
#include "base/text_table.h"
#include "probes/timestamp.h"

namespace kestrel::probes {

enum Field : uint8_t { kDriver, kTime, kLon, kLat, kHeading, kSpeed, kAccuracy, kVehicle, kSequence, kFieldCount };

// One for each Field, with the API's name first, and last those that may mean something else.
inline std::vector<TextTable::Column> probe_columns() {
  return {{{"driver", "driver_id", "device_id", "vehicle_id", "device"}},
          {.names = {"unix_ms", "time", "timestamp"},
           .is_telltale = [](std::string_view cell) { return parse_unix_ms(cell).has_value(); }},
          {.names = {"lon", "lng", "long", "longitude"}, .is_numeric = true},
          {.names = {"lat", "latitude"}, .is_numeric = true},
          {{"heading", "bearing", "course"}, false},
          {{"speed", "speed_m_s", "speed_mps"}, false},
          {{"accuracy", "accuracy_m"}, false},
          {{"vehicle", "vehicle_type"}, false},
          {.names = {"sequence"}, .required = false, .needs_header = true}};
}

// A column of that name may mean something else, so what is no count is left out, and is no error.
inline std::optional<uint64_t> sequence_in(std::string_view text) {
  // Data frames save whole numbers in this way if their column has gaps.
  if (text.ends_with(".0") || text.ends_with(",0")) text.remove_suffix(2);
  return parse_number<uint64_t>(text);
}

}  // namespace kestrel::probes
