#include "node/witness.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "base/draft_file.h"
#include "base/hash.h"
#include "store/era.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;
using snapshot::pb::StoredOrder;
using snapshot::pb::Witnessed;

// Each has one line: the cluster's id, a snapshot's, the order's receipt or a dash, the snapshot's era, the order's
// era, and a checksum. An era is two numbers. Release 0.10.0 wrote no eras and no dash.
constexpr std::string_view kSnapshotFile = "last-snapshot";
constexpr std::string_view kOrderFile = "last-order";
constexpr Duration kWitnessEvery = 50ms;

std::string with_checksum(const std::string& words) { return fmt::format("{} {}", words, hash64(words)); }

StoredOrder read(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream{file}, line);
  const std::string words = line.substr(0, line.rfind(' '));
  StoredOrder found;
  if (line != with_checksum(words)) return found;
  uint64_t cluster = 0, snapshot = 0;
  store::Era of_snapshot, of_order;
  std::istringstream{words} >> cluster >> snapshot >> *found.mutable_receipt() >> of_snapshot.cluster >>
      of_snapshot.id >> of_order.cluster >> of_order.id;
  of_snapshot.save(*found.mutable_snapshot_era());
  of_order.save(*found.mutable_era());
  found.set_cluster(cluster);
  found.set_snapshot(snapshot);
  return found;
}

}  // namespace

Witnessed read_witnessed(const fs::path& folder) {
  const StoredOrder found = read(folder / kSnapshotFile);
  Witnessed witnessed;
  witnessed.set_cluster(found.cluster());
  witnessed.set_snapshot(found.snapshot());
  *witnessed.mutable_era() = found.snapshot_era();
  return witnessed;
}

StoredOrder read_last_order(const fs::path& folder) { return read(folder / kOrderFile); }

Witness::Witness(fs::path folder, net::Router& router, snapshot::LeaseHolder& lease, const net::ClusterId& cluster)
    : folder_(std::move(folder)), lease_(lease), cluster_(cluster), stored_(read_witnessed(folder_)) {
  for (const std::string_view file : {kSnapshotFile, kOrderFile}) DraftFile::remove_abandoned(folder_, file);
  scope_.every(kWitnessEvery, [this] { keep_snapshot(); });
  scope_.serve(router, snapshot::kWitnessOrder, [this](const OrderCall& call) {
    if (waiting_.empty()) scope_.post([this] { keep_order(); });
    waiting_.push_back(call);
  });
}

void Witness::keep_snapshot() {
  const Witnessed target = lease_.target();
  const SnapshotId named = target.snapshot();
  const uint64_t id = target.cluster() != 0 ? target.cluster() : cluster_.load();
  if (id == 0 || named <= last_ || (id == stored_.cluster() && named <= stored_.snapshot())) return;
  last_ = named;
  StoredOrder claim;
  claim.set_cluster(id);
  claim.set_snapshot(named);
  claim.set_receipt("-");
  *claim.mutable_snapshot_era() = target.era();
  std::ignore = write(kSnapshotFile, claim);
}

void Witness::keep_order() {
  const std::vector<OrderCall> calls = std::exchange(waiting_, {});
  const StoredOrder& order = calls.back().request();
  lease_.set_last_order(order);
  const Result<> kept = write(kOrderFile, order);
  for (const OrderCall& call : calls) call.reply(kept.map([] { return snapshot::pb::WitnessOrderResponse{}; }));
}

Result<> Witness::write(std::string_view file, const StoredOrder& claim) {
  const std::string words =
      fmt::format("{} {} {} {} {} {} {}", claim.cluster(), claim.snapshot(), claim.receipt(),
                  claim.snapshot_era().cluster(), claim.snapshot_era().id(), claim.era().cluster(), claim.era().id());
  try {
    const DraftFile draft{folder_ / file};
    std::ofstream out{draft.path()};
    if (!(out << with_checksum(words) << '\n' << std::flush)) draft.fail_to_write();
    draft.put_in_place(DraftFile::kSynced);
  } catch (const Failure& failure) {
    if (!std::exchange(has_failed_, true)) spdlog::warn("{}", failure.what());
    return error(failure.code(), "{}", failure.what());
  }
  has_failed_ = false;
  return {};
}

}  // namespace kestrel::node
