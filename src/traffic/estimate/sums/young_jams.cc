#include "traffic/estimate/sums/young_jams.h"

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/hot_path.h"
#include "traffic/arithmetic.h"
#include "traffic/estimate/sums/jam_model.h"
#include "traffic/estimate/sums/road_sums.h"

namespace kestrel::traffic {
namespace {

constexpr float kNearWindowM = 80;
constexpr float kFarWindowM = 250;
// The first look asks for one driver who has lost the first time, and another who has lost the second.
constexpr float kFirstLostS = 40;
constexpr float kSecondLostS = 15;
// One of those nearby must have done what cars at a red light or a kerb do not. It has crept or moved up this surely,
// or it has lost more than the longest red costs and is one of a line, as two may have parked.
constexpr float kTellingCreep = 0.3F;
constexpr float kTellingMove = 0.5F;
constexpr float kTellingLostS = Spell::kLongestRedS + 5;
constexpr float kLineCars = 2.5F;
// With more GPS error, cars that stand seem to move.
constexpr uint8_t kTellingErrorM = 20;
// If others have got past more than this share of the cars on the road, it has a rank or a kerb lane.
constexpr float kMostPassedShare = 0.15F;
// A jam with this much delay in the near windows already shows. With so many cars held up there, Jams has all that it
// needs, and tells a queue from a rank better.
constexpr float kShownS = 120;
constexpr float kEnoughCars = 3.5F;
// A segment flows, and ordinary traffic has measured it, if its count of those who lately got through is over this.
constexpr float kFlowingPassers = 1;
// No segment gets more delay for each metre, more than so many times what the second driver has lost, or more in all.
constexpr float kMostYoungSPerM = 2.5F;
constexpr float kMostYoungLosses = 5;
constexpr float kMostYoungS = 120;
// A delay is no jam unless it is so many times the time in free flow or so long, and exceeds the known one by this
// much.
constexpr float kLeastFreeFlows = 1.5F;
constexpr float kEnoughS = 30;
constexpr float kLeastRiseS = 5;

enum SumsWindow : uint8_t { kOwn, kNearAhead, kFarAhead, kSideAhead, kNearBehind, kFarBehind, kSideBehind };

// The two different drivers who have lost most.
struct Witnesses {
  struct One {
    uint32_t driver = 0;
    float lost_s = 0;
  };

  void add(One witness) {
    One& rival = best[witness.driver == best[0].driver ? 0 : 1];
    if (witness.lost_s > rival.lost_s) rival = witness;
    if (best[1].lost_s > best[0].lost_s) std::swap(best[0], best[1]);
  }

  std::array<One, 2> best;
};

// The cars on some road, as far as the first look needs them.
struct Testimony {
  // Only its own road's cars tell whether that is a rank, and each counts by the share of its segment that is near.
  void add(const Testimony& other, float share) {
    for (const Witnesses::One& witness : other.witnesses.best) witnesses.add(witness);
    has_mover |= other.has_mover;
    outlasts_red |= other.outlasts_red;
    cars += share * other.cars;
    aside += share * other.aside;
    passed += share * other.passed;
  }
  bool calls_for_question() const {
    const bool is_telling = has_mover || (outlasts_red && cars > kLineCars);
    return witnesses.best[0].lost_s >= kFirstLostS && witnesses.best[1].lost_s >= kSecondLostS && is_telling &&
           std::max(aside, passed) <= kMostPassedShare * cars;
  }

  Witnesses witnesses;
  bool has_mover = false;
  bool outlasts_red = false;
  // The cars with a spell, those of them that two others have passed, and the cars that the floor takes for passed.
  float cars = 0;
  float aside = 0;
  float passed = 0;
};

float least_delay_s(float free_s, float known_s) {
  return std::max(std::min(kLeastFreeFlows * free_s, kEnoughS), known_s + kLeastRiseS);
}

// Each new speed makes work for the query nodes, so a guess is rounded to 16, 20, 24, 28, 32, 40 and so on.
float in_coarse_steps(float seconds) {
  constexpr uint32_t kStep = 1U << 21;
  return std::bit_cast<float>((std::bit_cast<uint32_t>(seconds) + kStep / 2) / kStep * kStep);
}

// The bits of a float are close to its logarithm, so this is about log2(1 + sum) in steps, at a fraction of the cost.
uint8_t log_in_steps(float sum) {
  constexpr int kDroppedBits = 18;
  static_assert(1 << (23 - kDroppedBits) == JamQuestion::kStepsPerUnit);
  const int32_t steps = (std::bit_cast<int32_t>(1 + sum) - std::bit_cast<int32_t>(1.F)) >> kDroppedBits;
  return static_cast<uint8_t>(std::clamp(steps, 0, 255));
}

class Asker {
 public:
  Asker(const JamEvidence& evidence, const Estimate& estimate)
      : in_(evidence), corridors_(evidence.corridors), estimate_(estimate), roads_(corridors_.segments().size()) {
    note_cars();
    note_entries();
  }

  // They are on the region's own segments, in order.
  std::vector<JamQuestion> questions();

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // A spell's mark, or else a car that has lost time.
  struct Item {
    const Spell* spell = nullptr;
    const Spell::Mark* mark = nullptr;
    const LosingCar* car = nullptr;
    uint32_t next = kNone;
  };
  // A segment that has cars, that cars turn onto, or that has been pooled.
  struct Road {
    Testimony testimony;
    // The cars that are held up on it now.
    float held = 0;
    uint32_t first_item = kNone;
    // Its place in `sums_`.
    uint32_t summed = kNone;
    // The segments with cars that lead onto it from another corridor.
    std::array<uint32_t, 2> entries{kNone, kNone};
  };
  struct Part {
    bool is_side_road() const { return window == kSideAhead || window == kSideBehind; }

    uint32_t index = 0;
    SumsWindow window = kOwn;
    // The root of the share of it that lies in that window.
    float share = 0;
  };
  using Parts = boost::container::small_vector<Part, 64>;

  void note_cars();
  void note_entries();
  // The result lasts until the next call.
  Road& note(uint32_t index, Item item, Witnesses::One witness);
  void list_parts(uint32_t index, Parts& parts) const;
  bool is_left_to_jams(const Parts& parts) const;
  const RoadSums& sums_of(uint32_t index);
  void describe(uint32_t index, const Parts& parts, const Witnesses& witnesses, JamQuestion& question);

  const map::Segment& segment(uint32_t index) const { return in_.map.segment(corridors_.segments()[index]); }
  float free_s(uint32_t index) const {
    return corridors_[index].length_m / metres_per_second(segment(index).free_flow);
  }
  bool is_jam(uint32_t index) const {
    return corridors_.segments().is_own(index) && estimate_.evidence[index] == kJamEvidence;
  }
  // An owner cannot know what its neighbour publishes.
  float known_s(uint32_t index) const {
    if (!corridors_.segments().is_own(index)) return 0;
    return corridors_[index].length_m / metres_per_second(estimate_.speeds[index]) - free_s(index) +
           static_cast<float>(estimate_.waits[index].seconds);
  }

  const JamEvidence& in_;
  const Corridors& corridors_;
  const Estimate& estimate_;
  std::vector<Item> items_;
  SparseArray<Road> roads_;
  // The segments that have a witness, in order.
  std::vector<uint32_t> witnessed_;
  std::vector<RoadSums> sums_;
};

Asker::Road& Asker::note(uint32_t index, Item item, Witnesses::One witness) {
  Road& road = roads_.edit(index);
  item.next = std::exchange(road.first_item, items_.size());
  items_.push_back(item);
  if (witness.lost_s >= kSecondLostS) {
    if (road.testimony.witnesses.best[0].lost_s == 0) witnessed_.push_back(index);
    road.testimony.witnesses.add(witness);
  }
  return road;
}

// A car whose last fix may be old does not count, as no answer would be marked for it. Nor does the time in which
// nobody could be heard to get past it.
void Asker::note_cars() {
  const int32_t now = in_.spells.now();
  for (const Spell* spell : in_.spells.reviewed().on_road) {
    if (in_.places.may_be_old(now - spell->heard)) continue;
    const bool is_traffic = spell->drove_in && !spell->is_aside();
    const float lost_s = is_traffic ? static_cast<float>(spell->heard - std::max(spell->since, spell->passable)) : 0;
    const bool has_moved =
        spell->error_m < kTellingErrorM && (spell->creeping > kTellingCreep || spell->moved_up > kTellingMove);
    for (const Spell::Mark& mark : spell->marks) {
      Road& road = note(mark.index, {spell, &mark}, {spell->driver, lost_s});
      road.testimony.has_mover |= has_moved && lost_s >= kSecondLostS;
      if (&mark != &spell->marks.back()) continue;
      road.held += is_traffic && !spell->got_away ? 1 : 0;
      road.testimony.cars += 1;
      road.testimony.aside += spell->is_aside() ? 1 : 0;
    }
  }
  for (const LosingCar& car : in_.losing) {
    const float lost_s = car.may_be_passed ? 0 : car.lost_s;
    Testimony& testimony = note(car.index, {.car = &car}, {car.driver, lost_s}).testimony;
    testimony.outlasts_red |= lost_s > kTellingLostS;
    testimony.passed += car.was_passed ? 1 : 0;
  }
  std::ranges::sort(witnessed_);
}

void Asker::note_entries() {
  for (const uint32_t index : witnessed_) {
    const auto note_turns = [&](uint32_t from) {
      corridors_.for_each_side_road(from, [&](uint32_t onto) {
        std::array<uint32_t, 2>& entries = roads_.edit(onto).entries;
        entries[entries[0] == kNone ? 0 : 1] = index;
      });
    };
    note_turns(index);
    const uint32_t next = corridors_[index].next[Corridors::kAhead];
    if (next != Corridors::kEnd && corridors_[next].length_m < kNearWindowM) note_turns(next);
  }
}

void Asker::list_parts(uint32_t index, Parts& parts) const {
  // A ramp runs beside its motorway for more than its first segment.
  const auto add_exits = [&](uint32_t from) {
    corridors_.for_each_side_road(from, [&](uint32_t onto) {
      for (const uint32_t one : {onto, corridors_[onto].next[Corridors::kAhead]}) {
        if (one != Corridors::kEnd && roads_[one].first_item != kNone) parts.push_back({one, kSideAhead, 1});
      }
    });
  };
  const auto add_entries = [&](uint32_t onto) {
    for (const uint32_t one : roads_[onto].entries) {
      if (one != kNone) parts.push_back({one, kSideBehind, 1});
    }
  };
  parts.assign({{index, kOwn, 1}});
  add_exits(index);
  add_entries(index);
  for (const Corridors::Way way : {Corridors::kAhead, Corridors::kBehind}) {
    const bool is_ahead = way == Corridors::kAhead;
    float metres = 0;
    for (uint32_t on = corridors_[index].next[way]; on != Corridors::kEnd && metres < kFarWindowM;) {
      const Corridors::Link link = corridors_[on];
      const float length_m = std::max(link.length_m, 0.1F);
      const float near = std::clamp((kNearWindowM - metres) / length_m, 0.F, 1.F);
      const float far = std::min((kFarWindowM - metres) / length_m, 1.F) - near;
      if (near > 0) parts.push_back({on, is_ahead ? kNearAhead : kNearBehind, std::sqrt(near)});
      if (far > 0) parts.push_back({on, is_ahead ? kFarAhead : kFarBehind, std::sqrt(far)});
      if (near > 0) is_ahead ? add_exits(on) : add_entries(on);
      metres += length_m;
      on = link.next[way];
    }
  }
}

const RoadSums& Asker::sums_of(uint32_t index) {
  Road& road = roads_.edit(index);
  if (road.summed != kNone) return sums_[road.summed];
  road.summed = sums_.size();
  RoadSums& sums = sums_.emplace_back();
  sums.add_road(corridors_[index], in_.spells.gate(index), free_s(index), known_s(index), is_jam(index));
  for (uint32_t at = road.first_item; at != kNone; at = items_[at].next) {
    const Item& item = items_[at];
    item.car != nullptr ? sums.add(*item.car) : sums.add(corridors_, *item.spell, *item.mark, in_.spells.now());
  }
  return sums;
}

KESTREL_HOT_PATH void Asker::describe(uint32_t index, const Parts& parts, const Witnesses& witnesses,
                                      JamQuestion& question) {
  std::array<RoadSums, JamQuestion::kWindows> windows;
  for (const Part& part : parts) windows[part.window].add(sums_of(part.index), part.share);
  auto input = question.inputs.begin();
  for (const RoadSums& window : windows) input = std::ranges::transform(window.sums, input, log_in_steps).out;
  const Corridors::Link link = corridors_[index];
  const map::Segment& own = segment(index);
  const auto flag = [](bool is_so) { return is_so ? 1.F : 0.F; };
  const std::array<float, JamQuestion::kFacts> facts{metres_per_second(own.free_flow) / 5,
                                                     flag(own.road_class <= map::RoadClass::kTrunk),
                                                     flag(own.road_class <= map::RoadClass::kSecondary),
                                                     flag(own.road_class <= map::RoadClass::kTertiary),
                                                     flag(own.has(map::Segment::kLink)),
                                                     flag(own.has(map::Segment::kTunnel)),
                                                     flag(link.halts == Corridors::kForLights),
                                                     flag(link.halts == Corridors::kNever),
                                                     flag(link.has_side_roads),
                                                     flag(link.next[Corridors::kAhead] == Corridors::kEnd),
                                                     flag(link.next[Corridors::kBehind] == Corridors::kEnd),
                                                     in_.spells.lead_of_passers(index),
                                                     question.most_s / 20,
                                                     witnesses.best[0].lost_s / 20,
                                                     witnesses.best[1].lost_s / 20,
                                                     link.length_m / 10};
  std::ranges::transform(facts, input, log_in_steps);
}

bool Asker::is_left_to_jams(const Parts& parts) const {
  float jam_s = 0;
  float held = 0;
  for (const Part& part : parts) {
    if (part.window != kOwn && part.window != kNearAhead && part.window != kNearBehind) continue;
    if (is_jam(part.index)) jam_s += square(part.share) * known_s(part.index);
    held += part.share * roads_[part.index].held;
  }
  return jam_s > kShownS || held > kEnoughCars;
}

std::vector<JamQuestion> Asker::questions() {
  std::vector<JamQuestion> questions;
  Parts parts;
  for (const uint32_t index : witnessed_) {
    if (!corridors_.segments().is_own(index)) break;
    const float least_s = least_delay_s(free_s(index), known_s(index));
    const float room_s = std::min(kMostYoungSPerM * (corridors_[index].length_m + 8), kMostYoungS);
    if (room_s < least_s || in_.spells.gate(index).lately > kFlowingPassers) continue;
    list_parts(index, parts);
    Testimony testimony;
    for (const Part& part : parts)
      testimony.add(roads_[part.index].testimony, part.is_side_road() ? 0 : square(part.share));
    const float most_s = std::min(room_s, kMostYoungLosses * testimony.witnesses.best[1].lost_s);
    if (!testimony.calls_for_question() || most_s < least_s || is_left_to_jams(parts)) continue;
    // With no feed, nobody is heard to get through a queue. That does not make it worse.
    if (!in_.places.is_fed(Square::at(in_.map.junction(segment(index).tail)))) continue;
    questions.push_back({corridors_.segments()[index], most_s, known_s(index), free_s(index)});
    describe(index, parts, testimony.witnesses, questions.back());
  }
  return questions;
}

}  // namespace

void raise_young_jams(const JamEvidence& evidence, const JudgeJams& judge, Estimate& estimate) {
  std::vector<JamQuestion> questions = Asker{evidence, estimate}.questions();
  judge ? judge(questions) : JamModel::served().answer(questions);
  for (const JamQuestion& question : questions) {
    if (question.delay_s < least_delay_s(question.free_s, question.known_s)) continue;
    const uint32_t index = evidence.corridors.segments().index_of(question.segment);
    // A jam's delay includes the standing at the lights, which stays a wait.
    const float moving_s =
        question.free_s + in_coarse_steps(question.delay_s) - static_cast<float>(estimate.waits[index].seconds);
    const map::Speed speed = map::Speed::from_kmh(3.6F * evidence.corridors[index].length_m / moving_s);
    if (speed.code >= estimate.speeds[index].code) continue;
    estimate.speeds[index] = speed;
    estimate.evidence[index] = kJamEvidence;
  }
}

}  // namespace kestrel::traffic
