// The key under which a cluster hashes drivers' ids. Snapshots hand it on, wrapped with the secret, so it outlasts a
// change of the secret and the loss of a disk, while the store alone does not give it away.
#pragma once

#include <cstdint>
#include <string>

#include "ingest/intake/driver_hasher.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::ingest {

struct Secrets {
  std::string present;
  // Empty unless the secret has just been changed.
  std::string previous;
};

// The key in the manifest. If there is none that a secret unwraps, it follows from the older secret and the cluster's
// id. So all nodes agree on it before the first snapshot, also with releases up to 0.8.0, which store none.
// KeyKeeper replaces such a key with a random one where it can.
DriverKey driver_key(const snapshot::pb::Manifest& manifest, const Secrets& secrets, uint64_t cluster);

// Whether the leader is about to draw another key at random, because no secret unwraps the manifest's. Nobody can know
// that key until it is committed.
bool awaits_driver_key(const snapshot::pb::Manifest& manifest, const Secrets& secrets);

// As a manifest has it.
std::string wrap(const DriverKey& key, std::string_view secret);

// Wraps the manifest's key anew, with the present secret.
// Returns whether the key is another than before.
bool wrap_driver_key(snapshot::pb::Manifest& manifest, const Secrets& secrets, uint64_t cluster);

}  // namespace kestrel::ingest
