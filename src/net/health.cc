#include "net/health.h"

#include <mutex>

#include "net/excerpt.h"
#include "net/grpc.pb.h"

namespace kestrel::net {
namespace {

using State = pb::HealthCheckResponse;
constexpr Method<pb::HealthCheckRequest, State> kCheck{kHealthCheckPath, Access::kOpen};
constexpr Method<pb::HealthCheckRequest, State> kWatch{kHealthWatchPath, Access::kOpen};

// Lets thousands who ask at one instant, on any thread, share one look at the node.
class Readiness {
 public:
  explicit Readiness(std::function<bool()> look) : look_(std::move(look)) {}

  bool at(Instant now) {
    constexpr Duration kShelfLife = 20ms;
    const std::lock_guard lock{mutex_};
    if (now >= expires_) {
      is_ready_ = look_();
      expires_ = now + kShelfLife;
    }
    return is_ready_;
  }

 private:
  const std::function<bool()> look_;
  std::mutex mutex_;
  bool is_ready_ = false;
  Instant expires_;
};

class Health {
 public:
  Health(std::string service, std::function<bool()> is_ready)
      : service_(std::move(service)), readiness_(std::move(is_ready)) {}

  State of(const std::string& service, Instant now) {
    const State::ServingStatus status = readiness_.at(now) ? State::SERVING : State::NOT_SERVING;
    State state;
    state.set_status(service.empty() || service == service_ ? status : State::SERVICE_UNKNOWN);
    return state;
  }

 private:
  const std::string service_;
  Readiness readiness_;
};

}  // namespace

void serve_health(Router& router, std::string service, std::function<bool()> is_ready) {
  const auto health = std::make_shared<Health>(std::move(service), std::move(is_ready));
  router.handle(kCheck, [health](const auto& call) {
    const State state = health->of(call.request().service(), call.loop().now());
    if (state.status() != State::SERVICE_UNKNOWN) return call.reply(state);
    call.reply(error(Code::kNotFound, "this node has no service '{}'", excerpt(call.request().service())));
  });
  router.handle(kWatch,
                [health](const auto& call) { call.reply(health->of(call.request().service(), call.loop().now())); });
}

}  // namespace kestrel::net
