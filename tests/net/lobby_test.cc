#include "net/overload/lobby.h"

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <filesystem>
#include <fstream>
#include <thread>

#include "net/asio/tcp_state.h"
#include "net/echo_server.h"
#include "net/raw_client.h"
#include "support/known_bug.h"

namespace kestrel::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kTrip =
    "POST /test/Echo HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}";

struct LobbyTest : testing::Test {
  ~LobbyTest() override {
    for (const int socket : open) close(socket);
  }

  // Returns the lobby's end.
  int arrive(std::string_view bytes, bool hangs_up = false) {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    EXPECT_EQ(write(ends[1], bytes.data(), bytes.size()), std::ssize(bytes));
    if (hangs_up) shutdown(ends[1], SHUT_WR);
    open.push_back(ends[1]);
    lobby.add(ends[0], kStart);
    return ends[0];
  }

  static constexpr Instant kStart{1h};
  size_t room = 0;
  std::vector<int> open;
  std::vector<int> let_in;
  bool has_room_for_matching = true;
  Lobby lobby{
      tcp::lobby_sockets(),
      {.is_exempt = [](std::string_view /*verb*/, std::string_view path) { return path == "/live" || path == "/push"; },
       .has_room =
           [this](Lobby::Rank rank) {
             return rank == Lobby::Rank::kMatching ? has_room_for_matching : let_in.size() < room;
           },
       .let_in =
           [this](int socket) {
             let_in.push_back(socket);
             open.push_back(socket);
           },
       .standing_of =
           [](const Request& request) {
             const auto token = request.headers.find("Authorization");
             if (token == "Bearer greedy") return Lobby::Standing::kGreedy;
             return token == "Bearer modest" ? Lobby::Standing::kModest : Lobby::Standing::kUsual;
           }}};
};

TEST_F(LobbyTest, LetsTheNewestInWhileThereIsRoom) {
  arrive(kTrip);
  const int newest = arrive(kTrip);
  lobby.review(kStart);
  EXPECT_THAT(let_in, IsEmpty());
  room = 1;
  lobby.review(kStart);
  EXPECT_THAT(let_in, ElementsAre(newest));
}

TEST_F(LobbyTest, AModestCallerWaitsOnlyForTheFirstLookAndAGreedyOnesMatchingCallsForRoom) {
  arrive("POST /test/Echo HTTP/1.1\r\nAuthorization: Bearer greedy\r\nContent-Length: 900\r\n\r\n");
  const int modest = arrive("POST /test/Echo HTTP/1.1\r\nAUTHORIZATION: Bearer modest\r\n\r\n");
  lobby.review(kStart + Lobby::kFirstLook);
  EXPECT_THAT(let_in, ElementsAre(modest));
}

TEST_F(LobbyTest, FindsATokenAfterALongUrl) {
  const int modest =
      arrive(fmt::format("GET /table/{} HTTP/1.1\r\nAuthorization: Bearer modest\r\n\r\n", std::string(9'000, '1')));
  lobby.review(kStart + Lobby::kFirstLook);
  EXPECT_THAT(let_in, ElementsAre(modest));
}

TEST_F(LobbyTest, OnlyPlainCallsWaitLongAndNoneForEver) {
  const int trip = arrive(kTrip, true);
  const int live = arrive("GET /live?probe HTTP/1.1\r\n\r\n");
  const int http2 = arrive("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
  const int library = arrive("POST /test/Echo HTTP/1.1\r\nKestrel-Call: 1\r\n\r\n");
  const int silent = arrive("");
  lobby.review(kStart + Lobby::kFirstLook);
  EXPECT_THAT(let_in, ElementsAre(live, http2, library));
  lobby.review(kStart + Lobby::kLongestWait);
  EXPECT_THAT(let_in, ElementsAre(live, http2, library, silent));
  lobby.review(kStart + Lobby::kLongestPlainWait);
  EXPECT_THAT(let_in, ElementsAre(live, http2, library, silent, trip));
}

TEST_F(LobbyTest, AMatchingCallIsKnownByItsSizeAndWaitsOnlyForTheFirstLook) {
  arrive(kTrip);
  arrive("GET /table/v1/car/1,1;2,2?sources=0;1&destinations=0;1 HTTP/1.1\r\n\r\n");
  const int matrix = arrive("POST /test/Echo HTTP/1.1\r\nHost: a\r\nContent-Length: 1020\r\n\r\n");
  const int table = arrive("GET /table/v1/car/1,1;2,2;3,3?destinations=2 HTTP/1.1\r\n\r\n");
  lobby.review(kStart + Lobby::kFirstLook);
  EXPECT_THAT(let_in, ElementsAre(table, matrix));
}

TEST_F(LobbyTest, MatchingCallsWaitWhileTheyAloneAreTooManyAndThoseThatGiveUpNeverGetIn) {
  constexpr std::string_view kMatching = "POST /test/Echo HTTP/1.1\r\nContent-Length: 1020\r\n\r\n";
  has_room_for_matching = false;
  const int patient = arrive(kMatching);
  for (size_t i = 0; i < Lobby::kCrowd; ++i) arrive(kTrip);
  arrive(kMatching, true);
  const int push = arrive("POST /push HTTP/1.1\r\nContent-Length: 1020\r\n\r\n");
  lobby.review(kStart + Lobby::kFirstLook);
  EXPECT_THAT(let_in, ElementsAre(push));
  has_room_for_matching = true;
  lobby.review(kStart + Lobby::kFirstLook);
  EXPECT_THAT(let_in, ElementsAre(push, patient));
}

// The loop is held for longer than any caller waits, as it is in an overload.
TEST(Overload, CallersThatHaveGivenUpCostTheLoopNothing) {
  EchoServer echo;
  const std::string url = echo.start();
  std::promise<void> release;
  echo.server.loop(0).post([busy = release.get_future()] { busy.wait(); });
  constexpr int kCallers = 900;
  for (int i = 0; i < kCallers; ++i) {
    RawClient caller{url};
    const linger reset{1, 0};
    setsockopt(caller.send(kTrip).descriptor(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  }
  RawClient patient{url};
  patient.send(kTrip);
  const auto open_files = [] { return std::distance(std::filesystem::directory_iterator{"/proc/self/fd"}, {}); };
  std::this_thread::sleep_for(Lobby::kLongestWait);
  for (const Instant end = BootClock::now() + kPatience / 2; open_files() > kCallers / 4 && BootClock::now() < end;) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_LE(open_files(), kCallers / 4);
  release.set_value();
  EXPECT_THAT(patient.read("\r\n"), testing::HasSubstr("200"));
}

// Whether all can connect to a server that accepts nothing, as in a stall. Empty without the right to make a network.
std::optional<bool> can_all_wait(int callers, int somaxconn) {
  const auto in_own_network = [&]() -> std::optional<bool> {
    if (unshare(CLONE_NEWNET) != 0 || !(std::ofstream{"/proc/sys/net/core/somaxconn"} << somaxconn << std::flush))
      return std::nullopt;
    const int control = socket(AF_INET, SOCK_DGRAM, 0);
    const ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
    const bool is_up = ioctl(control, SIOCSIFFLAGS, &loopback) == 0;
    close(control);
    if (!is_up) return std::nullopt;
    const Server server{{}};
    const sockaddr_in address{AF_INET, htons(Address::parse(server.url())->port), {htonl(INADDR_LOOPBACK)}};
    const timeval patience{.tv_sec = 2};
    bool is_in = true;
    for (int i = 0; i < callers && is_in; ++i) {
      const int caller = socket(AF_INET, SOCK_STREAM, 0);
      setsockopt(caller, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
      is_in = connect(caller, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
      EXPECT_TRUE(is_in || errno == EINPROGRESS);
      close(caller);
    }
    return is_in;
  };
  return std::async(std::launch::async, in_own_network).get();
}

TEST(Overload, ACrowdCanWaitOutAStall) {
  constexpr int kLinuxDefault = 4'096;
  const std::optional<bool> if_allowed = can_all_wait(6'000, 65'535);
  if (!if_allowed) GTEST_SKIP() << "it needs a network of its own";
  EXPECT_TRUE(*if_allowed);
  test::expect_known_bug("load-stall-fills-accept-queue", can_all_wait(6'000, kLinuxDefault).value_or(false));
}

// Each call takes a while, and its caller has the next one ready. The handler ends turns as a CallQueue does.
TEST(Overload, ManyPlainConnectionsDoNotHoldUpTheLibrarysForAWholeRound) {
  constexpr int kCallers = 1'500;
  EchoServer echo;
  Loop& loop = echo.server.loop(0);
  int trips = 0;
  bool is_in_turn = false;
  std::deque<RawClient> callers;
  std::optional<RawClient> library;
  int trips_when_asked = 0;
  std::promise<int> trips_ahead;
  echo.router.handle("GET", "/trip/*", Access::kQuery, [&](const ExchangePtr& exchange) {
    if (!std::exchange(is_in_turn, true)) {
      loop.post([&] {
        is_in_turn = false;
        loop.end_round();
      });
    }
    exchange->session().restraints.yields = true;
    std::this_thread::sleep_for(500us);
    exchange->respond({});
    if (++trips > 4 * kCallers) return;
    const std::string& target = exchange->request().target;
    // After the answer has left, and the connection waits for more.
    loop.post(
        [&, target] { callers[std::stoi(target.substr(6))].send(fmt::format("GET {} HTTP/1.1\r\n\r\n", target)); });
    if (trips != 3 * kCallers) return;
    trips_when_asked = trips;
    library->send("GET /matching HTTP/1.1\r\nKestrel-Call: 1\r\n\r\n");
  });
  echo.router.handle("GET", "/matching", Access::kQuery,
                     [&](const ExchangePtr& /*exchange*/) { trips_ahead.set_value(trips - trips_when_asked); });
  const std::string url = echo.start();
  library.emplace(url).send(kTrip).read("{}");
  while (callers.size() < kCallers) callers.emplace_back(url).send(kTrip).read("{}");
  loop.post([&] {
    for (int i = 0; i < kCallers; ++i) callers[i].send(fmt::format("GET /trip/{} HTTP/1.1\r\n\r\n", i));
  });
  EXPECT_LT(trips_ahead.get_future().get(), kCallers / 4);
  echo.server.stop();
}

}  // namespace
}  // namespace kestrel::net
