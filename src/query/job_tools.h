#pragma once

#include "query/regions/origin.h"
#include "query/reply/replier.h"

namespace kestrel::query {

class MetricKeeper;

// What the calls of one loop work with.
struct JobTools {
  overlay::Search& search;
  Replier& replier;
  client::Balancer& replicas;
  net::Scope& scope;
  // Null where only the live metric is asked for.
  MetricKeeper* metrics;
  // Each call has its own copy of the tools, and this is that call's origin.
  Origin origin;

  JobTools for_call(Origin own) const { return {search, replier, replicas, scope, metrics, own}; }
};

}  // namespace kestrel::query
