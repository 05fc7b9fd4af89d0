#include "node/process/channel.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>

namespace vrlog::node {
namespace {

// Returns a channel whose other side, remote, has declared a build that reads up to max_version.
Channel connect_build(std::uint16_t max_version, std::optional<Channel>& remote) {
  std::array<int, 2> sockets{};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), 0);
  remote.emplace(io::Descriptor(sockets[1]));
  EXPECT_TRUE(remote->send_message(ChannelHello{.versions = {.max = FormatVersion{max_version}}}));
  return Channel(io::Descriptor(sockets[0]));
}

TEST(Channel, RefusesATakeoverButNoCommandOfABuildBelowTheSupportWindow) {
  std::optional<Channel> remote;
  const Result<ChannelHello> refused = connect_build(6, remote).negotiate_takeover();
  ASSERT_FALSE(refused);
  EXPECT_TRUE(is_refusal(refused.error()));
  EXPECT_THAT(refused.error().message, testing::HasSubstr("roll every node to 1.5.0 first"));
  EXPECT_TRUE(connect_build(7, remote).negotiate_takeover());
  EXPECT_TRUE(connect_build(6, remote).negotiate_version());
}

}  // namespace
}  // namespace vrlog::node
