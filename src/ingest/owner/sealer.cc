#include "ingest/owner/sealer.h"

#include "base/hash.h"
#include "overlay/costs.h"
#include "snapshot/format.h"

namespace kestrel::ingest {

Sealed Sealer::seal(Draft draft, const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous) {
  auto& [speeds, evidence] = draft.estimate;
  for (const OverrideSpeeds& set : overrides)
    snapshot::apply_override(*set, map_.region(region_).segments, speeds, evidence);

  Sealed sealed{.seal = std::move(draft.seal)};
  const auto add_blob = [&sealed](std::string blob, store::BlobHash previous_hash) {
    const store::BlobHash hash = hash64(blob);
    if (hash != previous_hash) sealed.new_blobs.push_back(std::move(blob));
    return hash;
  };
  snapshot::pb::Seal& seal = sealed.seal;
  seal.set_speeds(add_blob(snapshot::encode_speeds(map_, region_, speeds), previous.speeds()));
  seal.set_evidence(add_blob(snapshot::encode_evidence(evidence), previous.evidence()));
  const bool same_speeds = seal.speeds() == previous.speeds();
  seal.set_border(same_speeds ? previous.border() : add_blob(border_of(speeds), previous.border()));
  return sealed;
}

std::string Sealer::border_of(const std::vector<map::Speed>& speeds) {
  // With no way in or no way out, nothing passes through.
  if (map_.entries(region_).empty() || map_.exits(region_).empty()) return overlay::BorderCosts{}.to_bytes();
  if (!layout_) layout_ = std::make_shared<const overlay::RegionLayout>(map_, region_);
  return overlay::border_costs(*overlay::customize(layout_, speeds)).to_bytes();
}

}  // namespace kestrel::ingest
