// No minority moves the cluster's time, whether of boot clocks or of senders. The oracle is the simulator's true time.
#include <gmock/gmock.h>

#include "base/features.h"
#include "simulation/world/world.h"
#include "snapshot/calendar.h"
#include "snapshot/format.h"

namespace kestrel::snapshot {
namespace {

using simulation::Machine;

// Three or five nodes that keep the time and do nothing else. Each start gives a node a new boot clock.
class BootClocks : public testing::TestWithParam<uint64_t> {
 protected:
  BootClocks() {
    manifest_.set_id(1);
    manifest_.set_version(manifest_version(kOwnFeatureLevel));
    for (size_t node = 0; node < 3 + GetParam() % 2 * 2; ++node) urls_.push_back(fmt::format("http://i{}:1", node));
    const auto boot = [this](Machine& machine) {
      auto calendar = std::make_shared<Calendar>(machine, machine.router(), machine.url(), [this] { return urls_; });
      calendar->note_committed(manifest_);
      return calendar;
    };
    for (const std::string& url : urls_) nodes_.push_back(&world_.add_machine(url, boot));
    world_.run_for(5s);
    first_lead_ms_ = lead_ms(*nodes_[0]).value();
  }
  ~BootClocks() override { world_.shut_down(); }

  size_t below(size_t count) { return world_.random().below(count); }

  // How far the node's stamps are ahead of the true time. Empty if it gives none.
  std::optional<int64_t> lead_ms(const Machine& node) const {
    if (!node.is_up() || node.is_paused()) return std::nullopt;
    const Result<Calendar::Now> now = node.program<Calendar>()->now();
    if (!now) return std::nullopt;
    return to_ms(now->moment.stamp) - to_ms(world_.now().time_since_epoch());
  }

  void watch(Duration time, Duration tolerance) {
    for (const Instant end = world_.now() + time; world_.now() < end && !HasFailure(); world_.run_for(50ms)) {
      for (const Machine* node : nodes_)
        EXPECT_NEAR(lead_ms(*node).value_or(first_lead_ms_), first_lead_ms_, to_ms(tolerance)) << node->url();
    }
  }

  void expect_all_right() {
    for (const Machine* node : nodes_) {
      ASSERT_TRUE(lead_ms(*node)) << node->url();
      EXPECT_NEAR(*lead_ms(*node), first_lead_ms_, 50) << node->url();
      EXPECT_NEAR(node->program<Calendar>()->unix_ms(), nodes_.back()->unix_ms(), 50) << node->url();
    }
  }

  simulation::World world_{GetParam()};
  pb::Manifest manifest_;
  std::vector<std::string> urls_;
  std::vector<Machine*> nodes_;
  int64_t first_lead_ms_ = 0;
};

TEST_P(BootClocks, ThatDifferByFractionsOfAMillisecondGainNothing) {
  world_.network().set_weather({.least_delay = 20us, .most_delay = 200us});
  world_.run_for(10s);
  first_lead_ms_ = lead_ms(*nodes_[0]).value();
  watch(10min, 3ms);
}

TEST_P(BootClocks, OfAMinorityMayRunFastAndLeapByAnyAmount) {
  const auto minority = std::span{nodes_}.first(nodes_.size() / 2);
  for (Machine* node : minority) node->set_drift(0.002);
  for (int event = 0; event < 40 && !HasFailure(); ++event) {
    const Duration leap = std::array<Duration, 6>{300ms, 2s, 4s, 40s, 1h, 168h}[below(6)];
    // A small leap moves the node's own stamps until it has heard its peers. A large one comes with any other fault.
    const bool is_small = leap < 3s;
    const size_t fault = is_small ? 0 : below(5);
    Machine& other = *nodes_[below(nodes_.size())];
    for (Machine* node : minority) node->set_drift(fault == 0 ? 0.002 : 0);
    if (fault == 1) other.kill();
    if (fault == 2) other.pause();
    if (fault == 3) std::ranges::for_each(nodes_, &Machine::pause);
    if (fault == 4) std::ranges::for_each(minority, &Machine::pause);
    watch(world_.between(0s, 8s), 50ms);
    for (Machine* node : minority) {
      if (below(4) != 0) node->leap_boot_clock(leap);
    }
    watch(world_.between(0s, 8s), is_small ? leap + 50ms : 50ms);
    other.start();
    std::ranges::for_each(nodes_, &Machine::resume);
    watch(4s, is_small ? leap + 50ms : 50ms);
    expect_all_right();
  }
}

TEST_P(BootClocks, OfOneNodeMayLeapWhileNoPeerKnowsTheTime) {
  const auto others = std::span{nodes_}.subspan(1);
  const bool is_one_paused = GetParam() % 4 < 2;
  for (Machine* node : others) is_one_paused&& node == others.front() ? node->pause() : node->kill();
  world_.run_for(2s);
  nodes_.front()->leap_boot_clock(2h);
  watch(2s, 600ms);
  for (Machine* node : others) node->start();
  watch(8s, 600ms);
  std::ranges::for_each(nodes_, &Machine::resume);
  watch(5s, 600ms);
  for (const Machine* node : nodes_) EXPECT_TRUE(lead_ms(*node)) << node->url();
}

TEST_P(BootClocks, OfAMinorityMayLeapTogetherWhileTheOthersRestart) {
  const auto leaping = std::span{nodes_}.first(nodes_.size() / 2);
  const auto others = std::span{nodes_}.subspan(leaping.size());
  std::ranges::for_each(others, &Machine::kill);
  world_.run_for(2s);
  for (Machine* node : leaping) node->leap_boot_clock(2h);
  watch(2s, 600ms);
  for (Machine* node : others) node->start();
  watch(8s, 600ms);
  for (const Machine* node : nodes_) EXPECT_TRUE(lead_ms(*node)) << node->url();
}

TEST_P(BootClocks, OfTheOnlyNodeMayLeap) {
  for (Machine* node : std::span{nodes_}.subspan(1)) node->kill();
  urls_.resize(1);
  world_.run_for(2s);
  nodes_.front()->leap_boot_clock(2h);
  watch(5s, 600ms);
  EXPECT_TRUE(lead_ms(*nodes_.front()));
}

TEST_P(BootClocks, OfAnyNumberOfNodesMayLeapAlike) {
  for (size_t leaping = nodes_.size(); leaping > 0; --leaping) {
    const Duration leap = std::array<Duration, 4>{4s, 40s, 2h, 168h}[below(4)];
    for (Machine* node : std::span{nodes_}.first(leaping)) node->leap_boot_clock(leap);
    watch(8s, 600ms);
    for (const Machine* node : nodes_) EXPECT_TRUE(lead_ms(*node)) << node->url();
  }
}

INSTANTIATE_TEST_SUITE_P(, BootClocks, testing::ValuesIn(simulation::seeds(8)), testing::PrintToStringParamName());

// The fast senders send far more than the others, and to every node.
TEST(SendersClock, CountsEachSenderOnceWhateverItSendsAndWhere) {
  for (const uint64_t seed : simulation::seeds(200)) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    simulation::World world{seed};
    const size_t right = std::array<size_t, 5>{2, 9, 40, 300, 5000}[world.random().below(5)];
    const bool are_many_fast = world.random().below(2) == 0;
    const size_t fast = are_many_fast ? right : std::max<size_t>(right / 12, 1);
    constexpr int64_t kFastMs = 100'000;
    const Moment now{1'800'000'000'000};
    std::array<SendersClock, 3> nodes;
    for (size_t sender = 0; sender < right + fast; ++sender) {
      const SendersClock::Sent sent{static_cast<uint32_t>(world.random().below(UINT32_MAX)),
                                    now.unix_ms + (sender < right ? 0 : kFastMs)};
      if (sender < right) nodes[world.random().below(2)].note({&sent, 1}, now);
      if (sender < right) continue;
      for (SendersClock& node : nodes) node.note(std::vector(70, sent), now);
    }
    std::array<pb::GetTimeReply, 3> replies;
    for (size_t node = 0; node < nodes.size(); ++node) {
      replies[node].set_stamp_ms(to_ms(now.stamp));
      nodes[node].add_to(replies[node]);
    }
    for (SendersClock& node : nodes) {
      for (const pb::GetTimeReply& reply : replies) node.merge(reply);
      EXPECT_EQ(node.reading(0).value().lead_ms, are_many_fast ? kFastMs : 0);
    }
  }
}

}  // namespace
}  // namespace kestrel::snapshot
