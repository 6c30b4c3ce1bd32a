#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/memory_budget.h"
#include "net/exchange.h"
#include "net/method.h"

namespace kestrel::net {

// Finds a request's handler. It does no I/O, so a simulation can dispatch to it just as a Server does. Add every
// handler before requests flow; from then on any thread may dispatch.
//
// Handlers run on the thread that the request came in on, several at once, and must not block. For handlers that
// run on one loop, see Scope::serve. An exception that leaves a handler becomes the call's error.
class Router {
 public:
  using Handler = std::function<void(const ExchangePtr&)>;

  struct Route {
    std::string verb;
    Access access;
    Handler handler;
    // Its place in paths().
    size_t number;
    bool is_paced = false;
  };

  // A path that ends in '*' takes every path that starts so. An exact path wins, then the longest such prefix.
  // What is left may go to a prefix that starts with "/*/", where the '*' stands for any one name.
  // A path has one handler for each verb, and that of GET also takes HEAD.
  void handle(std::string_view verb, std::string_view path, Access access, Handler handler);

  // A Connect call whose handler decodes the request itself, or passes it on. It gets only those in JSON or protobuf.
  void handle_call(std::string_view path, Access access, Handler handler);

  // `handler(Call<In, Out>)` gets only requests that could be decoded.
  template <typename In, typename Out, typename F>
  void handle(const Method<In, Out>& method, F handler) {
    handle_call(method.path, method.access, [handler = std::move(handler)](const ExchangePtr& exchange) {
      Call<In, Out> call{exchange};
      if (const Result<> decoded = exchange->decode(call.request()); !decoded) return exchange->fail(decoded.error());
      handler(std::move(call));
    });
  }

  // Gives `other` those calls of a method, which has a handler already, for which `when` holds.
  void divert(std::string_view path, std::function<bool(const Exchange&)> when, Handler other);

  // Makes each exact path so far refuse, with `unavailable`, a call that names another cluster than `own`. So no node
  // acts on another cluster's request, or gets its reply. Paths that start with one of `exempt` are left alone.
  void keep_to_cluster(const std::shared_ptr<const ClusterId>& own, std::span<const std::string_view> exempt);

  // A server charges its clients' large requests and responses to the budget that the handlers go by. It may be null.
  void charge_calls_to(std::shared_ptr<MemoryBudget> memory) { memory_ = std::move(memory); }
  const std::shared_ptr<MemoryBudget>& memory() const { return memory_; }

  // A server stops reading from a connection while one of this method's calls on it is overdue. So callers who send
  // more than the handler gets through leave the link free for what the handler needs. A refusal would come too late
  // for that.
  void pace(std::string_view path) { exact_.at(std::string{path}).front().is_paced = true; }

  bool handles(std::string_view verb, std::string_view path) const;
  std::optional<Access> access_of(std::string_view verb, std::string_view path) const;

  Result<const Route*> find(std::string_view verb, std::string_view path) const;
  // As in an Allow field. Empty if the path has no route.
  std::string verbs_of(std::string_view path) const;
  // Each route's path as it was added. The first is "other", which stands for requests that have no route.
  const std::vector<std::string>& paths() const { return paths_; }

  // Runs the handler. It is for the server to check the caller's right to the route first.
  void dispatch(const ExchangePtr& exchange) const;
  // Likewise, once the route has been found.
  static void run(const Route& route, const ExchangePtr& exchange);

 private:
  // Paths share long beginnings, so their lengths tell them apart sooner.
  struct ShorterFirst {
    using is_transparent = void;
    bool operator()(std::string_view a, std::string_view b) const {
      return a.size() != b.size() ? a.size() < b.size() : a < b;
    }
  };
  using Table = std::map<std::string, std::vector<Route>, ShorterFirst>;

  const std::vector<Route>* routes_of(std::string_view path) const;
  const std::vector<Route>* routes_by_prefix(std::string_view path) const;

  Table exact_;
  Table prefixes_;
  std::shared_ptr<MemoryBudget> memory_;
  std::vector<std::string> paths_{"other"};
};

void fail_with(Exchange& exchange, const std::exception& problem);

// Runs a handler, or a later step of one. What it throws becomes the call's error.
void run_for(Exchange& exchange, std::invocable auto&& step) {
  try {
    step();
  } catch (const std::exception& problem) {
    fail_with(exchange, problem);
  }
}

}  // namespace kestrel::net
