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

std::string digest_of(const snapshot::AllSpeeds& speeds) {
  const auto bytes = std::as_bytes(std::span{speeds.data(), speeds.size()});
  return fmt::format("{:016x}", hash64({reinterpret_cast<const char*>(bytes.data()), bytes.size()}));
}

}  // namespace

Auditor::Auditor(std::vector<map::Map> maps, std::vector<std::string> urls, net::Credentials credentials,
                 History& history)
    : maps_(std::move(maps)), urls_(std::move(urls)), credentials_(std::move(credentials)), history_(history) {}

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
    const Result<snapshot::WholeSnapshot> whole = export_through_next_node(id);
    if (whole && (exported_once_.empty() || exported_once_.back().id < id))
      exported_once_.push_back({id, BootClock::now()});
    if (whole || is_last_try) {
      audit(calls, whole);
    } else {
      for (sim::pb::RecordLine& call : calls) add(std::move(call));
    }
  }
  return !taken.empty();
}

void Auditor::audit(const std::vector<sim::pb::RecordLine>& calls, const Result<snapshot::WholeSnapshot>& whole) {
  for (const sim::pb::RecordLine& call : calls) {
    pb::Event event = history_.begin("exact");
    event.set_snapshot(check::snapshot_of(call));
    const auto verdict =
        whole.and_then([&](const snapshot::WholeSnapshot& snapshot) { return checker_.check(snapshot, call); });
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

Result<map::Map> Auditor::find_map(const std::string& id) const {
  const auto found = std::ranges::find(maps_, id, &map::Map::id);
  if (found == maps_.end()) return error(Code::kDataLoss, "the run has no such map");
  return *found;
}

// A new reader each time, so that nothing comes from its memory.
Result<snapshot::WholeSnapshot> Auditor::export_through_next_node(SnapshotId id) {
  std::ranges::rotate(urls_, urls_.begin() + 1);
  pb::Event event = history_.begin("export");
  event.set_node(urls_.front());
  event.set_snapshot(id);
  event.set_subject("speeds");
  Result<snapshot::WholeSnapshot> whole =
      snapshot::Reader{std::bind_front(&Auditor::find_map, this), {urls_.front()}, credentials_}.read(id);
  history_.note_outcome(whole, event);
  if (whole) event.set_digest(digest_of(whole->speeds));
  history_.write(event);
  return whole;
}

}  // namespace kestrel::faults
