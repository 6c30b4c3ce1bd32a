#include "match/tracer.h"

#include "map/geometry.h"
#include "map/placing/snap.h"

namespace kestrel::match {
namespace {

// Two to four seconds of work.
constexpr size_t kMostPiecesQueued = 25'000'000;
constexpr float kNearRoadM = 100;

// After a silence, a fix that is far from its road is likelier to be true than wild, if traffic gets that far
// meanwhile.
double leeway_m(const Motion& before, const Fix& fix) {
  constexpr float kLongSilenceS = 150;
  constexpr float kMostSpeed = 20;
  const float elapsed_s = before.seconds_to(fix);
  if (1000 * elapsed_s <= kSilenceMs) return 0;
  const double step_m = distance_m(before.place(), fix.place);
  if (elapsed_s > kLongSilenceS && step_m < kMostSpeed * elapsed_s) return std::numeric_limits<double>::infinity();
  return std::min<double>(kNearRoadM, step_m / 2);
}

}  // namespace

bool Tracer::is_spent() const { return follower_.pieces_queued() > kMostPiecesQueued; }

std::optional<Tracer::Drive> Tracer::follow(Trace& trace, const Sighted& from, const Reading& fix, const Terms& terms) {
  Drive drive{.to = {fix.index, fix.place, from.step, leeway_m(trace.motion(), fix), fix.heading}};
  lineage_.resume(from.step);
  follower_.resume(from.heading, terms);
  const std::optional<Move> move = follower_.follow(trace, fix);
  if (!move) return std::nullopt;
  drive.to.step = lineage_.best_step();
  if (drive.to.step == from.step) return drive;

  const Lineage::Step& step = lineage_[drive.to.step];
  drive.cost = follower_.best_cost();
  drive.top_m_s = graph_[step.spot.piece].free_flow_m_s();
  if (from.step == Lineage::kNoStep) return drive;
  drive.jumps = step.account == Account::kFound;
  drive.length_m = drive.jumps ? distance_m(from.place, fix.place) : move->path.length_m;
  drive.top_m_s = std::max(drive.top_m_s, graph_[lineage_[step.parent].spot.piece].free_flow_m_s());
  for (const SegmentId id : lineage_.entered_in(step))
    drive.top_m_s = std::max(drive.top_m_s, metres_per_second(graph_.map().segment(id).free_flow));
  return drive;
}

void Tracer::let_go_if_adrift(Trace& trace, const Fix& fix) {
  constexpr double kMostErrorM = 120;
  constexpr double kMostErrorAccuracies = 3;
  if (!trace.hypotheses().empty() &&
      trace.hypotheses()[0].belief.bias.length() > kMostErrorM + kMostErrorAccuracies * fix.accuracy_m)
    trace.restart();
}

std::optional<float> Tracer::off_road_m(Coordinate place) const {
  std::array<map::NearRoad, 1> nearest;
  if (map::roads_near(graph_.map(), place, kNearRoadM, nearest).empty()) return std::nullopt;
  return nearest[0].distance_m;
}

float Tracer::error_scale(std::span<const Reading> readings) const {
  constexpr size_t kSamples = 9;
  constexpr float kMedianDeviations = 0.67F;
  constexpr float kMostScale = 4;
  std::vector<float> scales;
  for (size_t at = 0; at < readings.size(); at += 1 + readings.size() / kSamples) {
    if (const std::optional<float> off_m = off_road_m(readings[at].place))
      scales.push_back(*off_m / (kMedianDeviations * Receiver::claim_of(readings[at])));
  }
  if (scales.empty()) return 1;
  const auto median = scales.begin() + std::ssize(scales) / 2;
  std::ranges::nth_element(scales, median);
  constexpr float kTrust = 0.7F;
  return std::clamp(kTrust * *median, 1.F, kMostScale);
}

bool Tracer::is_along_roads(Coordinate from, Coordinate to) const {
  constexpr int kParts = 11;
  constexpr float kWithinM = 15;
  const Plane plane{from};
  const auto [east, north] = plane.to_metres(to);
  for (int part = 1; part < kParts; ++part) {
    if (off_road_m(plane.to_coordinate({east * part / kParts, north * part / kParts})).value_or(kNearRoadM) > kWithinM)
      return false;
  }
  return true;
}

Trip Tracer::trip_through(std::span<const Sighted> fixes) const {
  Trip trip;
  if (fixes.empty()) return trip;
  const std::vector<Lineage::Step> steps = lineage_.steps_to(fixes.back().step);
  for (auto first = steps.begin(), end = first; first != steps.end(); first = end) {
    end = std::ranges::find(first + 1, steps.end(), Account::kFound, &Lineage::Step::account);
    add_run({first, end}, fixes, trip);
  }
  return trip;
}

std::vector<Lineage::Contest> Tracer::contests(const Trace& trace, const Sighted& last) const {
  std::vector<Lineage::Contest> lost;
  for (size_t rank = 1; rank < trace.hypotheses().size(); ++rank) {
    const float change_m = std::abs(lineage_[last.step + rank].driven_m - lineage_[last.step].driven_m);
    lost.push_back({trace.hypotheses()[rank].cost, change_m});
  }
  for (const Lineage::Step* step = &lineage_[last.step]; step->generation > 0; step = &lineage_[step->parent]) {
    if (step->contest.change_m > 0) lost.push_back(step->contest);
  }
  return lost;
}

// Takes steps that roads join.
void Tracer::add_run(std::span<const Lineage::Step> steps, std::span<const Sighted> fixes, Trip& trip) const {
  const auto generation_of = [&](const Sighted& fix) { return lineage_[fix.step].generation; };
  const auto is_within_leeway = [&](const Sighted& fix, Spot spot) {
    return distance_m(fix.place, pose_at(graph_.map(), graph_.position_of(spot)).place) < fix.leeway_m;
  };
  const size_t first_mark = trip.marks.size();
  trip.segments.push_back(graph_[steps.front().spot.piece].segment);
  for (const Lineage::Step& step : steps) {
    if (step.account == Account::kTurnsRound) {
      trip.marks.back().turns_round = true;
      trip.segments.push_back(map::opposite_of(graph_.map(), trip.segments.back()));
    }
    std::ranges::copy(lineage_.entered_in(step), std::back_inserter(trip.segments));
    const bool turns_here = &step != &steps.back() && (&step + 1)->account == Account::kTurnsRound;
    const auto here = std::ranges::equal_range(fixes, step.generation, {}, generation_of);
    if (step.account == Account::kStray && !turns_here && !is_within_leeway(here.front(), step.spot)) continue;
    for (const Sighted& fix : here)
      trip.marks.push_back({fix.index, static_cast<uint32_t>(trip.segments.size() - 1), graph_.position_of(step.spot)});
  }
  // A fix that no road joins to any other is a stray.
  if (trip.marks.size() == first_mark + 1) trip.marks.pop_back();
  if (!trip.marks.empty()) trip.marks.back().turns_round = false;
  if (first_mark > 0 && first_mark < trip.marks.size()) trip.marks[first_mark].way = Mark::Way::kNoRoad;
  trip.segments.resize(trip.marks.empty() ? 0 : trip.marks.back().segment_index + 1);
}

}  // namespace kestrel::match
