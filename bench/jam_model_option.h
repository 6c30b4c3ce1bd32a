#pragma once

#include <bit>
#include <fstream>
#include <memory>

#include "cli/command.h"
#include "traffic/estimate/sums/jam_model.h"
#include "traffic/region_traffic.h"

namespace kestrel::bench {

// Chooses the model of young jams: the one that nodes use, another fit, or none.
class JamModelOption {
 public:
  void add_to(CLI::App& app) {
    CLI::Option* const weights =
        app.add_option("--weights", weights_, "Judge young jams by this fit of bench/jam_sums");
    app.add_flag("--no-sums", is_off_, "Raise no young jams")->excludes(weights);
  }

  traffic::JudgeJams judge() const {
    if (is_off_) return [](std::span<traffic::JamQuestion>) {};
    if (weights_.empty()) return nullptr;
    std::array<float, sizeof(traffic::JamModel) / sizeof(float)> numbers{};
    std::ifstream file{weights_};
    char comma = 0;
    for (float& number : numbers) file >> number >> comma;
    if (!file || !(file >> std::ws).eof())
      fail(Code::kInvalidArgument, "{} does not hold {} weights; fit them with bench/jam_sums", weights_.string(),
           numbers.size());
    return std::bind_front(&traffic::JamModel::answer,
                           std::make_shared<traffic::JamModel>(std::bit_cast<traffic::JamModel>(numbers)));
  }

 private:
  std::filesystem::path weights_;
  bool is_off_ = false;
};

}  // namespace kestrel::bench
