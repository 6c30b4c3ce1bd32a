#include "traffic/estimate/flow.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/hot_path.h"
#include "map/road_squares.h"
#include "traffic/threads.h"

namespace kestrel::traffic {
namespace {

// The passages of a longer leg are all one measurement. Against a learned week each counts for that much less, and may
// be that much more of a surprise. So it pulls no harder, and the slow ones that the week includes are not cut off.
constexpr float kShortLegS = 6;

// One passage counts as no slower than this many times what was expected, or what the driver before it claimed.
constexpr float kSurpriseRatio = 1.8F;
constexpr float kFastestPace = 0.5F;
constexpr float kSlowestAlonePace = 2.5F;
constexpr float kSlowestPace = 8;
// Beyond this multiple, it does not count at all.
constexpr float kCrawlRatio = 3;
// Between these paces, the stops of two drivers in a row are stop-and-go traffic. A slower queue is left to Jams.
constexpr float kLeastStopAndGoPace = 2;
constexpr float kMostStopAndGoPace = 4;
constexpr float kClaimsPerPace = 16;
constexpr float kShortestRedS = 2;
// A stored wait may exceed the true one by this much.
constexpr float kRoundingS = 0.6F;
// Only the weight of the pace is stored. At lights that of the wait is greater, as it is remembered for longer.
constexpr float kWaitsPerPace = Road::kWaitMemoryS / Road::kPaceMemoryS;
// A lone queue counts for at most so long on each road, as it may be one phone that crawls.
constexpr float kLongestQueueS = 40;
// When a feed comes back, the last so many seconds that it was away are made up for by halves, and the rest at once.
constexpr float kLongestEasedS = 240;
// Without live traffic, evidence lasts so many times as long: a road's pace for about a day.
constexpr float kSlowAverageFactor = 1000;
// The docs call a slower road jammed.
constexpr float kQueuePace = 3;
// A road that is under so many times slower than usual has no trace of a queue.
constexpr float kTraceRatio = 1.3F;
// A road's queue is dated in ticks of this length.
constexpr float kQueueTickS = 70;
// A vendor that takes over from a feed that has been away for so long inherits nothing from it, not even its waits.
constexpr int64_t kLongStillS = 480;
constexpr float kForeverS = 1e5;
// Nor does a late feed's older passage count there, as it would be given the vendor's age.
constexpr auto kOldS = static_cast<float>(to_ms(Places::kOldAfter)) / 1000;
static_assert((Road::kQueueTicks + 1) * kQueueTickS * 1000 < to_ms(timers::kOldestUnmarked));

float weight_of(uint8_t evidence) { return static_cast<float>(evidence) / Road::kEvidencePerWeight; }

std::vector<Square> squares_touched_by(const Zones::Zone& zone, const map::Map& map, IdRange<SegmentId> segments) {
  std::set<Square> squares{zone.squares.begin(), zone.squares.end()};
  for (uint32_t index = zone.first_segment; index < zone.end_segment; ++index)
    map::add_squares_of(map, segments[index], squares);
  return {squares.begin(), squares.end()};
}

}  // namespace

Flow::Flow(const map::Map& map, RegionId region, Threads& threads)
    : map_(map),
      threads_(threads),
      is_live_(has_live_traffic(map.profile())),
      segments_(map.region(region).segments),
      roads_(segments_.size()),
      zones_(map, region) {
  free_flow_.reserve(segments_.size());
  for (const SegmentId id : segments_) free_flow_.push_back(map.segment(id).free_flow);
}

void Flow::expect(Expected expected) {
  // The zones' paces are multiples of what was expected.
  if (expected.roads.size() != expected_.roads.size() || expected.is_learned != expected_.is_learned) zones_.forget();
  expected_ = std::move(expected);
}

Road& Flow::add_road(uint32_t index) {
  Road& road = roads_.edit(index) = Road::of(map_.segment(segments_[index]));
  const float zone_pace = expected_.is_vendors(index) ? 1 : zones_.of(index).pace[road.group];
  road.expected_1024ths = Road::in_1024ths(presumed_pace(zone_pace, usual(index).pace, !expected_.roads.empty()));
  return road;
}

float Flow::memory_s(float real_s) const { return is_live_ ? real_s : real_s / kSlowAverageFactor; }

// A queue's date runs on while the feed is away, unlike the fading.
void Flow::pass_time(float elapsed_s) {
  unfaded_s_ += memory_s(elapsed_s);
  const float ticks = std::floor((since_tick_s_ += elapsed_s) / kQueueTickS);
  since_tick_s_ -= ticks * kQueueTickS;
  if (ticks == 0) return;
  std::erase_if(queued_, [&](uint32_t index) {
    Road& road = roads_.edit(index);
    road.queue_ticks = static_cast<uint8_t>(std::max(static_cast<float>(road.queue_ticks) - ticks, 0.F));
    if (road.queue_ticks != 0) return false;
    // What later cars have outweighed can stay.
    if (road.pace.sum > kTraceRatio * usual(index).pace * road.pace.weight) road.pace = {};
    road.claims = {};
    return true;
  });
}

void Flow::note_queue(uint32_t index, float ticks, Road& road) {
  if (road.queue_ticks == 0) queued_.push_back(index);
  road.queue_ticks = std::max<uint8_t>(road.queue_ticks, std::clamp<float>(ticks, 1, Road::kQueueTicks));
}

std::vector<LastingPace> Flow::lasting() const {
  std::vector<LastingPace> all = zones_.lasting();
  std::map<Zones::PatchPlace, uint8_t> least_ticks;
  for (const uint32_t index : queued_) {
    uint8_t& least = least_ticks.try_emplace(zones_.patch_of(index), Road::kQueueTicks).first->second;
    least = std::min<uint8_t>(least, roads_[index].queue_ticks);
  }
  for (const auto& [at, ticks] : least_ticks)
    all.push_back({at.first, at.second, LastingPace::kOldestQueue, static_cast<float>(ticks), 1});
  return all;
}

KESTREL_HOT_PATH void Flow::add(const std::vector<Passage>& passages) {
  for (const Passage& one : passages) {
    if (!segments_.contains(one.segment) || roads_.has(segments_.index_of(one.segment))) continue;
    prefetch_all(map_.segment(one.segment));
    zones_.load_ahead(segments_.index_of(one.segment));
  }
  roads_.for_each_on(segments_, passages, [this](const Passage& one, uint32_t index) {
    const bool is_outdated = one.age_s > kOldS && zones_.of(index).is_left_to_vendor;
    if (!one.is_crawler && !is_outdated) add(one, road_at(index));
  });
}

void Flow::add(const Passage& passage, Road& road) {
  const float driven_m = std::max(passage.driven_m, 0.01F);
  const float share = std::min(driven_m / road.length_m, 1.F);
  const float free_flow_s = driven_m / metres_per_second(road.free_flow);
  const bool is_back = road.drivers[0] == passage.driver && share > 0.9F;
  bring_to_front(road, passage.driver);
  if (road.wait_s.weight < Road::kFewCars && !is_back && memory_s(passage.age_s) < kOldS)
    add_lone_queue(passage, free_flow_s, road);

  // At lights, only those who drove straight through show the road's pace. All that the others lost is their wait.
  const bool met_red = road.signal && passage.stood_s > kShortestRedS;
  const float whole_s = passage.moving_s + passage.stood_s;
  const bool is_rolling = passage.stood_s < passage.moving_s / 2;
  float claim = (is_rolling ? passage.moving_s : whole_s - passage.turn_s) / free_flow_s;
  if (met_red || (!is_rolling && claim > kMostStopAndGoPace)) claim = 0;
  const float recency = faded(memory_s(passage.age_s) / Road::kPaceMemoryS);
  road.claims[0] = static_cast<uint8_t>(std::clamp(claim, 0.F, kSlowestPace) * recency * kClaimsPerPace);

  // Two slow drivers in a row bear each other out.
  const float borne_out = claim > 0 ? static_cast<float>(road.claims[1]) / kClaimsPerPace : 0;
  const bool stops_count = claim > kLeastStopAndGoPace && claim < borne_out * kSurpriseRatio;
  // Slowing at lights belongs to the turn, which a trip that ends before them does not make.
  const float slowed_s = std::max(std::min(passage.turn_s - passage.stood_s, passage.moving_s - free_flow_s), 0.F);
  const float own_pace = stops_count ? claim : (passage.moving_s - (road.signal ? slowed_s : 0)) / free_flow_s;
  const float expected = std::max(road.expected_pace(), borne_out);
  const float spread = expected_.is_learned ? std::max(static_cast<float>(passage.leg_s) / kShortLegS, 1.F) : 1;
  // At lights, a crawl may be a wait that fell between two fixes.
  if (own_pace > kCrawlRatio * expected * spread && !(road.signal && passage.left)) return;

  const float trust = passage.trust * admit(road, share) / share;
  const bool is_alone = road.driver_weights[1] == 0 && borne_out == 0;
  float credible = is_alone ? kSlowestAlonePace : claim > 0 ? kSlowestPace : kCrawlPace;
  if (own_pace > credible) credible = std::max(credible, usual(segments_.index_of(passage.segment)).pace);
  float slowest = std::min(expected * kSurpriseRatio, credible);
  slowest += std::max(slowest - expected, 0.F) * (spread - 1);
  const float pace = met_red ? road.expected_pace() : std::clamp(own_pace, std::min(kFastestPace, slowest), slowest);
  if (!met_red) road.pace.add(pace, trust * share * recency / spread);
  // At lights, one driver's crawl is a wait.
  const bool has_queued = own_pace > kQueuePace || (passage.was_held_up && own_pace > kTraceRatio);
  if (is_live_ && has_queued && (!road.signal || borne_out > kTraceRatio)) {
    const uint32_t index = segments_.index_of(passage.segment);
    if (road.queue_ticks == 0 && borne_out > kLeastStopAndGoPace) zones_.forget_lone_queues(index, road.group);
    return note_queue(index, Road::kQueueTicks - std::floor(passage.age_s / kQueueTickS), road);
  }
  // Waits are remembered for so long that a driver who keeps coming back would pile them up.
  if (!is_back) add_wait(passage, whole_s - pace * free_flow_s, trust, road);
}

// With other cars about, a real queue is borne out by them, and a stop that is not is the driver's own business.
void Flow::add_lone_queue(const Passage& passage, float free_flow_s, const Road& road) {
  const float lost_s = passage.moving_s + passage.stood_s - passage.turn_s - road.expected_pace() * free_flow_s;
  if (lost_s <= (passage.was_held_up ? 0 : kLongestGiveWayS) || road.driver_weights[1] != 0 || road.jammed != 0) return;
  zones_.of(segments_.index_of(passage.segment)).queued_s[road.group] +=
      std::min(lost_s, kLongestQueueS) * passage.trust * faded(memory_s(passage.age_s) / Road::kWaitMemoryS);
}

void Flow::add_wait(const Passage& passage, float wait_s, float trust, Road& road) const {
  if (passage.was_held_up || wait_s > (road.signal ? kLongestRedS : kLongestGiveWayS)) return;
  const float weight = trust * faded(memory_s(passage.age_s) / Road::kWaitMemoryS);
  road.wait_s.sum += (wait_s - passage.turn_s) * weight;
  road.wait_s.weight += passage.left ? weight : 0;
}

void Flow::serialize(Serializer& serializer, const Whereabouts& present) {
  roads_.serialize(serializer, [&](uint32_t index, Road& road) {
    for (DriverTag& driver : road.drivers) {
      // A road that nobody has driven has zeros.
      if (driver != 0 && !std::ranges::binary_search(present, std::pair{segments_[index], driver})) driver = kNameless;
    }
  });
  serializer(zones_, unfaded_s_, since_tick_s_, queued_);
}

void Flow::bring_to_front(Road& road, DriverTag driver) {
  if (road.drivers[0] == driver) return;
  const uint8_t held = road.drivers[1] == driver ? road.driver_weights[1] : 0;
  road.drivers = {driver, road.drivers[0]};
  road.driver_weights = {held, road.driver_weights[0]};
  road.claims = {0, road.claims[0]};
}

// How much of `weight` counts. A driver who keeps coming back has the weight of one passage in all.
float Flow::admit(Road& road, float weight) {
  const float admitted = std::min(weight, 1.1F - static_cast<float>(road.driver_weights[0]) / 100);
  road.driver_weights[0] += static_cast<uint8_t>(admitted * 100);
  return admitted;
}

float Flow::standing_s(const Zones::Zone& zone, const Places& places) const {
  float lag_s = kForeverS;
  for (const Square square : zone.squares) lag_s = std::min(lag_s, static_cast<float>(places.lag_s(square)));
  return is_live_ && lag_s > kOldS && expected_.roads.empty() ? lag_s : 0;
}

void Flow::restore(const Estimate& estimate, const Places& places) {
  zones_.restore(estimate.lasting);
  for (Zones::Zone& zone : zones_.all()) zone.unfaded_s = standing_s(zone, places);
  std::map<Zones::PatchPlace, float> queue_ticks;
  for (const LastingPace& one : estimate.lasting) {
    if (one.group == LastingPace::kOldestQueue) queue_ticks[{one.row, one.column}] = one.pace;
  }
  const auto for_known = [&](auto take) {
    for (size_t index = 0; index < segments_.size(); ++index) {
      if (estimate.evidence[index] == 0 && (estimate.waits.empty() || estimate.waits[index].seconds == 0)) continue;
      if (estimate.evidence[index] > kMostEvidence || estimate.speeds[index].is_closed()) continue;
      Road& road = road_at(index);
      take(road, index, road.length_m / metres_per_second(estimate.speeds[index]), weight_of(estimate.evidence[index]));
    }
  };
  // With no waits, the speeds include those at lights. What the zone's pace leaves over is then taken for the wait.
  const bool has_waits = !estimate.waits.empty();
  for_known([&](Road& road, size_t index, float time_s, float weight) {
    // A slow road is dated by its patch's oldest queue, less the part of a tick that may have passed.
    const auto queue = queue_ticks.find(zones_.patch_of(index));
    if (queue != queue_ticks.end() && time_s > kTraceRatio * usual(index).pace * road.free_flow_s())
      note_queue(index, queue->second - 1, road);
    if (has_waits || !road.signal)
      road.pace.add(std::clamp(time_s / road.free_flow_s(), kFastestPace, kSlowestPace), weight);
  });
  // The first round settles the zones, and the second what is expected of each road.
  for (int round = 0; round < 2; ++round) estimate_zones([](Zones::Zone&) { return 0.F; });
  for_known([&](Road& road, size_t index, float time_s, float weight) {
    float wait_s = has_waits ? static_cast<float>(estimate.waits[index].seconds) : 0;
    if (!has_waits && road.signal && weight > 0) wait_s = time_s - road.expected_pace() * road.free_flow_s();
    if (wait_s <= 0) return;
    const bool has_queues = expected_.is_learned || expected_.is_vendors(index);
    const float expected_s = road.mean_wait_s(zones_.of(index), usual(index), has_queues);
    if (wait_s < expected_s + kRoundingS) return;
    // So that the tally, with its prior, gives just that wait.
    const float prior = road.wait_prior_weight();
    const float cars = weight * (road.signal ? kWaitsPerPace : 1) + prior;
    road.wait_s = {std::min(wait_s, kLongestRedS) * (cars + prior) - expected_s * prior, cars};
  });
}

Estimate Flow::estimate(const Places& places) {
  Estimate estimate = estimate_zones([&, elapsed_s = std::exchange(unfaded_s_, 0)](Zones::Zone& zone) {
    zone.unfaded_s += elapsed_s;
    const bool is_fed = std::ranges::any_of(zone.squares, [&](Square square) { return places.is_fed(square); });
    zone.unfed_s = is_fed ? 0 : zone.unfed_s + elapsed_s;
    if (!expected_.vendor_squares.empty() && zone.touched_squares.empty())
      zone.touched_squares = squares_touched_by(zone, map_, segments_);
    const auto is_left = [&](Square square) { return places.is_left_to_vendor(square); };
    const bool was_left = std::exchange(zone.is_left_to_vendor, std::ranges::any_of(zone.touched_squares, is_left));
    if (zone.is_left_to_vendor) {
      zone.unfaded_s = 0;
      if (was_left) return elapsed_s;
      // This estimate would else go by the paces from before, under the vendor's age.
      zone.pace = {1, 1, 1};
      zone.wait_share = {};
      const auto is_dead = [&](Square square) { return places.was_still(square, kLongStillS); };
      return !is_fed || std::ranges::any_of(zone.squares, is_dead) ? kForeverS : elapsed_s;
    }
    if (!is_fed) return zone.unfed_s > kOldS && standing_s(zone, places) == 0 ? std::exchange(zone.unfaded_s, 0) : 0.F;
    const float put_off_s = std::min(zone.unfaded_s - elapsed_s, kLongestEasedS) / 2;
    return std::exchange(zone.unfaded_s, put_off_s) - put_off_s;
  });
  // A pass goes by the zones' paces from the one before, which after a long pause are as old as that.
  const auto has_leapt = [](const Zones::Zone& zone) { return zone.faded_s > kLongestEasedS; };
  if (std::ranges::any_of(zones_.all(), has_leapt)) estimate = estimate_zones([](Zones::Zone&) { return 0.F; });
  return estimate;
}

// One pass over the roads, with the zones' paces from the estimate before.
Estimate Flow::estimate_zones(const std::function<float(Zones::Zone&)>& seconds_to_fade) {
  constexpr size_t kNsPerSegment = 20;
  Estimate estimate{.evidence = std::vector<uint8_t>(segments_.size())};
  // A new vector would be filled byte by byte.
  estimate.speeds.resize(segments_.size());
  estimate.speeds = free_flow_;
  estimate.waits.resize(segments_.size());
  const auto is_at_free_flow = [this](const Zones::Zone& zone) { return is_free(zone, expected_); };
  if (bare_.empty() && !std::ranges::all_of(zones_.all(), is_at_free_flow)) {
    bare_.reserve(segments_.size());
    for (const SegmentId id : segments_) bare_.push_back(BareRoad::of(map_.segment(id)));
  }
  threads_.share(zones_.all().size(), segments_.size() * kNsPerSegment, [&](size_t first, size_t end) {
    for (Zones::Zone& zone : zones_.all().subspan(first, end - first)) {
      zone.faded_s = seconds_to_fade(zone);
      estimate_zone(zone, bare_.data(), expected_, roads_, estimate);
    }
  });
  zones_.settle(Road::kPaceMemoryS);
  return estimate;
}

}  // namespace kestrel::traffic
