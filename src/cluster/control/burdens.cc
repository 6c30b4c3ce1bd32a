#include "cluster/control/burdens.h"

namespace kestrel::cluster {
namespace {

constexpr double kLeastBusyness = 0.4;
constexpr double kWeightOfSize = 0.25;

}  // namespace

Burdens::Burdens(Members takers, Share total) {
  if (takers.empty()) return;
  double threads = 0;
  for (const Member* member : takers) threads += member->threads();
  mean_threads_ = threads / static_cast<double>(takers.size());
  usual_busyness_ = std::max(kLeastBusyness, total.load / threads);
  mean_segments_ = std::max(1.0, total.segments / static_cast<double>(takers.size()));
}

Burdens::Burden& Burdens::operator[](const Member* member) {
  if (member->index >= burdens_.size()) burdens_.resize(member->index + 1);
  return burdens_[member->index];
}

void Burdens::add(const Member* member, Share share) {
  Share& carried = (*this)[member].carried;
  carried = {carried.load + share.load, carried.segments + share.segments};
}

double Burdens::cost_of_adding(const Member* member, Share share) {
  const Share carried = (*this)[member].carried;
  return cost_of(*member, {carried.load + share.load, carried.segments + share.segments}) - cost_of(*member, carried);
}

double Burdens::cost_of(const Member& member, Share carried) const {
  const double busyness = carried.load / member.threads() / usual_busyness_;
  const double size = carried.segments / mean_segments_;
  return busyness * busyness * member.threads() / mean_threads_ + kWeightOfSize * size * size;
}

}  // namespace kestrel::cluster
