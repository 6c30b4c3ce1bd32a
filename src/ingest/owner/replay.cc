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
  if (turns_.empty()) return std::nullopt;
  const store::Coverage coverage{turns_.front().step.match().coverage()};
  if (!read_.covers(coverage)) return std::nullopt;
  Turn turn = std::move(turns_.front());
  turns_.pop_front();
  if (!turn.step.has_match()) return turn;
  const auto is_due = [&](const Item& item) { return coverage.covers(item.receipt); };
  turn.items = items_by_receipt(reads_);
  std::erase_if(turn.items, std::not_fn(is_due));
  for (store::RegionRead& read : reads_) {
    if (std::erase_if(read.items, is_due) > 0) turn.storage.push_back(read.storage);
  }
  // The last read stays, as it says how far the logs have been read.
  const auto last = reads_.end() - (reads_.empty() ? 0 : 1);
  reads_.erase(std::remove_if(reads_.begin(), last, [](const auto& read) { return read.items.empty(); }), last);
  return turn;
}

}  // namespace kestrel::ingest
