#include "tools/sim/jam_watch.h"

#include <spdlog/spdlog.h>

#include "tools/sim/points.h"

namespace kestrel::sim {

JamWatch::JamWatch(const World& world, const Jam& jam, client::Client& client)
    : world_(world), jam_(jam), request_(route_along(world.map(), jam.stretch)) {
  timing_.set_lon(request_.points(0).lon());
  timing_.set_lat(request_.points(0).lat());
  timing_.set_length_m(jam.stretch.length_m);
  timing_.set_true_delay_s(true_delay_ms(jam.from_ms) / 1000);
  spdlog::info("jam of {:.0f} m from {:.5f},{:.5f} on, which costs {:.0f} s", timing_.length_m(), timing_.lon(),
               timing_.lat(), timing_.true_delay_s());
  poll(client);
}

void JamWatch::poll(client::Client& client) {
  if (timing_.has_shown_after_s() || unix_now_ms() >= jam_.until_ms) return;
  const Result<v1::RouteResponse> route = client.route(request_);
  if (!route) return;
  if (!before_ms_) before_ms_ = route->duration_ms();
  const int64_t now_ms = unix_now_ms();
  const double delay_ms = true_delay_ms(now_ms);
  if (delay_ms == 0 || route->duration_ms() - *before_ms_ < delay_ms / 2) return;
  timing_.set_shown_after_s((now_ms - jam_.from_ms) / 1000.0);
  spdlog::info("the jam at {:.5f},{:.5f} is in answers after {:.1f} s: {:.0f} s became {:.0f} s", timing_.lon(),
               timing_.lat(), timing_.shown_after_s(), *before_ms_ / 1000, route->duration_ms() / 1000.0);
}

double JamWatch::true_delay_ms(int64_t unix_ms) const {
  const auto delay_up_to = [&](map::Position place) -> double {
    return static_cast<double>(world_.weight(place.segment, unix_ms).part_ms(place.offset)) -
           world_.usual_weight(place.segment, unix_ms).part_ms(place.offset);
  };
  const Stretch& stretch = jam_.stretch;
  double delay_ms = delay_up_to(stretch.end()) - delay_up_to(stretch.start());
  for (size_t i = 0; i + 1 < stretch.segments.size(); ++i) {
    delay_ms += delay_up_to({stretch.segments[i], map::Position::kEnd});
  }
  return delay_ms;
}

}  // namespace kestrel::sim
