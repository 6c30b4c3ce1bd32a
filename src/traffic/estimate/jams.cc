#include "traffic/estimate/jams.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "traffic/arithmetic.h"

namespace kestrel::traffic {
namespace {

constexpr uint32_t kClockStartS = 100'000;
// With the period of snapshots, this bounds how long a jam outlasts its last witness.
constexpr float kWitnessLastsS = 75;
// After a while a witness starts to lose this share of its weight.
constexpr float kFreshS = 15;
constexpr float kWeightLost = 0.8F;
constexpr float kInheritedLastsS = 45;
// A car that was about to leave when the jam began proves nothing.
constexpr float kOnsetS = 2;

// A driver weighs 1 at most.
constexpr float kWeightNeeded = 1.55F;
constexpr float kSinglePasserWeight = 0.7F;
// Among sixty cars at a rank a few always seem to creep, and downtown a passer may have been in the next street. So
// neither settles the matter, and both raise the weight needed. As much doubt as one device can cause is overlooked.
constexpr float kStanderDoubt = 0.5F;
constexpr float kUnsurePasserDoubt = 0.7F;
constexpr float kDoubtOverlooked = 0.7F;
constexpr float kDoubtMemoryS = 30;

// To get through is to drive this share of a segment faster than this, with no longer stop than a red light.
constexpr float kPassedShare = 0.3F;
constexpr float kPassedPace = 3.2F;
constexpr float kPassedStoodS = 100;

// Witnesses this far apart along a road are in one jam, unless a segment has a crowd of its own.
constexpr float kTogetherM = 300;
constexpr size_t kCrowd = 12;
// A jam is taken to reach this far beyond its witnesses, over segments with no passer and little doubt.
constexpr float kBeyondM = 350;
constexpr float kTaperM = 150;
constexpr float kBarringDoubt = 1.5F;
constexpr int kMaxSegmentsWalked = 40;

}  // namespace

void Jams::Defence::note_passer(DriverTag driver, Second when) {
  const size_t slot = passers[0] == driver ? 0 : 1;
  if (when <= passed[slot]) return;
  passed[slot] = when;
  passers[slot] = driver;
  if (passed[1] <= passed[0]) return;
  std::swap(passed[0], passed[1]);
  std::swap(passers[0], passers[1]);
}

float Jams::Defence::doubt_at(Second now) const {
  return doubt * faded(static_cast<float>(now - doubted) / kDoubtMemoryS);
}

void Jams::Defence::add_doubt(float more, Second now) {
  doubt = doubt_at(now) + more;
  doubted = now;
}

Jams::Jams(const map::Map& map, RegionId region)
    : segments_(map.region(region).segments), corridors_(map, region), now_s_(kClockStartS) {
  defences_.reserve(segments_.size());
  for (const SegmentId id : segments_) {
    const map::Segment& segment = map.segment(id);
    defences_.push_back({metres_per_second(segment.free_flow), static_cast<float>(segment.length_cm) / 100});
  }
}

Jams::Second Jams::seconds_ago(float age_s) const {
  return static_cast<Second>(now_s_ - std::min<double>(age_s, kClockStartS));
}

void Jams::add(const Observations& observations) {
  for_each_in(segments_, observations.passages, defences_,
              [&](const Passage& passage, Defence& defence) { add(passage, defence); });
  for_each_in(segments_, observations.waits, defences_, [&](const Wait& wait, Defence& defence) {
    defence.add_doubt(kStanderDoubt * wait.seconds / kDoubtMemoryS, seconds_ago(0));
  });
  for (const Complaint& complaint : observations.complaints) {
    if (!segments_.contains(complaint.segment) || complaint.age_s > kWitnessLastsS) continue;
    witnesses_.push_back({segments_.index_of(complaint.segment), complaint.driver, complaint.weight,
                          seconds_ago(complaint.age_s), seconds_ago(complaint.age_s + complaint.lasted_s - kOnsetS),
                          complaint.pace});
  }
}

void Jams::add(const Passage& passage, Defence& defence) {
  const bool got_through =
      passage.left_briskly && !passage.was_held_up && passage.driven_m > kPassedShare * defence.length_m &&
      passage.moving_s * defence.free_flow_m_s < kPassedPace * passage.driven_m && passage.stood_s < kPassedStoodS;
  if (!got_through) return;
  if (passage.is_certain) {
    defence.note_passer(passage.driver, seconds_ago(passage.age_s));
  } else if (std::exchange(defence.unsure_passer, passage.driver) != passage.driver) {
    defence.add_doubt(kUnsurePasserDoubt * faded(passage.age_s / kDoubtMemoryS), seconds_ago(0));
  }
}

// Leaves each driver's latest word on each segment, if it still stands.
void Jams::drop_void_witnesses() {
  const auto order = [](const Witness& w) { return std::pair{uint64_t{w.index} << 16 | w.driver, w.heard}; };
  const auto news = witnesses_.begin() + static_cast<ptrdiff_t>(sorted_);
  std::ranges::stable_sort(news, witnesses_.end(), {}, order);
  std::ranges::inplace_merge(witnesses_, news, {}, order);

  const Second oldest = seconds_ago(kWitnessLastsS);
  sorted_ = 0;
  for (size_t i = 0; i < witnesses_.size(); ++i) {
    const Witness& witness = witnesses_[i];
    const bool is_replaced = i + 1 < witnesses_.size() && order(witnesses_[i + 1]).first == order(witness).first;
    if (is_replaced || witness.heard < oldest) continue;
    if (defences_[witness.index].passed[1] <= witness.since) witnesses_[sorted_++] = witness;
  }
  witnesses_.resize(sorted_);
}

std::span<const Jams::Witness> Jams::witnesses_on(uint32_t index) const {
  return std::ranges::equal_range(witnesses_, index, {}, &Witness::index);
}

// Calls visit(segment, the share of it that is within `reach_m`, counting less towards the end) along a segment's
// corridor, both ways, up to the first that `passers` drivers have got through after `since`.
template <typename Visit>
void Jams::walk(uint32_t from, float reach_m, Second since, size_t passers, Visit visit) const {
  for (const Corridors::Way way : {Corridors::kAhead, Corridors::kBehind}) {
    float left_m = reach_m;
    uint32_t index = corridors_.next(from, way);
    for (int count = 0; count < kMaxSegmentsWalked && index != Corridors::kEnd && left_m > 0; ++count) {
      const Defence& defence = defences_[index];
      if (defence.passed[passers - 1] > since) break;
      const float within_m = std::min(left_m, defence.length_m);
      visit(index, within_m / std::max(defence.length_m, 1.F) * ramp(left_m - within_m / 2, 0, kTaperM));
      left_m -= defence.length_m;
      index = corridors_.next(index, way);
    }
  }
}

float Jams::confirmed_pace(uint32_t index, Second since) {
  nearby_.clear();
  float needed = kWeightNeeded + (defences_[index].passed[0] > since ? kSinglePasserWeight : 0);
  const auto hear = [&](uint32_t other, float) {
    needed += std::max(0.F, defences_[other].doubt_at(seconds_ago(0)) - kDoubtOverlooked);
    std::ranges::copy(witnesses_on(other), std::back_inserter(nearby_));
  };
  hear(index, 1);
  if (nearby_.size() < kCrowd) walk(index, kTogetherM, since, 2, hear);

  // A driver's latest word counts, so one who has since sped up or stopped is no witness.
  std::ranges::sort(nearby_, {}, [](const Witness& w) { return std::tuple{w.driver, ~w.heard, w.index}; });
  nearby_.erase(std::ranges::unique(nearby_, {}, &Witness::driver).begin(), nearby_.end());
  std::erase_if(nearby_, [](const Witness& w) { return w.weight == 0; });
  for (const Witness& witness : nearby_) {
    needed -= witness.weight *
              (1 - kWeightLost * ramp(static_cast<float>(seconds_ago(0) - witness.heard), kFreshS, kWitnessLastsS));
  }
  if (needed > 0) return 0;
  // The lower median, so that one of two cannot exaggerate.
  const auto median = nearby_.begin() + static_cast<ptrdiff_t>((nearby_.size() - 1) / 2);
  std::ranges::nth_element(nearby_, median, {}, &Witness::pace);
  return median->pace;
}

std::vector<Jams::Jammed> Jams::find() {
  drop_void_witnesses();
  const bool has_run_out = now_s_ > kClockStartS + kInheritedLastsS;
  std::erase_if(inherited_, [&](Jammed jam) { return has_run_out || defences_[jam.index].passed[1] >= kClockStartS; });

  std::vector<Jammed> jammed;
  std::vector<Jammed> presumed = inherited_;
  for (size_t first = 0; first < witnesses_.size();) {
    const uint32_t index = witnesses_[first].index;
    Second since = UINT32_MAX;
    for (; first < witnesses_.size() && witnesses_[first].index == index; ++first) {
      if (witnesses_[first].weight > 0) since = std::min(since, witnesses_[first].since);
    }
    const float pace = since == UINT32_MAX ? 0 : confirmed_pace(index, since);
    if (pace == 0) continue;
    jammed.push_back({index, pace});
    walk(index, kBeyondM, since, 1, [&](uint32_t other, float share) {
      if (defences_[other].doubt_at(seconds_ago(0)) < kBarringDoubt)
        presumed.push_back({other, 1 + (pace - 1) * share});
    });
  }
  // A segment's own witnesses come first, and then the slowest jam that is presumed to reach it.
  std::ranges::sort(presumed, std::greater{}, &Jammed::pace);
  jammed.insert(jammed.end(), presumed.begin(), presumed.end());
  std::ranges::stable_sort(jammed, {}, &Jammed::index);
  jammed.erase(std::ranges::unique(jammed, {}, &Jammed::index).begin(), jammed.end());
  return jammed;
}

}  // namespace kestrel::traffic
