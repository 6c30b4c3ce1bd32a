#include "traffic/match/beam_search.h"

#include <algorithm>
#include <limits>

#include "map/snap.h"

namespace kestrel::traffic {
namespace {

// Costs are negative log likelihoods. Hypotheses that cost this much more than the best are dropped.
constexpr float kBeam = 7;
constexpr float kKeep = 8;
// Nothing that costs more explains a fix.
constexpr float kHopeless = 30;
constexpr int kMaxPiecesVisited = 400;

constexpr float kRightAngleCost = 1.2F;
constexpr float kUTurnCost = 3;
constexpr float kBannedTurnCost = 6;
constexpr float kCostPerClassDown = 0.3F;
constexpr float kSeedCostPerClass = 0.25F;
constexpr float kMaxHeadingCost = 6;
constexpr float kDetourM = 8;
constexpr float kDetourMPerS = 1.5F;
constexpr float kSpeedingCost = 0.3F;
constexpr float kSlack = 2;
constexpr float kStopPast = 0;

constexpr float kFastestM_S = 70;
constexpr float kUnknownAlongVariance = 1e5;

float class_rank(const Piece& piece) {
  return static_cast<float>(std::max(piece.road_class, map::RoadClass::kPrimary));
}

// Cars mostly go straight on, keep to the bigger road and obey the signs.
float turn_cost(const Piece& from, uint32_t choice, const Piece& to) {
  const float cosine = from.direction().dot(to.direction());
  return (1 - cosine) * kRightAngleCost + (cosine < -0.98F ? kUTurnCost : 0) +
         (from.turn_code(choice) == Piece::kBanned ? kBannedTurnCost : 0) +
         std::max(0.F, class_rank(to) - class_rank(from)) * kCostPerClassDown;
}

constexpr auto kCheapestFirst = [](const auto& a, const auto& b) { return a.bound > b.bound; };

}  // namespace

void BeamSearch::start(const Sighting& sighting, std::span<const Hypothesis> parents) {
  sighting_ = sighting;
  parents_ = parents;
  cost_per_detour_m_ = 1 / (kDetourM + kDetourMPerS * sighting.elapsed_s);
  best_cost_ = std::numeric_limits<float>::infinity();
  best_travel_m_ = -1;
  origins_.clear();
  candidates_.clear();
}

float BeamSearch::limit() const { return std::min(best_cost_ + kBeam, kHopeless); }

void BeamSearch::follow_roads(const Forecast& forecast, float extra_cost) {
  ++search_;
  frontier_.clear();
  const float step_variance = forecast.bias_variance + 2 * forecast.noise_variance;
  const float slack_m = kSlack * std::sqrt(step_variance);
  for (const Hypothesis& parent : parents_) {
    const float cost = parent.cost + extra_cost;
    if (cost > limit()) break;
    const Spot spot = parent.spot();
    const Piece& piece = graph_[spot.piece];
    const Belief belief = parent.belief.predicted(forecast);
    const Vec place = sighting_.frame.to_metres(piece.start) + piece.direction() * spot.along_m;
    origins_.push_back({&parent, belief, place, cost, forecast.travel_m, forecast.noise_variance, slack_m,
                        step_variance, (place + belief.bias).length()});
    if (origins_.back().chord_m > kFastestM_S * sighting_.elapsed_s + 4 * sighting_.error_m) continue;
    visit({cost, cost, -spot.along_m, spot.piece, Turns{}, static_cast<uint32_t>(origins_.size() - 1)}, true);
  }
  for (int visited = 0; !frontier_.empty() && visited < kMaxPiecesVisited; ++visited) {
    std::ranges::pop_heap(frontier_, kCheapestFirst);
    const Reach reach = frontier_.back();
    frontier_.pop_back();
    if (reach.bound > limit()) break;
    if (first_visit(reach.piece)) visit(reach, false);
  }
}

bool BeamSearch::first_visit(PieceId piece) {
  Visit& slot = visits_[piece.value % visits_.size()];
  if (slot.search == search_ && slot.piece == piece) return false;
  slot = {piece, search_};
  return true;
}

void BeamSearch::visit(const Reach& reach, bool may_wait_at_start) {
  const Piece& piece = graph_[reach.piece];
  const Vec start = sighting_.frame.to_metres(piece.start);
  place_on(reach, start, may_wait_at_start);
  branch(reach, start + piece.direction() * piece.length_m);
}

// Offers the likeliest place on a piece.
void BeamSearch::place_on(const Reach& reach, Vec start, bool may_wait_at_start) {
  const Origin& origin = origins_[reach.origin];
  const Piece& piece = graph_[reach.piece];
  const Vec direction = piece.direction();
  const float expected_m = origin.travel_m - reach.driven_m;
  const Vec miss = (start + direction * expected_m + origin.belief.bias) * -1;
  const Correction correction{origin.belief, direction, miss, origin.noise_variance};

  const float free_m = expected_m + correction.shift_m();
  // The piece before stands for a car that has not got this far, and can still turn either way.
  if (free_m < 0 && !may_wait_at_start) return;
  const float along_m = std::clamp(free_m, 0.F, piece.length_m);
  float cost = reach.cost + correction.cost() + square(along_m - free_m) / (2 * correction.along_variance());
  if (cost > limit()) return;

  const float travel_m = reach.driven_m + along_m;
  if (!reach.turns.is_broken()) {
    const float chord_m = (start + direction * along_m - origin.place).length();
    cost += travel_m < 0 ? square(travel_m) / (2 * origin.step_variance) : (travel_m - chord_m) * cost_per_detour_m_;
  }
  cost += fit_cost(piece, along_m);
  if (cost > limit()) return;
  if (cost < best_cost_) {
    best_cost_ = cost;
    best_travel_m_ = reach.turns.is_broken() ? -1 : std::max(travel_m, 0.F);
  }
  offer({cost, piece.segment, {{reach.piece, along_m}, reach.turns}, reach.origin, miss, along_m - free_m});
}

// How ill the reported heading and speed suit a piece.
float BeamSearch::fit_cost(const Piece& piece, float along_m) const {
  const float turned = 1 - sighting_.heading.dot(piece.direction());
  const float speeding_m_s = sighting_.speed_m_s - 1.4F * piece.free_flow_m_s();
  return std::min(turned * sighting_.heading_weight, kMaxHeadingCost) +
         std::clamp(speeding_m_s * kSpeedingCost, 0.F, 3.F) +
         (along_m < 10 && sighting_.speed_m_s >= 0 && sighting_.speed_m_s < 1 ? kStopPast : 0);
}

// Queues the pieces that follow, unless driving on from `end` is too long a way round to the fix.
void BeamSearch::branch(const Reach& reach, Vec end) {
  const Origin& origin = origins_[reach.origin];
  const Piece& piece = graph_[reach.piece];
  const float driven_m = reach.driven_m + piece.length_m;
  const float shortest_m = driven_m + (end + origin.belief.bias).length() - origin.slack_m;
  const float detour_m = std::max(0.F, shortest_m - origin.chord_m);
  const float too_far_m = std::max(0.F, shortest_m - origin.travel_m);
  const float ahead = detour_m * cost_per_detour_m_ + square(too_far_m) / (2 * origin.belief.along_variance);
  if (reach.cost + ahead > limit() || reach.turns.is_full()) return;

  for (uint32_t choice = 0; choice < piece.next_count; ++choice) {
    const PieceId next = piece.next(choice);
    const float cost = reach.cost + (piece.ends_segment ? turn_cost(piece, choice, graph_[next]) : 0);
    if (cost + ahead > limit()) continue;
    frontier_.push_back({cost + ahead, cost, driven_m, next, reach.turns.then(piece, choice), reach.origin});
    std::ranges::push_heap(frontier_, kCheapestFirst);
  }
}

void BeamSearch::look_around(const Forecast& forecast, float extra_cost) {
  const float bias_variance = square(sighting_.error_m) - forecast.noise_variance;
  origins_.push_back({.parent = parents_.empty() ? nullptr : parents_.data(),
                      .belief = {.along_variance = kUnknownAlongVariance, .xx = bias_variance, .yy = bias_variance},
                      .noise_variance = forecast.noise_variance});
  const auto origin = static_cast<uint32_t>(origins_.size() - 1);
  const float radius_m = std::clamp(3.5F * sighting_.error_m, 35.F, 130.F);
  std::array<map::NearRoad, kMaxHypotheses> nearest;
  for (const map::NearRoad& road : map::roads_near(graph_.map(), sighting_.frame.origin(), radius_m, nearest)) {
    for (const map::Position position : {road.forward_position(), road.backward_position()}) {
      if (!position.segment.valid()) continue;
      const Spot spot = graph_.spot_at(position);
      // A road beyond the rim is nearer than all that are left.
      if (!spot.piece.valid()) return;
      const Piece& piece = graph_[spot.piece];
      const float cost = extra_cost + (class_rank(piece) - 2) * kSeedCostPerClass;
      place_on({cost, cost, -spot.along_m, spot.piece, Turns::broken(), origin}, sighting_.frame.to_metres(piece.start),
               true);
    }
  }
}

// Keeps the best candidate of each segment.
void BeamSearch::offer(const Candidate& candidate) {
  const auto rival = std::ranges::find(candidates_, candidate.segment, &Candidate::segment);
  if (rival == candidates_.end()) {
    candidates_.push_back(candidate);
  } else if (candidate.cost < rival->cost) {
    *rival = candidate;
  }
}

std::span<const Hypothesis> BeamSearch::finish() {
  std::ranges::sort(candidates_, {}, &Candidate::cost);
  size_t count = 0;
  for (const Candidate& candidate : candidates_) {
    if (count == kKeep || candidate.cost > limit()) break;
    const Origin& origin = origins_[candidate.origin];
    Hypothesis& survivor = survivors_[count++];
    survivor.steps[0] = candidate.step;
    if (origin.parent != nullptr) std::copy_n(origin.parent->steps.begin(), kMaxUndecided, survivor.steps.begin() + 1);
    const Vec direction = graph_[candidate.step.spot.piece].direction();
    const Correction correction{origin.belief, direction, candidate.miss, origin.noise_variance};
    survivor.belief = correction.posterior(origin.belief, candidate.clamped_m);
    survivor.cost = candidate.cost - best_cost_;
  }
  return {survivors_.data(), count};
}

}  // namespace kestrel::traffic
