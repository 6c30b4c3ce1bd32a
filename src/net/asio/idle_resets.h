// gRPC's clients may reset a call that times out before its headers have been sent. HTTP/2 makes that an error of the
// whole connection, and nghttp2 would end all calls on it. So such a frame gets a type that nghttp2 passes over.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace kestrel::net::http2 {

// Follows the frames that one client sends, from its preface on.
class IdleResets {
 public:
  // Calls `take` with the bytes in order, but keeps the start of a frame's header until it has the rest.
  void pass(std::string_view bytes, const auto& take) {
    size_t at = skip(bytes.size());
    while (at < bytes.size()) {
      if (head_.empty() && bytes.size() - at >= kHeadBytes && !begins_idle_reset(bytes.substr(at))) {
        at += kHeadBytes;
      } else {
        take(bytes.substr(0, at));
        const std::string_view more = bytes.substr(at, kHeadBytes - head_.size());
        head_ += more;
        bytes.remove_prefix(std::exchange(at, 0) + more.size());
        if (head_.size() < kHeadBytes) return;
        if (begins_idle_reset(head_)) head_[kTypeAt] = kUnknown;
        take(std::exchange(head_, {}));
      }
      at += skip(bytes.size() - at);
    }
    take(bytes);
  }

 private:
  static constexpr size_t kPrefaceBytes = 24;
  static constexpr size_t kHeadBytes = 9;
  static constexpr size_t kTypeAt = 3;
  static constexpr size_t kStreamAt = 5;
  enum Type : char { kHeaders = 1, kReset = 3, kUnknown = 0x7f };

  static uint32_t number_in(std::string_view bytes) {
    uint32_t number = 0;
    for (const uint8_t byte : bytes) number = number << 8 | byte;
    return number;
  }

  size_t skip(size_t most) {
    const size_t count = std::min(until_head_, most);
    until_head_ -= count;
    return count;
  }

  // It also notes what the header says.
  bool begins_idle_reset(std::string_view head) {
    const uint32_t stream = number_in(head.substr(kStreamAt, 4)) & INT32_MAX;
    until_head_ = number_in(head.substr(0, kTypeAt));
    if (head[kTypeAt] == kHeaders) last_opened_ = std::max(last_opened_, stream);
    return head[kTypeAt] == kReset && stream > last_opened_;
  }

  size_t until_head_ = kPrefaceBytes;
  std::string head_;
  uint32_t last_opened_ = 0;
};

}  // namespace kestrel::net::http2
