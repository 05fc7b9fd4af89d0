#include "kafka/connection/decoy_verifiers.h"

namespace vrlog::kafka {
namespace {

constexpr std::string_view kBase36Digits = "0123456789abcdefghijklmnopqrstuvwxyz";
// Limits the share of the event loop that refresh_parameters takes while the metadata changes.
constexpr Duration kRefreshIntervalPerUser = 100us;

}  // namespace

void DecoyVerifiers::refresh_parameters() {
  const std::uint64_t generation = backend_.get_metadata_generation();
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now < next_refresh_time_ || std::exchange(generation_, generation) == generation) return;
  const std::vector<std::string> user_names = backend_.list_user_names();
  next_refresh_time_ = now + (kRefreshIntervalPerUser * std::ssize(user_names));
  parameters_.clear();
  const auto add_parameters = [this](ScramHash hash, const ScramVerifier& verifier) {
    if (verifier.iteration_count == 0) return;
    parameters_[hash].insert(
        {.salt_size = verifier.salt.size(),
         .iteration_count = verifier.iteration_count,
         .is_base36 = verifier.salt.find_first_not_of(kBase36Digits) == std::string::npos});
  };
  for (const std::string& user_name : user_names) {
    const Account account = backend_.find_account(user_name).value_or(Account{});
    add_parameters(ScramHash::kSha256, account.sha256);
    add_parameters(ScramHash::kSha512, account.sha512);
  }
}

ScramVerifier DecoyVerifiers::make_verifier(ScramHash hash, const std::string& user_name) {
  refresh_parameters();
  const std::string key = backend_.get_decoy_key();
  std::string salt = compute_hmac(hash, key, user_name);
  // A client sees the hashes of key, but none of this one.
  const std::string user_key = compute_hmac(hash, key + "/parameters", user_name);
  // Rendezvous hashing, so that other parameters change the verifiers of few names.
  Parameters selected;
  std::string max_score;
  for (const Parameters& candidate : parameters_[hash]) {
    std::string score = compute_hmac(hash, user_key,
                                     fmt::format("{}/{}/{}", candidate.salt_size,
                                                 candidate.iteration_count, candidate.is_base36));
    if (score <= max_score) continue;
    max_score = std::move(score);
    selected = candidate;
  }
  while (salt.size() < selected.salt_size) salt += compute_hmac(hash, user_key, salt);
  salt.resize(selected.salt_size);
  if (selected.is_base36) {
    for (char& byte : salt)
      byte = kBase36Digits[static_cast<unsigned char>(byte) % kBase36Digits.size()];
  }
  return {.salt = std::move(salt), .iteration_count = selected.iteration_count};
}

}  // namespace vrlog::kafka
