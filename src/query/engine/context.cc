#include "query/engine/context.h"

#include "client/batches.h"
#include "client/methods.h"

namespace kestrel::query {

Context Context::of(const net::Exchange& exchange, Urgency urgency) {
  const net::Request& request = exchange.request();
  const bool is_batch = request.target == client::kBatch.path;
  Context context;
  context.deadline = exchange.deadline();
  context.is_gathered = is_batch && request.headers.find(client::kGatheredHeader);
  context.is_part = is_batch && request.headers.find(client::kPartHeader);
  context.urgency = urgency;
  context.arrived = context.admitted = exchange.arrived();
  context.session = &exchange.session();
  context.call = exchange.call();
  return context;
}

void Context::pass_on_in(net::Headers& headers) const {
  if (is_gathered) headers.add(client::kGatheredHeader, "1");
  if (is_part) headers.add(client::kPartHeader, "1");
}

tl::unexpected<Error> abandoned() { return error(Code::kCanceled, "the caller is no longer waiting for this call"); }

}  // namespace kestrel::query
