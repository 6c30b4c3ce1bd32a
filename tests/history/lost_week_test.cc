// Random stories of two clusters that get the same imports and maps, while one of them loses blobs.
#include <gmock/gmock.h>

#include <random>

#include "history/weeks.h"
#include "map/identity/same_road.h"
#include "snapshot/week/week_damage.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;
using enum Profile;

constexpr Slot kMonday = 1'799'020'800'000 / kSlotMs;
constexpr int kStreets = 5;

// The streets are in a row. The first two are of one flow, and the last two of another.
Coordinate corner(int number) { return Coordinate::from_degrees((number < 3 ? 10.005 : 10.06) + 0.001 * number, 45); }

map::Map town(int hours_ahead, uint32_t region_segments) {
  map::RoadNetwork network;
  for (const Profile profile : {kCar, kTaxi, kMotorbike}) {
    test::NetworkBuilder roads;
    JunctionId last = roads.add_junction(corner(0), 1);
    for (int street = 1; street <= kStreets; ++street) {
      const JunctionId next = roads.add_junction(corner(street), street + 1);
      roads.add_road(std::exchange(last, next), next);
    }
    network.append(profile, std::move(roads).finish());
  }
  for (auto& change : network.clock_changes) change.offset_s = hours_ahead * 3600;
  return test::make_map(std::move(network), {.region_segments = region_segments});
}

// A day on one street, with a rush of three hours.
struct File {
  bool is_vendors() const { return profiles.size() == 3; }
  Source source(int half_hour) const {
    return {is_vendors() ? kVendorsSlot : kMonday + half_hour, {static_cast<uint32_t>(rush_hour)}};
  }
  Files week_of(const map::Map& map, RegionId region) const {
    Files week;
    const IdRange<SegmentId> segments = map.region(region).segments;
    for (uint32_t index = 0; index < segments.size(); ++index) {
      const map::Segment& segment = map.segment(segments[index]);
      if (map.junction(segment.tail) != corner(street) || map.junction(segment.head) != corner(street + 1)) continue;
      for (int at = 0; at < kSlotsInDay; ++at) {
        const bool is_rush = at / 2 >= rush_hour && at / 2 < rush_hour + 3;
        week.sources.insert(source(at));
        week.drive(
            map, region, {index, {is_rush ? 3 * pace : pace}, 2},
            is_vendors() ? Hour{map::DayKind::kMonday, at} : Hour::of(map, map.locale_of(segment.tail), kMonday + at));
      }
    }
    return week;
  }

  std::vector<Profile> profiles;
  int street = 0;
  float pace = 1;
  int rush_hour = 0;
};

class Cluster {
 public:
  Cluster(const map::Library& maps, map::Map map) : maps_(maps), map_(std::move(map)), weeks_(map_.regions().size()) {}

  // As the command does.
  void import(const File& file) {
    for (const RegionId region : map_.regions()) {
      if (std::ranges::count(file.profiles, map_.profile_of(region)) == 0) continue;
      Files week = file.week_of(map_, region);
      const pb::Week& stored = weeks_[region.value];
      const ingest::WeekTables known =
          ingest::WeekTables::load(map_, region, stored, snapshot::source_of(store_)).value();
      for (int at = 0; at < kSlotsInDay; ++at) {
        if (known.awaits(file.source(at))) week.sources.insert(file.source(at));
      }
      if (week.sources.empty()) continue;
      pb::SealRequest request = next_request(region);
      *request.add_offered_weeks() = week.offer(store_, stored, known.knows(file.source(0)));
      seal(region, request);
    }
    seal_all();
  }

  std::vector<pb::Week> weeks() const { return weeks_; }
  void reset_damaged() { reset_damaged(weeks()); }
  void reset_damaged(const std::vector<pb::Week>& seen) {
    for (const RegionId region : map_.regions()) {
      pb::SealRequest request = next_request(region);
      if (snapshot::is_damaged(seen[region.value]))
        *request.add_offered_weeks() = ingest::offer_to_reset(seen[region.value]);
      seal(region, request);
    }
  }

  void lose_blob(size_t choice) {
    std::vector<store::BlobHash> all;
    for (const auto* weeks : {&weeks_, &former_weeks_}) {
      for (const pb::Week& week : *weeks) {
        std::ranges::copy(snapshot::blobs_of(week), std::back_inserter(all));
        // Most blobs are of the usual speeds, whose loss is the easiest.
        for (const pb::WeekTable& table : week.tables()) {
          if (table.sources() != 0) all.insert(all.end(), 8, table.sources());
          for (const store::BlobHash sums : table.roads()) all.insert(all.end(), 8, sums);
        }
      }
    }
    if (!all.empty()) lose(all[choice % all.size()]);
  }

  void lose(store::BlobHash lost) {
    store_.erase(lost);
    for (pb::Week& week : former_weeks_) snapshot::cut_out({&lost, 1}, week);
    restart();
  }

  void restart() {
    keepers_.clear();
    seal_all();
  }

  void switch_to(const map::Map& next) {
    if (next.id() == map_.id()) return;
    const map::Map from = std::exchange(map_, next);
    const bool is_roll_back = std::exchange(former_map_, from.id()) == next.id();
    const std::vector<pb::Week> former = std::exchange(former_weeks_, weeks_);
    weeks_.assign(map_.regions().size(), {});
    keepers_.clear();
    const auto add = [this](RegionId region, pb::Inheritance::Source& source) {
      source.set_region(region.value);
      *source.mutable_week() = former_weeks_[region.value];
    };
    for (const RegionId region : map_.regions()) {
      pb::SealRequest request = next_request(region);
      request.mutable_inheritance()->set_map(from.id());
      for (const RegionId source : map::regions_overlapping(from, map_, region))
        add(source, *request.mutable_inheritance()->add_sources());
      if (is_roll_back) *request.mutable_former_week() = former[region.value];
      seal(region, request);
    }
    seal_all();
  }

  IdRange<RegionId> regions() const { return map_.regions(); }
  bool is_damaged(RegionId region) const { return snapshot::is_damaged(weeks_[region.value]); }
  bool is_marked(RegionId region) const { return is_damaged(region) || !snapshot::is_in_use(weeks_[region.value], 0); }

  // Of each segment, in every other hour of the files' day.
  std::vector<float> paces(RegionId region) const {
    std::vector<float> all;
    for (Slot slot = kMonday; slot < kMonday + kSlotsInDay; slot += 4)
      std::ranges::transform(usual_in(map_, region, weeks_[region.value], slot, store_), std::back_inserter(all),
                             &Going::pace);
    return all;
  }

 private:
  pb::SealRequest next_request(RegionId region) const {
    pb::SealRequest request;
    request.set_level(3);
    request.set_rewrite(true);
    *request.mutable_previous()->mutable_week() = weeks_[region.value];
    for (const RegionId cars : traffic::lenders_of(map_, region)) {
      pb::Lender& lender = *request.add_lenders();
      lender.set_region(cars.value);
      *lender.mutable_seal()->mutable_week() = weeks_[cars.value];
    }
    return request;
  }

  void seal(RegionId region, const pb::SealRequest& request) {
    const auto twins = [speeds = std::make_shared<traffic::BorrowedSpeeds>(map_, region)] { return speeds->twins(); };
    ingest::WeekKeeper& keeper = keepers_.try_emplace(region, map_, region, twins, &maps_).first->second;
    pb::SealRequest forced = request;
    forced.set_may_leave_weeks(true);
    const ingest::WeekKeeper::Update update = seal_week(keeper, forced, {}, 0, store_);
    EXPECT_EQ(update.problem, "");
    weeks_[region.value] = update.week;
  }

  // An owner learns in the first round which of the cars' blobs it needs.
  void seal_all() {
    for (int round = 0; round < 2; ++round) {
      for (const RegionId region : map_.regions()) seal(region, next_request(region));
    }
  }

  const map::Library& maps_;
  map::Map map_;
  std::string former_map_;
  std::vector<pb::Week> weeks_;
  std::vector<pb::Week> former_weeks_;
  std::map<RegionId, ingest::WeekKeeper> keepers_;
  snapshot::Blobs store_;
};

class WeekReset : public testing::Test {
 protected:
  static constexpr RegionId kCars{0};
  static constexpr RegionId kTaxis{1};
  static constexpr RegionId kMotorbikes{2};

  WeekReset() {
    cluster_.import({{kMotorbike}, 0, 2, 19});
    ridden_ = cluster_.paces(kMotorbikes);
    cluster_.import(cars_);
    cluster_.lose(cluster_.weeks()[kCars.value].tables(0).sources());
  }

  map::Map town_ = town(0, 100);
  map::Library maps_{town_};
  Cluster cluster_{maps_, town_};
  File cars_{{kCar}, 4, 3, 7};
  std::vector<float> ridden_;
};

TEST_F(WeekReset, ThatRestsOnAnOldSnapshotLeavesMendedWeeksAlone) {
  const std::vector<pb::Week> seen = cluster_.weeks();
  ASSERT_TRUE(std::ranges::all_of(seen, snapshot::is_damaged));
  cluster_.import(cars_);
  std::map<RegionId, std::vector<float>> mended;
  for (const RegionId region : cluster_.regions()) mended[region] = cluster_.paces(region);
  cluster_.reset_damaged(seen);
  for (const RegionId region : cluster_.regions()) {
    EXPECT_FALSE(cluster_.is_marked(region));
    EXPECT_THAT(cluster_.paces(region), testing::Pointwise(testing::FloatNear(0.01F), mended[region]));
  }
}

TEST_F(WeekReset, ForTheCarsLossTakesOnlyTheLoanFromMotorbikes) {
  ASSERT_TRUE(cluster_.is_damaged(kMotorbikes));
  cluster_.reset_damaged();
  EXPECT_FALSE(cluster_.is_marked(kMotorbikes));
  EXPECT_THAT(cluster_.paces(kMotorbikes), testing::Pointwise(testing::FloatNear(0.01F), ridden_));
  // Taxis have nothing to go by until the cars do.
  EXPECT_FALSE(cluster_.is_damaged(kTaxis));
  EXPECT_TRUE(cluster_.is_marked(kTaxis));
}

class LostWeek : public testing::TestWithParam<int> {
 protected:
  LostWeek() {
    for (const map::Map& map : std::span{towns_}.subspan(1)) maps_.add(map);
  }

  void import(size_t file) {
    story_ += fmt::format(" import {},", file);
    if (std::ranges::count(given_, file) == 0) given_.push_back(file);
    for (Cluster* cluster : {&unlucky_, &lucky_}) cluster->import(files_[file]);
  }

  void import_all_again() {
    std::ranges::shuffle(given_, random_);
    for (const size_t file : std::vector{given_}) import(file);
  }

  void follow_runbook() {
    story_ += " reset,";
    unlucky_.reset_damaged();
    import_all_again();
    for (const RegionId region : lucky_.regions()) {
      EXPECT_FALSE(unlucky_.is_damaged(region)) << story_;
      EXPECT_EQ(unlucky_.is_marked(region), lucky_.is_marked(region)) << story_;
    }
  }

  void take_step() {
    const size_t choice = random_() >> 8;
    if (const size_t kind = random_() % 16; kind < 6) {
      import(choice % files_.size());
    } else if (kind < 8) {
      import_all_again();
    } else if (kind < 12) {
      story_ += " loss,";
      unlucky_.lose_blob(choice);
    } else if (kind < 14) {
      story_ += fmt::format(" map {},", choice % towns_.size());
      for (Cluster* cluster : {&unlucky_, &lucky_}) cluster->switch_to(towns_[choice % towns_.size()]);
    } else if (kind < 15) {
      unlucky_.restart();
    } else {
      follow_runbook();
    }
  }

  void compare() const {
    for (const RegionId region : lucky_.regions()) {
      if (unlucky_.is_marked(region)) continue;
      const std::vector<float> right = lucky_.paces(region);
      float worst = 0;
      for (size_t at = 0; const float pace : unlucky_.paces(region))
        worst = std::max(worst, std::abs(pace / right[at++] - 1));
      ASSERT_LT(worst, 0.02) << "in region " << region.value << " after" << story_;
    }
  }

  std::array<map::Map, 3> towns_{town(0, 100), town(9, 100), town(0, 6)};
  std::array<File, 6> files_{{{{kCar}, 0, 1, 7},
                              {{kCar}, 4, 2, 16},
                              {{kCar, kTaxi}, 0, 1.5, 12},
                              {{kMotorbike}, 0, 1, 19},
                              {{kCar, kTaxi, kMotorbike}, 1, 4, 3},
                              {{kCar, kTaxi, kMotorbike}, 0, 1, 9}}};
  map::Library maps_{towns_[0]};
  Cluster unlucky_{maps_, towns_[0]};
  Cluster lucky_{maps_, towns_[0]};
  std::vector<size_t> given_;
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::string story_;
};

INSTANTIATE_TEST_SUITE_P(, LostWeek, testing::Range(0, 40), testing::PrintToStringParamName());

TEST_P(LostWeek, IsMarkedOrAsIfNothingWereLostAndTheRunbookEndsTheMark) {
  // A border within a flow would part its roads' rhythms only where they are learned afterwards, with or without a
  // loss.
  ASSERT_EQ(towns_[2].regions().size(), 2 * towns_[0].regions().size());
  for (int step = 0; step < 40 && !HasFailure(); ++step) {
    take_step();
    compare();
  }
  if (HasFailure()) return;
  follow_runbook();
  compare();
}

}  // namespace
}  // namespace kestrel::history
