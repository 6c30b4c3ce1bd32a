#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <thread>

#include "net/loop_thread.h"
#include "net/server.h"
#include "store/admin.h"
#include "store/replica.h"
#include "store/rocks_disk.h"
#include "store/store_client.h"

namespace kestrel::store {

// An ingest node's store on a real disk and a real port. It has no anchor.
class LocalNode {
 public:
  LocalNode(const std::string& listen, const std::filesystem::path& folder, const std::vector<std::string>& seeds,
            const Budgets& budgets)
      : server_({.listen = listen}),
        disk_(make_rocks_disk(thread_.loop(), folder)),
        replica_(thread_.loop(), router_, *disk_,
                 {.url = server_.url(), .seeds = seeds, .budgets = budgets, .trusts_disk = true}) {
    server_.start(router_);
  }
  ~LocalNode() {
    server_.stop();
    thread_.stop();
  }

  const std::string& url() const { return server_.url(); }
  Replica& replica() { return replica_; }

 private:
  net::Router router_;
  net::Server server_;
  net::LoopThread thread_{"store"};
  std::unique_ptr<Disk> disk_;
  Replica replica_;
};

// A whole store in one process, with a client, driven from the calling thread.
class LocalStore {
 public:
  static constexpr Duration kPatience = 60s;

  LocalStore(std::filesystem::path folder, size_t node_count, const Budgets& budgets = {})
      : folder_(std::move(folder)), budgets_(budgets) {
    while (urls_.size() < node_count) add_node();
    KESTREL_CHECK(value_or_fail(run(init(scope_, urls_, kPatience))));
    client_.emplace(thread_.loop(), urls_);
  }
  ~LocalStore() { thread_.stop(); }

  const std::vector<std::string>& urls() const { return urls_; }
  std::filesystem::path folder(size_t node) const { return folder_ / std::to_string(node); }
  Replica& replica(size_t node) { return nodes_[node]->replica(); }
  StoreClient& client() { return *client_; }
  net::Scope& scope() { return scope_; }

  // A blank node that is no member yet.
  void add_node() {
    nodes_.emplace_back().emplace("127.0.0.1:0", folder(urls_.size()), urls_, budgets_);
    urls_.push_back(nodes_.back()->url());
  }
  void stop(size_t node) { nodes_[node].reset(); }
  void start(size_t node) {
    nodes_[node].emplace(net::Address::parse(urls_[node])->authority(), folder(node), urls_, budgets_);
  }

  template <typename T>
  T run(net::Task<T> task) {
    return wait_for(scope_, std::move(task));
  }

  Result<Receipt> append(size_t node, const std::vector<Part>& parts) {
    std::promise<Result<Receipt>> outcome;
    std::future<Result<Receipt>> awaited = outcome.get_future();
    replica(node).append(Entry{parts}, [outcome = std::move(outcome)](Result<Receipt> receipt) mutable {
      outcome.set_value(std::move(receipt));
    });
    return awaited.get();
  }

  // False if it has not come true within kPatience.
  template <typename Condition>
  static bool eventually(const Condition& condition) {
    for (const Instant deadline = BootClock::now() + kPatience; BootClock::now() < deadline;
         std::this_thread::sleep_for(20ms)) {
      if (condition()) return true;
    }
    return false;
  }

 private:
  std::filesystem::path folder_;
  Budgets budgets_;
  std::vector<std::string> urls_;
  std::deque<std::optional<LocalNode>> nodes_;
  net::LoopThread thread_{"client"};
  std::optional<StoreClient> client_;
  net::Scope scope_{thread_.loop()};
};

}  // namespace kestrel::store
