#pragma once

#include <map>
#include <set>

#include "io/event_loop.h"
#include "kafka/backend.h"
#include "kafka/security/scram.h"

namespace vrlog::kafka {

// Makes the verifiers of unknown users. They match no password, and their salts and iteration
// counts look like those of a stored credential.
class DecoyVerifiers {
 public:
  DecoyVerifiers(io::EventLoop& loop, const Backend& backend) : loop_(loop), backend_(backend) {}

  // Every node returns the same one, until a credential has a new kind of parameters.
  ScramVerifier make_verifier(ScramHash hash, const std::string& user_name);

 private:
  struct Parameters {
    std::size_t salt_size = kSaltSize;
    std::uint32_t iteration_count = kIterationCount;
    // Kafka's Java client writes a salt as a number in base 36.
    bool is_base36 = false;

    auto operator<=>(const Parameters&) const = default;
  };

  void refresh_parameters();

  io::EventLoop& loop_;
  const Backend& backend_;
  std::map<ScramHash, std::set<Parameters>> parameters_;
  std::optional<std::uint64_t> generation_;
  MonotonicTime next_refresh_time_ = MonotonicTime::min();
};

}  // namespace vrlog::kafka
