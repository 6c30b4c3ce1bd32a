#include "store/cluster_finder.h"

#include <spdlog/spdlog.h>

namespace kestrel::store {
namespace {

constexpr Duration kSearchPeriod = 50ms;
constexpr Duration kFollowPeriod = 1s;

}  // namespace

ClusterFinder::ClusterFinder(net::Loop& loop, std::vector<std::string> seeds, std::function<uint64_t()> on_disk,
                             std::shared_ptr<net::ClusterId> cluster)
    : seeds_(std::move(seeds)), on_disk_(std::move(on_disk)), cluster_(std::move(cluster)), scope_(loop) {
  scope_.every(kSearchPeriod, [this] {
    if (const uint64_t stored = on_disk_()) enter(stored);
  });
  scope_.spawn(ask_on());
}

net::Task<> ClusterFinder::ask_on() {
  while (true) {
    std::vector<std::string> urls = seeds_;
    for (const Member& member : members_.everyone()) {
      if (std::ranges::count(seeds_, member.url) == 0) urls.push_back(member.url);
    }
    if (on_disk_() != 0) urls.clear();
    const std::vector<Result<pb::HelloReply>> hellos = co_await say_hello(scope_, urls);

    std::vector<Camp> camps;
    for (size_t node = 0; node < urls.size(); ++node) {
      if (!hellos[node] || hellos[node]->roster().cluster() == 0) continue;
      const pb::Roster& roster = hellos[node]->roster();
      auto camp = std::ranges::find(camps, roster.cluster(), &Camp::cluster);
      if (camp == camps.end()) camp = camps.insert(camp, {.cluster = roster.cluster(), .newest = roster});
      camp->urls.insert({urls[node], roster.url()});
      camp->works |= hellos[node]->counts();
      if (Membership::version_of(roster.membership()) > Membership::version_of(camp->newest.membership()))
        camp->newest = roster;
    }
    const auto has_answered = [](const auto& hello) { return hello || !is_silence(hello.error().code); };
    if (!camps.empty() && on_disk_() == 0)
      choose(camps, std::all_of(hellos.begin(), hellos.begin() + seeds_.size(), has_answered));
    co_await scope_.sleep(*cluster_ == 0 ? kSearchPeriod : kFollowPeriod);
  }
}

void ClusterFinder::choose(const std::vector<Camp>& camps, bool have_all_seeds_answered) {
  const auto has_most_seeds = [this](const Camp& camp) { return 2 * seeds_in(camp) > seeds_.size(); };
  if (!is_settled_) {
    const Camp& best = *std::ranges::max_element(camps, {}, [&](const Camp& camp) {
      return std::tuple{has_most_seeds(camp), camp.works, camp.cluster == *cluster_, seeds_in(camp)};
    });
    if (has_most_seeds(best) || have_all_seeds_answered) follow(best);
    is_settled_ = has_most_seeds(best) && best.works;
    return;
  }
  if (const auto own = std::ranges::find(camps, cluster_->load(), &Camp::cluster); own != camps.end()) {
    follow(*own);
    if (own->works) return;
  }
  for (const Camp& camp : camps) {
    MemberSet there;
    for (const std::string& url : camp.urls) there.insert(member_at(url));
    if (camp.works && members_.is_quorum(there)) return follow(camp);
  }
}

void ClusterFinder::follow(const Camp& camp) {
  const Membership theirs = Membership::from(camp.newest.membership());
  if (camp.cluster != *cluster_ || theirs.version > members_.version) members_ = theirs;
  enter(camp.cluster);
}

size_t ClusterFinder::seeds_in(const Camp& camp) const {
  return std::ranges::count_if(
      seeds_, [&](const std::string& url) { return camp.urls.contains(url) || has_known(camp.newest, url); });
}

void ClusterFinder::enter(uint64_t cluster) {
  if (cluster_->exchange(cluster) != cluster) spdlog::info("this node is in the cluster {:016x}", cluster);
}

}  // namespace kestrel::store
