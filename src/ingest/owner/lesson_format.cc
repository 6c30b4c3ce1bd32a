#include "ingest/owner/lesson_format.h"

#include <cmath>
#include <utility>

namespace kestrel::ingest {
namespace {

struct Scale {
  char code_of(float value) const {
    const int64_t code = std::lrint(std::copysign(std::sqrt(std::abs(value) * units), value));
    return static_cast<char>(std::clamp(code, least, most));
  }
  float value_of(char byte) const {
    const float code =
        least < 0 ? static_cast<float>(static_cast<int8_t>(byte)) : static_cast<float>(static_cast<uint8_t>(byte));
    return code * std::abs(code) / units;
  }

  float units;
  int64_t least;
  int64_t most;
};
constexpr Scale kPaces{6400, 1, UINT8_MAX};
constexpr Scale kWaits{64, INT8_MIN, INT8_MAX};
constexpr Scale kPassages{36, 1, UINT8_MAX};

auto damaged() { return error(Code::kDataLoss, "a checkpoint's lesson is damaged"); }

}  // namespace

pb::Lesson encode_lesson(const history::Lesson& lesson) {
  pb::Lesson stored;
  stored.set_slot(lesson.source.slot);
  for (uint32_t last = 0; const history::Lesson::Road& road : lesson.roads) {
    stored.add_index_steps(static_cast<int32_t>(road.index - std::exchange(last, road.index)));
    stored.mutable_paces()->push_back(kPaces.code_of(road.going.pace));
    stored.mutable_waits()->push_back(kWaits.code_of(road.going.wait_s));
    stored.mutable_passages()->push_back(kPassages.code_of(road.passages));
    stored.mutable_are_several()->push_back(road.is_lone == 0 ? 1 : 0);
  }
  return stored;
}

Result<history::Lesson> decode_lesson(const pb::Lesson& stored, size_t segments) {
  const size_t count = stored.index_steps_size();
  if (stored.paces().size() != count || stored.waits().size() != count || stored.passages().size() != count)
    return damaged();
  history::Lesson lesson{{stored.slot()}};
  lesson.roads.reserve(count);
  for (uint32_t index = 0; const int32_t step : stored.index_steps()) {
    index += step;
    if (index >= segments) return damaged();
    const size_t at = lesson.roads.size();
    lesson.roads.push_back({index,
                            {kPaces.value_of(stored.paces()[at]), kWaits.value_of(stored.waits()[at])},
                            kPassages.value_of(stored.passages()[at]),
                            at < stored.are_several().size() && stored.are_several()[at] != 0 ? 0U : 1U});
  }
  return lesson;
}

}  // namespace kestrel::ingest
