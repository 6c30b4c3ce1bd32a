#include "node/page_sources.h"

#include "node/map_copies.h"

namespace kestrel::node {
namespace {

constexpr Duration kIndexTimeout = 2s;
constexpr Duration kUrgentTimeout = 1s;
constexpr Duration kBackgroundTimeout = 5s;
constexpr Duration kShunFor = 10s;
// When one node has the pages but is busy, so many more are tried before a pause.
constexpr int kTriesAfterBusy = 10;
// Of a region's nodes, so many are asked first, if they are no busier than this.
constexpr size_t kMostFellows = 4;
constexpr double kBusiestFellow = 0.8;

// The nodes that have the region's pages, or are fetching them.
std::vector<std::string> fellows_in(const cluster::ClusterView& view, const std::string& map_id, RegionId region) {
  const MapKey map = key_of_map(map_id);
  if (region.value >= view.region_count(map)) return {};
  std::vector<std::string> urls;
  std::span<const cluster::NodeIndex> holders = view.replicas(region, map);
  if (map_id == view.layout().map()) {
    const auto& all = view.layout().regions(static_cast<int>(region.value)).holders();
    holders = {all.data(), static_cast<size_t>(all.size())};
  }
  for (const cluster::NodeIndex node : holders) {
    if (view.load(node) <= kBusiestFellow) urls.push_back(view.node(node).url());
  }
  if (const cluster::pb::Node* owner = view.owner(region, map)) urls.push_back(owner->url());
  return urls;
}

}  // namespace

PageSources::PageSources(std::vector<std::string> ingest_urls, const net::Credentials& credentials)
    : ingest_urls_(std::move(ingest_urls)), caller_("map-pages", credentials) {}

void PageSources::add_file(const std::string& map_id, const std::filesystem::path& file) {
  const std::scoped_lock lock{mutex_};
  files_[map_id] = std::make_shared<const ChunkReader>(file);
}

void PageSources::set_view(cluster::ViewPtr view) {
  const std::scoped_lock lock{mutex_};
  view_ = std::move(view);
}

std::optional<map::pb::Index> PageSources::index(const std::string& map_id) const {
  for (const std::string& url : ingest_urls_) {
    if (Result<map::pb::Index> index = index_from(caller_, url, map_id, kIndexTimeout)) return std::move(*index);
  }
  return std::nullopt;
}

// Ingest nodes have every page. But a cluster that starts needs each several times, so the region's own nodes are asked
// first.
std::vector<std::string> PageSources::urls_for(const std::string& map_id, const map::PagedFile::Fetch& fetch) {
  const std::scoped_lock lock{mutex_};
  std::vector<std::string> urls = view_ ? holders_of(*view_, map_id, {}) : std::vector<std::string>{};
  const std::vector<std::string> live_ingest = view_ ? view_->urls_of(cluster::pb::INGEST) : ingest_urls_;
  for (const std::string& url : ingest_urls_) {
    if (std::ranges::count(urls, url) == 0) urls.push_back(url);
  }
  std::erase_if(shunned_until_, [now = BootClock::now()](const auto& entry) { return entry.second < now; });
  std::vector<std::string> fellows;
  if (view_ && fetch.region && !fetch.is_urgent)
    std::ranges::sample(fellows_in(*view_, map_id, RegionId{*fetch.region}), std::back_inserter(fellows), kMostFellows,
                        random_);
  std::ranges::shuffle(urls, random_);
  std::ranges::stable_sort(urls, {}, [&](const std::string& url) {
    return std::tuple{shunned_until_.contains(url), std::ranges::count(fellows, url) == 0,
                      fetch.is_urgent || url != last_giver_, std::ranges::count(live_ingest, url) == 0};
  });
  return urls;
}

Result<std::string> PageSources::fetch(const std::string& map_id, const map::PagedFile::Fetch& fetch) {
  std::unique_lock lock{mutex_};
  const std::shared_ptr<const ChunkReader> file = files_.contains(map_id) ? files_.at(map_id) : nullptr;
  lock.unlock();
  if (file) {
    if (Result<std::string> content = file->read(fetch.extent); content && fetch.is_sound(*content)) return content;
  }
  pb::MapPagesRequest request;
  request.set_map(map_id);
  request.set_offset(fetch.extent.offset);
  request.set_size(fetch.extent.size);
  // A node cannot join without the common pages, and meanwhile others would be given its regions.
  request.set_reader(fetch.is_urgent || !fetch.region ? 0 : reader_);
  int tries_since_busy = 0;
  for (const std::string& url : urls_for(map_id, fetch)) {
    if (fetch.stop.stop_requested() || tries_since_busy > kTriesAfterBusy) break;
    Result<pb::MapPages> pages =
        caller_.call(url, kMapPages, request, fetch.is_urgent ? kUrgentTimeout : kBackgroundTimeout);
    const bool is_sound = pages && fetch.is_sound(pages->content());
    const std::scoped_lock noting{mutex_};
    if (is_sound) {
      if (!fetch.is_urgent) last_giver_ = url;
      return std::move(*pages->mutable_content());
    }
    const Code code = pages ? Code::kDataLoss : pages.error().code;
    if (code == Code::kResourceExhausted || tries_since_busy > 0) ++tries_since_busy;
    if (code != Code::kResourceExhausted && code != Code::kNotFound) shunned_until_[url] = BootClock::now() + kShunFor;
  }
  return error(tries_since_busy > 0 ? Code::kResourceExhausted : Code::kUnavailable,
               "no node gives a part of map {} that this one needs", map_id);
}

}  // namespace kestrel::node
