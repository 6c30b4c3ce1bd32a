#include "net/http.h"

#include <arpa/inet.h>
#include <simdjson.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "net/base64.h"
#include "net/json.h"

namespace kestrel::net {
namespace {

// Retry-After counts whole seconds, which is too coarse for our own callers.
constexpr std::string_view kRetryAfterMs = "Kestrel-Retry-After-Ms";
constexpr size_t kLongestErrorBytes = size_t{1} << 20;

// In the order of Code, as the Connect protocol lays down.
constexpr std::array<int, 16> kStatusOfCode = {499, 500, 400, 504, 404, 409, 403, 429,
                                               400, 409, 400, 501, 500, 503, 500, 401};

// For a response that is no Connect error, as from a proxy.
Code code_of_status(int status) {
  if (status == 400) return Code::kInternal;
  if (status == 401) return Code::kUnauthenticated;
  if (status == 403) return Code::kPermissionDenied;
  if (status == 404) return Code::kUnimplemented;
  if (status == 429 || (status >= 502 && status <= 504)) return Code::kUnavailable;
  return Code::kUnknown;
}

void append_details(std::string& body, const std::vector<Error::Detail>& details) {
  if (details.empty()) return;
  body += R"(,"details":[)";
  for (const auto& [type, value] : details) {
    const std::string padded = to_base64(value);
    body += fmt::format(R"({{"type":"{}","value":"{}"}},)", type, padded.substr(0, padded.find('=')));
  }
  body.back() = ']';
}

std::string text_in(simdjson::simdjson_result<simdjson::dom::element> json) {
  std::string_view text;
  return json.get(text) == simdjson::SUCCESS ? std::string{text} : "";
}

std::vector<Error::Detail> details_in(simdjson::simdjson_result<simdjson::dom::element> json) {
  std::vector<Error::Detail> details;
  simdjson::dom::array list;
  if (json.get(list) != simdjson::SUCCESS) return details;
  for (const simdjson::dom::element detail : list) {
    if (auto value = from_base64(text_in(detail["value"]))) details.push_back({text_in(detail["type"]), *value});
  }
  return details;
}

// Removes and returns all up to the next `separator`.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

uint64_t bit_for(std::string_view name) {
  constexpr unsigned kWithoutCase = 31;
  return name.empty() ? 1 : uint64_t{1} << ((name.size() * 5 + (name.back() & kWithoutCase)) % 64);
}

}  // namespace

bool equal_ignoring_case(std::string_view a, std::string_view b) {
  const auto lower = [](char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; };
  return a == b || std::ranges::equal(a, b, {}, lower, lower);
}

void Headers::add(std::string_view name, std::string_view value) {
  constexpr size_t kUsualBytes = 160;
  if (text_.empty()) text_.reserve(kUsualBytes);
  names_ |= bit_for(name);
  const size_t start = text_.size();
  text_.append(name.size() + value.size() + 4, ' ');
  char* out = text_.data() + start;
  out += name.copy(out, name.size());
  *out = ':';
  out = std::replace_copy_if(value.begin(), value.end(), out + 2, [](char c) { return c == '\r' || c == '\n'; }, ' ');
  out[0] = '\r';
  out[1] = '\n';
}

std::optional<std::string_view> Headers::find(std::string_view name) const {
  if ((names_ & bit_for(name)) == 0) return std::nullopt;
  for (std::string_view rest = text_; !rest.empty();) {
    const std::string_view line = take_until(rest, '\n');
    if (line.size() > name.size() && line[name.size()] == ':' &&
        equal_ignoring_case(line.substr(0, name.size()), name)) {
      return line.substr(name.size() + 2, line.size() - name.size() - 3);
    }
  }
  return std::nullopt;
}

std::string_view Request::path() const { return std::string_view{target}.substr(0, target.find('?')); }

bool Request::has_type(std::string_view type) const {
  const std::string_view field = headers.find("Content-Type").value_or("");
  return equal_ignoring_case(field.substr(0, field.find_first_of("; ")), type);
}

Response make_response(int status, std::string_view content_type, std::string body) {
  Response response{.status = status, .body = std::move(body)};
  response.headers.add("Content-Type", content_type);
  return response;
}

Response error_response(const Error& error) {
  constexpr size_t kFrameBytes = 48;
  std::string body;
  body.reserve(kFrameBytes + error.message.size());
  body.append(R"({"code":")").append(code_name(error.code)).append(R"(","message":)");
  append_json_string(body, error.message);
  append_details(body, error.details);
  body += '}';
  Response response = make_response(kStatusOfCode.at(static_cast<size_t>(error.code)), kJsonType, std::move(body));
  if (error.code == Code::kUnauthenticated) response.headers.add("WWW-Authenticate", R"(Bearer realm="kestrel")");
  if (error.retry_after > 0ms) {
    response.headers.add("Retry-After",
                         std::to_string(std::chrono::ceil<std::chrono::seconds>(error.retry_after).count()));
    response.headers.add(kRetryAfterMs, std::to_string(error.retry_after.count()));
  }
  return response;
}

Error error_in(const Response& failed) {
  const std::chrono::milliseconds wait{parse_unsigned(failed.headers.find(kRetryAfterMs).value_or("")).value_or(0)};
  // Kept, since setting one up costs more than a refusal does.
  thread_local simdjson::dom::parser parser{kLongestErrorBytes};
  const auto json = parser.parse(failed.body);
  if (const std::string code = text_in(json["code"]); code == code_name(code_named(code))) {
    return {code_named(code), text_in(json["message"]), wait, details_in(json["details"])};
  }
  return {code_of_status(failed.status), fmt::format("HTTP {}: {}", failed.status, failed.body.substr(0, 200)), wait};
}

std::optional<uint64_t> parse_unsigned(std::string_view text) { return parse_number<uint64_t>(text); }

Result<Address> Address::parse(std::string_view url) {
  Address address{.tls = url.starts_with("https://")};
  std::string_view rest = url;
  if (address.tls || url.starts_with("http://")) rest.remove_prefix(url.find("//") + 2);
  if (rest.ends_with('/')) rest.remove_suffix(1);

  std::optional<uint64_t> port = address.tls ? 443 : 80;
  if (const size_t colon = rest.rfind(':'); colon != std::string_view::npos && !rest.ends_with(']')) {
    port = parse_unsigned(rest.substr(colon + 1));
    rest = rest.substr(0, colon);
  }
  if (rest.starts_with('[') && rest.ends_with(']')) rest = rest.substr(1, rest.size() - 2);
  const bool lacks_host = rest.find_first_not_of("0123456789") == std::string_view::npos;  // As in a port alone.
  if (lacks_host || rest.find_first_of("/@ \r\n") != std::string_view::npos || !port || *port > UINT16_MAX) {
    return error(Code::kInvalidArgument, "'{}' is not an address such as http://127.0.0.1:8470", url);
  }
  address.host = rest;
  address.port = static_cast<uint16_t>(*port);
  return address;
}

std::string Address::authority() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

std::string Address::url() const { return (tls ? "https://" : "http://") + authority(); }

bool Address::is_numeric() const {
  in6_addr number{};
  return inet_pton(AF_INET, host.c_str(), &number) == 1 || inet_pton(AF_INET6, host.c_str(), &number) == 1;
}

bool Address::is_loopback() const {
  return host == "localhost" || host == "::1" || (host.starts_with("127.") && is_numeric());
}

}  // namespace kestrel::net
