// Each distinct fix counts once. Every scene is fed twice: once in order, and once shuffled, cut or repeated.
#include <gtest/gtest.h>

#include <set>

#include "support/known_bug.h"
#include "traffic/match/fix_ledger.h"
#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

double second_of(const Fix& fix) { return static_cast<double>(fix.unix_ms - Scene::kStartUnixMs) / 1000; }

void resend(Street& street, const std::function<double(const Fix&)>& at_s) {
  for (const auto& [sent_s, fix] : std::exchange(street.uploads(), {})) street.upload(fix, at_s(fix));
}

TEST(FixLedger, TakesNoFixTwiceAndLeavesNoLongGapThatAFixCouldFill) {
  for (uint64_t seed = 0; seed < seed_count(300); ++seed) {
    Random random{seed};
    const int64_t every_ms = std::array{1000, 4000, 15'000, 30'000}[random.below(4)];
    std::multimap<double, Fix> arrivals;
    Fix fix{.driver = 1, .unix_ms = Scene::kStartUnixMs, .place = {1, 1}};
    const double held_s = random.uniform(0, 400);
    for (; second_of(fix) < 600; fix.unix_ms += every_ms, ++fix.place.x) {
      const bool is_held = second_of(fix) > held_s && second_of(fix) < held_s + 140;
      const double at_s = second_of(fix) + (is_held ? 250 : 0) + random.uniform(0, 60);
      arrivals.emplace(at_s, fix);
      arrivals.emplace(at_s + random.uniform(0, 900), fix);
    }
    FixLedger ledger;
    std::set<int64_t> taken;
    for (const auto& [at_s, one] : arrivals) {
      if (ledger.add(one, false).kind == FixLedger::Kind::kRepeat) continue;
      ASSERT_TRUE(taken.insert(one.unix_ms).second) << "seed " << seed;
    }
    const auto is_gap = [=](int64_t one, int64_t next) { return next - one > std::max(every_ms, FixTimes::kGapMs); };
    EXPECT_EQ(std::ranges::adjacent_find(taken, is_gap), taken.end()) << "seed " << seed;
    EXPECT_EQ(*taken.begin(), Scene::kStartUnixMs) << "seed " << seed;
  }
}

// A queue that ends, in which some fixes repeat the place before them.
void add_passing_queue(Street& street, uint64_t seed) {
  Random random{seed};
  const Car phone{.every_s = std::array{2.0, 4.0, 10.0, 30.0}[random.below(4)], .has_sensors = random.chance(0.5)};
  street.drive_every(random.uniform(6, 15), street.queue(900, 200, random.uniform(0, 2), 0, 300), 0, 150, phone);
  std::map<DriverHash, Coordinate> last;
  for (auto& [at_s, fix] : street.uploads()) {
    const auto [before, is_first] = last.try_emplace(fix.driver, fix.place);
    if (random.below(7) == 0) fix.place = before->second;
    before->second = fix.place;
  }
  const double most_late_s = random.chance(0.5) ? 0 : random.uniform(0, 60);
  resend(street, [&](const Fix& fix) { return second_of(fix) + random.uniform(0, most_late_s); });
  street.add_stream({"LBA", 0, {{15}}}, 400, 4);
}

TEST(FixOrder, RepeatsChangeNoSpeedWheneverTheyCome) {
  for (uint64_t seed = 0; seed < seed_count(30); ++seed) {
    Street once{kMain};
    Street twice{kMain};
    add_passing_queue(once, seed);
    add_passing_queue(twice, seed);
    Random random{seed};
    const double back_s = random.uniform(100, 1000);
    for (const auto& [at_s, fix] : once.uploads()) {
      if (second_of(fix) > 500) continue;
      twice.upload(fix, second_of(fix) + back_s);
      if (seed % 2 == 0) twice.upload(fix, at_s + random.uniform(0, 900));
    }
    for (int second = 5; second <= 1500; second += 5) {
      once.run_until(second);
      twice.run_until(second);
      ASSERT_NEAR(once.delay_s(), twice.delay_s(), 1) << "seed " << seed << ", second " << second;
    }
  }
}

// Three cars drive 300 m or more, and then stand in line. The floor promises them a minute of delay.
TEST(FixOrder, APlainJamShowsThoughItsFixesOvertakeEachOther) {
  for (uint64_t seed = 0; seed < seed_count(150); ++seed) {
    const auto least_delay_s = [=](bool is_shuffled) {
      Random random{seed};
      const Road road = random.chance(0.5) ? kMain : kSideStreet;
      Street street{road};
      const Car phone{.every_s = std::array{2.0, 4.0, 10.0, 14.5}[random.below(4)], .has_sensors = random.chance(0.7)};
      const double gap_m = random.uniform(30, 60);
      for (int car = 0; car < 3; ++car) street.drive(street.queue(560 - gap_m * car, 99, 0.0), 2 * car, phone, 420);
      const double heard_s = 130 / road.m_s();
      std::erase_if(street.uploads(), [=](const auto& upload) { return upload.first < heard_s; });
      resend(street, [&](const Fix& fix) { return second_of(fix) + (is_shuffled ? random.uniform(0, 60) : 60); });
      return street.delays(static_cast<int>(560 / road.m_s() + 220) / 5 * 5, 420).least_s;
    };
    ASSERT_GE(least_delay_s(false), 59.5) << "seed " << seed;
    EXPECT_GE(least_delay_s(true), 59.5) << "seed " << seed;
  }
}

// A plain jam whose feed turns to disorder at any time. In a crowded fleet, so many drivers come and go that no Rewind
// is to be had just in case.
double least_delay_after_disorder_s(uint64_t seed, bool is_crowded) {
  Random random{seed};
  const Road road = random.chance(0.5) ? kMain : kSideStreet;
  Street street{road};
  const Car phone{.every_s = std::array{2.0, 4.0, 10.0, 14.5}[random.below(4)], .has_sensors = random.chance(0.7)};
  const double gap_m = random.uniform(30, 60);
  for (int car = 0; car < 3; ++car) street.drive(street.queue(1560 - gap_m * car, 99, 0.0), 2 * car, phone, 500);
  const double halt_s = 1560 / road.m_s();
  const double from_s = halt_s + random.uniform(-60, 100);
  const double usual_s = random.chance(0.5) ? 0 : random.uniform(0, 45);
  const bool is_one_gap = random.chance(0.5);
  resend(street, [&](const Fix& fix) {
    const double second = second_of(fix);
    if (second < from_s) return second + usual_s;
    if (is_one_gap) return second + (second < from_s + 35 ? 45 : 0);
    return second + random.uniform(0, 45);
  });
  for (int stranger = 0; is_crowded && stranger < 5000; ++stranger) {
    const int64_t unix_ms = Scene::kStartUnixMs + 100 * stranger;
    street.upload({.driver = DriverHash{10'000} + stranger, .unix_ms = unix_ms, .place = street.town().place('A')},
                  stranger / 10.0);
  }
  return street.delays(static_cast<int>(halt_s + 170) / 5 * 5, 500).least_s;
}

TEST(FixOrder, APlainJamShowsThoughItsFixesBeginToOvertakeInACrowdedFleet) {
  for (uint64_t seed = 0; seed < seed_count(100); ++seed)
    EXPECT_GE(least_delay_after_disorder_s(seed, true), 59.5) << "seed " << seed;
}

TEST(FixOrder, APlainJamShowsThoughTheFirstLateFixIsNextToTheOneThatOvertookIt) {
  test::expect_known_bug("overtaking-fix-stays-a-jump", least_delay_after_disorder_s(584, false) >= 59.5);
}

using Feed = std::function<void(Street&, std::vector<Fix>)>;

// Replaces each car's uploads by what the feed makes of its fixes, which are in order of time.
void feed_cars(const Feed& feed, Street& street) {
  std::map<DriverHash, std::vector<Fix>> cars;
  for (const auto& [at_s, fix] : std::exchange(street.uploads(), {})) cars[fix.driver].push_back(fix);
  for (const auto& [driver, fixes] : cars) feed(street, fixes);
}

double delay_of_plain_jam_s(Random& random, const Feed& feed) {
  Street street{kMain};
  const Car phone{.every_s = 4, .has_sensors = random.chance(0.7)};
  const double start_s = random.uniform(0, 20);
  for (int car = 0; car < 3; ++car) street.drive(street.queue(560 - 40 * car, 99, 0.0), start_s + 2 * car, phone, 420);
  feed_cars(feed, street);
  return street.delays(280, 320).least_s;
}

// Only the first fix shows that each car has driven, and no later one is late.
TEST(FixOrder, APlainJamShowsIfOnlyEachDriversFirstTwoFixesAreSwapped) {
  for (const double late_s : {0, 12}) {
    Street street{kMain};
    for (int car = 0; car < 3; ++car) street.drive(street.queue(560 - 40 * car, 99, 0.0), 2 * car, {.every_s = 2}, 420);
    const Feed feed = [=](Street& to, std::vector<Fix> fixes) {
      const auto is_near = [&](const Fix& fix) { return distance_m(fix.place, fixes.back().place) < 145; };
      const size_t first = std::ranges::find_if(fixes, is_near) - fixes.begin();
      for (size_t at = first; at < fixes.size(); at += 5)
        to.upload(fixes[at], second_of(fixes[at]) + (at == first ? late_s : 0));
    };
    feed_cars(feed, street);
    EXPECT_GE(street.delays(280, 320).least_s, 59.5) << late_s;
  }
}

// Between a phone's uploads, its gateway repeats the last fix that it has, with a new time and the same number.
TEST(FixOrder, APlainJamShowsAmongNumberedRepeats) {
  for (uint64_t seed = 0; seed < seed_count(60); ++seed) {
    Random random{seed};
    const double upload_s = std::array{20.0, 30.0, 40.0}[random.below(3)];
    const int64_t beat_ms = std::array{500, 2000, 3500}[random.below(3)];
    const auto sent_s = [=](const Fix& fix) { return (std::floor(second_of(fix) / upload_s) + 1) * upload_s; };
    const Feed feed = [=](Street& street, std::vector<Fix> fixes) {
      for (size_t at = 0, known = 0; at < fixes.size(); ++at) {
        fixes[at].sequence = sequence_of(at);
        street.upload(fixes[at], sent_s(fixes[at]));
        const double beat_s = second_of(fixes[at]) + static_cast<double>(beat_ms) / 1000;
        while (known <= at && sent_s(fixes[known]) <= beat_s) ++known;
        if (known == 0) continue;
        Fix repeat = fixes[known - 1];
        repeat.unix_ms = fixes[at].unix_ms + beat_ms;
        street.upload(repeat, beat_s);
      }
    };
    EXPECT_GE(delay_of_plain_jam_s(random, feed), 59.5) << "seed " << seed;
  }
}

// One upload has up to three more fixes, which a machine with a fast clock has stamped.
TEST(FixOrder, APlainJamShowsAfterFixesFromTheFuture) {
  for (uint64_t seed = 0; seed < seed_count(60); ++seed) {
    Random random{seed};
    const size_t first = 1 + random.below(20);
    const size_t count = 1 + random.below(3);
    const Feed feed = [=](Street& street, std::vector<Fix> fixes) {
      for (size_t at = 0; at < fixes.size(); ++at) {
        if (seed % 2 == 0) fixes[at].sequence = sequence_of(at);
        street.upload(fixes[at], second_of(fixes[at]));
      }
      for (Fix early : std::span{fixes}.subspan(first, count)) {
        early.unix_ms += 280'000;
        street.upload(early, second_of(fixes[first + count - 1]));
      }
    };
    EXPECT_GE(delay_of_plain_jam_s(random, feed), 59.5) << "seed " << seed;
  }
}

// Ten machines stamp each car's fixes in turn, and one's clock is fast.
TEST(FixOrder, AFewEarlyStampsJamNoFreeRoad) {
  for (uint64_t seed = 0; seed < seed_count(40); ++seed) {
    Random random{seed};
    const int64_t ahead_ms = std::array{30'000, 40'000, 50'000, 60'000}[random.below(4)];
    Street street{kMain};
    street.drive_every(12, street.free_flow(), 0, 300, {.every_s = 4, .has_sensors = random.chance(0.7)});
    const Feed feed = [&](Street& to, std::vector<Fix> fixes) {
      const size_t turn = seed < 10 ? seed : random.below(10);
      for (size_t at = 0; at < fixes.size(); ++at) {
        const double at_s = second_of(fixes[at]);
        if (at % 10 == turn) fixes[at].unix_ms += ahead_ms;
        to.upload(fixes[at], at_s);
      }
    };
    feed_cars(feed, street);
    EXPECT_LT(street.delays(100, 300).most_s, 20) << "seed " << seed;
  }
}

// The feed is so late that the wrong stamps do not lie far in the future when they come.
double delay_with_early_stamps_in_a_late_feed_s(uint64_t seed, std::span<const size_t> turns) {
  Random random{seed};
  const int64_t ahead_ms = std::array{30'000, 40'000, 50'000, 60'000}[random.below(4)];
  const int late_s = std::array{25, 45, 70, 200}[random.below(4)];
  const double batch_s = std::array{1, 1, 10}[random.below(3)];
  const Car phone{.every_s = std::array{2.0, 4.0, 4.0, 10.0}[random.below(4)], .has_sensors = random.chance(0.7)};
  Street street{kMain};
  street.drive_every(12, street.free_flow(), 0, 300, phone);
  const Feed feed = [&](Street& to, std::vector<Fix> fixes) {
    const size_t turn = turns[random.below(turns.size())];
    for (size_t at = 0; at < fixes.size(); ++at) {
      const double at_s = std::ceil((second_of(fixes[at]) + late_s) / batch_s) * batch_s;
      if (at % 10 == turn) fixes[at].unix_ms += ahead_ms;
      to.upload(fixes[at], at_s);
    }
  };
  feed_cars(feed, street);
  return street.delays(100 + late_s, 300 + late_s).most_s;
}

TEST(FixOrder, NorDoTheyInALateFeed) {
  constexpr std::array<size_t, 9> kTurns{0, 2, 3, 4, 5, 6, 7, 8, 9};
  for (uint64_t seed = 0; seed < seed_count(60); ++seed)
    EXPECT_LT(delay_with_early_stamps_in_a_late_feed_s(seed, kTurns), 20) << "seed " << seed;
}

// One fix gives no pace from which the next could stand out.
TEST(FixOrder, NorDoesAnEarlyStampOnADriversSecondFix) {
  double most_s = 0;
  for (uint64_t seed = 0; seed < 40; ++seed)
    most_s = std::max(most_s, delay_with_early_stamps_in_a_late_feed_s(seed, std::array<size_t, 1>{1}));
  test::expect_known_bug("early-stamps-jam-free-road-in-late-feed", most_s < 20);
}

TEST(FixOrder, AQueueCostsAsMuchThoughItsFixesOvertakeEachOther) {
  for (uint64_t seed = 0; seed < seed_count(40); ++seed) {
    const auto mean_delay_s = [=](bool is_shuffled) {
      Random random{seed};
      Street street{kMain};
      const Car phone{.every_s = std::array{2.0, 4.0, 10.0, 15.0}[random.below(4)], .has_sensors = random.chance(0.7)};
      const double m_s = std::array{0.7, 1.5, 8.0, 15.0}[random.below(4)];
      street.drive_every(random.uniform(8, 20), street.queue(800, random.uniform(100, 300), m_s), 0, 800, phone);
      resend(street, [&](const Fix& fix) { return second_of(fix) + (is_shuffled ? random.uniform(0, 60) : 30); });
      double sum_s = 0;
      for (int second = 605; second <= 800; second += 5) sum_s += street.delays(second, second).most_s;
      return sum_s / 40;
    };
    const double in_order_s = mean_delay_s(false);
    EXPECT_NEAR(mean_delay_s(true), in_order_s, 10 + 0.25 * in_order_s) << "seed " << seed;
  }
}

// Slow cars are unheard from second 100 to 240. Those fixes come at second 320, whatever other gaps there were since.
TEST(FixOrder, ABacklogCountsOnceWhateverGapsCameAfterIt) {
  for (uint64_t seed = 0; seed < seed_count(12); ++seed) {
    const auto delay_s = [=](int uploads, bool fails_again) {
      Street street{kMain, {.block_m = 600}};
      const Car phone{.every_s = seed % 3 == 0 ? 30.0 : 4.0};
      street.drive_every(3, street.queue(1200, 600, 6), 25, 55, phone);
      street.add_stream({"LBA", 0, {{15}}}, 100, 4);
      for (const auto& [at_s, fix] : std::exchange(street.uploads(), {})) {
        const bool is_held = (at_s > 100 && at_s < 240) || (fails_again && at_s > 250 && at_s < 280);
        if (!is_held || fix.driver > 1010) street.upload(fix, at_s);
        for (int upload = 0; is_held && upload < uploads; ++upload) street.upload(fix, 320 + 20 * upload);
      }
      for (const int second : {310, 330}) {
        street.run_until(second);
        if (seed % 4 == 1) street.take_over();
        if (seed % 4 == 2) street.take_over_exactly();
      }
      return street.delays(345, 345).most_s;
    };
    EXPECT_GT(delay_s(1, true), delay_s(0, true) + 20) << "seed " << seed;
    EXPECT_NEAR(delay_s(1, true), delay_s(1, false), 10) << "seed " << seed;
    EXPECT_NEAR(delay_s(2, true), delay_s(1, true), 1) << "seed " << seed;
  }
}

TEST(FixOrder, WaitsAtLightsCountByTheirAgeAndOnlyOnce) {
  const auto wait_s = [](std::vector<double> uploads_s) {
    Street street{kMain, {.has_lights = true}};
    street.drive_past_signal(60, 40, 12, 200);
    for (const auto& [at_s, fix] : std::exchange(street.uploads(), {})) {
      for (const double upload_s : uploads_s) street.upload(fix, std::max(at_s, upload_s));
    }
    street.add_stream({"LBA", 0, {{15}}}, 600, 4);
    street.run_until(2400);
    return std::pair{street.wait_s("FG"), street.delay_s()};
  };
  ASSERT_GT(wait_s({0}).first, 10);
  EXPECT_NEAR(wait_s({1300}).first, wait_s({0}).first, 2);
  EXPECT_EQ(wait_s({0, 1300, 2300}), wait_s({0}));
  EXPECT_EQ(wait_s({1300, 2300}), wait_s({1300}));
}

}  // namespace
}  // namespace kestrel::traffic
