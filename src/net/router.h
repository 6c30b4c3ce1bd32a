#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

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

  // A path that ends in '*' takes every path that starts so. An exact path wins, then the longest such prefix.
  // A path has one handler for each verb, and that of GET also takes HEAD.
  void handle(std::string_view verb, std::string_view path, Access access, Handler handler);

  // `handler(Call<In, Out>)` gets only requests that could be decoded.
  template <typename In, typename Out, typename F>
  void handle(const Method<In, Out>& method, F handler) {
    handle("POST", method.path, method.access, [handler = std::move(handler)](const ExchangePtr& exchange) {
      Call<In, Out> call{exchange};
      if (const Result<> decoded = exchange->decode(call.request()); !decoded) return exchange->fail(decoded.error());
      handler(std::move(call));
    });
  }

  bool handles(std::string_view verb, std::string_view path) const;
  std::optional<Access> access_of(std::string_view verb, std::string_view path) const;

  // Gives a request's class before its body is read, or an error: no such path, or no right to it.
  Result<Access> admit(const Request& request, const Security& security) const;
  // Runs the handler. It is for the server to admit() the request first.
  void dispatch(const ExchangePtr& exchange) const;

 private:
  struct Route {
    std::string verb;
    Access access;
    Handler handler;
  };
  using Table = std::map<std::string, std::vector<Route>, std::less<>>;

  Result<const Route*> find(std::string_view verb, std::string_view path) const;

  Table exact_;
  Table prefixes_;
};

}  // namespace kestrel::net
