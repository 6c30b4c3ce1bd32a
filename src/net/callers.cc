#include "net/callers.h"

#include <algorithm>

namespace kestrel::net {
namespace {

unsigned bit_of_class(Access access) { return 1U << static_cast<unsigned>(access); }

}  // namespace

Caller& Caller::unnamed() {
  static Caller* const caller = new Caller{"", 0};  // Threads may still use it while the process exits.
  return *caller;
}

void Caller::set_limits(const CallerSettings& settings) {
  share_ = settings.share;
  max_in_flight_ = settings.max_in_flight;
}

Result<bool> Caller::begin_call() {
  const int64_t most = max_in_flight_.load(std::memory_order_relaxed);
  if (most == 0) return false;
  for (int64_t before = in_flight_; before < most;) {
    if (in_flight_.compare_exchange_weak(before, before + 1)) return true;
  }
  return tl::unexpected{Error{Code::kResourceExhausted,
                              fmt::format("caller '{}' has its max_in_flight of {} calls on this node", name_, most),
                              1s}};
}

bool Callers::Grant::allows(Access access) const { return (classes & bit_of_class(access)) != 0; }

void Callers::set(std::span<const CallerSettings> settings) {
  const auto table = std::make_shared<Table>();
  table->settings.assign(settings.begin(), settings.end());
  const std::lock_guard lock{mutex_};
  for (const CallerSettings& one : table->settings) {
    const auto known = std::ranges::find(callers_, one.name, &Caller::name);
    Caller& caller = known != callers_.end() ? *known : callers_.emplace_back(one.name, callers_.size() + 1);
    caller.set_limits(one);
    Grant grant{&caller, bit_of_class(Access::kOpen)};
    for (const Access access : one.may) grant.classes |= bit_of_class(access) | bit_of_class(Access::kView);
    for (const std::string& token : one.tokens) table->by_token.emplace(token, grant);
    table->by_name.emplace(one.name, &caller);
  }
  table_ = table;
  newest_ = table.get();
}

const Callers::Table& Callers::table() const {
  // While a thread holds a table, no newer one can have its address.
  thread_local std::shared_ptr<const Table> held;
  if (held.get() != newest_.load(std::memory_order_acquire)) {
    const std::lock_guard lock{mutex_};
    held = table_;
  }
  return *held;
}

std::optional<Callers::Grant> Callers::find_by_token(std::string_view token) const {
  const auto& grants = table().by_token;
  const auto found = grants.find(token);
  return found != grants.end() ? std::optional{found->second} : std::nullopt;
}

Caller& Callers::find_by_name(std::string_view name) const {
  const auto& callers = table().by_name;
  const auto found = callers.find(name);
  return found != callers.end() ? *found->second : Caller::unnamed();
}

std::vector<const Caller*> Callers::all() const {
  std::vector<const Caller*> listed;
  const std::lock_guard lock{mutex_};
  listed.reserve(callers_.size());
  for (const Caller& caller : callers_) listed.push_back(&caller);
  return listed;
}

}  // namespace kestrel::net
