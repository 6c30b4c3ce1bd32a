// Jams whose fixes come late, twice, seldom, under a wrong clock, or for a while not at all.
#include <gtest/gtest.h>

#include <cmath>

#include "support/known_bug.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

// Cars on a side street, 900 m from the jams, which keep the place's feed alive.
void add_other_traffic(Street& street, int from_s, int until_s, double gap_s) {
  street.add_stream({"LBA", static_cast<double>(from_s), {{15}}}, static_cast<int>((until_s - from_s) / gap_s), gap_s);
}

// Eight cars drive in, creep for 40 s at the start of a segment, and fall silent.
void add_brief_creep(Street& street, const std::string& route, double silent_s, double upload_s = 0) {
  for (int car = 0; car < 8; ++car) {
    street.add({.route = route,
                .start_s = silent_s - 49,
                .phases = {{15, 9 - 0.5 * car}, {0.6, 40 + 0.5 * car}},
                .sent = [upload_s](double second) { return std::max(second, upload_s); }});
  }
}

TEST(BrokenFeed, AStandstillOutlastsAGapInItsFixes) {
  for (const Road& road : {kMotorway, kMain, kSideStreet}) {
    for (const int gap_s : {100, 350, 450, 1200}) {
      for (const bool is_delivered : {false, true}) {
        for (const bool are_others_heard : {false, true}) {
          SCOPED_TRACE(testing::Message() << road << ", " << gap_s << " s, delivered " << is_delivered
                                          << ", others heard " << are_others_heard);
          Street street{road};
          const double back_s = 400 + gap_s;
          const auto sent = [=](double second) -> std::optional<double> {
            if (second < 400 || second > back_s) return second;
            return is_delivered ? std::optional{back_s} : std::nullopt;
          };
          for (int place = 0; place < 20; ++place) street.halt(place, 200 + 2 * place, {.sent = sent});
          if (are_others_heard) add_other_traffic(street, 0, 2000, 1);
          street.run_until(380 + gap_s);
          street.take_over();
          EXPECT_GT(street.delays(430 + gap_s, 2000).least_s, 200);
        }
      }
    }
  }
}

TEST(BrokenFeed, WhereALoneDriverParkedIsForgottenAfterFiveMinutes) {
  Street street{kMain};
  add_other_traffic(street, 0, 800, 1);
  street.drive(street.queue(1100, 99, 0.0), 100, {}, 400);
  street.run_until(400);
  EXPECT_EQ(street.estimate().spells.size(), 1);
  street.run_until(720);
  EXPECT_EQ(street.estimate().spells.size(), 0);
}

TEST(BrokenFeed, AndAfterHalfAnHourIfTheWholeFeedHasStopped) {
  Street street{kMain};
  add_other_traffic(street, 0, 380, 1);
  street.drive(street.queue(1100, 99, 0.0), 100, {}, 400);
  street.run_until(720);
  EXPECT_EQ(street.estimate().spells.size(), 1);
  street.run_until(2200);
  EXPECT_EQ(street.estimate().spells.size(), 0);
}

TEST(BrokenFeed, ANewOwnerKnowsTheCarsThatHadFallenSilent) {
  Street ended{kMain};
  add_other_traffic(ended, 0, 800, 1);
  const auto sent = [](double second) { return second < 400 || second > 490 ? std::optional{second} : std::nullopt; };
  for (int place = 0; place < 12; ++place)
    ended.drive(ended.queue(1100 - 8 * place, 99, 0.0, 0, 470), 100 + 3 * place, {.sent = sent});
  ended.run_until(460);
  ended.take_over();
  EXPECT_LT(ended.delays(590, 800).most_s, 30) << "they have been heard driving on";

  Street alone{kMain};
  for (const int start_s : {0, 260}) alone.drive(alone.queue(1000, 120, 1), start_s, {.driver = 77});
  alone.run_until(250);
  alone.take_over();
  EXPECT_LT(alone.delays(255, 600).most_s, 30) << "one device makes no jam";
}

TEST(BrokenFeed, CarsThatStopWhileUnheardAreAStandstill) {
  for (const auto& [road, gap_s] : {std::pair{kMotorway, 80}, {kMain, 80}, {kMain, 300}, {kMotorway, 1000}}) {
    Street street{road};
    const auto sent = [gap_s](double second) {
      return second < 190 || second > 190 + gap_s ? std::optional{second} : std::nullopt;
    };
    for (int place = 0; place < 20; ++place) street.halt(place, 200 + 2 * place, {.sent = sent});
    EXPECT_GT(street.delays(310 + gap_s, 1500).least_s, 200) << road << ", " << gap_s << " s";
  }
}

TEST(BrokenFeed, CarsThatStopInTownDuringALongGapAreAStandstill) {
  const auto least_delay_s = [](bool changes_owner) {
    Street street{kMain};
    const auto sent = [](double second) {
      return second < 190 || second > 1190 ? std::optional{second} : std::nullopt;
    };
    for (int place = 0; place < 20; ++place) street.halt(place, 200 + 2 * place, {.sent = sent});
    street.run_until(700);
    if (changes_owner) street.take_over();
    return street.delays(1310, 1500).least_s;
  };
  EXPECT_GT(least_delay_s(false), 200);
  EXPECT_GT(least_delay_s(true), 200);
}

// Its fixes are those of the next test.
TEST(BrokenFeed, CarsThatStopDuringAGapOfOverHalfAnHourAreAStandstill) {
  const auto least_delay_s = [](int back_s) {
    Street street{kSideStreet};
    const auto sent = [=](double second) {
      return second < 190 || second > back_s ? std::optional{second} : std::nullopt;
    };
    for (int place = 0; place < 8; ++place) street.halt(place, 200 + 2 * place, {.sent = sent});
    EXPECT_LT(street.delays(5, 185).most_s, 30);
    return street.delays(2400, 2900).least_s;
  };
  EXPECT_GT(least_delay_s(1200), 200);
  test::expect_known_bug("traffic-standstill-lost-after-outage", least_delay_s(2200) > 200);
}

TEST(BrokenFeed, PhonesThatComeOnInTheMorningAreStillParked) {
  Street street{kSideStreet};
  const auto sent = [](double second) { return second < 190 || second > 2200 ? std::optional{second} : std::nullopt; };
  for (int place = 0; place < 8; ++place) street.halt(place, 200 + 2 * place, {.sent = sent});
  EXPECT_LT(street.delays(2200, 2900).most_s, 30);
}

TEST(BrokenFeed, ARedLightDoesNotLastForAsLongAsAnOutage) {
  Street street{kMain, {.has_lights = true}};
  const auto sent = [](double second) { return second < 285 ? std::optional{second} : std::nullopt; };
  for (int place = 0; place < 12; ++place) street.halt(place, 200 + 2 * place, {.sent = sent});
  EXPECT_LT(street.delays(200, 1500).most_s, 90);
}

TEST(BrokenFeed, CarsThatStopAtAKerbAsTheFeedFailsAreNoJamWhenItIsBack) {
  for (const int gap_s : {120, 200, 400}) {
    for (const bool drive_on : {false, true}) {
      Street street{kMain};
      const Car car{.sent = [gap_s](double second) {
        return second < 400 || second > 400 + gap_s ? std::optional{second} : std::nullopt;
      }};
      for (int place = 0; place < 6; ++place) {
        const Speeds stop = street.queue(1100 - (drive_on ? 50 : 8) * place, 49, 0.0, 0, drive_on ? 380 + gap_s : 1e9);
        street.drive(stop, (drive_on ? 345 : 310) + 2 * place, car);
      }
      street.drive_every(40, street.free_flow(), 0, 1200, car);
      EXPECT_LT(street.delays(380, 1100).most_s, 30) << gap_s << " s, driving on " << drive_on;
    }
  }
}

TEST(BrokenFeed, AJumpOfTheSendersClockMakesNoJam) {
  for (const Road& road : {kMotorway, kMain}) {
    for (const int jump_s : {90, 200, 500}) {
      for (const bool was_behind : {false, true}) {
        Street street{road};
        street.drive_every(5, street.free_flow(), 0, 700);
        for (auto& [at_s, fix] : street.uploads()) fix.unix_ms += int64_t{1000} * jump_s * ((at_s >= 400) - was_behind);
        EXPECT_LT(street.delays(380, 700).most_s, 30) << road << ", " << jump_s << " s, was behind " << was_behind;
      }
    }
  }
}

TEST(BrokenFeed, NorDoesAShortJumpOrOneWhileAnotherSenderIsHeard) {
  for (const Road& road : {kMotorway, kMain}) {
    for (const int jump_s : {15, 30, 60, 200, 500}) {
      for (const bool was_behind : {false, true}) {
        for (const bool has_sensors : {false, true}) {
          Street street{road};
          street.drive_every(5, street.free_flow(), 0, 700, {.has_sensors = has_sensors});
          for (auto& [at_s, fix] : street.uploads())
            fix.unix_ms += int64_t{1000} * jump_s * ((at_s >= 400) - was_behind);
          street.add({"LB", -600, {{0, 1400}}});
          EXPECT_LT(street.delays(380, 700).most_s, 30)
              << road << ", " << jump_s << " s, was behind " << was_behind << ", sensors " << has_sensors;
        }
      }
    }
  }
}

TEST(BrokenFeed, AQueueOutlastsNewOwnersUnderFixesEveryHalfMinute) {
  Street street{kMain};
  const Speeds speeds = street.queue(900, 100, 0.5);
  street.drive_every(20, speeds, 0, 1300, {.every_s = 30});
  street.run_until(500);
  for (const auto& [from_s, until_s] : {std::pair{505, 600}, {605, 700}, {705, 720}, {725, 900}, {905, 1300}}) {
    street.take_over();
    EXPECT_GT(street.delays(from_s, until_s).least_s, street.true_delay_s(speeds, 0) / 2) << from_s;
  }
}

TEST(BrokenFeed, ASlowQueueOutlastsAGapInWhichNewDriversJoinIt) {
  Street street{kMain};
  const Speeds speeds = street.queue(900, 100, 0.3);
  const auto sent = [](double second) { return second < 400 || second > 600 ? std::optional{second} : std::nullopt; };
  street.drive_every(40, speeds, 0, 1200, {.sent = sent});
  const double least_s = street.delays(400, 1200).least_s;
  EXPECT_GT(least_s, street.true_delay_s(speeds, 0) / 3);
}

TEST(BrokenFeed, TheWaitAtALightOutlastsNewOwners) {
  Street street{kMain, {.has_lights = true}};
  street.drive_past_signal(90, 35, 8, 1200);
  const double usual_s = street.delays(420, 420).least_s;
  for (const auto& [from_s, until_s] : {std::pair{425, 560}, {565, 700}, {705, 720}, {725, 900}}) {
    street.take_over();
    EXPECT_GT(street.delays(from_s, until_s).least_s, usual_s / 2) << from_s;
  }
}

TEST(BrokenFeed, AJamThatEndedDuringAGapIsGoneOnceItsCarsAreHeard) {
  for (const int gap_s : {90, 300, 900}) {
    Street street{kMain};
    const auto sent = [gap_s](double second) {
      return second < 400 || second > 400 + gap_s ? std::optional{second} : std::nullopt;
    };
    for (int place = 0; place < 12; ++place)
      street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 380 + gap_s), 100 + 3 * place, {.sent = sent});
    street.drive_every(20, street.free_flow(), 380 + gap_s, 800 + gap_s);
    EXPECT_GT(street.delays(400, 400 + gap_s).least_s, 250) << gap_s;
    EXPECT_LT(street.delays(520 + gap_s, 700 + gap_s).most_s, 30) << gap_s;
  }
}

TEST(BrokenFeed, ALateFeedShowsItsJams) {
  for (const double late_s : {120, 330, 480, 580}) {
    for (const auto& [length_m, m_s] : {std::pair{300, 1.0}, {80, 0.5}}) {
      Street street{kMain};
      const Speeds speeds = street.queue(900, length_m, m_s);
      street.drive_every(15, speeds, 0, 1500, {.upload_delay_s = late_s});
      const Street::Range delays = street.delays(1100, 1500);
      EXPECT_GT(delays.least_s, street.true_delay_s(speeds, 0) / 1.6) << late_s << " s late, " << length_m << " m";
      EXPECT_LT(delays.most_s, street.true_delay_s(speeds, 0) * 1.6) << late_s << " s late, " << length_m << " m";
    }
  }
}

TEST(BrokenFeed, ALateFeedPricesAQueueAsAPromptOneDoes) {
  const auto most_delay_s = [](int late_s, double batch_s) {
    Street street{kMain};
    const auto sent = [=](double second) { return std::ceil(second / batch_s) * batch_s + late_s; };
    street.drive_every(12, street.queue(900, 90, 0.7), 0, 1000, {.sent = sent});
    return street.delays(400 + late_s, 900 + late_s).most_s;
  };
  for (const double batch_s : {1, 15, 60}) {
    const double prompt_s = most_delay_s(0, batch_s);
    for (const int late_s : {90, 200, 450})
      EXPECT_NEAR(most_delay_s(late_s, batch_s), prompt_s, 0.2 * prompt_s) << late_s << " s late, every " << batch_s;
  }
}

TEST(BrokenFeed, CarsThatPullAwayAsTheMapIsSwitchedLeaveNoStandstill) {
  for (const int switched_s : {0, 410, 415, 420, 425, 430}) {
    Street street{kMain, {.block_m = 1000}};
    for (int place = 1; place <= 10; ++place) {
      const auto speeds = [place, stop_m = 1300 - 8 * place](double at_m, double second) {
        return second >= 400 + place ? 15 : at_m >= stop_m ? 0 : std::min(15.0, std::sqrt(4 * (stop_m - at_m)) + 0.5);
      };
      street.drive(speeds, 160 + 6 * place);
    }
    street.drive_every(6, street.free_flow(), 0, 160);
    street.add_stream({"LBA", 0, {{15}}}, 150, 4);
    ASSERT_GT(street.delays(390, 400).least_s, 150);
    const auto& sent = street.uploads();
    const std::vector replayed(sent.upper_bound(switched_s - 30), sent.upper_bound(switched_s));
    street.run_until(switched_s);
    if (switched_s != 0) street.switch_maps();
    for (const auto& [second, fix] : replayed) street.traffic().add({&fix, 1}, fix.unix_ms, Use::kTracksOnly);
    EXPECT_LT(street.delays(480, 520).most_s, 150) << switched_s;
  }
}

TEST(BrokenFeed, AThrottledFeedKeepsItsStandstill) {
  Street street{kMain};
  const auto sent = [](double second) { return second < 500 ? second : 500 + 10 * (second - 500); };
  for (int place = 0; place < 14; ++place) street.halt(place, 200 + 4 * place, {.every_s = 60, .sent = sent});
  for (int start_s = 0; start_s < 600; start_s += 4)
    street.drive(street.free_flow(), start_s, {.every_s = 1, .sent = sent}, start_s + 40);
  ASSERT_GT(street.delays(490, 500).least_s, 200);
  EXPECT_GT(street.delays(505, 980).least_s, 200);
}

TEST(BrokenFeed, ALateFeedEndsItsJams) {
  for (const int late_s : {120, 300, 400, 480}) {
    for (const double batch_s : {1, 60}) {
      SCOPED_TRACE(testing::Message() << late_s << " s late, in batches of " << batch_s << " s");
      Street street{kMain};
      const auto sent = [=](double second) { return std::floor(second / batch_s) * batch_s + late_s; };
      street.drive_every(12, street.queue(900, 90, 0.7, 0, 600), 0, 1000, {.sent = sent});
      EXPECT_GT(street.delays(400 + late_s, 540 + late_s).least_s, 80);
      EXPECT_LT(street.delays(700 + late_s, 900 + late_s).most_s, 30);
    }
  }
}

TEST(BrokenFeed, ALateFeedIsNotAgedByTheRoadThatItsQueueHasLeft) {
  Street street{kMain};
  const Speeds longer = street.queue(700, 290, 1.5);
  const Speeds shorter = street.queue(900, 90, 0.7);
  const auto speeds = [&](double at_m, double second) { return (second < 400 ? longer : shorter)(at_m, second); };
  street.drive_every(8, speeds, 0, 1200, {.upload_delay_s = 400});
  for (int second = 700; second < 1500; second += 5) {
    ASSERT_GT(street.delays(second, second).least_s, 50) << second;
    ASSERT_TRUE(std::ranges::none_of(street.traffic().places().times().entries, &SquareFeed::has_old_jam)) << second;
  }
}

TEST(BrokenFeed, AQueueKeepsItsDelayOnceTheFeedHasStopped) {
  for (const auto& [length_m, m_s] : {std::pair{90, 0.7}, {150, 1.2}, {600, 3.0}}) {
    for (const int gap_s : {8, 40}) {
      for (const int takeover_s : {0, 700, 900}) {
        SCOPED_TRACE(testing::Message() << length_m << " m, a car every " << gap_s << " s, takeover " << takeover_s);
        Street street{kMain};
        const auto sent = [](double second) { return second < 600 ? std::optional{second} : std::nullopt; };
        street.drive_every(gap_s, street.queue(900, length_m, m_s), 0, 600, {.sent = sent});
        const double last_s = street.delays(605, 605).most_s;
        if (takeover_s != 0) {
          street.run_until(takeover_s);
          street.take_over();
        }
        const Street::Range delays = street.delays(std::max(takeover_s, 605) + 5, 1100);
        EXPECT_LT(delays.most_s, 1.2 * last_s);
        // Where drivers are few, their silence is no outage, so the jam ends.
        if (gap_s == 40) continue;
        EXPECT_GT(delays.least_s, last_s / 1.2);
      }
    }
  }
}

TEST(BrokenFeed, ALateSenderRaisesNoJamWhereTimelyCarsDrive) {
  Street street{kMain};
  const Speeds speeds = street.queue(900, 300, 1, 0, 600);
  street.drive_every(15, speeds, 0, 1500, {.upload_delay_s = 400});
  street.drive_every(45, speeds, 0, 1500);
  EXPECT_LT(street.delays(780, 1500).most_s, 40);
}

TEST(BrokenFeed, ABatchThatWaitedCountsUnlessItsJamIsTooOldForAFreshPlace) {
  for (const int late_s : {0, 230}) {
    for (const int outage_s : {100, 320, 2000}) {
      Street street{kMain};
      add_other_traffic(street, 0, 3000, 2);
      add_brief_creep(street, "FGH", 300 - late_s, 301);
      street.run_until(300);
      street.stall_until(300 + outage_s);
      if (late_s + outage_s > 540) {
        EXPECT_LT(street.delays(305 + outage_s, 680 + outage_s).most_s, 40) << late_s << " s, " << outage_s << " s";
        continue;
      }
      EXPECT_GT(street.delays(305 + outage_s, 305 + outage_s).least_s, 100) << late_s << " s, " << outage_s << " s";
      street.take_over();
      EXPECT_GT(street.delays(310 + outage_s, 400 + outage_s).least_s, 100) << late_s << " s, " << outage_s << " s";
      EXPECT_LT(street.delays(620 + outage_s, 625 + outage_s).most_s, 40) << late_s << " s, " << outage_s << " s";
      EXPECT_LT(street.delays(630 + outage_s, 680 + outage_s).most_s, 40) << late_s << " s, " << outage_s << " s";
    }
  }
}

TEST(BrokenFeed, ABatchThatWaitedYieldsToCarsThatGotThroughMeanwhile) {
  Street street{kMain};
  add_brief_creep(street, "FGH", 300, 301);
  for (const int second : {400, 450}) street.pass_at(second);
  street.run_until(300);
  street.stall_until(800);
  EXPECT_LT(street.delays(805, 900).most_s, 10);
}

TEST(BrokenFeed, ALongLineOnAQuietStreetShowsThoughItSoonFallsSilent) {
  Street street{kSideStreet};
  const auto sent = [](double second) { return second < 265 ? std::optional{second} : std::nullopt; };
  for (int place = 0; place < 8; ++place) street.halt(place, 200 + 2 * place, {.sent = sent});
  EXPECT_GT(street.delays(265, 500).least_s, 200);
}

TEST(BrokenFeed, ASilentJamEndsAsSoonForAnOwnerThatMakesNoEstimateWhileItCatchesUp) {
  const auto end_s = [](int caught_up_s) {
    Street street{kMain};
    add_other_traffic(street, 0, 900, 1);
    add_brief_creep(street, "FGH", 200);
    street.run_until(210);
    street.switch_maps();
    int second = 210;
    while (second < caught_up_s) {
      street.stall_until(++second);
      street.traffic().advance(Scene::kStartUnixMs + second * 1000);
    }
    for (; street.kmh("FG") < 7 && second < 900; second += 5) street.run_until(second);
    return second;
  };
  const int punctual_s = end_s(210);
  EXPECT_GT(punctual_s, 490);
  EXPECT_NEAR(end_s(330), punctual_s, 5);
}

TEST(BrokenFeed, ASilentJamLastsFiveMinutesWhoeverElseIsHeldUp) {
  for (const std::string route : {"DEF", "HIJ", "FGH"}) {
    Street street{kMain};
    add_other_traffic(street, 0, 800, 1);
    add_brief_creep(street, "FGH", 200);
    if (route != "FGH") add_brief_creep(street, route, 300);
    street.add({route, 230, {{15, 6}, {0.6, 60}}});
    for (int second = 205; second < 495; second += 5) {
      street.run_until(second);
      ASSERT_LT(street.kmh("FG"), 7) << route << " at " << second;
    }
    EXPECT_LT(street.delays(660, 700).most_s, 40) << route;
  }
}

TEST(BrokenFeed, ABatchThatIsSentAgainRevivesNoJam) {
  for (const int again_s : {420, 560, 800}) {
    for (const double clock_ahead_s : {0, 200}) {
      Street street{kMain};
      street.drive_every(15, street.queue(700, 600, 1.5, 0, 300), 20, 240, {.clock_ahead_s = clock_ahead_s});
      for (const auto& [at_s, fix] : std::multimap{street.uploads()}) {
        if (at_s >= 240 && at_s < 295) street.upload(fix, clock_ahead_s == 0 ? again_s : 340);
      }
      street.run_until(clock_ahead_s == 0 ? again_s - 30 : 335);
      if (clock_ahead_s == 0) street.take_over();
      EXPECT_LT(street.delays(again_s, again_s + 200).most_s, 40) << again_s << " s, clock " << clock_ahead_s;
    }
  }
}

TEST(BrokenFeed, OrdinaryTrafficThatIsSentAgainToANewOwnerChangesNothing) {
  const auto outcome = [](bool is_repeated) {
    Street street{kMain};
    street.drive_every(20, street.queue(0, 2000, 8), 0, 100);
    for (const auto& [at_s, fix] : std::multimap{street.uploads()}) {
      if (is_repeated && at_s >= 240 && at_s < 295) street.upload(fix, 410);
    }
    street.run_until(400);
    street.take_over();
    street.run_until(415);
    return std::pair{street.delay_s(), street.estimate().evidence};
  };
  EXPECT_NEAR(outcome(true).first, outcome(false).first, 20);
  EXPECT_EQ(outcome(true), outcome(false));
}

TEST(BrokenFeed, ABatchThatIsSentAgainAfterTenSilentMinutesChangesNoWait) {
  const auto delay_s = [](std::optional<int> again_s) {
    Street street{kMain, {.has_lights = true}};
    street.drive_past_signal(60, 40, 12, 200);
    for (const auto& [at_s, fix] : std::multimap{street.uploads()}) {
      if (again_s) street.upload(fix, *again_s);
    }
    street.drive_every(20, street.free_flow(), 400, 1200);
    street.run_until(1200);
    return street.delay_s();
  };
  EXPECT_NEAR(delay_s(450), delay_s({}), 1);
  for (int again_s = 750; again_s <= 1050; again_s += 100) EXPECT_NEAR(delay_s(again_s), delay_s({}), 1) << again_s;
}

TEST(BrokenFeed, ANewOwnerLearnsTheHalfHourUnderWay) {
  const auto lessons_after = [](void (Scene::*change)()) {
    Street street{kMain};
    street.drive_every(30, street.queue(0, 2000, 7), 0, 300);
    street.run_until(900);
    if (change != nullptr) (street.*change)();
    street.run_until(1805);
    const std::span<const history::Lesson> ended = street.traffic().ended_lessons();
    return std::vector(ended.begin(), ended.end());
  };
  const history::Lesson steady = lessons_after(nullptr).at(0);
  for (const auto change : {&Scene::take_over_exactly, &Scene::take_over, &Scene::switch_maps}) {
    const std::vector<history::Lesson> lessons = lessons_after(change);
    ASSERT_EQ(lessons.size(), 1);
    EXPECT_EQ(lessons[0].source, steady.source);
    ASSERT_EQ(lessons[0].roads.size(), steady.roads.size());
    for (size_t at = 0; at < steady.roads.size(); ++at) {
      EXPECT_NEAR(lessons[0].roads[at].going.pace, steady.roads[at].going.pace, 0.01);
      EXPECT_NEAR(lessons[0].roads[at].passages, steady.roads[at].passages, 0.01);
    }
  }
}

TEST(BrokenFeed, CarsThatHaltJustBeforeATakeoverLeaveTheOtherSideOfTheRoadFree) {
  const auto other_side_kmh = [](int stood_s) {
    Street street{kMain};
    for (int car = 0; car < 12; ++car) street.halt(car, 200, {.has_sensors = false});
    street.run_until(200 + stood_s);
    street.take_over();
    street.run_until(450);
    return street.kmh("GF");
  };
  EXPECT_GT(other_side_kmh(20), 40);
  for (const int stood_s : {0, 5, 10, 15}) EXPECT_GT(other_side_kmh(stood_s), 40) << stood_s;
}

TEST(BrokenFeed, ClocksThatAreBehindHideNoStandstill) {
  using Clocks = std::vector<double>;
  for (const Clocks& behind_s : {Clocks{0, 90, 150}, {150, 150, 150}, {180, 180, 180, 180}, {280, 0, 400}}) {
    for (const Road& road : {kMotorway, kMain}) {
      Street street{road};
      for (int second = 100; second < 495; second += 20) street.pass_at(second);
      for (int place = 0; place < std::ssize(behind_s); ++place)
        street.halt(place, 500 + 3 * place, {.clock_ahead_s = -behind_s[place]});
      EXPECT_GT(street.delays(630, 1500).least_s, 200) << road << ", " << testing::PrintToString(behind_s);
    }
  }
}

TEST(BrokenFeed, AQueueShowsUnderFixesThatAreFarApart) {
  for (const Road& road : {kMotorway, kMain}) {
    for (const double every_s : {60, 90, 120}) {
      Street street{road};
      const Speeds speeds = street.queue(900, 300, 1);
      street.drive_every(15, speeds, 0, 1200, {.every_s = every_s});
      const Street::Range delays = street.delays(700, 1200);
      EXPECT_GT(delays.least_s, street.true_delay_s(speeds, 0) / 2) << road << ", every " << every_s << " s";
      EXPECT_LT(delays.most_s, street.true_delay_s(speeds, 0) * 2.5) << road << ", every " << every_s << " s";
    }
  }
}

TEST(BrokenFeed, AQueueIsNotOverstatedUnderFixesTwoMinutesApart) {
  Street street{kMain};
  const Speeds speeds = street.queue(900, 300, 1);
  street.drive_every(15, speeds, 0, 1200, {.every_s = 120});
  const Street::Range delays = street.delays(700, 1200);
  EXPECT_GT(delays.least_s, street.true_delay_s(speeds, 0) / 2);
  EXPECT_LT(delays.most_s, street.true_delay_s(speeds, 0) * 2.5);
  test::expect_known_bug("traffic-jam-between-sparse-fixes-unseen",
                         delays.most_s < 1.5 * street.true_delay_s(speeds, 0));
}

// Drives a car that has no fixes from `from_m` to 1,250 m.
void drive_through_tunnel(Street& street, const Speeds& speeds, double start_s, double from_m = 850) {
  const double enters_s = start_s + from_m / kMain.m_s();
  const double leaves_s = start_s + 1250 / kMain.m_s() + street.true_delay_s(speeds, start_s);
  street.drive(speeds, start_s, {.sent = [=](double second) {
                 return second < enters_s || second > leaves_s ? std::optional{second} : std::nullopt;
               }});
}

TEST(BrokenFeed, AQueueInATunnelShowsUntilItEnds) {
  for (const double m_s : {0.7, 1.0, 2.0}) {
    for (const auto& [from_m, gap_s] : {std::pair{850, 15}, {850, 6}, {790, 15}, {700, 30}}) {
      SCOPED_TRACE(testing::Message() << m_s << " m/s, from " << from_m << " m, a car every " << gap_s << " s");
      Street street{kMain};
      const Speeds speeds = street.queue(900, 300, m_s, 0, 1200);
      for (int start_s = 0; start_s < 1600; start_s += gap_s) drive_through_tunnel(street, speeds, start_s, from_m);
      const Street::Range delays = street.delays(650, 1200);
      EXPECT_GT(delays.least_s, street.true_delay_s(speeds, 0) / 1.6);
      EXPECT_LT(delays.most_s, street.true_delay_s(speeds, 0) * 1.6);
      EXPECT_LT(street.delays(1340, 1600).most_s, 40);
    }
  }
}

TEST(BrokenFeed, AQueueInATunnelShowsWhereProbesAreFew) {
  for (const int gap_s : {3, 10}) {
    Street street{kMotorway};
    // In another square, so that the region's feed is alive.
    for (int second = 0; second < 900; second += 4)
      street.upload({1, Scene::kStartUnixMs + second * 1000, Coordinate::from_degrees(20, 20)}, second);
    const Speeds speeds = street.queue(900, 300, 1);
    for (int car = 0; car < 5; ++car) {
      const double start_s = 300 + gap_s * car;
      const double enters_s = start_s + 800 / kMotorway.m_s();
      const double leaves_s = start_s + 1400 / kMotorway.m_s() + street.true_delay_s(speeds, start_s);
      street.drive(speeds, start_s, {.sent = [=](double second) {
                     return second < enters_s || second > leaves_s ? std::optional{second} : std::nullopt;
                   }});
    }
    EXPECT_GT(street.delays(690, 720).least_s, 150) << gap_s;
  }
}

TEST(BrokenFeed, AQueueInATunnelOutlastsANewOwner) {
  const auto least_delay_s = [](bool changes_owner) {
    Street street{kMain};
    const Speeds speeds = street.queue(900, 300, 1);
    for (int start_s = 0; start_s < 1200; start_s += 15) drive_through_tunnel(street, speeds, start_s);
    street.run_until(700);
    if (changes_owner) street.take_over();
    return street.delays(705, 1200).least_s;
  };
  EXPECT_GT(least_delay_s(false), 140);
  EXPECT_GT(least_delay_s(true), 140);
}

TEST(BrokenFeed, AQueueThatFormsWhereCarsAreUnheardShowsAsSoonForANewOwner) {
  const auto delay_s = [](bool changes_owner) {
    Street street{kMain};
    const Speeds speeds = street.queue(900, 300, 1);
    for (int start_s = 0; start_s < 600; start_s += 15) drive_through_tunnel(street, speeds, start_s);
    street.run_until(250);
    if (changes_owner) street.take_over();
    return street.delays(450, 450).least_s;
  };
  EXPECT_GT(delay_s(false), 140);
  EXPECT_LT(delay_s(false), 560);
  test::expect_known_bug("traffic-new-owner-changes-verdicts", delay_s(true) > 140);
}

TEST(BrokenFeed, CarsAtAKerbAreNoJamAfterAGapInOneSendersFeed) {
  enum Past : uint8_t { kSteady, kYoung, kFlapping };
  for (const Past past : {kSteady, kYoung, kFlapping}) {
    for (const auto& [start_s, drive_on] : {std::pair{505, false}, {505, true}, {535, true}}) {
      for (const bool is_parked_here : {false, true}) {
        Street street{kMain};
        const Car car{.sent = [past](double second) {
          const bool is_lost = (second > 600 && second < 720) || (past == kYoung && second < 400) ||
                               (past == kFlapping && second > 350 && second < 480);
          return is_lost ? std::nullopt : std::optional{second};
        }};
        for (int place = 0; place < 6; ++place) {
          const Speeds stop = street.queue(1100 - 8 * place, 49, 0.0, 0, drive_on ? 700 : 1e9);
          street.drive(stop, start_s + 2 * place, car);
        }
        street.drive_every(45, street.free_flow(), 0, 1000, car);
        if (is_parked_here) street.add({"FG", 0, {{0, 1000}}});
        for (int second = 0; second < 1000; second += 4)
          street.upload({1, Scene::kStartUnixMs + second * 1000, Coordinate::from_degrees(20, 20)}, second);
        EXPECT_LT(street.delays(580, 950).most_s, 30) << "past " << +past << ", from " << start_s << ", driving on "
                                                      << drive_on << ", a parked phone " << is_parked_here;
      }
    }
  }
}

TEST(BrokenFeed, NorAreTheyForANewOwnerWhoMissesAPasserInAShortGap) {
  for (const int passes_s : {415, 430, 445}) {
    Street street{kMain};
    const Car car{
        .sent = [](double second) { return second < 400 || second > 465 ? std::optional{second} : std::nullopt; }};
    for (int place = 0; place < 6; ++place) street.halt(place, 375 + 2 * place, car);
    street.drive_every(70, street.free_flow(), passes_s - 73 - 350, 900, car);
    street.run_until(440);
    street.take_over();
    EXPECT_LT(street.delays(445, 800).most_s, 30) << passes_s;
  }
}

TEST(BrokenFeed, CarsAtAKerbAreNoJamForANewOwnerWhenTheFeedIsBack) {
  const auto most_delay_s = [](bool changes_owner) {
    Street street{kMain};
    const Car car{
        .sent = [](double second) { return second < 400 || second > 520 ? std::optional{second} : std::nullopt; }};
    for (int place = 0; place < 6; ++place) street.halt(place, 383 + 2 * place, car);
    street.drive_every(40, street.free_flow(), 0, 900, car);
    street.run_until(440);
    if (changes_owner) street.take_over();
    return street.delays(445, 800).most_s;
  };
  EXPECT_LT(most_delay_s(false), 30);
  EXPECT_LT(most_delay_s(true), 30);
}

TEST(BrokenFeed, DriversWhoSwitchOffForABreakMakeNoJam) {
  for (const int drivers : {1, 4}) {
    Street street{kMain};
    for (int driver = 0; driver < drivers; ++driver)
      drive_through_tunnel(street, street.queue(1100, 99, 0.0, 0, 400 + 20 * driver), 20 * driver);
    if (drivers > 1) street.drive_every(60, street.free_flow(), 0, 900);
    EXPECT_LT(street.delays(5, 900).most_s, 30) << drivers;
  }
}

}  // namespace
}  // namespace kestrel::traffic
