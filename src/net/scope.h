#pragma once

#include <functional>
#include <list>
#include <memory>
#include <variant>

#include "net/router.h"
#include "net/task.h"

namespace kestrel::net {

// One object's use of a loop. Once the scope is destroyed none of its callbacks, handlers or coroutines runs, so they
// may all capture `this`. Make it the object's last member.
//
//   scope_.serve(router, kRead, [this](auto call) { call.reply(read(call.request())); });
//   scope_.every(1s, [this] { trim(); });
//   scope_.spawn(catch_up());  // In which: auto page = co_await scope_.call(peer, kRead, request, 2s);
//
// The constructor, post(), every(), spawn(), serve() and guard() may be called from any thread. The rest belongs to the
// loop's thread, and so does the destructor unless the loop has stopped.
class Scope {
 public:
  // An exception that leaves a spawned task goes to `if_thrown`. With none, it ends the process.
  explicit Scope(Loop& loop, std::function<void(const std::exception&)> if_thrown = {})
      : loop_(loop), if_thrown_(std::move(if_thrown)) {}
  Scope(const Scope&) = delete;
  ~Scope();

  Loop& loop() const { return loop_; }
  Instant now() const { return loop_.now(); }

  // Wraps a callback for this loop so that it does nothing after the scope's end.
  template <typename F>
  auto guard(F function) const {
    return [alive = alive_, function = std::move(function)](auto&&... args) mutable {
      if (*alive) function(std::forward<decltype(args)>(args)...);
    };
  }

  void post(Callback<void()> work) const { loop_.post(guard(std::move(work))); }
  TimerId after(Duration delay, Callback<void()> work) const { return loop_.after(delay, guard(std::move(work))); }
  void cancel(TimerId timer) const { loop_.cancel(timer); }
  // Runs `work` soon, and again `period` after each run.
  void every(Duration period, Callback<void()> work);

  template <typename In, typename Out, typename Done>
  void call(std::string_view url, const Method<In, Out>& method, const In& request, Duration timeout, Done done) const {
    net::call(loop_, url, method, request, timeout, guard(std::move(done)));
  }

  // Runs `handler(Call<In, Out>)` on this loop, whichever thread the request came in on.
  template <typename In, typename Out, typename F>
  void serve(Router& router, const Method<In, Out>& method, F handler) const {
    router.handle(method, [&loop = loop_, guarded = guard(std::move(handler))](Call<In, Out> call) {
      loop.post([guarded, call = std::move(call)]() mutable { guarded(std::move(call)); });
    });
  }

  // Starts a coroutine soon, and keeps it until it ends.
  void spawn(Task<> task);

  Future<std::monostate> sleep(Duration delay) const;
  template <typename In, typename Out>
  Future<Result<Out>> call(std::string_view url, const Method<In, Out>& method, const In& request,
                           Duration timeout) const {
    Future<Result<Out>> future;
    call(url, method, request, timeout, [future](Result<Out> result) { future.set(std::move(result)); });
    return future;
  }

 private:
  using Tasks = std::list<std::optional<Task<>>>;

  Task<> run_and_forget(Task<> task, Tasks::iterator place);
  Task<> repeat(Duration period, Callback<void()> work) const;

  Loop& loop_;
  const std::function<void(const std::exception&)> if_thrown_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);
  Tasks tasks_;
};

}  // namespace kestrel::net
