#pragma once

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include "net/http.h"

namespace kestrel::net {

class RawClient {
 public:
  explicit RawClient(const std::string& url) : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(Address::parse(url)->port), {htonl(INADDR_LOOPBACK)}};
    const int on = 1;
    setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    EXPECT_EQ(connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  }
  RawClient(const RawClient&) = delete;
  ~RawClient() { close(socket_); }

  int descriptor() const { return socket_; }
  RawClient& send(std::string_view bytes) {
    EXPECT_EQ(::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
    return *this;
  }
  RawClient& finish() {
    shutdown(socket_, SHUT_WR);
    return *this;
  }

  // Up to the end of `last`, or of the stream.
  std::string read(std::string_view last = "\xff") const {
    std::string bytes;
    for (char byte = 0; !bytes.ends_with(last) && recv(socket_, &byte, 1, 0) == 1;) bytes += byte;
    return bytes;
  }

 private:
  int socket_;
};

}  // namespace kestrel::net
