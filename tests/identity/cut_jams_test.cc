// A standstill through a switch to a map with more side streets.
#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "identity/extracts.h"
#include "map/geometry.h"
#include "traffic/carry_over.h"

namespace kestrel::traffic {
namespace {

constexpr RegionId kRegion{0};
constexpr int kSwitchS = 360;
constexpr int kEndS = 460;

// The second at which the fix of a given second is sent.
using Feed = std::function<int(int)>;

int64_t unix_ms(int second) { return 1'800'000'000'000 + int64_t{1000} * second; }

import::DrawnOsm streets() {
  return import::DrawnOsm{{"A       B    CDE F  G       H   I",  //
                           "        J    KLM N  O       P    ",  //
                           "                                 ",  //
                           "Y                               Z"}}
      .way("ABCDEFGHI", "highway=primary")
      .way("YZ", "highway=primary")
      .way("AY")
      .way("IZ")
      .way("BJ")
      .way("HP");
}

class CutJams : public testing::Test {
 protected:
  // From second 60 on, ten cars halt. Others keep driving along the next street.
  void drive(double head_m, const Feed& feed) {
    uploads_.clear();
    for (int car = 0; car < 10; ++car) drive(-75 + 6 * car, 0, 1e9, feed);
    for (int car = 0; car < 10; ++car) drive(-15 + 6 * car, 0, head_m - 8 * car, feed);
    for (int start_s = -120; start_s < kEndS; start_s += 10) drive(start_s, -300, 1e9, feed);
  }

  void expect_delay_of_either_map() const {
    const std::vector<double> whole = delays_s(whole_, whole_);
    const std::vector<double> cut = delays_s(cut_, cut_);
    const std::vector<double> switched = delays_s(whole_, cut_);
    for (size_t round = 0; round < whole.size(); ++round) {
      ASSERT_GT(whole[round], 150) << round;
      ASSERT_GT(switched[round], 0.8 * std::min(whole[round], cut[round])) << round;
      ASSERT_LT(switched[round], 1.2 * std::max(whole[round], cut[round])) << round;
    }
  }

 private:
  void drive(int start_s, double north_m, double stop_m, const Feed& feed) {
    const Plane plane{whole_.junction(whole_.segment(test::segment_named(whole_, "AB")).tail)};
    ++driver_;
    double at_m = 0;
    for (int second = start_s; second < kEndS && at_m < 1600; ++second) {
      const double m_s = at_m >= stop_m ? 0 : std::min(12.0, std::sqrt(4 * (stop_m - at_m)) + 0.5);
      const Fix fix{driver_, unix_ms(second), plane.to_coordinate({at_m, north_m}), 90, static_cast<float>(m_s), 5};
      if (second > 0 && (second + driver_) % 4 == 0) uploads_[feed(second)].push_back(fix);
      at_m += m_s;
    }
  }

  // Of each round after the switch.
  std::vector<double> delays_s(const map::Map& before, const map::Map& after) const {
    RegionTraffic traffic{before, kRegion, {}};
    std::vector<double> delays;
    for (int second = 1; second <= kEndS; ++second) {
      if (uploads_.contains(second)) traffic.add(uploads_.at(second), unix_ms(second));
      traffic.advance(unix_ms(second));
      if (second % 5 != 0) continue;
      const Estimate estimate = traffic.estimate();
      if (second > kSwitchS) delays.push_back(delay_s(after, estimate));
      if (second != kSwitchS) continue;
      CarryOver carry{before, after, kRegion};
      carry.add(kRegion, estimate);
      const Places::Times places = traffic.places().times();
      traffic = {after, kRegion, {}};
      traffic.restore(places, unix_ms(second));
      value_or_fail(traffic.restore(carry.estimate(), unix_ms(second)));
    }
    return delays;
  }

  static double delay_s(const map::Map& map, const Estimate& estimate) {
    double seconds = 0;
    for (const SegmentId id : map.region(kRegion).segments) {
      const map::Segment& segment = map.segment(id);
      if (estimate.evidence[id.value] == kJamEvidence)
        seconds += segment.length_cm * 0.036 * (1 / estimate.speeds[id.value].kmh() - 1 / segment.free_flow.kmh());
    }
    return seconds;
  }

  map::Map whole_ = test::map_of(streets());
  map::Map cut_ = test::map_of(streets().way("CK").way("DL").way("EM").way("FN").way("GO"));
  std::map<int, std::vector<Fix>> uploads_;
  DriverHash driver_ = 0;
};

// Within one part, across a new junction, and within the longest part.
constexpr std::array kHeadsM{980, 890, 1200};

TEST_F(CutJams, AStandstillWhoseFeedHasStoppedKeepsItsDelay) {
  for (const int head_m : kHeadsM) {
    for (const int stop_s : {240, 280, 300, 320, 345, kEndS}) {
      SCOPED_TRACE(testing::Message() << head_m << " m, stops at " << stop_s);
      drive(head_m, [=](int second) { return second < stop_s ? second : INT32_MAX; });
      expect_delay_of_either_map();
    }
  }
}

TEST_F(CutJams, AStandstillInALateOrBatchedFeedCountsOnce) {
  for (const int head_m : kHeadsM) {
    for (const bool is_batched : {false, true}) {
      SCOPED_TRACE(testing::Message() << head_m << " m, batched " << is_batched);
      drive(head_m, [=](int second) { return is_batched ? (second / 120 + 1) * 120 : second + 120; });
      expect_delay_of_either_map();
    }
  }
}

}  // namespace
}  // namespace kestrel::traffic
