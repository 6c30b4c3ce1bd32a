#include "node/witness.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "base/draft_file.h"
#include "base/hash.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;
using snapshot::pb::StoredOrder;
using snapshot::pb::Witnessed;

// Each has one line: the cluster's id, a snapshot's, the order's receipt in the second, and a checksum.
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
  std::istringstream{words} >> cluster >> snapshot >> *found.mutable_receipt();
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
  return witnessed;
}

Witness::Witness(fs::path folder, net::Router& router, snapshot::LeaseHolder& lease, const net::ClusterId& cluster)
    : folder_(std::move(folder)), lease_(lease), cluster_(cluster), stored_(read_witnessed(folder_)) {
  for (const std::string_view file : {kSnapshotFile, kOrderFile}) DraftFile::remove_abandoned(folder_, file);
  lease_.set_last_order(read(folder_ / kOrderFile));
  scope_.every(kWitnessEvery, [this] { keep_snapshot(); });
  scope_.serve(router, snapshot::kWitnessOrder, [this](const OrderCall& call) {
    if (waiting_.empty()) scope_.post([this] { keep_order(); });
    waiting_.push_back(call);
  });
}

void Witness::keep_snapshot() {
  const snapshot::Timetable table = lease_.timetable();
  const SnapshotId named = std::max(table.target, table.switching_to);
  const uint64_t id = cluster_;
  if (id == 0 || named <= last_ || (id == stored_.cluster() && named <= stored_.snapshot())) return;
  last_ = named;
  std::ignore = write(kSnapshotFile, fmt::format("{} {}", id, named));
}

void Witness::keep_order() {
  const std::vector<OrderCall> calls = std::exchange(waiting_, {});
  const StoredOrder& order = calls.back().request();
  lease_.set_last_order(order);
  const Result<> kept = write(kOrderFile, fmt::format("{} {} {}", order.cluster(), order.snapshot(), order.receipt()));
  for (const OrderCall& call : calls) call.reply(kept.map([] { return snapshot::pb::WitnessOrderResponse{}; }));
}

Result<> Witness::write(std::string_view file, const std::string& words) {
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
