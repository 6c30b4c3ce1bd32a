// What commands print with --json: one line.
#pragma once

#include "net/json.h"

namespace kestrel::cli {

inline void print_json(const google::protobuf::Message& message) { fmt::print("{}\n", net::to_json(message)); }

// With its quotes.
inline std::string json_string(std::string_view text) {
  std::string quoted;
  net::append_json_string(quoted, text);
  return quoted;
}

}  // namespace kestrel::cli
