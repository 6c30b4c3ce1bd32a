#include "experiments/jam_sums/questions.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace kestrel::jam_sums {
namespace {

constexpr float kNearWindowM = 80;
constexpr float kFarWindowM = 250;
// No segment costs more for each metre, or more than so many times what the second most delayed driver near it has
// lost.
constexpr float kMostSPerM = 2.5F;
constexpr float kMostLosses = 5;

enum Window : uint8_t { kOwn, kNearAhead, kFarAhead, kAsideAhead, kNearBehind, kFarBehind, kAsideBehind };

// Calls visit(index, metres between it and the start) for the segments that a road's far window reaches.
void along(const Corridors& corridors, uint32_t start, Corridors::Way way, const auto& visit) {
  float metres = 0;
  for (uint32_t index = corridors[start].next[way]; index != Corridors::kEnd && metres < kFarWindowM;
       index = corridors[index].next[way]) {
    visit(index, metres);
    metres += corridors[index].length_m;
  }
}

// The two different drivers who have lost most.
struct Testimony {
  void add(const Witness& witness) {
    heard = std::max(heard, witness.heard);
    Witness& rival = best[witness.driver == best[0].driver ? 0 : 1];
    if (witness.lost_s > rival.lost_s) rival = witness;
    if (best[1].lost_s > best[0].lost_s) std::swap(best[0], best[1]);
  }

  std::array<Witness, 2> best;
  int32_t heard = INT32_MIN;
};

uint8_t in_steps(float value) { return static_cast<uint8_t>(std::clamp(value * kStepsPerUnit + 0.5F, 0.F, 255.F)); }

// The bits of a float are close to its logarithm, so this is about log2(1 + sum) in steps, at a fraction of the cost.
uint8_t log_in_steps(float sum) {
  constexpr int kDroppedBits = 18;
  static_assert(1 << (23 - kDroppedBits) == kStepsPerUnit);
  const int32_t steps = (std::bit_cast<int32_t>(1 + sum) - std::bit_cast<int32_t>(1.F)) >> kDroppedBits;
  return static_cast<uint8_t>(std::clamp(steps, 0, 255));
}

class Asker {
 public:
  Asker(const Sums& sums, const map::Map& map, const Corridors& corridors)
      : sums_(sums), map_(map), corridors_(corridors) {}

  void describe(Question& question, const Testimony& testimony) {
    windows_ = {};
    pool(kOwn, question.index, 1);
    pool_side_roads(kAsideAhead, question.index);
    float to_light_m = corridors_[question.index].has_lights ? 0 : 300;
    for (const Corridors::Way way : {Corridors::kAhead, Corridors::kBehind}) {
      const bool is_ahead = way == Corridors::kAhead;
      along(corridors_, question.index, way, [&](uint32_t index, float metres) {
        const float length_m = std::max(corridors_[index].length_m, 0.1F);
        const float near = std::clamp((kNearWindowM - metres) / length_m, 0.F, 1.F);
        const float far = std::min((kFarWindowM - metres) / length_m, 1.F) - near;
        pool(is_ahead ? kNearAhead : kNearBehind, index, std::sqrt(near));
        pool(is_ahead ? kFarAhead : kFarBehind, index, std::sqrt(far));
        if (!is_ahead || metres < kNearWindowM) pool_side_roads(is_ahead ? kAsideAhead : kAsideBehind, index);
        if (is_ahead && corridors_[index].has_lights) to_light_m = std::min(to_light_m, metres + length_m);
      });
    }
    auto input = question.inputs.begin();
    for (const SumVector& window : windows_) input = std::ranges::transform(window, input, log_in_steps).out;
    const map::Segment& segment = map_.segment(corridors_.segments()[question.index]);
    const auto flag = [&](auto which) { return segment.has(which) ? 1.F : 0.F; };
    const std::array<float, kFacts> facts{
        std::log(corridors_[question.index].length_m + 5) - 1.5F,
        sums_.free_m_s(question.index) / 10,
        static_cast<float>(segment.road_class) / 4,
        flag(map::Segment::kSignal),
        flag(map::Segment::kTunnel),
        flag(map::Segment::kLink),
        to_light_m / 150,
        corridors_[question.index].next[Corridors::kAhead] == Corridors::kEnd ? 1.F : 0.F,
        std::log1p(std::max(question.ordinary_s, 0.F) / 5),
        std::log1p(question.most_s / 20),
        std::log1p(testimony.best[0].lost_s / 20),
        std::log1p(testimony.best[1].lost_s / 20)};
    std::ranges::transform(facts, input, in_steps);
  }

 private:
  void pool(Window window, uint32_t index, float weight) {
    if (weight <= 0) return;
    const auto [found, is_new] = known_.try_emplace(index);
    if (is_new) found->second = sums_.of(index);
    for (size_t sum = 0; sum < kSums; ++sum) windows_[window][sum] += weight * found->second[sum];
  }
  // A ramp runs beside its motorway for more than its first segment.
  void pool_side_roads(Window window, uint32_t from) {
    corridors_.for_each_side_road(from, [&](uint32_t index) {
      pool(window, index, 1);
      const uint32_t next = corridors_[index].next[Corridors::kAhead];
      if (next != Corridors::kEnd) pool(window, next, 1);
    });
  }

  const Sums& sums_;
  const map::Map& map_;
  const Corridors& corridors_;
  std::unordered_map<uint32_t, SumVector> known_;
  std::array<SumVector, kWindows> windows_{};
};

}  // namespace

float ordinary_delay_s(const Sums& sums, const Corridors& corridors, const traffic::Estimate& ordinary,
                       uint32_t index) {
  const float length_m = corridors[index].length_m;
  return length_m / traffic::metres_per_second(ordinary.speeds[index]) - length_m / sums.free_m_s(index) +
         static_cast<float>(ordinary.waits[index].seconds);
}

std::vector<Question> questions_of(const Sums& sums, const map::Map& map, const Corridors& corridors,
                                   const traffic::Estimate& ordinary, int32_t now) {
  std::unordered_map<uint32_t, Testimony> testimonies;
  for (const uint32_t witnessed : sums.witnessed_segments()) {
    const auto tell = [&](uint32_t index, float /*metres*/) {
      for (const Witness& witness : sums.witnesses(witnessed)) {
        if (witness.time > now - Sums::kWitnessS) testimonies[index].add(witness);
      }
    };
    tell(witnessed, 0);
    along(corridors, witnessed, Corridors::kAhead, tell);
    along(corridors, witnessed, Corridors::kBehind, tell);
  }
  std::vector<uint32_t> indexes;
  for (const auto& [index, testimony] : testimonies) {
    if (testimony.best[1].lost_s > 0 && corridors.segments().is_own(index)) indexes.push_back(index);
  }
  std::ranges::sort(indexes);

  Asker asker{sums, map, corridors};
  std::vector<Question> questions;
  questions.reserve(indexes.size());
  for (const uint32_t index : indexes) {
    const Testimony& testimony = testimonies[index];
    const float most_s = std::min(kMostSPerM * (corridors[index].length_m + 8), kMostLosses * testimony.best[1].lost_s);
    questions.push_back({index, most_s, ordinary_delay_s(sums, corridors, ordinary, index), testimony.heard});
    asker.describe(questions.back(), testimony);
  }
  return questions;
}

}  // namespace kestrel::jam_sums
