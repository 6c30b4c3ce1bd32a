#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ingest/intake/probes.h"
#include "support/town.h"

namespace kestrel::ingest {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int64_t kNow = 1'800'000'000'000;

class OddProbes : public testing::Test {
 protected:
  v1::Probe& add(const std::string& vehicle = "") {
    v1::Probe& probe = *request_.add_probes();
    probe.set_driver("d");
    probe.set_unix_ms(kNow);
    probe.set_lon(town_.place('A').lon());
    probe.set_lat(town_.place('A').lat());
    probe.set_vehicle(vehicle);
    return probe;
  }
  PackedBatch pack(const CarLabels& cars = {}) const {
    return pack_batch(town_.map(), request_, kNow, store::kFirstMap, {}, nullptr, cars).value();
  }

  const test::Town town_{"A-B"};
  v1::PushProbesRequest request_;
};

TEST_F(OddProbes, OnlyThoseWithACarsLabelAreStoredAndTheOtherLabelsAreNamed) {
  const std::vector<std::string> cars{"", "car", " Car ", "TAXI", "van", "NA", "null", "suv", "pickup_truck", "轿车"};
  const std::vector<std::string> others{"bicycle", "bike_courier", "MOTORCYCLE_125", "sedan", "自行车", "cargo"};
  for (const auto& labels : {cars, others, others}) {
    for (const std::string& label : labels) add(label);
  }
  const PackedBatch batch = pack(CarLabels{std::vector<std::string>{"SUV", "Pickup truck", "轿车"}});
  EXPECT_EQ(batch.reply.accepted(), request_.probes_size());
  EXPECT_EQ(batch.reply.ignored(), 2 * others.size());
  EXPECT_THAT(batch.reply.ignored_vehicles(), testing::ElementsAreArray(others));
  std::vector<traffic::Fix> stored;
  ASSERT_TRUE(traffic::unpack_fixes(batch.entry.part(0).bytes, stored));
  EXPECT_EQ(stored.size(), cars.size());
}

TEST_F(OddProbes, AReplyNamesFewLabelsAndEachIsShortText) {
  for (int i = 0; i < 100; ++i) add(std::to_string(i) + std::string(1000, 'x'));
  const PackedBatch batch = pack();
  EXPECT_EQ(batch.reply.ignored_vehicles_size(), kMaxLabelsNamed);
  EXPECT_THAT(batch.reply.ignored_vehicles(), testing::Each(testing::SizeIs(kMaxLabelBytes)));
  EXPECT_EQ(label_to_name(std::string(39, 'x') + "é"), std::string(39, 'x'));
  EXPECT_EQ(label_to_name("v\xE9lo"), "v?lo");
}

TEST_F(OddProbes, AHeadingThatIsNoDirectionCountsAsNone) {
  v1::Probe& probe = add();
  const auto heading_of = [&](double given) {
    probe.set_heading(given);
    return to_fix(probe, kNow).value().heading;
  };
  for (const double given : {double{NAN}, double{INFINITY}, 361.0, -999.0, -1.0})
    EXPECT_LT(heading_of(given), 0) << given;
  EXPECT_EQ(heading_of(-90), 270);
}

TEST_F(OddProbes, AnUnknownFieldFailsTheBatchAndIsNamed) {
  const auto refusal = [&] {
    return pack_encoded_batch(town_.map(), request_.SerializeAsString(), kNow).error().message;
  };
  v1::Probe::GetReflection()->MutableUnknownFields(&add())->AddVarint(77, 1);
  EXPECT_THAT(refusal(), HasSubstr("field 77 in a kestrel.v1.Probe"));
  request_.Clear();
  add();
  v1::PushProbesRequest::GetReflection()->MutableUnknownFields(&request_)->AddVarint(9, 1);
  EXPECT_THAT(refusal(), HasSubstr("field 9 in a kestrel.v1.PushProbesRequest"));
}

TEST(IgnoredLabels, KeepsTheLatestFewForTenMinutes) {
  IgnoredLabels labels;
  for (int minute = 0; minute < 10; ++minute) labels.note(std::to_string(minute), Instant{} + minute * 1min);
  EXPECT_THAT(labels.list(Instant{} + 9min), ElementsAre("2", "3", "4", "5", "6", "7", "8", "9"));
  EXPECT_THAT(labels.list(Instant{} + 18min), ElementsAre("9"));
}

}  // namespace
}  // namespace kestrel::ingest
