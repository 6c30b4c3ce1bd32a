#include "traffic/match/matcher.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/hot_path.h"
#include "base/prefetch.h"

namespace kestrel::traffic {
namespace {

using match::kLongestMoveMs;

// After a longer gap, the time between its ends says nothing.
constexpr int64_t kLongestGapMs = 600'000;
// After this, nor does it matter that the car drove before.
constexpr int64_t kLongestSilenceMs = 1'800'000;
// A summary tells how a car was moving only while its next fix, which may be late, could go on from that.
constexpr float kMotionKeptS = 65;
constexpr size_t kFewDrivers = 1000;
// A car has driven during a gap if it is this far away after it, plus so many GPS errors.
constexpr float kHasDrivenM = 40;
constexpr float kHasDrivenErrors = 4;

// A car is off the road if it is this far from it, and so many of the errors that its device claims.
constexpr float kOffRoadM = 24;
constexpr float kOffRoadErrors = 4;

// A car may halt before its next fix is due if it is this slow, and has lost so much of its speed or is held up.
constexpr float kHaltingSpeed = 10;
constexpr float kHaltingShare = 0.8F;
// No device that waits until it has moved reports a shorter step.
constexpr float kUnmovedM = 3;

// Once so many more wide searches have failed in one step than have found a way, the whole fleet has jumped, as when
// its ids are dealt out anew. The step's other far fixes then start new tracks. See journal/probe-costs.md.
constexpr int kMostFarFixesLost = 16;

// With more error, a fix tells nothing of any one road.
constexpr float kVagueErrorM = 100;
// One jump of a car raises the first number of doubts.
constexpr uint8_t kFewDoubts = 2;
constexpr uint8_t kMostDoubts = 7;

// Whatever its device claims, a place in whole hundredths of a degree is known only to a kilometre.
bool is_vague(Coordinate place, float error_m) {
  constexpr int32_t kHundredth = 100'000;
  return error_m > kVagueErrorM || (place.x % kHundredth == 0 && place.y % kHundredth == 0);
}

// A phone that has followed its car far along a segment in a tunnel, and through its braking there, has GPS in it.
bool has_braked_in_tunnel(const PieceGraph& graph, const Track& track) {
  constexpr float kFarInsideM = 100;
  constexpr float kBrakedShare = 0.6F;
  const Piece piece = graph[track.spot().piece];
  const float length_m = static_cast<float>(graph.map().segment(piece.segment).length_cm) / 100;
  const float inside_m = length_m - graph.to_head_m(track.spot());
  return inside_m > kFarInsideM && track.trace.motion().speed_m_s() < kBrakedShare * piece.free_flow_m_s();
}

// A phone that has lost its GPS underground may give its last place again, with no speed.
bool repeats_place_at_tunnel(const PieceGraph& graph, const Track& track, const Fix& fix) {
  constexpr float kDrivesInSpeed = 3;
  constexpr float kMouthWithinS = 20;
  const match::Motion& motion = track.trace.motion();
  if (fix.speed_m_s >= 0 || fix.place != motion.place() || !track.is_on_road() || motion.speed_m_s() < kDrivesInSpeed)
    return false;
  const map::Map& map = graph.map();
  const auto is_tunnel = [&](SegmentId id) { return map.segment(id).has(map::Segment::kTunnel); };
  const SegmentId segment = graph[track.spot().piece].segment;
  if (is_tunnel(segment)) return !has_braked_in_tunnel(graph, track);
  if (graph.to_head_m(track.spot()) > kMouthWithinS * motion.speed_m_s()) return false;
  for (const SegmentId next : map.leaving(map.segment(segment).head)) {
    if (is_tunnel(next) && map.segment(next).road != map.segment(segment).road) return true;
  }
  return false;
}

// A search that finds no way to such a fix takes as long as a hundred others.
bool needs_wide_search(const Track& track, const Fix& fix) {
  constexpr int64_t kShortGapMs = 6000;
  constexpr float kNearM = 150;
  if (fix.unix_ms - track.unix_ms() <= kShortGapMs || !track.is_on_road() || !track.trace.reaches(fix.unix_ms))
    return false;
  const match::Motion& motion = track.trace.motion();
  return motion.step_to(motion.frame_at(fix.place)).length() > kNearM;
}

bool is_under_way(const Track& track) {
  return track.holds.has_driven() && !track.holds.is_settled() && track.headway.is_made();
}

bool lies_beyond(const PieceGraph& graph, Spot spot, const match::Frame& frame, float metres) {
  const Piece piece = graph[spot.piece];
  const match::Vec line = frame.to_metres(piece.start) + piece.direction() * spot.along_m;
  return line.dot(line) > square(metres);
}

float left_of(const PieceGraph& graph, Spot spot, const match::Frame& frame) {
  const Piece piece = graph[spot.piece];
  return frame.to_metres(piece.start).dot({piece.direction().y, -piece.direction().x});
}

// The leg's ages are left unset.
Leg leg_of(const PieceGraph& graph, const Track& track, const match::Move& move) {
  const float off_road_m = std::max(kOffRoadM, kOffRoadErrors * track.trace.receiver().claimed_m());
  Leg leg{move};
  leg.driver = static_cast<DriverTag>(track.driver);
  leg.is_first = !track.holds.has_driven();
  leg.lately_m_s = track.trace.motion().speed_m_s();
  leg.left_m = left_of(graph, track.spot(), move.frame);
  leg.is_off_road = lies_beyond(graph, track.spot(), move.frame, off_road_m);
  return leg;
}

void note_halting(Track& track, const Leg& leg, float before_m_s) {
  if (track.is_heard_standing) return;
  const float m_s = track.trace.motion().speed_m_s();
  track.is_heard_standing = leg.elapsed_s > 0 && leg.step.dot(leg.step) < square(kUnmovedM);
  track.is_halting = !track.is_heard_standing && m_s < kHaltingSpeed && track.holds.has_driven() && !leg.is_off_road &&
                     (m_s < kHaltingShare * before_m_s || track.holds.is_in_spell());
}

Stamp halted_at(const Track& track) { return track.is_halting ? track.heard_at() : Stamp{}; }

match::Vec direction_of(uint8_t facing) {
  return match::heading_vector(360.F / KnownDriver::kCompassPoints * static_cast<float>(facing));
}

uint8_t facing_of(const PieceGraph& graph, const Track& track) {
  if (!track.holds.has_driven()) return 0;
  const match::Vec direction = graph[track.spot().piece].direction();
  // The next owner must not take a guess for a fact.
  const auto raises_doubt = [&](const match::Hypothesis& other) {
    constexpr float kUnlikelyCost = 2;
    return other.cost < kUnlikelyCost && graph[other.spot.piece].direction().dot(direction) < 0;
  };
  if (std::ranges::any_of(track.trace.hypotheses(), raises_doubt)) return 0;
  // This is the sine of half the angle between two points. The rows go from south to north, each from west to east.
  constexpr float kAside = 0.38268F;
  constexpr std::array<std::array<uint8_t, 3>, 3> kPoints{{{5, 4, 3}, {6, 0, 2}, {7, 8, 1}}};
  const auto side = [](float part) { return part < -kAside ? 0 : part > kAside ? 2 : 1; };
  return kPoints[side(direction.y)][side(direction.x)];
}

void forget_motion(KnownDriver& known) {
  if (!known.stood && !known.track.slowing.has(SlowingSummary::kIsOn)) known.facing = 0;
  known.track.slowing = {};
  DeviceSummary& device = known.track.device;
  device.flags &= DeviceSummary::kIsHeardStanding | DeviceSummary::kHaltedOnTheSpot;
  device.entered_s = device.speed_m_s = 0;
}

void doubt(Track& track) { track.doubts += track.doubts < kMostDoubts; }

// Whether a leg is part of a car's way. Where many cars share an id, one now and then follows on by chance.
bool bears_out(Track& track, const Leg& leg) {
  if (!leg.path.is_known()) {
    doubt(track);
    return false;
  }
  track.doubts -= track.doubts != 0;
  return track.doubts < kFewDoubts;
}

}  // namespace

bool Track::has_driven_from(Coordinate place) const {
  const float error_m = trace.receiver().error_m();
  if (!is_on_road() || is_vague(place, error_m)) return false;
  const float moved_m = trace.motion().step_to(trace.motion().frame_at(place)).length();
  return is_under_way(*this) || moved_m > kHasDrivenM + kHasDrivenErrors * error_m;
}

void Track::restart() {
  trace.restart();
  doubts = 0;
  meter = {};
  holds = {};
  headway = {};
  losses = {};
}

void Track::forget_way() {
  trace.forget_way();
  meter.forget_way();
  holds.forget_way();
  headway.forget_way();
}

void Track::serialize(Serializer& serializer) {
  std::array<uint8_t, 4> flags{doubts, has_recalled, is_heard_standing, is_halting};
  serializer(driver, times, clock, flags, trace, meter, holds, headway, losses);
  doubts = flags[0];
  has_recalled = flags[1] != 0;
  is_heard_standing = flags[2] != 0;
  is_halting = flags[3] != 0;
}

bool Parting::was_alone() const {
  return unix_ms == known.times.gap_until_unix_ms && unix_ms - known.times.gap_from_unix_ms > kLongestMoveMs;
}

KnownDriver Matcher::known_of(const Track& track) const {
  const float m_s = track.trace.motion().reported_m_s();
  const bool stood = m_s >= 0 ? m_s < match::kRestingSpeed : track.holds.is_in_spell() && !track.holds.is_held_up();
  return {.driver = track.driver,
          .times = track.times,
          .has_driven = track.holds.has_driven(),
          .stood = stood,
          .facing = track.trace.motion().speed_m_s() < kHaltingSpeed ? facing_of(graph_, track) : uint8_t{0},
          .gaps = latest_gap_of(track.times)};
}

std::optional<Parting> Matcher::parting_of(const Track& track) const {
  if (!track.is_on_road()) return std::nullopt;
  return Parting{known_of(track), track.spot(), track.unix_ms(), false, halted_at(track), track.placed_at()};
}

const FixTimes& Matcher::times_of(const Track& track, Use use) const {
  if (track.has_recalled || use == Use::kTracksOnly) return track.times;
  const auto found = partings_.find(track.driver);
  const bool knows_more =
      found != partings_.end() && found->second.known.times.seen_unix_ms >= track.times.seen_unix_ms;
  return knows_more ? found->second.known.times : track.times;
}

// A replay may have rebuilt the track, though not back to where the car drove. Or it had only repeats of older fixes.
void Matcher::recall(Track& track) {
  const FixTimes times = times_of(track, Use::kEvidence);
  if (track.times.seen_unix_ms < times.seen_unix_ms) track = {.driver = track.driver};
  track.times = times;
  track.has_recalled = true;
  if (!track.is_on_road()) return;
  const auto replaced = partings_.extract(track.driver);
  if (!replaced) return;
  const KnownDriver& known = replaced.mapped().known;
  if (known.has_driven) track.holds.resume(false);
  if (!known.track.device.is_known() || known.times.seen_unix_ms != times.seen_unix_ms) return;
  track.take_up(known.track.device);
  track.take_up_meters(known.track);
}

bool Matcher::was_put_right(const Track& track, const Fix& fix, int64_t upload_late_ms) const {
  constexpr float kTopSpeed = 50;
  constexpr float kSameWayCosine = 0.7F;
  const bool is_late = upload_late_ms >= int64_t{1000} * FixTimes::kOnTimeS;
  // A late feed has hidden that much of the lead.
  const int64_t lead_ms = int64_t{1000} * track.times.lead_s + (is_late ? upload_late_ms : 0);
  const int64_t elapsed_ms = fix.unix_ms - track.times.seen_unix_ms + lead_ms;
  if (upload_late_ms > kLongestMoveMs) return false;
  if (!track.is_on_road() || fix.unix_ms > track.times.seen_unix_ms || std::abs(elapsed_ms) > kLongestMoveMs)
    return false;
  const match::Motion& motion = track.trace.motion();
  const match::Vec step = motion.step_to(motion.frame_at(fix.place));
  const float slack_m = track.trace.receiver().error_m();
  const match::Vec direction = graph_[track.spot().piece].direction();
  // A car that has turned round has its old fixes ahead of it.
  const bool has_driven_on = step.dot(direction) > kHasDrivenM + kHasDrivenErrors * slack_m && fix.heading >= 0 &&
                             match::heading_vector(fix.heading).dot(direction) > kSameWayCosine;
  return (is_late ? has_driven_on : step.dot(direction) > -slack_m) &&
         step.length() < slack_m + kTopSpeed * static_cast<float>(elapsed_ms) * 1e-3F;
}

void Matcher::turn_back(Track& track, const Fix& fix, int64_t lead_s) {
  KnownDriver known = known_of(track);
  known.times = {std::min(track.times.seen_unix_ms - 1000 * (track.times.lead_s - lead_s), fix.unix_ms - 1)};
  known.times.lead_s = lead_s;
  track = {.driver = track.driver};
  partings_[track.driver] = {.known = known, .unix_ms = known.times.seen_unix_ms, .has_jumped = true};
}

void Matcher::part_from(Track& track) {
  if (!track.has_recalled) recall(track);
  std::optional<Parting> parting = parting_of(track);
  if (!parting) return;
  parting->known.age = 1;
  partings_[track.driver] = *parting;
}

std::optional<Vanished> Matcher::vanished(const Track& track, int64_t now_unix_ms) const {
  if (!track.is_on_road() || !track.holds.has_driven() || track.holds.is_in_spell()) return std::nullopt;
  const float age_s = track.times.age_s(track.unix_ms(), now_unix_ms);
  return Vanished{graph_.position_of(track.spot()), static_cast<uint32_t>(track.driver), age_s};
}

void Matcher::report_vanished(const Track& track, int64_t now_unix_ms) {
  if (const auto car = vanished(track, now_unix_ms)) output_.observations.vanished.push_back(*car);
}

void Matcher::list_halted(std::span<const Track* const> tracks, Stamp now, std::vector<SilentCar>& out) const {
  const auto add = [&](DriverHash driver, Stamp halted, auto spot) {
    const float silent_s = static_cast<float>((now - halted).count()) * 1e-3F;
    if (silent_s >= SilentCar::kLeastS && silent_s < SilentCar::kMostS)
      out.push_back({static_cast<uint32_t>(driver), spot(), silent_s});
  };
  for (size_t at = 0; at < tracks.size(); ++at) {
    constexpr size_t kAhead = 16;
    prefetch(&tracks[std::min(at + kAhead, tracks.size() - 1)]->times);
    add(tracks[at]->driver, halted_at(*tracks[at]), [&] { return tracks[at]->spot(); });
  }
  for (const auto& [driver, parting] : partings_) add(driver, parting.halted_at, [&] { return parting.spot; });
}

void Matcher::age_partings() {
  for (auto& [driver, parting] : partings_) ++parting.known.age;
  std::erase_if(partings_, [](const auto& entry) {
    const KnownDriver& known = entry.second.known;
    return known.age * KnownDriver::kSweepMs >=
           KnownDriver::kRememberedMs + 1000 * std::max<int64_t>(known.times.lead_s, 0);
  });
}

// A broken feed may have a new driver for each fix. Such drivers have made no evidence, and are then left out.
KESTREL_HOT_PATH void Matcher::list_drivers(std::span<const Track> tracks, std::span<const FixMarks> marks,
                                            int64_t now_unix_ms, std::vector<KnownDriver>& out) const {
  const size_t first = out.size();
  std::vector<KnownDriver> heard_once;
  // A summary is made of every driver at each checkpoint, so each is filled in where it will stay.
  const auto add = [&](const KnownDriver& known) -> KnownDriver& {
    const FixTimes& times = known.times;
    const bool is_heard_once = times.gap_from_unix_ms == 0 && times.gap_until_unix_ms == times.seen_unix_ms;
    return (is_heard_once ? heard_once : out).emplace_back(known);
  };
  const auto forget_if_old = [=](KnownDriver& known) {
    if (known.times.age_s(known.times.seen_unix_ms, now_unix_ms) > kMotionKeptS && known.track.device.is_known())
      forget_motion(known);
  };
  for (const Track& track : tracks) {
    if (!track.is_on_road() || (!track.has_recalled && partings_.contains(track.driver))) continue;
    KnownDriver& known = add(known_of(track));
    // A fast car may have halted by its next fix, and that one does not tell which way it faces.
    if (known.facing == 0) known.facing = facing_of(graph_, track);
    track.summarize(known.track);
    known.track.rhythm = marks[&track - tracks.data()].summary(track.times.seen_unix_ms);
    forget_if_old(known);
  }
  for (const auto& [driver, parting] : partings_) {
    if (parting.known.age == KnownDriver::kStranger) continue;
    if (parting.unix_ms > now_unix_ms - kLongestSilenceMs - kLongestGapMs) forget_if_old(add(parting.known));
  }
  if (heard_once.size() <= out.size() - first + kFewDrivers)
    out.insert(out.end(), heard_once.begin(), heard_once.end());
}

const KnownDriver* Matcher::parted(DriverHash driver) const {
  const auto found = partings_.find(driver);
  return found == partings_.end() ? nullptr : &found->second.known;
}

// After a switch of maps, several regions may have known the driver.
void Matcher::restore(const KnownDriver& known) {
  const auto [place, is_new] = partings_.try_emplace(known.driver);
  Parting& parting = place->second;
  const bool is_stranger = known.age == KnownDriver::kStranger && (is_new || parting.known.age == known.age);
  if (known.times.seen_unix_ms > parting.unix_ms) parting = {.known = known, .unix_ms = known.times.seen_unix_ms};
  if (!is_stranger && parting.known.age == KnownDriver::kStranger) parting.known.age = 0;
}

void Matcher::welcome(DriverHash driver) {
  const auto found = partings_.find(driver);
  if (found != partings_.end() && found->second.known.age == KnownDriver::kStranger) found->second.known.age = 0;
}

void Matcher::serialize(Serializer& serializer, Stamp now) {
  serializer.redacted(partings_, [=](auto& partings) {
    for (auto& [driver, parting] : partings) {
      if (!is_within(kLastFixKeptS, parting.placed_at, now))
        parting = {.known = parting.known, .unix_ms = parting.unix_ms};
    }
  });
}

std::optional<Parting> Matcher::parting_before(const Track& track, const Fix& fix) {
  std::optional<Parting> parting = parting_of(track);
  if (const auto dropped = partings_.find(track.driver); track.has_recalled && dropped != partings_.end())
    parting = partings_.extract(dropped).mapped();
  if (!parting || fix.unix_ms <= parting->unix_ms || fix.unix_ms > parting->unix_ms + kLongestSilenceMs)
    return std::nullopt;
  return parting;
}

KESTREL_HOT_PATH Worth Matcher::follow(Track& track, const Fix& fix, Moment received, Use use, Stamp now) {
  ++output_.counts.fixes;
  const match::Fix reading{fix.unix_ms, fix.place, fix.heading, fix.speed_m_s, fix.accuracy_m};
  // A track goes only forward in time.
  if (fix.unix_ms <= times_of(track, use).seen_unix_ms || repeats_place_at_tunnel(graph_, track, fix) ||
      !track.trace.is_news(reading)) {
    ++output_.counts.stale;
    return Worth::kNone;
  }
  // A car whose fixes say nothing of its road is as good as silent, and is taken up again across the gap.
  if (match::Receiver::claim_of(reading) > kVagueErrorM) {
    list(fix, {});
    return Worth::kNone;
  }
  if (!track.has_recalled && use != Use::kTracksOnly) recall(track);
  const int64_t elapsed_ms =
      track.trace.receiver().claimed_m() == 0 ? 0 : std::max<int64_t>(fix.unix_ms - track.times.seen_unix_ms, 0);
  const Stamp last_placed = track.placed_at();
  const bool is_far = needs_wide_search(track, fix);
  const bool is_taken_for_lost = is_far && far_fixes_lost_ > kMostFarFixesLost;
  const bool has_jumped = track.clock.has_jumped(static_cast<float>(elapsed_ms) * 1e-3F,
                                                 static_cast<float>(to_ms(received.stamp) - fix.unix_ms) * 1e-3F) ||
                          is_taken_for_lost;
  const bool goes_on = !has_jumped && track.trace.reaches(fix.unix_ms);
  Parting* const parting = !goes_on && (parting_ = parting_before(track, fix)) ? &*parting_ : nullptr;
  if (parting) parting->has_jumped |= has_jumped;
  // The clock has just taken in this fix's lateness, which says nothing of when the one before it came.
  if (parting && parting->unix_ms == track.unix_ms()) parting->placed_at = last_placed;
  const bool is_stranger = track.times.seen_unix_ms == 0;
  const bool is_first =
      is_stranger || (parting && (!parting->spot.piece.valid() || fix.unix_ms > parting->unix_ms + kLongestGapMs));
  track.times.note(fix.unix_ms);
  if (!goes_on) track.restart();
  const bool is_inherited = use != Use::kTracksOnly && parting && parting->known.track.device.is_known();
  if (is_inherited) track.take_up(parting->known.track.device);

  const float before_m_s = track.trace.motion().speed_m_s();
  const Spot last_end = track.is_on_road() ? track.spot() : Spot{};
  std::optional<match::Move> move = follower_.follow(track.trace, reading, track.holds.is_settled());
  if (is_far && goes_on) far_fixes_lost_ += move && move->path.is_known() ? -1 : 1;
  if (!move) {
    track.is_halting = false;
    doubt(track);
    list(fix, {});
    return Worth::kNone;
  }
  // Another owner heard it drive up. Now that it stands or creeps, its fixes fit either side of the road.
  if (parting && !parting->spot.piece.valid() && parting->known.facing != 0 &&
      fix.unix_ms <= parting->unix_ms + kLongestMoveMs &&
      (move->to_m_s < match::kMovingSpeed || move->is_standstill(move->to_m_s) ||
       parting->known.track.slowing.has(SlowingSummary::kIsCrawling)))
    follower_.face(direction_of(parting->known.facing), track.trace, *move);
  Leg leg = leg_of(graph_, track, *move);
  leg.last_end = last_end;
  leg.age_s = track.times.age_s(fix.unix_ms, received.at(now).unix_ms);
  const float late_s = static_cast<float>(received.unix_ms - fix.unix_ms) * 1e-3F;
  leg.late_s = std::max(late_s + static_cast<float>(track.times.lead_s), 0.F);
  report(track, leg, use);
  if (parting) bridge(track, *parting, fix, leg, received, use);
  // After a longer silence, a slow car may be in another queue.
  if (is_inherited && !parting->has_jumped && fix.unix_ms <= parting->unix_ms + FixTimes::kGapMs) {
    const KnownDriver& known = parting->known;
    const float unseen_s = static_cast<float>(fix.unix_ms - parting->unix_ms) * 1e-3F;
    track.take_up_meters(known.track);
    report_unseen_leg(track, known.track.slowing, unseen_s, leg);
    report_unseen_passes(track, known.track, known.facing == 0 ? match::Vec{} : direction_of(known.facing), unseen_s,
                         leg);
    if (leg.to_m_s < 0) track.trace.expect_speed(known.track.device.speed_m_s);
  }
  if (is_first && use != Use::kTracksOnly && !leg.is_off_road)
    output_.observations.first_fixes.push_back({gap_until(track, fix, leg)});
  note_halting(track, leg, before_m_s);
  list(fix, leg.path.to);
  if (is_vague(fix.place, leg.error_m)) return Worth::kNone;
  if (!goes_on) return parting && parting->was_alone() ? Worth::kSparse : Worth::kFirst;
  if (!bears_out(track, leg)) return Worth::kNone;
  return is_under_way(track) && !leg.is_repeat() ? Worth::kFollowed : Worth::kStill;
}

void Matcher::bridge(Track& track, const Parting& parting, const Fix& fix, const Leg& leg, Moment received, Use use) {
  const bool knows_spot = parting.spot.piece.valid();
  const bool has_moved =
      knows_spot && lies_beyond(graph_, parting.spot, leg.frame, kHasDrivenM + kHasDrivenErrors * leg.error_m);
  if (!parting.known.has_driven && !has_moved) return;
  // An earlier owner would have followed the car over a shorter time.
  const bool is_gap = parting.has_jumped || fix.unix_ms > parting.unix_ms + kLongestMoveMs;
  track.holds.resume(is_gap);
  if (!is_gap && (!parting.known.stood || fix.unix_ms <= parting.unix_ms + 2 * FixTimes::kGapMs)) return;
  if (use == Use::kTracksOnly || leg.is_off_road || fix.unix_ms > parting.unix_ms + kLongestGapMs) return;
  Gap gap = gap_until(track, fix, leg);
  if (knows_spot) gap.from = graph_.position_of(parting.spot);
  gap.seconds = static_cast<float>(fix.unix_ms - parting.unix_ms) * 1e-3F;
  gap.is_usual = parting.was_alone();
  gap.is_blind = parting.has_jumped;
  gap.stood |= parting.known.stood;
  gap.is_short = !is_gap;
  // Under a lag, the two ends of a gap arrive about as far apart as they were made. In a backlog they arrive together.
  const float was_late_s = static_cast<float>((parting.placed_at - received.date_of(parting.unix_ms)).count()) * 1e-3F;
  gap.was_as_late = knows_spot && was_late_s > leg.late_s / 2 && was_late_s < leg.late_s + gap.seconds / 2;
  output_.observations.held.emplace_back(gap);
}

Gap Matcher::gap_until(const Track& track, const Fix& fix, const Leg& leg) const {
  return {.to = graph_.position_of(leg.path.to),
          .driver = static_cast<uint32_t>(track.driver),
          .age_s = leg.age_s,
          .late_s = leg.late_s,
          .error_m = leg.error_m,
          .to_m_s = leg.to_m_s,
          .until_unix_ms = fix.unix_ms,
          .stood = leg.is_standstill(leg.to_m_s)};
}

void Matcher::report_slowing(Track& track, const Leg& leg, Observations& out) {
  const size_t reported = out.held.size();
  track.holds.add(graph_, leg, static_cast<uint32_t>(track.driver), out);
  for (auto& report : out.held | std::views::drop(reported)) {
    if (Hold* const hold = std::get_if<Hold>(&report))
      hold->device_now_s = (track.unix_ms() + std::llround(1000 * leg.age_s)) / 1000;
  }
  track.losses.add(graph_, leg, static_cast<uint32_t>(track.driver), track.holds.has_driven(), out);
}

void Matcher::report(Track& track, const Leg& leg, Use use) {
  Observations& out = use == Use::kTracksOnly ? unused_ : output_.observations;
  report_slowing(track, leg, out);
  track.headway.add(leg);
  if (leg.is_first && track.holds.has_driven()) track.headway.note_progress();
  track.meter.add(graph_, leg, track.holds, out.passages);
  if (output_.legs) output_.legs->push_back({static_cast<uint32_t>(track.driver), track.holds.has_driven(), leg});
  if (use != Use::kTracksOnly) return;
  unused_.clear();
  track.holds.owe_getaway();
}

void Matcher::list(const Fix& fix, Spot spot) {
  const bool fits = spot.piece.valid();
  ++(fits ? output_.counts.matched : output_.counts.unmatched);
  if (!lists_matches_) return;
  output_.matches.push_back({fix.driver, fix.unix_ms, fits ? std::optional{graph_.position_of(spot)} : std::nullopt});
}

}  // namespace kestrel::traffic
