#include <absl/strings/str_split.h>

#include "kafka/connection/connection.h"
#include "kafka/handlers/handlers.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

SaslState& get_state(const Call& call) { return call.get_connection().get_session().sasl; }

// Returns the verifier of the user, and records it in the session. An unknown user gets one that
// matches no password, so that the exchange fails at the same step as with a wrong password.
ScramVerifier select_verifier(const Call& call, ScramHash hash) {
  const Backend& backend = call.context.backend;
  const std::string& user_name = get_state(call).user_name;
  const Account account = backend.find_account(user_name).value_or(Account{});
  const ScramVerifier& verifier = hash == ScramHash::kSha256 ? account.sha256 : account.sha512;
  get_state(call).verifier_checksum = compute_checksum(to_bytes(verifier.stored_key));
  // Every name takes the time of this call.
  const ScramVerifier decoy = call.context.decoy_verifiers.make_verifier(hash, user_name);
  return verifier.iteration_count != 0 ? verifier : decoy;
}

void send_token(Call& call, std::string_view token, SaslStage next_stage) {
  SaslState& state = get_state(call);
  const bool is_bare = state.expects_bare_token;
  state.stage = next_stage;
  if (next_stage == SaslStage::kAuthenticated) {
    state = {.stage = next_stage,
             .user_name = state.user_name,
             .verifier_checksum = state.verifier_checksum};
    call.get_connection().get_session().retry_proofs.record_handshake(
        call.context.loop.get_monotonic_time());
  }
  if (is_bare) return call.send_frame(to_bytes(token), {});
  call.send_response<SaslAuthenticateRequest>({.token = Buffer::copy_from(to_bytes(token))});
}

void fail_authentication(Call& call, std::string_view cause) {
  SaslState& state = get_state(call);
  ++call.context.statistics.failed_authentication_count;
  Connection& connection = call.get_connection();
  connection.close_after_responses(
      fmt::format("authentication of user={} failed: {}", state.user_name.substr(0, 64), cause));
  // Bare tokens have no way to report an error.
  if (state.expects_bare_token) {
    call.deactivate_call();
    return connection.finish_call({}, {});
  }
  call.send_response<SaslAuthenticateRequest>(
      {.error = kSaslAuthenticationFailed,
       .error_message = fmt::format("Authentication failed: {}", cause)});
}

void handle_plain_token(const CallPointer& call, std::string_view token) {
  // The authorization ID, the user name and the password (RFC 4616).
  std::vector<std::string> parts = absl::StrSplit(std::string(token), '\0');
  if (parts.size() != 3 || (!parts[0].empty() && parts[0] != parts[1])) {
    return fail_authentication(*call, "malformed PLAIN message");
  }
  get_state(*call).user_name = parts[1];
  call->context.password_checker.check_password(
      parts[1], std::move(parts[2]), select_verifier(*call, ScramHash::kSha256), call,
      [requester = std::weak_ptr(call)](bool is_correct) {
        const CallPointer waiting_call = requester.lock();
        if (!waiting_call || !waiting_call->is_active()) return;
        is_correct ? send_token(*waiting_call, "", SaslStage::kAuthenticated)
                   : fail_authentication(*waiting_call, kInvalidCredentials);
      });
}

Result<> handle_scram_token(Call& call, std::string_view token) {
  SaslState& state = get_state(call);
  const ScramHash hash = get_scram_hash(state.mechanism);
  if (state.stage == SaslStage::kFirstToken) {
    state.user_name = TRY(state.exchange.read_first_message(token));
    const std::string challenge = state.exchange.make_challenge(select_verifier(call, hash),
                                                                generate_nonce(call.context.loop));
    send_token(call, challenge, SaslStage::kFinalToken);
  } else {
    const std::string signature =
        TRY(state.exchange.verify_final_message(hash, select_verifier(call, hash), token));
    send_token(call, signature, SaslStage::kAuthenticated);
  }
  return {};
}

}  // namespace

void handle_request(const CallPointer& call, const SaslHandshakeRequest& request) {
  SaslState& state = get_state(*call);
  if (!call->context.options.requires_authentication || state.stage != SaslStage::kHandshake) {
    return call->send_response<SaslHandshakeRequest>({.error = kIllegalSaslState});
  }
  SaslHandshakeResponse response{.mechanisms = {kScramSha512, kScramSha256, kPlain}};
  if (std::ranges::count(response.mechanisms, request.mechanism) == 0) {
    response.error = kUnsupportedSaslMechanism;
  } else {
    state = {.stage = SaslStage::kFirstToken,
             .mechanism = request.mechanism,
             .expects_bare_token = call->frame.version == 0};
  }
  call->send_response<SaslHandshakeRequest>(response);
}

void handle_request(const CallPointer& call, const SaslAuthenticateRequest& request) {
  const SaslState& state = get_state(*call);
  if (state.stage != SaslStage::kFirstToken && state.stage != SaslStage::kFinalToken) {
    return call->send_response<SaslAuthenticateRequest>({.error = kIllegalSaslState});
  }
  if (call->get_connection().is_closing()) {
    return fail_authentication(*call, "a connection has only one attempt");
  }
  const std::string_view token = to_string_view(request.token);
  if (state.mechanism == kPlain) return handle_plain_token(call, token);
  const Result<> result = handle_scram_token(*call, token);
  if (!result) fail_authentication(*call, result.error().message);
}

}  // namespace vrlog::kafka
