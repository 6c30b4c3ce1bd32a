#include "node/vitals.h"

namespace kestrel::node {

std::vector<std::string> Vitals::reasons_not_ready() const {
  if (stopping) return {"it is stopping"};
  if (!report) return {"it is starting"};
  std::vector<std::string> reasons;
  if (!report->problem().empty()) reasons.push_back(report->problem());
  const bool awaits_snapshot = self.role() == cluster::pb::QUERY || (store && store->joined_with_snapshot);
  if (awaits_snapshot && !snapshot) reasons.emplace_back("it has no snapshot yet");

  // Every role takes queries, and passes them on by its view.
  const cluster::pb::Layout& layout = view->layout();
  if (view->empty()) reasons.emplace_back("it has not heard from the leader");
  if (!layout.avoided().empty() && layout.avoided() == self.name())
    reasons.emplace_back("it is sick; see `kestrel status`");
  if (arriving && reasons.empty()) reasons.emplace_back("it is taking on its regions");
  return reasons;
}

}  // namespace kestrel::node
