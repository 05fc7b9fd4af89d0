#include "cli/mirror/source_properties.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cli/files.h"
#include "cli/mirror/source_client.h"
#include "cli/password.h"

namespace vrlog::cli {
namespace {

constexpr const char* kVerificationProperty = "enable.ssl.certificate.verification";

std::string normalize_property_name(std::string name) {
  // librdkafka removes this prefix from each name that is not one of its global properties.
  constexpr std::string_view kTopicPrefix = "topic.";
  if (name.starts_with(kTopicPrefix) && !name.starts_with("topic.metadata.") &&
      name != "topic.blacklist")
    name.erase(0, kTopicPrefix.size());
  const Properties aliases{{"auto.commit.enable", "enable.auto.commit"},
                           {"fetch.message.max.bytes", "max.partition.fetch.bytes"},
                           {"max.in.flight.requests.per.connection", "max.in.flight"},
                           {"metadata.broker.list", kBootstrapProperty},
                           {"sasl.mechanisms", kMechanismProperty}};
  return aliases.contains(name) ? aliases.at(name) : name;
}

bool has_tls(const std::string& protocol) {
  return absl::AsciiStrToLower(protocol).ends_with("ssl");
}

bool has_sasl(const std::string& protocol) {
  return absl::AsciiStrToLower(protocol).starts_with("sasl");
}

bool is_password_mechanism(std::string_view mechanism) {
  return mechanism == kafka::kPlain || mechanism == kafka::kScramSha256 ||
         mechanism == kafka::kScramSha512;
}

bool is_false(const std::string& text) {
  bool value = true;
  return absl::SimpleAtob(text, &value) && !value;
}

// Returns the option of arguments that the property would disable, or null.
const char* find_disabled_option(const Arguments& arguments, const std::string& name,
                                 const std::string& value) {
  const bool disables_authority = (name == kProtocolProperty && !has_tls(value)) ||
                                  (name == kVerificationProperty && is_false(value)) ||
                                  name == "ssl.ca.pem";
  const bool disables_user = (name == kProtocolProperty && !has_sasl(value)) ||
                             (name == kMechanismProperty && !is_password_mechanism(value));
  if (disables_authority && arguments.has_value("--from-tls-ca-file")) return "--from-tls-ca-file";
  if (disables_user && arguments.has_value("--from-user")) return "--from-user";
  return name == "test.mock.num.brokers" ? "--from" : nullptr;
}

Result<> parse_property(const std::string& line, const Arguments& arguments,
                        Properties& properties) {
  if (line.empty() || line.starts_with('#')) return {};
  const std::size_t separator = line.find('=');
  if (separator == std::string::npos)
    return make_error(ErrorCode::kInvalidArgument, "expected KEY=VALUE");
  const std::string name =
      normalize_property_name(std::string(absl::StripAsciiWhitespace(line.substr(0, separator))));
  const std::string value(absl::StripAsciiWhitespace(line.substr(separator + 1)));
  TRY(validate_source_property(name, value));
  if (const char* const option = find_disabled_option(arguments, name, value))
    return make_error(ErrorCode::kInvalidArgument, "{}={:.40} contradicts {}", name, value, option);
  if (properties.emplace(name, value).second) return {};
  return make_error(ErrorCode::kInvalidArgument, "property {:?} is set twice", name);
}

Result<Properties> read_properties(const Arguments& arguments) {
  const std::string path = arguments.get_text("--from-config");
  const std::string text = TRY(read_text_file(path));
  Properties properties;
  for (std::size_t line_number = 1; const auto line : absl::StrSplit(text, '\n')) {
    const Result<> result =
        parse_property(std::string(absl::StripAsciiWhitespace(line)), arguments, properties);
    if (!result)
      return make_error(result.error().code, "{}:{}: {}", path, line_number,
                        result.error().message);
    ++line_number;
  }
  return properties;
}

Result<TlsSettings> convert_to_tls_settings(Properties properties) {
  const auto take_value = [&](const char* name) {
    const auto entry = properties.extract(name);
    return entry ? entry.mapped() : "";
  };
  TlsSettings settings{
      .ca_location = take_value("ssl.ca.location"),
      .ca_pem = take_value("ssl.ca.pem"),
      .certificate_file = take_value("ssl.certificate.location"),
      .certificate_pem = take_value("ssl.certificate.pem"),
      .key_file = take_value("ssl.key.location"),
      .key_pem = take_value("ssl.key.pem"),
      .key_password = take_value("ssl.key.password"),
      .should_verify_certificate = !is_false(take_value(kVerificationProperty)),
      .should_verify_host =
          absl::AsciiStrToLower(take_value("ssl.endpoint.identification.algorithm")) != "none"};
  if (settings.ca_location == "probe") settings.ca_location.clear();
  const auto other = properties.lower_bound("ssl.");
  if (other == properties.end() || !other->first.starts_with("ssl.")) return settings;
  return make_error(ErrorCode::kUnsupportedVersion, "only librdkafka supports {}", other->first);
}

}  // namespace

Result<Properties> parse_source_properties(const Arguments& arguments) {
  Properties properties;
  if (arguments.has_value("--from-config")) properties = TRY(read_properties(arguments));
  properties[kBootstrapProperty] = arguments.get_text("--from");
  properties.emplace("client.id", "vrlog-mirror");
  const bool uses_tls = arguments.has_value("--from-tls-ca-file");
  if (uses_tls) properties["ssl.ca.location"] = arguments.get_text("--from-tls-ca-file");
  if (arguments.has_value("--from-user") != arguments.has_value("--from-password-file")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--from-user and --from-password-file require each other");
  }
  if (arguments.has_value("--from-user")) {
    properties["sasl.username"] = arguments.get_text("--from-user");
    properties["sasl.password"] =
        TRY(read_password_file(arguments.get_text("--from-password-file")));
    properties.emplace(kMechanismProperty, kafka::kScramSha512);
    properties.emplace(kProtocolProperty, uses_tls ? "sasl_ssl" : "sasl_plaintext");
  }
  if (uses_tls) properties.emplace(kProtocolProperty, "ssl");
  return properties;
}

Result<KafkaCredentials> convert_to_credentials(Properties properties) {
  KafkaCredentials credentials{.client_id = properties["client.id"]};
  if (has_tls(properties[kProtocolProperty]))
    credentials.tls = TRY(convert_to_tls_settings(properties));
  if (!has_sasl(properties[kProtocolProperty])) return credentials;
  credentials.user = properties["sasl.username"];
  credentials.password = properties["sasl.password"];
  credentials.mechanism = properties.emplace(kMechanismProperty, "GSSAPI").first->second;
  if (is_password_mechanism(credentials.mechanism)) return credentials;
  return make_error(ErrorCode::kUnsupportedVersion, "only librdkafka supports {}={}",
                    kMechanismProperty, credentials.mechanism);
}

}  // namespace vrlog::cli
