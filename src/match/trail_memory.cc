#include "match/trail_memory.h"

#include <bit>
#include <cstring>

#include "base/hot_path.h"
#include "map/geometry.h"
#include "map/loads.h"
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
constexpr int64_t kLateUnitMs = 32;

// A standard deviation from 0.5 m to 256 m is one digit, with seven steps to each doubling. A float's bits are nearly
// its logarithm.
constexpr float kLeastSpreadM = 0.5F;
constexpr uint32_t kLeastSpreadBits = std::bit_cast<uint32_t>(kLeastSpreadM);
constexpr uint32_t kSpreadStepBits = (1U << 23) / 7;

// The head starts with the time, and then the place.
constexpr size_t kTimeDigits = 8;
constexpr size_t kHeadDigits = 54;
constexpr size_t kPlaceDigits = 24;
// A memory that is set aside follows a second mark, and is followed by a time and two durations. With them, the length
// of the whole text is none that a plain memory has.
constexpr size_t kDurationDigits = 3;
constexpr size_t kAfterAsideDigits = kTimeDigits + 2 * kDurationDigits;
static_assert((1 + kHeadDigits + kAfterAsideDigits) % kPlaceDigits != 0);

// No hypothesis of a true trace lies further from its fix, and the roads so near a fix are always there.
constexpr float kFurthestPlaceM = 700;

class MemoryWriter : public map::digits::Writer {
 public:
  using Writer::Writer;

  template <size_t kDigits>
  void real(Scale<kDigits> scale, float value) {
    const float within = std::min(value > scale.least ? value : scale.least, scale.most);
    number<kDigits>(static_cast<int>((within - (scale.least - scale.unit / 2)) * (1 / scale.unit)));
  }
  void spread(float value) {
    const uint32_t bits = std::bit_cast<uint32_t>(value > kLeastSpreadM ? value : kLeastSpreadM);
    number<1>(std::min((bits - kLeastSpreadBits + kSpreadStepBits / 2) / kSpreadStepBits, 63U));
  }
  template <size_t kDigits>
  void whole(auto value) {
    number<kDigits>(static_cast<uint64_t>(value));
  }
  // For a type of which any bytes are a value.
  template <typename T>
  void bytes(const T& value) {
    uint64_t all = 0;
    std::memcpy(&all, &value, sizeof value);
    number<(8 * sizeof(T) + 5) / 6>(all);
  }
};

class MemoryReader : public map::digits::Reader {
 public:
  using Reader::Reader;

  template <size_t kDigits>
  void real(Scale<kDigits> scale, float& value) {
    value = std::min(scale.least + scale.unit * static_cast<float>(static_cast<int>(number<kDigits>())), scale.most);
  }
  void spread(float& value) {
    value = std::bit_cast<float>(static_cast<uint32_t>(kLeastSpreadBits + number<1>() * kSpreadStepBits));
  }
  template <size_t kDigits, typename T>
  void whole(T& value) {
    value = static_cast<T>(number<kDigits>());
  }
  template <typename T>
  void bytes(T& value) {
    const uint64_t all = number<(8 * sizeof(T) + 5) / 6>();
    std::memcpy(static_cast<void*>(&value), &all, sizeof value);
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
    return {belief.bias, along_bias, xy, along, x, y};
  }
  Belief belief() const {
    return {.bias = bias,
            .along_variance = square(along),
            .along_bias = along_bias * along,
            .xx = square(along_bias.x) + square(x),
            .xy = along_bias.x * along_bias.y + x * xy,
            .yy = square(along_bias.y) + square(xy) + square(y)};
  }
  void visit(auto& field) {
#pragma GCC unroll 5
    for (float* metres : {&bias.x, &bias.y, &along_bias.x, &along_bias.y, &xy}) field.real(kMetresScale, *metres);
#pragma GCC unroll 3
    for (float* metres : {&along, &x, &y}) field.spread(*metres);
  }

  Vec bias;
  Vec along_bias;
  float xy = 0;
  float along = 0;
  float x = 0;
  float y = 0;
};

// A copy comes soon after its original, so it is written as the difference, and none as 0.
constexpr size_t kCopyDigits = 2;

// A map that is there in part may lack the segments that start where a far one does.
bool can_be_cut(const map::Map& map, Coordinate fix, map::Position at) {
  if (!map::has_road_of(map, at.segment) || map.segment(at.segment).has(map::Segment::kCopy)) return false;
  return map.pager() == nullptr || map.pager()->has_all() ||
         map.pager()->holds(map.leaving(map.segment(at.segment).tail)) ||
         is_within(fix, map::place_at(map, at), kFurthestPlaceM + 100);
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
  const map::Position back = map::turned_round(map, at);
  if (!back.segment.valid()) return;
  graph.grow_along(back.segment);
  Hypothesis turned{graph.spot_at(back), hypotheses.front().belief, cost};
  turned.belief.along_bias = -turned.belief.along_bias;
  const auto rank = std::ranges::count_if(hypotheses, [&](const Hypothesis& one) { return one.cost <= cost; });
  hypotheses.insert(hypotheses.begin() + rank, turned);
  copies.insert(copies.begin() + rank, SegmentId{});
}

}  // namespace

void TrailMemory::visit(auto& memory, auto& field) {
  auto& trace = memory.trace_;
  field.template whole<kTimeDigits>(trace.motion_.unix_ms_);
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
  field.template whole<2>(memory.late_units_);
}

KESTREL_HOT_PATH std::string TrailMemory::text() const {
  if (trace_.receiver().claimed_m() == 0 || unix_ms() >> 48 != 0) return {};
  std::array<char, kHeadDigits + kMostPlaces * kPlaceDigits> text;
  MemoryWriter field{text.data()};
  visit(*this, field);
  field.whole<1>((trace_.was_wild_ ? 1 : 0) | (stands_ ? 2 : 0) | (gives_speeds_ ? 4 : 0));
  field.real(kHeadingScale, trace_.motion_.heading_);
  for (size_t rank = 0; rank < places_.size(); ++rank) {
    const Whereabouts& one = places_[rank];
    field.position(one.position);
    const uint32_t ahead = one.copy.valid() ? one.copy.value - one.position.segment.value : 0;
    field.whole<kCopyDigits>(ahead >> 6 * kCopyDigits == 0 ? ahead : 0);
    field.real(kCostScale, one.cost);
    FactoredBelief::of(beliefs_[rank]).visit(field);
  }
  KESTREL_CHECK(field.end() == text.data() + kHeadDigits + places_.size() * kPlaceDigits);
  std::string whole{text.data(), field.end()};
  if (!aside_.text.empty()) {
    (whole += map::kBeforeMemory) += aside_.text;
    map::digits::append(whole, kTimeDigits, aside_.last_ms);
    for (const int32_t ms : {aside_.step_ms, aside_.age_ms}) map::digits::append(whole, kDurationDigits, ms);
  }
  return whole;
}

KESTREL_HOT_PATH bool TrailMemory::read(const map::Map& map, std::string_view text) {
  std::string_view aside;
  if ((text.size() - kHeadDigits) % kPlaceDigits != 0) {
    const size_t mark = text.find(map::kBeforeMemory);
    if (mark == std::string_view::npos) return false;
    aside = text.substr(mark + 1);
    text = text.substr(0, mark);
    if (aside.size() < kHeadDigits + kAfterAsideDigits ||
        aside.size() > kHeadDigits + kMostPlaces * kPlaceDigits + kAfterAsideDigits ||
        aside.find(map::kBeforeMemory) != std::string_view::npos)
      return false;
  }
  if (text.size() < kHeadDigits || (text.size() - kHeadDigits) % kPlaceDigits != 0 ||
      text.size() > kHeadDigits + kMostPlaces * kPlaceDigits)
    return false;
  // A reader of a known length needs no checks.
  MemoryReader head{text.substr(0, kHeadDigits)};
  visit(*this, head);
  const uint64_t flags = head.number<1>();
  trace_.was_wild_ = (flags & 1) != 0;
  stands_ = (flags & 2) != 0;
  gives_speeds_ = (flags & 4) != 0;
  float heading = 0;
  head.real(kHeadingScale, heading);
  trace_.motion_.heading_ = static_cast<int16_t>(heading);

  const IdRange<SegmentId> own = map.segments_of(map.profile());
  bool is_sound = Coordinate::in_range(place().lon(), place().lat());
  for (size_t at = kHeadDigits; at < text.size(); at += kPlaceDigits) {
    MemoryReader field{{text.data() + at, kPlaceDigits}};
    Whereabouts& one = places_.emplace_back();
    one.position = field.position();
    const uint64_t ahead = field.number<kCopyDigits>();
    is_sound &= own.contains(one.position.segment) && one.position.segment.value + ahead < own.last.value;
    if (ahead != 0) one.copy = SegmentId{one.position.segment.value + ahead};
    field.real(kCostScale, one.cost);
    FactoredBelief factored;
    factored.visit(field);
    beliefs_.push_back(factored.belief());
  }
  if (!aside.empty()) {
    aside_.text = aside.substr(0, aside.size() - kAfterAsideDigits);
    MemoryReader rest{aside.substr(aside_.text.size())};
    rest.whole<kTimeDigits>(aside_.last_ms);
    for (int32_t* ms : {&aside_.step_ms, &aside_.age_ms}) rest.whole<kDurationDigits>(*ms);
  }
  if (!is_sound) *this = {};
  return is_sound;
}

std::optional<Coordinate> TrailMemory::place_in(std::string_view hint) {
  const size_t mark = hint.find(map::kBeforeMemory);
  if (mark == std::string_view::npos || hint.size() - mark <= kHeadDigits) return std::nullopt;
  Coordinate place;
  MemoryReader{hint.substr(mark + 1 + kTimeDigits)}.bytes(place);
  return Coordinate::in_range(place.lon(), place.lat()) ? std::optional{place} : std::nullopt;
}

std::optional<Coordinate> TrailMemory::place_set_aside_in(std::string_view hint) {
  const size_t mark = hint.find(map::kBeforeMemory);
  return mark == std::string_view::npos ? std::nullopt : place_in(hint.substr(mark + 1));
}

// Each round reads what the one before has loaded. They reach the segments that leave the end of each place's own, but
// not their roads, which most fixes do not get to.
[[gnu::flatten]] void TrailMemory::load_ahead(const map::Map& map, std::span<const TrailMemory* const> memories) {
  boost::container::small_vector<SegmentId, 128> segments;
  for (const TrailMemory* memory : memories) {
    for (const Whereabouts& one : memory->places_) {
      if (map::has_road_of(map, one.position.segment)) segments.push_back(one.position.segment);
    }
  }
  map::Loads loads;
  const auto round = [&](const auto& add) {
    for (const SegmentId id : segments) add(id, map.segment(id));
    loads.start();
  };
  const auto add_leaving = [&](JunctionId junction) {
    const IdRange<SegmentId> leaving = map.leaving(junction);
    const map::Segment* const all = map.arrays().segments.data();
    loads.add(all + leaving.first.value);
    loads.add(reinterpret_cast<const char*>(all + leaving.last.value) - 1);
  };
  round([&](SegmentId id, const map::Segment&) {
    loads.add_segment(map, id);
    loads.add_place_of_turns(map, id);
  });
  round([&](SegmentId id, const map::Segment& segment) {
    loads.add(&map.arrays().first_out[segment.tail.value]);
    loads.add(&map.arrays().first_out[segment.head.value]);
    loads.add(&map.road(segment.road));
    loads.add(&map.road(segment.road.next()).first_point);
    loads.add(map.turns(id).data());
  });
  round([&](SegmentId, const map::Segment& segment) {
    add_leaving(segment.tail);
    add_leaving(segment.head);
    loads.add(&map.points(segment.road).front());
    loads.add(&map.points(segment.road).back());
  });
}

std::optional<int64_t> TrailMemory::time_before_late_fix(int64_t fix_ms) {
  const int64_t late_ms = unix_ms() - fix_ms;
  const int64_t units_before = std::exchange(late_units_, 1 + late_ms / kLateUnitMs);
  if (units_before <= late_units_) return std::nullopt;
  // The late fix is taken to lie halfway between the memory's and this one.
  const int64_t elapsed_ms = std::min(2 * (units_before - late_units_) * kLateUnitMs, kLongestMoveMs);
  return std::max<int64_t>(fix_ms - elapsed_ms, 0);
}

void TrailMemory::set_aside(int64_t fix_ms, int64_t step_ms) {
  if (aside_.text.empty()) aside_ = {text(), fix_ms, static_cast<int32_t>(step_ms)};
}

void TrailMemory::choose_past(const map::Map& map, const Fix& fix) {
  if (aside_.text.empty()) return;
  const int64_t step_ms =
      std::clamp<int64_t>(fix.unix_ms - std::exchange(aside_.last_ms, fix.unix_ms), 0, kLongestMoveMs);
  if (std::cmp_less(fix.unix_ms, MemoryReader{aside_.text}.number<kTimeDigits>())) {
    if (step_ms > 0) aside_.step_ms = static_cast<int32_t>(step_ms);
    aside_.age_ms += static_cast<int32_t>(step_ms);
    if (aside_.age_ms > kLongestMoveMs) aside_ = {};
    return;
  }
  const Aside aside = std::exchange(aside_, {});
  TrailMemory copy;
  if (!copy.read(map, aside.text)) return;
  const bool is_repeat = fix.unix_ms == copy.unix_ms() && fix.place == copy.place();
  if (!is_repeat && 2 * step_ms <= 3 * aside.step_ms) return;
  *this = std::move(copy);
  forget_late_fix();
}

void TrailMemory::start_anew() {
  Aside aside = std::move(aside_);
  *this = {};
  aside_ = std::move(aside);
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

[[gnu::flatten]] Trace TrailMemory::resume(PieceGraph& graph, Follower& follower, EnteredCopies& copies) const {
  const map::Map& map = graph.map();
  Trace trace = trace_;
  const Frame frame{place(), trace.motion_.metres_per_x_ = Frame::metres_per_x_at(place())};
  copies.clear();
  for (size_t rank = 0; rank < places_.size(); ++rank) {
    const Whereabouts& one = places_[rank];
    if (!can_be_cut(map, place(), one.position)) continue;
    graph.grow_along(one.position.segment);
    const Spot spot = graph.spot_at(one.position);
    const Piece& piece = graph.at<true>(spot.piece);
    const Vec off = frame.to_metres(piece.start) + piece.direction() * spot.along_m;
    if (off.dot(off) > square(kFurthestPlaceM)) continue;
    trace.hypotheses_.push_back({spot, beliefs_[rank], one.cost});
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

[[gnu::flatten]] void TrailMemory::keep(const PieceGraph& graph, const Trace& trace, const EnteredCopies& copies) {
  places_.clear();
  beliefs_.clear();
  for (const Hypothesis& one : trace.hypotheses().first(std::min(trace.hypotheses().size(), kMostPlaces))) {
    places_.push_back(whereabouts_of(graph, one, copies[places_.size()]));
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
