// Real trackers and sealers, which pass each other nothing but stored seals.
#include "ingest/owner/succession.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/evidence.pb.h"
#include "ingest/owner/evidence_format.h"
#include "ingest/same_state.h"
#include "map/geometry.h"
#include "snapshot/format.h"
#include "snapshot/spreading/private_blobs.h"
#include "support/maps.h"

namespace kestrel::ingest {
namespace {

using snapshot::pb::Seal;

constexpr RegionId kRegion{0};
constexpr int kSeconds = 200;
constexpr int kLogs = 3;

int64_t unix_ms(int second) { return 1'800'000'000'000 + int64_t{1000} * second; }

// Large enough for small changes to be held back.
const map::Map& city() {
  static const map::Map map = test::make_map(test::grid_network(130, 130), {.region_segments = 100'000});
  return map;
}

// By second and log. Cars go straight on in fours, and some of those halt for good.
const std::vector<std::array<std::string, kLogs>>& batches() {
  static const auto all = [] {
    std::vector<std::array<std::string, kLogs>> parts(kSeconds + 1);
    Random random{1};
    for (traffic::DriverHash first = 0; first < 400; first += 4) {
      const auto start = map::pose_at(city(), {SegmentId(random.below(city().segments().size())), 0});
      const double halts_s = random.chance(0.3) ? random.uniform(20, 100) : 1e9;
      const double m_s = random.uniform(4, 12);
      for (int second = 1; second <= kSeconds; ++second) {
        const int car = second % 4;
        const double east_m = m_s * std::min<double>(second, halts_s) - 8 * car;
        const traffic::Fix fix{first + car, unix_ms(second),
                               Plane{start.place}.to_coordinate({east_m, random.uniform(-3, 3)}), 90,
                               second < halts_s ? static_cast<float>(m_s) : 0};
        traffic::pack_fix(fix, unix_ms(second), parts[second][random.below(kLogs)]);
      }
    }
    return parts;
  }();
  return all;
}

class Region {
 public:
  explicit Region(uint64_t state_room) {
    request.set_level(kOwnFeatureLevel);
    request.set_state_room(state_room);
    change_owner();
  }

  void change_owner() {
    request.set_unix_ms(unix_ms(second_));
    sealer_.emplace(city(), kRegion);
    tracker_ = Succession{request, city(), city(), 2, {}, blobs}.start(*sealer_);
    // It reads in other pieces than the last owner did.
    const int from = static_cast<int>(store::Coverage{seal().replay_from()}.of(store::MemberId{0}).index);
    for (int read = from; read < second_; read += 7) take(read, std::min(read + 7, second_));
    if (from == second_ && from > 0) take(from, from);
  }

  // The new owner takes a copy from the old one's memory.
  void move_owner() {
    request.set_unix_ms(unix_ms(second_));
    sealer_.emplace(city(), kRegion);
    tracker_ =
        Succession{
            .request = request, .map = city(), .from = city(), .blobs = blobs, .copied = copy_of(*tracker_, city(), 2)}
            .start(*sealer_);
  }

  // Rewrites the last seal as 0.9.0 stored it, with its evidence in one blob.
  void join_evidence() {
    Seal& last = *request.mutable_previous();
    const std::string blob =
        pack_evidence(value_or_fail(unpack_evidence(blobs.at(last.evidence()))) +
                      value_or_fail(unpack_private_evidence(blobs.at(last.checkpoint().private_evidence()))));
    blobs[hash64(blob)] = blob;
    last.set_evidence(hash64(blob));
    last.mutable_checkpoint()->clear_private_evidence();
  }

  const Seal& run_until(int second) {
    while (second_ < second) {
      ++second_;
      take(second_ - 1, second_);
      if (second_ % 5 == 0) make_seal();
    }
    return seal();
  }

  // Nothing is heard or sealed for so long. By then, the probes since the checkpoint are gone.
  void change_owner_after_outage(int seconds) {
    outage_s_ = seconds;
    request.set_unix_ms(now_ms());
    sealer_.emplace(city(), kRegion);
    tracker_ = Succession{request, city(), city(), 2, {}, blobs, {}, Succession::Gap{}}.start(*sealer_);
  }

  // Seals go on meanwhile, though seldom.
  void hear_nothing_for(int seconds) {
    for (int left = seconds; left > 0; left -= 100) {
      outage_s_ += 100;
      take(second_, second_);
      make_seal();
    }
  }

  // Only cars that cross these roads, which go east, are heard meanwhile, and so many that stand on each.
  void cross_for(int seconds, std::span<const size_t> roads, int standing = 0) {
    for (int left = seconds; left > 0; left -= 5) {
      second_ += 5;
      std::string bytes;
      for (const size_t road : roads) {
        const Plane plane{city().junction(city().segment(SegmentId(road)).tail)};
        const auto driver = static_cast<traffic::DriverHash>(1000 * road + second_);
        for (int step = 0; step < 5; ++step) {
          const Coordinate place = plane.to_coordinate({0, 10. + 10 * step});
          traffic::pack_fix({driver, now_ms() - int64_t{1000} * (4 - step), place, 0, 10}, now_ms(), bytes);
        }
        for (int car = 0; car < standing; ++car) {
          const map::Position at{SegmentId(road), static_cast<uint16_t>(map::Position::kEnd / 10 * (8 - car))};
          const auto stander = static_cast<traffic::DriverHash>(1000 * road + 999 - car);
          traffic::pack_fix({stander, now_ms(), map::pose_at(city(), at).place, 90, 0}, now_ms(), bytes);
        }
      }
      store::RegionRead read{.coverage = store::Coverage{seal().coverage()}};
      const store::Receipt receipt{store::MemberId{0}, {1, static_cast<uint64_t>(second_)}};
      read.items.push_back({receipt, bytes});
      read.coverage.extend(receipt);
      tracker_->take({&read, 1}, now_ms());
      make_seal();
    }
  }

  const Seal& seal() const { return request.previous(); }
  const snapshot::RegionSpeeds& speeds() const { return reader_.values(); }
  size_t jammed() const { return jammed_; }

  snapshot::pb::SealRequest request;
  // Only those that the last seal names.
  std::map<store::BlobHash, std::string> blobs;
  size_t bytes_sent = 0;
  // They go into the seals, as if from probes that no other owner gets.
  std::map<size_t, map::Speed> planted_jams;

 private:
  int64_t now_ms() const { return unix_ms(second_ + outage_s_); }

  void take(int after, int until) {
    store::RegionRead read{.more = until < second_};
    for (int log = 0; log < kLogs; ++log) {
      const auto receipt = [log](int second) {
        return store::Receipt{store::MemberId(log), {1, static_cast<uint64_t>(second)}};
      };
      for (int second = after + 1; second <= until; ++second)
        read.items.push_back({receipt(second), batches()[second][log]});
      read.coverage.extend(receipt(until));
    }
    tracker_->take({&read, 1}, now_ms());
  }

  void make_seal() {
    sealer_->set_level(request.level());
    Draft draft = tracker_->draft(now_ms(), {}, sealer_->keeping_for(request));
    for (const auto& [road, speed] : planted_jams) {
      draft.estimate.speeds[road] = speed;
      draft.estimate.evidence[road] = traffic::kJamEvidence;
    }
    jammed_ = traffic::jammed_in(draft.estimate).size();
    const Sealed sealed = sealer_->seal(std::move(draft), {}, request.rewrite() ? Seal{} : seal());
    auto stored = std::exchange(blobs, {});
    for (const std::string& blob : sealed.new_blobs) bytes_sent += (stored[hash64(blob)] = blob).size();
    *request.mutable_previous() = sealed.seal;
    for (const auto& named : {snapshot::blobs_for_answers(seal()), snapshot::blobs_for_owners(seal())}) {
      for (const store::BlobHash hash : named) blobs[hash] = stored.at(hash);
    }
    for (const store::BlobHash hash : reader_.lacking(snapshot::speed_blobs(seal())))
      value_or_fail(reader_.add(city(), kRegion, blobs.at(hash)));
  }

  int second_ = 0;
  int outage_s_ = 0;
  std::optional<Sealer> sealer_;
  std::shared_ptr<Tracker> tracker_;
  snapshot::SealedSpeeds reader_;
  size_t jammed_ = 0;
};

constexpr uint64_t kAmpleRoom = uint64_t{1} << 30;

TEST(Succession, ANewOwnerSealsTheSameBytesAsTheOldOneWouldHave) {
  Region steady{kAmpleRoom};
  Region changing{kAmpleRoom};
  for (int second = 5; second <= kSeconds; second += 5) {
    SCOPED_TRACE(second);
    steady.run_until(second);
    changing.run_until(second);
    ASSERT_EQ(snapshot::blobs_for_answers(changing.seal()), snapshot::blobs_for_answers(steady.seal()));
    ASSERT_EQ(changing.seal().places().SerializeAsString(), steady.seal().places().SerializeAsString());
    ASSERT_EQ(changing.seal().fixes_stamp_ms(), steady.seal().fixes_stamp_ms());
    ASSERT_TRUE(second % 30 != 0 || changing.seal().evidence() == steady.seal().evidence());
    if (std::ranges::count(std::array{25, 60, 75, 80, 85, 145, 160, 175}, second) != 0) changing.change_owner();
  }
  EXPECT_GT(steady.jammed(), 10);
}

TEST(Succession, APlannedMoveChangesNoSpeedThoughCheckpointsHaveOnlyASummary) {
  Region steady{0};
  Region moving{0};
  for (int second = 5; second <= kSeconds; second += 5) {
    SCOPED_TRACE(second);
    steady.run_until(second);
    moving.run_until(second);
    ASSERT_EQ(snapshot::blobs_for_answers(moving.seal()), snapshot::blobs_for_answers(steady.seal()));
    ASSERT_EQ(moving.seal().places().SerializeAsString(), steady.seal().places().SerializeAsString());
    if (second % 15 == 0) moving.move_owner();
  }
  EXPECT_GT(steady.jammed(), 10);
}

TEST(Succession, WithoutTheWholeStateANewOwnerFindsTheJamsThatFormedSinceTheCheckpoint) {
  enum Reason : uint8_t { kNoRoom, kOtherRelease, kLostBlob, kOtherBuild };
  for (const Reason reason : {kNoRoom, kOtherRelease, kLostBlob, kOtherBuild}) {
    SCOPED_TRACE(static_cast<int>(reason));
    Region region{reason == kNoRoom ? 0 : kAmpleRoom};
    region.run_until(150);
    const size_t at_checkpoint = region.jammed();
    region.run_until(175);
    const size_t before = region.jammed();
    ASSERT_GT(before, at_checkpoint + 2);
    snapshot::pb::Checkpoint& checkpoint = *region.request.mutable_previous()->mutable_checkpoint();
    ASSERT_EQ(checkpoint.state().empty(), reason == kNoRoom);
    if (reason == kOtherRelease) checkpoint.set_release("9.9.9");
    if (reason == kLostBlob) region.blobs.erase(checkpoint.steps());
    if (reason == kOtherBuild) checkpoint.clear_state();
    region.change_owner();
    region.run_until(180);
    EXPECT_GE(region.jammed(), before);
  }
}

TEST(Succession, TheEvidenceThatTheAdminReadsTellsOnlyOfRoads) {
  Region region{0};
  const Seal& seal = region.run_until(150);
  ASSERT_GT(region.jammed(), 0);
  pb::Evidence evidence;
  ASSERT_TRUE(evidence.ParseFromString(value_or_fail(unpack_evidence(region.blobs.at(seal.evidence()))).substr(4)));
  EXPECT_FALSE(evidence.segments().empty());
  evidence.clear_segments();
  evidence.clear_beneath();
  ASSERT_EQ(evidence.ByteSizeLong(), 0);
  EXPECT_TRUE(snapshot::is_private(region.blobs.at(seal.checkpoint().private_evidence())));
}

TEST(Succession, EvidenceInTwoPartsTellsANewOwnerAsMuchAsInOne) {
  Region whole{0};
  Region parted{0};
  for (int second = 5; second <= kSeconds; second += 5) {
    whole.run_until(second);
    parted.run_until(second);
    ASSERT_TRUE(parted.speeds() == whole.speeds()) << second;
    if (std::ranges::count(std::array{75, 125, 160}, second) == 0) continue;
    whole.join_evidence();
    whole.change_owner();
    parted.change_owner();
  }
  EXPECT_GT(parted.jammed(), 10);
  EXPECT_THAT((Succession{parted.request, city(), city()}.wanted()),
              testing::Contains(parted.seal().checkpoint().private_evidence()));
}

class Encrypted : public testing::Test {
 protected:
  // Nothing may tell the two apart but their blobs.
  void run_until(int second) {
    region.request.set_checkpoint_keys(std::string(kCheckpointKeyBytes, 'k'));
    region.run_until(second);
    clear.run_until(second);
  }

  Region region{kAmpleRoom};
  Region clear{kAmpleRoom};
};

TEST_F(Encrypted, CheckpointsHaveNoDriverInClearAndTellANewOwnerAsMuch) {
  run_until(175);
  const snapshot::pb::Checkpoint checkpoint = region.seal().checkpoint();
  std::vector<store::BlobHash> hashes{checkpoint.state().begin(), checkpoint.state().end()};
  ASSERT_FALSE(hashes.empty());
  hashes.insert(hashes.end(), {checkpoint.steps(), checkpoint.private_evidence()});
  for (const store::BlobHash hash : hashes) {
    EXPECT_TRUE(region.blobs.at(hash).starts_with(snapshot::kEncryptedMagic));
    EXPECT_FALSE(decrypt_blob(region.blobs.at(hash), std::string(kCheckpointKeyBytes, 'x')));
  }
  region.change_owner();
  run_until(190);
  EXPECT_EQ(region.speeds(), clear.speeds());
}

TEST_F(Encrypted, AnOwnerThatLacksTheKeyKeepsTheCheckpointsJams) {
  run_until(150);
  const size_t jammed = region.jammed();
  ASSERT_GT(jammed, 10);
  region.request.clear_checkpoint_keys();
  region.change_owner();
  region.run_until(180);
  EXPECT_GE(region.jammed(), jammed);
}

TEST(Succession, ACheckpointHasNoCarThatHasBeenSilentForTwoHoursButKeepsItsJam) {
  Region region{kAmpleRoom};
  const auto cars_on_disk = [&] {
    pb::Evidence evidence;
    const std::string& blob = region.blobs.at(region.seal().checkpoint().private_evidence());
    EXPECT_TRUE(evidence.ParseFromString(value_or_fail(unpack_private_evidence(blob))));
    return evidence.spells().ByteSizeLong() + evidence.delayed().ByteSizeLong();
  };
  region.run_until(200);
  region.hear_nothing_for(3600);
  const size_t jammed = region.jammed();
  ASSERT_GT(jammed, 10);
  ASSERT_GT(cars_on_disk(), 0);
  region.hear_nothing_for(3700);
  EXPECT_EQ(cars_on_disk(), 0);
  EXPECT_TRUE(region.seal().checkpoint().state().empty());
  region.change_owner_after_outage(7300);
  region.hear_nothing_for(300);
  EXPECT_GE(region.jammed(), jammed);
}

// Two jams that the last seal has, and its checkpoint lacks.
class LastSealsJams : public testing::Test {
 protected:
  void SetUp() override {
    region.run_until(30);
    for (size_t road = 20'000; roads.size() < 2; road += 1001) {
      const map::Segment& segment = city().segment(SegmentId(road));
      if (city().junction(segment.head).x <= city().junction(segment.tail).x) continue;
      region.planted_jams[road] = map::Speed::from_kmh(segment.free_flow.kmh() / (roads.empty() ? 4 : 14));
      roads.push_back(road);
    }
    region.run_until(35);
    jams = std::exchange(region.planted_jams, {});
    ASSERT_EQ(held(), 2);
  }

  ptrdiff_t held() const {
    return std::ranges::count_if(roads, [&](size_t road) { return region.speeds().speeds[road] == jams.at(road); });
  }

  Region region{kAmpleRoom};
  std::vector<size_t> roads;
  std::map<size_t, map::Speed> jams;
};

TEST_F(LastSealsJams, KeepTheirAgeThroughAnOutage) {
  const uint32_t age_ms = region.seal().places().jam_age_ms();
  region.change_owner_after_outage(330);
  region.cross_for(30, roads);
  EXPECT_EQ(held(), 2);
  EXPECT_EQ(region.seal().places().with_old_jam_size(), 0);
  EXPECT_NEAR(region.seal().places().jam_age_ms(), age_ms + 360'000, 2000);
}

TEST_F(LastSealsJams, StayWhileTheirCarsStand) {
  region.change_owner_after_outage(135);
  region.cross_for(200, roads, 6);
  EXPECT_LT(region.speeds().speeds[roads[1]].kmh(), city().segment(SegmentId(roads[1])).free_flow.kmh() / 4);
}

TEST_F(LastSealsJams, AreHeldFor100SecondsAfterAnOutage) {
  region.change_owner_after_outage(135);
  region.cross_for(5, roads);
  EXPECT_EQ(held(), 2);
  region.cross_for(95, roads);
  EXPECT_EQ(held(), 2);
  region.cross_for(35, roads);
  EXPECT_EQ(held(), 0);
}

TEST(Succession, ANewOwnerAsksForNoProbesThatTheStoreHasDropped) {
  Region region{0};
  for (int second = 60; second <= 120; second += 5) {
    const Seal start = start_at(region.run_until(second), stamp_from_ms(unix_ms(second + 1)));
    EXPECT_GE(store::Coverage{start.replay_from()}.of(store::MemberId{0}).index, second - 45U);
  }
}

TEST(Succession, ChangesGiveTheSameSpeedsAsWholeSealsInAThirdOfTheBytes) {
  Region whole{0};
  whole.request.set_rewrite(true);
  Region changes{0};
  for (int second = 5; second <= kSeconds; second += 5) {
    ASSERT_EQ(whole.run_until(second).speed_changes_size(), 0);
    ASSERT_LT(changes.run_until(second).speed_changes_size(), 36);
    ASSERT_TRUE(changes.speeds() == whole.speeds()) << second;
  }
  EXPECT_LT(changes.bytes_sent, whole.bytes_sent / 3);
}

TEST(Succession, ASealThatIsRewrittenNeedsNoEarlierBlob) {
  Region steady{kAmpleRoom};
  Region emptied{kAmpleRoom};
  emptied.run_until(70);
  emptied.blobs.clear();
  emptied.request.set_rewrite(true);
  emptied.run_until(75);
  emptied.change_owner();
  emptied.run_until(80);
  steady.run_until(80);
  EXPECT_TRUE(emptied.speeds() == steady.speeds());
}

TEST(Succession, ChangesThatDoNotFitAreRefusedAndChangeNothing) {
  Region region{0};
  ASSERT_GT(region.run_until(100).speed_changes_size(), 0);
  const std::string& changes = region.blobs.at(region.seal().speed_changes(0));
  snapshot::SealedSpeeds speeds;
  EXPECT_FALSE(speeds.add(city(), kRegion, changes));
  ASSERT_TRUE(speeds.add(city(), kRegion, region.blobs.at(region.seal().speeds())));
  const snapshot::RegionSpeeds before = speeds.values();
  for (size_t size = 0; size < changes.size(); size += 7)
    EXPECT_FALSE(speeds.add(city(), kRegion, changes.substr(0, size)));
  EXPECT_TRUE(speeds.values() == before && speeds.blobs().size() == 1);
}

// Drafts in which every road has one speed.
class LargeRegion : public testing::Test {
 protected:
  void seal(int second, map::Speed speed, const std::vector<OverrideSpeeds>& overrides = {}) {
    Draft draft{.estimate = {.speeds = std::vector(size_, speed),
                             .evidence = std::vector<uint8_t>(size_, 100),
                             .waits = std::vector<map::Wait>(size_)}};
    draft.seal.set_made_unix_ms(unix_ms(second));
    const Sealed sealed = sealer_.seal(std::move(draft), overrides, {});
    for (const std::string& blob : sealed.new_blobs) blobs_[hash64(blob)] = blob;
    seal_ = sealed.seal;
  }

  size_t sealed_with(map::Speed speed) const {
    const auto sealed = value_or_fail(snapshot::decode_speeds(city(), kRegion, blobs_.at(seal_.speeds())));
    return std::ranges::count(sealed.speeds, speed);
  }

  const map::Speed usual_ = map::Speed::from_kmh(30);
  const map::Speed slower_ = map::Speed::from_kmh(22);
  const size_t size_ = city().region(kRegion).segments.size();
  Sealer sealer_{city(), kRegion};
  Seal seal_;
  std::map<store::BlobHash, std::string> blobs_;
};

TEST_F(LargeRegion, ACheckpointHasTheChangesThatItsSealHoldsBack) {
  seal(0, usual_);
  seal(5, slower_);
  ASSERT_LT(sealed_with(slower_), size_ / 2);
  const traffic::Estimate kept = value_or_fail(decode_estimate(
      city(), {kRegion, blobs_.at(seal_.speeds()), value_or_fail(unpack_evidence(blobs_.at(seal_.evidence())))}));
  EXPECT_EQ(std::ranges::count(kept.speeds, slower_), size_);
}

TEST_F(LargeRegion, AVendorsSpeedsComeAndGoWithTheirFile) {
  std::vector<snapshot::SetSpeed> file;
  for (const SegmentId id : city().region(kRegion).segments)
    file.push_back({.segment = id, .speed = slower_, .lies_beneath = true});
  seal(0, usual_);
  seal(5, slower_, {std::make_shared<const std::vector<snapshot::SetSpeed>>(file)});
  EXPECT_EQ(sealed_with(slower_), size_);
  seal(10, usual_);
  EXPECT_EQ(sealed_with(usual_), size_);
}

TEST(Succession, AWholeStateIsNamedByTheSourcesThatLayItOut) {
  EXPECT_THAT(Region{kAmpleRoom}.run_until(5).checkpoint().release(), testing::MatchesRegex("[0-9.]+\\+[0-9a-f]{16}"));
}

}  // namespace
}  // namespace kestrel::ingest
