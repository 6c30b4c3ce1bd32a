#include "traffic/match/senders.h"

#include <algorithm>

namespace kestrel::traffic {

void Senders::add(std::vector<Report> reports) {
  ended_.clear();
  std::ranges::sort(reports, {}, [](const Report& one) { return std::pair{one.at, !one.has_moved}; });
  for (const auto& [tag, has_moved, at] : reports) {
    Sender& sender = senders_[tag];
    if (at <= sender.moved) continue;
    if (has_moved && is_frozen(tag)) ended_.push_back({tag, sender.moved, at});
    sender = has_moved ? Sender{at} : Sender{sender.moved, sender.dead_stops + 1};
  }
}

bool Senders::was_frozen(SenderTag sender, Stamp at) const {
  return is_frozen(sender) || std::ranges::any_of(ended_, [=](const Freeze& one) {
           return one.sender == sender && at > one.from && at <= one.until;
         });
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
