#include "node/config/config.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "../temporary_directory.h"
#include "node/config/settings.h"

namespace vrlog::node {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using Flags = std::map<std::string, std::string>;

const std::string kMinimalFile = "node_id = 7\ndata_directory = \"data\"\n";
const std::string kTlsLines =
    "tls_ca_file = 'ca.crt'\ntls_certificate_file = 'n.crt'\ntls_key_file = 'n.key'\n";

Flags format_config(NodeConfig config) {
  Flags values;
  for (const Setting& setting : bind_settings(config)) {
    values[setting.name] = setting.field.format_value();
  }
  return values;
}

class ConfigTest : public testing::Test {
 protected:
  Result<NodeConfig> load_text(const std::string& text, const Flags& flags = {}) {
    std::ofstream(directory_.get_path("node.toml")) << text;
    return load_config({directory_.get_path("node.toml"), flags});
  }

  std::string get_refusal(const std::string& text, const Flags& flags = {}) {
    const auto config = load_text(text, flags);
    return config || config.error().code != ErrorCode::kRefused ? "" : config.error().message;
  }

  TemporaryDirectory directory_{testing::TempDir()};
};

TEST_F(ConfigTest, PrintsTheValuesThatTakeEffect) {
  const Flags values = format_config(
      load_text(kMinimalFile + "log_level = 'WARNING'\nheartbeat_interval = '120ms'\n").value());
  EXPECT_EQ(values.at("log_level"), "warning");
  EXPECT_EQ(values.at("heartbeat_interval"), "100ms");
}

TEST_F(ConfigTest, DefaultsToLoopbackAndResolvesPathsFromTheFile) {
  const NodeConfig config = load_text(kMinimalFile).value();
  EXPECT_EQ(config.options.data_directory, directory_.get_path("data"));
  EXPECT_EQ(config.options.rack, "node-7");
  EXPECT_EQ(config.options.kafka_advertised_address, (io::Address{"127.0.0.1", 9092}));
  EXPECT_EQ(config.options.peer_advertised_address, (io::Address{"127.0.0.1", 9093}));
  EXPECT_EQ(config.admin_listen_address, (io::Address{"127.0.0.1", 9094}));
}

TEST_F(ConfigTest, IgnoresByteOrderMarkCrlfCommentsAndSpelling) {
  const auto expected = load_text(kMinimalFile + "transfer_rate = 1073741824\nseeds = 'a:1,b:2'");
  const auto actual = load_text(
      "\xEF\xBB\xBF# comment\r\n\r\n  node_id = \"7\" # comment\r\ndata_directory='./data'\r\n"
      "transfer_rate = \"1 GiB\"\r\nseeds = [\r\n \"a:1\",\r\n \"b:2\",\r\n]\r\n");
  EXPECT_EQ(format_config(actual.value()), format_config(expected.value()));
}

TEST_F(ConfigTest, FlagOverridesFileAndFileOverridesProfile) {
  const NodeConfig config =
      load_text(kMinimalFile + "shard_count = 3\n", {{"node_id", "9"}, {"profile", "small"}})
          .value();
  EXPECT_EQ(config.options.node_id, NodeId(9));
  EXPECT_EQ(config.shard_count, 3);
  EXPECT_LT(config.options.entry_cache_size, NodeOptions().entry_cache_size);
}

TEST_F(ConfigTest, ErrorNamesFileLineAndCause) {
  const Flags causes_by_line{{"seds = []", "the closest name is seeds"},
                             {"checkpoint_interval = 30", "with a unit"},
                             {"checkpoint_interval = 30s", "need quotes"},
                             {"heartbeat_interval = '1h'", "from 10ms to 10s"},
                             {"seeds = ['host']", "host:port"},
                             {"rack = ['a', 'b']", "found an array"},
                             {R"(rack = "a\nb")", "control character"},
                             {"rack = ''", "is empty"},
                             {"rack = ' '", "is empty"},
                             {"rack = '${ZONE}'", "not expanded"},
                             {"rack = 'rack-$ZONE'", "not expanded"},
                             {"rack = '$zone'", "not expanded"},
                             {"rack = '$(ZONE)'", "not expanded"},
                             {"rack = '{{ zone }}'", "not expanded"},
                             {"pid_file = '~/pid'", "not expanded"},
                             {"pid_file = '$HOME/pid'", "not expanded"},
                             {"data_directories = ['a', '~/b']", "not expanded"},
                             {"transfer_rate = '100Mb'", "bits or bytes"},
                             {"rereplication_delay = '1M'", "minutes or months"},
                             {"insecure = 'yes'", "true|false"},
                             {"node_id = 8", "redefine"},
                             {"[storage]", "top level"},
                             {"peer_listen_address = '127.0.0.1:9092'", "equals kafka_listen"}};
  for (const auto& [line, cause] : causes_by_line) {
    EXPECT_THAT(get_refusal(kMinimalFile + line + "\n"),
                AllOf(HasSubstr(directory_.get_path("node.toml") + ":3: "), HasSubstr(cause)));
  }
  EXPECT_THAT(get_refusal(kMinimalFile, {{"node_id", "0"}}), HasSubstr("--node-id"));
  EXPECT_THAT(get_refusal("node_id = 1"), HasSubstr("data_directory is required"));
  EXPECT_THAT(get_refusal(std::string(2 << 20, '#')), HasSubstr("exceeds the limit"));
}

// Bug 5941.
TEST_F(ConfigTest, RefusesRackWithPlaceholder) {
  for (const char* rack : {"%ZONE%", "rack-%zone%", "%H", "%{zone}", "%(zone)s", "rack-$zone", "$1",
                           "{zone}", "<%= zone %>", "<zone>", "@ZONE@", "`hostname`"}) {
    EXPECT_THAT(get_refusal(kMinimalFile, {{"rack", rack}}), HasSubstr("not expanded")) << rack;
  }
  EXPECT_THAT(get_refusal(kMinimalFile + "pid_file = '%TEMP%/pid'"), HasSubstr("not expanded"));
  EXPECT_TRUE(load_text(kMinimalFile + "pid_file = 'caf%C3%A9/100%'"));
}

// Bug 5941.
TEST_F(ConfigTest, RefusesRackWithInvisibleCharacter) {
  for (const char* rack : {"\u00a0", "a\u00a0", "rack\u00a0a", "\ufeffa", "a\u200b", "a\u202fb",
                           "a\u3000", "a\u00ad", "a\u2028", "a\x7f", "a\xa0"}) {
    EXPECT_THAT(get_refusal(kMinimalFile, {{"rack", rack}}), HasSubstr("invisible")) << rack;
  }
  EXPECT_THAT(get_refusal(kMinimalFile + "rack = 'a\u00a0'"),
              HasSubstr(R"(node.toml:3: rack "a\xa0")"));
}

TEST_F(ConfigTest, AcceptsRackWithVisibleCharacters) {
  for (const std::string rack : {"us-east-1a", "/dc1/row 2/rack_3.b", "r1@dc:2", "Z\u00fcrich",
                                 "\u6771\u4eac", R"(dc\"a")"}) {
    EXPECT_EQ(load_text(fmt::format("{}rack = '{}'", kMinimalFile, rack)).value().options.rack,
              rack);
  }
}

TEST_F(ConfigTest, StripsSpacesFromRackAndKeepsLiteralPathCharacters) {
  const NodeConfig config =
      load_text(kMinimalFile + "rack = ' rack a '\npid_file = './~/a$b'\n").value();
  EXPECT_EQ(config.options.rack, "rack a");
  EXPECT_EQ(config.pid_file, directory_.get_path("~/a$b"));
  EXPECT_THAT(get_refusal(kMinimalFile, {{"rack", ""}}), HasSubstr("--rack: rack is empty"));
}

TEST_F(ConfigTest, DuplicateKeyGetsNoHintAboutQuotes) {
  for (const char* lines :
       {"node_id = 8\r\n", "rack = 'a'\nrack = 'b'", "seeds = []\nseeds = [\n]"}) {
    EXPECT_THAT(get_refusal(kMinimalFile + lines),
                AllOf(HasSubstr("redefine"), testing::Not(HasSubstr("quotes"))));
  }
}

TEST_F(ConfigTest, DataDirectoriesAreResolvedAndDistinct) {
  const std::string prefix = "node_id = 1\ndata_directories = ";
  EXPECT_THAT(load_text(prefix + "['a/', '/mnt/b']").value().options.list_data_directories(),
              testing::ElementsAre(directory_.get_path("a"), "/mnt/b"));
  EXPECT_THAT(get_refusal(prefix + "['a', './a/']"), HasSubstr("twice"));
  EXPECT_THAT(get_refusal(prefix + "['a,b', 'c']"), HasSubstr("comma"));
  EXPECT_THAT(get_refusal(kMinimalFile + "data_directories = ['a']"),
              HasSubstr("node.toml:3: data_directories replaces data_directory"));
}

TEST_F(ConfigTest, ListenerOutsideLoopbackNeedsTlsOrInsecure) {
  for (const char* listener : {"kafka", "peer", "admin"}) {
    const auto text = fmt::format("{}{}_listen_address = '192.0.2.1:1'\n", kMinimalFile, listener);
    EXPECT_THAT(get_refusal(text), AllOf(HasSubstr("node.toml:3"), HasSubstr("--insecure")));
    EXPECT_TRUE(load_text(text, {{"insecure", "true"}}));
    EXPECT_TRUE(load_text(text + kTlsLines).value().has_kafka_sasl());
  }
}

TEST_F(ConfigTest, KafkaListenerOutsideLoopbackNeedsBothTlsAndSasl) {
  const std::string text = kMinimalFile + kTlsLines + "kafka_listen_address = '192.0.2.1:1'";
  for (const char* protocol : {"PLAINTEXT", "SSL", "SASL_PLAINTEXT"}) {
    EXPECT_THAT(get_refusal(text, {{"kafka_security_protocol", protocol}}), HasSubstr("SASL_SSL"));
  }
}

TEST_F(ConfigTest, RefusesIncompleteTlsAndPublicKeyFile) {
  EXPECT_THAT(get_refusal(kMinimalFile + "tls_ca_file = 'ca.crt'"),
              HasSubstr("tls_certificate_file is required"));
  std::ofstream(directory_.get_path("n.key")) << "key";
  permissions(directory_.get_path("n.key"), std::filesystem::perms::all);
  EXPECT_THAT(get_refusal(kMinimalFile + kTlsLines), HasSubstr("chmod"));
}

TEST_F(ConfigTest, WildcardListenerNeedsAdvertisedAddress) {
  EXPECT_THAT(get_refusal(kMinimalFile + "insecure = true\npeer_listen_address = '0.0.0.0:1'"),
              HasSubstr("peer_advertised_address must name this machine"));
}

TEST(Settings, EveryDefaultIsValid) {
  for (const Profile profile : {Profile::kDefault, Profile::kSmall}) {
    NodeConfig config = make_default_config(profile);
    for (const Setting& setting : bind_settings(config)) {
      const std::string text = setting.field.format_value();
      EXPECT_TRUE(text.empty() || setting.field.parse_value(text)) << setting.name;
      EXPECT_EQ(setting.field.format_value(), text);
    }
  }
}

}  // namespace
}  // namespace vrlog::node
