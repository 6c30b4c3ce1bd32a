// The invariant of snapshot/weights/forecast_seals.h, on random histories of seals, overrides, outages and imports.
//
// The oracle reads no forecast. It keeps what each region measured in each snapshot, and finds by the speeds alone
// which of those a slot was made from.
#include <gmock/gmock.h>

#include <ranges>

#include "base/hash.h"
#include "base/random.h"
#include "query/metrics/metric_blobs.h"
#include "query/reply/citation.h"
#include "snapshot/archive/archive.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/sealed_speeds.h"
#include "snapshot/weights/forecast_seals.h"
#include "snapshot/weights/metric_recipe.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::snapshot {
namespace {

// Twenty minutes before midnight, so that histories come to the archive's next day.
constexpr int64_t kFirstMs = 1'800'056'400'000;
constexpr int64_t kClosed = 0;

// By segment, in km/h.
using Limits = std::map<uint32_t, int64_t>;

// What the oracle knows of one region in one snapshot.
struct Truth {
  int64_t committed_ms = 0;
  int64_t complete_ms = 0;
  // When the region's one place was last heard.
  int64_t heard_ms = 0;
  int imports = 0;
  std::vector<int64_t> measured_kmh;
  Limits limits;
};

class History {
 public:
  History(const map::Map& map, uint64_t seed) : map_(map), random_(seed), regions_(map.regions().size()) {
    manifest_.set_version(kManifestVersion);
    manifest_.set_map(map.id());
    for (size_t region = 0; region < regions_.size(); ++region) manifest_.add_seals();
  }

  // In a calm round, no more than the longest period has passed, and nothing has been imported.
  void publish(Duration pause, bool is_calm) {
    now_ms_ += to_ms(pause);
    const pb::OverrideTable before = manifest_.overrides();
    manifest_.set_id(next_id(manifest_.id(), now_ms_, 1));
    if (random_.chance(0.15)) change_override();
    std::vector<std::optional<Stamp>> complete(regions_.size());
    for (const RegionId id : map_.regions()) {
      Region& region = regions_[id];
      const bool is_late = !is_calm && !region.past.empty() && random_.chance(0.3);
      region.past.push_back(is_late ? region.past.back() : seal(id, !is_calm && random_.chance(0.02)));
      region.past.back().committed_ms = now_ms_;
      if (!is_late) complete[id.value] = stamp_from_ms(region.past.back().complete_ms);
    }
    note_lingering(before, manifest_);
    advance_forecasts(map_, manifest_, stamp_from_ms(now_ms_), complete);
    // Only these are sure to be kept.
    const std::vector<store::BlobHash> named = to_stored(manifest_).blobs;
    std::erase_if(blobs_, [&](const auto& blob) { return std::ranges::count(named, blob.first) == 0; });
  }

  WholeSnapshot whole() const {
    const auto snapshot = std::make_shared<Snapshot>(Snapshot{.manifest = manifest_});
    WholeSnapshot whole{{map_}, snapshot, [this](store::BlobHash hash) -> Result<store::Bytes> {
                          if (!blobs_.contains(hash)) return error(Code::kDataLoss, "a blob was not kept");
                          return blobs_.at(hash);
                        }};
    for (const Region& region : regions_) {
      snapshot->freshness.add({instant_at(region.past.back().complete_ms), instant_at(region.past.back().heard_ms)});
      whole.speeds.insert(whole.speeds.end(), region.speeds.values().speeds.begin(),
                          region.speeds.values().speeds.end());
    }
    snapshot->index_places();
    return whole;
  }

  // The newest of the region's snapshots from which those speeds of the slot under way can have been made.
  const Truth* origin_of(const AllSpeeds& speeds, RegionId id) const {
    const std::vector<Truth>& past = regions_[id].past;
    const IdRange<SegmentId> own = map_.region(id).segments;
    const auto explains = [&](const Truth& then) {
      return std::ranges::all_of(std::views::iota(own.first.value, own.last.value), [&](uint32_t number) {
        const SegmentId segment{number};
        const double kmh = past.back().limits.contains(segment.value) ? past.back().limits.at(segment.value)
                           : then.limits.contains(segment.value)      ? map_.segment(segment).free_flow.kmh()
                                                                      : then.measured_kmh[own.index_of(segment)];
        return kmh == (speeds[segment].is_closed() ? kClosed : speeds[segment].kmh());
      });
    };
    const auto found = std::find_if(past.rbegin(), past.rend(), explains);
    return found == past.rend() ? nullptr : &*found;
  }

  static Instant instant_at(int64_t unix_ms) { return Instant{(unix_ms - kFirstMs) * 1ms + 24h}; }
  static Coordinate place_of(RegionId region) { return Coordinate::from_degrees(10 + region.value, 45); }
  const Truth& newest(RegionId region) const { return regions_[region].past.back(); }
  const pb::Manifest& manifest() const { return manifest_; }
  int64_t now_ms() const { return now_ms_; }

 private:
  struct Region {
    std::vector<Truth> past;
    SealedSpeeds speeds;
  };

  store::BlobHash put(std::string blob) {
    const store::BlobHash hash = hash64(blob);
    blobs_[hash] = std::make_shared<const std::string>(std::move(blob));
    return hash;
  }

  // There is one at most, which closes or slows a few roads anywhere.
  void change_override() {
    manifest_.mutable_overrides()->clear_overrides();
    limits_.clear();
    if (random_.chance(0.3)) return;
    const int64_t kmh = random_.chance(0.5) ? kClosed : 3;
    while (limits_.size() < 5) limits_[random_.below(map_.segments().size())] = kmh;
    pb::Override& entry = *manifest_.mutable_overrides()->add_overrides();
    std::vector<SetSpeed> speeds;
    std::set<uint32_t> regions;
    for (const auto& [segment, limit] : limits_) {
      speeds.push_back({SegmentId{segment}, kmh == kClosed ? map::Speed::closed() : map::Speed::from_kmh(kmh)});
      regions.insert(map_.region_of(SegmentId{segment}).value);
    }
    entry.set_version(manifest_.id());
    entry.set_blob(put(encode_override(speeds)));
    entry.mutable_regions()->Assign(regions.begin(), regions.end());
    entry.mutable_about()->set_name("works");
    entry.mutable_about()->set_action(std::string{kmh == kClosed ? kCloseAction : kSpeedAction});
    entry.mutable_about()->set_expires_unix_ms(now_ms_ + to_ms(24h));
  }

  Truth seal(RegionId id, bool imports) {
    Region& region = regions_[id];
    const IdRange<SegmentId> own = map_.region(id).segments;
    Truth truth =
        region.past.empty() ? Truth{.measured_kmh = std::vector<int64_t>(own.size(), 20)} : region.past.back();
    truth.complete_ms = now_ms_ - static_cast<int64_t>(random_.below(900));
    if (region.past.empty() || random_.chance(0.5)) truth.heard_ms = truth.complete_ms - 2000;
    for (int change = 0; change < 20; ++change) truth.measured_kmh[random_.below(own.size())] = 5 + random_.below(25);
    truth.limits = {limits_.lower_bound(own.first.value), limits_.lower_bound(own.last.value)};
    RegionSpeeds speeds{.waits = std::vector<map::Wait>(own.size())};
    for (const SegmentId segment : own) {
      const int64_t kmh = truth.limits.contains(segment.value) ? truth.limits[segment.value]
                                                               : truth.measured_kmh[own.index_of(segment)];
      speeds.speeds.push_back(kmh == kClosed ? map::Speed::closed() : map::Speed::from_kmh(kmh));
    }
    put(region.speeds.move_to(map_, id, std::move(speeds)));

    pb::Seal& seal = *manifest_.mutable_seals(static_cast<int>(id.value));
    region.speeds.name_in(seal);
    seal.set_made_unix_ms(now_ms_);
    seal.set_fixes_stamp_ms(truth.heard_ms);
    const SquareFeed place{Square::at(place_of(id)), 0, false, 100, 30};
    set_places({&place, 1}, seal);
    seal.clear_overrides();
    if (!truth.limits.empty()) seal.add_overrides(manifest_.overrides().overrides(0).blob());
    if (imports) seal.mutable_week()->add_offers(++truth.imports);
    return truth;
  }

  const map::Map& map_;
  Random random_;
  int64_t now_ms_ = kFirstMs;
  pb::Manifest manifest_;
  IdVector<RegionId, Region> regions_;
  Limits limits_;
  std::map<store::BlobHash, store::Bytes> blobs_;
};

class Forecasts : public testing::Test {
 protected:
  Forecasts() { prepare::build_map(test::grid_network(8, 8), {.region_segments = 80}, temp_ / "grid.map"); }

  test::TempDir temp_;
};

TEST_F(Forecasts, ASlotHasRecentTrafficTheNewestOverridesAndAnHonestAge) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  ASSERT_GT(map.regions().size(), 2U);
  int lagged = 0;
  for (uint64_t seed = 0; seed < 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed, 1};
    History history{map, seed};
    const std::filesystem::path folder = temp_ / fmt::format("archive-{}", seed);
    ArchiveWriter archive{folder, [&](const std::string&, const std::filesystem::path& file) {
                            std::filesystem::copy_file(temp_ / "grid.map", file);
                            return Result<>{};
                          }};
    value_or_fail(archive.keep_map(map.id()));
    for (int round = 0; round < 130 && !HasFailure(); ++round) {
      history.publish(1s * (random.chance(0.03) ? 20 + random.below(100) : 1 + random.below(15)), false);
      // A slot that has begun has today's speeds as they are.
      const MetricId metric{.slot = TimeSlot::at(kFirstMs)};
      const WholeSnapshot whole = history.whole();
      const WholeSnapshot slot = value_or_fail(whole.under(metric));
      for (const RegionId region : map.regions()) {
        const Truth* const origin = history.origin_of(slot.speeds, region);
        ASSERT_NE(origin, nullptr) << "round " << round << ", region " << region.value;
        EXPECT_LE(history.now_ms() - origin->committed_ms, 65'000);
        EXPECT_EQ(origin->imports, history.newest(region).imports);
        lagged += origin != &history.newest(region) ? 1 : 0;

        v1::Snapshot citation;
        const Coordinate point = History::place_of(region);
        query::cite(*whole.snapshot, {.regions = {&region, 1}, .points = {&point, 1}, .slot = metric.slot},
                    History::instant_at(history.now_ms()), kDegradedAfter, citation);
        const int64_t age_ms = history.now_ms() - std::min(origin->complete_ms, origin->heard_ms);
        EXPECT_GE(citation.age_ms(), age_ms);
        EXPECT_LE(citation.age_ms(), age_ms + history.now_ms() - history.newest(region).complete_ms);
      }
      if (random.chance(0.15)) continue;
      archive.add(whole);
      EXPECT_EQ(read_archived(folder, whole.snapshot->id(), metric).speeds, slot.speeds) << "round " << round;
    }
  }
  EXPECT_GT(lagged, 1000);
}

TEST_F(Forecasts, InCalmEachIsAnnouncedAndServesForAWholePeriod) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  for (const Duration period : {1s, 5s, 15s}) {
    History history{map, 1};
    const auto key_in = [](const pb::Manifest& manifest, RegionId region) {
      return forecast_basis(manifest, region, kFirstMs + to_ms(1h)).key;
    };
    history.publish(period, true);
    size_t changes = 0;
    while (history.now_ms() < kFirstMs + to_ms(10min)) {
      const pb::Manifest before = history.manifest();
      history.publish(period, true);
      for (const RegionId region : map.regions()) {
        if (key_in(history.manifest(), region) == key_in(before, region)) continue;
        ++changes;
        EXPECT_EQ(key_in(history.manifest(), region), key_in(with_next_forecasts(before).value(), region));
      }
    }
    EXPECT_LE(changes, 14 * map.regions().size());
    EXPECT_GE(changes, 12 * map.regions().size());
  }
}

TEST_F(Forecasts, NoneOutlastsARestartAStepOfTheCalendarOrItsSpeedFiles) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  History history{map, 1};
  for (int round = 0; round < 3; ++round) history.publish(5s, true);
  const auto has_one_after = [&](const auto& change) {
    pb::Manifest manifest = history.manifest();
    change(manifest);
    advance_forecasts(map, manifest, stamp_from_ms(history.now_ms() + 1000),
                      std::vector<std::optional<Stamp>>(map.regions().size()));
    return forecast_of(manifest, RegionId{0}) != nullptr;
  };
  EXPECT_TRUE(has_one_after([](pb::Manifest&) {}));
  EXPECT_FALSE(
      has_one_after([&](pb::Manifest& next) { next.mutable_timeline()->set_resumed_stamp_ms(history.now_ms() + 1); }));
  EXPECT_FALSE(has_one_after([](pb::Manifest& next) { next.mutable_seals(0)->set_calendar_lead_ms(to_ms(1h)); }));
  EXPECT_FALSE(has_one_after([](pb::Manifest& next) { next.mutable_seals(0)->add_speed_files(7); }));
}

// Manifests whose regions all lie in one place.
class Town {
 public:
  explicit Town(const map::Map& map) : map_(map) {
    manifest.set_version(kManifestVersion);
    for (size_t region = 0; region < map.regions().size(); ++region) manifest.add_seals();
  }

  // With no `place`, no region has ever heard of it.
  void publish(Duration pause, std::optional<SquareFeed> place = {}, Duration backlog = 0s) {
    now_ms += to_ms(pause);
    manifest.set_id(manifest.id() + 1);
    for (pb::Seal& seal : *manifest.mutable_seals()) {
      seal.set_made_unix_ms(now_ms);
      seal.set_fixes_stamp_ms(now_ms);
      set_places({place ? &*place : nullptr, place ? 1U : 0U}, seal);
    }
    backlog_ = backlog;
    const std::optional complete = stamp_from_ms(now_ms - to_ms(backlog));
    advance_forecasts(map_, manifest, stamp_from_ms(now_ms), std::vector(map_.regions().size(), complete));
  }

  v1::Snapshot departure_in(RegionId region) const {
    const Instant now = History::instant_at(now_ms);
    Snapshot snapshot{.manifest = manifest};
    for (int index = 0; index < manifest.seals_size(); ++index) snapshot.freshness.add({now - backlog_, now});
    snapshot.index_places();
    v1::Snapshot citation;
    query::cite(snapshot, {.regions = {&region, 1}, .points = {&kPoint, 1}, .slot = TimeSlot::at(now_ms)}, now,
                kDegradedAfter, citation);
    return citation;
  }
  SnapshotId origin_in(RegionId region) const { return forecast_of(manifest, region)->snapshot(); }

  static inline const Coordinate kPoint = Coordinate::from_degrees(10, 45);
  pb::Manifest manifest;
  int64_t now_ms = kFirstMs;

 private:
  const map::Map& map_;
  Duration backlog_{0};
};

// The place is silent for 20 minutes, undated or unheard of, or its regions have a backlog of that long.
enum class Outage { kSilence, kRestart, kNoFeed, kBacklog };

void go_through(Outage outage, uint32_t drivers, int rounds, Town& town) {
  SquareFeed place{Square::at(Town::kPoint), outage == Outage::kSilence ? to_ms(20min) : 0, outage == Outage::kRestart,
                   drivers, 30};
  for (int round = 0; round < rounds; ++round)
    town.publish(5s, outage == Outage::kNoFeed ? std::nullopt : std::optional{place},
                 outage == Outage::kBacklog ? 20min : 0min);
}

TEST_F(Forecasts, ARegionThatLacksAPlacesFeedIsNotDatedByItsNeighbour) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  int beside_newer = 0;
  for (const Outage outage : {Outage::kSilence, Outage::kRestart, Outage::kNoFeed}) {
    Town town{map};
    go_through(outage, 3, 20, town);
    const SnapshotId last_without = town.manifest.id();
    for (int round = 0; round < 13; ++round) {
      town.publish(5s, SquareFeed{Square::at(Town::kPoint), 0, false, 3, 30});
      size_t lacking = 0;
      for (const RegionId region : map.regions()) {
        if (town.origin_in(region) > last_without) continue;
        ASSERT_TRUE(town.departure_in(region).degraded()) << "outage " << static_cast<int>(outage);
        ++lacking;
      }
      beside_newer += lacking > 0 && lacking < map.regions().size() ? 1 : 0;
    }
    for (const RegionId region : map.regions()) EXPECT_EQ(town.departure_in(region).degraded_reason(), "");
  }
  EXPECT_GT(beside_newer, 10);
}

TEST_F(Forecasts, DeparturesRecoverWithinFifteenSecondsOfCallsForNow) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  for (const Outage outage : {Outage::kSilence, Outage::kRestart, Outage::kNoFeed, Outage::kBacklog}) {
    for (int rounds = 20; rounds < 29; ++rounds) {
      Town town{map};
      go_through(outage, 100, rounds, town);
      for (int round = 0; round < 4; ++round) town.publish(5s, SquareFeed{Square::at(Town::kPoint), 0, false, 100, 30});
      for (const RegionId region : map.regions())
        ASSERT_EQ(town.departure_in(region).degraded_reason(), "") << "outage " << static_cast<int>(outage);
    }
  }
}

TEST_F(Forecasts, ADepartureIsAsOldAsTheBatchesThatItsForecastLacks) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  Town town{map};
  for (int round = 0; round < 20; ++round) {
    town.publish(5s, SquareFeed{Square::at(Town::kPoint), 0, false, 100, 30}, 10s);
    const auto lag_ms = (town.manifest.id() - town.origin_in(RegionId{0})) * 5000;
    EXPECT_GE(town.departure_in(RegionId{0}).age_ms(), lag_ms + 10'000);
  }
}

// Late seals bring such an extra snapshot.
TEST_F(Forecasts, OneThatIsAnnouncedServesThoughASnapshotComesSoonAfterTheLongestRest) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  Town town{map};
  // The first region's turn begins then.
  town.publish(30s);
  for (const Duration pause : {14'900ms, 14'900ms, 14'900ms, 14'900ms}) town.publish(pause);
  const SnapshotId announced = town.manifest.forecasts(0).next().snapshot();
  ASSERT_EQ(announced, town.manifest.id());
  town.publish(6s);
  EXPECT_EQ(town.origin_in(RegionId{0}), announced);
}

TEST_F(Forecasts, OnlyALoanThatFollowsAnImportEndsOne) {
  const map::Map map = map::Map::open(temp_ / "grid.map");
  Town town{map};
  const auto ends_with_loan = [&](uint64_t loan) {
    town.manifest.mutable_seals(0)->mutable_week()->set_loan(loan);
    town.publish(1s);
    return town.origin_in(RegionId{0}) == town.manifest.id();
  };
  town.manifest.add_week_offers();
  town.publish(1s);
  town.manifest.clear_week_offers();
  town.publish(2min);
  EXPECT_TRUE(ends_with_loan(1));
  EXPECT_TRUE(ends_with_loan(2));
  town.publish(30min);
  EXPECT_FALSE(ends_with_loan(3));
}

// A region with no traffic has the same blob on a map that changes only speed limits.
TEST_F(Forecasts, TheSpeedsThatANodeKeepsAreOfTheirOwnMap) {
  const map::Map map = test::make_map(test::grid_network(3, 3));
  const std::vector free_flow(map.segments().size(), map::Speed::from_kmh(36));
  const auto costs = customize(std::make_shared<const overlay::RegionLayout>(map, RegionId{0}), std::span{free_flow});
  const auto top = customize(std::make_shared<const overlay::TopLayout>(map),
                             overlay::Borders(1, std::make_shared<const overlay::BorderCosts>(border_costs(*costs))));
  query::Shelf shelf;
  const auto stage = [&](SnapshotId id, const std::string& map_id, store::BlobHash live) {
    const auto snapshot = std::make_shared<Snapshot>();
    snapshot->manifest.set_id(id);
    snapshot->manifest.add_seals()->set_speeds(live);
    snapshot->manifest.add_forecasts()->mutable_current()->mutable_seal()->set_speeds(1);
    query::Staged staged{.snapshot = snapshot, .map_key = key_of_map(map_id)};
    staged.costs.top = top;
    staged.costs.regions.add(costs);
    staged.speeds.add(std::make_shared<const RegionSpeeds>());
    shelf.put(std::make_shared<const query::Staged>(std::move(staged)));
    return shelf.newest();
  };
  stage(1, "0123456789abcdef", 1);
  const query::StagedPtr switched = stage(2, "fedcba9876543210", 1);
  const query::StagedPtr with_traffic = stage(3, "fedcba9876543210", 2);

  net::LoopThread thread{"feed"};
  Feed feed{thread.loop(), {}};
  feed.cancel();
  query::MetricBlobs blobs{shelf, feed};
  blobs.follow_shelf();
  const auto today = [&] { return blobs.today(*with_traffic, RegionId{0}, {.slot = TimeSlot{0}}).value_or(nullptr); };
  for (int tries = 0; !today() && tries < 6000; ++tries) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(today(), switched->speeds[RegionId{0}]);
  thread.stop();
}

}  // namespace
}  // namespace kestrel::snapshot
