#include "node/witness.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/draft_file.h"
#include "base/hash.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;
using snapshot::Recollection;

constexpr std::string_view kFile = "last-snapshot";
constexpr Duration kLookEvery = 50ms;

// The file has these and their checksum, in decimal.
struct Line {
  uint64_t cluster = 0;
  SnapshotId target = 0;
  SnapshotId switching_to = 0;

  bool operator==(const Line&) const = default;
  std::string text() const { return fmt::format("{} {} {}", cluster, target, switching_to); }
};

Line read(const fs::path& folder) {
  Line line;
  uint64_t checksum = 0;
  std::ifstream{folder / kFile} >> line.cluster >> line.target >> line.switching_to >> checksum;
  return checksum == hash64(line.text()) ? line : Line{};
}

Result<> write(const fs::path& folder, const Line& line) {
  try {
    const DraftFile draft{folder / kFile};
    std::ofstream out{draft.path()};
    if (!(out << fmt::format("{} {}\n", line.text(), hash64(line.text())) << std::flush)) draft.fail_to_write();
    draft.put_in_place(DraftFile::kSynced);
  } catch (const Failure& failure) {
    return error(failure.code(), "{}", failure.what());
  }
  return {};
}

}  // namespace

Recollection read_witnessed(const fs::path& folder) {
  const Line line = read(folder);
  Recollection witnessed{.switching_to = line.switching_to};
  witnessed.target.set_cluster(line.cluster);
  witnessed.target.set_snapshot(line.target);
  return witnessed;
}

std::jthread keep_witnessed(const fs::path& folder, const snapshot::LeaseHolder& lease, const net::ClusterId& cluster) {
  DraftFile::remove_abandoned(folder, kFile);
  return std::jthread{[folder, &lease, &cluster](const std::stop_token& stop) {
    Line last = read(folder);
    for (bool has_failed = false; !stop.stop_requested(); std::this_thread::sleep_for(kLookEvery)) {
      const snapshot::Timetable table = lease.timetable();
      Line line{cluster, std::max(table.target, table.switching_to), table.switching_to};
      if (line.cluster == last.cluster) {
        line.target = std::max(line.target, last.target);
        line.switching_to = std::max(line.switching_to, last.switching_to);
      }
      if (line.cluster == 0 || line.target == 0 || std::exchange(last, line) == line) continue;
      const Result<> written = write(folder, line);
      if (!std::exchange(has_failed, !written) && !written) spdlog::warn("{}", written.error().message);
    }
  }};
}

}  // namespace kestrel::node
