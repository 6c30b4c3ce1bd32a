#include "probes/driver_id.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace kestrel::probes {
namespace {

// As databases, spreadsheets and languages spell them. The case matters, since "Nan" and "Na" are names.
constexpr auto kNoIds = std::to_array<std::string_view>(
    {"NULL", "Null", "null", "(null)", "\\N",   "None",    "nil",    "<nil>", "undefined", "NaN",   "nan",        "NA",
     "<NA>", "N/A",  "n/a",  "#N/A",   "#REF!", "#VALUE!", "#NAME?", "Total", "TOTAL",     "total", "Grand Total"});

// Like "3.56938E+14", with fewer digits than the number has. No hexadecimal id has the sign.
bool is_rounded(std::string_view id) {
  const size_t sign = id.find('+');
  if (sign == std::string_view::npos || sign < 2 || (id[sign - 1] != 'E' && id[sign - 1] != 'e')) return false;
  const std::string_view mantissa = id.substr(0, sign - 1);
  if (mantissa.find_first_not_of("0123456789.,") != std::string_view::npos) return false;
  if (mantissa.size() > 1 && mantissa.find_last_of(".,") != 1) return false;
  const size_t decimals = std::max<size_t>(mantissa.size(), 2) - 2;
  return parse_number<size_t>(id.substr(sign + 1)).value_or(0) > decimals;
}

}  // namespace

std::string_view fault_in_driver_id(std::string_view id) {
  if (std::ranges::find(kNoIds, id) != kNoIds.end()) return "stands for a missing value or a total, not for a driver";
  return is_rounded(id) ? "is a rounded number that many drivers may share; export the ids as text" : "";
}

}  // namespace kestrel::probes
