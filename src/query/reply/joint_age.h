#pragma once

#include <algorithm>

#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::query {

// An answer that is joined from several is as old as the oldest, and has the first reason for being degraded.
inline void add_age(const v1::Snapshot& part, v1::Snapshot& whole) {
  whole.set_age_ms(std::max(whole.age_ms(), part.age_ms()));
  for (const std::string& vendor : part.vendors()) {
    if (std::ranges::count(whole.vendors(), vendor) == 0) whole.add_vendors(vendor);
  }
  if (whole.degraded() || !part.degraded()) return;
  whole.set_degraded(true);
  whole.set_degraded_reason(part.degraded_reason());
}

}  // namespace kestrel::query
