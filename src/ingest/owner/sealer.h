#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/features.h"
#include "ingest/owner/barrier_keeper.h"
#include "ingest/owner/evidence_format.h"
#include "ingest/owner/tracker.h"
#include "overlay/border_keeper.h"
#include "snapshot/sealed_speeds.h"
#include "traffic/steady_speeds.h"

namespace kestrel::ingest {

// A seal, and the blobs that it names.
struct Sealed {
  snapshot::pb::Seal seal;
  // This leaves out the blobs that the previous seal names too.
  std::vector<std::string> new_blobs;
  std::optional<Instant> complete_as_of;
};

// Those that lie beneath the probes, and so act through the estimate.
std::vector<OverrideSpeeds> vendors_among(std::vector<OverrideSpeeds> overrides);

// Makes the blobs of one region's seals. It does no I/O. Use it from one thread at a time, apart from reseal().
class Sealer {
 public:
  Sealer(map::Map map, RegionId region)
      : map_(std::move(map)), region_(region), steady_(map_, region), keeper_(map_, region) {}

  // Does ahead what it can for its first seal.
  void prepare();
  // `speeds` must be those of the previous seal.
  void resume(const snapshot::pb::Seal& previous, snapshot::SealedSpeeds speeds);
  // The cluster's, for the seals that follow. It may be called from any thread.
  void set_level(FeatureLevel level) { level_ = level; }
  // The region's, started or not. The seals that follow tell where jams prevail over them.
  void set_speed_files(std::vector<OverrideSpeeds> files);
  // The next seal holds back no change, as a command waits for the import that it has. Any thread may call it.
  void note_import() { has_import_ = true; }
  // For the draft that is to meet this request. The seals that follow use its keys.
  Keeping keeping_for(const snapshot::pb::SealRequest& request);
  Sealed seal(Draft draft, const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous);
  // The last draft again, under other overrides. Call it only after a seal().
  Sealed reseal(const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous);

 private:
  using Blobs = std::map<store::BlobHash, store::Bytes>;

  void pass_changes_of(std::vector<OverrideSpeeds> vendors);
  Draft copy_of_last();
  Sealed seal_last(const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous);
  void seal_speeds(snapshot::RegionSpeeds speeds, const snapshot::pb::Seal& previous, snapshot::pb::Seal& seal,
                   Blobs& blobs);
  void make_checkpoint(const EvidenceParts& evidence, const snapshot::pb::Seal& seal, const Blobs& speeds);
  store::BlobHash add_private_blob(std::string blob, Blobs& blobs) const;
  void name_checkpoint(snapshot::pb::Seal& seal, Blobs& blobs) const;
  bool has_border() const { return !map_.entries(region_).empty() && !map_.exits(region_).empty(); }
  std::string border_of(const std::vector<map::Speed>& speeds, const std::vector<map::Wait>& waits);

  const map::Map map_;
  const RegionId region_;
  std::atomic<FeatureLevel> level_ = kOwnFeatureLevel;
  std::atomic<bool> has_import_ = false;
  std::mutex mutex_;
  // This draft has steady speeds.
  Draft last_;
  // Those of the previous seal, and of later ones that may yet be committed. Oldest first.
  std::deque<snapshot::SealedSpeeds> speeds_;
  // The seal that was made at the last checkpoint, and its blobs. Any of them may have failed to be stored.
  snapshot::pb::Seal checked_;
  Blobs checked_blobs_;
  traffic::SteadySpeeds steady_;
  std::vector<OverrideSpeeds> vendors_;
  std::vector<OverrideSpeeds> speed_files_;
  // As in the last SealRequest.
  std::string checkpoint_keys_;
  BarrierKeeper keeper_;
  // Built when first needed, which a region with no traffic may never do.
  std::optional<overlay::BorderKeeper> border_;
};

}  // namespace kestrel::ingest
