#pragma once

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

  // Those of one user for SHA-256 and SHA-512, which a client can ask for under the same name.
  using ParameterPair = std::pair<Parameters, Parameters>;

  // An absent credential has the parameters of the other. Returns nothing if both are absent.
  std::optional<ParameterPair> find_parameters(const std::string& user_name) const;
  void refresh_parameters();
  ParameterPair select_parameters(const std::string& user_key) const;

  io::EventLoop& loop_;
  const Backend& backend_;
  std::set<ParameterPair> parameters_;
  std::optional<std::uint64_t> generation_;
  MonotonicTime next_refresh_time_ = MonotonicTime::min();
};

}  // namespace vrlog::kafka
