// The CPU that the transport takes for a call, on the server's thread and on the caller's.
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <thread>

#include "base/random.h"
#include "cli/command.h"
#include "kestrel/v1/kestrel.pb.h"
#include "net/grpc_channel.h"
#include "net/json.h"
#include "net/loop_thread.h"
#include "net/scope.h"
#include "net/server.h"
#include "support/certificate.h"

namespace kestrel::bench {
namespace {

constexpr net::Method<v1::MatrixRequest, v1::MatrixResponse> kMatrix{"/kestrel.v1.Kestrel/Matrix", net::Access::kQuery};
constexpr std::string_view kSecret = "a secret of the usual length, for the benchmark";

double thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// A call with `sources` points and one target, and an answer to it.
struct Sample {
  explicit Sample(int sources) {
    Random random{1};
    for (int i = 0; i <= sources; ++i) {
      v1::Point& point = i < sources ? *request.add_sources() : *request.add_targets();
      point.set_lon(std::round(random.uniform(-8.7e6, -8.5e6)) / 1e6);
      point.set_lat(std::round(random.uniform(41.1e6, 41.2e6)) / 1e6);
      point.set_heading(static_cast<double>(random.below(360)));
    }
    for (int i = 0; i < sources; ++i) response.add_durations_ms(static_cast<int32_t>(random.below(900'000)));
    response.mutable_snapshot()->set_id(1'800'000'000'000'000);
    response.mutable_snapshot()->set_age_ms(4'200);
  }

  v1::MatrixRequest request;
  v1::MatrixResponse response;
};

// Our framing and gRPC put all calls in flight on one connection. A pool has a connection for each.
enum class Way { kFraming, kGrpc, kPool };
constexpr std::array kWayNames{"framing", "gRPC", "pool"};

struct Case {
  int sources = 1;
  size_t in_flight = 1;
  bool json = false;
  bool tls = false;
  Way way = Way::kFraming;
};

// Keeps a fixed number of calls in flight, and times each.
class Caller {
 public:
  Caller(const net::LoopThread& thread, const net::Credentials& credentials, std::string url, const Sample& sample,
         const Case& what)
      : url_(std::move(url)),
        sample_(sample),
        json_(what.json),
        way_(what.way),
        channel_(thread.asio(), url_, credentials),
        scope_(thread.loop()) {
    for (size_t i = 0; i < what.in_flight; ++i) scope_.post([this] { call(); });
  }

  std::vector<Duration> round_trips;

 private:
  net::Request encode() const {
    if (!json_) return net::encode_request(kMatrix.path, sample_.request);
    net::Request request{.target = std::string{kMatrix.path}, .body = net::to_json(sample_.request)};
    request.headers.add("Content-Type", net::kJsonType);
    return request;
  }

  void call() {
    auto done = [this, sent = scope_.now()](const Result<net::Response>& got) {
      v1::MatrixResponse response;
      value_or_fail(json_ ? net::from_json(got.value().body, response) : net::decode_response(got, response));
      round_trips.push_back(scope_.now() - sent);
      call();
    };
    if (way_ == Way::kGrpc) return channel_.send(encode(), 10s, done);
    scope_.loop().send(url_, encode(), 10s, way_ == Way::kPool ? net::Lane::kAlone : net::Lane::kQuick, done);
  }

  std::string url_;
  const Sample& sample_;
  bool json_;
  Way way_;
  net::GrpcChannel channel_;
  net::Scope scope_;
};

void time_calls(const Case& what, const test::CertificateFiles& identity, Duration duration) {
  const Sample sample{what.sources};
  net::Router router;
  router.handle(kMatrix, [&](const auto& call) { call.reply(sample.response); });
  net::ServerOptions options{.security = {.secret = std::string{kSecret}}};
  if (what.tls)
    std::tie(options.security.certificate_file, options.security.key_file) =
        std::pair{identity.certificate, identity.key};
  net::Server server{options};
  server.start(router);
  const net::Credentials credentials{std::string{kSecret}, identity.certificate};
  net::LoopThread client{"client", credentials};
  Caller caller{client, credentials, server.url(), sample, what};

  const auto cpu_of = [](net::Loop& loop) {
    std::promise<double> cpu_us;
    loop.post([&] { cpu_us.set_value(thread_cpu_us()); });
    return cpu_us.get_future().get();
  };
  std::this_thread::sleep_for(duration);
  const double server_us = cpu_of(server.loop(0));
  const double client_us = cpu_of(client.loop());
  client.stop();

  const auto calls = static_cast<double>(caller.round_trips.size());
  std::ranges::sort(caller.round_trips);
  fmt::print("{:>7} {:>7} {:>9} {:>8} {:>4} {:>9.0f} {:>9.1f} {:>9.1f} {:>13.0f}\n",
             kWayNames.at(static_cast<size_t>(what.way)), what.sources, what.in_flight, what.json ? "json" : "proto",
             what.tls ? "yes" : "no", calls / to_seconds(duration), server_us / calls, client_us / calls,
             to_seconds(caller.round_trips.at(caller.round_trips.size() / 2)) * 1e6);
}

// Reading a matching call and writing its answer, against protobuf's own converter.
void time_json() {
  const Sample sample{50};
  const std::string json = net::to_json(sample.request);
  const auto time_us = [](auto work) {
    constexpr int kRepeats = 3'000;
    const double start = thread_cpu_us();
    for (int i = 0; i < kRepeats; ++i) {
      google::protobuf::Arena arena;
      work(*google::protobuf::Arena::CreateMessage<v1::MatrixRequest>(&arena));
    }
    return (thread_cpu_us() - start) / kRepeats;
  };
  const double ours = time_us(
      [&](auto& request) { KESTREL_CHECK(net::from_json(json, request) && !net::to_json(sample.response).empty()); });
  const double theirs = time_us([&](auto& request) {
    namespace util = google::protobuf::util;
    std::string out;
    KESTREL_CHECK(util::JsonStringToMessage(json, &request).ok() &&
                  util::MessageToJsonString(sample.response, &out).ok());
  });
  fmt::print("JSON of a matching call, in and out: {:.1f} us; with protobuf's converter {:.1f} us\n", ours, theirs);
}

struct Options {
  double seconds = 2;
};

int run(const Options& options) {
  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / fmt::format("kestrel-bench-{}", getpid());
  const auto identity = test::write_certificate(folder);
  fmt::print("    way sources in flight encoding  TLS   calls/s server us client us round trip us\n");
  for (const size_t in_flight : {1, 4, 16}) {
    for (const Case& kind : {Case{1}, Case{50}, Case{.sources = 50, .tls = true}, Case{.sources = 50, .json = true}}) {
      for (const Way way : {Way::kFraming, Way::kGrpc, Way::kPool}) {
        time_calls({kind.sources, in_flight, kind.json, kind.tls, way}, identity, from_seconds(options.seconds));
      }
    }
  }
  time_json();
  std::filesystem::remove_all(folder);
  return cli::kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("--seconds", options.seconds, "For each case")->check(cli::between(0.1, 60))->capture_default_str();
}

const cli::Command kTransport{"transport", "Time calls that do no work, over loopback", add_options, run};

}  // namespace
}  // namespace kestrel::bench
