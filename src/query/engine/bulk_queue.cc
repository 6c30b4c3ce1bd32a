#include "query/engine/bulk_queue.h"

#include "base/priority.h"
#include "client/batches.h"
#include "client/methods.h"

namespace kestrel::query {

BulkKind bulk_kind_of(const v1::BatchRequest& request) {
  BulkKind kind = BulkKind::kMatching;
  for (const v1::BatchCall& call : request.calls()) {
    const client::Urgency urgency = client::with_request(call, [](const auto& one) { return client::urgency_of(one); });
    if (urgency == client::Urgency::kBulk) return BulkKind::kLong;
    if (urgency == client::Urgency::kOrdinary) kind = BulkKind::kBatch;
  }
  return kind;
}

void BulkQueue::add_thread(net::Loop& loop) {
  idle_.push_back(loops_.size());
  loops_.push_back(&loop);
}

void BulkQueue::add(Duration gives_way_for, Work work) {
  const Instant now = BootClock::now();
  std::unique_lock lock{mutex_};
  const bool is_slow = !line_.empty() && now - line_.begin()->first > kSlowAfter;
  if (line_.size() >= loops_.size() * (is_slow ? kMostInSlowLine : kMostInQuickLine)) {
    lock.unlock();
    return work(tl::unexpected{Error{Code::kResourceExhausted, "too many large calls are waiting on this node", 1s}});
  }
  line_.emplace(now + gives_way_for, std::move(work));
  if (idle_.empty()) return;
  const size_t thread = idle_.back();
  idle_.pop_back();
  lock.unlock();
  loops_[thread]->post([this, thread] { run_next(thread); });
}

void BulkQueue::run_next(size_t thread) {
  std::unique_lock lock{mutex_};
  if (line_.empty()) return idle_.push_back(thread);
  const auto next = line_.extract(line_.begin());
  lock.unlock();
  next.mapped()(thread);
  let_calls_in();
  loops_[thread]->post([this, thread] { run_next(thread); });
}

}  // namespace kestrel::query
