// Values that several commands take as one word. Each call throws a Failure that shows the form expected.
#pragma once

#include <string_view>
#include <vector>

#include "base/geo.h"
#include "base/ids.h"
#include "base/text.h"
#include "kestrel/v1/kestrel.pb.h"
#include "probes/timestamp.h"

namespace kestrel::cli {

// From `least`, which is at least 1, to `most` numbers with commas between.
template <typename T>
std::vector<T> parse_list(std::string_view text, size_t least, size_t most, std::string_view form) {
  std::vector<T> numbers = parse_numbers<T>(text);
  if (numbers.size() < least || numbers.size() > most) {
    fail(Code::kInvalidArgument, "'{}' is not {}", text, form);
  }
  return numbers;
}

inline v1::Point parse_point(std::string_view text) {
  const auto numbers = parse_list<double>(text, 2, 3, "LON,LAT[,HEADING]");
  if (!Coordinate::in_range(numbers[0], numbers[1])) {
    fail(Code::kInvalidArgument, "'{}' is not a place; write LON,LAT in degrees", text);
  }
  v1::Point point;
  point.set_lon(numbers[0]);
  point.set_lat(numbers[1]);
  if (numbers.size() == 3) point.set_heading(numbers[2]);
  return point;
}

// As Unix milliseconds. No text gives 0, which stands for now.
inline int64_t parse_time(std::string_view text) {
  const std::optional<int64_t> unix_ms = text.empty() ? 0 : probes::parse_unix_ms(text);
  if (!unix_ms) fail(Code::kInvalidArgument, "'{}' {}", text, probes::kNotATime);
  return *unix_ms;
}

inline SnapshotId parse_snapshot_id(std::string_view text) {
  const SnapshotId id = parse_list<SnapshotId>(text, 1, 1, "a snapshot's id").front();
  if (id == 0) fail(Code::kInvalidArgument, "no snapshot has the id 0");
  return id;
}

}  // namespace kestrel::cli
