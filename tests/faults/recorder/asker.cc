#include "faults/recorder/asker.h"

#include "tools/sim/points.h"

namespace kestrel::faults {
namespace {

constexpr double kRouteShare = 0.1;
constexpr double kAcrossShare = 0.05;
constexpr int kAcrossSide = 4;
constexpr int kDrivers = 50;

}  // namespace

Asker::Asker(const sim::Places& places, History& history, Auditor& auditor, uint64_t seed)
    : places_(places), history_(history), auditor_(auditor), random_(seed) {}

void Asker::ask(client::Client& client, bool audited) {
  const double draw = random_.uniform();
  if (draw < kRouteShare) {
    send(client, demand_.route(random_), audited);
  } else if (draw < kRouteShare + kAcrossShare) {
    send(client, "across", across_regions(), audited);
  } else {
    send(client, "matching", demand_.matching(random_), audited);
  }
}

std::vector<v1::MatrixRequest> Asker::fixed_questions() {
  std::vector<v1::MatrixRequest> questions{across_regions()};
  for (const RegionId region : places_.map().regions()) {
    v1::MatrixRequest& request = questions.emplace_back();
    for (int i = 0; i < kDrivers; ++i) write_point_in(region, *request.add_sources());
    write_point_in(region, *request.add_targets());
  }
  return questions;
}

v1::MatrixRequest Asker::across_regions() {
  const auto any_region = [&] { return RegionId(random_.below(places_.map().regions().size())); };
  v1::MatrixRequest request;
  for (int i = 0; i < kAcrossSide; ++i) {
    write_point_in(any_region(), *request.add_sources());
    write_point_in(any_region(), *request.add_targets());
  }
  return request;
}

void Asker::write_point_in(RegionId region, v1::Point& point) {
  const map::Map& map = places_.map();
  sim::write_point(map::pose_at(map, places_.among(map.region(region).segments, random_)), point);
}

void Asker::send(client::Client& client, std::string_view kind, v1::MatrixRequest request, bool audited) {
  request.set_with_positions(audited);
  pb::Event event = history_.begin(kind);
  event.set_asked(request.sources_size() * request.targets_size());
  sim::pb::RecordLine call;
  if (audited) *call.mutable_matrix()->mutable_request() = request;
  client.matrix(std::move(request), [this, event, call, audited](const Result<v1::MatrixResponse>& reply) mutable {
    history_.note_outcome(reply, event);
    if (reply) {
      note_snapshot(reply->snapshot(), event);
      event.set_answered(reply->durations_ms_size());
    }
    history_.write(event);
    if (!reply || !audited) return;
    *call.mutable_matrix()->mutable_answer() = *reply;
    auditor_.add(std::move(call));
  });
}

void Asker::send(client::Client& client, v1::RouteRequest request, bool audited) {
  request.set_with_positions(audited);
  pb::Event event = history_.begin("route");
  event.set_asked(request.points_size() - 1);
  sim::pb::RecordLine call;
  if (audited) *call.mutable_route()->mutable_request() = request;
  client.route(std::move(request), [this, event, call, audited](const Result<v1::RouteResponse>& reply) mutable {
    history_.note_outcome(reply, event);
    if (reply) {
      note_snapshot(reply->snapshot(), event);
      event.set_answered(reply->legs_size());
    }
    history_.write(event);
    if (!reply || !audited) return;
    *call.mutable_route()->mutable_answer() = *reply;
    auditor_.add(std::move(call));
  });
}

}  // namespace kestrel::faults
