#include "cli/daemon_options.h"
#include "cli/security_options.h"
#include "cluster/etcd/supervisor.h"

namespace kestrel::cli {
namespace {

struct Options {
  cluster::etcd::MemberOptions member;
  SecurityOptions security;
};

int run_member(const Options& options) {
  options.security.check_private(options.member.server.listen, options.member.member_urls);
  StopSignals signals;
  cluster::etcd::MemberOptions member = options.member;
  member.server.security = options.security.security();
  member.server.credentials = options.security.credentials();
  if (member.own_url.empty())
    member.own_url = (options.security.uses_tls() ? "https://" : "http://") + member.server.listen;
  if (member.program.empty()) member.program = this_program().replace_filename("etcd");
  if (!std::filesystem::exists(member.program)) {
    fail(Code::kNotFound, "there is no {}; scripts/build puts it there, or give --program", member.program.string());
  }
  cluster::etcd::supervise(member, signals);
  return kExitOk;
}

void add_options(CLI::App& app, Options& options) {
  cluster::etcd::MemberOptions& member = options.member;
  add_daemon_options(app);
  app.add_option("--listen", member.server.listen, "HOST:PORT; etcd itself takes the next two ports")->required();
  app.add_option("--members", member.member_urls, "Every member's URL, with commas between")
      ->delimiter(',')
      ->required();
  app.add_option("--data", member.data, "This member's folder")->required();
  app.add_option("--advertise", member.own_url, "This member's URL, if that is not the address it listens on");
  app.add_option("--program", member.program, "The etcd program; by default the one beside kestrel");
  options.security.add_to(app);
}

const Command kEtcd{"etcd", "Run one etcd member, and keep it in repair", add_options, run_member};

}  // namespace
}  // namespace kestrel::cli
