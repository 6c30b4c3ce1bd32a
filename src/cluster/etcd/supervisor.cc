#include "cluster/etcd/supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "cluster/cluster.pb.h"
#include "cluster/etcd/etcd.pb.h"
#include "cluster/etcd/pass.h"
#include "net/json.h"
#include "net/loop_thread.h"
#include "net/scope.h"

namespace kestrel::cluster::etcd {
namespace {

constexpr net::Method<pb::EtcdGeneration, pb::EtcdGeneration> kGeneration{"/kestrel.cluster.pb.Etcd/Generation"};

constexpr Duration kPeriod = 250ms;
constexpr Duration kTimeout = 1s;
constexpr Duration kUnhealthyLimit = 20s;
// A member that cannot be repaired, as with a full disk, must not keep upsetting the others.
constexpr Duration kFirstBackOff = 2s;
constexpr Duration kLongestBackOff = 10min;
constexpr Duration kBackOffForgotten = 30s;

net::Request for_etcd(std::string verb, std::string target, std::string body) {
  return {.verb = std::move(verb), .target = std::move(target), .body = std::move(body)};
}

bool says_healthy(const Result<net::Response>& response) {
  Health health;
  return response && net::from_json(response->body, health, net::UnknownFields::kSkip) && health.health() == "true";
}

// What the network has to say. It is gathered on the server's loop and read from the main thread.
class Lookout {
 public:
  Lookout(const MemberOptions& options, net::Loop& loop, net::Loop& etcd_loop, net::Router& router)
      : options_(options),
        pass_(pass_for(options.server.security.secret)),
        newest_(std::max<uint64_t>(1, generation_on_disk(options.data))),
        scope_(loop),
        etcd_scope_(etcd_loop) {
    router.handle(kGeneration, [this](const auto& call) { call.reply(own_generation()); });
    router.handle("POST", "/v3/*", net::Access::kOpen, [this](const auto& exchange) {
      const Result<> allowed = check_caller(exchange->request());
      allowed ? pass_on(exchange) : exchange->fail(allowed.error());
    });
    router.handle("GET", "/health", net::Access::kOpen, [this](const auto& exchange) { pass_on(exchange); });
    scope_.every(kPeriod, [this] { ask_peers(); });
    etcd_scope_.every(4 * kPeriod, [this] { ask_etcd(); });
  }

  uint64_t newest() const { return newest_; }
  void raise_to(uint64_t generation) {
    for (uint64_t seen = newest_; seen < generation && !newest_.compare_exchange_weak(seen, generation);) {
    }
  }

  bool has_majority() const { return BootClock::now() - majority_heard_.load() < 2 * kTimeout; }
  bool is_healthy() const { return BootClock::now() - healthy_at_.load() < 3 * kTimeout; }

 private:
  pb::EtcdGeneration own_generation() const {
    pb::EtcdGeneration generation;
    generation.set_number(newest_);
    return generation;
  }

  void ask_peers() {
    const auto answers = std::make_shared<size_t>(0);
    for (const std::string& url : options_.member_urls) {
      scope_.call(url, kGeneration, own_generation(), kTimeout,
                  [this, answers](const Result<pb::EtcdGeneration>& theirs) {
                    if (!theirs) return;
                    raise_to(theirs->number());
                    if (++*answers > options_.member_urls.size() / 2) majority_heard_ = scope_.now();
                  });
    }
  }

  void ask_etcd() {
    etcd_scope_.loop().send(client_url(options_), for_etcd("GET", "/health", ""), 2 * kTimeout, net::Lane::kBulk,
                            etcd_scope_.guard([this](const Result<net::Response>& response) {
                              if (says_healthy(response)) healthy_at_ = etcd_scope_.now();
                            }));
  }

  Result<> check_caller(const net::Request& request) const {
    if (net::is_token(request.headers.find(kPassHeader).value_or(""), pass_) || pass_.empty()) return {};
    return options_.server.security.check(request, net::Access::kNode);
  }

  void pass_on(const net::ExchangePtr& exchange) {
    etcd_scope_.post([this, exchange] {
      const net::Request& request = exchange->request();
      // etcd answers in turn, so each call gets a connection to itself if it can.
      etcd_scope_.loop().send(client_url(options_), for_etcd(request.verb, request.target, request.body),
                              exchange->deadline() - etcd_scope_.now(), net::Lane::kBulk,
                              [exchange](Result<net::Response> response) {
                                response ? exchange->respond(std::move(*response)) : exchange->fail(response.error());
                              });
    });
  }

  const MemberOptions& options_;
  const std::string pass_;
  std::atomic<uint64_t> newest_;
  std::atomic<Instant> majority_heard_;
  std::atomic<Instant> healthy_at_;
  net::Scope scope_;
  net::Scope etcd_scope_;
};

// Keeps a member of the newest generation running, and decides when to start another.
class Keeper {
 public:
  Keeper(const MemberOptions& options, Lookout& lookout) : options_(options), lookout_(lookout) {}

  void step(Instant now) {
    // A member that started alone could not know which generation to join.
    if (lookout_.newest() != running_ && lookout_.has_majority()) start(lookout_.newest(), now);
    const bool was_paused = now - std::exchange(last_step_, now) > kTimeout;
    if (lookout_.is_healthy() || !lookout_.has_majority() || was_paused) excused_at_ = now;
    if (!lookout_.is_healthy()) unhealthy_at_ = now;
    if (now - unhealthy_at_ > kBackOffForgotten) back_off_ = kFirstBackOff;
    if (!member_ || now < next_repair_ || !lookout_.has_majority()) return;

    if (const auto& ending = member_->ending()) {
      repair("it " + *ending, now);
    } else if (now - excused_at_ > kUnhealthyLimit) {
      repair("it stays unhealthy", now);
    }
  }

 private:
  void start(uint64_t generation, Instant now) {
    spdlog::info("running etcd in generation {}", generation);
    member_.reset();
    member_.emplace(options_, generation);
    running_ = generation;
    excused_at_ = now;
  }

  void repair(std::string_view why, Instant now) {
    spdlog::warn("making the etcd cluster anew for this member's sake: {}", why);
    lookout_.raise_to(running_ + 1);
    next_repair_ = now + back_off_;
    back_off_ = std::min(kLongestBackOff, back_off_ * 2);
  }

  const MemberOptions& options_;
  Lookout& lookout_;
  std::optional<MemberProcess> member_;
  uint64_t running_ = 0;
  Instant last_step_;
  Instant excused_at_;
  Instant unhealthy_at_;
  Instant next_repair_;
  Duration back_off_ = kFirstBackOff;
};

}  // namespace

void supervise(const MemberOptions& options, StopSignals& signals) {
  if (std::ranges::count(options.member_urls, options.own_url) != 1) {
    fail(Code::kInvalidArgument, "--members must name this member, {}, once; --advertise sets its URL",
         options.own_url);
  }
  net::Router router;
  net::Server server{options.server};
  net::LoopThread etcd_thread{"etcd", {.ca_file = write_identity(options).certificate}};  // etcd is shown no token.
  Lookout lookout{options, server.loop(0), etcd_thread.loop(), router};
  const ScopeExit stop_loops{[&] {
    server.stop();
    etcd_thread.stop();
  }};
  server.start(router);

  Keeper keeper{options, lookout};
  while (!signals.wait(kPeriod / 5)) keeper.step(BootClock::now());
}

}  // namespace kestrel::cluster::etcd
