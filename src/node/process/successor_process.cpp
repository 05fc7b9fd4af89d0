#include "node/process/successor_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace vrlog::node {
namespace {

// Every release finds its predecessor through these two constants.
constexpr const char* kTakeoverVariable = "VRLOG_TAKEOVER";
constexpr int kChannelDescriptor = 3;
constexpr const char* kConfigVariable = "VRLOG_TAKEOVER_CONFIG";
// Linux limits an environment variable to 128 KiB.
constexpr std::size_t kMaxConfigVariableSize = 120 << 10;

constexpr Duration kPreflightTimeout = 120s;
constexpr Duration kExitGracePeriod = 5s;
// A killed process cannot exit while one of its threads waits for a hung disk.
constexpr Duration kKillTimeout = 30s;

std::vector<char*> make_pointers(std::vector<std::string>& texts) {
  std::vector<char*> pointers(texts.size() + 1);
  std::ranges::transform(texts, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

std::vector<std::string> make_start_arguments(const std::string& binary,
                                              const ConfigSource& source) {
  std::vector<std::string> arguments = make_config_arguments(source);
  arguments.insert(arguments.begin(), {binary, "node", "start"});
  return arguments;
}

// posix_spawn copies no page tables, so the shards of a large process do not stall.
Result<pid_t> spawn_node(const std::string& binary, const ConfigSource& source,
                         const std::optional<std::string>& config_content, io::Descriptor channel) {
  std::vector<std::string> arguments = make_start_arguments(binary, source);
  std::vector<std::string> variables{fmt::format("{}=1", kTakeoverVariable)};
  if (config_content && config_content->size() <= kMaxConfigVariableSize)
    variables.push_back(fmt::format("{}={}", kConfigVariable, *config_content));
  for (char** variable = environ; *variable != nullptr; ++variable) {
    variables.emplace_back(*variable);
  }
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, channel.get(), kChannelDescriptor);
  pid_t process = 0;
  const int error_number =
      ::posix_spawn(&process, binary.c_str(), &actions, nullptr, make_pointers(arguments).data(),
                    make_pointers(variables).data());
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return process;
  const Error error = io::make_system_error("run", binary, error_number).value();
  return make_error(error.code,
                    "{}; the node runs it as uid={}, and vrlog.service hides /home, /root and /tmp",
                    error.message, ::geteuid());
}

}  // namespace

Result<std::unique_ptr<SuccessorProcess>> SuccessorProcess::start_process(
    const std::string& binary, const ConfigSource& source, const PreflightRequest& request,
    SignalQueue* signals, const std::optional<std::string>& config_content) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return io::make_system_error("create", "socket pair");
  }
  Channel channel{io::Descriptor(sockets[0])};
  const pid_t process = TRY(spawn_node(binary, source, config_content, io::Descriptor(sockets[1])));
  auto successor = std::make_unique<SuccessorProcess>(process, std::move(channel), signals);
  if (Result<> result = successor->run_preflight(request); !result) {
    const Error error = successor->explain_error(result.error());
    return make_error(error.code, "{} failed its preflight, and nothing has changed: {}", binary,
                      error.message);
  }
  return successor;
}

SuccessorProcess::~SuccessorProcess() {
  constexpr Duration kReapTimeout = 1s;
  if (wait_status_) return;
  ::kill(process_, SIGKILL);
  if (reap_process(kReapTimeout)) return;
  std::thread([process = process_] { ::waitpid(process, nullptr, 0); }).detach();
}

Result<> SuccessorProcess::run_preflight(const PreflightRequest& request) {
  hello_ = TRY(channel_.negotiate_takeover());
  // A process that has already exited has sent its reason.
  static_cast<void>(channel_.send_message(request));
  return wait_for_step(TakeoverStep::kPreflightPassed, get_current_time() + kPreflightTimeout);
}

Result<> SuccessorProcess::wait_for_step(TakeoverStep expected_step, MonotonicTime deadline) {
  const std::string_view name = format::get_enumerator_name(expected_step).substr(1);
  const int signal_descriptor = signals_ != nullptr ? signals_->get_descriptor() : -1;
  for (int ready = -1; ready != channel_.get_descriptor();) {
    if (signals_ != nullptr && signals_->is_stop_requested()) {
      return make_error(ErrorCode::kFailedPrecondition, "the node received a signal to stop");
    }
    ready = wait_until_readable({channel_.get_descriptor(), signal_descriptor},
                                deadline - get_current_time());
    if (ready < 0) return make_error(ErrorCode::kTimeout, "it timed out before step {}", name);
  }
  const Result<StepReport> report = channel_.receive_message<StepReport>();
  if (!report) return tl::make_unexpected(explain_error(report.error()));
  if (report->step == expected_step) return {};
  return make_error(ErrorCode::kCorruption, "it reported another step than {}", name);
}

bool SuccessorProcess::reap_process(Duration timeout) {
  const MonotonicTime deadline = get_current_time() + timeout;
  while (!wait_status_) {
    if (int status = 0; ::waitpid(process_, &status, WNOHANG) != 0) {
      wait_status_ = status;
    } else if (get_current_time() >= deadline) {
      return false;
    } else {
      std::this_thread::sleep_for(1ms);
    }
  }
  return true;
}

Result<int> SuccessorProcess::wait_for_exit(Duration grace_period) {
  if (!reap_process(grace_period)) ::kill(process_, SIGKILL);
  if (reap_process(kKillTimeout)) return wait_status_.value_or(0);
  return make_error(ErrorCode::kTimeout,
                    "pid={} has not exited {} s after SIGKILL; a disk probably hangs", process_,
                    kKillTimeout / 1s);
}

void SuccessorProcess::request_stop() {
  if (wait_status_) return;
  ::kill(process_, SIGTERM);
  ::shutdown(channel_.get_descriptor(), SHUT_RDWR);
}

Error SuccessorProcess::explain_error(Error error) {
  if (error.code != ErrorCode::kUnavailable) return error;
  const Result<int> exit = wait_for_exit(kExitGracePeriod);
  if (!exit) return {error.code, exit.error().message};
  const int status = *exit;
  error.message = WIFEXITED(status) ? fmt::format("it exited with status {}", WEXITSTATUS(status))
                                    : fmt::format("it was ended by signal {}", WTERMSIG(status));
  return error;
}

Error restart_own_process(const ConfigSource& source) {
  const std::string binary = find_own_binary().value_or(kOwnBinary);
  std::vector<std::string> arguments = make_start_arguments(binary, source);
  ::execv(binary.c_str(), make_pointers(arguments).data());
  return io::make_system_error("run", binary).value();
}

std::optional<Channel> take_predecessor_channel() {
  if (std::getenv(kTakeoverVariable) == nullptr) return std::nullopt;
  ::unsetenv(kTakeoverVariable);
  ::fcntl(kChannelDescriptor, F_SETFD, FD_CLOEXEC);
  return Channel(io::Descriptor(kChannelDescriptor));
}

std::optional<std::string> take_config_content() {
  const char* variable = std::getenv(kConfigVariable);
  if (variable == nullptr) return std::nullopt;
  std::string content = variable;
  ::unsetenv(kConfigVariable);
  return content;
}

}  // namespace vrlog::node
