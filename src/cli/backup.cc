// `backup`: saves what a cluster cannot recompute.
#include <fstream>
#include <thread>

#include "base/draft_file.h"
#include "base/hash.h"
#include "cli/any_node.h"
#include "cli/cluster_maps.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "snapshot/methods.h"
#include "snapshot/overrides.h"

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

Result<pb::Backup> fetch(const net::LoopThread& caller, const std::string& url) {
  Result<pb::Backup> backup = call_any(caller, url, snapshot::kTakeBackup, {}, kCallTimeout);
  if (!backup) return backup;
  for (const uint64_t hash : snapshot::blobs_named_by(*backup)) {
    pb::GetBlobRequest request;
    request.set_hash(hash);
    Result<pb::GetBlobReply> reply = call_any(caller, url, snapshot::kGetBlob, request, kCallTimeout);
    if (!reply && reply.error().code == Code::kNotFound)
      return error(Code::kAborted, "an override or a week has been replaced");
    if (!reply) return error_of(reply);
    if (hash64(reply->blob()) != hash) return error(Code::kAborted, "a blob was damaged on its way");
    (*backup->mutable_blobs())[hash] = std::move(*reply->mutable_blob());
  }
  return backup;
}

pb::Backup fetch_from_any(const Options& options) {
  const net::LoopThread caller{"backup", options.cluster.credentials.read()};
  for (const Instant deadline = BootClock::now() + from_seconds(options.timeout_s);;) {
    Result<pb::Backup> backup;
    for (const std::string& url : options.cluster.urls) {
      backup = fetch(caller, url);
      if (backup || !is_transient(backup.error().code)) return value_or_fail(std::move(backup));
    }
    if (BootClock::now() > deadline) throw Failure{backup.error()};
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
