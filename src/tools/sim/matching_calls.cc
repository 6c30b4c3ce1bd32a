#include "tools/sim/matching_calls.h"

#include <cmath>
#include <future>

#include "net/loop.h"

namespace kestrel::sim {
namespace {

using Reply = Result<v1::MatrixResponse>;

template <typename Out>
std::future<Result<Out>> ask(Service& service, unsigned thread, auto request) {
  const auto promise = std::make_shared<std::promise<Result<Out>>>();
  std::future<Result<Out>> reply = promise->get_future();
  service.loop(thread).post([&service, thread, promise, request = std::move(request)]() mutable {
    service.call(thread, std::move(request), [promise](Result<Out> got) { promise->set_value(std::move(got)); });
  });
  return reply;
}

std::future<Reply> ask_for_positions(Service& service, unsigned thread, v1::MatrixRequest request) {
  request.set_with_positions(true);
  return ask<v1::MatrixResponse>(service, thread, std::move(request));
}

// The driver has come along the line at 9 m/s, with a fix every 4 s.
void add_trail(std::span<const Coordinate> line, v1::Point& driver, Random& random) {
  constexpr double kSpeed = 9, kErrorDegrees = 7e-5;
  constexpr int kFixes = 15, kPeriodS = 4;
  driver.set_unix_ms(unix_now_ms());
  double back_m = kSpeed * kPeriodS;
  for (size_t end = line.size(); end-- > 1;) {
    const Coordinate from = line[end - 1], to = line[end];
    const double length_m = distance_m(from, to);
    for (; back_m < length_m && driver.trail_size() < kFixes; back_m += kSpeed * kPeriodS) {
      v1::Fix& fix = *driver.add_trail();
      fix.set_unix_ms(driver.unix_ms() - int64_t{1000} * kPeriodS * driver.trail_size());
      fix.set_lon(std::lerp(to.lon(), from.lon(), back_m / length_m) + kErrorDegrees * random.normal());
      fix.set_lat(std::lerp(to.lat(), from.lat(), back_m / length_m) + kErrorDegrees * random.normal());
      fix.set_heading(heading_between(from, to));
      fix.set_speed(kSpeed);
    }
    back_m -= length_m;
  }
  std::reverse(driver.mutable_trail()->pointer_begin(), driver.mutable_trail()->pointer_end());
}

}  // namespace

void MatchingCalls::fetch_hints(Service& service, size_t calls, uint64_t seed) {
  constexpr size_t kInFlight = 32;
  Random random{seed};
  std::vector<v1::MatrixRequest> hinted(calls);
  std::vector<std::future<Reply>> replies;
  for (size_t call = 0; call < calls; ++call) {
    for (size_t next = replies.size(); next < std::min(calls, call + kInFlight); ++next)
      replies.push_back(ask_for_positions(service, next % service.threads(), hinted[next] = draw(random)));
    const v1::MatrixResponse reply = value_or_fail(replies[call].get());
    for (int driver = 0; driver < std::min(reply.source_positions_size(), hinted[call].sources_size()); ++driver)
      hinted[call].mutable_sources(driver)->set_hint(reply.source_positions(driver).hint());
  }
  prepared_ = std::move(hinted);
}

void MatchingCalls::fetch_trails(Service& service, size_t calls, uint64_t seed) {
  Random random{seed};
  std::vector<v1::MatrixRequest> prepared(calls);
  for (v1::MatrixRequest& call : prepared) {
    call = draw(random);
    std::vector<std::future<Result<v1::RouteResponse>>> routes;
    for (const v1::Point& driver : call.sources()) {
      v1::RouteRequest way_here;
      *way_here.add_points() = call.targets(0);
      *way_here.add_points() = driver;
      routes.push_back(ask<v1::RouteResponse>(service, 0, std::move(way_here)));
    }
    for (int driver = 0; driver < call.sources_size(); ++driver) {
      const Result<v1::RouteResponse> route = routes[driver].get();
      if (!route && route.error().code == Code::kNotFound) continue;
      add_trail(value_or_fail(map::decode_polyline(value_or_fail(route).polyline())), *call.mutable_sources(driver),
                random);
    }
  }
  if (calls > 0) prepared_ = std::move(prepared);
}

v1::MatrixRequest MatchingCalls::draw(Random& random) const {
  if (platform_ != nullptr) return platform_->matching_call(platform_->pickup(random), random);
  if (!prepared_.empty()) return prepared_[random.below(prepared_.size())];
  v1::MatrixRequest request = demand_.matching(random);
  request.set_with_distances(with_distances_);
  return request;
}

std::vector<MatchingCalls::Group> MatchingCalls::plan_burst(size_t calls, size_t most_in_group, Random& random) const {
  std::vector<Group> groups;
  if (platform_ == nullptr) {
    for (size_t left = calls; left > 0; left -= groups.back().calls) groups.push_back({std::min(left, most_in_group)});
    return groups;
  }
  for (const std::vector<Coordinate>& city : platform_->round(calls, random)) {
    for (std::span<const Coordinate> left = city; !left.empty(); left = left.subspan(groups.back().calls)) {
      const auto some = left.first(std::min(left.size(), most_in_group));
      groups.push_back({some.size(), {some.begin(), some.end()}});
    }
  }
  return groups;
}

v1::MatrixRequest MatchingCalls::draw(const Group& group, size_t call, Random& random) const {
  return platform_ != nullptr ? platform_->matching_call(group.pickups[call], random) : draw(random);
}

}  // namespace kestrel::sim
