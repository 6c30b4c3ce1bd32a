// The last fixes of one town wait while the calendar is set back, and another town's feed goes on.
#include <gtest/gtest.h>

#include "ingest/owner/owner_clock.h"
#include "ingest/owner/tracker.h"
#include "support/town.h"

namespace kestrel::ingest {
namespace {

constexpr int64_t kWaitsFromS = 180;
constexpr int64_t kSilentFromS = 190;
constexpr int64_t kStepAtS = 210;
constexpr int64_t kEndS = 240;

// By how many seconds the silent town's age is too low in the end.
double lacking_age_s(int64_t step_ms, bool changes_owner) {
  const test::Town town{"A----B---------------------C----D", {.column_m = 1000}};
  const auto unix_ms = [&](int64_t second) {
    return 1'800'000'000'000 + second * 1000 - (second >= kStepAtS ? step_ms : 0);
  };
  const auto moment = [&](int64_t second) {
    return Moment{stamp_from_ms(unix_ms(0) + second * 1000), unix_ms(second)};
  };
  std::optional<Tracker> tracker{std::in_place, town.map(), RegionId{0}, 1, snapshot::pb::Seal{}};
  snapshot::pb::Seal seal;
  std::deque<std::string> parts;
  store::RegionRead read;
  for (int64_t second = 1; second <= kEndS; ++second) {
    std::string& part = parts.emplace_back();
    for (const char mark : std::string_view{second <= kSilentFromS ? "AC" : "C"}) {
      for (int64_t car = second % 4; car < 400; car += 4) {
        const auto east_m = static_cast<double>((second * 10 + car * 37) % 900);
        const traffic::Fix fix{static_cast<uint64_t>(mark) * 1000 + car, unix_ms(second),
                               Plane{town.place(mark)}.to_coordinate({east_m, 0})};
        traffic::pack_fix(fix, moment(second), part);
      }
    }
    read.items.push_back({{store::MemberId{1}, {1, static_cast<uint64_t>(second)}}, part});
    read.coverage.extend(read.items.back().receipt);
    read.horizon = {read.coverage, Instant{}};
    if (second > kWaitsFromS && second < kStepAtS) continue;
    if (second == kStepAtS && changes_owner) tracker.emplace(town.map(), RegionId{0}, 1, seal);
    tracker->take({&read, 1}, moment(second));
    read.items.clear();
    if (second % 5 == 0) seal = tracker->draft(moment(second)).seal;
  }
  snapshot::pb::Manifest manifest;
  *manifest.add_seals() = seal;
  const std::vector<std::optional<Instant>> fixes_as_of{Instant{} -
                                                        (moment(kEndS).stamp - stamp_from_ms(seal.fixes_stamp_ms()))};
  const auto oldest = snapshot::PlaceIndex{manifest, fixes_as_of}.oldest_of(std::array{town.place('A')});
  EXPECT_FALSE(oldest.unknown);
  return kEndS - kSilentFromS - to_seconds(Instant{} - oldest.as_of);
}

TEST(StepBack, MakesNoSilentTownYoungerUnderANewOwner) {
  for (const int64_t step_ms : {0, 3'000, 8'000, 20'000})
    EXPECT_NEAR(lacking_age_s(step_ms, true), -1.5, 1.5) << step_ms;
}

TEST(StepBack, MakesNoSilentTownYoungerUnderAnOwnerThatWasBehind) {
  for (const int64_t step_ms : {0, 3'000, 8'000, 20'000})
    EXPECT_NEAR(lacking_age_s(step_ms, false), -1.5, 1.5) << step_ms;
}

snapshot::pb::SealRequest request_at(int64_t stamp_ms, int64_t lead_ms, int64_t resumed_ms = 1) {
  snapshot::pb::SealRequest request;
  request.set_stamp_ms(stamp_ms);
  request.set_unix_ms(stamp_ms + lead_ms);
  request.mutable_timeline()->set_resumed_stamp_ms(resumed_ms);
  return request;
}

TEST(OwnerClock, TakesAStepOfTheCalendarAtOnceAndARequestThatWasHeldUpForNone) {
  OwnerClock clock{request_at(10'000, 0), Instant{}};
  ASSERT_TRUE(clock.hear(request_at(15'000, -8'000), Instant{} + 5s));
  EXPECT_EQ(clock.at(Instant{} + 6s), Moment(stamp_from_ms(16'000), 8'000, tag_of_run(stamp_from_ms(1))));
  ASSERT_TRUE(clock.hear(request_at(20'000, -8'000), Instant{} + 60s));
  EXPECT_NEAR(to_ms(clock.at(Instant{} + 60s).stamp), 70'000, 120);
}

// Requests are sent 20 s apart, and each is so many seconds late.
TEST(OwnerClock, EndsAtTheRightTimeWhicheverRequestsWereHeldUp) {
  for (const std::vector<int>& lateness :
       {std::vector{0, 0, 15, 0, 15, 0}, {0, 0, 15, 9}, {15, 0}, {15, 9, 0}, {0, 1, 0, 1, 0}}) {
    OwnerClock clock{request_at(0, 0), Instant{} + 1s * lateness[0]};
    Instant sent;
    for (const int late_s : std::span{lateness}.subspan(1)) {
      sent += 20s;
      ASSERT_TRUE(clock.hear(request_at(to_ms(sent - Instant{}), 0), sent + 1s * late_s));
    }
    EXPECT_NEAR(to_ms(clock.at(sent).stamp), to_ms(sent - Instant{}) - 50, 50);
  }
}

TEST(OwnerClock, GoesOnIntoANewRunOnlyIfThatAgreesWithIt) {
  for (const int64_t error_ms : {-9'000, 0, 9'000}) {
    OwnerClock clock{request_at(10'000, 0), Instant{}};
    EXPECT_EQ(clock.hear(request_at(70'000 + error_ms, 0, 50'000), Instant{} + 60s), error_ms == 0);
  }
}

}  // namespace
}  // namespace kestrel::ingest
