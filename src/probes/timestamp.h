#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace kestrel::probes {

// Reads Unix seconds or milliseconds, which no date since 1973 confuses, or ISO 8601 with its zone, such as
// "2027-01-04T12:00:00.5+01:00". A time with no zone is ambiguous, and gives nothing.
std::optional<int64_t> parse_unix_ms(std::string_view text);
// The same for a number of seconds or milliseconds.
std::optional<int64_t> unix_ms_of_count(double count);

constexpr std::string_view kNotATime =
    "is not Unix seconds or milliseconds, or an ISO 8601 time with a zone such as 2027-01-04T12:00:00Z";

}  // namespace kestrel::probes
