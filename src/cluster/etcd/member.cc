#include "cluster/etcd/member.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

namespace kestrel::cluster::etcd {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolderPrefix = "generation-";
constexpr int kClientPortOffset = 1;
constexpr int kPeerPortOffset = 2;

std::optional<uint64_t> generation_of(const fs::path& folder) {
  const std::string name = folder.filename();
  return name.starts_with(kFolderPrefix) ? net::parse_unsigned(name.substr(kFolderPrefix.size())) : std::nullopt;
}

fs::path keep_only(const fs::path& data, uint64_t generation) {
  fs::path kept = data / fmt::format("{}{}", kFolderPrefix, generation);
  fs::create_directories(kept);
  fs::permissions(kept, fs::perms::owner_all);
  for (const fs::path& folder : std::vector<fs::path>(fs::directory_iterator{data}, {})) {
    if (generation_of(folder).value_or(generation) != generation) fs::remove_all(folder);
  }
  return kept;
}

net::Address peer_address(const MemberOptions& options, const std::string& supervisor_url) {
  net::Address address = value_or_fail(net::Address::parse(supervisor_url));
  address.port += kPeerPortOffset;
  address.tls = !options.server.security.secret.empty();
  return address;
}

std::vector<std::string> peer_tls_flags(const PeerFiles& files) {
  return {"--peer-cert-file=" + files.certificate, "--peer-key-file=" + files.key,
          "--peer-trusted-ca-file=" + files.certificate, "--peer-client-cert-auth",
          // The key is the proof; a member's calls may leave by an address other than the one it is known by.
          "--experimental-peer-skip-client-san-verification"};
}

std::vector<std::string> command_line(const MemberOptions& options, uint64_t generation) {
  const auto name_of = [&](const std::string& url) { return peer_address(options, url).authority(); };
  std::string members;
  for (const std::string& url : options.member_urls) {
    members += fmt::format("{}{}={}", members.empty() ? "" : ",", name_of(url), peer_address(options, url).url());
  }
  net::Address listen = peer_address(options, options.server.listen);
  if (!listen.is_numeric()) listen.host = listen.is_loopback() ? "127.0.0.1" : "0.0.0.0";  // etcd binds no names.

  const PeerFiles files = write_identity(options);
  std::vector<std::string> argv{options.program,
                                "--name=" + name_of(options.own_url),
                                "--data-dir=" + keep_only(options.data, generation).string(),
                                "--initial-cluster=" + members,
                                fmt::format("--initial-cluster-token=kestrel-{}", generation),
                                "--listen-peer-urls=" + listen.url(),
                                "--initial-advertise-peer-urls=" + peer_address(options, options.own_url).url(),
                                "--listen-client-urls=" + client_url(options),
                                "--advertise-client-urls=" + client_url(options),
                                "--cert-file=" + files.certificate,
                                "--key-file=" + files.key,
                                "--auto-compaction-mode=periodic",
                                "--auto-compaction-retention=1m",
                                "--snapshot-count=5000",
                                "--max-wals=1",
                                "--pre-vote",
                                "--logger=zap",
                                "--log-level=error"};
  if (listen.tls) std::ranges::move(peer_tls_flags(files), std::back_inserter(argv));
  return argv;
}

// A paused process cannot pass SIGSTOP on, so a third one watches it and does. Runs after fork: nothing may allocate.
[[noreturn]] void mirror_pauses(pid_t leader, const char* leader_stat_file, pid_t follower) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  closefrom(0);
  const int stat_file = open(leader_stat_file, O_RDONLY);
  std::array<char, 128> text{};
  for (bool paused = false; getppid() == leader; std::this_thread::sleep_for(50ms)) {
    const std::string_view stat(text.data(), std::max<ssize_t>(0, pread(stat_file, text.data(), text.size(), 0)));
    const bool is_paused = stat.find(") T ") != std::string_view::npos;
    if (std::exchange(paused, is_paused) != is_paused) kill(follower, paused ? SIGSTOP : SIGCONT);
  }
  _exit(0);
}

pid_t start_shadow(pid_t follower) {
  const pid_t leader = getpid();
  const std::string stat_file = fmt::format("/proc/{}/stat", leader);
  const pid_t shadow = fork();
  if (shadow == 0) mirror_pauses(leader, stat_file.c_str(), follower);
  if (shadow < 0) fail(Code::kResourceExhausted, "cannot start another process");
  setpgid(shadow, shadow);  // Out of reach of a pause that is sent to the whole group.
  return shadow;
}

}  // namespace

std::string client_url(const MemberOptions& options) {
  return fmt::format("https://127.0.0.1:{}",
                     value_or_fail(net::Address::parse(options.server.listen)).port + kClientPortOffset);
}

PeerFiles write_identity(const MemberOptions& options) {
  std::vector<std::string> hosts{"127.0.0.1"};
  for (const std::string& url : options.member_urls) hosts.push_back(peer_address(options, url).host);
  return write_peer_certificate(options.data, options.server.security.secret, hosts);
}

MemberProcess::MemberProcess(const MemberOptions& options, uint64_t generation)
    : etcd_(command_line(options, generation)), shadow_(start_shadow(etcd_.pid())) {}

MemberProcess::~MemberProcess() {
  kill(shadow_, SIGKILL);
  waitpid(shadow_, nullptr, 0);
}

uint64_t generation_on_disk(const fs::path& data) {
  uint64_t newest = 0;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator{data, absent}) {
    newest = std::max(newest, generation_of(entry.path()).value_or(0));
  }
  return newest;
}

}  // namespace kestrel::cluster::etcd
