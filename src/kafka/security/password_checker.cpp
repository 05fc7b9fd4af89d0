#include "kafka/security/password_checker.h"

#include "kafka/security/scram.h"

namespace vrlog::kafka {

void PasswordChecker::check_password(const std::string& user_name, std::string password,
                                     ScramVerifier verifier, std::weak_ptr<void> requester,
                                     Function<void(bool)> on_done) {
  if (!queue_) {
    queue_ = loop_.create_disk_queue(io::DiskPriority::kRead);
    digest_key_ = generate_nonce(loop_);
  }
  queue_->submit_job(
      [user_name, password = std::move(password), verifier = std::move(verifier),
       requester = std::move(requester), key = digest_key_,
       digests = accepted_digests_](io::Disk& /*disk*/) {
        if (requester.expired()) return false;
        // The digest covers the verifier, so a changed password invalidates it.
        const std::string digest =
            compute_hmac(ScramHash::kSha256, key + verifier.stored_key, password);
        const auto accepted = digests->find(user_name);
        if (accepted != digests->end() && are_secrets_equal(accepted->second, digest)) return true;
        const ScramKeys derived =
            derive_keys(ScramHash::kSha256, password, verifier.salt, verifier.iteration_count);
        if (!are_secrets_equal(derived.stored_key, verifier.stored_key)) return false;
        (*digests)[user_name] = digest;
        return true;
      },
      std::move(on_done));
}

std::string generate_nonce(io::EventLoop& loop) {
  const std::uint64_t high = loop.generate_random();
  return fmt::format("{:016x}{:016x}", high, loop.generate_random());
}

}  // namespace vrlog::kafka
