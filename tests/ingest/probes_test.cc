#include "ingest/intake/probes.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/random.h"
#include "ingest/intake/admission.h"
#include "ingest/intake/receipt.h"
#include "support/known_bug.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::ingest {
namespace {

using testing::HasSubstr;

constexpr int64_t kNow = 1'800'000'000'000;

v1::Probe& add_probe(v1::PushProbesRequest& request, Coordinate place) {
  v1::Probe& probe = *request.add_probes();
  probe.set_driver("Secret Driver");
  probe.set_unix_ms(kNow);
  probe.set_lon(place.lon());
  probe.set_lat(place.lat());
  return probe;
}

size_t fixes_in(const store::Part& part) {
  std::vector<traffic::Fix> fixes;
  value_or_fail(traffic::unpack_fixes(part.bytes, fixes));
  return fixes.size();
}

TEST(PackBatch, RejectsEachBadProbeWithItsReasonAndKeepsTheGood) {
  const test::Town town{"A-B"};
  v1::PushProbesRequest request;
  const auto add = [&]() -> v1::Probe& { return add_probe(request, town.place('A')); };
  add();
  add().clear_driver();
  add().set_driver(std::string(kMaxDriverBytes + 1, 'x'));
  add().set_lon(NAN);
  add().set_lat(91);
  add_probe(request, {0, 0});
  add().set_unix_ms(INT64_MAX);
  add().set_unix_ms(kNow / 1000);
  add().set_unix_ms(INT64_MIN);
  add().set_speed(INFINITY);
  add().set_accuracy(NAN);
  add().set_lon(11);
  add().set_heading(-1);
  const std::vector<std::string> reasons{"driver",       "driver", "lon nan", "lat 91",   "both 0",     "future",
                                         "milliseconds", "old",    "speed",   "accuracy", "off the map"};

  const PackedBatch batch = pack_batch(town.map(), request, kNow).value();

  EXPECT_EQ(batch.reply.accepted(), 2);
  EXPECT_EQ(fixes_in(batch.entry.part(0)), 2);
  ASSERT_EQ(batch.reply.rejected_size(), reasons.size());
  for (int i = 0; i < batch.reply.rejected_size(); ++i) {
    EXPECT_EQ(batch.reply.rejected(i).index(), i + 1);
    EXPECT_THAT(batch.reply.rejected(i).reason(), testing::AllOf(HasSubstr(reasons[i]), Not(HasSubstr("Secret"))));
  }
}

TEST(PackBatch, TakesAnAccuracyOfZeroForUnknown) {
  const test::Town town{"A-B"};
  v1::PushProbesRequest request;
  for (const double accuracy : {0.0, -1.0, 5.0}) add_probe(request, town.place('A')).set_accuracy(accuracy);
  const std::array batches{pack_batch(town.map(), request, kNow),
                           pack_encoded_batch(town.map(), request.SerializeAsString(), kNow)};
  for (const Result<PackedBatch>& batch : batches) {
    std::vector<traffic::Fix> fixes;
    ASSERT_TRUE(traffic::unpack_fixes(batch->entry.part(0).bytes, fixes));
    ASSERT_EQ(fixes.size(), 3);
    EXPECT_LT(fixes[0].accuracy_m, 0);
    EXPECT_LT(fixes[1].accuracy_m, 0);
    EXPECT_NEAR(fixes[2].accuracy_m, 5, 1);
  }
}

TEST(PackBatch, KeepsPlacesApartThatRoundAlikeFromFeatureLevel4On) {
  const test::Town town{"A-B"};
  const Coordinate place = traffic::rounded_place(town.place('A'));
  v1::PushProbesRequest request;
  for (const int units : {0, 0, 1}) add_probe(request, {place.x + units, place.y});
  for (const FeatureLevel level : {3, 4}) {
    const auto batch = pack_batch(town.map(), request, kNow, store::kFirstMap, {}, nullptr, {}, level);
    std::vector<traffic::Fix> fixes;
    ASSERT_TRUE(traffic::unpack_fixes(batch->entry.part(0).bytes, fixes));
    EXPECT_EQ(fixes.at(0).place, fixes.at(1).place);
    EXPECT_EQ(fixes.at(1).place == fixes.at(2).place, level == 3);
  }
}

TEST(PackBatch, StoresWhatIsDeclaredFromFeatureLevel3OnButNoSendersName) {
  const test::Town town{"A-B"};
  v1::PushProbesRequest plain;
  for (int probes = 0; probes < 5; ++probes) add_probe(plain, town.place('A'));
  plain.mutable_probes(0)->clear_driver();
  v1::PushProbesRequest request = plain;
  request.set_backfill(true);
  request.set_sender("Secret Gateway");
  request.mutable_probes(2)->set_sequence(0);
  request.mutable_probes(3)->set_sequence(UINT64_MAX - 1);
  // The second has a longer header.
  for (const Moment now : {Moment{kNow}, Moment{stamp_from_ms(kNow - 5000), kNow, 7}}) {
    const auto packed = [&](const v1::PushProbesRequest& one, FeatureLevel level) {
      const auto json = pack_batch(town.map(), one, now, store::kFirstMap, {}, nullptr, {}, level);
      const auto binary =
          pack_encoded_batch(town.map(), one.SerializeAsString(), now, store::kFirstMap, {}, nullptr, {}, level);
      EXPECT_EQ(json->entry.part(0).bytes, binary->entry.part(0).bytes);
      return std::string{json->entry.part(0).bytes};
    };
    EXPECT_EQ(packed(request, 2), packed(plain, 2));
    EXPECT_EQ(packed(plain, 3), packed(plain, 2));
    const std::string part = packed(request, 3);
    EXPECT_THAT(part, Not(HasSubstr("Secret")));
    std::vector<traffic::Fix> fixes;
    EXPECT_EQ(traffic::unpack_fixes(part, fixes).value(), now);
    std::vector<int> sequences;
    for (const traffic::Fix& fix : fixes) {
      EXPECT_TRUE(fix.is_backfill && fix.sender != 0 && fix.unix_ms == kNow);
      sequences.push_back(fix.sequence);
    }
    EXPECT_THAT(sequences, testing::ElementsAre(0, 1, 65'535, 0));
    for (size_t size = 0; size < part.size(); ++size) {
      if (traffic::unpack_fixes(part.substr(0, size), fixes)) EXPECT_LT(fixes.size(), 4) << size;
    }
  }
  request.set_sender(std::string(kMaxSenderBytes + 1, 'x'));
  EXPECT_THAT(pack_batch(town.map(), request, kNow).error().message, HasSubstr("sender is longer"));
}

TEST(PackBatch, HashesDriversUnderTheClustersKey) {
  const test::Town town{"A-B"};
  v1::PushProbesRequest request;
  add_probe(request, town.place('A'));
  const auto stored = [&](const DriverKey& key) {
    return std::string{pack_batch(town.map(), request, kNow, store::kFirstMap, DriverHasher{key})->entry.part(0).bytes};
  };
  EXPECT_EQ(stored({1}), stored({1}));
  EXPECT_NE(stored({1}), stored({2}));
  EXPECT_NE(DriverHasher{}("d-1"), DriverHasher{}("d-2"));
  // Stored fixes hold this hash. The value is from `openssl mac SIPHASH`.
  EXPECT_EQ(DriverHasher{}("d-1"), 0x58fe34907b);
}

TEST(PackBatch, ReadsTheBinaryFormAsProtobufDoes) {
  const test::Town town{"A-B"};
  ASSERT_EQ(v1::Probe::descriptor()->field_count(), 9) << "read_probe() must know the new field";
  Random random{1};
  v1::PushProbesRequest request;
  for (int i = 0; i < 8; ++i) {
    add_probe(request, town.place('A'));
    v1::Probe& probe = *request.mutable_probes(i);
    if (i % 2 == 0) probe.set_heading(10 * i);
    if (i % 3 == 0) probe.set_speed(i);
    if (i % 4 == 1) probe.set_accuracy(5 * i);
    if (i % 4 == 3) probe.set_sequence(30'000 * i);
    if (i == 2) probe.set_vehicle("bicycle");
    if (i == 6) probe.clear_driver();
  }
  int compared = 0, refused = 0;
  for (int round = 0; round < 2000; ++round) {
    std::string bytes = request.SerializeAsString();
    if (round > 0) bytes[random.below(bytes.size())] = static_cast<char>(random.below(128));
    const Result<PackedBatch> direct = pack_encoded_batch(town.map(), bytes, kNow);
    v1::PushProbesRequest parsed;
    refused += !direct;
    if (!direct || !parsed.ParseFromString(bytes)) continue;
    const Result<PackedBatch> expected = pack_batch(town.map(), parsed, kNow);
    ASSERT_EQ(direct->entry.bytes(), expected->entry.bytes()) << "round " << round;
    ASSERT_EQ(direct->reply.DebugString(), expected->reply.DebugString()) << "round " << round;
    ++compared;
  }
  EXPECT_GT(compared, 1000);
  EXPECT_GT(refused, 0);
}

TEST(PackBatch, GivesAProbeOnABorderToBothRegions) {
  const map::Map map = test::make_map(test::grid_network(30, 30), {.region_segments = 2'000});
  const SegmentId crossing = map.exits(RegionId{0}).front();
  v1::PushProbesRequest request;
  add_probe(request, map.junction(map.segment(crossing).head));
  const SegmentId beyond = map.turns(crossing).front().to;
  EXPECT_THAT(pack_batch(map, request, kNow)->regions, testing::IsSupersetOf({RegionId{0}, map.region_of(beyond)}));
}

TEST(PackBatch, RefusesAnOversizedBatch) {
  const test::Town town{"A-B"};
  v1::PushProbesRequest request;
  while (request.probes_size() <= kMaxProbesInBatch) request.add_probes();
  EXPECT_THAT(pack_batch(town.map(), request, kNow).error().message, HasSubstr("split the batch"));
  EXPECT_THAT(pack_encoded_batch(town.map(), request.SerializeAsString(), kNow).error().message,
              HasSubstr("split the batch"));
}

snapshot::Snapshot snapshot_of(size_t regions) {
  snapshot::Snapshot snapshot;
  snapshot.freshness.resize(regions);
  for (size_t i = 0; i < regions; ++i) snapshot.manifest.add_seals();
  return snapshot;
}

TEST(BatchReceipt, WaitsForItsOwnRegionsOnly) {
  const store::Receipt stored{store::member_at("http://a"), {3, 7}};
  const BatchReceipt receipt = BatchReceipt::parse(BatchReceipt{stored, {RegionId{1}, RegionId{5}}}.text()).value();
  store::Coverage coverage;
  coverage.extend(stored);
  snapshot::Snapshot snapshot = snapshot_of(6);

  coverage.save(*snapshot.manifest.mutable_seals(1)->mutable_coverage());
  EXPECT_FALSE(receipt.is_covered_by(snapshot));
  coverage.save(*snapshot.manifest.mutable_seals(5)->mutable_coverage());
  EXPECT_TRUE(receipt.is_covered_by(snapshot));
  EXPECT_FALSE(receipt.is_covered_by(snapshot_of(2)));
  for (const std::string& text : {std::string{}, std::string{"~"}, stored.text(), stored.text() + "~x"}) {
    EXPECT_FALSE(BatchReceipt::parse(text)) << text;
  }
}

store::Entry batch_for(std::initializer_list<size_t> regions) {
  std::vector<store::Part> parts;
  for (const size_t region : regions) parts.push_back({RegionId{region}, "probes"});
  return store::Entry{parts};
}

IdVector<RegionId, store::Backlog> backlogs_aged(std::initializer_list<Duration> ages) {
  IdVector<RegionId, store::Backlog> backlog;
  for (const Duration age : ages) backlog.push_back({1, age});
  return backlog;
}

TEST(Admission, RefusesABatchOnlyIfMostOfItIsForRegionsThatHaveWaitedAMinute) {
  Admission admission;
  admission.update(backlogs_aged({10min, 61s, 59s}), nullptr, {});
  EXPECT_EQ(admission.admit(batch_for({0}), {}).error().code, Code::kResourceExhausted);
  EXPECT_TRUE(admission.admit(batch_for({0}), {}).error().message.starts_with("region 0"));
  EXPECT_FALSE(admission.admit(batch_for({0, 1, 2}), {}));
  EXPECT_TRUE(admission.admit(batch_for({0, 2}), {}));
  EXPECT_TRUE(admission.admit(batch_for({2}), {}));
}

TEST(Admission, ShutsARegionOnlyWhileItStaysFullLongAfterTheOthersHaveRecovered) {
  Admission admission;
  Instant now;
  const auto admit_after = [&](Duration time) { return admission.admit(batch_for({0, 1, 2}), now += time); };
  admission.update(backlogs_aged({10min, 10min, 10min}), nullptr, now);
  EXPECT_FALSE(admit_after(1h));
  admission.update(backlogs_aged({0s, 10min, 0s}), nullptr, now);
  EXPECT_TRUE(admit_after(1min));
  EXPECT_TRUE(admit_after(29s));
  const Result<> refused = admit_after(2s);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(refused.error().message.starts_with("region 1"));
  EXPECT_TRUE(admission.admit(batch_for({0, 2}), now));
  admission.update(backlogs_aged({0s, 0s, 0s}), nullptr, now);
  EXPECT_TRUE(admit_after(1s));
  admission.update(backlogs_aged({0s, 10min, 0s}), nullptr, now);
  EXPECT_TRUE(admit_after(1s));
}

TEST(Admission, TellsSendersToWaitOnlyForTheRegionThatIsTooFarBehind) {
  snapshot::Snapshot snapshot = snapshot_of(3);
  for (auto& seal : *snapshot.manifest.mutable_seals()) seal.set_fixes_per_s(1'000'000);
  const auto admits = [&](std::array<uint64_t, 3> million_fixes, size_t region) {
    IdVector<RegionId, store::Backlog> backlog;
    for (const uint64_t millions : million_fixes) backlog.push_back({millions * 1'000'000 * traffic::kPackedFixBytes});
    Admission admission;
    admission.update(backlog, &snapshot, {});
    return admission.admit(batch_for({region}), {});
  };
  EXPECT_TRUE(admits({5, 1, 1}, 0));
  EXPECT_GT(admits({50, 1, 1}, 0).error().retry_after, 0s);
  EXPECT_TRUE(admits({50, 1, 1}, 1));
  EXPECT_FALSE(admits({20, 20, 1}, 1));
  snapshot.manifest.mutable_seals(0)->set_owner(7);
  EXPECT_TRUE(admits({20, 20, 1}, 1));
}

TEST(Admission, TakesTheUsualFeedWhileABurstIsWorkedOffButNotWhileTheBacklogGrowsOrStandsStill) {
  snapshot::Snapshot snapshot = snapshot_of(3);
  for (auto& seal : *snapshot.manifest.mutable_seals()) seal.set_fixes_per_s(100'000);
  const auto refused_after = [&](int64_t fixes, int64_t more_each_second) {
    Admission admission;
    for (Duration age = 0s; age < 100s; age += 1s, fixes += more_each_second) {
      IdVector<RegionId, store::Backlog> backlog(3);
      backlog[RegionId{0}] = {static_cast<uint64_t>(fixes) * traffic::kPackedFixBytes, age};
      admission.update(backlog, &snapshot, Instant{} + age);
      if (!admission.admit(batch_for({0, 1, 2}), Instant{} + age)) return age;
    }
    return Duration::max();
  };
  EXPECT_EQ(refused_after(7'000'000, -60'000), Duration::max());
  EXPECT_EQ(refused_after(20'000'000, -60'000), 30s);
  EXPECT_EQ(refused_after(3'100'000, 60'000), 30s);
  EXPECT_EQ(refused_after(7'000'000, 0), 61s);
}

double extra_work_for_each_fix_s(int gap_s, int ingest_nodes, int fixes = 50, bool is_backlog = false) {
  std::vector<SparseDrivers> nodes(ingest_nodes);
  Random random{1};
  double seconds = 0;
  for (int64_t step = 0; step < fixes; ++step) {
    for (traffic::DriverHash driver = 0; driver < 6400; ++driver) {
      const int64_t unix_ms = 1'800'000'000'000 + step * gap_s * 1000;
      seconds += nodes[random.below(ingest_nodes)].extra_work_s({driver, unix_ms}, is_backlog ? 0 : unix_ms);
    }
  }
  return seconds / (fixes * 6400);
}

TEST(SparseDrivers, AreToldFromOthersWhoseFixesGoToSeveralNodes) {
  for (const int nodes : {1, 3, 5}) {
    EXPECT_LT(extra_work_for_each_fix_s(4, nodes), 1e-6) << nodes;
    EXPECT_GT(extra_work_for_each_fix_s(70, nodes), 30e-6) << nodes;
  }
}

TEST(SparseDrivers, AreToldFromTheirSecondFixOn) {
  EXPECT_GT(extra_work_for_each_fix_s(70, 1, 4), 30e-6);
  EXPECT_GT(extra_work_for_each_fix_s(70, 1, 2), 20e-6);
  EXPECT_GT(extra_work_for_each_fix_s(30, 1, 2, /*is_backlog=*/true), 10e-6);
  EXPECT_LT(extra_work_for_each_fix_s(4, 5, 20), 1e-6);
}

TEST(SparseDrivers, AreToldThoughEachFixGoesToAnotherNode) {
  const auto extra_work_for_each_driver_s = [](size_t ingest_nodes) {
    std::vector<SparseDrivers> nodes(ingest_nodes);
    double seconds = 0;
    for (int64_t step = 0; step < 3; ++step) {
      const int64_t unix_ms = 1'800'000'000'000 + step * 70'000;
      for (traffic::DriverHash driver = 0; driver < 6400; ++driver)
        seconds += nodes[step % ingest_nodes].extra_work_s({driver, unix_ms}, unix_ms);
    }
    return seconds / 6400;
  };
  EXPECT_GT(extra_work_for_each_driver_s(1), 60e-6);
  test::expect_known_bug("traffic-costly-burst-outlasts-two-minutes", extra_work_for_each_driver_s(3) > 20e-6);
}

TEST(PromisedWork, IsLimitedForEachOwnerUntilASnapshotHasIt) {
  snapshot::Snapshot snapshot = snapshot_of(3);
  snapshot.manifest.mutable_seals(2)->set_owner(7);
  PromisedWork promised;
  const Instant now = Instant{} + 1h;
  const auto admits = [&](uint32_t region) {
    return promised.admit(std::array{ExtraWork{RegionId{region}, 5}}, &snapshot, now);
  };
  for (int batch = 0; batch < 3; ++batch) EXPECT_TRUE(admits(0));
  EXPECT_GT(admits(1).error().retry_after, 0s);
  EXPECT_TRUE(admits(2));
  EXPECT_TRUE(promised.admit({}, &snapshot, now));
  snapshot.freshness[RegionId{0}].complete_as_of = now + 1s;
  EXPECT_TRUE(admits(1));
}

}  // namespace
}  // namespace kestrel::ingest
