#include "ingest/owner/shared_reads.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kReadEvery = 400ms;
// Long enough for the seal requests of one round to arrive.
constexpr Duration kHurriedWithin = 5ms;

}  // namespace

net::Future<Result<store::RegionRead>> SharedReads::read(store::Cursor cursor) {
  cursors_.push_back(std::move(cursor));
  send_within(kReadEvery);
  return waiters_.emplace_back();
}

void SharedReads::hurry() {
  if (!cursors_.empty() && (calls_ == Calls::kOverlap || calls_under_way_ == 0)) send_within(kHurriedWithin);
}

void SharedReads::send_within(Duration delay) {
  if (next_call_ && next_call_->due <= scope_.now() + delay) return;
  if (next_call_) scope_.cancel(*next_call_);
  next_call_ = scope_.after(delay, [this] {
    next_call_.reset();
    scope_.spawn(send(std::exchange(cursors_, {}), std::exchange(waiters_, {})));
  });
}

net::Task<> SharedReads::send(std::vector<store::Cursor> cursors, std::vector<Waiter> waiters) {
  ++calls_under_way_;
  Result<std::vector<store::RegionRead>> reads = co_await store_.read_probes(std::move(cursors), turn_);
  --calls_under_way_;
  if (calls_ == Calls::kInStep) hurry();
  for (size_t i = 0; i < waiters.size(); ++i) {
    reads ? waiters[i].set(std::move((*reads)[i])) : waiters[i].set(error_of(reads));
  }
}

}  // namespace kestrel::ingest
