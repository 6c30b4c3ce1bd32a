// The table of overrides through stage, switch and roll-back, on a real store.
#include "ingest/overrides/override_fitter.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "identity/extracts.h"
#include "ingest/overrides/override_change.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/overrides.h"
#include "store/local_store.h"
#include "support/temp_dir.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;
using testing::ElementsAre;
using testing::IsEmpty;

// The OSM nodes are A = 65, B = 66 and so on.
import::DrawnOsm town() { return import::DrawnOsm{{"A B C", "D E F"}}; }

class OverrideFitterTest : public testing::Test {
 protected:
  OverrideFitterTest() {
    maps_.add(after_);
    manifest_.set_map(before_.id());
    manifest_.add_seals();
  }

  pb::Order closure(const std::string& name, std::array<char, 2> nodes) const {
    v1::SetOverrideRequest request;
    request.set_name(name);
    request.set_duration_s(60);
    request.set_close(true);
    request.mutable_roads()->add_paths()->mutable_nodes()->Add(nodes.begin(), nodes.end());
    return value_or_fail(plan_override(before_, request, 0)).change;
  }

  void append(const pb::Order& change) {
    const std::string bytes = change.SerializeAsString();
    value_or_fail(store_.append(0, {{snapshot::orders_region(manifest_), bytes}}));
  }

  Result<> publish() {
    value_or_fail(store_.run(snapshot::read_override_changes(store_.scope(), store_.client(), manifest_)));
    return store_.run(fitter_.fit(manifest_));
  }
  void stage() { manifest_.mutable_maps()->mutable_order()->mutable_staged()->set_map(after_.id()); }
  Result<> switch_to(const map::Map& map) {
    manifest_ = snapshot::switched_to(manifest_, map.id(), 1);
    return store_.run(fitter_.fit(manifest_));
  }

  std::set<std::string> closed() {
    const map::Map map = value_or_fail(maps_.find(manifest_.map()));
    std::set<std::string> names;
    for (const uint64_t blob : snapshot::overrides_for(manifest_.overrides(), RegionId{0})) {
      const auto speeds = store_.run(store_.client().get_blob(blob)).and_then(snapshot::decode_override);
      for (const snapshot::SetSpeed& set : speeds.value()) names.insert(test::name_of(map, set.segment));
    }
    return names;
  }

  std::vector<std::string> missing() const {
    std::vector<std::string> lines;
    const v1::ListOverridesResponse list = snapshot::list_overrides({.manifest = manifest_});
    for (const v1::Override& listed : list.overrides()) {
      for (const v1::MissingRoads& roads : listed.missing()) {
        lines.push_back(fmt::format("{}: {} map lacks way {}", listed.name(), roads.staged() ? "staged" : "served",
                                    fmt::join(roads.ways(), ",")));
      }
    }
    return lines;
  }

  const map::Map before_ = test::map_of(town().way("ABC").way("CF").way("DE"));
  const map::Map after_ = test::map_of(town().way("CBA").way("CF").way("BE"));
  map::Library maps_{before_};
  pb::Manifest manifest_;
  test::TempDir folder_;
  store::LocalStore store_{folder_ / "store", 1};
  std::unique_ptr<Workers> workers_ = make_worker_threads(1);
  OverrideFitter fitter_{store_.scope().loop(), store_.client(), maps_, *workers_};
};

TEST_F(OverrideFitterTest, ReportsWhatAStagedMapLacksAndHasItBackAfterARollBack) {
  append(closure("kept", {'A', 'B'}));
  stage();
  append(closure("gone", {'D', 'E'}));
  ASSERT_TRUE(publish());
  EXPECT_THAT(closed(), ElementsAre("ABC", "DE"));
  EXPECT_THAT(missing(), ElementsAre("gone: staged map lacks way 3"));
  EXPECT_TRUE(snapshot::are_all_fitted(manifest_.overrides(), after_.id()));

  ASSERT_TRUE(switch_to(after_));
  EXPECT_THAT(closed(), ElementsAre("AB", "BC"));
  EXPECT_THAT(missing(), ElementsAre("gone: served map lacks way 3"));

  ASSERT_TRUE(switch_to(before_));
  EXPECT_THAT(closed(), ElementsAre("ABC", "DE"));
}

TEST_F(OverrideFitterTest, AChangeThatComesAfterItsMapHasGoneStillHolds) {
  ASSERT_TRUE(switch_to(after_));
  manifest_.mutable_maps()->clear_previous();
  append(closure("late", {'C', 'B'}));
  ASSERT_TRUE(publish());
  EXPECT_THAT(closed(), ElementsAre("BA", "CB"));
}

TEST_F(OverrideFitterTest, ASpeedFileOfTheLastReleaseIsFittedAgainAtLevelTwo) {
  v1::SetOverrideRequest request;
  request.set_name("file");
  request.set_duration_s(60);
  request.set_speed_file("68,69,10\n");
  pb::Order change = value_or_fail(plan_override(before_, request, 0)).change;
  const uint64_t new_blob = change.override().blob();
  std::vector<snapshot::SetSpeed> speeds = value_or_fail(snapshot::decode_override(change.speeds()));
  for (snapshot::SetSpeed& set : speeds) set.is_lent = true;
  change.set_speeds(snapshot::encode_override(speeds));
  const uint64_t old_blob = hash64(change.speeds());
  pb::OverrideFit& fit = *change.mutable_override()->mutable_fits(0);
  fit.clear_lists_each_profile();
  fit.set_blob(old_blob);
  snapshot::use_fit(*change.mutable_override(), before_.id());
  append(change);
  const auto blobs_at = [&](FeatureLevel level) {
    manifest_.set_version(snapshot::manifest_version(level));
    value_or_fail(publish());
    return snapshot::overrides_for(manifest_.overrides(), RegionId{0});
  };
  EXPECT_THAT(blobs_at(1), ElementsAre(old_blob));
  EXPECT_THAT(blobs_at(2), ElementsAre(new_blob));
  EXPECT_THAT(closed(), ElementsAre("DE"));
  EXPECT_EQ(manifest_.overrides().overrides(0).fits_size(), 1);
}

TEST_F(OverrideFitterTest, AMissingMapFileHoldsUpOnlyTheSwitch) {
  maps_.remove(after_.id());
  append(closure("kept", {'A', 'B'}));
  stage();
  ASSERT_TRUE(publish());
  EXPECT_THAT(closed(), ElementsAre("ABC"));
  EXPECT_THAT(missing(), IsEmpty());
  EXPECT_FALSE(snapshot::are_all_fitted(manifest_.overrides(), after_.id()));
  EXPECT_FALSE(switch_to(after_));
}

TEST_F(OverrideFitterTest, TheStoredManifestKeepsEveryBlobThatASwitchNeeds) {
  append(closure("kept", {'A', 'B'}));
  stage();
  ASSERT_TRUE(publish());
  const pb::Override& entry = manifest_.overrides().overrides(0);
  EXPECT_THAT(snapshot::to_stored(manifest_).blobs, testing::Contains(entry.blob()));
  EXPECT_THAT(snapshot::to_stored(manifest_).recent_blobs,
              testing::IsSupersetOf({entry.roads(0), snapshot::find_fit(entry, after_.id())->blob()}));
}

TEST_F(OverrideFitterTest, LostRoadsAndFitsAreMadeAgainFromTheServedSegments) {
  append(closure("kept", {'A', 'B'}));
  stage();
  ASSERT_TRUE(publish());
  pb::Override& entry = *manifest_.mutable_overrides()->mutable_overrides(0);
  entry.set_roads(0, 404);
  entry.mutable_fits(1)->set_blob(404);
  const auto forget_lost = [](store::StoreClient& store, pb::OverrideTable& table) -> net::Task<bool> {
    co_await snapshot::drop_lost_overrides(store, table);
    co_return true;
  };
  store_.run(forget_lost(store_.client(), *manifest_.mutable_overrides()));
  ASSERT_TRUE(switch_to(after_));
  EXPECT_THAT(closed(), ElementsAre("AB", "BC"));
}

}  // namespace
}  // namespace kestrel::ingest
