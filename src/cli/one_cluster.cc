#include "cli/one_cluster.h"

#include "cluster/methods.h"
#include "net/loop_thread.h"

namespace kestrel::cli {
namespace {

bool knows(const cluster::pb::View& view, const std::string& url) {
  cluster::pb::Layout layout;
  const auto has_url = [&](const cluster::pb::Node& node) { return node.url() == url; };
  return layout.ParseFromString(view.layout()) &&
         (std::ranges::any_of(layout.nodes(), has_url) || std::ranges::any_of(layout.silent(), has_url));
}

}  // namespace

ClustersAt::ClustersAt(const std::vector<std::string>& urls, const net::Credentials& credentials) {
  constexpr Duration kTimeout = 1s;
  const Instant patient_until = BootClock::now() + 5s;
  const net::LoopThread caller{"cluster", credentials};
  std::vector<std::future<Result<cluster::pb::View>>> views;
  views.reserve(urls.size());
  for (const std::string& url : urls)
    views.push_back(std::async(std::launch::async, [&] { return caller.call(url, cluster::kGetView, {}, kTimeout); }));
  for (size_t node = 0; node < urls.size(); ++node) {
    Result<cluster::pb::View> view = views[node].get();
    const auto may_be_passed_over = [&] {
      return !view && view.error().code == Code::kDeadlineExceeded && urls_by_cluster.empty() && node + 1 < urls.size();
    };
    if (const Duration left = patient_until - BootClock::now(); may_be_passed_over() && left > 0s)
      view = caller.call(urls[node], cluster::kGetView, {}, left);
    if (may_be_passed_over()) in_doubt.push_back(urls[node]);
    if (!view || view->cluster() == 0) continue;
    urls_by_cluster[view->cluster()].push_back(urls[node]);
    std::erase_if(in_doubt, std::bind_front(knows, std::cref(*view)));
  }
}

uint64_t ClustersAt::only() const {
  if (urls_by_cluster.size() > 1) {
    fail(Code::kFailedPrecondition, "{} and {} are in different clusters; give --url the nodes of only one",
         urls_by_cluster.begin()->second.front(), urls_by_cluster.rbegin()->second.front());
  }
  return urls_by_cluster.empty() ? 0 : urls_by_cluster.begin()->first;
}

net::Credentials for_one_cluster(const std::vector<std::string>& urls, net::Credentials credentials) {
  const ClustersAt found{urls, credentials};
  if (const uint64_t cluster = found.only(); cluster != 0 && found.in_doubt.empty())
    credentials.cluster = std::make_shared<net::ClusterId>(cluster);
  return credentials;
}

}  // namespace kestrel::cli
