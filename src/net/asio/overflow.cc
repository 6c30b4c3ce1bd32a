#include "net/asio/overflow.h"

#include <algorithm>

namespace kestrel::net {

void Overflow::add(Wire& wire, uint64_t arrival, bool has_bytes, size_t most, Instant now) {
  constexpr Duration kTimeToBeRead = 1s;
  kept_.push_back({&wire, arrival, has_bytes ? now + kTimeToBeRead : Instant::min()});
  if (kept_.size() <= most) return;

  const auto is_spared = [now](const Kept& one) { return one.spared_until > now; };
  const size_t spared = std::ranges::count_if(kept_, is_spared);
  if (spared <= most && kept_.size() - spared <= most / 4) return;
  const auto rank = [&](const Kept& one) { return std::pair{is_spared(one), one.arrival}; };
  // The spared go in the order of starting, or one that the lobby kept waiting would get no time at all.
  const auto first = spared > most ? std::ranges::find_if(kept_, is_spared) : std::ranges::min_element(kept_, {}, rank);
  Wire& leaver = *first->wire;
  kept_.erase(first);
  leaver.close("beyond the limit");
}

void Overflow::remove(const Wire& wire) {
  std::erase_if(kept_, [&](const Kept& one) { return one.wire == &wire; });
}

void Overflow::note_answered(const Wire& wire) {
  const auto one = std::ranges::find(kept_, &wire, &Kept::wire);
  if (one != kept_.end()) one->spared_until = Instant::min();
}

}  // namespace kestrel::net
