#include "ingest/intake/driver_key.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

constexpr uint64_t kCluster = 7;

class DriverKeyTest : public testing::Test {
 protected:
  DriverKeyTest() { wrap_driver_key(manifest_, {"first"}, kCluster); }
  DriverKey key_under(const Secrets& secrets) const { return driver_key(manifest_, secrets, kCluster); }

  snapshot::pb::Manifest manifest_;
  const DriverKey first_ = driver_key({}, {"first"}, kCluster);
};

TEST_F(DriverKeyTest, StartsAsTheKeyOfReleasesThatStoreNone) {
  // From `printf 'drivers of 0000000000000007 under first' | sha256sum`.
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(first_, "")), "f0c666d01d6865419e7c56489214f774");
  EXPECT_EQ(key_under({"first"}), first_);
  EXPECT_EQ(driver_key({}, {"second", "first"}, kCluster), first_) << "if the upgrade also changes the secret";
}

TEST_F(DriverKeyTest, DiffersBetweenClustersAndSecrets) {
  EXPECT_NE(driver_key({}, {"first"}, kCluster + 1), first_);
  EXPECT_NE(driver_key({}, {"other"}, kCluster), first_);
}

TEST_F(DriverKeyTest, OutlastsTwoChangesOfTheSecret) {
  for (const Secrets& secrets : {Secrets{"second", "first"}, Secrets{"third", "second"}}) {
    EXPECT_EQ(key_under(secrets), first_) << "before the next snapshot";
    wrap_driver_key(manifest_, secrets, kCluster);
    EXPECT_EQ(key_under({secrets.present}), first_);
  }
  EXPECT_NE(key_under({"second"}), first_);
}

TEST_F(DriverKeyTest, OfAnUpgradedClusterDoesNotFollowFromASecretThatHasBeenReplaced) {
  wrap_driver_key(manifest_, {"second", "first"}, kCluster);
  test::expect_known_bug("privacy-old-secret-gives-driver-key",
                         key_under({"second"}) != driver_key({}, {"first"}, kCluster));
}

TEST_F(DriverKeyTest, GoesWithItsManifestIntoAnotherCluster) {
  EXPECT_EQ(driver_key(manifest_, {"first"}, kCluster + 1), first_);
}

TEST_F(DriverKeyTest, IsNotStoredInClear) {
  EXPECT_EQ(manifest_.driver_key().find(std::string{first_.begin(), first_.begin() + 4}), std::string::npos);
}

TEST_F(DriverKeyTest, IsReplacedForAllNodesByALeaderThatLacksThePreviousSecret) {
  const DriverKey replacement = key_under({"second"});
  EXPECT_NE(replacement, first_);
  wrap_driver_key(manifest_, {"second"}, kCluster);
  EXPECT_EQ(key_under({"second", "first"}), replacement);
}

}  // namespace
}  // namespace kestrel::ingest
