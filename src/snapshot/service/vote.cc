#include "snapshot/service/vote.h"

#include <algorithm>

namespace kestrel::snapshot {

Vote vote_in_both(const Vote& one, const Vote& other) {
  if (one.life == 0 || one.life != other.life) return {};
  return {one.life, std::max(one.snapshot, other.snapshot), std::max(one.sitting, other.sitting),
          std::max(one.rebuilt_in, other.rebuilt_in)};
}

}  // namespace kestrel::snapshot
