#include "node/process/roll_follower.h"

#include <nlohmann/json.hpp>

#include "node/process/release_directory.h"
#include "node/process/upgrade_node.h"

namespace vrlog::node {
namespace {

using control::RollOrder;
using control::StepState;

constexpr Duration kRetryInterval = 3s;

class RollRequester final : public UpgradeRequester {
 public:
  RollRequester(RollMailbox& mailbox, RollOrder order)
      : mailbox_(mailbox), order_(std::move(order)) {}

  int get_descriptor() const override { return -1; }
  bool is_still_requested() override { return mailbox_.get_value() == order_; }
  bool requires_control_group() const override { return true; }
  void report_progress(const UpgradeProgress& /*progress*/) override {}
  void report_failure(const Error& error) override { failure_ = error; }

  const std::optional<Error>& get_failure() const { return failure_; }

 private:
  RollMailbox& mailbox_;
  RollOrder order_;
  std::optional<Error> failure_;
};

bool is_running(const NodeConfig& config, const RollOrder& order, const std::string& binary) {
  const std::optional<std::string> own_binary = find_own_binary();
  if (own_binary == binary) return true;
  // binary can be a script that executes another file.
  return order.is_successor && !order.is_roll_back && own_binary &&
         find_previous_binary(config) != *own_binary;
}

nlohmann::json make_problem_report(const Error& error) { return {{"problem", error.message}}; }

}  // namespace

Result<bool> RollFollower::follow_order() {
  const std::optional<RollOrder> order = process_.runtime.get_roll_mailbox().take_value();
  const bool is_new = std::exchange(last_order_, order) != order;
  if (!order || (!is_new && get_current_time() < retry_time_) ||
      (order->state != StepState::kUnchecked && order->state != StepState::kUpgrading))
    return false;
  const NodeRuntime& runtime = process_.runtime;
  const Result<std::string> binary =
      order->is_roll_back
          ? find_previous_binary(runtime.get_config())
          : find_release_binary(runtime.get_source(), runtime.get_config(), order->release);
  Result<bool> must_exit = false;
  if (!binary) {
    send_report(*order, make_problem_report(binary.error()));
  } else if (is_running(runtime.get_config(), *order, *binary)) {
    send_report(*order,
                {{"build_id", runtime.get_config().options.build_id}, {"is_running", true}});
  } else {
    must_exit = run_step(*order, *binary);
  }
  retry_time_ = get_current_time() + kRetryInterval;
  return must_exit;
}

Result<bool> RollFollower::run_step(const RollOrder& order, const std::string& binary) {
  std::optional<std::string> checked_build_id;
  if (order.state == StepState::kUnchecked) {
    const Result<BuildInfo> build = check_upgrade(process_, binary);
    // A signal interrupts the preflight.
    if (process_.signals.is_stop_requested()) return false;
    if (!build) {
      send_report(order, make_problem_report(build.error()));
      return false;
    }
    checked_build_id = build->id;
  }
  // The control primary takes the build of the link from a passed check, so a failed one must not
  // change the link.
  const Result<> recorded =
      order.is_roll_back ? Result<>() : record_previous_binary(process_.runtime.get_config());
  if (!recorded || checked_build_id) {
    send_report(order, recorded ? nlohmann::json{{"build_id", *checked_build_id}}
                                : make_problem_report(recorded.error()));
    return false;
  }
  RollRequester requester(process_.runtime.get_roll_mailbox(), order);
  Result<bool> must_exit = perform_upgrade(process_, requester, make_upgrade_request(binary, {}));
  const std::optional<Error>& failure = requester.get_failure();
  if (failure && failure->cause != ErrorCause::kEndedProcess &&
      !process_.signals.is_stop_requested())
    send_report(order, make_problem_report(*failure));
  return must_exit;
}

void RollFollower::announce_stop() {
  const std::optional<RollOrder> order = process_.runtime.get_roll_mailbox().get_value();
  if (order && order->state == StepState::kUpgraded) send_report(*order, {{"is_stopping", true}});
}

void RollFollower::send_report(const RollOrder& order, nlohmann::json report) {
  report["node_id"] = process_.runtime.get_config().options.node_id.value;
  report["roll_id"] = order.roll_id.value;
  if (const auto reply = process_.runtime.call_admin("permit.report", std::move(report)); !reply)
    log_warning("event=roll_report_failed reason={:?}", reply.error().message);
}

}  // namespace vrlog::node
