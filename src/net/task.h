// Coroutines for protocol code, all on one loop. Start them with Scope::spawn.
//
// Take parameters by value unless the caller awaits the task at once, and never make a capturing lambda a coroutine.
// g++ 12 destroys lambdas and braced temporaries inside a co_await expression twice: name them first.
#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <utility>

namespace kestrel::net {

namespace detail {

template <typename T>
struct Outcome {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct Outcome<void> {
  void return_void() {}
  void take() {}
};

}  // namespace detail

// Starts when it is awaited. Destroying it ends it where it stands. What it throws goes to whoever awaits it, or
// to the scope that spawned it.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::Outcome<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() { return Task{std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { thrown = std::current_exception(); }

    std::exception_ptr thrown;
    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() {
    if (handle_.promise().thrown) std::rethrow_exception(handle_.promise().thrown);
    return handle_.promise().take();
  }

 private:
  friend class Scope;
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// A value that comes later, for one coroutine to await once. Copies share it. The work behind it is already under
// way, so start several and then await each; or let callbacks race to set one, as for a quorum.
template <typename T>
class Future {
 public:
  // Resumes the waiting coroutine before it returns. Only the first value counts.
  void set(T value) const {
    if (ready()) return;
    state_->value.emplace(std::move(value));
    if (const auto waiter = std::exchange(state_->waiter, {})) waiter.resume();
  }
  bool ready() const { return state_->value.has_value(); }

  auto operator co_await() const { return Awaiter{state_}; }

 private:
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };
  struct Awaiter {
    explicit Awaiter(std::shared_ptr<State> awaited) : state(std::move(awaited)) {}
    ~Awaiter() { state->waiter = {}; }  // The coroutine may be destroyed while it waits.

    bool await_ready() const { return state->value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) { state->waiter = waiter; }
    T await_resume() { return std::move(*state->value); }

    std::shared_ptr<State> state;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace kestrel::net
