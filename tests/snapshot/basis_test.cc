#include "snapshot/publishing/basis.h"

#include <gtest/gtest.h>

#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::snapshot {
namespace {

TEST(Basis, ARemovedOverrideStaysListedWhileASealOfAnAcceptedManifestHasIt) {
  pb::Manifest manifest;
  manifest.set_version(manifest_version(2));
  manifest.set_id(256);
  manifest.set_map("0123456789abcdef");
  manifest.add_seals();
  store::Accepted accepted;
  accepted.newest_committed = std::make_shared<const store::Manifest>(to_stored(manifest));
  manifest.set_id(512);
  manifest.mutable_seals(0)->add_overrides(7);
  pb::Override& entry = *manifest.mutable_overrides()->add_overrides();
  entry.mutable_about()->set_name("works");
  entry.set_blob(7);
  accepted.furthest = {std::make_shared<const store::Manifest>(to_stored(manifest))};
  const Basis basis = value_or_fail(Basis::from(accepted, {}));

  Snapshot next{manifest};
  next.manifest.clear_overrides();
  note_lingering(basis.committed().overrides(), next.manifest);
  EXPECT_EQ(list_overrides(next).overrides_size(), 1);
}

}  // namespace
}  // namespace kestrel::snapshot
