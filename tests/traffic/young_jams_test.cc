// The model of young jams, and the rules outside it, which must hold whatever it answers.
#include <gtest/gtest.h>

#include "traffic/estimate/sums/jam_question.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

void raise_nothing(std::span<JamQuestion> /*questions*/) {}

void raise_all(std::span<JamQuestion> questions) {
  for (JamQuestion& question : questions) question.delay_s = question.most_s;
}

// A queue that stands for a minute and a half at a time, and has few probes.
void add_long_waves(Street& street, int gap_s) {
  const auto waves = [](double at_m, double second) { return std::fmod(second + at_m / 5, 150) < 90 ? 0 : 15.0; };
  street.drive_every(gap_s, street.queue(500, 900, waves, 200), 0, 900);
}

// The answers from the first minute on.
std::vector<double> delays_by(const JudgeJams& judge, const std::function<void(Street&)>& add_cars,
                              const std::function<void(Street&)>& each_round = nullptr) {
  Street street{kMain};
  street.judge_jams_by(judge);
  add_cars(street);
  std::vector<double> delays;
  for (int second = 60; second <= 900; second += 5) {
    delays.push_back(street.delays(second, second).most_s);
    if (each_round) each_round(street);
  }
  return delays;
}

ptrdiff_t answers_over(double least_s, const std::vector<double>& delays) {
  return std::ranges::count_if(delays, [=](double delay_s) { return delay_s >= least_s; });
}

TEST(YoungJams, LongWavesShowMinutesSoonerAndInMoreAnswers) {
  for (const int gap_s : {60, 80, 110}) {
    const auto add_cars = [=](Street& street) { add_long_waves(street, gap_s); };
    EXPECT_GT(answers_over(60, delays_by(nullptr, add_cars)), answers_over(60, delays_by(raise_nothing, add_cars)) + 20)
        << gap_s;
  }
}

TEST(YoungJams, NoDelayIsEverLowered) {
  for (const int gap_s : {10, 40, 110}) {
    const auto add_cars = [=](Street& street) { add_long_waves(street, gap_s); };
    const std::vector<double> without = delays_by(raise_nothing, add_cars);
    const std::vector<double> with = delays_by(nullptr, add_cars);
    for (size_t at = 0; at < with.size(); ++at) EXPECT_GE(with[at], without[at]) << gap_s << " s apart, answer " << at;
  }
}

TEST(YoungJams, OneDeviceRaisesNoneWhateverTheModelSays) {
  for (const double m_s : {0.0, 0.3, 1.0, 2.5}) {
    const auto add_cars = [=](Street& street) {
      street.drive(street.queue(700, 600, m_s), 100);
      street.add_stream({"FEDCBA", 0, {{kMain.m_s()}}}, 90, 10);
    };
    EXPECT_EQ(delays_by(raise_all, add_cars), delays_by(raise_nothing, add_cars)) << m_s;
  }
}

TEST(YoungJams, NorDoesALineThatOthersPass) {
  const auto add_cars = [](Street& street) {
    street.drive_every(120, street.queue(900, 150, 0.3), 0, 900);
    street.drive_every(20, street.free_flow(), 0, 900);
  };
  EXPECT_EQ(delays_by(raise_all, add_cars), delays_by(raise_nothing, add_cars));
}

// Each time, two cars crawl up to a junction for under a minute, just after a dozen have driven through it.
TEST(YoungJams, NorDoesARoadThatHasJustBeenFlowing) {
  const auto add_cars = [](Street& street) {
    for (int start_s = 0; start_s < 800; start_s += 130) {
      street.drive_every(5, street.free_flow(), start_s, start_s + 60);
      for (const int later_s : {62, 66}) street.drive(street.queue(1100, 55, 1.0), start_s + later_s);
    }
  };
  EXPECT_EQ(delays_by(raise_all, add_cars), delays_by(raise_nothing, add_cars));
}

TEST(YoungJams, ARepeatedFixAndAFollowersCopyChangeNothing) {
  const auto add_cars = [](Street& street) { add_long_waves(street, 80); };
  const auto add_twice = [&](Street& street) {
    add_cars(street);
    for (const auto& [at_s, fix] : std::multimap{street.uploads()}) street.upload(fix, at_s + 7);
  };
  const std::vector<double> plain = delays_by(nullptr, add_cars);
  EXPECT_EQ(delays_by(nullptr, add_twice), plain);
  EXPECT_EQ(delays_by(nullptr, add_cars, [](Street& street) { street.take_over_by(Serializer::saving_unredacted()); }),
            plain);
}

}  // namespace
}  // namespace kestrel::traffic
