#include "cluster/link_checker.h"

#include <algorithm>

#include "cluster/methods.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kTimeout = 2s;
// These take longer than a dead node stays in the view.
constexpr int kFailuresToReport = 6;
constexpr size_t kMostSuspects = 16;

}  // namespace

LinkChecker::LinkChecker(net::Loop& loop, const ViewSource& views) : views_(views), scope_(loop) {
  scope_.every(kPeriod, [this] { check_next(); });
}

void LinkChecker::add_to(pb::Report& report) const {
  for (const auto& [url, failures] : failures_) {
    if (failures >= kFailuresToReport) report.add_unreachable(url);
  }
}

void LinkChecker::check_next() {
  const ViewPtr view = views_.view();
  std::erase_if(failures_, [&](const auto& entry) {
    return std::ranges::find(view->nodes(), entry.first, &pb::Node::url) == view->nodes().end();
  });
  for (const auto& [url, failures] : failures_) check(url, view->layout_hash());
  if (view->nodes().empty() || failures_.size() >= kMostSuspects) return;
  const pb::Node& next = view->node(++turn_ % view->nodes().size());
  if (next.name() != views_.self_name()) check(next.url(), view->layout_hash());
}

void LinkChecker::check(const std::string& url, uint64_t layout_hash) {
  if (!awaited_.insert(url).second) return;
  pb::GetViewRequest request;
  request.set_known_layout_hash(layout_hash);
  scope_.call(url, kGetView, request, kTimeout, [this, url](const Result<pb::View>& reply) {
    awaited_.erase(url);
    if (reply) failures_.erase(url);
    if (!reply) ++failures_[url];
  });
}

}  // namespace kestrel::cluster
