// Recomputes a record of answers.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/clock.h"
#include "base/error.h"
#include "snapshot/spreading/reader.h"
#include "tools/check/results.pb.h"

namespace kestrel::check {

// Called from several threads, and seldom twice for one snapshot.
using SnapshotSource = std::function<Result<snapshot::WholeSnapshot>(SnapshotId)>;

struct VerifyOptions {
  std::filesystem::path record;
  // Wait for the file and for more lines, until the load ends or has been silent for a minute.
  bool follow = false;
  unsigned threads = 8;
  // How long a source that is away is waited for, which is enough for a node's restart.
  Duration patience = 90s;
};

// Throws a Failure if the record cannot be read. Its answers may be of several maps.
pb::Verdict verify(const SnapshotSource& source, const VerifyOptions& options);

// Something was checked, and nothing differed.
inline bool passed(const pb::Verdict& verdict) { return verdict.checked() > 0 && verdict.different() == 0; }

std::string to_text(const pb::Verdict& verdict);

}  // namespace kestrel::check
