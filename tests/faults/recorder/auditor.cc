#include "faults/recorder/auditor.h"

#include <algorithm>

#include "base/hash.h"
#include "net/json.h"
#include "snapshot/reader.h"

namespace kestrel::faults {
namespace {

constexpr Duration kPause = 2s;
constexpr Duration kSecondExportAfter = 30s;
constexpr Duration kPatienceAtEnd = 60s;

std::string digest_of(const check::Speeds& speeds) {
  const auto bytes = std::as_bytes(std::span{speeds.data(), speeds.size()});
  return fmt::format("{:016x}", hash64({reinterpret_cast<const char*>(bytes.data()), bytes.size()}));
}

}  // namespace

Auditor::Auditor(const map::Map& map, std::vector<std::string> urls, net::Credentials credentials, History& history)
    : map_(map), urls_(std::move(urls)), credentials_(std::move(credentials)), history_(history) {}

void Auditor::add(sim::pb::RecordLine call) {
  const std::lock_guard lock{mutex_};
  waiting_[check::snapshot_of(call)].push_back(std::move(call));
}

void Auditor::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPause)) {
    audit_waiting(false);
    export_again();
  }
  const Instant give_up = BootClock::now() + kPatienceAtEnd;
  while (audit_waiting(BootClock::now() > give_up)) std::this_thread::sleep_for(kPause / 10);
}

bool Auditor::audit_waiting(bool is_last_try) {
  decltype(waiting_) taken;
  {
    const std::lock_guard lock{mutex_};
    taken.swap(waiting_);
  }
  for (auto& [id, calls] : taken) {
    const Result<check::Speeds> speeds = export_through_next_node(id);
    if (speeds && (exported_once_.empty() || exported_once_.back().id < id))
      exported_once_.push_back({id, BootClock::now()});
    if (speeds || is_last_try) {
      audit(calls, speeds);
    } else {
      for (sim::pb::RecordLine& call : calls) add(std::move(call));
    }
  }
  return !taken.empty();
}

void Auditor::audit(const std::vector<sim::pb::RecordLine>& calls, const Result<check::Speeds>& speeds) {
  const check::Weights weights = [&](SegmentId id) { return map_.weight(id, (*speeds)[id]); };
  for (const sim::pb::RecordLine& call : calls) {
    pb::Event event = history_.begin("exact");
    event.set_snapshot(check::snapshot_of(call));
    const auto verdict =
        speeds.and_then([&](const auto&) { return check::check_answer(map_, weights, dijkstra_, call); });
    history_.note_outcome(verdict, event);
    if (!verdict) event.set_subject(net::to_json(call));
    history_.write(event);
  }
}

void Auditor::export_again() {
  for (; !exported_once_.empty() && BootClock::now() > exported_once_.front().at + kSecondExportAfter;
       exported_once_.pop_front()) {
    if (!export_through_next_node(exported_once_.front().id)) return;
  }
}

// A new reader each time, so that nothing comes from its memory.
Result<check::Speeds> Auditor::export_through_next_node(SnapshotId id) {
  std::ranges::rotate(urls_, urls_.begin() + 1);
  pb::Event event = history_.begin("export");
  event.set_node(urls_.front());
  event.set_snapshot(id);
  event.set_subject("speeds");
  Result<check::Speeds> speeds = snapshot::Reader{map_, {urls_.front()}, credentials_}.all_speeds(id);
  history_.note_outcome(speeds, event);
  if (speeds) event.set_digest(digest_of(*speeds));
  history_.write(event);
  return speeds;
}

}  // namespace kestrel::faults
