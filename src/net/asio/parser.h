#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <limits>
#include <string_view>

#include "net/asio/wire.h"

namespace kestrel::net {

// Beast's HTTP parser, filling one Request or Response of ours. It stops after the header, so that the caller can
// decide on the body, whose size is the caller's to limit.
template <typename Message>
class Parser final : public boost::beast::http::basic_parser<std::is_same_v<Message, Request>> {
 public:
  explicit Parser(size_t max_header_bytes) : max_header_bytes_(max_header_bytes) {
    this->header_limit(static_cast<uint32_t>(max_header_bytes));
    this->body_limit(std::numeric_limits<uint64_t>::max());
  }

  // Removes what it has used from `bytes`. Returns false if it needs more to go on.
  Result<bool> feed(std::string_view& bytes) {
    // Beast 1.74 asserts if it is given part of an empty chunked body twice. No chunked body is shorter than this.
    constexpr std::string_view kEmptyBody = "0\r\n\r\n";
    const bool awaits_first_chunk = past_header_ && this->chunked() && !has_chunk_;
    if (bytes.size() < (awaits_first_chunk ? kEmptyBody.size() : 1)) return false;
    ErrorCode problem;
    bytes.remove_prefix(this->put(asio::buffer(bytes.data(), bytes.size()), problem));
    if (problem == boost::beast::http::error::header_limit || message.headers.text().size() > max_header_bytes_) {
      return error(Code::kInvalidArgument, "the HTTP header is longer than {} bytes", max_header_bytes_);
    }
    if (problem == boost::beast::http::error::need_more) return false;
    if (problem) return error(Code::kInvalidArgument, "malformed HTTP: {}", problem.message());
    return true;
  }

  Message message;
  // From kCallHeader, or 0.
  uint64_t call = 0;
  bool expects_continue = false;
  // From a request's Content-Encoding.
  std::string encoding;

 private:
  using Text = boost::beast::string_view;
  using Field = boost::beast::http::field;

  static constexpr size_t kLongestEncoding = 15;

  static std::string_view view(Text text) { return {text.data(), text.size()}; }
  // A client that is set to use a proxy sends the whole URL.
  static std::string_view without_host(std::string_view target) {
    if (!target.starts_with("http://") && !target.starts_with("https://")) return target;
    return target.substr(std::min(target.size(), target.find('/', target.find("//") + 2)));
  }

  void on_request_impl(boost::beast::http::verb, Text verb, Text target, int, ErrorCode&) override {
    if constexpr (std::is_same_v<Message, Request>) {
      message.verb = view(verb);
      message.target = without_host(view(target));
    }
  }
  void on_response_impl(int status, Text, int, ErrorCode&) override {
    if constexpr (std::is_same_v<Message, Response>) message.status = status;
  }
  void on_field_impl(Field field, Text name, Text value, ErrorCode& problem) override {
    // A trailer, which comes after the header has been checked.
    if (past_header_) return;
    // Where such a body ends is unknown, and its rest would be taken for the next message.
    if (field == Field::transfer_encoding && !equal_ignoring_case(view(value), "chunked")) {
      problem = boost::beast::http::error::bad_transfer_encoding;
    }
    // Fields about this one hop are left out, so that a message can be passed on as it is.
    if (field == Field::content_length || field == Field::transfer_encoding || field == Field::connection) return;
    if (field == Field::expect) {
      expects_continue = true;
    } else if (field == Field::content_encoding && std::is_same_v<Message, Request>) {
      encoding = view(value).substr(0, kLongestEncoding);
    } else if (equal_ignoring_case(view(name), kCallHeader)) {
      call = parse_unsigned(view(value)).value_or(0);
    } else {
      message.headers.add(view(name), view(value));
    }
  }
  size_t on_body_impl(Text bytes, ErrorCode&) override {
    message.body.append(view(bytes));
    return bytes.size();
  }
  size_t on_chunk_body_impl(uint64_t, Text bytes, ErrorCode& problem) override { return on_body_impl(bytes, problem); }

  void on_header_impl(ErrorCode&) override { past_header_ = true; }
  void on_body_init_impl(const boost::optional<uint64_t>&, ErrorCode&) override {}
  void on_chunk_header_impl(uint64_t, Text, ErrorCode&) override { has_chunk_ = true; }
  void on_finish_impl(ErrorCode&) override {}

  size_t max_header_bytes_;
  bool past_header_ = false;
  bool has_chunk_ = false;
};

}  // namespace kestrel::net
