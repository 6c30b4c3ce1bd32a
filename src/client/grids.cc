#include "client/grids.h"

#include <algorithm>

namespace kestrel::client {

void Grids::set(std::vector<MapGridPtr> placed) {
  placed_ = std::move(placed);
  choose();
}

void Grids::note_answer(const v1::Snapshot& snapshot) {
  if (snapshot.id() <= newest_answer_) return;
  newest_answer_ = snapshot.id();
  answered_map_ = snapshot.map();
  if (!placed_.empty()) choose();
}

void Grids::choose() {
  const auto answered = std::ranges::find(placed_, answered_map_, &MapGrid::map_id);
  current_ = answered != placed_.end() ? *answered : placed_.front();
}

}  // namespace kestrel::client
