#include "ingest/key_keeper.h"

#include <gmock/gmock.h>

#include "ingest/owner/checkpoint_format.h"
#include "snapshot/format.h"
#include "support/temp_dir.h"

namespace kestrel::ingest {
namespace {

class KeyKeeperTest : public testing::Test {
 protected:
  static constexpr uint64_t kCluster = 7;

  KeyKeeperTest() { manifest_.set_version(snapshot::manifest_version(kOwnFeatureLevel)); }

  // Gives the keys of checkpoints, as a leader with those secrets has them afterwards.
  std::string publish(const Secrets& secrets, bool has_probes = true) {
    KeyKeeper keeper{secrets, file_};
    const std::string committed = keeper.checkpoint_keys(manifest_);
    wrap_driver_key(manifest_, secrets, kCluster);
    keeper.renew(manifest_, has_probes);
    EXPECT_EQ(manifest_.round_keys().checkpoint_keys(), committed);
    if (!manifest_.round_keys().driver_key().empty()) manifest_.set_driver_key(manifest_.round_keys().driver_key());
    manifest_.clear_round_keys();
    keeper.note_committed(manifest_);
    return keeper.checkpoint_keys(manifest_);
  }
  DriverKey drivers_key(const std::string& secret) const { return driver_key(manifest_, {secret}, kCluster); }
  static DriverKey key_that_follows_from(const std::string& secret) { return driver_key({}, {secret}, kCluster); }

  const test::TempDir folder_;
  const std::filesystem::path file_ = key_file_for(folder_.path() / "anchor", {});
  snapshot::pb::Manifest manifest_;
};

TEST_F(KeyKeeperTest, TwoClustersWithOneSecretAndIdShareNoKey) {
  const snapshot::pb::Manifest blank = manifest_;
  const std::string keys = publish({"first"}, false);
  const DriverKey drivers = drivers_key("first");
  const std::string hints = std::exchange(manifest_, blank).hint_key();
  EXPECT_NE(publish({"first"}, false), keys);
  EXPECT_NE(drivers_key("first"), drivers);
  EXPECT_NE(manifest_.hint_key(), hints);
}

TEST_F(KeyKeeperTest, KeysStayWhileTheSecretDoes) {
  publish({"first"}, false);
  const std::string before = manifest_.SerializeAsString();
  const std::string keys = publish({"first"}, false);
  EXPECT_EQ(manifest_.SerializeAsString(), before);
  EXPECT_THAT(before, testing::Not(testing::HasSubstr(keys.substr(0, 8))));
  using std::filesystem::perms;
  EXPECT_EQ(status(file_).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(KeyKeeperTest, AReplacedSecretGivesNoKeyThoughDriversKeepTheirNames) {
  const std::string old_keys = publish({"first"}, false);
  const DriverKey drivers = drivers_key("first");
  const std::string hints = manifest_.hint_key();
  const std::string keys = publish({"second", "first"});
  EXPECT_EQ(drivers_key("second"), drivers);
  EXPECT_NE(drivers_key("first"), drivers);
  EXPECT_NE(manifest_.hint_key(), hints);
  EXPECT_EQ(KeyKeeper({"first"}, {}).checkpoint_keys(manifest_), "");
  EXPECT_FALSE(decrypt_blob(encrypt_blob("new", keys), old_keys));
  EXPECT_EQ(decrypt_blob(encrypt_blob("old", old_keys), keys).value(), "old");
}

TEST_F(KeyKeeperTest, ALostSecretLosesNoCheckpoint) {
  const std::string blob = encrypt_blob("cars", publish({"first"}));
  EXPECT_EQ(decrypt_blob(blob, KeyKeeper({"second"}, file_).checkpoint_keys(manifest_)).value(), "cars");
  publish({"second"});
  EXPECT_NE(drivers_key("second"), key_that_follows_from("second"));
  EXPECT_EQ(decrypt_blob(blob, publish({"third"})).value(), "cars");
}

TEST_F(KeyKeeperTest, NodesWaitForTheDriversKeyExactlyWhenTheNextManifestHasAnother) {
  const std::vector<Secrets> changes{{"first"}, {"first"}, {"second"}, {"third", "second"}, {"fifth", "fourth"}};
  for (const FeatureLevel level : {3, 4}) {
    manifest_.set_version(snapshot::manifest_version(level));
    for (const Secrets& secrets : changes) {
      const bool waits = awaits_driver_key(manifest_, secrets);
      const DriverKey before = driver_key(manifest_, secrets, kCluster);
      publish(secrets);
      EXPECT_EQ(waits, drivers_key(secrets.present) != before) << secrets.present << " at level " << level;
      EXPECT_FALSE(awaits_driver_key(manifest_, secrets));
    }
  }
}

TEST_F(KeyKeeperTest, AnUpgradeRenamesNoDriverAndAddsNothingForOldNodes) {
  manifest_.set_version(snapshot::manifest_version(3));
  EXPECT_EQ(publish({"first"}, false), "");
  EXPECT_EQ(manifest_.hint_key(), "");
  manifest_.set_version(snapshot::manifest_version(4));
  EXPECT_NE(publish({"first"}), "");
  EXPECT_EQ(drivers_key("first"), key_that_follows_from("first"));
}

}  // namespace
}  // namespace kestrel::ingest
