// Sends each new fix of a candidate to `Place` once, with the hint of the fix before, and gives the roster the result.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "tools/sim/roster.h"
#include "tools/sim/service.h"

namespace kestrel::sim {

// A fix reaches the roster only with its reply, so no call has to send it without its hint. If `Place` fails, the fix
// goes in without one. Safe to share between threads. Borrows the roster.
class Placer {
 public:
  struct Fix {
    uint32_t number = 0;
    Upload upload;
  };

  Placer(Roster& roster, std::unique_ptr<Service> service);
  ~Placer() { wait_for_replies(); }

  // Fixes wait for others of their city and profile, until they fill a quick call or for 100 ms. So call this every few
  // milliseconds, also with none. `places` must outlast the replies.
  void add(std::span<const Fix> fixes, const Places& places);
  void wait_for_replies() const;

  // Its items are the points placed.
  Meter& meter() { return meter_; }
  uint64_t ignored_hints() const { return ignored_hints_; }

 private:
  struct Parcel {
    const Places* places = nullptr;
    Instant due;
    std::vector<Fix> fixes;
  };

  void hand_over(Parcel parcel);
  void send(unsigned thread, Parcel parcel);
  void take_reply(const Parcel& parcel, const Result<v1::PlaceResponse>& reply);

  Roster& roster_;
  Meter meter_{5ms};
  Gauge& gauge_ = meter_.add_gauge("place");
  std::atomic<size_t> unanswered_ = 0;
  std::atomic<uint64_t> ignored_hints_ = 0;
  std::mutex mutex_;
  // Each profile has metros of its own.
  std::map<const Metro*, Parcel> waiting_;
  unsigned next_thread_ = 0;
  // Last, so that its threads end before anything that they use.
  std::unique_ptr<Service> service_;
};

}  // namespace kestrel::sim
