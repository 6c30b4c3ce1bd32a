#include "simulation/world/network.h"

#include "simulation/world/world.h"

namespace kestrel::simulation {

void Network::call(Machine& from, std::string_view url, net::Request request,
                   Callback<void(Result<net::Response>)> done) {
  Machine* to = world_.machine_at(url);
  if (to == nullptr) {
    return world_.after(weather_.most_delay, [done = std::move(done), name = std::string{url}] {
      done(error(Code::kUnavailable, "there is no {}", name));
    });
  }
  if (!blocked_.empty() && blocked_.contains({from.url(), to->url()})) return;
  const size_t bytes = request.body.size();
  carry(from, *to, bytes, [this, &from, to, request = std::move(request), done = std::move(done)]() mutable {
    serve(from, *to, std::move(request), std::move(done));
  });
}

void Network::serve(Machine& from, Machine& to, net::Request request, Callback<void(Result<net::Response>)> done) {
  auto answer = [this, &from, &to, done = std::move(done)](Result<net::Response> result) mutable {
    if (!to.has_power()) return;
    const size_t bytes = result ? result->body.size() : 0;
    carry(to, from, bytes, [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
  };
  if (!to.is_up()) return answer(error(Code::kUnavailable, "{} refused the connection", to.url()));
  to.run(to.life(), [&to, request = std::move(request), answer = std::move(answer)]() mutable {
    const auto session = std::make_shared<net::Session>();
    to.router().dispatch(std::make_shared<net::Exchange>(to, std::move(request), session, to.now(), std::move(answer)));
  });
}

void Network::carry(const Machine& from, const Machine& to, size_t bytes, Callback<void()> arrive) {
  ++messages_;
  bytes_ += bytes;
  bytes_from_[&from] += bytes;
  Random& random = world_.random();
  if (&from == &to) return world_.after(world_.between(10us, 100us), std::move(arrive));
  if (random.chance(is_cut(from, to) ? 0.5 : weather_.lost)) return;
  Duration delay = world_.between(weather_.least_delay, weather_.most_delay);
  if (bytes_per_s_) delay += from_seconds(bytes / *bytes_per_s_);
  for (const auto& [machine, share] : lossy_) {
    if (machine != &from && machine != &to) continue;
    for (size_t packets = std::min<size_t>(1 + bytes / 1400, 4); packets > 0; --packets) {
      for (Duration timeout = 200ms; timeout < 10s && random.chance(share); timeout *= 2) delay += timeout;
    }
  }
  if (const auto link = narrow_.find(&to); link != narrow_.end()) {
    auto& [rate, busy_until] = link->second;
    busy_until = std::max(busy_until, world_.now()) + from_seconds(bytes / rate);
    delay += busy_until - world_.now();
  }
  if (random.chance(weather_.straggling)) delay += world_.between({}, weather_.most_straggle);
  world_.after(delay, [this, &from, &to, arrive = std::move(arrive)]() mutable {
    arrive_when_mended(from, to, std::move(arrive));
  });
}

void Network::arrive_when_mended(const Machine& from, const Machine& to, Callback<void()> arrive) {
  if (!is_cut(from, to)) return arrive();
  world_.after(world_.between(200ms, 1s), [this, &from, &to, arrive = std::move(arrive)]() mutable {
    arrive_when_mended(from, to, std::move(arrive));
  });
}

}  // namespace kestrel::simulation
