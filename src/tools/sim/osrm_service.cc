#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <iterator>

#include "net/loop_thread.h"
#include "tools/sim/service.h"

namespace kestrel::sim {
namespace {

using Points = google::protobuf::RepeatedPtrField<v1::Point>;

// OSRM drops roads outside this angle to a heading, where Kestrel only weighs them.
constexpr int kBearingRange = 45;
constexpr int kOsrmTries = 4;

// "LON,LAT;LON,LAT?bearings=90,45;"
std::string places_and_bearings(std::initializer_list<const Points*> lists) {
  std::string places;
  std::string bearings = "?bearings=";
  for (const Points* points : lists) {
    for (const v1::Point& point : *points) {
      fmt::format_to(std::back_inserter(places), "{:.6f},{:.6f};", point.lon(), point.lat());
      if (point.has_heading()) {
        fmt::format_to(std::back_inserter(bearings), "{},{}", static_cast<int>(point.heading()), kBearingRange);
      }
      bearings += ';';
    }
  }
  places.pop_back();
  bearings.pop_back();
  return places + bearings + "&generate_hints=false&skip_waypoints=true";
}

std::string indexes(int first, int count) {
  std::string text = std::to_string(first);
  for (int i = 1; i < count; ++i) text += ';' + std::to_string(first + i);
  return text;
}

Result<> outcome(const Result<net::Response>& response) {
  constexpr size_t kQuotedBytes = 200;
  if (!response) return error_of(response);
  if (response->status == 200 && response->body.find("\"Ok\"") != std::string::npos) return {};
  const Code code = response->body.find("\"NoRoute\"") != std::string::npos ? Code::kNotFound : Code::kUnknown;
  return error(code, "HTTP {}: {}", response->status, response->body.substr(0, kQuotedBytes));
}

class OsrmService final : public Service {
 public:
  explicit OsrmService(client::Options options) : options_(std::move(options)) {
    for (std::string& url : options_.urls) url = value_or_fail(net::Address::parse(url)).url();
    const net::Credentials credentials{.token = options_.token, .ca_file = options_.ca_file};
    for (unsigned thread = 0; thread < options_.threads; ++thread) loops_.emplace_back("load", credentials);
  }

  unsigned threads() const override { return options_.threads; }
  net::Loop& loop(unsigned thread) override { return loops_[thread].loop(); }
  void call(unsigned thread, v1::MatrixRequest request, Done<v1::MatrixResponse> done) override {
    const bool bulk = request.sources_size() * request.targets_size() > 100;
    get(thread, osrm_target(request), bulk ? options_.bulk_deadline : options_.query_deadline, std::move(done));
  }
  void call(unsigned thread, v1::RouteRequest request, Done<v1::RouteResponse> done) override {
    get(thread, osrm_target(request), options_.query_deadline, std::move(done));
  }
  void call(unsigned thread, v1::BatchRequest /*request*/, Done<v1::BatchResponse> done) override {
    loop(thread).post([done = std::move(done)] { done(error(Code::kUnimplemented, "OSRM's API has no batches")); });
  }
  SnapshotId snapshot(unsigned /*thread*/) const override { return 0; }

 private:
  // OSRM closes a connection after 512 calls without saying so, and the call sent next on it must be sent again.
  template <typename Response>
  void get(unsigned thread, const std::string& target, Duration timeout, Done<Response> done, int tries = kOsrmTries) {
    const Instant deadline = loop(thread).now() + timeout;
    const auto on_response = [=, this](const Result<net::Response>& response) {
      if (!response && response.error().code == Code::kUnavailable && tries > 1) {
        return get(thread, target, deadline - loop(thread).now(), done, tries - 1);
      }
      done(outcome(response).map([] { return Response{}; }));
    };
    const std::string& url = options_.urls[turn_++ % options_.urls.size()];
    loop(thread).send(url, {.verb = "GET", .target = target}, timeout, net::Lane::kAlone, on_response);
  }

  client::Options options_;
  std::atomic<size_t> turn_ = 0;
  std::deque<net::LoopThread> loops_;
};

std::string profile_of(const auto& request) { return request.profile().empty() ? "driving" : request.profile(); }

}  // namespace

std::string osrm_target(const v1::MatrixRequest& request) {
  return fmt::format("/table/v1/{}/{}&sources={}&destinations={}{}", profile_of(request),
                     places_and_bearings({&request.sources(), &request.targets()}), indexes(0, request.sources_size()),
                     indexes(request.sources_size(), request.targets_size()),
                     request.with_distances() ? "&annotations=duration,distance" : "");
}

std::string osrm_target(const v1::RouteRequest& request) {
  return fmt::format("/route/v1/{}/{}&overview=full&geometries=polyline6", profile_of(request),
                     places_and_bearings({&request.points()}));
}

std::unique_ptr<Service> connect_to_osrm(const client::Options& options) {
  return std::make_unique<OsrmService>(options);
}

}  // namespace kestrel::sim
