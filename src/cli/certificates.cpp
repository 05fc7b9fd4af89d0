#include "cli/certificates.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "io/linux/revocations.h"
#include "net/identity.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(BIGNUM* object) const { BN_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(GENERAL_NAMES* object) const { GENERAL_NAMES_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
};

template <typename Object>
using Owned = std::unique_ptr<Object, OpenSslDeleter>;

// A certificate is valid from this long ago, to allow for clock skew.
constexpr std::chrono::seconds kBackdating = 1h;

struct Subject {
  std::string file_stem;
  std::string common_name;
  // Values in the syntax of x509v3_config(5), by NID.
  std::map<int, std::string> extensions;
  Duration validity;
};

tl::unexpected<Error> make_openssl_error(std::string_view action, const std::string& object_name) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  return make_error(ErrorCode::kIo, "cannot {} {}: {}", action, object_name,
                    reason != nullptr ? reason : "unknown OpenSSL error");
}

template <typename Object>
Result<Owned<Object>> read_pem_file(const Path& path,
                                    Object* (*read_pem)(BIO*, Object**, pem_password_cb*, void*)) {
  const std::string text = TRY(read_file(path));
  const Owned<BIO> input(BIO_new_mem_buf(text.data(), text.size()));
  Owned<Object> object(read_pem(input.get(), nullptr, nullptr, nullptr));
  if (!object) return make_openssl_error("parse", path);
  return object;
}

Result<> write_pem_file(const Path& path, mode_t mode, auto write_pem) {
  const Owned<BIO> output(BIO_new(BIO_s_mem()));
  if (write_pem(output.get()) != 1) return make_openssl_error("encode", path);
  std::string text(BIO_ctrl_pending(output.get()), '\0');
  BIO_read(output.get(), text.data(), text.size());
  return replace_file(path, text, mode);
}

Result<Owned<EVP_PKEY>> load_or_create_key(const Path& path) {
  if (exists(path)) return read_pem_file(path, PEM_read_bio_PrivateKey);
  Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  if (!key) return make_openssl_error("generate", path);
  TRY(write_pem_file(path, kPrivateMode, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return key;
}

bool fill_certificate(X509* certificate, const Subject& subject, EVP_PKEY* key, X509* issuer) {
  const Owned<BIGNUM> serial_number(BN_new());
  const auto* common_name = reinterpret_cast<const unsigned char*>(subject.common_name.c_str());
  if (!BN_rand(serial_number.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) ||
      !BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) ||
      !X509_set_version(certificate, X509_VERSION_3) || !X509_set_pubkey(certificate, key) ||
      !X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdating.count()) ||
      !X509_gmtime_adj(X509_getm_notAfter(certificate), subject.validity / 1s) ||
      !X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                  common_name, -1, -1, 0) ||
      !X509_set_issuer_name(certificate, X509_get_subject_name(issuer))) {
    return false;
  }
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](const std::pair<int, std::string>& definition) {
    const Owned<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, definition.first, definition.second.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  };
  return add_extension({NID_subject_key_identifier, "hash"}) &&
         add_extension({NID_authority_key_identifier, "keyid:always"}) &&
         std::ranges::all_of(subject.extensions, add_extension);
}

// A null issuer makes the certificate self-signed.
Result<Path> write_certificate(const Path& directory, const Subject& subject, X509* issuer) {
  Path path = directory / (subject.file_stem + ".crt");
  const auto key = TRY(load_or_create_key(directory / (subject.file_stem + ".key")));
  const auto issuer_key = TRY(read_pem_file(directory / "ca.key", PEM_read_bio_PrivateKey));
  const Owned<X509> certificate(X509_new());
  if (issuer == nullptr) issuer = certificate.get();
  if (!fill_certificate(certificate.get(), subject, key.get(), issuer) ||
      !X509_check_private_key(issuer, issuer_key.get()) ||
      !X509_sign(certificate.get(), issuer_key.get(), EVP_sha256())) {
    return make_openssl_error("sign", path);
  }
  TRY(write_pem_file(path, kPublicMode,
                     [&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); }));
  return path;
}

Result<> check_authority_exists(const Path& directory) {
  if (exists(directory / "ca.crt")) return {};
  return make_error(ErrorCode::kNotFound, "{0} has no ca.crt; run `vrlog cert ca --dir {0}`",
                    directory.string());
}

Result<bool> is_revoked(const Path& directory, const X509& certificate) {
  return std::ranges::count(TRY(io::read_revocations(directory / "ca.crt")),
                            io::encode_public_key(certificate), &io::Revocation::public_key) > 0;
}

Result<> remove_revoked_key(const Path& directory, const Path& key_path) {
  if (!exists(key_path)) return {};
  const auto key = TRY(read_pem_file(key_path, PEM_read_bio_PrivateKey));
  const Owned<X509> certificate(X509_new());
  if (!X509_set_pubkey(certificate.get(), key.get())) return make_openssl_error("parse", key_path);
  if (TRY(is_revoked(directory, *certificate))) std::filesystem::remove(key_path);
  return {};
}

Result<Path> issue_certificate(const Path& directory, Subject subject) {
  TRY(check_authority_exists(directory));
  const auto issuer = TRY(read_pem_file(directory / "ca.crt", PEM_read_bio_X509));
  if (X509_cmp_current_time(X509_get0_notAfter(issuer.get())) <= 0) {
    return make_error(ErrorCode::kFailedPrecondition, "{}/ca.crt has expired; create a new CA",
                      directory.string());
  }
  TRY(remove_revoked_key(directory, directory / (subject.file_stem + ".key")));
  subject.extensions[NID_basic_constraints] = "critical,CA:FALSE";
  subject.extensions[NID_key_usage] = "critical,digitalSignature";
  return write_certificate(directory, subject, issuer.get());
}

Result<> validate_name(const std::string& name) {
  if (node::is_host_name(name)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{:?} must consist of letters, digits, '.', '-' and '_'", name);
}

}  // namespace

Result<Path> create_authority(const Path& directory, Duration validity) {
  if (exists(directory / "ca.crt")) {
    return make_error(ErrorCode::kAlreadyExists, "{} already has a CA; use a new directory",
                      directory.string());
  }
  create_directories(directory);
  // Keys are reused, so those of an earlier CA would keep their access.
  for (const Path& path : std::filesystem::directory_iterator(directory)) {
    const std::string stem = path.stem();
    const std::string role = stem.substr(0, stem.find('-'));
    if (path.extension() == ".key" &&
        (stem == "ca" || role == "node" || role == "admin" || role == "monitor")) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} is a key of an earlier CA; use a new directory", path.string());
    }
  }
  const Subject subject{.file_stem = "ca",
                        .common_name = "vrlog cluster CA",
                        .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                       {NID_key_usage, "critical,keyCertSign"}},
                        .validity = validity};
  return write_certificate(directory, subject, nullptr);
}

Result<std::vector<std::string>> list_certificate_hosts(const Path& path) {
  const auto certificate = TRY(read_pem_file(path, PEM_read_bio_X509));
  const Owned<GENERAL_NAMES> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate.get(), NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME& name = *sk_GENERAL_NAME_value(names.get(), index);
    if (name.type == GEN_DNS) {
      hosts.emplace_back(name.d.dNSName->data, name.d.dNSName->data + name.d.dNSName->length);
    } else if (name.type == GEN_IPADD && (name.d.ip->length == 4 || name.d.ip->length == 16)) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      hosts.emplace_back(inet_ntop(name.d.ip->length == 4 ? AF_INET : AF_INET6, name.d.ip->data,
                                   text.data(), text.size()));
    }
  }
  return hosts;
}

Result<Path> issue_node_certificate(const Path& directory, NodeId node,
                                    std::vector<std::string> hosts, Duration validity,
                                    bool should_replace_hosts) {
  const std::string name = net::make_certificate_name(node);
  const auto previous_hosts = list_certificate_hosts(directory / (name + ".crt"));
  if (previous_hosts && !should_replace_hosts)
    hosts.insert(hosts.end(), previous_hosts->begin(), previous_hosts->end());
  hosts.insert(hosts.end(), {"localhost", "127.0.0.1", "::1"});
  for (std::string& host : hosts) {
    const bool is_ip_address = node::is_ip_address(host);
    if (!is_ip_address) TRY(validate_name(host));
    host.insert(0, is_ip_address ? "IP:" : "DNS:");
  }
  const std::set distinct_hosts(hosts.begin(), hosts.end());
  return issue_certificate(
      directory,
      {.file_stem = name,
       .common_name = name,
       .extensions = {{NID_ext_key_usage, "serverAuth,clientAuth"},
                      {NID_subject_alt_name, fmt::to_string(fmt::join(distinct_hosts, ","))}},
       .validity = validity});
}

Result<Path> issue_client_certificate(const Path& directory, const std::string& role,
                                      const std::string& name, Duration validity) {
  if (!name.empty()) TRY(validate_name(name));
  return issue_certificate(directory, {.file_stem = name.empty() ? role : role + "-" + name,
                                       .common_name = role + ":" + name,
                                       .extensions = {{NID_ext_key_usage, "clientAuth"}},
                                       .validity = validity});
}

Result<Path> revoke_certificate(const Path& directory, const Path& path) {
  TRY(check_authority_exists(directory));
  Path authority_path = directory / "ca.crt";
  const auto certificate = TRY(read_pem_file(path, PEM_read_bio_X509));
  if (X509_check_ca(certificate.get()) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is the certificate of a CA; to withdraw it, remove it from tls_ca_file",
                      path.string());
  }
  if (TRY(is_revoked(directory, *certificate))) return authority_path;
  const std::string text = TRY(read_file(authority_path)) + '\n';
  const auto encode_certificate = [](const void* object, unsigned char** bytes) {
    return i2d_X509(static_cast<const X509*>(object), bytes);
  };
  TRY(write_pem_file(authority_path, kPublicMode, [&](BIO* output) {
    BIO_write(output, text.data(), text.size());
    return PEM_ASN1_write_bio(encode_certificate, io::kRevocationPemLabel, output,
                              certificate.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return authority_path;
}

}  // namespace vrlog::cli
