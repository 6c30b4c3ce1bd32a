#include "tools/sim/ready_urls.h"

#include "net/loop.h"

namespace kestrel::sim {
namespace {

constexpr Duration kReadyCheckPause = 100ms;
constexpr Duration kReadyCheckPatience = 250ms;

}  // namespace

ReadyUrls::ReadyUrls(std::span<const std::string> urls, const net::Credentials& credentials)
    : thread_("ready", credentials) {
  for (const std::string& url : urls) {
    Server& server = servers_.emplace_back(url);
    thread_.loop().post([this, &server] { check(server); });
  }
}

void ReadyUrls::check(Server& server) {
  net::Loop& loop = thread_.loop();
  loop.send(server.url, {.verb = "GET", .target = "/ready"}, kReadyCheckPatience, net::Lane{},
            [this, &loop, &server](const Result<net::Response>& response) {
              server.state = !response                 ? state_after(response.error())
                             : response->status == 200 ? State::kReady
                                                       : State::kDown;
              loop.after(kReadyCheckPause, [this, &server] { check(server); });
            });
}

}  // namespace kestrel::sim
