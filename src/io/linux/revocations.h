#pragma once

#include <openssl/types.h>

#include <string>
#include <vector>

#include "base/result.h"

// A CA file can list revoked certificates, as PEM blocks that other TLS software ignores. Each one
// revokes its key, because a renewal keeps the key (journal/bugs/bug-306-access-not-withdrawn.md).
namespace vrlog::io {

inline constexpr const char* kRevocationPemLabel = "VRLOG REVOCATION";

struct Revocation {
  // The result of encode_public_key.
  std::string public_key;
  std::string common_name;

  bool operator==(const Revocation&) const = default;
};

std::string encode_public_key(const X509& certificate);

// Returns kInvalidArgument if the file at ca_file cannot be read, or has a damaged block.
Result<std::vector<Revocation>> read_revocations(const std::string& ca_file);

// Makes every verification with store fail for a chain that has one of the keys.
void enforce_revocations(X509_STORE& store, std::vector<Revocation> revocations);

}  // namespace vrlog::io
