// How a node that has passed a call on tells the other node that its caller has gone.
//
// Calls between nodes share connections, so the other node cannot see that. It would go on answering the oldest calls
// of its line, each too late, while their callers tried again. See journal/passing-calls-on.md.
#pragma once

#include <array>
#include <atomic>
#include <map>

#include "client/withdrawals.pb.h"
#include "net/scope.h"

namespace kestrel::client {

// On a call that may be withdrawn: a number that no other call has. Nodes of 0.10.0 ignore it.
constexpr std::string_view kTagHeader = "Kestrel-Tag";
constexpr net::Method<pb::WithdrawRequest, pb::WithdrawResponse> kWithdraw{"/kestrel.client.pb.Calls/Withdraw"};

// The sender's side. Belongs to one loop.
class Withdrawer {
 public:
  explicit Withdrawer(net::Loop& loop);

  // Gives the request a new tag, and returns that.
  uint64_t tag(net::Request& request);
  // All of one turn's tags for a node leave in one message, which is sent once. A loss costs only some work in vain.
  void withdraw(const std::string& url, uint64_t tag);

 private:
  uint64_t last_tag_;
  std::map<std::string, pb::WithdrawRequest> unsent_;
  net::Scope scope_;
};

// The other side, for all threads of a node, as a withdrawal may come on any connection, and even before its call.
// It forgets old tags, but never takes a call for withdrawn that is not.
class WithdrawnCalls {
 public:
  // A watch borrows from the WithdrawnCalls, which must outlive it.
  class Watch {
   public:
    Watch() = default;
    Watch(const std::atomic<uint64_t>& slot, uint64_t tag) : slot_(&slot), tag_(tag) {}
    bool has_tag() const { return slot_ != nullptr; }
    bool is_withdrawn() const { return has_tag() && slot_->load(std::memory_order_relaxed) == tag_; }

   private:
    const std::atomic<uint64_t>* slot_ = nullptr;
    uint64_t tag_ = 0;
  };

  explicit WithdrawnCalls(net::Router& router);

  Watch watch(const net::Request& request) const;

 private:
  // Far more than can wait on a node.
  std::array<std::atomic<uint64_t>, 1 << 14> tags_{};
};

}  // namespace kestrel::client
