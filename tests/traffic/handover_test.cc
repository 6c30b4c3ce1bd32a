// Random streets give the same answers whoever owns them, and however often a batch is sent. The owners are real
// Trackers, which start from stored seals and replay what those ask for.
#include <gtest/gtest.h>

#include <ranges>

#include "ingest/owner/evidence_format.h"
#include "ingest/owner/tracker.h"
#include "snapshot/format.h"
#include "support/known_bug.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr int kSeconds = 900;
constexpr int kRoundS = 5;
constexpr int kProbesKeptS = 45;
constexpr uint64_t kSeeds = 270;

class RandomStreet {
 public:
  // Plain ones have no mapped tunnel or kerb lane, and are never without an owner for over 30 s.
  explicit RandomStreet(uint64_t seed, bool is_plain = false)
      : random_(seed),
        kind_(static_cast<Kind>(seed % (is_plain ? kMappedTunnel : kKinds))),
        road_(kRoads[pick({0, 1, 1, 2})]),
        street_(road_,
                {.has_lights = kind_ == kSignal, .has_tunnel = kind_ == kMappedTunnel || kind_ == kBlockedTunnel}) {
    car_ = {.every_s = pick({2., 4., 4., 8., has_tunnel() ? 4. : 15.}), .has_sensors = random_.chance(0.8)};
    add_cars();
    const int gap_s = pick({0, 0, 40, 65, 120, 250}) * !has_tunnel();
    const double lost_s = random_.uniform(250, 550);
    std::erase_if(street_.uploads(), [&](const auto& one) { return one.first > lost_s && one.first < lost_s + gap_s; });
    about_ =
        fmt::format("seed {}: kind {}, {} km/h, every {} s, sensors {}, since {:.0f} s, {} s lost from {:.0f} s", seed,
                    static_cast<int>(kind_), road_.kmh, car_.every_s, car_.has_sensors, since_s_, gap_s, lost_s);
  }

  const std::string& about() const { return about_; }
  Street& street() { return street_; }
  // In an unmapped tunnel, only once cars have come out of its queue. In a blocked one, once they are missed.
  int some_round() {
    return kRoundS *
           static_cast<int>(random_.uniform(kind_ == kTunnel || kind_ == kBlockedTunnel ? 500 : 150, 750) / kRoundS);
  }
  template <typename T>
  T pick(std::initializer_list<T> all) {
    return std::data(all)[static_cast<size_t>(random_.uniform(0, static_cast<double>(all.size())))];
  }

 private:
  enum Kind : uint8_t {
    kSlowFlow,
    kQueue,
    kStandstill,
    kKerb,
    kSignal,
    kTunnel,
    kMappedTunnel,
    kBlockedTunnel,
    kKerbLane,
    kKinds
  };

  bool has_tunnel() const { return kind_ == kTunnel || kind_ == kMappedTunnel || kind_ == kBlockedTunnel; }

  void add_cars() {
    since_s_ = random_.uniform(150, 450);
    const double until_s = since_s_ + pick({200, 350, 1000});
    const double gap_s = pick({8, 15, 30});
    const Speeds queue = street_.queue(900, pick({100, 300}), pick({0.7, 1., 2.}), since_s_, until_s);
    switch (kind_) {
      case kSlowFlow:
        return street_.drive_every(gap_s, street_.queue(0, 2000, road_.m_s() * pick({0.5, 1.})), 0, kSeconds, car_);
      case kQueue:
        return street_.drive_every(gap_s, queue, 0, kSeconds, car_);
      case kSignal:
        return street_.drive_past_signal(pick({30, 60, 90}), 35, static_cast<int>(gap_s), kSeconds, car_);
      case kKerbLane:
        street_.drive_every(25, street_.queue(1050, pick({30, 60}), pick({0.6, 1.})), 0, kSeconds, car_);
        return street_.drive_every(pick({30, 40, 60}), street_.free_flow(), 0, kSeconds, car_);
      case kBlockedTunnel:
        return add_tunnel(street_.queue(1000, 99, 0.0, 150, pick({800, 1500})), gap_s);
      case kMappedTunnel:
      case kTunnel:
        return add_tunnel(street_.queue(900, 300, pick({1., 2.}), 0, until_s), gap_s);
      default:
        break;
    }
    for (int place = pick({3, 5, 11}); place >= 0; --place) street_.halt(place, since_s_ + 3 * place, car_);
    const double passed_until_s = kind_ == kKerb ? kSeconds : since_s_ - 1200 / road_.m_s();
    street_.drive_every(pick({10, 20, 40}), street_.free_flow(), 0, passed_until_s, car_);
  }

  void add_tunnel(const Speeds& speeds, double gap_s) {
    const double mouth_m = kind_ == kTunnel ? 850 : 800;
    for (double start_s = 0; start_s < kSeconds; start_s += gap_s) {
      Car car = car_;
      const double leaves_s = start_s + (mouth_m + 400) / road_.m_s() + street_.true_delay_s(speeds, start_s);
      car.sent = [&](double second) {
        return second < start_s + mouth_m / road_.m_s() || second > leaves_s ? std::optional{second} : std::nullopt;
      };
      street_.drive(speeds, start_s, car);
    }
  }

  Random random_;
  Kind kind_;
  Road road_;
  Street street_;
  Car car_;
  double since_s_ = 0;
  std::string about_;
};

struct Events {
  // When an owner is lost, and for how long there is none.
  std::map<int, int> changes;
  // When the batch of an earlier second is sent again.
  std::multimap<int, int> repeats;
};

// One batch a second, in one log.
class Replica {
 public:
  Replica(Street& street, const Events& events) : map_(street.town().map()), events_(events) {
    std::vector<std::vector<Fix>> sent(kSeconds + 1);
    for (const auto& [at_s, fix] : street.uploads()) {
      if (at_s < kSeconds) sent[static_cast<size_t>(at_s) + 1].push_back(fix);
    }
    for (int second = 0; second <= kSeconds; ++second) {
      std::string& part = log_.emplace_back();
      for (const Fix& fix : sent[second]) pack_fix(fix, unix_ms(second), part);
      for (auto [again, end] = events.repeats.equal_range(second); again != end; ++again) {
        for (const Fix& fix : sent[again->second]) pack_fix(fix, unix_ms(second), part);
      }
    }
  }

  // By the second of each seal.
  std::map<int, Estimate> run() {
    std::map<int, Estimate> all;
    for (int second = 1; second <= kSeconds; ++second) {
      read_until(second);
      if (second % kRoundS != 0) continue;
      const ingest::Draft draft = tracker_->draft(unix_ms(second));
      all[second] = draft.estimate;
      const auto change = events_.changes.find(second);
      if (change == events_.changes.end()) continue;
      second += change->second;
      take_over(draft, second);
    }
    return all;
  }

 private:
  static int64_t unix_ms(int second) { return Scene::kStartUnixMs + int64_t{1000} * second; }

  void read_until(int second) {
    store::RegionRead read;
    for (; read_ < second; ++read_) {
      const store::Receipt receipt{kWriter, {1, static_cast<uint64_t>(read_ + 1)}};
      if (!log_[read_ + 1].empty()) read.items.push_back({receipt, log_[read_ + 1]});
      read.coverage.extend(receipt);
    }
    tracker_->take({&read, 1}, unix_ms(second));
  }

  void take_over(const ingest::Draft& last, int second) {
    const std::string speeds = snapshot::encode_speeds(map_, RegionId{0}, last.estimate.speeds, last.estimate.waits);
    const snapshot::pb::Seal start = ingest::start_at(last.seal, stamp_from_ms(unix_ms(second)));
    tracker_.emplace(map_, RegionId{0}, 1, start);
    value_or_fail(tracker_->restore(value_or_fail(
        ingest::decode_estimate(map_, {RegionId{0}, speeds, ingest::encode_evidence(last.estimate).whole()}))));
    const auto index_of = [](const auto& coverage) {
      return static_cast<int>(store::Coverage{coverage}.of(kWriter).index);
    };
    read_ = std::clamp(second - kProbesKeptS, index_of(start.replay_from()), index_of(start.coverage()));
  }

  static constexpr store::MemberId kWriter{1};
  map::Map map_;
  Events events_;
  std::vector<std::string> log_;
  int read_ = 0;
  std::optional<ingest::Tracker> tracker_{std::in_place, map_, RegionId{0}, 1, snapshot::pb::Seal{}};
};

std::map<int, double> delays_of(Street& street, const Events& events) {
  std::map<int, double> delays;
  for (const auto& [second, estimate] : Replica{street, events}.run()) delays[second] = street.delay_s(estimate);
  return delays;
}

Events some_changes(RandomStreet& scene, bool is_plain = false) {
  Events events;
  for (int count = scene.pick({1, 1, 3}); count > 0; --count)
    events.changes[scene.some_round()] = is_plain ? scene.pick({0, 5, 30}) : scene.pick({0, 5, 30, 60});
  return events;
}

void add_repeats(RandomStreet& scene, Events& events) {
  for (int run = 0; run < 3; ++run) {
    const int again = scene.some_round();
    const int first = std::max(again - scene.pick({60, 120, 300, 540}), 0);
    for (int second = first; second < first + 55; ++second) events.repeats.emplace(again, second);
  }
}

// A delay may come or go half a minute sooner or later. It may be twice as large, as a metre of GPS error decides
// whether a standstill fills one more cell.
std::string changed_verdicts(uint64_t seed, bool is_plain) {
  RandomStreet scene{seed, is_plain};
  Events events = some_changes(scene, is_plain);
  add_repeats(scene, events);
  const std::map<int, double> steady = delays_of(scene.street(), {});
  std::string wrong;
  for (const auto& [second, delay_s] : delays_of(scene.street(), events)) {
    // A blocked tunnel may clear just after the scene's end.
    if (!is_plain && second > kSeconds - 30) break;
    const auto near = std::ranges::subrange(steady.lower_bound(second - 30), steady.upper_bound(second + 30));
    const auto [least_s, most_s] = std::ranges::minmax(near | std::views::values);
    if (delay_s < least_s / 2 - 30 || delay_s > most_s * 2 + 45)
      wrong += fmt::format(" {}: {:.0f} for {:.0f};", second, delay_s, steady.at(second));
  }
  return wrong.empty() ? wrong : scene.about() + ", changes " + testing::PrintToString(events.changes) + wrong;
}

TEST(Handover, ANewOwnerChangesNoVerdict) {
  for (uint64_t seed = 0; seed < 240; ++seed) EXPECT_EQ(changed_verdicts(seed, true), "");
}

TEST(Handover, NorInTunnelsOrKerbLanesOrAfterAMinuteWithNone) {
  constexpr std::array<uint64_t, 2> kStillChanged{17, 101};
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    const std::string changed = changed_verdicts(seed, false);
    if (std::ranges::count(kStillChanged, seed) != 0) {
      test::expect_known_bug("traffic-new-owner-changes-verdicts", changed.empty());
    } else {
      EXPECT_EQ(changed, "");
    }
  }
}

// This fails if a class's `serialize` leaves out some of its state.
TEST(Handover, SavedAndLoadedStateGivesTheSameBytes) {
  for (uint64_t seed = 0; seed < 90; ++seed) {
    RandomStreet steady{seed};
    RandomStreet handed_on{seed};
    for (int second = kRoundS; second <= kSeconds; second += kRoundS) {
      const auto bytes_of = [second](Street& street) {
        street.run_until(second);
        const Estimate& estimate = street.estimate();
        return std::pair{ingest::replaceable_part(estimate), ingest::encode_evidence(estimate).whole()};
      };
      ASSERT_TRUE(bytes_of(handed_on.street()) == bytes_of(steady.street())) << steady.about() << ": at " << second;
      handed_on.street().take_over_by(Serializer::saving_unredacted());
    }
  }
}

// The most by which a delay differs from a steady owner's, after three takeovers or one in every round.
double most_change_by_checkpoints_s(bool in_every_round) {
  double most_s = 0;
  for (uint64_t seed = 0; seed < 90; ++seed) {
    RandomStreet steady{seed};
    RandomStreet handed_on{seed};
    const std::array changes{handed_on.some_round(), handed_on.some_round(), handed_on.some_round()};
    for (int second = kRoundS; second <= kSeconds; second += kRoundS) {
      const auto delay_s = [second](Street& street) {
        street.run_until(second);
        return street.delay_s(street.estimate());
      };
      const double steady_s = delay_s(steady.street());
      most_s = std::max(most_s, std::abs(delay_s(handed_on.street()) - steady_s));
      if (in_every_round || std::ranges::count(changes, second) != 0) handed_on.street().take_over_exactly();
    }
  }
  return most_s;
}

TEST(Handover, WhatACheckpointLeavesOutForPrivacyChangesNoDelay) { EXPECT_LT(most_change_by_checkpoints_s(false), 1); }

TEST(Handover, NorIfTheOwnerChangesInEveryRound) {
  test::expect_known_bug("traffic-new-owner-changes-verdicts", most_change_by_checkpoints_s(true) < 1);
}

TEST(Handover, AStandstillOutlastsARestartUntilItsCarsLeave) {
  for (const Road& road : {kMain, kSideStreet}) {
    for (const int cars : {3, 6, 20}) {
      for (const int down_s : {0, 60}) {
        SCOPED_TRACE(testing::Message() << road << ", " << cars << " cars, down for " << down_s << " s");
        Street street{road};
        for (int place = 0; place < cars; ++place)
          street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 1800), 3 * place);
        std::erase_if(street.uploads(), [&](const auto& one) { return one.first > 500 && one.first < 500 + down_s; });
        const double before_s = street.delays(450, 500).least_s;
        ASSERT_GT(before_s, 100);
        street.take_over();
        EXPECT_GT(street.delays(505, 1800).least_s, before_s / 2);
        EXPECT_LT(street.delays(2100, 2200).most_s, 30);
      }
    }
  }
}

TEST(Handover, AStandstillOutlastsNewNamesForItsCarsUntilTheyLeave) {
  Street street{kMain};
  for (int place = 0; place < 6; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 1800), 3 * place);
  for (auto& [sent_s, fix] : street.uploads()) fix.driver += sent_s > 500 ? 500 : 0;
  const double before_s = street.delays(450, 500).least_s;
  for (const auto& [from_s, until_s] : {std::pair{505, 1100}, {1105, 1800}}) {
    street.take_over();
    street.traffic().note_renaming(stamp_from_ms(Scene::kStartUnixMs + 500'000));
    EXPECT_GT(street.delays(from_s, until_s).least_s, before_s / 2);
  }
  EXPECT_LT(street.delays(2100, 2200).most_s, 30);
}

TEST(Handover, AStandstillOutlastsTwoNewOwnersInARow) {
  const auto least_share = [](bool has_second_owner) {
    Street street{kMain};
    for (int place = 0; place < 6; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 1800), 3 * place);
    const double before_s = street.delays(450, 500).least_s;
    street.take_over();
    street.run_until(590);
    if (has_second_owner) street.take_over();
    return street.delays(595, 1800).least_s / before_s;
  };
  EXPECT_GT(least_share(false), 0.5);
  EXPECT_GT(least_share(true), 0.5);
}

TEST(Handover, ParkedPhonesDoNotKeepUpAStandstillThatHasLeft) {
  // Either its cars go on reporting and then leave, or they fall silent and the phones are further down the road.
  for (const bool fall_silent : {false, true}) {
    Street street{kMain};
    for (int place = 0; place < 4; ++place) {
      street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 700), 3 * place, {}, fall_silent ? 500 : 3000);
      const double parked_m = (fall_silent ? 1180 : 1100) - 8 * place;
      street.drive(street.queue(parked_m, 99, 0.0, -1e9), -300,
                   {.sent = [](double second) { return second > 100 ? std::optional{second} : std::nullopt; }});
    }
    ASSERT_GT(street.delays(450, 500).least_s, 100);
    street.take_over();
    EXPECT_LT(street.delays(1100, 1500).most_s, 30) << fall_silent;
  }
}

// Long after the cars of a standstill have fallen silent. Other phones have been parked among them all along.
double delay_beside_parked_phones_s(double silent_s) {
  Street street{kMain};
  for (int place = 0; place < 6; ++place) {
    street.drive(street.queue(1100 - 8 * place, 99, 0.0), 3 * place, {}, silent_s);
    street.drive(street.queue(1100 - 8 * place, 99, 0.0, -1e9), -300,
                 {.sent = [](double second) { return second > 0 ? std::optional{second} : std::nullopt; }});
  }
  EXPECT_GT(street.delays(450, 500).least_s, 100);
  street.take_over();
  return street.delays(1000, 1500).most_s;
}

TEST(Handover, ParkedPhonesDoNotKeepUpAStandstillThatHasFallenSilent) {
  for (const int silent_s : {400, 490}) EXPECT_LT(delay_beside_parked_phones_s(silent_s), 30) << silent_s;
}

TEST(Handover, AStandstillAmongParkedPhonesLastsUntilItsOwnCarsLeave) {
  for (const int second_owner_s : {510, 545, 700}) {
    SCOPED_TRACE(second_owner_s);
    Street street{kMain};
    for (int place = 0; place < 6; ++place) {
      street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 1500), 3 * place);
      street.drive(street.queue(1100 - 8 * place, 99, 0.0, -1e9), -300,
                   {.sent = [](double second) { return second > 0 ? std::optional{second} : std::nullopt; }});
    }
    const double before_s = street.delays(450, 500).least_s;
    street.take_over();
    street.run_until(second_owner_s);
    street.switch_maps();
    EXPECT_GT(street.delays(second_owner_s + 5, 1500).least_s, before_s / 2);
    EXPECT_LT(street.delays(1650, 2200).most_s, 30);
  }
}

// Phones in cars that are parked by a line at 1,100 m, which are on between two times.
void park(Street& street, int phones, double on_s, double off_s = 3000) {
  for (int place = 0; place < phones; ++place) {
    street.drive(street.queue(1100 - 8 * place, 99, 0.0, -1e9), -300,
                 {.sent = [=](double second) { return second > on_s ? std::optional{second} : std::nullopt; }}, off_s);
  }
}

TEST(Handover, AStandstillOutlastsParkedPhonesThatGoOff) {
  for (const int off_s : {495, 565, 800}) {
    Street street{kMain};
    for (int place = 0; place < 4; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 1500), 3 * place);
    park(street, 4, 0);
    park(street, 4, 0, off_s);
    const double before_s = street.delays(450, 500).least_s;
    ASSERT_GT(before_s, 100);
    street.take_over();
    EXPECT_GT(street.delays(505, 1500).least_s, before_s / 2) << off_s;
    EXPECT_LT(street.delays(1650, 2200).most_s, 30) << off_s;
  }
}

TEST(Handover, AStandstillOutlastsParkedPhonesThatGoOffBeforeALongRestart) {
  Street street{kMain};
  for (int place = 0; place < 4; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0), 3 * place);
  park(street, 4, 0);
  park(street, 4, 0, 495);
  std::erase_if(street.uploads(), [](const auto& one) { return one.first > 500 && one.first < 570; });
  ASSERT_GT(street.delays(450, 500).least_s, 100);
  street.take_over();
  EXPECT_GT(street.delays(505, 1500).least_s, 100);
}

TEST(Handover, AStandstillAmongParkedPhonesEndsOnceItsOwnGoOff) {
  Street street{kMain};
  for (int place = 0; place < 4; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0), 3 * place, {}, 800);
  park(street, 8, 0);
  street.run_until(500);
  street.take_over();
  EXPECT_LT(street.delays(1300, 1500).most_s, 30);
  for (const int second : {1600, 1620}) street.pass_at(second);
  EXPECT_LT(street.delays(1700, 2000).most_s, 30);
}

TEST(Handover, AStandstillAmongParkedPhonesEndsOnceItCreepsAway) {
  for (const int creeps_s : {0, 100}) {
    for (const int leaves_s : {502, 520, 560, 640}) {
      Street street{kMain};
      for (int place = 0; place < 4; ++place) {
        const Speeds speeds = [=](double, double second) { return second < leaves_s ? 0 : 2; };
        const Speeds stands = street.queue(1100 - 8 * place, 999, speeds, 0, leaves_s + creeps_s);
        street.drive(stands, 3 * place);
      }
      park(street, 8, 0);
      std::erase_if(street.uploads(), [](const auto& one) { return one.first > 500 && one.first < 530; });
      ASSERT_GT(street.delays(450, 500).least_s, 100);
      street.take_over();
      EXPECT_LT(street.delays(1200, 1500).most_s, 30) << creeps_s << ", " << leaves_s;
    }
  }
}

TEST(Handover, PhonesThatComeOnDoNotKeepUpAStandstillThatHasLeft) {
  for (const int on_s : {600, 680, 710, 730, 850}) {
    Street street{kMain};
    for (int place = 0; place < 3; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 700), 3 * place);
    park(street, 1, 0);
    park(street, 3, on_s);
    street.run_until(500);
    street.take_over();
    EXPECT_GT(street.delays(505, 700).least_s, 100) << on_s;
    EXPECT_LT(street.delays(850, 1500).most_s, 30) << on_s;
  }
}

TEST(Handover, PhonesThatComeOnAtItsTailDoNotKeepUpALongLineThatHasLeft) {
  Street street{kMain};
  for (int place = 0; place < 12; ++place) street.drive(street.queue(1180 - 8 * place, 99, 0.0, 0, 700), 3 * place);
  street.drive(street.queue(1180, 99, 0.0, -1e9), -300,
               {.sent = [](double second) { return second > 0 ? std::optional{second} : std::nullopt; }});
  park(street, 8, 620);
  street.run_until(500);
  street.take_over();
  EXPECT_GT(street.delays(505, 700).least_s, 100);
  EXPECT_LT(street.delays(850, 1500).most_s, 30);
}

TEST(Handover, PhonesThatComeOnDoNotBringBackAStandstillThatLeftInARestart) {
  Street street{kMain};
  for (int place = 0; place < 3; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 502), 3 * place);
  park(street, 3, 700);
  std::erase_if(street.uploads(), [](const auto& one) { return one.first > 500 && one.first < 530; });
  street.run_until(500);
  street.take_over();
  EXPECT_LT(street.delays(850, 1500).most_s, 30);
}

TEST(Handover, AStandstillOutlastsParkedCarsThatDriveOff) {
  Street street{kMain};
  for (int place = 0; place < 4; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0), 3 * place);
  for (int place = 0; place < 3; ++place) {
    street.drive(street.queue(1100 - 8 * place, 99, 0.0, -1e9, 600), -300,
                 {.sent = [](double second) { return second > 0 ? std::optional{second} : std::nullopt; }});
  }
  street.run_until(500);
  street.take_over();
  EXPECT_GT(street.delays(505, 595).least_s, 100);
  EXPECT_GT(street.delays(700, 1200).least_s, 100);
}

TEST(Handover, AStandstillThatHasLeftIsNotBroughtBackByParkedPhonesThatWereSilent) {
  Street street{kMain};
  const auto sent = [](double second) {
    return second > 0 && (second < 540 || second > 680) ? std::optional{second} : std::nullopt;
  };
  for (int place = 0; place < 4; ++place) {
    street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 630), 3 * place);
    street.drive(street.queue(1100 - 8 * place, 99, 0.0, -1e9), -300, {.sent = sent});
  }
  street.run_until(500);
  street.take_over();
  EXPECT_GT(street.delays(505, 625).least_s, 100);
  EXPECT_LT(street.delays(850, 1200).most_s, 30);
}

TEST(Handover, AStandstillWhoseFeedIsBackLaterThanThatOfOthersIsNotLost) {
  Street street{kMain};
  for (int place = 0; place < 6; ++place) street.halt(place, 100 + 3 * place);
  std::erase_if(street.uploads(), [](const auto& one) { return one.first > 500 && one.first < 700; });
  street.add_stream({.route = "HIJK", .phases = {{10}}}, 150, 10);
  const double before_s = street.delays(450, 500).least_s;
  street.take_over();
  EXPECT_GT(street.delays(505, 735).least_s, before_s / 2);
  EXPECT_GT(street.delays(740, 1500).least_s, before_s / 2);
}

TEST(Handover, AStandstillThatFormsInARestartShows) {
  Street street{kMain};
  for (int place = 0; place < 6; ++place) street.halt(place, 510 + 3 * place);
  std::erase_if(street.uploads(), [](const auto& one) { return one.first > 500 && one.first < 540; });
  street.run_until(500);
  street.take_over();
  EXPECT_GT(street.delays(700, 1000).least_s, 100);
}

TEST(Handover, AStandstillThatDrivesOffInARestartEnds) {
  Street street{kMain};
  for (int place = 0; place < 6; ++place) street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 502), 3 * place);
  std::erase_if(street.uploads(), [](const auto& one) { return one.first > 500 && one.first < 530; });
  EXPECT_GT(street.delays(450, 500).least_s, 100);
  street.take_over();
  EXPECT_LT(street.delays(700, 1000).most_s, 30);
}

TEST(Handover, AStandstillThatWasJustPullingAwayEnds) {
  Street street{kMain};
  for (int place = 0; place < 6; ++place)
    street.drive(street.queue(1100 - 8 * place, 99, 0.0, 0, 493), 3 * place, {.every_s = 2});
  street.run_until(500);
  ASSERT_TRUE(std::ranges::all_of(street.estimate().spells, &Spell::is_pulling_away));
  street.take_over();
  EXPECT_LT(street.delays(620, 1000).most_s, 30);
}

TEST(Handover, BatchesThatAreSentAgainChangeNothing) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    RandomStreet scene{seed};
    Events events = seed % 5 == 0 ? Events{} : some_changes(scene);
    const std::map<int, Estimate> once = Replica{scene.street(), events}.run();
    add_repeats(scene, events);
    // A new owner finds the cars by the latest batches, and a repeat among those shows it a little more of them.
    std::erase_if(events.repeats, [&](const auto& repeat) {
      return events.changes.lower_bound(repeat.first) != events.changes.upper_bound(repeat.first + 70);
    });
    for (const auto& [second, estimate] : Replica{scene.street(), events}.run()) {
      const Estimate& expected = once.at(second);
      if (estimate.speeds == expected.speeds && estimate.evidence == expected.evidence) continue;
      ADD_FAILURE() << scene.about() << ", changes " << testing::PrintToString(events.changes) << ": at " << second
                    << " s";
      break;
    }
  }
}

}  // namespace
}  // namespace kestrel::traffic
