#pragma once

#include <hwy/targets.h>

#include <iterator>

namespace kestrel {

inline hwy::ChosenTarget& chosen_vectors = hwy::GetChosenTarget();

}  // namespace kestrel

// As HWY_DYNAMIC_DISPATCH, but without a call into Highway's library, which takes longer than a short kernel does.
#define KESTREL_DISPATCH(name) \
  (*HWY_DISPATCH_TABLE(name)[std::size(HWY_DISPATCH_TABLE(name)) == 1 ? 0 : ::kestrel::chosen_vectors.GetIndex()])
