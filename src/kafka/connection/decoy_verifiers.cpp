#include "kafka/connection/decoy_verifiers.h"

namespace vrlog::kafka {
namespace {

constexpr std::string_view kBase36Digits = "0123456789abcdefghijklmnopqrstuvwxyz";
// The Java client's salt is a number of 130 bits, so one of this many digits starts with 1.
constexpr std::size_t kMaxJavaSaltSize = 26;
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
  for (const std::string& user_name : user_names) {
    if (const auto pair = find_parameters(user_name)) parameters_.insert(*pair);
  }
}

std::optional<DecoyVerifiers::ParameterPair> DecoyVerifiers::find_parameters(
    const std::string& user_name) const {
  const Account account = backend_.find_account(user_name).value_or(Account{});
  if (account.sha256.iteration_count == 0 && account.sha512.iteration_count == 0)
    return std::nullopt;
  const auto get_parameters = [](const ScramVerifier& own, const ScramVerifier& other) {
    const ScramVerifier& verifier = own.iteration_count != 0 ? own : other;
    return Parameters{
        .salt_size = verifier.salt.size(),
        .iteration_count = verifier.iteration_count,
        .is_base36 = verifier.salt.find_first_not_of(kBase36Digits) == std::string::npos};
  };
  return ParameterPair{get_parameters(account.sha256, account.sha512),
                       get_parameters(account.sha512, account.sha256)};
}

// Rendezvous hashing, so that other parameters change the verifiers of few names.
DecoyVerifiers::ParameterPair DecoyVerifiers::select_parameters(const std::string& user_key) const {
  const auto format_parameters = [](const Parameters& value) {
    return fmt::format("{}/{}/{};", value.salt_size, value.iteration_count, value.is_base36);
  };
  ParameterPair selected;
  std::string max_score;
  for (const ParameterPair& candidate : parameters_) {
    std::string score =
        compute_hmac(ScramHash::kSha256, user_key,
                     format_parameters(candidate.first) + format_parameters(candidate.second));
    if (score <= max_score) continue;
    max_score = std::move(score);
    selected = candidate;
  }
  return selected;
}

ScramVerifier DecoyVerifiers::make_verifier(ScramHash hash, const std::string& user_name) {
  refresh_parameters();
  const std::string key = backend_.get_decoy_key();
  std::string salt = compute_hmac(hash, key, user_name);
  // A client sees the hashes of key, but none of this one.
  const std::string user_key = compute_hmac(ScramHash::kSha256, key + "/parameters", user_name);
  const ParameterPair pair = find_parameters(user_name).value_or(select_parameters(user_key));
  const Parameters& selected = hash == ScramHash::kSha256 ? pair.first : pair.second;
  while (salt.size() < selected.salt_size) salt += compute_hmac(hash, user_key, salt);
  salt.resize(selected.salt_size);
  if (selected.is_base36 && !salt.empty()) {
    for (char& byte : salt)
      byte = kBase36Digits[static_cast<unsigned char>(byte) % kBase36Digits.size()];
    if (salt.front() == '0' || salt.size() == kMaxJavaSaltSize) salt.front() = '1';
  }
  return {.salt = std::move(salt), .iteration_count = selected.iteration_count};
}

}  // namespace vrlog::kafka
