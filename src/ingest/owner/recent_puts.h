#pragma once

#include <map>

#include "base/clock.h"
#include "store/manifest.h"

namespace kestrel::ingest {

// The blobs that an owner has just stored. No manifest names the next map's before the switch, so its requests cannot
// tell.
class RecentPuts {
 public:
  // `began` is when the put did.
  void note(store::BlobHash blob, Instant began) {
    std::erase_if(began_, [&](const auto& put) { return !has(put.first, began); });
    began_[blob] = began;
  }
  bool has(store::BlobHash blob, Instant now) const { return began_.contains(blob) && now - began_.at(blob) < kLasts; }

 private:
  // The store keeps such a blob for 60 s, and the leader may use a seal for 40 s. If one is gone all the same, the
  // commit fails and the leader has it stored again.
  static constexpr Duration kLasts = 17s;

  std::map<store::BlobHash, Instant> began_;
};

}  // namespace kestrel::ingest
