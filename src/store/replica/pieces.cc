#include "store/replica/pieces.h"

#include "base/hash.h"
#include "store/entry.h"

namespace kestrel::store {

// Only a page's last entry can be the one that passes its size.
void cut_to_size(pb::Page& page, size_t max_bytes, const pb::Piece& held) {
  if (page.entries().empty() || page.entries().rbegin()->size() <= max_bytes) return;
  if (page.entries_size() == 1) {
    const std::string& entry = page.entries(0);
    pb::Piece& piece = *page.mutable_piece();
    piece.set_hash(hash64(entry));
    piece.set_offset(piece.hash() == held.hash() && held.offset() < entry.size() ? held.offset() : 0);
    piece.set_data(entry.substr(piece.offset(), max_bytes));
    piece.set_is_last(piece.offset() + max_bytes >= entry.size());
  }
  page.mutable_entries()->RemoveLast();
}

void Pieces::join(pb::Page& page) {
  const pb::Piece& piece = page.piece();
  if (!page.has_piece()) return;
  if (piece.hash() != hash_ && piece.offset() == 0) {
    hash_ = piece.hash();
    bytes_.clear();
  }
  const size_t end = piece.offset() + piece.data().size();
  if (piece.hash() != hash_ || piece.offset() > bytes_.size() || end <= bytes_.size() || end > Entry::kMaxBytes) return;
  bytes_.append(piece.data(), bytes_.size() - piece.offset());
  if (!piece.is_last()) return;
  std::string whole = std::exchange(bytes_, {});
  if (hash64(whole) == hash_) page.add_entries(std::move(whole));
}

pb::Piece Pieces::held() const {
  pb::Piece held;
  held.set_hash(hash_);
  held.set_offset(bytes_.size());
  return held;
}

}  // namespace kestrel::store
