// Every parser that we wrote, as a function of bytes.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel::fuzz {

struct Parser {
  std::string_view name;
  // Returns whether the bytes were accepted, and then uses the result. Stops the process if it is inconsistent.
  bool (*parse)(std::string_view bytes);
  // Inputs that it accepts.
  std::vector<std::string> samples;
};

std::span<const Parser> parsers();

}  // namespace kestrel::fuzz
