// Ages depend only on which drivers moved where and when.
#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "ingest/owner/places_format.h"
#include "simulation/world/world.h"
#include "snapshot/places.h"
#include "support/town.h"

namespace kestrel::ingest {
namespace {

using traffic::Fix;
using traffic::Places;

constexpr int64_t kStartS = 1'800'000'000;
constexpr int kEveryS = 10;
constexpr int kRoadKm = 40;
// All ages beyond the limit mean the same.
constexpr int kDegradedS = 601;

map::Map road_in_regions_of(uint32_t segments) {
  test::TownOptions options{.column_m = 1000};
  options.build.region_segments = segments;
  return test::Town{"A-B-C-D-E-F-G-H-I-J-K-L-M-N-O-P-Q-R-S-T-U", options}.map();
}

Coordinate at_km(double km) { return Plane{test::TownOptions{}.origin}.to_coordinate({km * 1000, 0}); }

// The places of every region, from the matcher's verdicts to a query node's index.
class Owners {
 public:
  explicit Owners(const map::Map& map) { start_on(map); }

  // New owners go on from the stored form of the last ones' state.
  void start_on(const map::Map& map) {
    const snapshot::pb::Manifest manifest = sealed();
    std::vector<Places> next;
    for (const RegionId region : map.regions()) {
      Places::Memory memory;
      std::vector<const snapshot::pb::Seal*> sources;
      snapshot::pb::Seal start;
      for (int old = 0; old < manifest.seals_size(); ++old) {
        if (map.id() == map_->id() && RegionId(old) != region) continue;
        memory.merge(decode_places(encode_places(regions_[old].memory())).value());
        sources.push_back(&manifest.seals(old));
        start.set_fixes_stamp_ms(std::max(start.fixes_stamp_ms(), sources.back()->fixes_stamp_ms()));
      }
      snapshot::inherit_places(sources, start);
      next.emplace_back(map, region)
          .restore({stamp_from_ms(start.fixes_stamp_ms()), snapshot::places_of(start)}, stamp_from_ms(now_ms_));
      next.back().restore(memory);
    }
    regions_ = std::move(next);
    map_ = map;
  }

  void play_round(int64_t second, std::span<const Fix> fixes) {
    now_ms_ = (kStartS + second) * 1000;
    for (Places& places : regions_) places.pass_time(stamp_from_ms(now_ms_));
    for (const Fix& fix : fixes) {
      for (const RegionId region : map_->region_grid().near(fix.place))
        regions_[region.value].add(fix, now_ms_, traffic::Worth::kFollowed, {kEveryS * 1000});
    }
    for (Places& places : regions_) places.close_round();
    for (const Places& places : regions_) {
      for (const auto& [to, news] : places.news()) regions_[to.value].add(decode_news(encode_news(news)).value());
    }
  }

  // At each kilometre.
  std::vector<int64_t> ages_s() const {
    const snapshot::pb::Manifest manifest = sealed();
    std::vector<std::optional<Instant>> newest;
    for (const auto& seal : manifest.seals()) newest.emplace_back(Instant{} - 1ms * (now_ms_ - seal.fixes_stamp_ms()));
    const snapshot::PlaceIndex index{manifest, newest};
    std::vector<int64_t> ages(kRoadKm, kDegradedS);
    for (int km = 0; km < kRoadKm; ++km) {
      const auto oldest = index.oldest_of(std::array{at_km(km)});
      if (!oldest.unknown) ages[km] = std::min(ages[km], to_ms(Instant{} - oldest.as_of) / 1000);
    }
    return ages;
  }

  std::string stored() const { return encode_places(regions_.front().memory()) + sealed().SerializeAsString(); }

 private:
  snapshot::pb::Manifest sealed() const {
    snapshot::pb::Manifest manifest;
    for (const Places& places : regions_) {
      snapshot::pb::Seal& seal = *manifest.add_seals();
      seal.set_fixes_stamp_ms(to_ms(places.times().newest));
      snapshot::set_places(places.times().entries, seal);
    }
    return manifest;
  }

  std::optional<map::Map> map_;
  std::vector<Places> regions_;
  int64_t now_ms_ = kStartS * 1000;
};

// Fleets of 2 to 500 cars come and go during an hour. Its fixes are by the second.
std::vector<std::vector<Fix>> random_feed(Random& random) {
  std::vector<std::vector<Fix>> feed(3601);
  traffic::DriverHash driver = random.below(1'000'000);
  for (int fleet = 0; fleet < 12; ++fleet) {
    const uint64_t first = random.below(3000);
    const uint64_t end = std::min<uint64_t>(first + 20 + random.below(1500), feed.size());
    const double from_km = random.uniform(0, kRoadKm - 10);
    for (auto cars = static_cast<int>(std::exp2(random.uniform(1, 9))); cars > 0; --cars, ++driver) {
      const double start_km = random.uniform(0, 10);
      for (uint64_t second = first + random.below(kEveryS); second < end; second += kEveryS) {
        const double km = from_km + std::fmod(start_km + static_cast<double>(second) / 100, 10);
        feed[second].push_back({driver, (kStartS + static_cast<int64_t>(second)) * 1000, at_km(km)});
      }
    }
  }
  return feed;
}

class Ages : public testing::TestWithParam<uint64_t> {
 protected:
  // One owner gets each fix at once. Others get them late and shuffled, amid changes of owner and map.
  testing::AssertionResult are_the_same_if_troubled() {
    EXPECT_EQ(maps_[0].regions().size(), 1);
    EXPECT_GT(maps_[2].regions().size(), 3);
    Owners plain{maps_[0]};
    Owners troubled{maps_[2]};
    std::vector<Fix> held;
    std::set<int64_t> seen;
    for (int second = 0; second < std::ssize(feed_); ++second) {
      plain.play_round(second, feed_[second]);
      for (const Fix& fix : feed_[second]) {
        held.push_back(fix);
        std::swap(held.back(), held[random_.below(held.size())]);
      }
      if (random_.below(20) == 0) {
        const size_t kept = random_.below(held.size() + 1);
        troubled.play_round(second, std::span{held}.subspan(kept));
        held.resize(kept);
        if (random_.below(5) == 0) troubled.start_on(maps_[random_.below(maps_.size())]);
      }
      if (second % 290 != 0) continue;
      troubled.play_round(second, std::exchange(held, {}));
      // News takes a round to cross a border.
      troubled.play_round(second, {});
      const std::vector<int64_t> ages = plain.ages_s();
      if (troubled.ages_s() != ages) {
        return testing::AssertionFailure()
               << "at second " << second << ": " << testing::PrintToString(troubled.ages_s()) << " for "
               << testing::PrintToString(ages);
      }
      seen.insert(ages.begin(), ages.end());
    }
    EXPECT_GT(seen.size(), 5) << "the feed should give fresh, ageing and degraded places";
    return testing::AssertionSuccess();
  }

  Random random_{GetParam()};
  const std::vector<std::vector<Fix>> feed_ = random_feed(random_);
  const std::array<map::Map, 3> maps_{road_in_regions_of(1000), road_in_regions_of(16), road_in_regions_of(9)};
};

TEST_P(Ages, AreTheSameForAnyBatchesOwnersBordersAndMaps) { EXPECT_TRUE(are_the_same_if_troubled()); }

TEST_P(Ages, ANewOwnerGoesOnToStoreTheSameBytes) {
  Owners steady{maps_[0]};
  Owners changing{maps_[0]};
  for (int second = 0; second < std::ssize(feed_); ++second) {
    if (random_.below(100) == 0) changing.start_on(maps_[0]);
    steady.play_round(second, feed_[second]);
    changing.play_round(second, feed_[second]);
    ASSERT_TRUE(second % 20 != 0 || changing.stored() == steady.stored()) << "at second " << second;
  }
}

INSTANTIATE_TEST_SUITE_P(, Ages, testing::ValuesIn(simulation::seeds(12)), testing::PrintToStringParamName());

class AgesAfterALateFirstQuorum : public Ages {};

TEST_P(AgesAfterALateFirstQuorum, AreTheSame) { EXPECT_TRUE(are_the_same_if_troubled()); }

INSTANTIATE_TEST_SUITE_P(, AgesAfterALateFirstQuorum, testing::Values(52, 96), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
