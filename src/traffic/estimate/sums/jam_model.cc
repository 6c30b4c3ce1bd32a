#include "traffic/estimate/sums/jam_model.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

constexpr auto kServedModel = std::bit_cast<JamModel>(std::to_array<float>({
#include "traffic/estimate/sums/jam_model.inc"
}));

// Adds up the rows of a layer, each times its input, and sets the negative sums to 0. Most inputs are 0 themselves.
template <typename Input, size_t kInputs>
JamModel::Row layer_output(const std::array<JamModel::Row, kInputs + 1>& rows,
                           const std::array<Input, kInputs>& inputs) {
  using Eight = float __attribute__((vector_size(32)));
  constexpr size_t kParts = sizeof(JamModel::Row) / sizeof(Eight);
  std::array<uint16_t, kInputs> used;
  size_t count = 0;
  for (size_t input = 0; input < kInputs; ++input) {
    used[count] = static_cast<uint16_t>(input);
    count += inputs[input] != 0;
  }
  Eight sums[kParts];
  std::memcpy(sums, &rows.back(), sizeof sums);
  for (const uint16_t input : std::span{used}.first(count)) {
    for (size_t part = 0; part < kParts; ++part) {
      Eight weights;
      std::memcpy(&weights, &rows[input][8 * part], sizeof weights);
      sums[part] += static_cast<float>(inputs[input]) * weights;
    }
  }
  JamModel::Row outputs;
  std::memcpy(outputs.data(), sums, sizeof outputs);
  for (float& output : outputs) output = std::max(output, 0.F);
  return outputs;
}

KESTREL_HOT_PATH float share_by(const JamModel& model, const JamQuestion& question) {
  const JamModel::Row hidden = layer_output(model.second, layer_output(model.first, question.inputs));
  float sum = model.last_bias[0];
  for (size_t unit = 0; unit < JamModel::kWidth; ++unit) sum += model.last[unit] * hidden[unit];
  // Unlike an exponential, a root is rounded alike everywhere.
  return (1 + sum / std::sqrt(4 + sum * sum)) / 2;
}

}  // namespace

const JamModel& JamModel::served() { return kServedModel; }

void JamModel::answer(std::span<JamQuestion> questions) const {
  for (JamQuestion& question : questions) question.delay_s = question.most_s * share_by(*this, question);
}

}  // namespace kestrel::traffic
