// HTTP messages as plain values, and how an Error travels in one.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/error.h"

namespace kestrel::net {

constexpr std::string_view kProtoType = "application/proto";
constexpr std::string_view kJsonType = "application/json";
constexpr std::string_view kTextType = "text/plain; charset=utf-8";
constexpr std::string_view kTimeoutHeader = "Connect-Timeout-Ms";
// Marks a request whose response may overtake earlier ones, and comes back on that response.
constexpr std::string_view kCallHeader = "Kestrel-Call";

// Header fields, kept as they are on the wire. Names are compared without regard to case.
class Headers {
 public:
  // Line breaks in a value become spaces, so no value can forge a field.
  void add(std::string_view name, std::string_view value);
  std::optional<std::string_view> find(std::string_view name) const;
  // Calls `visit(name, value)` for each field in turn.
  template <typename F>
  void for_each(F visit) const {
    for (std::string_view rest = text_; !rest.empty();) {
      const size_t colon = rest.find(':');
      const size_t end = rest.find('\r', colon);
      visit(rest.substr(0, colon), rest.substr(colon + 2, end - colon - 2));
      rest.remove_prefix(end + 2);
    }
  }

  // The text consists of lines of the form "Name: value\r\n".
  const std::string& text() const { return text_; }

 private:
  std::string text_;
  // A bit for each name's hash. Most fields that a server looks for are absent, and this says so without a search.
  uint64_t names_ = 0;
};

// The transport adds Host, Content-Length and the like.
struct Request {
  // The target up to '?', not unescaped.
  std::string_view path() const;
  // Whether Content-Type names this type, with any parameters.
  bool has_type(std::string_view type) const;

  std::string verb = "POST";
  std::string target;
  Headers headers;
  std::string body;
  // For servers that are not ours: the loop's token is not sent.
  bool anonymous = false;
};

struct Response {
  int status = 200;
  Headers headers;
  std::string body;
  // On a server, how long the call has spent in queues. See Tracing.
  Duration waited{};
  // Likewise, how long after its arrival it was passed to another node.
  std::optional<Duration> passed_on_after{};
};

Response make_response(int status, std::string_view content_type, std::string body);

// A Connect error, with Retry-After if the error advises a wait, and back. Any other failed response gets its code from
// its status.
Response error_response(const Error& error);
Error error_in(const Response& failed);

bool equal_ignoring_case(std::string_view a, std::string_view b);

// Reads a whole decimal number, as in a header.
std::optional<uint64_t> parse_unsigned(std::string_view text);

// An address is written "http://host:port" or "https://host:port".
struct Address {
  // The scheme may be left out ("host:port"), and so may the port.
  static Result<Address> parse(std::string_view url);

  std::string authority() const;
  std::string url() const;
  bool is_numeric() const;
  // True of "localhost" and of loopback numbers. Looks nothing up.
  bool is_loopback() const;

  std::string host;
  uint16_t port = 0;
  bool tls = false;
};

}  // namespace kestrel::net
