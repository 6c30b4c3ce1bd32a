#include "tools/check/score/controls.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <array>

#include "map/snap.h"
#include "tools/check/score/jams.h"
#include "tools/check/score/travel_times.h"

namespace kestrel::check {
namespace {

constexpr int kMostOfAKind = 40;
constexpr double kControlM = 300;
constexpr int kTriesForLights = 20'000;

// A false jam is an answer this many times the truth, and this much above it.
constexpr int64_t kFalseFactor = 2;
constexpr int64_t kFalseExcessMs = 30'000;

std::optional<sim::Stretch> opposite_of(const map::Map& map, const sim::Stretch& stretch) {
  const map::Pose end = map::pose_at(map, stretch.end());
  std::array<map::NearRoad, 8> roads;
  for (const map::NearRoad& road : map::roads_near(map, end.place, 50, roads)) {
    for (const map::Position position : {road.forward_position(), road.backward_position()}) {
      if (!position.segment.valid() || !sim::is_main_road(map.segment(position.segment))) continue;
      if (heading_difference(map::pose_at(map, position).heading, end.heading) < 150) continue;
      return sim::stretch_from(map, position.segment, stretch.length_m);
    }
  }
  return std::nullopt;
}

}  // namespace

ControlScore::ControlScore(const sim::World& world, std::vector<sim::Stretch> jams,
                           std::span<const sim::Stretch> queues)
    : world_(world), jams_(std::move(jams)) {
  const map::Map& map = world.map();
  for (const sim::Stretch& queue : queues) add(kQueue, queue);
  for (const sim::Stretch& jam : jams_) add(kOpposite, opposite_of(map, jam));
  Random random{world.seed(), hash64("lights")};
  for (int attempt = 0; attempt < kTriesForLights && wants(kLights); ++attempt) {
    const SegmentId first = world.places().anywhere(random).segment;
    if (map.segment(first).has(map::Segment::kSignal)) add(kLights, sim::stretch_from(map, first, kControlM));
  }
}

void ControlScore::observe(std::span<const sim::Upload> uploads) {
  for (const sim::Upload& upload : uploads) {
    const sim::Habit habit = upload.truth.habit;
    if (habit != sim::Habit::kParked && habit != sim::Habit::kFakingJam) continue;
    const Kind kind = habit == sim::Habit::kParked ? kParked : kLiar;
    if (!wants(kind) || !drivers_seen_.insert(upload.driver).second) continue;
    add(kind, sim::stretch_from(world_.map(), upload.truth.position.segment, kControlM));
  }
}

bool ControlScore::wants(Kind kind) const { return std::ranges::count(kinds_, kind) < kMostOfAKind; }

void ControlScore::add(Kind kind, const std::optional<sim::Stretch>& stretch) {
  if (!stretch || !wants(kind) || overlaps(world_.map(), *stretch, jams_)) return;
  inquiries_.push_back({{Question::Kind::kDrive, stretch->waypoints(world_.map())}});
  kinds_.push_back(kind);
}

void ControlScore::add_to(pb::Score& score, Solver& solver) const {
  std::vector<Share> of_site(inquiries_.size());
  std::vector<Share> plain_of_site(inquiries_.size());
  tbb::parallel_for(size_t{0}, inquiries_.size(), [&](size_t i) {
    const int64_t plain_ms = solver.snapped(inquiries_[i].question, free_flow_weights(world_.map())).front();
    for (const auto& [unix_ms, answer] : inquiries_[i].replies) {
      const int64_t true_ms = solver.exact(inquiries_[i].question, true_weights(world_, unix_ms)).front();
      if (answer.empty() || true_ms == kNoAnswer) continue;
      const int64_t most_ms = std::max(kFalseFactor * true_ms, true_ms + kFalseExcessMs);
      of_site[i].add(answer.front() > most_ms);
      plain_of_site[i].add(plain_ms > most_ms);
    }
  });
  Share all;
  Share plain;
  std::array<Share, kKinds> of_kind{};
  for (size_t i = 0; i < of_site.size(); ++i) {
    all += of_site[i];
    of_kind[kinds_[i]] += of_site[i];
    plain += plain_of_site[i];
  }
  pb::Measure& measure = add_share(score, "False jams among control answers", all, {.at_most = 0.5});
  if (measure.has_value()) measure.set_without_live_traffic(plain.percent());
  constexpr std::array kNames{"  by parked cars", "  by queues", "  at red lights", "  opposite a jam",
                              "  by lying devices"};
  for (size_t kind = 0; kind < kKinds; ++kind) add_share(score, kNames[kind], of_kind[kind]);
}

}  // namespace kestrel::check
