#include "node/process/channel.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "format/support.h"

namespace vrlog::node {
namespace {

constexpr timeval kTransferTimeout{.tv_sec = 30};
constexpr std::size_t kMaxDescriptorCount = 16;
constexpr std::size_t kMaxFrameSize = std::size_t{1} << 30U;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

tl::unexpected<Error> make_transfer_error(std::string_view operation) {
  return io::make_system_error(operation, "the other process", errno == EAGAIN ? ETIMEDOUT : errno);
}

}  // namespace

int wait_until_readable(std::initializer_list<int> descriptors, Duration timeout) {
  std::vector<pollfd> entries;
  for (const int descriptor : descriptors) entries.push_back({.fd = descriptor, .events = POLLIN});
  const auto timeout_ms = static_cast<int>(std::clamp<std::int64_t>(timeout / 1ms, 0, INT32_MAX));
  TEMP_FAILURE_RETRY(::poll(entries.data(), entries.size(), timeout_ms));
  const auto ready = std::ranges::find_if(entries, &pollfd::revents);
  return ready == entries.end() ? -1 : ready->fd;
}

Channel::Channel(io::Descriptor socket) : socket_(std::move(socket)) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket_.get(), SOL_SOCKET, option, &kTransferTimeout, sizeof(kTransferTimeout));
  }
}

Result<ChannelHello> Channel::negotiate_version() {
  const ChannelHello local{.build = get_build_info()};
  // A side that has already closed may have sent its reason, so a failure to send is not reported.
  static_cast<void>(send_message(local));
  ChannelHello remote = TRY(receive_message<ChannelHello>());
  if (!local.versions.overlaps(remote.versions)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "vrlog {} has format range={}, which is disjoint from range={} of vrlog {}; "
                      "use a release between them first",
                      remote.build.version, remote.versions, local.versions, local.build.version);
  }
  version_ = std::min(local.versions.max, remote.versions.max);
  return remote;
}

Result<ChannelHello> Channel::negotiate_takeover() {
  ChannelHello remote = TRY(negotiate_version());
  const Result<> result = format::check_support_window(format::kSupportedVersions, remote.versions);
  if (result) return remote;
  return make_error(result.error().code, "a takeover with vrlog {} is refused: {}",
                    remote.build.version, result.error().message);
}

void Channel::send_failure(const Error& error) {
  static_cast<void>(send_message(ChannelFailure{is_refusal(error), error.message}));
}

Result<std::vector<io::Descriptor>> Channel::take_descriptors(std::size_t expected_count) {
  if (descriptors_.size() == expected_count) return std::exchange(descriptors_, {});
  return make_error(ErrorCode::kIo, "received descriptor_count={}, expected {}",
                    descriptors_.size(), expected_count);
}

Result<> Channel::send_frame(Bytes frame, std::span<const int> descriptors) {
  CHECK(descriptors.size() <= kMaxDescriptorCount, "descriptor_count={}", descriptors.size());
  for (; !frame.empty(); descriptors = {}) {
    iovec vector{const_cast<std::uint8_t*>(frame.data()), frame.size()};
    msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
    ControlBuffer control;
    if (!descriptors.empty()) {
      message.msg_control = &control;
      message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
      cmsghdr* header = CMSG_FIRSTHDR(&message);
      header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
      header->cmsg_level = SOL_SOCKET;
      header->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
    }
    const ssize_t count = TEMP_FAILURE_RETRY(::sendmsg(socket_.get(), &message, MSG_NOSIGNAL));
    if (count < 0) return make_transfer_error("write to");
    frame = frame.subspan(count);
  }
  return {};
}

Result<format::Frame> Channel::receive_frame() {
  descriptors_.clear();
  BufferBuilder bytes;
  TRY(receive_bytes(bytes, format::kEnvelopeSize));
  const format::Envelope envelope = TRY(format::parse_envelope(bytes));
  if (envelope.get_frame_size() > kMaxFrameSize) {
    return make_error(ErrorCode::kCorruption, "message size={} exceeds the limit={}",
                      envelope.get_frame_size(), kMaxFrameSize);
  }
  TRY(receive_bytes(bytes, envelope.body_length));
  format::Frame frame = TRY(format::parse_frame(bytes.finish(), {version_, version_}));
  if (envelope.type != ChannelFailure::kFrameType) return frame;
  const auto failure = TRY(format::decode_frame<ChannelFailure>(frame));
  return make_error(failure.is_refusal ? ErrorCode::kRefused : ErrorCode::kFailedPrecondition, "{}",
                    failure.message);
}

Result<> Channel::receive_bytes(BufferBuilder& output, std::size_t size) {
  for (MutableBytes remainder(output.extend(size), size); !remainder.empty();) {
    iovec vector{remainder.data(), remainder.size()};
    ControlBuffer control;
    msghdr message{.msg_iov = &vector,
                   .msg_iovlen = 1,
                   .msg_control = &control,
                   .msg_controllen = sizeof(control)};
    const ssize_t count = TEMP_FAILURE_RETRY(::recvmsg(socket_.get(), &message, MSG_CMSG_CLOEXEC));
    if (count < 0) return make_transfer_error("read from");
    if (count == 0) return make_error(ErrorCode::kUnavailable, "the other process has ended");
    remainder = remainder.subspan(count);
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (header == nullptr || header->cmsg_type != SCM_RIGHTS) continue;
    const std::span descriptors(reinterpret_cast<const int*>(CMSG_DATA(header)),
                                (header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    for (const int descriptor : descriptors) descriptors_.emplace_back(descriptor);
  }
  return {};
}

}  // namespace vrlog::node
