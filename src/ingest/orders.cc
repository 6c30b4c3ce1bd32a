#include "ingest/orders.h"

#include "snapshot/map_history.h"

namespace kestrel::ingest {

net::Future<Result<store::Receipt>> append_order(net::Loop& loop, store::Replica& replica,
                                                 const snapshot::pb::Manifest& known,
                                                 const snapshot::pb::Order& order) {
  const std::string bytes = order.SerializeAsString();
  const store::Part part{snapshot::orders_region(known), bytes};
  const net::Future<Result<store::Receipt>> stored;
  replica.append(store::Entry{{&part, 1}}, [&loop, stored](Result<store::Receipt> receipt) {
    loop.post([stored, receipt = std::move(receipt)] { stored.set(receipt); });
  });
  return stored;
}

}  // namespace kestrel::ingest
