// The call queue on a real server's loop. The test and the loop take turns, so nothing depends on how long they take.
#include <fmt/format.h>

#include <deque>
#include <thread>

#include "net/echo_server.h"
#include "net/raw_client.h"
#include "query/engine/call_queue.h"

namespace kestrel::query {
namespace {

constexpr net::Method<net::Text, net::Text> kTrip{"/test/Trip", net::Access::kQuery};
constexpr net::Method<net::Text, net::Text> kMatching{"/test/Matching", net::Access::kQuery};
constexpr int kTrips = 400;

std::string post(std::string_view path, std::string_view fields = "") {
  return fmt::format("POST {} HTTP/1.1\r\nContent-Type: application/json\r\n{}Content-Length: 2\r\n\r\n{{}}", path,
                     fields);
}

class MatchingFirst : public testing::Test {
 protected:
  MatchingFirst() {
    echo_.router.handle(kTrip, [this](const net::TextCall& call) {
      ++trips_read_;
      queue_.add(Context::of(call.exchange(), Urgency::kOrdinary), [this, call](const auto&) { run_trip(call); });
    });
    echo_.router.handle(kMatching, [this](const net::TextCall& call) {
      queue_.add(Context::of(call.exchange(), Urgency::kMatching), [this, call](const auto&) {
        trips_before_matching_ = trips_run_;
        call.reply(call.request());
      });
    });
    url = echo_.start();
  }
  ~MatchingFirst() override { echo_.server.stop(); }

  // `send_trips` runs while the loop is held, so that they come at once. The matching call is sent once all are read.
  void expect_matching_to_pass(const std::function<void()>& send_trips, net::RawClient& client,
                               std::string_view fields) {
    std::promise<void> trips_sent;
    echo_.server.loop(0).post([sent = trips_sent.get_future()] { sent.wait(); });
    send_trips();
    trips_sent.set_value();

    all_read_.get_future().wait();
    client.send(post(kMatching.path, fields));
    matching_sent_.set_value();
    EXPECT_THAT(client.read("{}"), testing::HasSubstr("{}"));
    const int trips_before_answer = trips_before_matching_;
    matching_answered_.set_value();
    EXPECT_LT(trips_before_answer, kTrips / 2);
  }

  net::RawClient& connect() {
    net::RawClient& client = clients_.emplace_back(url);
    client.send(post(net::kEcho.path)).read("{}");
    return client;
  }

  std::string url;

 private:
  void run_trip(const net::TextCall& call) {
    ++trips_run_;
    if (trips_read_ == kTrips && !std::exchange(has_told_, true)) {
      all_read_.set_value();
      matching_sent_.get_future().wait();
    }
    // No further trip runs until the matching call's answer has reached its caller.
    if (trips_before_matching_ < kTrips) answered_.wait();
    std::this_thread::sleep_for(CallQueue::kSlice);
    call.reply(net::text("trip"));
  }

  net::EchoServer echo_;
  CallQueue queue_{echo_.server.loop(0)};
  std::deque<net::RawClient> clients_;
  std::promise<void> all_read_;
  std::promise<void> matching_sent_;
  std::promise<void> matching_answered_;
  std::future<void> answered_ = matching_answered_.get_future();
  bool has_told_ = false;
  int trips_read_ = 0;
  int trips_run_ = 0;
  std::atomic<int> trips_before_matching_ = kTrips;
};

TEST_F(MatchingFirst, PassesTripsOnOtherConnections) {
  std::vector<net::RawClient*> pool(kTrips);
  std::ranges::generate(pool, [this] { return &connect(); });
  const auto send_trips = [&] {
    for (net::RawClient* client : pool) client->send(post(kTrip.path));
  };
  expect_matching_to_pass(send_trips, connect(), "");
}

TEST_F(MatchingFirst, PassesTripsOnItsOwnConnection) {
  net::RawClient& client = connect();
  std::string trips;
  for (int call = 1; call <= kTrips; ++call) trips += post(kTrip.path, fmt::format("Kestrel-Call: {}\r\n", call));
  expect_matching_to_pass([&] { client.send(trips); }, client, fmt::format("Kestrel-Call: {}\r\n", kTrips + 1));
}

}  // namespace
}  // namespace kestrel::query
