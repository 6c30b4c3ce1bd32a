#include "faults/recorder/history.h"

#include "net/json.h"

namespace kestrel::faults {

History::History(const std::filesystem::path& file)
    : origin_s_(static_cast<double>(unix_now_ms()) / 1000 - to_seconds(BootClock::now().time_since_epoch())),
      out_(file) {
  if (!out_) fail(Code::kInvalidArgument, "cannot write {}", file.string());
}

pb::Event History::begin(std::string_view kind) const {
  pb::Event event;
  event.set_kind(std::string{kind});
  event.set_client("library");
  event.set_sent(now());
  return event;
}

void History::write(const pb::Event& event) {
  const std::string line = net::to_json(event) + '\n';
  const std::lock_guard lock{mutex_};
  out_ << line << std::flush;
  KESTREL_CHECK(out_.good());
}

void note_snapshot(const v1::Snapshot& snapshot, pb::Event& event) {
  event.set_snapshot(snapshot.id());
  event.set_age_s(static_cast<double>(snapshot.age_ms()) / 1000);
  event.set_degraded(snapshot.degraded());
  event.set_degraded_reason(snapshot.degraded_reason());
}

}  // namespace kestrel::faults
