// Which fixes make a place fresh.
#include <gtest/gtest.h>

#include <cmath>

#include "map/geometry.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

int64_t age_ms_at(Street& street, int second) {
  street.run_until(second);
  return Scene::kStartUnixMs + int64_t{1000} * second - to_ms(street.traffic().places().times().newest);
}

int64_t worst_age_ms(Street& street, int from_s, int until_s) {
  int64_t worst_ms = 0;
  for (int second = from_s; second < until_s; second += 5) worst_ms = std::max(worst_ms, age_ms_at(street, second));
  return worst_ms;
}

using Spoil = std::function<void(Fix&)>;

std::map<std::string, Spoil> spoilers() {
  const auto hundredths = [](double degrees) { return std::round(degrees * 100) / 100; };
  return {{"a new id for each fix", [driver = DriverHash{10'000}](Fix& fix) mutable { fix.driver = ++driver; }},
          {"one id for all", [](Fix& fix) { fix.driver = 1; }},
          {"off the roads", [](Fix& fix) { fix.place = Plane{fix.place}.to_coordinate({0, -700}); }},
          {"rounded",
           [=](Fix& fix) {
             fix.place = Coordinate::from_degrees(hundredths(fix.place.lon()), hundredths(fix.place.lat()));
           }},
          {"cell towers", [random = Random{1}](Fix& fix) mutable {
             fix = {fix.driver, fix.unix_ms,
                    Plane{fix.place}.to_coordinate({300 * random.normal(), 300 * random.normal()})};
             fix.accuracy_m = 500;
           }}};
}

void spoil_between(Street& street, double from_s, double until_s, const Spoil& spoil) {
  for (auto& [at_s, fix] : street.uploads()) {
    if (at_s >= from_s && at_s < until_s) spoil(fix);
  }
}

TEST(BrokenFeed, FixesThatAreOfNoUseDoNotKeepAPlaceFresh) {
  for (const auto& [name, spoil] : spoilers()) {
    for (const int gap_s : {2, 8, 20}) {
      SCOPED_TRACE(testing::Message() << name << ", a car every " << gap_s << " s");
      Street street{kMain};
      street.drive_every(gap_s, street.free_flow(), 0, 900);
      spoil_between(street, 400, 800, spoil);
      EXPECT_LT(age_ms_at(street, 400), 20'000);
      street.run_until(600);
      street.take_over();
      EXPECT_GT(age_ms_at(street, 800), 380'000);
      EXPECT_LT(age_ms_at(street, 815), 20'000);
    }
  }
}

TEST(BrokenFeed, TheJitterOfParkedPhonesKeepsNoPlaceFresh) {
  for (const double every_s : {4, 10, 30, 60}) {
    for (const double error_m : {5, 8, 15}) {
      SCOPED_TRACE(testing::Message() << "every " << every_s << " s, to " << error_m << " m");
      Street street{kMain};
      street.drive_every(8, street.free_flow(), 0, 100);
      for (int car = 0; car < 20; ++car) {
        street.drive([=](double at_m, double) { return at_m < 1000 + 40 * car ? kMain.m_s() : 0; }, car,
                     {.every_s = every_s, .error_m = error_m, .has_sensors = false});
      }
      EXPECT_LT(age_ms_at(street, 100), 20'000);
      street.run_until(600);
      street.take_over();
      for (int second = 900; second < 1800; second += 60) ASSERT_GT(age_ms_at(street, second), 600'000) << second;
    }
  }
}

TEST(BrokenFeed, OnePromptPhoneMakesNoFeedFreshThatWasAlwaysLate) {
  const auto age_ms = [](bool has_prompt_phone) {
    Street street{kMain};
    const Car late{.sent = [](double second) { return 200 + 10 * std::ceil(second / 10); }};
    street.drive_every(2, street.free_flow(), 0, 400, late);
    if (has_prompt_phone) street.drive(street.free_flow(), 230);
    return age_ms_at(street, 340);
  };
  EXPECT_GT(age_ms(false), 190'000);
  EXPECT_GT(age_ms(true), 190'000);
}

// About eight prompt cars send a fix every 30 s, and 50 others' fixes come 300 s late between two times.
void drive_sparse_feed_with_extras(Street& street, double from_s, double until_s) {
  const auto between = [](double late_s, double from_s, double until_s) {
    return [=](double second) {
      return second + late_s >= from_s && second + late_s < until_s ? std::optional{second + late_s} : std::nullopt;
    };
  };
  street.drive_every(17, street.free_flow(), -150, 1000, {.every_s = 30, .sent = between(0, 0, 1000)});
  street.drive_every(2.7, street.free_flow(), from_s - 450, until_s - 300, {.sent = between(300, from_s, until_s)});
}

TEST(BrokenFeed, LateExtrasDoNotAgeASparseFeedThatHasLastedLonger) {
  for (const bool changes_owner : {false, true}) {
    Street street{kMain};
    drive_sparse_feed_with_extras(street, 700, 1000);
    EXPECT_LT(worst_age_ms(street, 100, 850), 45'000);
    if (changes_owner) street.take_over();
    // This new owner replays nothing, so it needs two fixes of each car.
    EXPECT_LT(worst_age_ms(street, 900, 1000), 45'000);
  }
}

TEST(BrokenFeed, AFeedThatIsMostlyLateForMostOfItsLifeIsOld) {
  Street street{kMain};
  drive_sparse_feed_with_extras(street, 10, 1000);
  EXPECT_GT(worst_age_ms(street, 500, 1000), 75'000);
}

TEST(BrokenFeed, ButOnePhoneIsNoFeedAfterALateOneHasStopped) {
  Street street{kMain};
  const Car late{.sent = [](double second) { return second < 200 ? std::optional{second + 200} : std::nullopt; }};
  street.drive_every(2, street.free_flow(), -200, 200, late);
  street.drive_every(133, street.free_flow(), 60, 1000);
  EXPECT_GT(age_ms_at(street, 650), 400'000);
}

TEST(BrokenFeed, AFeedOfFirstFixesDatesNoPlace) {
  for (const bool is_spoiled : {false, true}) {
    Street street{kMain};
    street.drive_every(4, street.free_flow(), 0, 900, {.every_s = 60});
    if (is_spoiled) spoil_between(street, 0, 900, spoilers().at("a new id for each fix"));
    street.run_until(120);
    EXPECT_EQ(street.traffic().places().times().entries.empty(), is_spoiled);
  }
}

TEST(BrokenFeed, NoExtrasAgeAHealthyFeedWhileTheyComeOrAfterwards) {
  std::map<std::string, Spoil> extras = spoilers();
  extras["sparse"] = [](Fix&) {};
  for (const auto& [name, spoil] : extras) {
    Street street{kMain};
    street.drive_every(name == "sparse" ? 0.1 : 0.5, street.queue(0, 2000, 6), 60, 700,
                       {.every_s = name == "sparse" ? 90. : 4.});
    spoil_between(street, 0, 2000, spoil);
    street.drive_every(30, street.free_flow(), -200, 1500);
    for (int second = 20; second < 1400; second += 5)
      ASSERT_LT(age_ms_at(street, second), 20'000) << name << ", " << second;
  }
}

TEST(BrokenFeed, AnAppThatSendsMoreOftenThanItsGpsMovesKeepsAPlaceFresh) {
  for (const Road& road : {kMotorway, kMain, kSideStreet}) {
    for (const int repeats : {1, 2, 4, 9}) {
      Street street{road};
      street.drive_every(8, street.free_flow(), 0, 600, {.every_s = repeats + 1.});
      for (auto [at_s, fix] : std::multimap{street.uploads()}) {
        for (int again = 1; again <= repeats; ++again) {
          fix.unix_ms += 1000;
          street.upload(fix, at_s + again);
        }
      }
      EXPECT_LT(street.delays(100, 500).most_s, 30) << road << ", " << repeats << " repeats";
      EXPECT_LT(age_ms_at(street, 500), 20'000) << road << ", " << repeats << " repeats";
    }
  }
}

TEST(BrokenFeed, NorDoTheyAgeAHealthyFeedBesideThem) {
  Street street{kMain};
  street.drive_every(8, street.free_flow(), 0, 900);
  street.add_stream({.route = "ABCD", .start_s = 400, .north_m = [](double) { return -700; }}, 400, 1);
  EXPECT_LT(age_ms_at(street, 800), 20'000);
}

TEST(BrokenFeed, AFeedThatGrewInItsFirstMinutesAndThenCollapsesIsOld) {
  const auto age_ms = [](int grows_s) {
    Street street{kMain};
    street.drive_every(50, street.free_flow(), -150, 300,
                       {.sent = [](double second) { return second > 0 ? std::optional{second} : std::nullopt; }});
    street.drive_every(2, street.free_flow(), -150, 300, {.sent = [grows_s](double second) {
                         return second > grows_s && second < 200 ? std::optional{second} : std::nullopt;
                       }});
    return age_ms_at(street, 240);
  };
  EXPECT_GT(age_ms(0), 30'000);
  EXPECT_GT(age_ms(65), 30'000);
}

TEST(BrokenFeed, FixesThatAreFarApartDoNotKeepAPlaceFresh) {
  for (const bool are_others_heard : {false, true}) {
    Street street{kSideStreet};
    street.drive_every(5, street.queue(0, 2000, 2.5), 0, 1500, {.every_s = 90});
    if (are_others_heard) street.drive_every(20, street.free_flow(), 0, 1500);
    street.run_until(1500);
    const int64_t age_ms = Scene::kStartUnixMs + 1'500'000 - to_ms(street.traffic().places().times().newest);
    EXPECT_TRUE(are_others_heard ? age_ms < 20'000 : age_ms > 600'000) << age_ms;
  }
}

}  // namespace
}  // namespace kestrel::traffic
