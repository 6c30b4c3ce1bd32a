#include "match/follower.h"

#include <algorithm>
#include <utility>

#include "base/hot_path.h"

namespace kestrel::match {
namespace {

// What the unusual explanations of a fix cost. They are tried only when the usual one costs more than the first.
constexpr float kLooseCost = 6;
constexpr float kRestartCost = 10;
constexpr float kWildCost = 12;
// A moving car whose fixes lie this many errors off its road may be on another.
constexpr float kSuspectErrors = 2.5F;

// These are for a search with a lineage, in which they all compete. The true way across a long gap costs much too.
constexpr float kTurnRoundCost = 7;
constexpr float kStrayCost = 9;
constexpr float kStrayErrorM = 100;
constexpr float kJumpCost = 24;
constexpr float kJumpCostPerS = 0.2F;

// See Credit::weigh. The answers to trails depend on the version of the snapping rule, so they have no such bound.
constexpr float kExcusingErrorM = 4;

constexpr float kHeldDegrees = 35;
constexpr float kHeldSpeed = 4;
constexpr float kHeldWeight = 10;

constexpr float kLongestRestS = 6;
constexpr float kRestErrors = 2;
constexpr float kBlindRestErrors = 1;
constexpr uint8_t kMostRests = 6;

bool is_far_off(const Hypothesis& best, const Sighting& sighting) {
  const Vec bias = best.belief.bias;
  return bias.dot(bias) > square(kSuspectErrors * sighting.error_m) && sighting.speed_m_s > kMovingSpeed;
}

// A short or sparse trace tells little of the speed, and the straight line between two fixes more.
float least_travel_m(const Motion& motion, const Fix& fix, const Sighting& sighting) {
  constexpr float kSpeedsTellForS = 10;
  constexpr float kMostSpeedingUp = 3;
  constexpr float kTopSpeed = 50;
  if (std::min(fix.speed_m_s, motion.reported_m_s()) >= 0 && sighting.elapsed_s <= kSpeedsTellForS) return 0;
  const float most_m_s = std::min(motion.speed_m_s() + kMostSpeedingUp * sighting.elapsed_s, kTopSpeed);
  return std::min(motion.step_to(sighting.frame).length(), most_m_s * sighting.elapsed_s);
}

// A speedometer shows no creep that is slow enough.
bool has_crept_on(const PieceGraph& graph, Spot spot, const Sighting& sighting) {
  const Piece piece = graph[spot.piece];
  return -sighting.frame.to_metres(piece.start).dot(piece.direction()) > spot.along_m + sighting.error_m;
}

}  // namespace

bool Trace::is_news(const Fix& fix) {
  if (motion_.unix_ms() == 0) return true;
  if (fix.place == motion_.place()) {
    // No car that drives stays put.
    const bool drives = std::min(fix.speed_m_s, motion_.reported_m_s()) > kMovingSpeed;
    return !drives && repeats_.shows_standing(fix, motion_.seconds_to(fix));
  }
  if (repeats_.is_in_doubt())
    repeats_.moves_on(motion_.step_to(motion_.frame_at(fix.place)).length(), motion_.seconds_to(fix));
  return true;
}

void Trace::set_trust(const Trust& trust) {
  receiver_.expect_scale(trust.error_scale);
  credit_.speed_doubt_ = trust.speed_doubt;
  credit_.heading_doubt_ = trust.heading_doubt;
  repeats_.old_for_s_ = trust.old_for_s;
}

void Trace::restart() {
  hypotheses_.clear();
  motion_ = {};
  receiver_ = {};
  was_wild_ = false;
  rests_ = 0;
}

KESTREL_HOT_PATH std::optional<Move> Follower::follow(Trace& trace, const Fix& fix, bool has_long_stood) {
  // A trace that has heard nothing keeps the trust that it was given.
  if (!trace.reaches(fix.unix_ms) && lineage_ == nullptr && trace.receiver_.claimed_m() != 0) trace.restart();
  Motion& motion = trace.motion_;
  Sighting sighting{.frame = motion.frame_at(fix.place),
                    .previous_error_m = trace.receiver_.error_m(),
                    .elapsed_s = motion.seconds_to(fix)};
  trace.receiver_.hear(fix);
  sighting.error_m = trace.receiver_.error_m();
  const Vec step = motion.step_to(sighting.frame);

  // A stray disproves nothing, so the trace takes this over only once the fix has a place.
  Credit credit = trace.credit_;
  credit.weigh(fix, step, sighting.elapsed_s, sighting.error_m, is_anywhere_ ? INFINITY : kExcusingErrorM);
  if (!credit.believes_speed() && motion.reported_m_s() >= 0) motion.correct_speed(step.length() / sighting.elapsed_s);
  const Fix believed = credit.believed(fix);
  motion.add_movement(believed, trace.receiver_, sighting);
  if (is_anywhere_) trust_held_heading(fix, sighting);

  const bool rests = is_at_rest(trace, believed, sighting, has_long_stood);
  trace.rests_ = rests ? trace.rests_ + 1 : 0;
  if (!rests) {
    if (!search(trace, believed, sighting)) return std::nullopt;
    search_.finish(trace.hypotheses_);
  }
  const Spot spot = trace.hypotheses_[0].spot;
  const Move move{.path = rests ? Path{spot, spot} : search_.best_path(),
                  .step = step,
                  .elapsed_s = sighting.elapsed_s,
                  .from_m_s = motion.reported_m_s(),
                  .to_m_s = believed.speed_m_s,
                  .speed_error_m_s = trace.receiver_.speed_error_m_s(),
                  .error_m = sighting.error_m,
                  .jitter_m = trace.receiver_.jitter_m(sighting.elapsed_s),
                  .frame = sighting.frame};
  motion.follow(believed, sighting, move.path, graph_[move.path.to.piece].direction());
  trace.credit_ = credit;
  return move;
}

void Follower::face(Vec direction, Trace& trace, Move& move) const {
  constexpr float kOppositeCosine = -0.7F;
  const auto is_opposite = [&](const Hypothesis& one) {
    return graph_[one.spot.piece].direction().dot(direction) < kOppositeCosine;
  };
  Hypotheses& all = trace.hypotheses_;
  if (std::ranges::all_of(all, is_opposite)) return;
  all.erase(std::ranges::remove_if(all, is_opposite).begin(), all.end());
  const float least = all[0].cost;
  for (Hypothesis& one : all) one.cost -= least;
  move.path = {.to = all[0].spot};
}

// A car that stands needs no search, though it gets one now and then in case it is misplaced.
bool Follower::is_at_rest(const Trace& trace, const Fix& fix, const Sighting& sighting, bool has_long_stood) const {
  const auto is_nil = [](float m_s) { return m_s >= 0 && m_s < kRestingSpeed; };
  const bool stands = has_long_stood ? fix.speed_m_s < Receiver::kStandingErrors * trace.receiver_.speed_error_m_s()
                                     : is_nil(fix.speed_m_s) && is_nil(trace.motion_.reported_m_s());
  if (!stands || trace.rests_ == kMostRests || sighting.elapsed_s > kLongestRestS || trace.hypotheses_.empty())
    return false;
  const Vec step = trace.motion_.step_to(sighting.frame);
  return step.dot(step) < square((fix.speed_m_s < 0 ? kBlindRestErrors : kRestErrors) * sighting.error_m) &&
         !has_crept_on(graph_, trace.hypotheses_[0].spot, sighting);
}

// A receiver that stands gives any heading, or else holds its last. One that stays put is of the second kind.
[[gnu::noinline]] void Follower::trust_held_heading(const Fix& fix, Sighting& sighting) {
  const float before = std::exchange(last_heading_, fix.heading);
  const bool is_held = sighting.speed_m_s <= kHeldSpeed && sighting.elapsed_s > 0 &&
                       std::min(before, fix.heading) > 0 && heading_difference(before, fix.heading) < kHeldDegrees;
  if (!is_held) return;
  sighting.heading = heading_vector(fix.heading);
  sighting.heading_weight = std::max(sighting.heading_weight, kHeldWeight);
}

// Later fixes may bear these out, so each is tried if it could be within the beam.
[[gnu::noinline]] void Follower::try_other_accounts(const Trace& trace, const Sighting& sighting,
                                                    const Forecast& usual) {
  search_.turn_round(trace.hypotheses(), usual, kTurnRoundCost);
  if (terms_.may_be_vague && search_.best_cost() > kStrayCost / 2) {
    Forecast stray = usual;
    stray.noise_variance = square(kStrayErrorM);
    search_.follow_roads(trace.hypotheses(), stray, kStrayCost, Account::kStray);
  }
  const bool is_unsure = lineage_->generations() == 1 || is_far_off(trace.hypotheses_[0], sighting);
  search_.look_around(usual.noise_variance,
                      (is_unsure ? kRestartCost : kJumpCost) + kJumpCostPerS * sighting.elapsed_s);
}

bool Follower::search(Trace& trace, const Fix& fix, const Sighting& sighting) {
  const float noise_variance = Receiver::fresh(sighting.error_m).noise_variance;
  search_.start(sighting, terms_);
  if (trace.hypotheses_.empty()) {
    if (looks_around_) search_.look_around(noise_variance, 0);
    return search_.has_found();
  }

  Forecast usual = trace.motion_.usual_forecast(fix, sighting, trace.receiver_);
  if (is_anywhere_) usual.travel_m = std::max(usual.travel_m, least_travel_m(trace.motion_, fix, sighting));
  search_.follow_roads(trace.hypotheses(), usual, 0);
  trace.receiver_.learn(search_.has_found() ? search_.best_miss_cost() : search_.best_cost());
  if (lineage_ != nullptr) {
    try_other_accounts(trace, sighting, usual);
    return search_.has_found();
  }
  if (search_.best_cost() > kLooseCost)
    search_.follow_roads(trace.hypotheses(), trace.motion_.loose_forecast(sighting), kLooseCost);

  // One wild fix is a stray. When the next is wild too, the car is not where we thought, or has turned in the road.
  const bool is_wild = search_.best_cost() > kWildCost;
  if (!std::exchange(trace.was_wild_, is_wild) && is_wild) return false;
  if ((search_.best_cost() > kLooseCost || is_far_off(trace.hypotheses_[0], sighting)) && looks_around_)
    search_.look_around(noise_variance, kRestartCost);
  return search_.has_found();
}

}  // namespace kestrel::match
