#pragma once

#include <future>
#include <memory>
#include <string>
#include <thread>

#include "net/method.h"

namespace kestrel::net {

class AsioLoop;

// A real Loop, running on a thread of its own from the start. It keeps its own connections to each peer.
//
// To shut down: stop() every server and loop, destroy the objects that used them, and only then destroy the loops.
class LoopThread {
 public:
  // `name` shows in `top`. Throws a Failure if the credentials' files cannot be read.
  explicit LoopThread(const std::string& name, const Credentials& credentials = {});
  ~LoopThread();

  Loop& loop() const;
  AsioLoop& asio() const { return *loop_; }

  // Waits for the running callback. No other runs after it, and whatever is posted later is dropped.
  void stop();

  // The rest block, so they are for any thread but this loop's own, and not for use after stop().

  // Runs `work` on the loop, and returns what it returns or throws what it throws.
  template <typename F>
  auto run(F work) const {
    std::packaged_task<std::invoke_result_t<F>()> task{std::move(work)};
    auto result = task.get_future();
    loop().post(std::move(task));
    return result.get();
  }

  Result<Response> send(std::string_view url, Request request, Duration timeout, Lane lane = Lane::kQuick) const;

  template <typename In, typename Out>
  Result<Out> call(std::string_view url, const Method<In, Out>& method, const In& request, Duration timeout) const {
    return decode_response<Out>(send(url, encode_request(method.path, request), timeout, method.lane));
  }

 private:
  std::unique_ptr<AsioLoop> loop_;
  std::thread thread_;
};

}  // namespace kestrel::net
