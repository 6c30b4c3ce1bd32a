// The file that the recorder writes, and the clock that it goes by.
#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <string_view>

#include "base/clock.h"
#include "base/error.h"
#include "faults/recorder/history.pb.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::faults {

// Safe to share between threads.
class History {
 public:
  explicit History(const std::filesystem::path& file);

  // Unix seconds at the start, and monotonic from then on.
  double now() const { return origin_s_ + to_seconds(BootClock::now().time_since_epoch()); }

  // Call it just before sending.
  pb::Event begin(std::string_view kind) const;

  // Call it as soon as the reply is there.
  template <typename Response>
  void note_outcome(const Result<Response>& reply, pb::Event& event) const {
    event.set_received(now());
    if (reply) return;
    event.set_error(std::string{code_name(reply.error().code)});
    event.set_message(reply.error().message);
  }

  void write(const pb::Event& event);

 private:
  double origin_s_;
  std::mutex mutex_;
  std::ofstream out_;
};

void note_snapshot(const v1::Snapshot& snapshot, pb::Event& event);

}  // namespace kestrel::faults
