#include "experiments/jam_sums/estimator.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>

#include "base/hot_path.h"

namespace kestrel::jam_sums {
namespace {

// A smaller excess over ordinary traffic is not worth a new weight.
constexpr float kLeastExcessS = 0.5F;

using Jammed = traffic::Jams::Jammed;

class SumsEstimator final : public traffic::JamEstimator {
 public:
  using Find = std::function<std::vector<Jammed>(const Sums&, const map::Map&, const Corridors&,
                                                 const traffic::Estimate&, int32_t)>;

  SumsEstimator(const map::Map& map, const Corridors& corridors, Find find)
      : map_(map), corridors_(corridors), sums_(map, corridors), find_(std::move(find)) {}

  static traffic::MakeJamEstimator maker(const Find& find) {
    return [=](const map::Map& map, const Corridors& corridors) {
      return std::make_unique<SumsEstimator>(map, corridors, find);
    };
  }

  void add(const traffic::PieceGraph& graph, std::span<const traffic::DriverLeg> legs, int32_t now) override {
    for (const traffic::DriverLeg& leg : legs) sums_.add(graph, leg, now);
  }
  std::vector<Jammed> find(const traffic::Estimate& ordinary, int32_t now) override {
    sums_.take_stock(now);
    return find_(sums_, map_, corridors_, ordinary, now);
  }

 private:
  const map::Map& map_;
  const Corridors& corridors_;
  Sums sums_;
  Find find_;
};

}  // namespace

Model::Model(const std::filesystem::path& weights) : first_(kInputs + 1), second_(kWidth + 1) {
  std::ifstream file{weights};
  const auto read = [&](Layer& row) {
    for (float& weight : row) file >> weight;
  };
  std::ranges::for_each(first_, read);
  std::ranges::for_each(second_, read);
  read(last_);
  if (!(file >> last_bias_) || !(file >> std::ws).eof())
    fail(Code::kInvalidArgument, "{} does not hold a model of {} inputs; fit one with bench/jam_sums", weights.string(),
         kInputs);
}

KESTREL_HOT_PATH float Model::delay_s(const Question& question) const {
  const auto add = [](Layer& sums, const Layer& row, float value) {
    for (size_t unit = 0; unit < kWidth; ++unit) sums[unit] += value * row[unit];
  };
  Layer first = first_.back();
  for (size_t input = 0; input < kInputs; ++input) {
    if (question.inputs[input] != 0)
      add(first, first_[input], static_cast<float>(question.inputs[input]) / kStepsPerUnit);
  }
  Layer second = second_.back();
  for (size_t unit = 0; unit < kWidth; ++unit) add(second, second_[unit], std::max(first[unit], 0.F));
  float logit = last_bias_;
  for (size_t unit = 0; unit < kWidth; ++unit) logit += last_[unit] * std::max(second[unit], 0.F);
  return question.most_s / (1 + std::exp(-logit));
}

traffic::MakeJamEstimator estimator_by(const Model& model) {
  return SumsEstimator::maker([&model](const Sums& sums, const map::Map& map, const Corridors& corridors,
                                       const traffic::Estimate& ordinary, int32_t now) {
    std::vector<Jammed> jammed;
    for (const Question& question : questions_of(sums, map, corridors, ordinary, now)) {
      const float delay_s = model.delay_s(question);
      if (delay_s > std::max(question.ordinary_s, 0.F) + kLeastExcessS)
        jammed.push_back({.index = question.index, .delay_s = delay_s, .heard = question.heard});
    }
    return jammed;
  });
}

traffic::MakeJamEstimator recorder_of(std::function<bool()> is_wanted, OnQuestions on_questions) {
  return SumsEstimator::maker([is_wanted = std::move(is_wanted), on_questions = std::move(on_questions)](
                                  const Sums& sums, const map::Map& map, const Corridors& corridors,
                                  const traffic::Estimate& ordinary, int32_t now) {
    if (is_wanted()) {
      on_questions(corridors.segments(), questions_of(sums, map, corridors, ordinary, now),
                   [&](uint32_t index) { return ordinary_delay_s(sums, corridors, ordinary, index); });
    }
    return std::vector<Jammed>{};
  });
}

}  // namespace kestrel::jam_sums
