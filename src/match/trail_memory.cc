#include "match/trail_memory.h"

#include <bit>

#include "map/geometry.h"
#include "map/paging/pager.h"
#include "map/placing/digits.h"
#include "map/placing/hints.h"
#include "map/spare_turns.h"
#include "match/tidy.h"

namespace kestrel::match {
namespace {

// A number from `least` to `most`, in steps of `unit`.
template <size_t kDigits>
struct Scale {
  float least;
  float most;
  float unit;
};
constexpr Scale<2> kHeadingScale{-1, 360, 0.125F};
constexpr Scale<2> kReportedSpeedScale{-1, 150, 0.0625F};
constexpr Scale<2> kSpeedScale{0, 150, 0.0625F};
constexpr Scale<2> kErrorScale{0, 500, 0.125F};
constexpr Scale<2> kErrorRatioScale{0.5F, 6, 1.F / 512};
constexpr Scale<2> kMetresScale{-255, 255, 0.125F};
constexpr Scale<1> kCostScale{0, 15.75F, 0.25F};
// For the logarithm to base 2 of a standard deviation, which is then from 0.5 m to 256 m.
constexpr Scale<1> kSpreadScale{-1, 8, 1.F / 7};

// No hypothesis of a true trace lies further from its fix, and the roads so near a fix are always there.
constexpr double kFurthestPlaceM = 700;

template <typename T>
using Bytes = std::array<uint8_t, sizeof(T)>;

class MemoryWriter {
 public:
  template <size_t kDigits>
  void real(Scale<kDigits> scale, float value) {
    const float within = value > scale.least ? std::min(value, scale.most) : scale.least;
    map::digits::append(text, kDigits, std::lround((within - scale.least) / scale.unit));
  }
  template <size_t kDigits>
  void whole(auto value) {
    map::digits::append(text, kDigits, static_cast<uint64_t>(value));
  }
  // For a type of which any bytes are a value.
  template <typename T>
  void bytes(const T& value) {
    uint64_t number = 0;
    for (const uint8_t byte : std::bit_cast<Bytes<T>>(value)) number = number << 8 | byte;
    whole<(8 * sizeof(T) + 5) / 6>(number);
  }

  std::string text;
};

class MemoryReader : public map::digits::Reader {
 public:
  using Reader::Reader;

  template <size_t kDigits>
  void real(Scale<kDigits> scale, float& value) {
    value = std::min(scale.least + scale.unit * static_cast<float>(number<kDigits>()), scale.most);
  }
  template <size_t kDigits, typename T>
  void whole(T& value) {
    value = static_cast<T>(number<kDigits>());
  }
  template <typename T>
  void bytes(T& value) {
    uint64_t all = number<(8 * sizeof(T) + 5) / 6>();
    Bytes<T> each;
    for (size_t at = each.size(); at-- > 0; all >>= 8) each[at] = static_cast<uint8_t>(all);
    value = std::bit_cast<T>(each);
  }
};

// A belief, with its covariance as a Cholesky factor. Any numbers then make a true covariance, rounded or made up.
struct FactoredBelief {
  static FactoredBelief of(const Belief& belief) {
    constexpr float kLeastVariance = 0.25F;
    const float along = std::sqrt(std::max(belief.along_variance, kLeastVariance));
    const Vec along_bias = belief.along_bias * (1 / along);
    const float x = std::sqrt(std::max(belief.xx - square(along_bias.x), kLeastVariance));
    const float xy = (belief.xy - along_bias.x * along_bias.y) / x;
    const float y = std::sqrt(std::max(belief.yy - square(along_bias.y) - square(xy), kLeastVariance));
    return {belief.bias, along_bias, xy, std::log2(along), std::log2(x), std::log2(y)};
  }
  Belief belief() const {
    const float along = std::exp2(log_along), x = std::exp2(log_x), y = std::exp2(log_y);
    return {.bias = bias,
            .along_variance = square(along),
            .along_bias = along_bias * along,
            .xx = square(along_bias.x) + square(x),
            .xy = along_bias.x * along_bias.y + x * xy,
            .yy = square(along_bias.y) + square(xy) + square(y)};
  }
  void visit(auto& field) {
    for (float* metres : {&bias.x, &bias.y, &along_bias.x, &along_bias.y, &xy}) field.real(kMetresScale, *metres);
    for (float* spread : {&log_along, &log_x, &log_y}) field.real(kSpreadScale, *spread);
  }

  Vec bias;
  Vec along_bias;
  float xy = 0;
  float log_along = 0;
  float log_x = 0;
  float log_y = 0;
};

// A copy comes soon after its original, so it is written as the difference, and none as 0.
constexpr size_t kCopyDigits = 2;

bool can_have_led_to(const map::Map& map, Coordinate fix, map::Position at) {
  return map::has_road_of(map, at.segment) && !map::is_copy(map, at.segment) &&
         distance_m(fix, map::pose_at(map, at).place) <= kFurthestPlaceM;
}

bool is_restricted_copy_of(const map::Map& map, SegmentId original, SegmentId copy) {
  return copy.valid() && map::has_road_of(map, copy) && map.original_of(copy) == original &&
         map::model_of(map, copy) == copy;
}

// A car that sets off from so low a speed may have turned round in the road. The filter knows no such turn, and would
// take it for a drive to the next junction and back, which leaves it behind for good.
constexpr float kTurningSpeed = 4;
constexpr float kTurnedRoundCost = 3;
// With no speeds it is not known when a car sets off, so one that seems slow is doubted at every fix, but less.
constexpr float kBlindTurningSpeed = 2;
constexpr float kBlindTurnedRoundCost = 7;

void add_turned_round(PieceGraph& graph, float cost, Hypotheses& hypotheses, EnteredCopies& copies) {
  if (hypotheses.empty()) return;
  const map::Map& map = graph.map();
  const map::Position at = graph.position_of(hypotheses.front().spot);
  if (!map::opposite_of(map, at.segment).valid()) return;
  const map::Position back = map::turned_round(map, at);
  graph.grow_at(map.segment(back.segment).tail);
  Hypothesis turned{graph.spot_at(back), hypotheses.front().belief, cost};
  turned.belief.along_bias = -turned.belief.along_bias;
  const auto rank = std::ranges::count_if(hypotheses, [&](const Hypothesis& one) { return one.cost <= cost; });
  hypotheses.insert(hypotheses.begin() + rank, turned);
  copies.insert(copies.begin() + rank, SegmentId{});
}

}  // namespace

void TrailMemory::visit(auto& memory, auto& field) {
  auto& trace = memory.trace_;
  field.template whole<8>(trace.motion_.unix_ms_);
  field.bytes(trace.motion_.place_);
  field.real(kReportedSpeedScale, trace.motion_.reported_m_s_);
  field.real(kSpeedScale, trace.motion_.speed_m_s_);
  field.real(kErrorScale, trace.receiver_.claimed_m_);
  field.real(kErrorScale, trace.receiver_.error_m_);
  field.real(kErrorRatioScale, trace.receiver_.scale_);
  field.bytes(trace.credit_);
  field.bytes(trace.repeats_);
  field.template whole<1>(trace.rests_);
  field.real(kHeadingScale, memory.heading_);
  field.template whole<1>(memory.standing_steps_);
  field.template whole<1>(memory.wild_steps_);
}

std::string TrailMemory::text() const {
  if (trace_.receiver().claimed_m() == 0 || unix_ms() >> 48 != 0) return {};
  MemoryWriter field;
  field.text.reserve(64 + 24 * places_.size());
  visit(*this, field);
  field.whole<1>((trace_.was_wild_ ? 1 : 0) | (stands_ ? 2 : 0) | (gives_speeds_ ? 4 : 0));
  field.real(kHeadingScale, trace_.motion_.heading_);
  for (size_t rank = 0; rank < places_.size(); ++rank) {
    const Whereabouts& one = places_[rank];
    map::digits::append(field.text, one.position);
    const uint32_t ahead = one.copy.valid() ? one.copy.value - one.position.segment.value : 0;
    field.whole<kCopyDigits>(ahead >> 6 * kCopyDigits == 0 ? ahead : 0);
    field.real(kCostScale, one.cost);
    FactoredBelief::of(beliefs_[rank]).visit(field);
  }
  return std::move(field.text);
}

std::optional<TrailMemory> TrailMemory::read(const map::Map& map, std::string_view text) {
  std::optional<TrailMemory> memory{std::in_place};
  MemoryReader field{text};
  visit(*memory, field);
  const uint64_t flags = field.number<1>();
  memory->trace_.was_wild_ = (flags & 1) != 0;
  memory->stands_ = (flags & 2) != 0;
  memory->gives_speeds_ = (flags & 4) != 0;
  float heading = 0;
  field.real(kHeadingScale, heading);
  memory->trace_.motion_.heading_ = static_cast<int16_t>(heading);

  const IdRange<SegmentId> own = map.segments_of(map.profile());
  while (field.has_more() && memory->places_.size() < kMostPlaces) {
    Whereabouts& one = memory->places_.emplace_back();
    one.position = field.position();
    const uint64_t ahead = field.number<kCopyDigits>();
    if (!own.contains(one.position.segment) || one.position.segment.value + ahead >= own.last.value)
      return std::nullopt;
    if (ahead != 0) one.copy = SegmentId{one.position.segment.value + ahead};
    field.real(kCostScale, one.cost);
    FactoredBelief factored;
    factored.visit(field);
    memory->beliefs_.push_back(factored.belief());
  }
  const Coordinate place = memory->place();
  if (!field.is_at_end() || !Coordinate::in_range(place.lon(), place.lat())) return std::nullopt;
  return memory;
}

Fix TrailMemory::tidied(Fix fix) {
  constexpr uint8_t kMostSteps = 16;
  gives_speeds_ |= fix.speed_m_s > 0;
  if (!gives_speeds_) fix.speed_m_s = Fix::kUnknown;
  const bool stood = std::exchange(stands_, is_standing(fix));
  heading_before_ = std::exchange(heading_, fix.heading);
  if (!stands_) return fix;
  if (std::min(heading_before_, heading_) >= 0) {
    if (standing_steps_ >= kMostSteps) standing_steps_ /= 2, wild_steps_ /= 2;
    ++standing_steps_;
    wild_steps_ += stood && is_wild_turn(heading_before_, heading_) ? 1 : 0;
  }
  if (are_headings_wild(standing_steps_, wild_steps_)) fix.heading = Fix::kUnknown;
  return fix;
}

Trace TrailMemory::resume(PieceGraph& graph, Follower& follower, EnteredCopies& copies) const {
  const map::Map& map = graph.map();
  Trace trace = trace_;
  copies.clear();
  for (size_t rank = 0; rank < places_.size(); ++rank) {
    const Whereabouts& one = places_[rank];
    if (!can_have_led_to(map, place(), one.position)) continue;
    graph.grow_at(map.segment(one.position.segment).tail);
    trace.hypotheses_.push_back({graph.spot_at(one.position), beliefs_[rank], one.cost});
    copies.push_back(is_restricted_copy_of(map, one.position.segment, one.copy) ? one.copy : SegmentId{});
  }
  const float last_m_s = trace.motion().reported_m_s();
  if (last_m_s >= 0 && last_m_s < kTurningSpeed && !stands_)
    add_turned_round(graph, kTurnedRoundCost, trace.hypotheses_, copies);
  if (last_m_s < 0 && trace.motion().speed_m_s() < kBlindTurningSpeed)
    add_turned_round(graph, kBlindTurnedRoundCost, trace.hypotheses_, copies);
  follower.resume(heading_before_, {});
  return trace;
}

void TrailMemory::keep(const PieceGraph& graph, const Trace& trace, const EnteredCopies& copies) {
  places_.clear();
  beliefs_.clear();
  for (const Hypothesis& one : trace.hypotheses().first(std::min(trace.hypotheses().size(), kMostPlaces))) {
    places_.push_back({graph.position_of(one.spot), one.cost, copies[places_.size()]});
    beliefs_.push_back(one.belief);
  }
  trace_ = trace;
  trace_.hypotheses_.clear();
}

void TrailMemory::enter(const map::Map& map, SegmentId copy) {
  for (Whereabouts& one : places_) {
    if (!one.copy.valid() && copy != one.position.segment && is_restricted_copy_of(map, one.position.segment, copy))
      one.copy = copy;
  }
}

}  // namespace kestrel::match
