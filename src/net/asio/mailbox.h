#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/callback.h"
#include "net/asio/asio.h"

namespace kestrel::net {

// Work on its way to a loop from any thread. It may outlive the loop, and then drops what it is given.
//
// Another thread wakes the loop by a bell of its own, with no lock held. Asio would hold one that the loop needs next.
// The loop often takes the waker's core, and would then sleep until that thread, which yields to others, runs again.
class Mailbox : public std::enable_shared_from_this<Mailbox> {
 public:
  explicit Mailbox(asio::io_context& io);
  Mailbox(const Mailbox&) = delete;
  ~Mailbox();

  void post(Callback<void()> work);
  bool is_this_thread() const { return running_here == this; }
  void claim_this_thread() const { running_here = this; }
  void close();

 private:
  void await_bell();
  void drain_after_turn();
  void drain();

  static inline thread_local const Mailbox* running_here = nullptr;

  const int bell_;
  std::mutex mutex_;
  // Empty once it is closed.
  std::optional<Descriptor> ear_;
  std::vector<Callback<void()>> waiting_;
  bool has_rung_ = false;
  // The rest is for the loop's thread.
  bool is_drain_posted_ = false;
  uint64_t rings_ = 0;
  std::vector<Callback<void()>> running_;
};

}  // namespace kestrel::net
