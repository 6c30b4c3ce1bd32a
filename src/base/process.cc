#include "base/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "base/error.h"

namespace kestrel {
namespace {

constexpr int kCannotRun = 127;

sigset_t stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

// Runs on a thread that does not hold the signals back. It does from now on, and the signal is sent again.
void pass_on(int number, siginfo_t* /*info*/, void* context) {
  sigaddset(&static_cast<ucontext_t*>(context)->uc_sigmask, number);
  kill(getpid(), number);
}

// Runs between fork and exec, where nothing may allocate.
[[noreturn]] void become(char* const* argv, int output, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kCannotRun);
  setpgid(0, 0);
  const sigset_t signals = stop_signals();
  sigprocmask(SIG_UNBLOCK, &signals, nullptr);
  if (output >= 0) {
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
  }
  closefrom(STDERR_FILENO + 1);
  execv(argv[0], argv);
  _exit(kCannotRun);
}

}  // namespace

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

ChildProcess::ChildProcess(const std::vector<std::string>& argv, const std::filesystem::path& log) {
  if (access(argv.front().c_str(), X_OK) != 0)
    fail(Code::kNotFound, "cannot run {}: {}", argv.front(), std::strerror(errno));
  const int output = log.empty() ? -1 : open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (!log.empty() && output < 0)
    fail(Code::kFailedPrecondition, "cannot write {}: {}", log.string(), std::strerror(errno));
  std::vector<char*> words(argv.size() + 1);
  for (size_t i = 0; i < argv.size(); ++i) words[i] = const_cast<char*>(argv[i].c_str());

  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ == 0) become(words.data(), output, parent);
  if (output >= 0) close(output);
  if (pid_ < 0) fail(Code::kResourceExhausted, "cannot start {}: {}", argv.front(), std::strerror(errno));
}

ChildProcess::~ChildProcess() {
  signal(SIGKILL);
  if (!ending_) waitpid(pid_, nullptr, 0);
}

void ChildProcess::signal(int number) const {
  if (!ending_) kill(pid_, number);
}

void ChildProcess::ask_to_end() const {
  signal(SIGTERM);
  signal(SIGINT);
  signal(SIGCONT);
}

const std::optional<std::string>& ChildProcess::ending(Duration patience) {
  const Instant deadline = BootClock::now() + patience;
  for (int status = 0; !ending_; std::this_thread::sleep_for(5ms)) {
    if (waitpid(pid_, &status, WNOHANG) == pid_) {
      ending_ = WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                                  : fmt::format("was ended by signal {}", WTERMSIG(status));
    }
    if (ending_ || BootClock::now() >= deadline) break;
  }
  return ending_;
}

StopSignals::StopSignals() {
  const sigset_t signals = stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  struct sigaction action = {};
  action.sa_sigaction = pass_on;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
}

bool StopSignals::is_pending() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGINT) == 1 || sigismember(&pending, SIGTERM) == 1;
}

bool StopSignals::wait(Duration patience) {
  const sigset_t signals = stop_signals();
  const timespec timeout{.tv_sec = patience / 1s, .tv_nsec = (patience % 1s).count()};
  stopped_ = stopped_ || sigtimedwait(&signals, nullptr, &timeout) > 0;
  return stopped_;
}

void StopSignals::sleep_until_another(Duration time) {
  const Instant deadline = BootClock::now() + time;
  stopped_ = false;
  // Pausing and resuming the process ends a wait early.
  for (Duration left = time; left > 0s && !wait(left);) left = deadline - BootClock::now();
  stopped_ = true;
}

}  // namespace kestrel
