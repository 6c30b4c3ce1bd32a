// `backup`: saves what a cluster cannot recompute.
#include <fstream>
#include <thread>

#include "base/draft_file.h"
#include "cli/any_node.h"
#include "cli/cluster_maps.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/spreading/remote_origin.h"

namespace kestrel::cli::backup_command {
namespace {

namespace pb = snapshot::pb;

constexpr Duration kCallTimeout = 30s;

struct Options {
  ClusterOptions cluster;
  std::filesystem::path out;
  double timeout_s = 30;
  bool json = false;
};

// The file `state`, while it is written.
class StateDraft {
 public:
  explicit StateDraft(const std::filesystem::path& folder) : draft_(folder / kStateFile) { write(writer_.head()); }

  const std::set<uint64_t>& blobs() const { return blobs_; }

  void add(uint64_t hash, std::string blob) {
    write(writer_.add_blob(hash, std::move(blob)));
    blobs_.insert(hash);
  }

  void finish(const pb::Backup& backup) {
    write(writer_.add(backup));
    out_.seekp(0);
    write(writer_.head());
    draft_.put_in_place(DraftFile::kSynced);
  }

 private:
  void write(std::string_view bytes) {
    if (!(out_ << bytes << std::flush)) draft_.fail_to_write();
  }

  const DraftFile draft_;
  std::ofstream out_{draft_.path(), std::ios::binary};
  snapshot::BackupWriter writer_;
  std::set<uint64_t> blobs_;
};

// Adds its blobs to `state`, which spares the next try all but what has changed.
Result<pb::Backup> fetch(const net::LoopThread& caller, const std::string& url, StateDraft& state) {
  Result<pb::Backup> backup = call_any(caller, url, snapshot::kTakeBackup, {}, kCallTimeout);
  if (!backup) return backup;
  std::vector<uint64_t> lacking;
  std::ranges::set_difference(snapshot::blobs_named_by(*backup), state.blobs(), std::back_inserter(lacking));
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
    for (std::string& blob : *blobs) state.add(lacking[next++], std::move(blob));
    // The node fetches all of a bundle, though few of a week's blobs fit in its reply.
    bundle = std::min(2 * blobs->size(), snapshot::kMostBlobsInBundle);
  }
  return backup;
}

// The timeout starts again whenever it gets further.
pb::Backup fetch_from_any(const Options& options, StateDraft& state) {
  const net::LoopThread caller{"backup", options.cluster.for_one_cluster()};
  for (Instant progressed = BootClock::now();;) {
    const size_t had = state.blobs().size();
    Result<pb::Backup> backup;
    for (const std::string& url : options.cluster.urls) {
      backup = fetch(caller, url, state);
      if (backup || !is_transient(backup.error().code)) return value_or_fail(std::move(backup));
    }
    if (state.blobs().size() > had) progressed = BootClock::now();
    if (BootClock::now() > progressed + from_seconds(options.timeout_s)) throw Failure{backup.error()};
    std::this_thread::sleep_for(500ms);
  }
}

// A file that cannot be restored is not worth keeping.
void check_replaces_no_better(const std::filesystem::path& file, const pb::Backup& backup) {
  std::ifstream state{file, std::ios::binary};
  snapshot::BackupReader reader;
  read_state(state, file, reader);
  const Result<pb::Backup> earlier = reader.finish();
  if (!earlier) return;
  if (const Result<> may = snapshot::check_may_replace(*earlier, backup); !may) {
    fail(may.error().code, "{}, which the earlier backup has, so that one is kept; give another --out, or delete {}",
         may.error().message, file.string());
  }
}

int back_up(const Options& options) {
  std::error_code problem;
  std::filesystem::create_directories(options.out, problem);
  if (problem) fail(Code::kInvalidArgument, "cannot make the folder {}: {}", options.out.string(), problem.message());
  DraftFile::remove_abandoned(options.out);
  StateDraft state{options.out};
  const pb::Backup backup = fetch_from_any(options, state);
  check_replaces_no_better(options.out / kStateFile, backup);

  // The map comes first, so that the folder holds a whole backup at every moment.
  const std::filesystem::path map_file = options.out / (backup.map() + ".map");
  if (!std::filesystem::exists(map_file)) value_or_fail(ClusterMaps{{}, options.cluster}.copy(backup.map(), map_file));
  if (map::Map::open(map_file).id() != backup.map())
    fail(Code::kFailedPrecondition, "{} holds another map; delete it", map_file.string());
  state.finish(backup);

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
}  // namespace kestrel::cli::backup_command
