#include "match/beam_search.h"

#include <algorithm>

#include "map/geometry.h"
#include "map/placing/snap.h"

#include "base/hot_path.h"

namespace kestrel::match {
namespace {

// Costs are negative log likelihoods. The worse the GPS, the longer a poor hypothesis takes to prove wrong.
constexpr float kBeamPerErrorM = 0.1F;
// Nothing that costs more explains a fix. The way across a gap of minutes may have many turns.
constexpr float kHopeless = 30;
constexpr float kHopelessPerS = 0.4F;

constexpr float kRightAngleCost = 1.5F;
constexpr float kUTurnCost = 2;
constexpr float kBannedTurnCost = 6;
constexpr float kCostPerClassDown = 0.3F;
// Small roads carry fewer cars: this is charged for each class, on finding a car and for each second after.
constexpr float kSeedCostPerClass = 0.25F;
constexpr float kCostPerClassAndS = 0.002F;
constexpr float kMaxHeadingCost = 6;
// For each m/s above the road's free flow.
constexpr float kSpeedingCost = 0.4F;
constexpr float kMaxSpeedingCost = 2;
// For halting where there are no lights, and for doing so far from a junction.
constexpr float kHaltCost = 0.5F;
constexpr float kMidRoadHaltCost = 0.8F;
constexpr float kHaltZoneM = 8;
// A path costs 1 for being this much longer than the straight line.
constexpr float kDetourM = 14;
constexpr float kDetourMPerS = 1.5F;
// A heading shows a turn when it fits the new road by this much better than the old.
constexpr float kTurnedFit = 0.5F;

// These bound the search. Errors are standard deviations.
constexpr float kWideGapS = 90;
constexpr float kSlackErrors = 1.5F;
constexpr float kFarthestErrors = 5;
constexpr float kSettledMissCost = 4;
constexpr float kSettledFitCost = 1;
constexpr float kFarthestRoadM = 100;
constexpr size_t kMostRoads = 32;
constexpr size_t kLikelyRoads = 3;
constexpr size_t kRoomStep = 6;

constexpr float kUnknownAlongVariance = 1e5;
constexpr float kMostTravelVariance = 5000;

// 0 for primary roads and above.
float class_rank(const Piece& piece) {
  return static_cast<float>(
      std::max(0, static_cast<int>(piece.road_class) - static_cast<int>(map::RoadClass::kPrimary)));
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

void BeamSearch::start(const Sighting& sighting, const Terms& terms) {
  sighting_ = sighting;
  beam_ = breadth_.beam + kBeamPerErrorM * sighting.error_m;
  cost_per_detour_m_ = 1 / (kDetourM + (terms.is_straight ? 0 : kDetourMPerS * sighting.elapsed_s));
  best_cost_ = limit_ = hopeless_ =
      std::min(kHopeless + (lineage_ != nullptr ? kHopelessPerS * sighting.elapsed_s : 0), terms.ceiling);
  candidate_count_ = 0;
  if (lineage_ != nullptr) lineage_->start_fix();
}

template <bool kGrows>
void BeamSearch::expect(const Forecast& forecast) {
  forecast_ = forecast;
  if (kGrows) {
    most_taken_ = breadth_.pieces * static_cast<size_t>(square(std::clamp(sighting_.elapsed_s / kWideGapS, 1.F, 5.F)));
    forecast_.travel_variance = std::min(forecast.travel_variance, kMostTravelVariance);
    squeeze_ = std::sqrt(kMostTravelVariance / std::max(forecast.travel_variance, kMostTravelVariance));
    pieces_queued_ += frontier_.size() + taken_;
  }
  slack_m_ = kSlackErrors * std::sqrt(forecast_.step_variance());
  origins_.clear();
  frontier_.clear();
  is_heap_ = sighting_.elapsed_s > breadth_.long_gap_s;
  taken_ = 0;
  ++search_;
}

KESTREL_HOT_PATH void BeamSearch::follow_roads(std::span<const Hypothesis> parents, const Forecast& forecast,
                                               float extra_cost, Account account) {
  growing_ == nullptr ? drive_from<false>(parents, forecast, extra_cost, account)
                      : drive_from<true>(parents, forecast, extra_cost, account);
}

template <bool kGrows>
void BeamSearch::drive_from(std::span<const Hypothesis> parents, const Forecast& forecast, float extra_cost,
                            Account account) {
  expect<kGrows>(forecast);
  const float farthest_m = forecast.travel_m +
                           kFarthestErrors * std::sqrt(forecast.travel_variance + forecast_.step_variance()) +
                           sighting_.error_m;
  for (const Hypothesis& parent : parents) {
    const float cost = parent.cost + extra_cost;
    if (cost > limit_) break;
    if (kGrows && !parent.spot.piece.valid()) continue;
    const Piece& piece = graph_.at<kGrows>(parent.spot.piece);
    const Belief belief = parent.belief.predicted(forecast_);
    const Vec place = sighting_.frame.to_metres(piece.start) + piece.direction() * parent.spot.along_m;
    const float chord_m = (place + belief.bias).length();
    if (chord_m > farthest_m) continue;
    origins_.push_back({parent.spot, belief, place, chord_m, fit_cost(piece)});
    if (kGrows && lineage_ != nullptr) origins_.back().driven_m = lineage_->driven_m(&parent - parents.data());
    const auto origin = static_cast<uint32_t>(origins_.size() - 1);
    const Lineage::Way way = kGrows ? set_out(&parent - parents.data(), account) : 0;
    visit<kGrows>({cost, cost, -parent.spot.along_m, parent.spot.piece, Turns{}, origin, way});
  }
  while (const std::optional<Reach> reach = next_reach()) {
    if (reach->bound > limit_) continue;
    const bool is_first = first_visit<kGrows>(reach->piece);
    if (kGrows && lineage_ != nullptr) arrive(*reach, is_first);
    if (is_first) visit<kGrows>(*reach);
  }
}

void BeamSearch::arrive(const Reach& reach, bool is_first) {
  if (arrivals_.size() < visits_.size()) arrivals_.resize(visits_.size());
  const Arrival arrival{reach.way, reach.bound, origins_[reach.origin].driven_m + reach.driven_m};
  is_first ? void(arrivals_[reach.piece.value] = arrival) : meet(arrivals_[reach.piece.value], arrival);
}

void BeamSearch::meet(const Arrival& one, const Arrival& other) {
  lineage_->note(one.cost <= other.cost ? one.way : other.way,
                 {std::abs(one.cost - other.cost), std::abs(one.driven_m - other.driven_m)});
}

void BeamSearch::turn_round(std::span<const Hypothesis> parents, const Forecast& forecast, float extra_cost) {
  turned_.clear();
  for (Hypothesis parent : parents) {
    if (parent.cost + extra_cost > limit_) break;
    // While driving on fits well, a car whose fix lies ahead of it has not turned round.
    const Piece& piece = graph_.at<true>(parent.spot.piece);
    const float ahead_m =
        -(sighting_.frame.to_metres(piece.start) + parent.belief.bias).dot(piece.direction()) - parent.spot.along_m;
    const bool drives_on = best_cost_ < kSettledMissCost && ahead_m > 0;
    const map::Position back =
        drives_on ? map::Position{} : map::turned_round(graph_.map(), graph_.position_of(parent.spot));
    parent.spot = back.segment.valid() ? spot_at(back) : Spot{};
    parent.belief.along_bias = -parent.belief.along_bias;
    turned_.push_back(parent);
  }
  if (std::ranges::any_of(turned_, [](const Hypothesis& one) { return one.spot.piece.valid(); }))
    follow_roads(turned_, forecast, extra_cost, Account::kTurnsRound);
}

Lineage::Way BeamSearch::set_out(size_t rank, Account account) {
  if (lineage_ != nullptr) return lineage_->set_out(rank, account);
  return (copies_ == nullptr || account == Account::kFound ? SegmentId{} : (*copies_)[rank]).value;
}

Lineage::Way BeamSearch::way_onto(Lineage::Way way, const Piece& last, SegmentId onto) {
  if (lineage_ != nullptr) return lineage_->enter(way, onto);
  const SegmentId copy{way};
  return copy.valid() || last.enters_restriction ? graph_.copy_after(copy, last, onto).value : way;
}

Spot BeamSearch::spot_at(map::Position position) {
  if (growing_ != nullptr) growing_->grow_along(position.segment);
  return graph_.spot_at(position);
}

std::optional<BeamSearch::Reach> BeamSearch::next_reach() {
  if (++taken_ > most_taken_) return std::nullopt;
  if (!is_heap_) return taken_ <= frontier_.size() ? std::optional{frontier_[taken_ - 1]} : std::nullopt;
  if (frontier_.empty() || frontier_.front().bound > limit_) return std::nullopt;
  std::ranges::pop_heap(frontier_, kCheapestFirst);
  const Reach cheapest = frontier_.back();
  frontier_.pop_back();
  return cheapest;
}

template <bool kGrows>
bool BeamSearch::first_visit(PieceId piece) {
  if (kGrows && piece.value >= visits_.size()) visits_.resize(std::bit_ceil(graph_.size()));
  Visit& slot = visits_[kGrows ? piece.value : piece.value % kVisitSlots];
  if (slot.search == search_ && slot.piece == piece) return false;
  slot = {piece, search_};
  return true;
}

template <bool kGrows>
void BeamSearch::visit(const Reach& reach) {
  const Piece& piece = graph_.at<kGrows>(reach.piece);
  const Vec start = sighting_.frame.to_metres(piece.start);
  if (!place_on<kGrows>(reach, piece, start)) branch<kGrows>(reach, piece, start + piece.direction() * piece.length_m);
}

// Offers the likeliest place on a piece.
template <bool kGrows>
bool BeamSearch::place_on(const Reach& reach, const Piece& piece, Vec start) {
  const Origin& origin = origins_[reach.origin];
  const bool has_moved_on = reach.driven_m > 0;
  const float fit = has_moved_on || !origin.spot.piece.valid() ? fit_cost(piece) : origin.fit_cost;
  if (reach.cost + fit > limit_) return false;

  const Vec direction = piece.direction();
  float expected_m = forecast_.travel_m - reach.driven_m;
  if (kGrows && squeeze_ < 1) expected_m -= (1 - squeeze_) * (expected_m + (start + origin.belief.bias).dot(direction));
  const Vec miss = -(start + direction * expected_m + origin.belief.bias);
  const Correction correction{origin.belief, direction, miss, forecast_.noise_variance};
  const float free_m = expected_m + correction.shift_m();
  // Unless the heading shows the turn, the piece before stands for a car that has not got this far. That is quicker,
  // but can lose a slow car at a hairpin.
  const bool falls_short = free_m < 0 && has_moved_on && fit > origin.fit_cost - kTurnedFit && !kGrows;
  if (!falls_short) offer<kGrows>(reach, piece, correction, reach.cost + fit + correction.cost(), free_m, start);

  const float left_m = piece.length_m - free_m;
  return correction.cost() < kSettledMissCost && fit < kSettledFitCost && left_m > 0 &&
         square(left_m) > square(breadth_.settled_errors) * correction.along_variance();
}

// `free_m` is where the car would be if the piece had no ends.
template <bool kGrows>
void BeamSearch::offer(const Reach& reach, const Piece& piece, const Correction& correction, float cost, float free_m,
                       Vec start) {
  const Origin& origin = origins_[reach.origin];
  const float along_m = std::clamp(free_m, 0.F, piece.length_m);
  const float clamped_m = along_m - free_m;
  cost += square(clamped_m) / (2 * correction.along_variance());
  if (cost > limit_) return;

  const float travel_m = reach.driven_m + along_m;
  if (origin.spot.piece.valid() && travel_m < 0) cost += square(travel_m) / (2 * forecast_.step_variance());
  if (reach.driven_m > 0) {
    const float chord_m = (start + piece.direction() * along_m - origin.place).length();
    cost += std::max(0.F, travel_m - chord_m) * cost_per_detour_m_;
  }
  if (sighting_.has_halted) cost += halt_cost(piece, along_m, correction.along_variance());
  const Arrival arrival{reach.way, cost, origin.driven_m + travel_m};
  if (kGrows && lineage_ != nullptr && cost <= limit_) {
    if (const size_t slot = slot_of(piece.segment); slot < candidate_count_) meet(candidate_arrivals_[slot], arrival);
  }
  Hypothesis* const candidate = cost <= limit_ ? claim(piece.segment, cost) : nullptr;
  if (candidate == nullptr) return;

  if (kGrows) candidate_arrivals_[candidate - candidates_.data()] = arrival;
  candidate->spot = {reach.piece, along_m};
  candidate->belief = correction.posterior(origin.belief, clamped_m);
  if (clamped_m != 0) candidate->spot.along_m += candidate->belief.confine(clamped_m, piece.length_m);
  if (cost > best_cost_) return;
  // A whole Path would be built on the stack in parts and then loaded at once, which stalls.
  best_path_.from = origin.spot;
  best_path_.to.piece = reach.piece;
  best_path_.to.along_m = candidate->spot.along_m;
  best_path_.turns = reach.turns;
  best_path_.length_m = reach.driven_m + candidate->spot.along_m;
  best_cost_ = cost;
  best_miss_cost_ = correction.cost();
  limit_ = std::min(cost + beam_, hopeless_);
}

// How ill a piece suits the car's heading and speed, and how rarely cars are on such a road.
float BeamSearch::fit_cost(const Piece& piece) const {
  const float turned = 1 - sighting_.heading.dot(piece.direction());
  const float speeding_m_s = sighting_.speed_m_s - piece.free_flow_m_s();
  return std::min(turned * sighting_.heading_weight, kMaxHeadingCost) +
         std::clamp(speeding_m_s * kSpeedingCost, 0.F, kMaxSpeedingCost) +
         class_rank(piece) * kCostPerClassAndS * sighting_.elapsed_s;
}

// Cars mostly halt just before a junction, and most of all at lights.
float BeamSearch::halt_cost(const Piece& piece, float along_m, float variance) const {
  if (piece.signal) return 0;
  const float to_junction_m = piece.length_m - along_m + (piece.ends_segment ? 0 : kHaltZoneM);
  return kHaltCost + std::min(square(to_junction_m) / (2 * (variance + square(kHaltZoneM))), kMidRoadHaltCost);
}

// Queues the pieces that follow, unless driving on from `end` is too long a way round to the fix.
template <bool kGrows>
void BeamSearch::branch(const Reach& reach, const Piece& piece, Vec end) {
  const Origin& origin = origins_[reach.origin];
  const float driven_m = reach.driven_m + piece.length_m;
  const float shortest_m = driven_m + std::max(0.F, (end + origin.belief.bias).length() - slack_m_);
  const float detour_m = std::max(0.F, shortest_m - origin.chord_m);
  const float too_far_m = std::max(0.F, shortest_m - forecast_.travel_m) * squeeze_;
  const float ahead = detour_m * cost_per_detour_m_ + square(too_far_m) / (2 * origin.belief.along_variance);
  if (reach.cost + ahead > limit_ || (reach.turns.is_full() && !kGrows)) return;
  if constexpr (kGrows) {
    // That moves the piece.
    if (piece.next_count == 0) growing_->grow_beyond(reach.piece);
    queue_next<kGrows>(reach, graph_.at<kGrows>(reach.piece), driven_m, ahead);
  } else {
    queue_next<kGrows>(reach, piece, driven_m, ahead);
  }
}

template <bool kGrows>
void BeamSearch::queue_next(const Reach& reach, const Piece& piece, float driven_m, float ahead) {
  for (uint32_t choice = 0; choice < piece.next_count; ++choice) {
    const PieceId next = piece.next(choice);
    const float cost = reach.cost + (piece.ends_segment ? turn_cost(piece, choice, graph_.at<kGrows>(next)) : 0);
    if (cost + ahead > limit_) continue;
    // Above 0, which marks the origin's own piece.
    const float onward_m = std::max(driven_m, 1e-3F);
    const bool turns = kGrows && piece.ends_segment;
    const Lineage::Way way = turns ? way_onto(reach.way, piece, graph_.at<kGrows>(next).segment) : reach.way;
    frontier_.push_back({cost + ahead, cost, onward_m, next, reach.turns.then(piece, choice), reach.origin, way});
    if (is_heap_) std::ranges::push_heap(frontier_, kCheapestFirst);
  }
}

void BeamSearch::look_around(float noise_variance, float extra_cost) {
  if (extra_cost > limit_) return;
  growing_ == nullptr ? seed<false>(noise_variance, extra_cost) : seed<true>(noise_variance, extra_cost);
}

template <bool kGrows>
void BeamSearch::seed(float noise_variance, float extra_cost) {
  expect<kGrows>({.noise_variance = noise_variance});
  const float bias_variance = square(sighting_.error_m) - noise_variance;
  origins_.push_back({.belief = {.along_variance = kUnknownAlongVariance, .xx = bias_variance, .yy = bias_variance}});
  if (kGrows && lineage_ != nullptr) origins_.back().driven_m = lineage_->driven_m(0);
  const float radius_m = std::min(sighting_.error_m * std::sqrt(2 * (limit_ - extra_cost)), kFarthestRoadM);
  std::array<map::NearRoad, kMostRoads> nearest;
  const std::span<const map::NearRoad> roads =
      map::roads_near(graph_.map(), sighting_.frame.origin(), radius_m, std::span{nearest}.first(breadth_.roads));
  const Lineage::Way way = kGrows ? set_out(0, Account::kFound) : 0;
  if (kGrows) {
    graph_.load_ahead(roads.first(std::min(roads.size(), kLikelyRoads)));
  } else {
    for (const map::NearRoad& road : roads) graph_.load_ahead(road.forward.valid() ? road.forward : road.backward);
  }
  for (const map::NearRoad& road : roads) {
    if (extra_cost + square(road.distance_m / sighting_.error_m) / 2 > limit_) return;
    for (const map::Position position : {road.forward_position(), road.backward_position()}) {
      if (!position.segment.valid()) continue;
      const Spot spot = spot_at(position);
      // A road beyond the rim is nearer than all that are left.
      if (!spot.piece.valid()) return;
      const Piece& piece = graph_.at<kGrows>(spot.piece);
      const float cost = extra_cost + class_rank(piece) * kSeedCostPerClass;
      place_on<kGrows>({cost, cost, -spot.along_m, spot.piece, Turns{}, 0, way}, piece,
                       sighting_.frame.to_metres(piece.start));
    }
  }
}

// The processor would guess wrong where a search of the candidates ends, so that is left for when low bits clash.
size_t BeamSearch::slot_of(SegmentId segment) const {
  const size_t latest = latest_slots_[segment.value % latest_slots_.size()];
  const uint32_t difference = candidate_segments_[latest].value ^ segment.value;
  const uint32_t lowest_different_bit = difference & -difference;
  if (lowest_different_bit < latest_slots_.size() && candidate_count_ < kMaxCandidates) [[likely]]
    return std::min(latest + kMaxCandidates * static_cast<size_t>(difference != 0), candidate_count_);
  const std::span taken{candidate_segments_.data(), candidate_count_};
  return std::ranges::find(taken, segment) - taken.begin();
}

Hypothesis* BeamSearch::claim(SegmentId segment, float cost) {
  size_t slot = slot_of(segment);
  if (slot == kMaxCandidates) slot = std::ranges::max_element(candidates_, {}, &Hypothesis::cost) - candidates_.begin();
  if (slot < candidate_count_ && candidates_[slot].cost <= cost) return nullptr;
  candidate_count_ = std::max(candidate_count_, slot + 1);
  candidate_segments_[slot] = segment;
  latest_slots_[segment.value % latest_slots_.size()] = static_cast<uint16_t>(slot);
  candidates_[slot].cost = cost;
  return &candidates_[slot];
}

KESTREL_HOT_PATH void BeamSearch::finish(Hypotheses& survivors) {
  // Costs above slots: floats that are not negative sort as their bits do.
  std::array<uint32_t, kMaxCandidates> keys;
  size_t count = 0;
  for (uint32_t slot = 0; slot < candidate_count_; ++slot) {
    candidates_[slot].cost -= best_cost_;
    keys[count] = (std::bit_cast<uint32_t>(candidates_[slot].cost) & ~(kMaxCandidates - 1)) | slot;
    count += candidates_[slot].cost <= beam_;
  }
  std::array<uint32_t, kMaxCandidates> order;
  for (const uint32_t key : std::span{keys}.first(count)) {
    uint32_t rank = 0;
    for (const uint32_t other : std::span{keys}.first(count)) rank += other < key;
    order[rank] = key % kMaxCandidates;
  }
  // Nothing else brings them back from the heap.
  if (count <= Hypotheses::static_capacity && survivors.capacity() > Hypotheses::static_capacity) {
    std::destroy_at(&survivors);
    std::construct_at(&survivors);
  }
  survivors.clear();
  count = std::min(count, breadth_.hypotheses);
  // Blocks of few sizes pass from one driver to the next.
  if (count > survivors.capacity()) survivors.reserve((count + kRoomStep - 1) / kRoomStep * kRoomStep);
  for (size_t i = 0; i < count; ++i) survivors.push_back(candidates_[order[i]]);
  if (copies_ != nullptr) {
    copies_->resize(count);
    for (size_t i = 0; i < count; ++i) (*copies_)[i] = SegmentId{candidate_arrivals_[order[i]].way};
  }
  if (lineage_ == nullptr) return;
  lineage_->start_generation();
  for (size_t i = 0; i < survivors.size(); ++i) {
    const Arrival& arrival = candidate_arrivals_[order[i]];
    lineage_->keep(arrival.way, survivors[i].spot, arrival.driven_m);
  }
}

}  // namespace kestrel::match
