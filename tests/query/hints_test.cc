// Hints that replies have given, and hints that are made up, on random maps under random closures.
#include "map/placing/hints.h"

#include "base/random.h"
#include "closures/open_places.h"
#include "query/closures.h"
#include "query/troubled_town.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

constexpr int kPoints = 40;
constexpr size_t kSealedFlag = 32;
constexpr std::string_view kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

class RandomHints : public testing::TestWithParam<uint64_t> {
 protected:
  Closures closing(double share) {
    std::vector<SegmentId> closed;
    std::vector<map::TurnKey> ruled_out;
    const uint64_t seed = random();
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.original_of(id).value}.chance(share)) closed.push_back(id);
      for (const map::Turn& turn : map.turns(id)) {
        if (random.chance(share / 4)) ruled_out.push_back({turn.to, id});
      }
    }
    return {map, closed, ruled_out};
  }
  // Half are near a junction.
  v1::Point random_point() {
    const auto offset = static_cast<uint16_t>(random.below(random.chance(0.5) ? 65536 : 1000));
    v1::Point point = point_on(map, {SegmentId{random.below(map.segments().size())}, offset}, random.chance(0.5));
    point.set_lon(point.lon() + random.uniform(-5e-5, 5e-5));
    point.set_lat(point.lat() + random.uniform(-5e-5, 5e-5));
    point.set_curb(random.chance(0.1));
    return point;
  }
  // Its sources are its targets too.
  v1::MatrixRequest random_table() {
    v1::MatrixRequest request;
    for (int i = 0; i < kPoints; ++i) *request.add_sources() = *request.add_targets() = random_point();
    return request;
  }
  // A true hint with some digits changed, or with a part of another, and then with the right checksum.
  v1::Point with_made_up_hint(v1::Point point, const v1::MatrixResponse& models) {
    const auto model = [&] {
      const auto& side = random.chance(0.5) ? models.source_positions() : models.target_positions();
      const std::string& hint = side[static_cast<int>(random.below(kPoints))].hint();
      std::string fields = hint.substr(0, hint.size() - map::kChecksumDigits - map::kSealDigits);
      fields[0] = kDigits[kDigits.find(fields[0]) & ~kSealedFlag];
      return fields;
    };
    std::string fields = model();
    const auto last_position = [](const std::string& of) { return of.substr(of.size() - 8); };
    for (uint64_t changes = random.below(4); changes > 0; --changes) {
      const size_t at = random.below(fields.size());
      const char digit = random.chance(0.9) ? kDigits[random.below(64)] : static_cast<char>(random.below(256));
      const uint64_t kind = random.below(6);
      if (kind == 0) fields[at] = digit;
      if (kind == 1) fields.resize(at + 1);
      if (kind == 2) fields += last_position(model());
      if (kind == 3) fields.replace(at, 6, 6, digit);
      if (kind == 4) fields[0] = kDigits[kDigits.find(fields[0]) % 64 | 12];
      if (kind == 5) {
        fields.insert(1, std::string(12, digit) + last_position(model()));
        fields[0] = kDigits[kDigits.find(fields[0]) % 64 | 1];
      }
    }
    // Half are in the form that has a seal, which is then a guess.
    const bool is_sealed = random.chance(0.5);
    if (is_sealed) fields[0] = kDigits[kDigits.find(fields[0]) % 64 | kSealedFlag];
    point.set_hint(map::with_checksum(map, client::pin_of(point), fields) +
                   std::string(is_sealed ? map::kSealDigits : 0, kDigits[random.below(64)]));
    return point;
  }

  Random random{GetParam()};
  const map::Map map = test::random_map(GetParam(), 150);
};

INSTANTIATE_TEST_SUITE_P(, RandomHints, testing::Range(uint64_t{1}, uint64_t{13}));

TEST_P(RandomHints, ChangeNoReplyWhateverTheRoleAndTheClosuresThatTheyWereMadeUnder) {
  std::array snapshots{closing(0), closing(0.03), closing(0.2)};
  for (int round = 0; round < 36; ++round) {
    Closures &before = snapshots[round % 3], &now = snapshots[round / 3 % 3];
    v1::MatrixRequest plain = random_table();
    plain.set_with_positions(true);
    const v1::MatrixResponse first = value_or_fail(before.solve<MatrixJob>(plain));
    v1::MatrixRequest hinted = plain;
    for (int i = 0; i < kPoints; ++i) {
      const bool swaps = random.chance(0.3);
      ASSERT_NE(first.source_positions(i).hint(), "");
      hinted.mutable_sources(i)->set_hint((swaps ? first.target_positions(i) : first.source_positions(i)).hint());
      hinted.mutable_targets(i)->set_hint((swaps ? first.source_positions(i) : first.target_positions(i)).hint());
    }
    ASSERT_EQ(now.solve<MatrixJob>(hinted)->SerializeAsString(), now.solve<MatrixJob>(plain)->SerializeAsString());

    v1::RouteRequest route;
    route.set_with_positions(true);
    route.mutable_points()->Add(plain.sources().begin(), plain.sources().begin() + 3);
    const Result<v1::RouteResponse> earlier = before.solve<RouteJob>(route), unhinted = now.solve<RouteJob>(route);
    if (!earlier || !unhinted) continue;
    for (int i = 0; i < route.points_size(); ++i) route.mutable_points(i)->set_hint(earlier->hints(i));
    ASSERT_EQ(value_or_fail(now.solve<RouteJob>(route)).DebugString(), unhinted->DebugString());
  }
}

// In town 187, one car starts at none of the positions of an end at its point.
TEST(StartHints, ChangeNoEndWhateverTheClosuresThatTheyWereMadeUnder) {
  std::array<int, 2> beside_copies{};
  for (uint64_t seed = 170; seed < 200; ++seed) {
    TroubledTown town{seed};
    std::array snapshots{town.at(TroubledTown::kMondayMs), town.at(TroubledTown::kTuesdayMs)};
    for (int round = 0; round < 100; ++round) {
      Closures &before = snapshots[round % 2], &now = snapshots[round / 2 % 2];
      v1::MatrixRequest plain;
      plain.set_with_positions(true);
      for (int i = 0; i < 10; ++i) *plain.add_sources() = *plain.add_targets() = town.any_address();
      const v1::MatrixResponse first = value_or_fail(before.solve<MatrixJob>(plain));
      v1::MatrixRequest hinted = plain;
      const Placer placer{now.costs(), map::kSnapRule};
      for (int i = 0; i < plain.targets_size(); ++i) {
        v1::Point& end = *hinted.mutable_targets(i);
        end.set_hint(map::vouched_with_start(first.target_positions(i).hint(), first.source_positions(i).hint()));
        if (closures::is_beside_copies(town.map, placer.pin_of(end, Role::kEnd),
                                       placer.snap(end, Role::kEnd, Profile::kCar)))
          ++beside_copies[int{placer.is_placed_by_hint(end, Role::kEnd, Profile::kCar)}];
      }
      ASSERT_EQ(now.solve<MatrixJob>(hinted)->SerializeAsString(), now.solve<MatrixJob>(plain)->SerializeAsString())
          << "town " << seed << ", round " << round;
    }
  }
  EXPECT_GT(std::ranges::min(beside_copies), 100);
}

TEST_P(RandomHints, ThatAreMadeUpLeadIntoNoClosedRoadAndHideNoDistance) {
  const v1::MatrixResponse models = closing(0).matrix(random_table());
  Closures closures = closing(0.1);
  if (GetParam() % 2 == 0) closures.add_labels();
  int moved_by_hints = 0;
  for (int round = 0; round < 3000; ++round) {
    v1::RouteRequest route;
    route.set_with_positions(round % 4 != 0);
    route.set_continue_straight(random.chance(0.3));
    for (uint64_t count = 2 + random.below(2); count > 0; --count) {
      *route.add_points() = with_made_up_hint(random.chance(0.9) ? random_point() : v1::Point{}, models);
    }
    v1::MatrixRequest table;
    *table.mutable_sources() = *table.mutable_targets() = route.points();
    if (round % 2 == 0) table.mutable_targets()->DeleteSubrange(1, table.targets_size() - 1);
    table.set_with_positions(true);
    table.set_with_distances(random.chance(0.5));
    ASSERT_TRUE(closures.solve<MatrixJob>(table));

    const Result<v1::RouteResponse> reply = closures.solve<RouteJob>(route);
    if (!reply || !route.with_positions()) continue;
    const auto is_closed = [&](SegmentId id) { return closures.conditions().speeds[id].is_closed(); };
    ASSERT_TRUE(std::ranges::is_partitioned(closures::all_on_map(map, reply->segments()), is_closed)) << round;
    const Coordinate start = map::pose_at(map, client::position_of(reply->legs(0).start())).place;
    const auto is_first = [](const auto& listed) { return listed.index() == 0; };
    if (std::none_of(reply->off_road().begin(), reply->off_road().end(), is_first) &&
        std::none_of(reply->moved().begin(), reply->moved().end(), is_first)) {
      ASSERT_LT(distance_m(start, client::place_of(route.points(0))), 100) << round;
    }
    v1::RouteRequest bare = route;
    bare.mutable_points(0)->clear_hint();
    const Result<v1::RouteResponse> bare_reply = closures.solve<RouteJob>(bare);
    if (bare_reply && bare_reply->legs(0).start().SerializeAsString() != reply->legs(0).start().SerializeAsString()) {
      ++moved_by_hints;
    }

    v1::NavigateRequest navigate;
    *navigate.mutable_position() = route.points(0);
    *navigate.mutable_destination() = route.points(1);
    navigate.mutable_segments()->Add(reply->segments().begin(),
                                     reply->segments().begin() + reply->legs(0).segment_count());
    navigate.set_map(map.id());
    const Result<v1::NavigateResponse> advice = closures.navigate(navigate);
    ASSERT_TRUE(advice || advice.error().code == Code::kNotFound) << advice.error().message;
  }
  EXPECT_GT(moved_by_hints, 10);
}

class OneHint : public testing::Test {
 protected:
  map::HintGives taken_by(map::Pin other, std::string_view text, const map::Map& on) {
    map::Snap snap;
    return map::take_hint(on, text, taken = other, snap);
  }
  map::HintGives taken_by(const map::Pin& other) { return taken_by(other, hint, town.map()); }
  map::Pin changed(const auto& change) const {
    map::Pin other = pin;
    change(other);
    return other;
  }

  const test::Town town{R"(
    A-B-C-D
    | | | |
    E-F-G-H)"};
  const map::MapBarriers none;
  const map::Pin pin{.place = town.place('B'), .heading = 90, .starts_under = &none};
  std::string hint = map::hint_for(town.map(), pin, pin, map::snap(town.map(), pin));
  map::Pin taken;
};

TEST_F(OneHint, FitsOnlyItsOwnPointRuleAndMap) {
  EXPECT_EQ(taken_by(pin), map::HintGives::kPinAndSnap);
  for (const map::Pin& other :
       {changed([](map::Pin& one) { ++one.place.x; }), changed([](map::Pin& one) { ++one.place.y; }),
        changed([](map::Pin& one) { one.heading = 91; }), changed([](map::Pin& one) { one.heading.reset(); }),
        changed([](map::Pin& one) { one.radius_m = 5; }), changed([](map::Pin& one) { one.curb = true; }),
        changed([](map::Pin& one) { one.trail = 1; }),
        changed([](map::Pin& one) { one.rule = &map::kThirdSnapRule; })}) {
    EXPECT_EQ(taken_by(other), map::HintGives::kNothing);
  }
  EXPECT_EQ(taken_by(pin, hint, test::Town{"A-B-C-D-E-F-G-H-I-J-K-L"}.map()), map::HintGives::kNothing);
}

TEST_F(OneHint, PutsItsPointOnAFarRoadOnlyIfThisProcessVouchesForIt) {
  map::Snap far = map::snap(town.map(), changed([&](map::Pin& one) { one.place = town.place('H'); }));
  for (const Coordinate claimed : {far.place, pin.place}) {
    far.place = claimed;
    hint = map::hint_for(town.map(), pin, pin, far);
    EXPECT_EQ(taken_by(pin), map::HintGives::kPin);
    EXPECT_EQ(taken_by(pin, map::vouched_for(hint), town.map()), map::HintGives::kPinAndSnap);
  }
}

uint64_t own_seal(std::string_view bytes) { return hash64(bytes, 1); }
uint64_t other_seal(std::string_view bytes) { return hash64(bytes, 2); }

// The far road shows whether the map was read.
TEST_F(OneHint, IsTrustedOnlyWithTheRightSealAndIsOtherwiseHeldAgainstTheMap) {
  const auto gives = [&](map::Pin other, std::string_view text, const map::Map& on) {
    map::Snap snap;
    return map::take_hint(on, text, other, snap, own_seal);
  };
  map::Snap far = map::snap(town.map(), changed([&](map::Pin& one) { one.place = town.place('H'); }));
  const std::string sealed = map::hint_for(town.map(), pin, pin, far, own_seal);
  EXPECT_EQ(gives(pin, sealed, town.map()), map::HintGives::kPinAndSnap);
  EXPECT_EQ(gives(pin, map::hint_for(town.map(), pin, pin, far, other_seal), town.map()), map::HintGives::kPin);
  EXPECT_EQ(gives(pin, map::hint_for(town.map(), pin, pin, map::snap(town.map(), pin), other_seal), town.map()),
            map::HintGives::kPinAndSnap);
  for (size_t at = 0; at < sealed.size(); ++at) {
    std::string damaged = sealed;
    damaged[at] = damaged[at] == 'B' ? 'C' : 'B';
    EXPECT_NE(gives(pin, damaged, town.map()), map::HintGives::kPinAndSnap) << at;
  }
  for (const map::Pin& other :
       {changed([](map::Pin& one) { ++one.place.x; }), changed([](map::Pin& one) { ++one.place.y; }),
        changed([](map::Pin& one) { one.heading = 91; }), changed([](map::Pin& one) { one.radius_m = 5; }),
        changed([](map::Pin& one) { one.curb = true; }),
        changed([](map::Pin& one) { one.rule = &map::kFifthSnapRule; })}) {
    EXPECT_EQ(gives(other, sealed, town.map()), map::HintGives::kNothing);
  }
  EXPECT_EQ(gives(pin, sealed, test::Town{"A-B-C-D-E-F-G-H-I-J-K-L"}.map()), map::HintGives::kNothing);
}

TEST_F(OneHint, HasNoSealUnderTheRuleOfTheLastRelease) {
  const map::Pin old = changed([](map::Pin& one) { one.rule = &map::kFifthSnapRule; });
  const map::Snap snap = map::snap(town.map(), old);
  EXPECT_EQ(map::hint_for(town.map(), old, old, snap, own_seal), map::hint_for(town.map(), old, old, snap));
}

TEST_F(OneHint, OfAFollowedDriverIsShortAndGivesExactlyItsSnap) {
  Random random{1};
  for (int trial = 0; trial < 1000; ++trial) {
    map::Pin followed = pin;
    followed.heading = map::kHeadingStep * static_cast<float>(random.below(2880));
    followed.road = town.position(random.chance(0.5) ? "BF" : "AB", random.uniform());
    followed.trail = 1 + random.below(map::kShortTrailMask);
    const map::Snap snap = map::snap(town.map(), followed);
    hint = map::hint_for(town.map(), pin, followed, snap, own_seal);
    ASSERT_EQ(hint.size(), 36);
    for (const map::Seal seal : {own_seal, other_seal}) {
      map::Snap given;
      ASSERT_EQ(map::take_hint(town.map(), hint, taken = pin, given, seal), map::HintGives::kPinAndSnap);
      ASSERT_EQ(std::tie(taken.road, taken.heading, taken.trail),
                std::tie(followed.road, followed.heading, followed.trail));
      ASSERT_EQ(std::tie(given.place, given.distance_m), std::tie(snap.place, snap.distance_m));
      ASSERT_TRUE(std::ranges::equal(given.positions(), snap.positions()));
    }
  }
}

TEST_F(OneHint, IsIgnoredIfAnyOfItIsChangedOrCutOff) {
  for (size_t at = 0; at < hint.size(); ++at) {
    std::string damaged = hint;
    damaged[at] ^= 1;
    EXPECT_EQ(taken_by(pin, damaged, town.map()), map::HintGives::kNothing);
    EXPECT_EQ(taken_by(pin, hint.substr(0, at), town.map()), map::HintGives::kNothing);
  }
}

TEST_F(OneHint, SparesTheSearchUnlessAClosureTouchesItsJunction) {
  for (const auto& [name, gives] : {std::pair{"BC", map::HintGives::kPin}, {"DH", map::HintGives::kPinAndSnap}}) {
    const Closures closures{town.map(), {town.segment(name)}};
    EXPECT_EQ(taken_by(changed([&](map::Pin& one) { one.starts_under = &closures.costs().barriers; })), gives);
  }
}

TEST_F(OneHint, StandsForTheTrailThatMadeIt) {
  const map::Pin followed{pin.place, 180, pin.radius_m, false, pin.rule, &none, town.position("BF", 0.2), 7};
  hint = map::hint_for(town.map(), pin, followed, map::snap(town.map(), followed));
  for (const uint32_t trail : {0, 7}) {
    EXPECT_EQ(taken_by(changed([&](map::Pin& one) { one.trail = trail; })), map::HintGives::kPinAndSnap);
    EXPECT_EQ(taken.road, followed.road);
    EXPECT_EQ(taken.heading, followed.heading);
  }
  EXPECT_EQ(taken_by(changed([](map::Pin& one) { one.trail = 8; })), map::HintGives::kNothing);
}

}  // namespace
}  // namespace kestrel::query
