#include "tools/check/score/planted_sites.h"

#include <algorithm>
#include <array>
#include <unordered_set>

#include "map/placing/snap.h"

namespace kestrel::check {
namespace {

constexpr double kShortestJamM = 500;
constexpr double kLongestJamM = 3000;
constexpr double kJamSpacingM = 400;
constexpr double kDowntownShare = 0.15;
constexpr int kTriesPerSite = 500;
constexpr int kMostOfAKind = 100;
constexpr double kControlM = 300;

std::optional<sim::Stretch> opposite_of(const map::Map& map, const sim::Stretch& stretch) {
  const map::Pose end = map::pose_at(map, stretch.end());
  std::array<map::NearRoad, 8> roads;
  for (const map::NearRoad& road : map::roads_near(map, end.place, 50, roads)) {
    for (const map::Position position : {road.forward_position(), road.backward_position()}) {
      if (!position.segment.valid()) continue;
      if (heading_difference(map::pose_at(map, position).heading, end.heading) < 150) continue;
      return sim::stretch_from(map, position.segment, stretch.length_m);
    }
  }
  return std::nullopt;
}

std::optional<sim::Stretch> just_past(const map::Map& map, const sim::Stretch& stretch) {
  const SegmentId next = sim::straight_on(map, stretch.segments.back());
  return next.valid() ? sim::stretch_from(map, next, kControlM) : std::nullopt;
}

// Stop and go, a growing queue of it, a standstill, a steady creep, or a milder slowdown.
sim::Jam draw_jam(sim::Stretch stretch, int64_t from_ms, Random& random) {
  const int64_t start_ms = from_ms + static_cast<int64_t>(random.below(kJamSpreadMs));
  sim::Jam jam{std::move(stretch), start_ms, start_ms + kPlantedJamMs};
  jam.speed_share = random.uniform(0.03, 0.2);
  jam.stand_s = random.uniform(10, 60);
  const double kind = random.uniform();
  if (kind < 0.5) jam.grows_for_ms = kPlantedJamMs;
  if (kind < 0.25) jam.speed_share = 0;
  if (kind > 0.75) jam.stand_s = 0;
  if (kind > 0.9) jam.speed_share = random.uniform(0.45, 0.6);
  return jam;
}

class Planter {
 public:
  explicit Planter(sim::World& world) : world_(world), map_(world.map()), random_(world.seed(), hash64("sites")) {}

  void add(Site::Kind kind, const std::optional<sim::Stretch>& stretch) {
    if (stretch && wants(kind) && !overlaps(*stretch, jammed_)) sites_.push_back({*stretch, kind});
  }

  void add_jams(int64_t from_ms) {
    std::unordered_set<SegmentId> taken;
    for (const Site& site : sites_) mark(site.stretch, taken);
    constexpr std::array kClasses{map::RoadClass::kMotorway,    map::RoadClass::kTrunk,      map::RoadClass::kPrimary,
                                  map::RoadClass::kSecondary,   map::RoadClass::kTertiary,   map::RoadClass::kTertiary,
                                  map::RoadClass::kResidential, map::RoadClass::kResidential};
    std::vector<sim::Stretch> jams;
    for (size_t number = 0; number < std::clamp<size_t>(map_.segments().size() / 1000, 8, 200); ++number) {
      const std::optional<sim::Stretch> stretch = find_room(kClasses[number % kClasses.size()], jams, taken);
      if (!stretch) continue;
      mark(*stretch, taken);
      mark(*stretch, jammed_);
      jams.push_back(*stretch);
      sites_.push_back({*stretch, Site::kOther});
      world_.add_jam(draw_jam(*stretch, from_ms, random_));
    }
    for (const sim::Stretch& jam : jams) {
      add(Site::kBesideJam, opposite_of(map_, jam));
      add(Site::kBesideJam, just_past(map_, jam));
    }
  }

  void add_lights() {
    for (int attempt = 0; attempt < kTriesPerSite * kMostOfAKind; ++attempt) {
      const SegmentId first = world_.places().anywhere(random_).segment;
      if (!map_.segment(first).has(map::Segment::kSignal)) continue;
      add(Site::kLights, sim::stretch_from(map_, first, kControlM));
      add(Site::kBeforeLight, before_light(map_, first));
    }
  }

  void add_standing_phones(std::span<const sim::Upload> uploads) {
    std::unordered_set<uint64_t> seen;
    for (const auto& [driver, reading, truth] : uploads) {
      if (truth.habit != sim::Habit::kParked && truth.habit != sim::Habit::kFakingJam) continue;
      const Site::Kind kind = truth.habit == sim::Habit::kParked ? Site::kParked : Site::kLiar;
      if (wants(kind) && seen.insert(driver).second)
        add(kind, sim::stretch_from(map_, truth.position.segment, kControlM));
    }
  }

  const std::vector<Site>& sites() const { return sites_; }

 private:
  bool wants(Site::Kind kind) const { return std::ranges::count(sites_, kind, &Site::kind) < kMostOfAKind; }

  void mark(const sim::Stretch& stretch, std::unordered_set<SegmentId>& marked) const {
    for (const SegmentId id : stretch.segments) marked.insert(map_.original_of(id));
  }
  bool overlaps(const sim::Stretch& stretch, const std::unordered_set<SegmentId>& marked) const {
    return std::ranges::any_of(stretch.segments, [&](SegmentId id) { return marked.contains(map_.original_of(id)); });
  }

  std::optional<sim::Stretch> find_room(map::RoadClass road_class, std::span<const sim::Stretch> jams,
                                        const std::unordered_set<SegmentId>& taken) {
    const sim::Places& places = world_.places();
    const bool downtown = random_.chance(kDowntownShare);
    for (int attempt = 0; attempt < kTriesPerSite; ++attempt) {
      const map::Position start =
          downtown ? places.downtown(places.any_metro(random_), random_) : places.anywhere(random_);
      const map::Segment& first = map_.segment(start.segment);
      if (first.road_class != road_class || first.has(map::Segment::kLink)) continue;
      std::optional<sim::Stretch> stretch = sim::stretch_from(map_, start.segment, kShortestJamM);
      const auto is_near = [&](const sim::Stretch& other) {
        return distance_m(map_.junction(first.tail), map::pose_at(map_, other.start()).place) < kJamSpacingM;
      };
      if (stretch && stretch->length_m <= kLongestJamM && !overlaps(*stretch, taken) &&
          std::ranges::none_of(jams, is_near)) {
        return stretch;
      }
    }
    return std::nullopt;
  }

  sim::World& world_;
  const map::Map& map_;
  Random random_;
  std::vector<Site> sites_;
  std::unordered_set<SegmentId> jammed_;
};

}  // namespace

std::vector<Site> plant_sites(sim::World& world, int64_t from_ms, std::span<const sim::Stretch> ranks,
                              std::span<const sim::Upload> first_uploads) {
  Planter planter{world};
  for (const sim::Stretch& rank : ranks) planter.add(Site::kRank, rank);
  planter.add_jams(from_ms);
  planter.add_lights();
  planter.add_standing_phones(first_uploads);
  return planter.sites();
}

TrueTraffic true_traffic(const sim::World& world) {
  return {[&world](SegmentId id, double along_m, int64_t unix_ms) { return world.speed_at(id, along_m, unix_ms); },
          [&world](SegmentId from, const map::Turn& turn) { return (world.mean_red_ms(from) + turn.cost_ms) / 1000; }};
}

std::optional<sim::Stretch> before_light(const map::Map& map, SegmentId id) {
  constexpr double kShortOfLightM = 50;
  const map::Segment& segment = map.segment(id);
  const double length_m = segment.length_cm / 100.0;
  if (!segment.has(map::Segment::kSignal) || length_m < 2 * kShortOfLightM) return std::nullopt;
  const auto end_offset = static_cast<uint16_t>((1 - kShortOfLightM / length_m) * map::Position::kEnd);
  return sim::Stretch{{id}, length_m, map::Position::kEnd / 10, end_offset};
}

}  // namespace kestrel::check
