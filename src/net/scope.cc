#include "net/scope.h"

namespace kestrel::net {

Scope::~Scope() { *alive_ = false; }

void Scope::every(Duration period, Callback<void()> work) { spawn(repeat(period, std::move(work))); }

void Scope::spawn(Task<> task) {
  post([this, task = std::move(task)]() mutable {
    const auto place = tasks_.emplace(tasks_.end());
    place->emplace(run_and_forget(std::move(task), place)).handle_.resume();
  });
}

Future<std::monostate> Scope::sleep(Duration delay) const {
  Future<std::monostate> woken;
  after(delay, [woken] { woken.set({}); });
  return woken;
}

Task<> Scope::run_and_forget(Task<> task, Tasks::iterator place) {
  try {
    co_await task;
  } catch (const std::exception& problem) {
    if_thrown_ ? if_thrown_(problem) : std::terminate();
  } catch (...) {
    std::terminate();
  }
  post([this, place] { tasks_.erase(place); });
}

Task<> Scope::repeat(Duration period, Callback<void()> work) const {
  while (true) {
    work();
    co_await sleep(period);
  }
}

}  // namespace kestrel::net
