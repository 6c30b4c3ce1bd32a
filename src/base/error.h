// What the world did wrong is returned as a Result, or thrown as a Failure where only a command can report it.
// What we did wrong stops the process.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <stdexcept>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace kestrel {

// The Connect protocol's error codes.
enum class Code {
  kCanceled,
  kUnknown,
  kInvalidArgument,
  kDeadlineExceeded,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kResourceExhausted,
  kFailedPrecondition,
  kAborted,
  kOutOfRange,
  kUnimplemented,
  kInternal,
  kUnavailable,
  kDataLoss,
  kUnauthenticated,
};

// The code's name on the wire, such as "not_found", and back. An unknown name is kUnknown.
std::string_view code_name(Code code);
Code code_named(std::string_view name);

// Whether an error says only that no answer came. Any other error tells more.
constexpr bool is_silence(Code code) { return code == Code::kUnavailable || code == Code::kDeadlineExceeded; }
// Whether the same call may succeed later, or on another node.
constexpr bool is_transient(Code code) {
  return is_silence(code) || code == Code::kResourceExhausted || code == Code::kAborted;
}

struct Error {
  // What a program needs to act on the error: a protobuf message, by its full name and its bytes.
  struct Detail {
    std::string type;
    std::string value;
  };

  Code code = Code::kUnknown;
  // Gives the value that was wrong and the remedy.
  std::string message;
  // How long the caller should wait before trying again; zero for no advice.
  std::chrono::milliseconds retry_after{0};
  std::vector<Detail> details;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

// `return error(Code::kNotFound, "no snapshot {}", id);`
template <typename... Args>
tl::unexpected<Error> error(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected{Error{code, fmt::format(format, std::forward<Args>(args)...)}};
}

// Passes on the error of a failed result.
template <typename T>
tl::unexpected<Error> error_of(const Result<T>& failed) {
  return tl::unexpected{failed.error()};
}

class Failure : public std::runtime_error {
 public:
  explicit Failure(const Error& cause) : std::runtime_error(cause.message), code_(cause.code) {}
  Code code() const { return code_; }

 private:
  Code code_;
};

template <typename... Args>
[[noreturn]] void fail(Code code, fmt::format_string<Args...> format, Args&&... args) {
  throw Failure{Error{code, fmt::format(format, std::forward<Args>(args)...)}};
}

template <typename T>
T value_or_fail(Result<T> result) {
  if (!result) throw Failure{result.error()};
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace kestrel

// Stays on in release builds.
#define KESTREL_CHECK(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::kestrel::check_failed(#condition, __FILE__, __LINE__))
