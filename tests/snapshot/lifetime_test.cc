#include <gtest/gtest.h>

#include "snapshot/format.h"
#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

// It was set under clocks that were 8 hours ahead. A restart took that for an outage, and the clocks were put right.
TEST(Lifetime, CountsAnOutageThatItsOrderHasMissed) {
  constexpr int64_t kSetMs = 1'800'000'000'000;
  constexpr int64_t kAheadMs = to_ms(8h);
  pb::Manifest manifest;
  manifest.set_version(kManifestVersion);
  pb::Override& entry = *manifest.mutable_overrides()->add_overrides();
  entry.set_blob(1);
  entry.mutable_about()->set_set_unix_ms(kSetMs + kAheadMs);
  entry.mutable_about()->set_expires_unix_ms(kSetMs + kAheadMs + to_ms(6h));
  begin_lifetime({stamp_from_ms(kSetMs), kSetMs + kAheadMs, 1}, entry);

  pb::Timeline before;
  before.set_resumed_stamp_ms(kSetMs + kAheadMs + 10'000);
  before.set_noted_stamp_ms(kSetMs + kAheadMs + 40'000);
  const int64_t now_ms = kSetMs + 70'000;
  manifest.mutable_timeline()->set_resumed_stamp_ms(now_ms + kAheadMs);
  manifest.mutable_timeline()->set_lead_ms(-kAheadMs);
  time_overrides(manifest, before, {now_ms, now_ms}, stamp_from_ms(now_ms + kAheadMs));
  EXPECT_TRUE(is_active(manifest.overrides().overrides(0)));
}

}  // namespace
}  // namespace kestrel::snapshot
