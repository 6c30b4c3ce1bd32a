#include "net/asio/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <unistd.h>

#include <cstring>

#include "base/scope_exit.h"

namespace kestrel::net {
namespace {

void copy_address(const Tcp::endpoint& from, void* to) {
  const auto copy = [to](const auto& bytes) { std::memcpy(to, bytes.data(), bytes.size()); };
  from.address().is_v4() ? copy(from.address().to_v4().to_bytes()) : copy(from.address().to_v6().to_bytes());
}

// The socket that would get a packet from `client` to `server`. See sock_diag(7).
Result<inet_diag_msg> find_socket(const Tcp::endpoint& server, const Tcp::endpoint& client) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = server.protocol().family();
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id = {.idiag_sport = htons(server.port()),
        .idiag_dport = htons(client.port()),
        .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  copy_address(server, id.idiag_src);
  copy_address(client, id.idiag_dst);

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const int kernel = ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  const ScopeExit closing{[kernel] { ::close(kernel); }};
  if (kernel < 0 || ::send(kernel, &request, sizeof(request), 0) < 0 ||
      ::recv(kernel, &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return error(Code::kUnavailable, "cannot ask the kernel who listens there ({}); give --secret-file",
                 std::generic_category().message(errno));
  }
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return error(Code::kUnavailable, "the kernel knows of no listener there; if there is one, give --secret-file");
  }
  return reply.body;
}

}  // namespace

Result<bool> is_served_by_own_user(const Socket& connected) {
  ErrorCode problem;
  const Tcp::endpoint server = connected.remote_endpoint(problem);
  const Tcp::endpoint client = problem ? Tcp::endpoint{} : connected.local_endpoint(problem);
  if (problem) return error(Code::kUnavailable, "{}", problem.message());
  // A connection has no file until it is accepted. It cannot outlive its listener till then, so ask for that first.
  const Result<inet_diag_msg> listener = find_socket(server, {client.address(), 0});
  const Result<inet_diag_msg> other_end = find_socket(server, client);
  const Result<inet_diag_msg>& holder = other_end && other_end->idiag_inode == 0 ? listener : other_end;
  return holder.map([](const inet_diag_msg& found) { return found.idiag_uid == ::geteuid() || found.idiag_uid == 0; });
}

}  // namespace kestrel::net
