#include "net/napper.h"

#include <gtest/gtest.h>

namespace kestrel::net {
namespace {

class NapperTest : public testing::Test {
 protected:
  // Whether it naps after a second of requests from connections that had been `idle`.
  bool naps_after(int per_second, Duration idle) {
    for (int i = 0; i < per_second; ++i) {
      now += Duration{1s} / per_second;
      napper.note_read(now - idle, now);
    }
    return napper.naps();
  }

  Napper napper;
  Instant now;
};

TEST_F(NapperTest, NapsForManyCallersThatEachCallNowAndThen) { EXPECT_TRUE(naps_after(8000, 7ms)); }

TEST_F(NapperTest, DoesNotNapForCallsThatWouldComeAloneAnyway) { EXPECT_FALSE(naps_after(2000, 7ms)); }

TEST_F(NapperTest, StopsForCallersThatCallInSequence) {
  ASSERT_TRUE(naps_after(8000, 7ms));
  EXPECT_FALSE(naps_after(16'000, Napper::kPeriod));
}

TEST_F(NapperTest, StopsWhenTheCallsDo) {
  ASSERT_TRUE(naps_after(8000, 7ms));
  napper.review(now + 1s);
  EXPECT_FALSE(napper.naps());
}

}  // namespace
}  // namespace kestrel::net
