#pragma once

#include <span>
#include <vector>

#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::query {

// A matrix's points are numbered with the sources first.
size_t number_of(const v1::MatrixRequest& request, const auto& listed) {
  return listed.index() + (listed.side() == "target" ? request.sources_size() : 0);
}

inline std::array<int, 2> points_of(const v1::MatrixRequest& request, int pair) {
  return {pair / request.targets_size(), request.sources_size() + pair % request.targets_size()};
}

// Closures may place a matrix's points otherwise in each of its slots. This gives the answer the places that its pairs
// have used, and no others.
class SlotPlaces {
 public:
  // Takes the positions, `moved` and `off_road` out of the reply under a slot. Slots must come in their order, and
  // `pairs` are those that are answered under this one in place of the first.
  void take(v1::MatrixResponse& reply, std::span<const int> pairs);
  // The answer has the places of the first slot, and the final metric of each pair.
  void write(const v1::MatrixRequest& request, v1::MatrixResponse& answer);

 private:
  // Each has only those lists.
  std::vector<v1::MatrixResponse> slots_;
  // For each pair, 0 for the first slot, and otherwise one more than its index in `slots_`.
  std::vector<uint16_t> slot_of_pair_;
};

}  // namespace kestrel::query
