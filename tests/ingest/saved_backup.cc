#include "ingest/saved_backup.h"

#include "snapshot/archive/backup.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {

Result<SavedBackup> save_backup(SimulatedCluster& cluster, simulation::Machine& node) {
  const Result<snapshot::pb::Backup> backup = cluster.call(node, snapshot::kTakeBackup, {});
  if (!backup) return error_of(backup);
  snapshot::BackupWriter writer;
  std::string body;
  for (const uint64_t hash : snapshot::blobs_named_by(*backup)) {
    snapshot::pb::GetBlobRequest request;
    request.set_hash(hash);
    const auto reply = cluster.call(node, snapshot::kGetBlob, request);
    if (!reply) return error_of(reply);
    body += writer.add_blob(hash, reply->blob());
  }
  body += writer.add(*backup);
  snapshot::BackupHead head;
  head.add(body);
  return SavedBackup{backup->map(), head.bytes() + body, head.hash()};
}

snapshot::pb::Manifest restore_backup(SimulatedCluster& cluster, const SavedBackup& backup) {
  if (backup.map != SimulatedCluster::map().id()) {
    for (simulation::Machine* node : cluster.ingest) {
      cluster.wrong_maps.emplace(node->url(), SimulatedCluster::next_map());
      node->kill();
      node->start();
    }
    cluster.place_both_maps(true);
    cluster.world.run_for(5s);
  }
  snapshot::pb::RestoreRequest request;
  request.set_map(backup.map);
  request.set_part(backup.state);
  request.set_is_last(true);
  for (simulation::Machine* node : cluster.ingest) value_or_fail(cluster.call(*node, snapshot::kRestore, request));
  KESTREL_CHECK(cluster.world.run_until([&] { return cluster.newest() != nullptr; }, 1min));
  return cluster.newest()->manifest;
}

}  // namespace kestrel::ingest
