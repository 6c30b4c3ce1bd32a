// How a server bounds the memory that its callers can make it hold. Nothing here knows a protocol.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "base/clock.h"
#include "base/memory_budget.h"

namespace kestrel::net {

// What every connection may hold each way without drawing on a budget.
constexpr size_t kFreeBytes = size_t{64} << 10;

// While a budget is crowded, a holder that moves fewer bytes than this in that time gives up its share.
constexpr size_t kLeastPaceBytes = size_t{1} << 20;
constexpr Duration kPacePeriod = 2s;

// Bytes that many connections share. Any thread may use it, and its shares may outlive it.
class ByteBudget {
  struct Total {
    size_t limit() const;
    // `taken_now` already has the growth from `from` to `to`.
    bool try_charge(size_t from, size_t to, size_t taken_now) const;

    const size_t most;
    const std::shared_ptr<MemoryBudget> memory;
    const MemoryBudget::Use use;
    std::atomic<size_t> taken{0};
    // This is the part of `taken` that holders of up to 1 MiB have.
    std::atomic<size_t> ordinary{0};
  };

 public:
  // One holder's part, which goes back when it is destroyed. It belongs to one thread.
  class Share {
   public:
    // It takes nothing while it holds no more than `free_bytes`.
    explicit Share(const ByteBudget& budget, size_t free_bytes = kFreeBytes)
        : total_(budget.total_), free_bytes_(free_bytes) {}
    Share(Share&& other) noexcept
        : total_(std::move(other.total_)), free_bytes_(other.free_bytes_), bytes_(std::exchange(other.bytes_, 0)) {}
    ~Share() { set(0); }

    // Fails, and changes nothing, if the holder would grow beyond what is left. Those of over 1 MiB leave the last
    // quarter to others, so that ordinary batches and answers pass while the largest are refused. A holder that is
    // nearly alone may go beyond what the node's memory leaves, so that an idle node can answer any lawful call.
    bool try_set(size_t bytes);
    // For bytes that are held anyway.
    void set(size_t bytes);

    bool is_empty() const { return bytes_ == 0; }
    // Whether over half of the whole budget is taken.
    bool is_crowded() const { return total_->taken > total_->limit() / 2; }

   private:
    std::shared_ptr<Total> total_;
    size_t free_bytes_;
    size_t bytes_ = 0;
  };

  // If the node has a budget for all its memory, every share is charged to that too, and the limit may be lower.
  explicit ByteBudget(size_t limit, std::shared_ptr<MemoryBudget> memory = nullptr, MemoryBudget::Use use = {})
      : total_(std::make_shared<Total>(limit, std::move(memory), use)) {}

 private:
  std::shared_ptr<Total> total_;
};

}  // namespace kestrel::net
