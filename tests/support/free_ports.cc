#include "support/free_ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/error.h"

namespace kestrel::test {
namespace {

constexpr int kFirstBlock = 20'000;
constexpr int kLastBlock = 32'000;
constexpr int kBlockSize = 256;

// A listening socket, or -1.
int take(int port) {
  const int taken = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  setsockopt(taken, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (bind(taken, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 && listen(taken, 1) == 0)
    return taken;
  close(taken);
  return -1;
}

bool are_free(int first, int count) {
  for (int port = first; port < first + count; ++port) {
    if (close(take(port)) != 0) return false;
  }
  return true;
}

}  // namespace

int free_ports(int count) {
  KESTREL_CHECK(count < kBlockSize);
  for (int block = kFirstBlock; block <= kLastBlock; block += kBlockSize) {
    // A block's first port is never given back: it is the lock on the rest.
    if (take(block) >= 0 && are_free(block + 1, count)) return block + 1;
  }
  fail(Code::kResourceExhausted, "no {} free ports from {} to {}", count, kFirstBlock, kLastBlock);
}

}  // namespace kestrel::test
