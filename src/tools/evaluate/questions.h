// Dated questions, answered with what was known when each was asked.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/line_reader.h"
#include "kestrel/v1/kestrel.pb.h"
#include "map/map.h"
#include "tools/evaluate/progress.h"
#include "traffic/fix.h"

namespace kestrel::evaluate {

struct DatedQuestion {
  std::string id;
  int64_t ask_unix_ms = 0;
  // One that is no later than the question means now.
  int64_t depart_unix_ms = 0;
  v1::Point from;
  v1::Point to;
  // Empty if a point is off the map, or there is no route.
  std::optional<uint32_t> answer_ms;
};

// Throws a Failure that names a bad line.
std::vector<DatedQuestion> read_questions(LineReader lines);

// The fixes ascend by time. The questions may come in any order.
void answer_questions(const map::Map& map, std::span<const traffic::Fix> fixes, std::span<DatedQuestion> questions,
                      const Progress& progress);

// As CSV, with the likely range if that is wanted.
std::string format_answers(std::span<const DatedQuestion> questions, bool with_range);

}  // namespace kestrel::evaluate
