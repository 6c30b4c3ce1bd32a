// The keys that a cluster draws at random from feature level 4 on, and hands on in its manifests. None follows from the
// secret, so nothing that is made with them helps to guess it. See journal/random-keys.md.
#pragma once

#include <filesystem>
#include <string>

#include "ingest/intake/driver_key.h"

namespace kestrel::ingest {

// An ingest node keeps the keys of checkpoints in a file too, so that losing the secret loses no checkpoint.
class KeyKeeper {
 public:
  // With an empty path it keeps no file.
  KeyKeeper(Secrets secrets, std::filesystem::path file) : secrets_(std::move(secrets)), file_(std::move(file)) {}

  // For the manifest of a round that begins. It gets its `round_keys`, and new keys if it has none or the secret has
  // changed. A new key for drivers' hashes renames them all, so one is drawn only if that happens anyway, or none is
  // known.
  void renew(snapshot::pb::Manifest& manifest, bool has_probes) const;
  // As SealRequest has them.
  std::string checkpoint_keys(const snapshot::pb::Manifest& manifest) const;
  // Brings the file up to date. A failure is logged, and the next call tries again.
  void note_committed(const snapshot::pb::Manifest& manifest);

 private:
  std::string draw(size_t bytes, uint64_t snapshot) const;
  std::string read_file() const;

  const Secrets secrets_;
  const std::filesystem::path file_;
  std::string filed_;
};

// It lies beside the node's anchor, so that a copy of the data's disk lacks it. With no anchor it lies in `data`.
std::filesystem::path key_file_for(const std::filesystem::path& anchor, const std::filesystem::path& data);

}  // namespace kestrel::ingest
