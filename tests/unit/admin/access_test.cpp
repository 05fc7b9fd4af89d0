#include "node/admin/access.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "node/admin/api.h"

namespace vrlog::node {
namespace {

HttpRequest make_request(std::string_view operation, const std::string& certificate_name = "") {
  HttpRequest request = encode_admin_request(operation, nlohmann::json::object());
  request.host = "127.0.0.1:9094";
  request.certificate_name = certificate_name;
  return request;
}

TEST(AdminAccess, RefusesEveryPostThatABrowserCanSend) {
  HttpRequest request = make_request("topic.delete");
  EXPECT_TRUE(check_admin_access({}, request));
  request.has_origin = true;
  EXPECT_FALSE(check_admin_access({}, request));
  request.has_origin = false;
  for (const char* type : {"", "text/plain; application/json", "multipart/form-data"}) {
    request.content_type = type;
    EXPECT_FALSE(check_admin_access({}, request)) << type;
  }
}

TEST(AdminAccess, RefusesForeignHostName) {
  NodeConfig config;
  config.options.admin_advertised_address = {"log1.example", 9094};
  for (const char* host : {"localhost:9094", "[::1]:9094", "127.0.0.1", "LOG1.example:9094"}) {
    EXPECT_TRUE(check_admin_access(config, {.method = "GET", .path = "/", .host = host})) << host;
  }
  for (const char* host : {"", "other.example:9094", "127.0.0.1.example"}) {
    EXPECT_FALSE(check_admin_access(config, {.method = "GET", .path = "/", .host = host})) << host;
  }
}

TEST(AdminAccess, CertificateSelectsRole) {
  NodeConfig config;
  config.tls_certificate_file = "node.crt";
  EXPECT_TRUE(check_admin_access(config, make_request("topic.delete", "admin:ann")));
  EXPECT_TRUE(check_admin_access(config, make_request("cluster.status", "monitor:")));
  EXPECT_FALSE(check_admin_access(config, make_request("topic.delete", "monitor:")));
  EXPECT_FALSE(check_admin_access(config, make_request("cluster.status", "node-1")));
  EXPECT_FALSE(check_admin_access(config, make_request("cluster.status")));
  EXPECT_FALSE(check_admin_access(config, {"GET", "/metrics"}));
  EXPECT_TRUE(check_admin_access(config, {"GET", "/health/ready"}));
}

TEST(AdminApi, PreservesEveryErrorCode) {
  for (std::uint8_t index = 0; index <= static_cast<std::uint8_t>(ErrorCode::kRefused); ++index) {
    const auto result = decode_admin_result(encode_admin_result(make_error(ErrorCode{index}, "a")));
    EXPECT_EQ(result.error().code, ErrorCode{index});
    EXPECT_EQ(result.error().message, "a");
  }
}

TEST(AdminApi, AcceptsOnlyShallowObjects) {
  EXPECT_EQ(decode_admin_arguments(R"({"a": [1]})").value().at("a").at(0), 1);
  EXPECT_TRUE(decode_admin_arguments("").value().is_object());
  EXPECT_FALSE(decode_admin_arguments("[]"));
  EXPECT_FALSE(decode_admin_arguments("{"));
  EXPECT_FALSE(decode_admin_arguments(
      fmt::format(R"({{"a": {}{}}})", std::string(400'000, '['), std::string(400'000, ']'))));
}

}  // namespace
}  // namespace vrlog::node
