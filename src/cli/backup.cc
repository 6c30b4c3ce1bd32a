// `backup`: saves what a cluster cannot recompute.
#include <fstream>
#include <thread>

#include "base/draft_file.h"
#include "cli/any_node.h"
#include "cli/cluster_maps.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "snapshot/methods.h"
#include "snapshot/overrides.h"
#include "snapshot/remote_origin.h"

namespace kestrel::cli {
namespace {

namespace pb = snapshot::pb;

constexpr Duration kCallTimeout = 30s;

struct Options {
  ClusterOptions cluster;
  std::filesystem::path out;
  double timeout_s = 30;
  bool json = false;
};

using Blobs = std::map<uint64_t, std::string>;

// Adds to `got`, which spares the next try all but what has changed.
Result<pb::Backup> fetch(const net::LoopThread& caller, const std::string& url, Blobs& got) {
  Result<pb::Backup> backup = call_any(caller, url, snapshot::kTakeBackup, {}, kCallTimeout);
  if (!backup) return backup;
  const std::set<uint64_t> named = snapshot::blobs_named_by(*backup);
  std::vector<uint64_t> lacking;
  std::ranges::copy_if(named, std::back_inserter(lacking), [&](uint64_t hash) { return !got.contains(hash); });
  for (size_t next = 0, bundle = 1; next < lacking.size();) {
    pb::GetBlobRequest request;
    request.set_hash(lacking[next]);
    for (size_t more = next + 1; more < std::min(lacking.size(), next + bundle); ++more)
      request.add_more()->set_hash(lacking[more]);
    auto blobs = snapshot::checked_blobs(call_any(caller, url, snapshot::kGetBlob, request, kCallTimeout), request);
    if (!blobs && blobs.error().code == Code::kNotFound)
      return error(Code::kAborted, "an override or a week has been replaced");
    if (!blobs && blobs.error().code == Code::kDataLoss) return error(Code::kAborted, "{}", blobs.error().message);
    if (!blobs) return error_of(blobs);
    for (std::string& blob : *blobs) got[lacking[next++]] = std::move(blob);
    // The node fetches all of a bundle, though few of a week's blobs fit in its reply.
    bundle = std::min(2 * blobs->size(), snapshot::kMostBlobsInBundle);
  }
  for (const uint64_t hash : named) (*backup->mutable_blobs())[hash] = std::move(got[hash]);
  return backup;
}

// The timeout starts again whenever it gets further.
pb::Backup fetch_from_any(const Options& options) {
  const net::LoopThread caller{"backup", options.cluster.credentials.read()};
  Blobs got;
  for (Instant progressed = BootClock::now();;) {
    const size_t had = got.size();
    Result<pb::Backup> backup;
    for (const std::string& url : options.cluster.urls) {
      backup = fetch(caller, url, got);
      if (backup || !is_transient(backup.error().code)) return value_or_fail(std::move(backup));
    }
    if (got.size() > had) progressed = BootClock::now();
    if (BootClock::now() > progressed + from_seconds(options.timeout_s)) throw Failure{backup.error()};
    std::this_thread::sleep_for(500ms);
  }
}

int back_up(const Options& options) {
  std::error_code problem;
  std::filesystem::create_directories(options.out, problem);
  if (problem) fail(Code::kInvalidArgument, "cannot make the folder {}: {}", options.out.string(), problem.message());
  DraftFile::remove_abandoned(options.out);
  const pb::Backup backup = fetch_from_any(options);

  // The map comes first, so that the folder holds a whole backup at every moment.
  const std::filesystem::path map_file = options.out / (backup.map() + ".map");
  if (!std::filesystem::exists(map_file)) value_or_fail(ClusterMaps{{}, options.cluster}.copy(backup.map(), map_file));
  if (map::Map::open(map_file).id() != backup.map())
    fail(Code::kFailedPrecondition, "{} holds another map; delete it", map_file.string());
  const DraftFile draft{options.out / kStateFile};
  if (!(std::ofstream{draft.path(), std::ios::binary} << snapshot::encode_backup(backup) << std::flush))
    draft.fail_to_write();
  draft.put_in_place(DraftFile::kSynced);

  const auto overrides = std::ranges::count_if(backup.overrides().overrides(), snapshot::is_active);
  if (options.json) {
    fmt::print(R"({{"snapshot":"{}","map":{},"overrides":{}}}{})", backup.snapshot(), json_string(map_file.string()),
               overrides, '\n');
  } else {
    fmt::print("Saved snapshot {}. Overrides: {}. Map: {}\n", backup.snapshot(), overrides, map_file.string());
  }
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  options.cluster.add_to(app)->default_val(kLocalUrl);
  app.add_option("--out", options.out, "The folder to write. An earlier backup in it is replaced")->required();
  app.add_option("--timeout", options.timeout_s, "Seconds to keep trying")
      ->check(between(0, 1e6))
      ->capture_default_str();
  app.add_flag("--json", options.json, "Print JSON");
}

const Command kBackup{"backup", "Save the map, the overrides and the history, for `init --from`", add_options, back_up};

}  // namespace
}  // namespace kestrel::cli
