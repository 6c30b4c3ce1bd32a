#include "ingest/owner/evidence_format.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "ingest/owner/evidence.pb.h"
#include "snapshot/format.h"
#include "support/town.h"

namespace kestrel::ingest {
namespace {

constexpr int64_t kMadeMs = 1'800'000'000'000;

class StoredEstimateTest : public testing::Test {
 protected:
  Result<traffic::Estimate> open(const std::string& evidence) const {
    const std::string speeds = snapshot::encode_speeds(town_.map(), RegionId{0}, estimate_.speeds, {});
    return decode_estimate(town_.map(), {RegionId{0}, speeds, evidence});
  }

  const test::Town town_{"A---B---C"};
  const uint32_t ab_ = town_.segment("AB").value;
  traffic::RegionTraffic traffic_{town_.map(), RegionId{0}, {}};
  traffic::Estimate estimate_ = traffic_.estimate();
};

TEST_F(StoredEstimateTest, KeepsTheDriversWhoAreHeldUp) {
  estimate_.spells = {{.driver = 4'000'000'000,
                       .since = -900,
                       .heard = -3,
                       .moved = -40,
                       .first_received = -700,
                       .received = -1,
                       .passable = -650,
                       .silent_s = 2,
                       .spent_s = 60,
                       .gained_m = -2,
                       .creeping = 0.25F,
                       .moved_up = 1,
                       .overtakers = 3,
                       .overtaker = 77,
                       .overtaken = -20,
                       .overtaking_s = 45,
                       .lead = 130,
                       .error_m = 35,
                       .longest_pause_s = 200,
                       .drove_in = true,
                       .is_pulling_away = true,
                       .marks = {{0, 100, 65535, -900, -400}, {3, 0, 9, -400, -3}}},
                      {.driver = 2, .is_off_road = true, .crossed_gap = true},
                      {.driver = 3, .got_away = true, .marks = {{.index = 1}}}};
  EXPECT_EQ(open(encode_evidence(estimate_).whole()).value().spells, estimate_.spells);
}

TEST_F(StoredEstimateTest, OpensASealThatMarksItsDriversAsRenamed) {
  pb::Evidence older;
  estimate_.spells = {{.driver = 2}};
  ASSERT_TRUE(older.ParseFromString(encode_evidence(estimate_).whole().substr(4)));
  // As 0.8.0 wrote it after a change of the secret.
  pb::Spells& spells = *older.mutable_spells();
  spells.set_flags(0, 32);
  for (const int field : {27, 28}) pb::Spells::GetReflection()->MutableUnknownFields(&spells)->AddVarint(field, 1);
  for (const int field : {10, 11}) pb::Evidence::GetReflection()->MutableUnknownFields(&older)->AddVarint(field, 70);
  EXPECT_EQ(open("KEV4" + older.SerializeAsString()).value().spells, estimate_.spells);
}

TEST_F(StoredEstimateTest, KeepsTheSpellsThatHaveEnded) {
  estimate_.ended = {{4'000'000'000, -500, -200}, {7, -90, -1}};
  EXPECT_EQ(open(encode_evidence(estimate_).whole()).value().ended, estimate_.ended);
}

TEST_F(StoredEstimateTest, KeepsWhenDriversAndSquaresWereHeard) {
  estimate_.drivers = {{3, {kMadeMs - 400, 0, kMadeMs - 9000}, 0, true, false},
                       {4, {kMadeMs + 3'600'000}, 4, false, true},
                       {(uint64_t{1} << 40) - 1, {kMadeMs - 2000, kMadeMs - 90'000, kMadeMs - 2000}, 1, true, true, 8}};
  estimate_.heard = {{Square{}, {180'000'000, 180'000'001}},
                     {Square::at(town_.place('A')), {179'999'990, 179'999'993}, {179'999'993}}};
  const traffic::Estimate opened = open(encode_evidence(estimate_).whole()).value();
  EXPECT_EQ(opened.drivers, estimate_.drivers);
  EXPECT_EQ(opened.heard, estimate_.heard);

  pb::Evidence damaged;
  ASSERT_TRUE(damaged.ParseFromString(encode_evidence(estimate_).whole().substr(4)));
  damaged.mutable_drivers()->mutable_gap_ended()->RemoveLast();
  EXPECT_EQ(open("KEV4" + damaged.SerializeAsString()).error().code, Code::kDataLoss);
}

TEST_F(StoredEstimateTest, KeepsTheDriversTracksTheirLossesAndTheJamsAges) {
  Random random{1};
  for (traffic::DriverHash driver = 1; driver <= 50; ++driver) {
    std::array<uint8_t, sizeof(traffic::TrackSummary)> bytes{};
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random.below(256)); });
    auto track = std::bit_cast<traffic::TrackSummary>(bytes);
    if (!track.device.has(traffic::DeviceSummary::kIsSlowed)) track.slowing = {};
    estimate_.drivers.push_back({.driver = driver, .times = {kMadeMs}, .track = track});
  }
  estimate_.delayed = {{4'000'000'000, 3, 100, 65'535, 95, 2, 130, -1}, {7, 0, 60'000, 0, 900, -1, 20, 300}};
  estimate_.frozen = {{255, stamp_from_ms(kMadeMs)}};
  estimate_.jams = {{1, 80.5F, 7.25F, 15}, {3, 200, 30, 120}};
  const traffic::Estimate opened = open(encode_evidence(estimate_).whole()).value();
  EXPECT_EQ(opened.drivers, estimate_.drivers);
  EXPECT_EQ(opened.delayed, estimate_.delayed);
  EXPECT_EQ(opened.jams, estimate_.jams);
  EXPECT_EQ(opened.frozen, estimate_.frozen);

  pb::Evidence stored;
  ASSERT_TRUE(stored.ParseFromString(encode_evidence(estimate_).whole().substr(4)));
  pb::KnownDrivers& drivers = *stored.mutable_drivers();
  drivers.mutable_slowings()->RemoveLast();
  EXPECT_EQ(open("KEV4" + stored.SerializeAsString()).error().code, Code::kDataLoss);
  drivers.clear_devices();
  drivers.clear_slowings();
  drivers.clear_rhythms();
  for (traffic::KnownDriver& known : estimate_.drivers) known.track = {};
  EXPECT_EQ(open("KEV4" + stored.SerializeAsString()).value().drivers, estimate_.drivers) << "as 0.10.0 wrote it";
}

TEST_F(StoredEstimateTest, KeepsTheCarsThatAreOverdueInATunnel) {
  estimate_.awaited = {{3, -400}, {3, -130, 95, true}};
  EXPECT_EQ(open(encode_evidence(estimate_).whole()).value().awaited, estimate_.awaited);
  estimate_.awaited[1].index = 4;
  EXPECT_EQ(open(encode_evidence(estimate_).whole()).error().code, Code::kDataLoss);
}

TEST_F(StoredEstimateTest, KeepsWhoHasGotThroughNearThem) {
  estimate_.gates = {{3, {{{{-70, 12345, 314}, {-90, 7, 12}}}, 200, 3, false, 0, 0.25F, 2, 11.5F}}, {0, {}}};
  EXPECT_EQ(open(encode_evidence(estimate_).whole()).value().gates, estimate_.gates);
  pb::Evidence older;
  ASSERT_TRUE(older.ParseFromString(encode_evidence(estimate_).whole().substr(4)));
  older.mutable_gates()->clear_entered_before();
  older.mutable_gates()->clear_driver_before();
  older.mutable_gates()->clear_took_s_before();
  older.mutable_gates()->clear_overtakers();
  estimate_.gates[0] = {3, {{{{-70, 12345, 314}}}, 200, 0, false, 0, 0.25F, 2, 11.5F}};
  EXPECT_EQ(open("KEV4" + older.SerializeAsString()).value().gates, estimate_.gates) << "as 0.6.0 wrote it";
  estimate_.gates[0].index = 4;
  EXPECT_EQ(open(encode_evidence(estimate_).whole()).error().code, Code::kDataLoss);
}

TEST_F(StoredEstimateTest, AStandstillInTheSecondOrThirdFormatGoesOn) {
  for (uint16_t car = 0; car < 4; ++car) {
    const auto offset = static_cast<uint16_t>(30'000 - 1000 * car);
    estimate_.spells.push_back({.driver = car,
                                .since = 2 * car - 300,
                                .moved = 2 * car - 300,
                                .first_received = 2 * car - 300,
                                .passable = 2 * car - 300,
                                .spent_s = 50,
                                .drove_in = true,
                                .marks = {{ab_, offset, offset, -290, 0}}});
  }
  estimate_.speeds[ab_] = map::Speed::from_kmh(3);
  estimate_.evidence[ab_] = traffic::kJamEvidence;
  pb::Evidence third;
  ASSERT_TRUE(third.ParseFromString(encode_evidence(estimate_).whole().substr(4)));
  third.clear_drivers();
  third.clear_heard();
  EXPECT_EQ(open("KEV4" + third.SerializeAsString()).value().spells, estimate_.spells) << "as 0.6.0 wrote it";
  third.clear_ended();
  third.mutable_spells()->clear_first_received();
  third.mutable_spells()->clear_passable();
  for (const std::string magic : {"KEV3", "KEV2"}) {
    const traffic::Estimate opened = open(magic + third.SerializeAsString()).value();
    EXPECT_EQ(opened.evidence, estimate_.evidence);
    traffic::RegionTraffic traffic{town_.map(), RegionId{0}, {}};
    ASSERT_TRUE(traffic.restore(opened, kMadeMs));
    for (int64_t later_ms = 0; later_ms < 100'000; later_ms += 5000) {
      traffic.advance(kMadeMs + later_ms);
      EXPECT_EQ(traffic.estimate().speeds[ab_], estimate_.speeds[ab_]) << magic << later_ms;
    }
    third.clear_gates();
    third.mutable_spells()->clear_moved();
  }
}

TEST_F(StoredEstimateTest, AJamInTheFirstFormatIsKeptForAWhile) {
  estimate_.speeds[ab_] = map::Speed::from_kmh(5);
  estimate_.evidence[ab_] = traffic::kJamEvidence;
  ASSERT_TRUE(traffic_.restore(open(snapshot::encode_evidence(estimate_.evidence)).value(), kMadeMs));
  traffic_.advance(kMadeMs + 45'000);
  EXPECT_NEAR(traffic_.estimate().speeds[ab_].kmh(), 5, 0.5);
  EXPECT_GT(traffic_.estimate().speeds[town_.segment("BC").value].kmh(), 30);
  traffic_.advance(kMadeMs + 300'000);
  EXPECT_GT(traffic_.estimate().speeds[ab_].kmh(), 30);
}

TEST_F(StoredEstimateTest, RefusesDamagedEvidence) {
  estimate_.spells = {{.driver = 1, .marks = {{.index = 1}}}};
  const std::string whole = encode_evidence(estimate_).whole();
  EXPECT_EQ(open(whole.substr(0, whole.size() - 1)).error().code, Code::kDataLoss);
  estimate_.spells[0].marks[0].index = 4;
  EXPECT_EQ(open(encode_evidence(estimate_).whole()).error().code, Code::kDataLoss);
}

}  // namespace
}  // namespace kestrel::ingest
