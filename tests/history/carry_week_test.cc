// What a region of the next map makes of the weeks that it inherits.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "history/usual.h"
#include "ingest/history/week_keeper.h"
#include "support/town.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;
using ingest::WeekKeeper;
using test::Town;

constexpr RegionId kRegion{0};
constexpr Slot kSlotsInWeek = Slot{7} * kSlotsInDay;

class CarriedWeek : public testing::Test {
 protected:
  CarriedWeek() { maps_.add(shorter_.map()); }

  // At every hour AB takes twice as long as at free flow, and BC six times.
  pb::Week learned() {
    Week week;
    for (Slot slot = 0; slot < kSlotsInWeek; ++slot) {
      week.learn(whole_.map(), kRegion,
                 {{slot}, {{whole_.segment("AB").value, {2}, 2}, {whole_.segment("BC").value, {6}, 2}}});
    }
    pb::Week stored;
    snapshot::save_week(week, stored, store_);
    return stored;
  }

  static pb::SealRequest inheriting(const Town& from, const pb::Week& week, const pb::Week& former = {}) {
    pb::SealRequest request;
    request.mutable_inheritance()->set_map(from.map().id());
    *request.mutable_inheritance()->add_sources()->mutable_week() = week;
    *request.mutable_former_week() = former;
    return request;
  }

  WeekKeeper::Update seal(const Town& town, const pb::SealRequest& request) {
    WeekKeeper keeper{town.map(), kRegion, {}, &maps_};
    for (const store::BlobHash hash : keeper.wanted(request)) {
      if (store_.contains(hash)) keeper.supply(hash, *store_[hash]);
    }
    WeekKeeper::Update update = keeper.update(request, {}, 0);
    for (const std::string& blob : update.new_blobs) store_[hash64(blob)] = std::make_shared<const std::string>(blob);
    return update;
  }

  float usual_pace(const Town& town, const pb::Week& stored, std::string_view name) const {
    const Week week = value_or_fail(snapshot::load_week(town.map(), kRegion, stored, snapshot::source_of(store_)));
    return UsualTraffic{town.map(), kRegion, week}.at(town.map(), week, kSlotsInWeek)[town.segment(name).value].pace;
  }

  Town whole_{"A-B-C", {.column_m = 100}};
  Town shorter_{"A-B", {.column_m = 100}};
  map::Library maps_{whole_.map()};
  snapshot::Blobs store_;
};

TEST_F(CarriedWeek, ARoadKeepsItsPaceWhenASlowerNeighbourIsGone) {
  ASSERT_NEAR(usual_pace(whole_, learned(), "AB"), 2, 0.1);
  EXPECT_NEAR(usual_pace(shorter_, seal(shorter_, inheriting(whole_, learned())).week, "AB"), 2, 0.1);
}

TEST_F(CarriedWeek, ARollBackBringsBackTheRoadsThatTheOtherMapLacked) {
  const pb::Week there = seal(shorter_, inheriting(whole_, learned())).week;
  const pb::Week back = seal(whole_, inheriting(shorter_, there, learned())).week;
  EXPECT_NEAR(usual_pace(whole_, back, "AB"), 2, 0.1);
  EXPECT_NEAR(usual_pace(whole_, back, "BC"), 6, 0.3);
}

TEST_F(CarriedWeek, ItIsReadAgainstNoOtherMapOrRegion) {
  const pb::Week week = seal(shorter_, inheriting(whole_, learned())).week;
  EXPECT_FALSE(snapshot::load_week_index(whole_.map(), week, snapshot::source_of(store_)));
  EXPECT_FALSE(snapshot::load_week(shorter_.map(), RegionId{5}, week, snapshot::source_of(store_)));
}

TEST_F(CarriedWeek, OnlyAForcedSwitchLeavesAnUnreadableOneBehind) {
  pb::Week week = learned();
  week.set_roads(0, week.index());
  pb::SealRequest request = inheriting(whole_, week);
  EXPECT_NE(seal(shorter_, request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
  EXPECT_THAT(seal(shorter_, request).problem, testing::HasSubstr("--force"));
  request.set_may_leave_weeks(true);
  EXPECT_EQ(seal(shorter_, request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
}

TEST_F(CarriedWeek, EvenAForcedSwitchWaitsForOneThatIsLate) {
  const pb::Week week = learned();
  store_.erase(week.roads(0));
  pb::SealRequest request = inheriting(whole_, week);
  request.set_may_leave_weeks(true);
  EXPECT_NE(seal(shorter_, request).weeks_inherited, snapshot::mark_of_weeks_to_inherit(request));
}

}  // namespace
}  // namespace kestrel::history
