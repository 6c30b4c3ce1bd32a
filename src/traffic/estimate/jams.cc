#include "traffic/estimate/jams.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/prefetch.h"
#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

constexpr double kClockStartS = 100'000;
constexpr float kWitnessLastsS = 75;
// A car that was about to leave when the jam began proves nothing.
constexpr float kOnsetS = 4;
constexpr float kWeightNeeded = 1.5F;
constexpr float kDoubtMemoryS = 30;
constexpr float kWaiterWeight = 0.3F;
constexpr float kFreeDoubt = 0.3F;
constexpr float kUncertainPasserWeight = 0.7F;
constexpr float kBarringDoubt = 1.5F;
constexpr float kPasserWeight = 0.4F;
constexpr float kUnhinderedPace = 2.4F;
constexpr float kPassedShare = 0.3F;
constexpr float kPassedStoodS = 100;
constexpr float kWitnessesNeeded = 3;
// Witnesses this far apart along a road are in one jam, and it is taken to reach this far beyond them.
constexpr float kTogetherM = 500;
constexpr float kBeyondM = 350;
constexpr int kMaxSegmentsWalked = 40;

}  // namespace

Jams::Jams(const map::Map& map, RegionId region)
    : segments_(map.region(region).segments),
      corridors_(map, region),
      passers_(segments_.size()),
      now_s_(kClockStartS) {
  for (const SegmentId id : segments_) {
    passers_[segments_.index_of(id)] = {static_cast<float>(map.segment(id).free_flow.kmh() / 3.6),
                                        static_cast<float>(map.segment(id).length_cm) / 100};
  }
}

Jams::Second Jams::seconds_ago(float age_s) const {
  return static_cast<Second>(now_s_ - std::min<double>(age_s, kClockStartS / 2));
}

void Jams::add(const Observations& observations) {
  constexpr size_t kAhead = 16;
  const std::span<const Passage> passages = observations.passages;
  for (size_t i = 0; i < passages.size(); ++i) {
    const SegmentId later = passages[std::min(i + kAhead, passages.size() - 1)].segment;
    if (segments_.contains(later)) prefetch(&passers_[segments_.index_of(later)]);
    if (passages[i].left && segments_.contains(passages[i].segment)) note_passer(passages[i]);
  }
  for (const Wait& wait : observations.waits) {
    if (segments_.contains(wait.segment))
      add_doubt(segments_.index_of(wait.segment), kWaiterWeight * wait.seconds / kDoubtMemoryS);
  }
  for (const Complaint& complaint : observations.complaints) {
    if (!segments_.contains(complaint.segment) || complaint.age_s > kWitnessLastsS) continue;
    witnesses_.push_back({segments_.index_of(complaint.segment), complaint.driver, complaint.weight,
                          seconds_ago(complaint.age_s), seconds_ago(complaint.age_s + complaint.lasted_s - kOnsetS),
                          complaint.pace});
  }
}

float Jams::doubt_on(uint32_t index) const {
  return passers_[index].doubt * faded(static_cast<float>(seconds_ago(0) - passers_[index].counted) / kDoubtMemoryS);
}

void Jams::add_doubt(uint32_t index, float doubt) {
  passers_[index].doubt = doubt_on(index) + doubt;
  passers_[index].counted = seconds_ago(0);
}

void Jams::note_passer(const Passage& passage) {
  Passers& passers = passers_[segments_.index_of(passage.segment)];
  const bool is_unhindered = passage.moving_s * passers.free_flow_m_s < kUnhinderedPace * passage.driven_m &&
                             passage.driven_m > kPassedShare * passers.length_m && passage.stood_s < kPassedStoodS;
  if (!is_unhindered) return;
  if (!passage.is_certain) {
    const bool is_new = std::exchange(passers.latest_uncertain, passage.driver) != passage.driver;
    if (is_new)
      add_doubt(segments_.index_of(passage.segment), kUncertainPasserWeight * faded(passage.age_s / kDoubtMemoryS));
    return;
  }
  const size_t slot = passers.drivers[0] == passage.driver ? 0 : 1;
  const Second when = seconds_ago(passage.age_s);
  if (when <= passers.when[slot]) return;
  passers.when[slot] = when;
  passers.drivers[slot] = passage.driver;
  if (passers.when[1] > passers.when[0]) {
    std::swap(passers.when[0], passers.when[1]);
    std::swap(passers.drivers[0], passers.drivers[1]);
  }
}

void Jams::restore(Jammed jammed, float age_s) {
  for (DriverTag driver = 0; driver < kWitnessesNeeded; ++driver) {
    const Second heard = seconds_ago(age_s);
    witnesses_.push_back({jammed.index, driver, 1, heard, heard, jammed.pace});
  }
}

// Leaves each driver's latest word on each segment, if it still stands, ordered by segment.
void Jams::drop_void_witnesses() {
  std::ranges::stable_sort(witnesses_, {}, [](const Witness& w) { return std::tuple{w.index, w.driver, w.heard}; });
  const Second oldest = seconds_ago(kWitnessLastsS);
  size_t kept = 0;
  for (size_t i = 0; i < witnesses_.size(); ++i) {
    const Witness& witness = witnesses_[i];
    const bool is_replaced = i + 1 < witnesses_.size() && witnesses_[i + 1].index == witness.index &&
                             witnesses_[i + 1].driver == witness.driver;
    const bool is_overtaken = passers_[witness.index].when[1] > witness.since;
    if (is_replaced || is_overtaken || witness.heard < oldest || witness.weight == 0) continue;
    witnesses_[kept++] = witness;
  }
  witnesses_.resize(kept);
}

std::span<const Jams::Witness> Jams::witnesses_on(uint32_t index) const {
  return std::ranges::equal_range(witnesses_, index, {}, &Witness::index);
}

// Visits the segments within `reach_m` of one along its corridor, up to the first that `passers` drivers have got
// through after `since`.
template <typename Visit>
void Jams::walk(uint32_t from, float reach_m, Second since, size_t passers, Visit visit) const {
  for (const Corridors::Way way : {Corridors::kAhead, Corridors::kBehind}) {
    float walked_m = 0;
    uint32_t index = corridors_.next(from, way);
    for (int count = 0; count < kMaxSegmentsWalked && index != Corridors::kEnd && walked_m < reach_m; ++count) {
      if (passers_[index].when[passers - 1] > since) break;
      const float length_m = passers_[index].length_m;
      visit(index, std::min(1.F, (reach_m - walked_m) / std::max(length_m, 1.F)));
      walked_m += length_m;
      index = corridors_.next(index, way);
    }
  }
}

float Jams::confirmed_pace(uint32_t index, Second since) {
  nearby_.clear();
  float weight = passers_[index].when[0] > since ? -kPasserWeight : 0;
  const auto gather = [&](uint32_t other, float) {
    weight -= std::max(0.F, doubt_on(other) - kFreeDoubt);
    std::ranges::copy(witnesses_on(other), std::back_inserter(nearby_));
  };
  gather(index, 1);
  // A crowd on the segment itself needs no support.
  if (nearby_.size() < 4 * kWitnessesNeeded) walk(index, kTogetherM, since, 2, gather);

  std::ranges::sort(nearby_, {}, [](const Witness& w) { return std::tuple{w.driver, ~w.heard, w.index}; });
  nearby_.erase(std::ranges::unique(nearby_, {}, &Witness::driver).begin(), nearby_.end());
  for (const Witness& witness : nearby_) weight += witness.weight;
  if (weight < kWeightNeeded) return 0;
  const auto median = nearby_.begin() + static_cast<ptrdiff_t>((nearby_.size() - 1) / 2);
  std::ranges::nth_element(nearby_, median, {}, &Witness::pace);
  return median->pace;
}

std::vector<Jams::Jammed> Jams::find() {
  drop_void_witnesses();
  std::vector<Jammed> jammed;
  std::vector<Jammed> beyond;
  for (size_t first = 0; first < witnesses_.size();) {
    const uint32_t index = witnesses_[first].index;
    const std::span<const Witness> here = witnesses_on(index);
    first += here.size();
    const Second since = std::ranges::min(here, {}, &Witness::since).since;
    const float pace = confirmed_pace(index, since);
    if (pace == 0) continue;
    jammed.push_back({index, pace});
    walk(index, kBeyondM, since, 1, [&](uint32_t other, float share) {
      if (doubt_on(other) < kBarringDoubt) beyond.push_back({other, 1 + (pace - 1) * share});
    });
  }
  // A segment's own witnesses come first, and then the slowest jam that reaches it.
  std::ranges::sort(beyond, std::greater{}, &Jammed::pace);
  jammed.insert(jammed.end(), beyond.begin(), beyond.end());
  std::ranges::stable_sort(jammed, {}, &Jammed::index);
  jammed.erase(std::ranges::unique(jammed, {}, &Jammed::index).begin(), jammed.end());
  return jammed;
}

}  // namespace kestrel::traffic
