#include "traffic/match/senders.h"

namespace kestrel::traffic {

void Senders::add(std::span<const Report> reports) {
  for (const auto& [tag, has_moved, at] : reports) {
    if (has_moved && at > senders_[tag].moved) senders_[tag] = {at};
  }
  for (const auto& [tag, has_moved, at] : reports) {
    if (!has_moved && at > senders_[tag].moved) ++senders_[tag].dead_stops;
  }
}

}  // namespace kestrel::traffic
