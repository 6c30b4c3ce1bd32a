#include "traffic/match/trip_meter.h"

#include <algorithm>

namespace kestrel::traffic {
namespace {

constexpr float kStandingM_S = 0.4F;
// A passage is reported in parts of this length, so that a long segment does not wait for its end.
constexpr float kReportEveryS = 15;
constexpr float kUnhinderedPace = 2.4F;
constexpr float kCrawlS = 8;
constexpr float kCrawlLegs = 2;
constexpr float kCrawlJitters = 3;
constexpr float kCrawlShare = 0.4F;
constexpr float kSpeedsUpToS = 6;
constexpr float kTrustM = 15;
// Longer than a red light, and shorter than a rest.
constexpr float kStandstillS = 120;
constexpr float kParkedS = 900;
constexpr float kComplainEveryS = 4;
constexpr float kPaceMemoryS = 30;
constexpr float kSlowestPace = 30;

// Calls visit(piece, metres driven on it, seconds charged for the turn that leaves it or -1 if the car stays).
template <typename Visit>
void walk(const PieceGraph& graph, const Leg& leg, Visit visit) {
  Turns::Reader turns{leg.to.turns};
  Spot at = leg.from;
  while (at.piece != leg.to.spot.piece || !turns.done()) {
    const Piece& piece = graph[at.piece];
    const uint32_t choice = turns.take(piece);
    visit(piece, piece.length_m - at.along_m, piece.ends_segment ? Piece::kTurnSeconds[piece.turn_code(choice)] : -1);
    at = {piece.next(choice), 0};
  }
  visit(graph[at.piece], leg.to.spot.along_m - at.along_m, -1);
}

}  // namespace

// A leg's totals. Distances are signed: GPS error takes back on one leg what it added on another.
struct TripMeter::Extent {
  Extent(const PieceGraph& graph, const Leg& leg) {
    walk(graph, leg, [&](const Piece& piece, float part_m, float) {
      driven_m += part_m;
      free_flow_s += part_m / piece.free_flow_m_s();
      if (piece.signal && !signal.valid()) signal = piece.segment;
    });
    const bool has_speeds = leg.from_speed_m_s >= 0 && leg.to_speed_m_s >= 0;
    const float reported_m_s = (leg.from_speed_m_s + leg.to_speed_m_s) / 2;
    // Over a short leg the speedometer beats the positions, unless they prove it wrong.
    by_speedometer = has_speeds && leg.elapsed_s <= kSpeedsUpToS &&
                     std::abs(reported_m_s * leg.elapsed_s - driven_m) < 4 * leg.jitter_m + 2 * leg.elapsed_s;
    speed_m_s = by_speedometer ? reported_m_s : driven_m / leg.elapsed_s;
    if (speed_m_s < kStandingM_S) {
      stood_s = leg.elapsed_s;
    } else if (has_speeds && std::min(leg.from_speed_m_s, leg.to_speed_m_s) < kStandingM_S) {
      const float cruise_m_s = std::max({leg.from_speed_m_s, leg.to_speed_m_s, kStandingM_S});
      stood_s = std::clamp(leg.elapsed_s - driven_m / cruise_m_s, 0.F, leg.elapsed_s);
    }
  }

  float driven_m = 0;
  float free_flow_s = 0;
  float speed_m_s = 0;
  float stood_s = 0;
  bool by_speedometer = false;
  // The first segment with traffic lights.
  SegmentId signal;
};

void TripMeter::add(const PieceGraph& graph, const Leg& leg, Observations& out) {
  const Piece& piece = graph[leg.to.spot.piece];
  if (leg.to.turns.is_broken()) {
    flush(leg, out);
    passage_ = {.segment = piece.segment};
    return;
  }
  const Extent extent{graph, leg};
  share_out(graph, leg, extent, out);
  watch_for_jam(piece, leg, extent, out);
}

void TripMeter::share_out(const PieceGraph& graph, const Leg& leg, const Extent& extent, Observations& out) {
  const float moving_s = leg.elapsed_s - extent.stood_s;
  const bool has_moved = extent.free_flow_s > 0.01F;
  const float pace = has_moved ? moving_s / extent.free_flow_s : 0;
  const SegmentId first = graph[leg.from.piece].segment;
  const SegmentId last = graph[leg.to.spot.piece].segment;
  const bool stood_first = leg.from_speed_m_s >= 0 && leg.from_speed_m_s < kStandingM_S;
  SegmentId stood_on = extent.signal.valid() ? extent.signal : stood_first ? first : last;

  walk(graph, leg, [&](const Piece& piece, float part_m, float turn_s) {
    if (piece.segment != passage_.segment) {
      flush(leg, out);
      passage_ = {.segment = piece.segment};
    }
    if (piece.segment == stood_on) {
      passage_.stood_s += extent.stood_s + (has_moved ? 0 : moving_s);
      stood_on = {};
    }
    passage_.driven_m += part_m;
    passage_.moving_s += part_m / piece.free_flow_m_s() * pace;
    if (turn_s < 0) return;
    passage_.left = true;
    passage_.turn_s = turn_s;
    passage_.unhindered =
        extent.speed_m_s * kUnhinderedPace > piece.free_flow_m_s() &&
        (passage_.moving_s + passage_.stood_s) * piece.free_flow_m_s() < kUnhinderedPace * passage_.driven_m;
    flush(leg, out);
  });
  const bool is_under_way = extent.stood_s == 0 && passage_.driven_m > 10 * leg.jitter_m;
  if (passage_.moving_s >= kReportEveryS && is_under_way) flush(leg, out);
}

void TripMeter::flush(const Leg& leg, Observations& out) {
  if (passage_.left || passage_.driven_m > 3 * leg.jitter_m) {
    passage_.age_s = leg.age_s;
    passage_.driver = leg.driver;
    passage_.trust = 1 / (1 + square(leg.jitter_m / kTrustM));
    out.passages.push_back(passage_);
  }
  passage_ = {.segment = passage_.segment};
}

void TripMeter::watch_for_jam(const Piece& piece, const Leg& leg, const Extent& extent, Observations& out) {
  const auto complain = [&](Complaint::Kind kind, float pace, float lasted_s) {
    out.complaints.push_back({piece.segment, std::min(pace, kSlowestPace), leg.age_s, lasted_s, leg.driver, kind});
    spell_.complained_at_s = spell_.lasted_s;
  };
  const float doubt_m_s = extent.by_speedometer ? 0 : leg.jitter_m / leg.elapsed_s;
  const float crawl_m_s = piece.free_flow_m_s() / kCrawlPace;
  if (extent.speed_m_s > crawl_m_s + doubt_m_s) {
    if (spell_.complained_at_s > 0) complain(Complaint::Kind::kWithdrawn, 0, 0);
    spell_ = {};
    has_driven_ |= extent.speed_m_s > crawl_m_s + 4 * doubt_m_s;
    return;
  }

  const float kept = kPaceMemoryS / (kPaceMemoryS + leg.elapsed_s);
  spell_.lasted_s += leg.elapsed_s;
  spell_.driven_m += extent.speed_m_s * leg.elapsed_s;
  spell_.recent_s = spell_.recent_s * kept + leg.elapsed_s;
  spell_.recent_free_flow_s =
      spell_.recent_free_flow_s * kept + extent.speed_m_s * leg.elapsed_s / piece.free_flow_m_s();
  const bool rolls = extent.stood_s == 0;
  spell_.crawled_s = spell_.crawled_s * kept + (rolls ? leg.elapsed_s : 0);
  spell_.crawled_legs += rolls && spell_.crawled_legs < 100;
  spell_.standing_s = rolls && extent.speed_m_s > 2 * doubt_m_s ? 0 : spell_.standing_s + leg.elapsed_s;
  if (spell_.lasted_s - spell_.complained_at_s < kComplainEveryS) return;

  const float pace = spell_.recent_s / std::max(spell_.recent_free_flow_s, 1e-3F);
  const bool is_crawling = rolls && spell_.lasted_s >= kCrawlS && spell_.crawled_legs >= kCrawlLegs &&
                           spell_.crawled_s >= kCrawlShare * spell_.recent_s && pace > kCrawlPace &&
                           pace < kSlowestPace &&
                           (extent.by_speedometer || spell_.driven_m > kCrawlJitters * leg.jitter_m);
  if (is_crawling) {
    complain(Complaint::Kind::kCrawling, pace, spell_.lasted_s);
  } else if (has_driven_ && spell_.standing_s > kStandstillS && spell_.standing_s < kParkedS &&
             piece.road_class <= map::RoadClass::kSecondary) {
    complain(Complaint::Kind::kStanding, kSlowestPace, spell_.standing_s);
  }
}

}  // namespace kestrel::traffic
