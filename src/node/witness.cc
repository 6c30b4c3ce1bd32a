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

// A line has the cluster's id, a snapshot's, the order's receipt or a dash, the snapshot's era, the order's era, and a
// checksum. An era is two numbers. The second file has a line for each order. Release 0.10.0 wrote one line, with no
// eras and no dash.
constexpr std::string_view kSnapshotFile = "last-snapshot";
constexpr std::string_view kOrderFile = "last-order";
constexpr Duration kWitnessEvery = 50ms;

std::string with_checksum(const std::string& words) { return fmt::format("{} {}", words, hash64(words)); }

// Gives a blank claim if the line is damaged.
StoredOrder claim_in(const std::string& line) {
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

std::string line_of(const StoredOrder& claim) {
  return with_checksum(fmt::format("{} {} {} {} {} {} {}", claim.cluster(), claim.snapshot(), claim.receipt(),
                                   claim.snapshot_era().cluster(), claim.snapshot_era().id(), claim.era().cluster(),
                                   claim.era().id()));
}

}  // namespace

Witnessed read_witnessed(const fs::path& folder) {
  std::string line;
  std::getline(std::ifstream{folder / kSnapshotFile}, line);
  const StoredOrder found = claim_in(line);
  Witnessed witnessed;
  witnessed.set_cluster(found.cluster());
  witnessed.set_snapshot(found.snapshot());
  *witnessed.mutable_era() = found.snapshot_era();
  return witnessed;
}

snapshot::WitnessedOrders read_witnessed_orders(const fs::path& folder) {
  snapshot::WitnessedOrders orders;
  std::ifstream file{folder / kOrderFile};
  for (std::string line; std::getline(file, line);) {
    if (StoredOrder order = claim_in(line); order.cluster() != 0) orders.push_back(std::move(order));
  }
  return orders;
}

Witness::Witness(fs::path folder, net::Router& router, snapshot::LeaseHolder& lease, const net::ClusterId& cluster)
    : folder_(std::move(folder)),
      lease_(lease),
      cluster_(cluster),
      stored_(read_witnessed(folder_)),
      orders_(read_witnessed_orders(folder_)) {
  for (const std::string_view file : {kSnapshotFile, kOrderFile}) DraftFile::remove_abandoned(folder_, file);
  scope_.every(kWitnessEvery, [this] { keep_snapshot(); });
  scope_.serve(router, snapshot::kWitnessOrder, [this](const OrderCall& call) {
    if (waiting_.empty()) scope_.post([this] { keep_orders(); });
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
  std::ignore = write(kSnapshotFile, {claim});
}

void Witness::keep_orders() {
  const std::vector<OrderCall> calls = std::exchange(waiting_, {});
  for (const OrderCall& call : calls) snapshot::add_order(orders_, call.request());
  lease_.set_orders(orders_);
  const Result<> kept = write(kOrderFile, orders_);
  for (const OrderCall& call : calls) call.reply(kept.map([] { return snapshot::pb::WitnessOrderResponse{}; }));
}

Result<> Witness::write(std::string_view file, const std::vector<StoredOrder>& claims) {
  try {
    const DraftFile draft{folder_ / file};
    std::ofstream out{draft.path()};
    for (const StoredOrder& claim : claims) out << line_of(claim) << '\n';
    if (!out.flush()) draft.fail_to_write();
    draft.put_in_place(DraftFile::kSynced);
  } catch (const Failure& failure) {
    if (!std::exchange(has_failed_, true)) spdlog::warn("{}", failure.what());
    return error(failure.code(), "{}", failure.what());
  }
  has_failed_ = false;
  return {};
}

}  // namespace kestrel::node
