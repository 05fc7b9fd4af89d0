#pragma once

#include <map>

#include "io/event_loop.h"
#include "kafka/security/account.h"

namespace vrlog::kafka {

// Checks SASL PLAIN passwords against SCRAM-SHA-256 verifiers. PBKDF2 runs off the event loop. A
// keyed hash of each user's correct password is kept, so a fleet that reconnects at once costs one
// PBKDF2 for each user.
class PasswordChecker {
 public:
  explicit PasswordChecker(io::EventLoop& loop) : loop_(loop) {}

  // The check is skipped, and fails, if requester has expired when its turn comes.
  void check_password(const std::string& user_name, std::string password, ScramVerifier verifier,
                      std::weak_ptr<void> requester, Function<void(bool is_correct)> on_done);

 private:
  using DigestsByUser = std::map<std::string, std::string>;

  io::EventLoop& loop_;
  std::unique_ptr<io::DiskQueue> queue_;
  std::string digest_key_;
  // Only the jobs of queue_ use it, one at a time.
  std::shared_ptr<DigestsByUser> accepted_digests_ = std::make_shared<DigestsByUser>();
};

// Returns 128 random bits in hexadecimal.
std::string generate_nonce(io::EventLoop& loop);

}  // namespace vrlog::kafka
