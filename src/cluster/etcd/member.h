#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/process.h"
#include "cluster/etcd/peer_certificate.h"
#include "net/server.h"

namespace kestrel::cluster::etcd {

// A member takes three ports: its supervisor's, and the two after it.
constexpr int kPortsOfMember = 3;

struct MemberOptions {
  std::filesystem::path program;
  std::filesystem::path data;
  // The supervisor's own port and protection.
  net::ServerOptions server;
  // Every member's supervisor, in the same spelling on all of them, and which is this one.
  std::vector<std::string> member_urls;
  std::string own_url;
};

// Where etcd takes calls. It is on loopback, so other machines reach it only through its supervisor, and under a
// certificate that no browser trusts, so web pages do not reach it at all.
std::string client_url(const MemberOptions& options);
// Writes that certificate and its key into the data folder.
PeerFiles write_identity(const MemberOptions& options);

// The etcd program, running as one member of one generation of the cluster. It is paused while this process is, and
// killed with it.
class MemberProcess {
 public:
  // Removes the data of other generations.
  MemberProcess(const MemberOptions& options, uint64_t generation);
  ~MemberProcess();

  const std::optional<std::string>& ending() { return etcd_.ending(); }

 private:
  ChildProcess etcd_;
  pid_t shadow_;
};

// The generation whose data lies in the folder, or 0.
uint64_t generation_on_disk(const std::filesystem::path& data);

}  // namespace kestrel::cluster::etcd
