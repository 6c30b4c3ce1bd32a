#pragma once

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
};

}  // namespace kestrel::query
