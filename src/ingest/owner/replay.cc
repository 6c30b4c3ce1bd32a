#include "ingest/owner/replay.h"

#include <algorithm>

namespace kestrel::ingest {

using Item = store::RegionRead::Item;

std::vector<Item> items_by_receipt(std::span<const store::RegionRead> reads) {
  std::vector<Item> items;
  for (const store::RegionRead& read : reads) items.insert(items.end(), read.items.begin(), read.items.end());
  std::ranges::stable_sort(items, {}, &Item::receipt);
  return items;
}

void Replay::add(std::span<const store::RegionRead> reads) {
  for (const store::RegionRead& read : reads) read_.extend(reads_.emplace_back(read).coverage);
}

std::optional<Replay::Turn> Replay::next() {
  if (steps_.empty()) return std::nullopt;
  const store::Coverage coverage{steps_.front().coverage()};
  if (!read_.covers(coverage)) return std::nullopt;
  const auto is_due = [&](const Item& item) { return coverage.covers(item.receipt); };
  Turn turn{std::move(steps_.front()), items_by_receipt(reads_)};
  steps_.pop_front();
  std::erase_if(turn.items, std::not_fn(is_due));
  for (store::RegionRead& read : reads_) std::erase_if(read.items, is_due);
  return turn;
}

}  // namespace kestrel::ingest
