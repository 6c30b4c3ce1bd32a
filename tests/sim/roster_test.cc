#include "tools/sim/roster.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <thread>

#include "net/loop_thread.h"
#include "sim/city.h"
#include "tools/sim/demand.h"
#include "tools/sim/fleet.h"
#include "tools/sim/placer.h"

namespace kestrel::sim {
namespace {

using test::city;
using test::kNoon;

Coordinate coordinate_in(const auto& point) { return Coordinate::from_degrees(point.lon(), point.lat()); }

double flat_metres(Coordinate from, Coordinate to) {
  const Metres away = Plane{from}.to_metres(to);
  return std::hypot(away.east, away.north);
}

TEST(Nearby, FindsWhatBruteForceFindsWhileThingsComeMoveAndGo) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Random random{seed};
    // The first lies where the signs of both coordinates change.
    const Coordinate centre =
        seed == 0 ? Coordinate{} : Coordinate::from_degrees(random.uniform(-170, 170), random.uniform(-70, 70));
    const double spread_m = 300 * std::pow(1000, random.uniform());
    const auto anywhere = [&] { return scatter(centre, spread_m * random.uniform(), random); };
    Nearby nearby{1000};
    std::map<uint32_t, Coordinate> things;
    for (int step = 0; step < 4000; ++step) {
      const auto thing = static_cast<uint32_t>(random.below(1000));
      if (const auto known = things.find(thing); known == things.end()) {
        nearby.add(thing, things[thing] = anywhere());
      } else if (random.chance(0.2)) {
        nearby.remove(thing, things.extract(known).mapped());
      } else {
        const Coordinate to = random.chance(0.5) ? anywhere() : scatter(known->second, 50, random);
        nearby.move(thing, std::exchange(known->second, to), to);
      }
      if (step % 100 != 0) continue;

      const Coordinate place = anywhere();
      std::vector<double> expected;
      expected.reserve(things.size());
      for (const auto& [number, at] : things) expected.push_back(flat_metres(place, at));
      std::erase_if(expected, [](double metres) { return metres > Nearby::kReachM; });
      std::ranges::sort(expected);
      const std::vector<uint32_t> found = nearby.nearest(place, 50);
      ASSERT_EQ(found.size(), std::min<size_t>(expected.size(), 50)) << "seed " << seed;
      for (size_t rank = 0; rank < found.size(); ++rank)
        ASSERT_NEAR(flat_metres(place, things.at(found[rank])), expected[rank], 0.01) << "seed " << seed;
    }
  }
}

// A fleet that reports to a roster, and a plain account of every fix that was the newest of its driver.
struct Dispatch {
  explicit Dispatch(Placing placing) : roster(kDrivers, Profile::kCar, placing) {}

  void drive_for(int64_t ms) {
    std::vector<Upload> uploads;
    fleet.advance(now_ms += ms, uploads);
    for (const Upload& upload : uploads) {
      roster.take(upload.truth.member, upload, city());
      std::vector<Upload>& own = fixes[upload.truth.member];
      if (!own.empty() && upload.truth.unix_ms <= own.back().truth.unix_ms) continue;
      if (!own.empty() && own.back().driver != upload.driver) own.clear();
      own.push_back(upload);
    }
  }

  // The fixes of the driver whose newest is at that point, if there is one.
  const std::vector<Upload>* driver_at(const v1::Point& point) const {
    for (const auto& [member, own] : fixes) {
      if (own.back().reading.place == coordinate_in(point) && duty(own) == Duty::kFree) return &own;
    }
    return nullptr;
  }
  static Duty duty(const std::vector<Upload>& own) { return duty_of(own.back().driver, own.back().truth.unix_ms); }

  static constexpr uint32_t kDrivers = 1500;
  World world{city(), 1};
  Fleet fleet{world, {.drivers = kDrivers}, kNoon};
  Demand demand{city()};
  Roster roster;
  Random random{7};
  int64_t now_ms = kNoon;
  std::map<uint32_t, std::vector<Upload>> fixes;
};

TEST(Roster, ACallHasTheNearestFreeDriversAtTheirLatestFixesAndSomeDropOffs) {
  Dispatch dispatch{Placing::kPlain};
  size_t drop_offs = 0;
  for (int call = 0; call < 60; ++call) {
    dispatch.drive_for(5000);
    const Coordinate pickup = dispatch.demand.pickup(dispatch.random);
    const v1::MatrixRequest request = dispatch.roster.matching_call(pickup);
    ASSERT_EQ(request.sources_size(), 50);
    EXPECT_TRUE(request.with_distances());
    EXPECT_EQ(coordinate_in(request.targets(0)), pickup);

    const double farthest_m = flat_metres(pickup, coordinate_in(request.sources(49)));
    size_t free_within = 0;
    for (const auto& [member, own] : dispatch.fixes) {
      if (Dispatch::duty(own) == Duty::kFree && flat_metres(pickup, own.back().reading.place) <= farthest_m)
        ++free_within;
    }
    std::set<const void*> free_sent;
    for (const v1::Point& source : request.sources()) {
      EXPECT_LE(flat_metres(pickup, coordinate_in(source)), farthest_m + 0.01);
      if (const auto* own = dispatch.driver_at(source)) {
        free_sent.insert(own);
        EXPECT_EQ(source.has_heading(), own->back().reading.heading.has_value());
      } else {
        ++drop_offs;
        EXPECT_FALSE(source.has_heading());
      }
    }
    EXPECT_EQ(free_sent.size(), free_within) << "call " << call;
  }
  EXPECT_EQ(dispatch.roster.counts().finishing_uses, drop_offs);
  // They finish for 90 s, and are then free for 400.
  EXPECT_NEAR(drop_offs / 3000.0, 90.0 / 490, 0.05);
}

TEST(Roster, ATrailIsTheLastMinuteOfItsDriversOwnFixes) {
  Dispatch dispatch{Placing::kTrails};
  dispatch.drive_for(120'000);
  int fixes = 0;
  int drivers = 0;
  for (int call = 0; call < 10; ++call) {
    const v1::MatrixRequest request = dispatch.roster.matching_call(dispatch.demand.pickup(dispatch.random));
    for (const v1::Point& source : request.sources()) {
      const std::vector<Upload>* own = dispatch.driver_at(source);
      if (own == nullptr) continue;
      ++drivers;
      fixes += source.trail_size();
      EXPECT_EQ(source.unix_ms(), own->back().reading.unix_ms);
      ASSERT_LT(source.trail_size(), own->size());
      auto earlier = own->end() - 1 - source.trail_size();
      for (const v1::Fix& fix : source.trail()) {
        EXPECT_EQ(coordinate_in(fix), earlier++->reading.place);
        EXPECT_LE(source.unix_ms() - fix.unix_ms(), Roster::kTrailMs);
      }
    }
  }
  // A minute has 15, of which a few are lost or late.
  EXPECT_NEAR(static_cast<double>(fixes) / drivers, 14, 1);
}

TEST(Roster, CountsHowOftenEachFixIsUsed) {
  Dispatch dispatch{Placing::kPlain};
  dispatch.drive_for(8000);
  std::set<std::pair<double, double>> places;
  for (int call = 0; call < 30; ++call) {
    const v1::MatrixRequest request = dispatch.roster.matching_call(dispatch.demand.pickup(dispatch.random));
    for (const v1::Point& source : request.sources()) places.emplace(source.lon(), source.lat());
  }
  const Roster::Counts before = dispatch.roster.counts();
  EXPECT_EQ(before.uses, 30 * 50);
  EXPECT_EQ(before.fixes_used, places.size());

  // With new fixes, the first call uses 50 of them and the second the same 50.
  dispatch.drive_for(20'000);
  EXPECT_EQ(dispatch.roster.counts().replaced - dispatch.roster.counts().replaced_unused, places.size());
  for (int call = 0; call < 2; ++call) dispatch.roster.matching_call(city().metros().front().centre);
  EXPECT_EQ(dispatch.roster.counts().uses - before.uses, 100);
  EXPECT_EQ(dispatch.roster.counts().fixes_used - before.fixes_used, 50);
}

uint64_t free_driver_after(uint64_t id) {
  for (++id;; ++id) {
    if (duty_of(id, kNoon) == Duty::kFree && duty_of(id, kNoon + 20'000) == Duty::kFree) return id;
  }
}

TEST(Roster, AHintGoesOnlyWithItsOwnFixButOutlastsItForTheNextPlacing) {
  Roster roster{1, Profile::kCar, Placing::kHints};
  const Coordinate centre = city().metros().front().centre;
  const auto hint_sent_after = [&](uint64_t id, int64_t ms, std::string_view hint) {
    roster.take(0, {id, {kNoon + ms, centre}, {kNoon + ms}}, city(), hint);
    return roster.matching_call(centre).sources().at(0).hint();
  };
  const uint64_t id = free_driver_after(0);
  EXPECT_EQ(hint_sent_after(id, 4000, "one~memory"), "one");
  EXPECT_EQ(hint_sent_after(id, 0, "late~memory"), "one");
  EXPECT_EQ(hint_sent_after(id, 8000, ""), "");
  EXPECT_EQ(roster.latest_hint(0, id), "one~memory");

  const uint64_t next = free_driver_after(id);
  EXPECT_EQ(roster.latest_hint(0, next), "");
  EXPECT_EQ(hint_sent_after(next, 12'000, ""), "");
  EXPECT_EQ(roster.latest_hint(0, next), "");
}

// Gives each point a hint that is its previous hint and one more letter.
class LengtheningService final : public Service {
 public:
  unsigned threads() const override { return 1; }
  net::Loop& loop(unsigned /*thread*/) override { return thread_.loop(); }
  void call(unsigned /*thread*/, v1::MatrixRequest /*request*/, Done<v1::MatrixResponse> /*done*/) override {}
  void call(unsigned /*thread*/, v1::RouteRequest /*request*/, Done<v1::RouteResponse> /*done*/) override {}
  void call(unsigned /*thread*/, v1::BatchRequest /*request*/, Done<v1::BatchResponse> /*done*/) override {}
  SnapshotId snapshot(unsigned /*thread*/) const override { return 1; }
  void place(unsigned /*thread*/, v1::PlaceRequest request, Done<v1::PlaceResponse> done) override {
    v1::PlaceResponse response;
    for (const v1::Point& point : request.points()) response.add_placements()->set_hint(point.previous_hint() + "x");
    done(response);
  }

 private:
  net::LoopThread thread_{"place"};
};

TEST(Placer, PlacesEachFixOnceWithTheHintOfTheOneBefore) {
  Roster roster{1, Profile::kCar, Placing::kHints};
  Placer placer{roster, std::make_unique<LengtheningService>()};
  const uint64_t id = free_driver_after(0);
  for (const int64_t ms : {0, 4000, 4000, 8000, 0}) {
    const Placer::Fix fix{0, {id, {kNoon + ms, city().metros().front().centre}, {kNoon + ms}}};
    placer.add({&fix, 1}, city());
    std::this_thread::sleep_for(101ms);
    placer.add({}, city());
    placer.wait_for_replies();
  }
  EXPECT_EQ(roster.latest_hint(0, id), "xxx");
  EXPECT_EQ(placer.meter().summary(1s).items_per_second(), 3);
}

TEST(Roster, MakesCallsWhileAnotherThreadTakesFixes) {
  Dispatch dispatch{Placing::kTrails};
  dispatch.drive_for(8000);
  std::atomic<bool> done = false;
  const std::jthread driving{[&] {
    for (int step = 0; step < 40; ++step) dispatch.drive_for(4000);
    done = true;
  }};
  Random random{3};
  for (int calls = 0; calls < 100 || !done; ++calls) dispatch.roster.matching_call(dispatch.demand.pickup(random));
  const Roster::Counts counts = dispatch.roster.counts();
  EXPECT_GT(counts.uses, 45 * counts.calls);
  EXPECT_LE(counts.fixes_used, counts.uses);
}

TEST(Demand, VenuesMakeAFewPlacesFarBusier) {
  const auto busiest_share = [](const Demand& demand) {
    Random random{1};
    std::vector<Coordinate> pickups(2000);
    for (Coordinate& pickup : pickups) pickup = demand.pickup(random);
    ptrdiff_t most = 0;
    for (const Coordinate centre : std::span{pickups}.first(300))
      most = std::max(most, std::ranges::count_if(pickups, [&](auto at) { return flat_metres(centre, at) < 450; }));
    return static_cast<double>(most) / pickups.size();
  };
  Demand demand{city()};
  demand.set_hot_share(0);
  const double even = busiest_share(demand);
  demand.add_venues(1);
  EXPECT_GT(busiest_share(demand), 2 * even);
}

}  // namespace
}  // namespace kestrel::sim
