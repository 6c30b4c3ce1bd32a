#include "tools/sim/load.h"

#include <gtest/gtest.h>

#include <numeric>

#include "client/error_details.h"
#include "net/loop_thread.h"
#include "sim/city.h"
#include "support/temp_dir.h"

namespace kestrel::sim {
namespace {

using test::city;

Coordinate place_of(const v1::Point& point) { return Coordinate::from_degrees(point.lon(), point.lat()); }

// Answers matrices after 20 ms, refuses routes, and gives a batch no results.
class SlowService final : public Service {
 public:
  unsigned threads() const override { return 1; }
  net::Loop& loop(unsigned /*thread*/) override { return thread_.loop(); }
  void call(unsigned /*thread*/, v1::MatrixRequest /*request*/, Done<v1::MatrixResponse> done) override {
    answer([done] { done(v1::MatrixResponse{}); });
  }
  void call(unsigned /*thread*/, v1::RouteRequest /*request*/, Done<v1::RouteResponse> done) override {
    answer([this, done] { done(tl::unexpected{refusal}); });
  }
  void call(unsigned /*thread*/, v1::BatchRequest /*request*/, Done<v1::BatchResponse> done) override {
    answer([done] { done(v1::BatchResponse{}); });
  }
  SnapshotId snapshot(unsigned /*thread*/) const override { return 1; }

  void wait_for_calls(int count) const {
    while (calls < count) std::this_thread::sleep_for(1ms);
  }

  Error refusal{Code::kResourceExhausted, "busy"};
  std::atomic<int> calls = 0;
  std::atomic<int> most_in_flight = 0;

 private:
  void answer(std::function<void()> reply) {
    ++calls;
    most_in_flight = std::max(most_in_flight.load(), ++in_flight_);
    thread_.loop().after(20ms, [this, reply] {
      --in_flight_;
      reply();
    });
  }

  int in_flight_ = 0;
  net::LoopThread thread_{"slow"};
};

TEST(Load, KeepsCallingWhileCallsWaitAndCountsFailuresAsMisses) {
  const test::TempDir dir;
  RecordWriter record{dir / "calls.jsonl"};
  const Demand demand{city()};
  auto owned = std::make_unique<SlowService>();
  const SlowService& service = *owned;
  Load load{demand, std::move(owned), {.rates = {0, 1000, 1000}, .record = &record}};
  service.wait_for_calls(400);
  load.finish();
  ASSERT_TRUE(record.close());

  const pb::Report summary = load.meter().summary(1s);
  EXPECT_GT(service.most_in_flight, 10);
  EXPECT_GE(summary.timings(0).p50_ms(), 20);
  EXPECT_EQ(summary.timings(1).failed(), summary.timings(1).count());
  EXPECT_TRUE(has_failures(summary));

  RecordReader reader{dir / "calls.jsonl"};
  EXPECT_TRUE(reader.next().value().matrix().request().with_positions());
  while (const auto line = reader.next()) EXPECT_TRUE(line->has_matrix());
  EXPECT_TRUE(reader.ended());
}

TEST(Load, RecordsNoRouteUnderItsOwnSnapshot) {
  const test::TempDir dir;
  RecordWriter record{dir / "calls.jsonl"};
  const Demand demand{city()};
  auto owned = std::make_unique<SlowService>();
  const SlowService& service = *owned;
  v1::Snapshot snapshot;
  snapshot.set_id(service.snapshot(0) + 1);
  owned->refusal.code = Code::kNotFound;
  client::set_detail(owned->refusal, snapshot);
  Load load{demand, std::move(owned), {.rates = {0, 0, 1000}, .record = &record}};
  service.wait_for_calls(1);
  load.finish();
  ASSERT_TRUE(record.close());

  EXPECT_EQ(RecordReader{dir / "calls.jsonl"}.next().value().route().nearby_snapshot(), snapshot.id());
}

TEST(Load, AClosedLoopHoldsItsCallsInFlight) {
  const Demand demand{city()};
  auto owned = std::make_unique<SlowService>();
  const SlowService& service = *owned;
  Load load{demand, std::move(owned), {.in_flight = 7}};
  service.wait_for_calls(50);
  load.finish();
  EXPECT_EQ(service.most_in_flight, 7);
}

TEST(Demand, TripsDrawnInBulkAreLikeThoseDrawnAlone) {
  const Demand demand{city()};
  Random random{1};
  constexpr size_t kTrips = 6400;
  std::vector<Trip> alone;
  std::vector<Trip> first_of_bulk;
  std::vector<Trip> last_of_bulk;
  while (alone.size() < kTrips) {
    alone.push_back(demand.trips(1, random).front());
    const std::vector<Trip> bulk = demand.trips(8, random);
    first_of_bulk.push_back(bulk.front());
    last_of_bulk.push_back(bulk.back());
  }
  const auto mean = [](const std::vector<Trip>& trips, const auto& measure) {
    return std::transform_reduce(trips.begin(), trips.end(), 0.0, std::plus{}, measure) / kTrips;
  };
  const auto length_m = [](const Trip& trip) { return distance_m(trip.driver.place, trip.pin); };
  const auto is_hot = [](const Trip& trip) { return city().is_downtown(trip.driver.place) ? 1.0 : 0.0; };
  for (const std::vector<Trip>& trips : {first_of_bulk, last_of_bulk}) {
    EXPECT_NEAR(mean(trips, length_m) / mean(alone, length_m), 1, 0.05);
    EXPECT_NEAR(mean(trips, is_hot), mean(alone, is_hot), 0.03);
  }
}

TEST(Demand, CallsHaveTheMissionsShapeAndFollowTheHotSpot) {
  Demand demand{city()};
  const Coordinate corner = Coordinate::from_degrees(10.001, 45.001);
  ASSERT_TRUE(demand.move_hot_spot(corner));
  EXPECT_FALSE(demand.move_hot_spot(Coordinate::from_degrees(0, 0)));
  demand.set_hot_share(0.6);
  Random random{1};
  constexpr int kCalls = 2000;
  double hot = 0;
  double wide = 0;
  for (int i = 0; i < kCalls; ++i) {
    const v1::MatrixRequest call = demand.matching(random);
    ASSERT_EQ(call.sources_size(), 50);
    const Coordinate pickup = place_of(call.targets(0));
    hot += distance_m(pickup, corner) < 700 ? 1 : 0;
    const auto is_far = [&](const v1::Point& driver) { return distance_m(place_of(driver), pickup) > 3300; };
    wide += std::ranges::any_of(call.sources(), is_far) ? 1 : 0;
    const v1::RouteRequest trip = demand.route(random);
    ASSERT_GT(distance_m(place_of(trip.points(0)), place_of(trip.points(1))), 700);
  }
  EXPECT_NEAR(hot / kCalls, 0.6, 0.05);
  EXPECT_NEAR(wide / kCalls, 0.1, 0.03);
}

TEST(Osrm, IsAskedTheSameQuestion) {
  v1::MatrixRequest request;
  for (const double lon : {1.5, 2.5}) {
    v1::Point& driver = *request.add_sources();
    driver.set_lon(lon);
    driver.set_heading(lon * 100);
  }
  request.add_targets()->set_lat(-3);
  EXPECT_EQ(osrm_target(request),
            "/table/v1/driving/1.500000,0.000000;2.500000,0.000000;0.000000,-3.000000?bearings=150,45;250,45;"
            "&generate_hints=false&skip_waypoints=true&sources=0;1&destinations=2");
  request.set_with_distances(true);
  EXPECT_TRUE(osrm_target(request).ends_with("&destinations=2&annotations=duration,distance"));
}

}  // namespace
}  // namespace kestrel::sim
