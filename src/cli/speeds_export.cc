#include "cli/cluster_maps.h"
#include "snapshot/archive/archive.h"
#include "tools/speeds/tables.h"

namespace kestrel::cli::speeds_export_command {
namespace {

struct Options {
  ClusterOptions cluster;
  std::vector<std::filesystem::path> maps;
  std::filesystem::path archive;
  std::string day;
  int every_s = 300;
  std::filesystem::path out;
  bool json = false;
};

void write(const Options& options, SnapshotId id, int64_t made_unix_ms, const snapshot::Conditions& conditions,
           const std::optional<speeds::Grounds>& grounds) {
  // On quiet streets, speeds show where a single car went.
  if (create_directories(options.out)) permissions(options.out, std::filesystem::perms::owner_all);
  speeds::write_roads(conditions.map, options.out);
  speeds::write_speeds(id, made_unix_ms, conditions, grounds, options.out);
}

size_t export_newest(const Options& options) {
  ClusterMaps maps{options.maps, options.cluster};
  const snapshot::Reader reader{std::bind_front(&ClusterMaps::open, &maps), options.cluster.urls,
                                options.cluster.for_one_cluster()};
  // First, since the map may take longer to come than a snapshot's grounds are kept.
  value_or_fail(maps.open(value_or_fail(reader.find(0))->manifest.map()));
  const snapshot::WholeSnapshot whole = value_or_fail(reader.read(value_or_fail(reader.newest_id())));
  write(options, whole.snapshot->id(), snapshot::made_unix_ms_of(whole.snapshot->manifest), whole,
        value_or_fail(speeds::Grounds::of(whole)));
  return 1;
}

size_t export_archive(const Options& options) {
  const auto has_grounds = [&](SnapshotId id) { return exists(snapshot::grounds_file(options.archive, id)); };
  std::map<int64_t, SnapshotId> by_period;
  for (const SnapshotId id : snapshot::archived_ids(options.archive, options.day)) {
    SnapshotId& chosen =
        by_period.try_emplace(snapshot::made_unix_ms_of(options.archive, id) / 1000 / options.every_s, id)
            .first->second;
    if (!has_grounds(chosen) && has_grounds(id)) chosen = id;
  }
  if (by_period.empty()) fail(Code::kInvalidArgument, "{} has no snapshots", (options.archive / options.day).string());
  for (const auto& [period, id] : by_period) {
    const snapshot::Archived archived = snapshot::read_archived(options.archive, id);
    std::optional<speeds::Grounds> grounds;
    if (has_grounds(id)) {
      Result<speeds::Grounds> read = speeds::Grounds::from_blob(archived.map, archived.grounds);
      if (!read) fail(Code::kDataLoss, "{} is damaged", snapshot::grounds_file(options.archive, id).string());
      grounds = std::move(*read);
    }
    write(options, id, snapshot::made_unix_ms_of(options.archive, id), archived, grounds);
  }
  return by_period.size();
}

int export_speeds(const Options& options) {
  const size_t snapshots = options.archive.empty() ? export_newest(options) : export_archive(options);
  options.json ? fmt::print("{{\"snapshots\":{}}}\n", snapshots)
               : fmt::print("Snapshots written to {}: {}\n", options.out.string(), snapshots);
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  CLI::Option* url = options.cluster.add_to(app)->default_val(kLocalUrl);
  add_maps_option(app, options.maps);
  CLI::Option* archive = app.add_option("--archive", options.archive, "An archive, in place of the newest snapshot")
                             ->check(CLI::ExistingDirectory)
                             ->excludes(url);
  app.add_option("--day", options.day, "Only this day of it, in UTC, as 2027-01-08")->needs(archive);
  app.add_option("--every", options.every_s, "Take one of its snapshots for each so many seconds")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str()
      ->needs(archive);
  app.add_option("--out", options.out, "The folder for roads/ and speeds/")->required();
  app.add_flag("--json", options.json, "Print the summary as JSON");
}

const Command kSpeeds{"speeds export", "Write roads and their speeds as CSV, for a warehouse", add_options,
                      export_speeds};

}  // namespace
}  // namespace kestrel::cli::speeds_export_command
