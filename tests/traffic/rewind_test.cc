// What is kept of a driver so that late fixes can be put in order.
#include <gtest/gtest.h>

#include <memory_resource>

#include "traffic/match/fix_log.h"
#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

FixLog::Entry any_entry(Random& random) {
  const auto any = [&] { return random.below(uint64_t{1} << 16) << 16 | random.below(uint64_t{1} << 16); };
  const auto reading = [&](float step) {
    return std::array{Fix::kUnknown, -7.F, step * static_cast<float>(random.below(200)),
                      static_cast<float>(random.uniform(0, 400)), 1e30F}[random.below(5)];
  };
  FixLog::Entry entry;
  entry.fix = {.driver = 7,
               .unix_ms = static_cast<int64_t>(any() << random.below(12)),
               .place = {static_cast<int32_t>(any()), static_cast<int32_t>(any())},
               .heading = reading(3),
               .speed_m_s = reading(0.5),
               .accuracy_m = reading(1)};
  entry.is_late = random.chance(0.5);
  entry.reports.resize(random.below(random.chance(0.1) ? 300 : 4));
  for (FixLog::Report& report : entry.reports) report = {SegmentId{static_cast<uint32_t>(any())}, random.chance(0.5)};
  return entry;
}

TEST(FixLog, GivesBackExactlyWhatWasAdded) {
  for (uint64_t seed = 0; seed < seed_count(300); ++seed) {
    Random random{seed};
    FixLog log;
    std::vector<FixLog::Entry> added;
    for (int step = 0; step < 40; ++step) {
      if (random.chance(0.1)) {
        std::erase_if(added, [&](const auto&) { return random.chance(0.5); });
        log.assign(added);
      }
      const FixLog::Entry entry = any_entry(random);
      added.push_back(entry);
      log.add(entry);
      ASSERT_TRUE(log.entries(7) == added) << "seed " << seed;
      ASSERT_EQ(log.first_unix_ms(), added.front().fix.unix_ms);
      ASSERT_EQ(log.last_unix_ms(), added.back().fix.unix_ms);
    }
  }
}

// A driver and its share of the roads take about 3,900 bytes of an owner's memory in calm.
TEST(Rewind, AGapInTheWholeFeedCostsUnder800BytesADriver) {
  static constexpr int kDrivers = 300;
  const auto bytes_after = [](int gap_s) {
    Street street{kSideStreet};
    const auto sent = [=](double second) {
      return second > 100 && second < 100 + gap_s ? std::nullopt : std::optional{second};
    };
    street.drive_every(4.0 / kDrivers, street.free_flow(), 0, 4, {.sent = sent});
    // Fixes are rounded as when they are stored.
    for (auto& [at_s, fix] : street.uploads()) {
      std::string part;
      std::vector<Fix> stored;
      pack_fix(fix, fix.unix_ms, part);
      EXPECT_TRUE(unpack_fixes(part, stored));
      fix = stored.at(0);
    }
    std::vector<double> bytes;
    for (int second = 5; second <= 250; second += 5) {
      street.run_until(second);
      Serializer copy = Serializer::saving_unredacted();
      street.traffic().serialize(copy);
      bytes.push_back(static_cast<double>(copy.size()) / kDrivers);
    }
    return bytes;
  };
  const std::vector<double> calm = bytes_after(0);
  for (const int gap_s : {10, 30, 60}) {
    const std::vector<double> faulty = bytes_after(gap_s);
    double most = 0;
    for (size_t at = 0; at < calm.size(); ++at) most = std::max(most, faulty[at] - calm[at]);
    EXPECT_GT(most, 100) << "the drivers should have a Rewind after " << gap_s << " s";
    EXPECT_LT(most, 800) << gap_s << " s";
    EXPECT_LT(faulty.back() - calm.back(), 100) << gap_s << " s";
  }
}

// While it lives, it counts the bytes that new pools take.
class CountedMemory : public std::pmr::memory_resource {
 public:
  ~CountedMemory() override { std::pmr::set_default_resource(upstream_); }
  size_t bytes() const { return bytes_; }

 private:
  void* do_allocate(size_t size, size_t alignment) override {
    bytes_ += size;
    return upstream_->allocate(size, alignment);
  }
  void do_deallocate(void* memory, size_t size, size_t alignment) override {
    bytes_ -= size;
    upstream_->deallocate(memory, size, alignment);
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::pmr::memory_resource* upstream_ = std::pmr::set_default_resource(this);
  size_t bytes_ = 0;
};

TEST(Rewinds, GiveTheirPoolBackWhenTheyHaveEnded) {
  constexpr int kDrivers = 1000;
  const CountedMemory memory;
  Street street{kSideStreet};
  const auto sent = [](double second) { return second > 100 && second < 130 ? std::nullopt : std::optional{second}; };
  street.drive_every(4.0 / kDrivers, street.free_flow(), 0, 4, {.sent = sent});
  street.run_until(140);
  const size_t after_gap = memory.bytes();
  EXPECT_GT(after_gap, 500 * kDrivers);
  street.run_until(220);
  EXPECT_LT(memory.bytes(), after_gap / 5);
}

// A copy starts with a new pool, so it moves its Rewinds at other times than its owner does.
TEST(Rewinds, AreTheSameInWhicheverPool) {
  const auto state_of = [](bool is_copied) {
    Street street{kSideStreet};
    street.drive_every(0.05, street.free_flow(), 0, 30);
    Random random{1};
    for (const auto& [at_s, fix] : std::exchange(street.uploads(), {})) {
      const bool is_late = fix.driver % 4 == 0 && random.chance(0.5);
      street.upload(fix, at_s + (is_late ? random.uniform(0, 60) : 0));
    }
    for (int second = 5; second <= 150; second += 5) {
      street.run_until(second);
      if (is_copied) street.take_over_by(Serializer::saving_unredacted());
    }
    Serializer copy = Serializer::saving_unredacted();
    copy(street.traffic());
    return copy.bytes();
  };
  EXPECT_TRUE(state_of(false) == state_of(true));
}

}  // namespace
}  // namespace kestrel::traffic
