#include "node/witness.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/draft_file.h"
#include "base/hash.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;
using snapshot::pb::Witnessed;

// It has one line: the cluster's id, the snapshot's, and a checksum, in decimal.
constexpr std::string_view kFile = "last-snapshot";
constexpr Duration kLookEvery = 50ms;

uint64_t checksum_of(uint64_t cluster, SnapshotId snapshot) { return hash64(fmt::format("{} {}", cluster, snapshot)); }

Result<> write(const fs::path& folder, uint64_t cluster, SnapshotId snapshot) {
  try {
    const DraftFile draft{folder / kFile};
    std::ofstream out{draft.path()};
    if (!(out << fmt::format("{} {} {}\n", cluster, snapshot, checksum_of(cluster, snapshot)) << std::flush))
      draft.fail_to_write();
    draft.put_in_place(DraftFile::kSynced);
  } catch (const Failure& failure) {
    return error(failure.code(), "{}", failure.what());
  }
  return {};
}

}  // namespace

Witnessed read_witnessed(const fs::path& folder) {
  uint64_t cluster = 0, snapshot = 0, checksum = 0;
  std::ifstream{folder / kFile} >> cluster >> snapshot >> checksum;
  Witnessed witnessed;
  if (checksum != checksum_of(cluster, snapshot)) return witnessed;
  witnessed.set_cluster(cluster);
  witnessed.set_snapshot(snapshot);
  return witnessed;
}

std::jthread keep_witnessed(const fs::path& folder, const snapshot::LeaseHolder& lease, const net::ClusterId& cluster) {
  DraftFile::remove_abandoned(folder, kFile);
  return std::jthread{[folder, &lease, &cluster](const std::stop_token& stop) {
    const Witnessed stored = read_witnessed(folder);
    SnapshotId last = 0;
    for (bool has_failed = false; !stop.stop_requested(); std::this_thread::sleep_for(kLookEvery)) {
      const snapshot::Timetable table = lease.timetable();
      const SnapshotId named = std::max(table.target, table.switching_to);
      const uint64_t id = cluster;
      if (id == 0 || named <= last || (id == stored.cluster() && named <= stored.snapshot())) continue;
      last = named;
      const Result<> written = write(folder, id, named);
      if (!std::exchange(has_failed, !written) && !written) spdlog::warn("{}", written.error().message);
    }
  }};
}

}  // namespace kestrel::node
