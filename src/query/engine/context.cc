#include "query/engine/context.h"

#include "client/batches.h"
#include "client/methods.h"
#include "net/tracing.h"

namespace kestrel::query {

Context Context::of(const net::Exchange& exchange, Urgency urgency) {
  const net::Request& request = exchange.request();
  const bool is_batch = request.target == client::kBatch.path;
  Context context;
  context.deadline = exchange.deadline();
  context.is_gathered = is_batch && request.headers.find(client::kGatheredHeader);
  context.is_part = is_batch && request.headers.find(client::kPartHeader);
  context.urgency = urgency;
  context.caller = &exchange.caller();
  context.headers = &request.headers;
  context.arrived = context.admitted = exchange.arrived();
  context.session = &exchange.session();
  context.call = exchange.call();
  return context;
}

void Context::pass_on_in(net::Headers& passed, bool may_be_gathered) const {
  if (caller->is_named()) passed.add(net::kCallerHeader, caller->name());
  if (headers != nullptr && !may_be_gathered) net::Tracing::copy_ids(*headers, passed);
  if (is_gathered) passed.add(client::kGatheredHeader, "1");
  // A piece that goes round a cut keeps its rank.
  if (const auto rank = headers != nullptr && !may_be_gathered ? headers->find(Origin::kHeader) : std::nullopt)
    passed.add(Origin::kHeader, *rank);
  if (came) Origin::tell_age(*came, passed);
  if (is_part) passed.add(client::kPartHeader, "1");
}

tl::unexpected<Error> abandoned() { return error(Code::kCanceled, "the caller is no longer waiting for this call"); }

}  // namespace kestrel::query
