// The order and the length of uploads, through the matcher to the ages of places.
#include "ingest/fed_towns.h"

namespace kestrel::ingest {
namespace {

// The parameters are the seconds between two batches, and the chunks of each.
class BatchOrder : public FedTowns, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(BatchOrder, NewestChunksFirstGiveTheSameAgeFromTheStartWhoeverOwnsThem) {
  const auto [every_s, chunks] = GetParam();
  const Fleet late{.cars = 60, .late_s = 200, .sends_every_s = every_s, .chunks = chunks};
  fleets_ = {{'B', late}, {'E', late}};
  fleets_['E'].newest_first = true;
  run_for(60s);
  fleets_['A'] = fleets_['D'] = {8};
  for (int batch = 0; batch < 10; ++batch) {
    if (batch % 3 == 1) take_over();
    EXPECT_GT(ages_during(1s * every_s, 'D').first, 195) << batch;
    EXPECT_NEAR(age_s('D'), age_s('A'), 4) << batch;
  }
}

INSTANTIATE_TEST_SUITE_P(, BatchOrder,
                         testing::Values(std::pair{90, 10}, std::pair{120, 4}, std::pair{180, 20}, std::pair{480, 50}));

// The parameter is the seconds between two uploads.
class BackwardUploads : public FedTowns, public testing::WithParamInterface<int> {};

TEST_P(BackwardUploads, OfOneFixAtATimeKeepAPlaceFreshWhoeverOwnsItUntilTheirCarsPark) {
  fleets_ = {{'E', {3}}};
  run_for(4min);
  fleets_['E'] = {.cars = 3, .sends_every_s = GetParam(), .chunks = GetParam() / 4, .newest_first = true};
  fleets_['D'] = fleets_['E'];
  for (int owner = 0; owner < 3; ++owner, take_over())
    EXPECT_LT(ages_during(7min, 'D').second, 2 * GetParam() + 60) << owner;
  fleets_['D'].is_parked = fleets_['E'].is_parked = true;
  run_for(15min);
  EXPECT_GT(age_s('D'), 600);
}

INSTANTIATE_TEST_SUITE_P(, BackwardUploads, testing::Values(80, 120, 240), testing::PrintToStringParamName());

// The parameters are how long ago the upload ends, and its length, in seconds.
class OldFixes : public FedTowns, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(OldFixes, NoUploadOfThemAgesAFeedOfOverTwentyMinutesEvenIfSentAgain) {
  const auto [late_s, history_s] = GetParam();
  fleets_ = {{'D', {5}}};
  run_for(21min);
  upload('E', {.cars = 100, .late_s = late_s}, history_s);
  EXPECT_LT(ages_during(90s, 'D').second, 15);
  upload('E', {.cars = 100, .late_s = late_s + 91}, history_s);
  EXPECT_LT(ages_during(25min, 'D').second, 15);
}

INSTANTIATE_TEST_SUITE_P(, OldFixes, testing::Values(std::pair{0, 1200}, std::pair{200, 900}, std::pair{610, 600}));

}  // namespace
}  // namespace kestrel::ingest
