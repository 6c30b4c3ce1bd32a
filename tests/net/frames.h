// HTTP/2 by hand.
#pragma once

#include <nghttp2/nghttp2.h>

#include <vector>

#include "net/raw_client.h"

namespace kestrel::net {

inline std::string big_endian(uint32_t number, size_t bytes) {
  std::string out;
  while (bytes-- > 0) out += static_cast<char>(number >> (8 * bytes));
  return out;
}

inline std::string frame(char type, char flags, uint32_t stream, const std::string& payload = "") {
  return big_endian(payload.size(), 3) + type + flags + big_endian(stream, 4) + payload;
}

inline std::string preface(uint32_t window) {
  const std::string setting = big_endian(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, 2) + big_endian(window, 4);
  return NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, 0, setting);
}

using Field = std::pair<std::string_view, std::string_view>;

// A GET is whole, and a POST lacks its body.
inline std::string header(uint32_t stream, std::string_view verb, std::string_view path,
                          std::vector<Field> fields = {}) {
  fields.insert(fields.begin(), {{":method", verb}, {":scheme", "http"}, {":authority", "localhost"}, {":path", path}});
  std::string block;
  for (const auto& [name, value] : fields) {
    block.append(big_endian(name.size(), 2)).append(name).append(big_endian(value.size(), 1)).append(value);
  }
  const int end = verb == "GET" ? NGHTTP2_FLAG_END_STREAM : 0;
  return frame(NGHTTP2_HEADERS, static_cast<char>(NGHTTP2_FLAG_END_HEADERS | end), stream, block);
}

inline std::string ping(char flags = 0) { return frame(NGHTTP2_PING, flags, 0, "pingpong"); }

// Whether the connection is open, and the server has read all that was sent.
inline bool answers_ping(const RawClient& client) {
  ::send(client.descriptor(), ping().data(), ping().size(), MSG_NOSIGNAL);
  return client.read(ping(NGHTTP2_FLAG_ACK)).ends_with(ping(NGHTTP2_FLAG_ACK));
}

}  // namespace kestrel::net
