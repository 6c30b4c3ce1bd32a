// The least that refusing a plain HTTP/1.1 call can cost: one read, which is not parsed, and one canned write.
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <span>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "cli/command.h"

namespace kestrel::bench {
namespace {

constexpr std::string_view kRefusal = "HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n";
constexpr int kRefusalsInAReport = 30'000;
// An overloaded node is never woken for a call either.
constexpr Duration kNap = 1ms;

struct Options {
  uint16_t port = 0;
};

void report_cost() {
  static std::clock_t last = 0;
  const std::clock_t now = std::clock();
  const double seconds = static_cast<double>(now - std::exchange(last, now)) / CLOCKS_PER_SEC;
  fmt::print("{{\"secondsEach\": {}}}\n", seconds / kRefusalsInAReport);
  std::fflush(stdout);
}

int run(const Options& options) {
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  const int yes = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  const sockaddr_in address{AF_INET, htons(options.port), {htonl(INADDR_LOOPBACK)}};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener, SOMAXCONN) != 0)
    fail(Code::kFailedPrecondition, "cannot listen on port {}", options.port);
  const int sockets = epoll_create1(0);
  const auto watch = [sockets](int socket) {
    epoll_event event{EPOLLIN | EPOLLET, {.fd = socket}};
    return epoll_ctl(sockets, EPOLL_CTL_ADD, socket, &event) == 0;
  };
  watch(listener);
  report_cost();
  std::array<epoll_event, 1024> events;
  std::array<char, 4096> request;
  for (int64_t refusals = 0;; std::this_thread::sleep_for(kNap)) {
    const int ready = epoll_wait(sockets, events.data(), events.size(), 0);
    for (const epoll_event& event : std::span{events}.first(std::max(ready, 0))) {
      const int socket = event.data.fd;
      if (socket == listener) {
        while (watch(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK))) {
        }
      } else if (recv(socket, request.data(), request.size(), 0) <= 0) {
        close(socket);
      } else {
        send(socket, kRefusal.data(), kRefusal.size(), MSG_NOSIGNAL);
        if (++refusals % kRefusalsInAReport == 0) report_cost();
      }
    }
  }
}

void add_options(CLI::App& app, Options& options) { app.add_option("port", options.port, "On loopback")->required(); }

const cli::Command kRefuse{"refuse", "Refuse every HTTP/1.1 call, and report the CPU time of each", add_options, run};

}  // namespace
}  // namespace kestrel::bench
