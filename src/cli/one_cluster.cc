#include "cli/one_cluster.h"

#include <map>

#include "cluster/methods.h"
#include "net/loop_thread.h"

namespace kestrel::cli {

Result<uint64_t> cluster_at(const std::vector<std::string>& urls, const net::Credentials& credentials) {
  constexpr Duration kTimeout = 1s;
  const net::LoopThread caller{"cluster", credentials};
  std::vector<std::future<Result<cluster::pb::View>>> views;
  views.reserve(urls.size());
  for (const std::string& url : urls)
    views.push_back(std::async(std::launch::async, [&] { return caller.call(url, cluster::kGetView, {}, kTimeout); }));
  std::map<uint64_t, std::string> found;
  for (size_t node = 0; node < urls.size(); ++node) {
    if (const auto view = views[node].get(); view && view->cluster() != 0) found.emplace(view->cluster(), urls[node]);
  }
  if (found.size() > 1) {
    return error(Code::kFailedPrecondition, "{} and {} are in different clusters; give --url the nodes of only one",
                 found.begin()->second, found.rbegin()->second);
  }
  return found.empty() ? 0 : found.begin()->first;
}

net::Credentials for_one_cluster(const std::vector<std::string>& urls, net::Credentials credentials) {
  if (const uint64_t cluster = value_or_fail(cluster_at(urls, credentials)))
    credentials.cluster = std::make_shared<net::ClusterId>(cluster);
  return credentials;
}

}  // namespace kestrel::cli
