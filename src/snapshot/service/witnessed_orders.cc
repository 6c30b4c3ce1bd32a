#include "snapshot/service/witnessed_orders.h"

#include <algorithm>

#include "store/coverage.h"
#include "store/era.h"

namespace kestrel::snapshot {
namespace {

bool vouches_for(const pb::StoredOrder& order, const pb::StoredOrder& other) {
  const Result<store::Receipt> ours = store::Receipt::parse(order.receipt());
  const Result<store::Receipt> theirs = store::Receipt::parse(other.receipt());
  return ours && theirs && order.cluster() == other.cluster() &&
         store::Era::from(order.era()) == store::Era::from(other.era()) && ours->writer == theirs->writer &&
         ours->position.epoch == theirs->position.epoch && ours->position >= theirs->position;
}

}  // namespace

void add_order(WitnessedOrders& orders, const pb::StoredOrder& order) {
  if (std::ranges::any_of(orders, [&](const pb::StoredOrder& kept) { return vouches_for(kept, order); })) return;
  std::erase_if(orders, [&](const pb::StoredOrder& kept) { return vouches_for(order, kept); });
  orders.insert(orders.begin(), order);
  if (orders.size() > kMostWitnessedOrders) orders.pop_back();
}

}  // namespace kestrel::snapshot
