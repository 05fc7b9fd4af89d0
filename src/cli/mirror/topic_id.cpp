#include "cli/mirror/topic_id.h"

#include <absl/strings/ascii.h>
#include <openssl/x509.h>

#include "cli/kafka/connection.h"
#include "kafka/protocol/metadata.h"

namespace vrlog::cli {
namespace {

Result<KafkaCredentials> make_credentials(Properties properties) {
  properties.emplace("ssl.ca.location", X509_get_default_cert_file());
  properties.emplace("sasl.mechanisms", properties["sasl.mechanism"]);
  const std::string security_protocol = absl::AsciiStrToLower(properties["security.protocol"]);
  KafkaCredentials credentials;
  if (security_protocol.ends_with("ssl")) credentials.ca_file = properties["ssl.ca.location"];
  if (!security_protocol.starts_with("sasl")) return credentials;
  credentials.user = properties["sasl.username"];
  credentials.password = properties["sasl.password"];
  credentials.mechanism = properties["sasl.mechanisms"];
  for (const char* mechanism : {kafka::kPlain, kafka::kScramSha256, kafka::kScramSha512}) {
    if (credentials.mechanism == mechanism) return credentials;
  }
  return make_error(ErrorCode::kUnsupportedVersion, "sasl.mechanism={:?} is not PLAIN or SCRAM",
                    credentials.mechanism);
}

}  // namespace

Result<std::string> request_topic_id(const io::Address& broker, const Properties& source_properties,
                                     const std::string& topic, Duration timeout) {
  const KafkaCredentials credentials = TRY(make_credentials(source_properties));
  KafkaConnection connection = TRY(KafkaConnection::open_connection(broker, credentials, timeout));
  protocol::MetadataRequest request;
  request.topics.emplace().push_back({.name = topic});
  const protocol::MetadataResponse response = TRY(connection.send_request(request));
  for (const protocol::MetadataTopic& entry : response.topics) {
    TRY(check_kafka_error(entry.error, "Metadata"));
    if (entry.topic_id != protocol::Uuid{})
      return fmt::format("{:016x}{:016x}", entry.topic_id.high, entry.topic_id.low);
  }
  return make_error(ErrorCode::kUnsupportedVersion, "{} reports no topic ID", broker);
}

}  // namespace vrlog::cli
