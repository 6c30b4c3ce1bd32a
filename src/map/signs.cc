#include "map/signs.h"

#include <algorithm>

namespace kestrel::map {

std::string Signs::pack() const {
  std::string entry;
  for (const std::string_view field : {name, ref, exits, destinations[0], destinations[1]})
    entry.append(field).push_back('\0');
  entry.erase(entry.find_last_not_of('\0') + 1);
  return entry;
}

Signs Signs::unpack(std::string_view entry) {
  const auto next = [&] {
    const std::string_view field = entry.substr(0, entry.find('\0'));
    entry.remove_prefix(std::min(entry.size(), field.size() + 1));
    return field;
  };
  return {next(), next(), next(), {next(), next()}};
}

}  // namespace kestrel::map
