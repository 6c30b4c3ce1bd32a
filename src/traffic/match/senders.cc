#include "traffic/match/senders.h"

#include <algorithm>

namespace kestrel::traffic {

void Senders::add(std::span<const Report> reports) {
  for (const auto& [tag, has_moved, at] : reports) {
    if (has_moved && at > senders_[tag].moved) senders_[tag] = {at};
  }
  for (const auto& [tag, has_moved, at] : reports) {
    if (!has_moved && at > senders_[tag].moved) ++senders_[tag].dead_stops;
  }
}

std::vector<FrozenSender> Senders::frozen() const {
  std::vector<FrozenSender> all;
  for (size_t tag = 0; tag < senders_.size(); ++tag) {
    if (is_frozen(tag)) all.push_back({static_cast<SenderTag>(tag), senders_[tag].moved});
  }
  return all;
}

void Senders::restore(const FrozenSender& frozen) {
  senders_[frozen.sender] = {std::max(frozen.moved, senders_[frozen.sender].moved), kLeastDeadStops};
}

}  // namespace kestrel::traffic
