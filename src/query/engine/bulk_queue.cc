#include "query/engine/bulk_queue.h"

#include <algorithm>

#include "base/priority.h"

namespace kestrel::query {
namespace {

// The line is losing for this long after the second of two losses that were no further apart. It is overloaded
// for this long after it was full.
constexpr Duration kLossRemembered = 1s;

}  // namespace

void BulkQueue::add_thread(net::Loop& loop) {
  idle_.push_back(threads_.size());
  threads_.push_back({&loop});
}

bool BulkQueue::goes_before(const Waiting& one, const Waiting& other, Instant now) const {
  if (one.account->used != other.account->used) return one.account->used < other.account->used;
  if (is_behind(now) && (one.gives_way_for == 0s) != (other.gives_way_for == 0s)) return one.gives_way_for == 0s;
  const auto came = [](const Waiting& call) { return call.context.came.value_or(call.since); };
  const Duration later_by = is_behind(now) ? other.since - one.since : came(one) - came(other);
  return later_by + one.gives_way_for < other.gives_way_for;
}

BulkQueue::Waiting BulkQueue::take(std::vector<Waiting>::iterator call) {
  std::swap(*call, line_.back());
  Waiting taken = std::move(line_.back());
  line_.pop_back();
  return taken;
}

BulkQueue::Waiting BulkQueue::take_last_of_greediest(Instant now) {
  std::map<const net::Caller*, double> greed;
  for (const Waiting& call : line_) greed[call.context.caller] += 1 / call.context.caller->share();
  const net::Caller* const greediest = std::ranges::max_element(greed, {}, [](auto& one) { return one.second; })->first;
  return take(std::ranges::max_element(line_, [&](const Waiting& a, const Waiting& b) {
    return b.context.caller == greediest && (a.context.caller != greediest || goes_before(a, b, now));
  }));
}

void BulkQueue::add(const Context& context, Duration gives_way_for, Work work) {
  std::unique_lock lock{mutex_};
  const Instant now = BootClock::now();
  const auto is_overdue = [now](const Waiting& call) { return now - call.since - call.gives_way_for > kSlowAfter; };
  const bool is_full = line_.size() >= threads_.size() * kMostInQuickLine ||
                       (line_.size() >= threads_.size() * kMostInSlowLine && std::ranges::any_of(line_, is_overdue));
  FairTime::Account& account = accounts_[context.caller];
  fair_time_.note_arrival(account, *context.caller);
  line_.push_back({context, now, gives_way_for, std::move(work), &account});
  ++added_;
  if (is_full) {
    const Waiting last = take_last_of_greediest(now);
    overloaded_until_ = now + kLossRemembered;
    lock.unlock();
    return last.work(
        tl::unexpected{Error{Code::kResourceExhausted, "too many large calls are waiting on this node", 1s}});
  }
  if (idle_.empty()) return;
  const size_t thread = idle_.back();
  idle_.pop_back();
  lock.unlock();
  threads_[thread].loop->post([this, thread] { run_next(thread); });
}

std::vector<BulkQueue::Waiting> BulkQueue::take_unwanted(Instant now) {
  std::vector<Waiting> unwanted;
  for (size_t i = line_.size(); i-- > 0;) {
    const Context& context = line_[i].context;
    if (now >= context.deadline || context.has_caller_gone())
      unwanted.push_back(take(line_.begin() + static_cast<ptrdiff_t>(i)));
  }
  if (!unwanted.empty() && std::exchange(last_loss_, now) > now - kLossRemembered)
    losing_until_ = now + kLossRemembered;
  return unwanted;
}

std::optional<BulkQueue::Waiting> BulkQueue::take_next(Thread& thread, Instant now) {
  const auto first =
      std::ranges::min_element(line_, [&](const auto& a, const auto& b) { return goes_before(a, b, now); });
  if (first == line_.end()) return std::nullopt;
  if (!thread.begun.empty()) {
    const Waiting& begun = thread.begun.back().call;
    if (first->account != begun.account || is_behind(now) || !goes_before(*first, begun, now)) return std::nullopt;
  }
  fair_time_.note_lowest(*first->account);
  return take(first);
}

void BulkQueue::run_next(size_t thread) {
  Thread& own = threads_[thread];
  std::unique_lock lock{mutex_};
  const Instant now = BootClock::now();
  const bool searches = own.begun.empty() || (own.begun.size() == 1 && own.searched_at != added_ && idle_.empty());
  const std::vector<Waiting> unwanted = searches ? take_unwanted(now) : std::vector<Waiting>{};
  std::optional<Waiting> next = searches ? take_next(own, now) : std::nullopt;
  if (searches && !next) own.searched_at = added_;
  if (!next && own.begun.empty()) idle_.push_back(thread);
  lock.unlock();
  for (const Waiting& call : unwanted) {
    call.work(call.context.has_caller_gone()
                  ? abandoned()
                  : error(Code::kDeadlineExceeded, "the call waited behind other large calls until its deadline"));
  }
  if (next) own.begun.push_back({std::move(*next)});
  if (own.begun.empty()) return;
  Begun& begun = own.begun.back();
  if (next) {
    std::exchange(begun.call.work, nullptr)(thread);
  } else if (!begun.step()) {
    begun.step = nullptr;
  }
  lock.lock();
  FairTime::charge(*begun.call.account, *begun.call.context.caller, BootClock::now() - now);
  lock.unlock();
  if (!begun.step) own.begun.pop_back();
  let_calls_in();
  own.loop->post([this, thread] { run_next(thread); });
}

}  // namespace kestrel::query
